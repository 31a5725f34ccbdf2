/** Asks a coordinator which one leads. Needs no token. */

/** @typedef {{id: string, leaderId: string, coordinatorUrls: Record<string, string>}} Coordinator */

const PROBE_TIMEOUT_MS = 2000;

/** @param {string} url @returns {Promise<Coordinator>} */
export async function probeCoordinator(url) {
  const response = await fetch(`${url}/console/coordinator.json`, {
    cache: "no-store",
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
  });
  if (!response.ok) throw new Error(`${url} replied with status ${response.status}`);
  return response.json();
}
