/**
 * Repeats a request when its absent sites return. The status poll does the waiting, because all tabs
 * of a browser share six connections to a coordinator.
 */
import { sleep } from "./api.js";
import { monitorEvents, unreachableSites } from "./monitor.js";

/** @typedef {{laggingSites?: string[], unreachableSites?: string[]}} Coverage */
/** @typedef {Coverage & {cut: Record<string, number>}} Side */
/** @typedef {Side & {base?: Side, status?: string}} Reply */

const MAX_BACKOFF_MS = 20_000;

/** Lists the sites of both scopes. @param {Coverage & {base?: Coverage}} answer @param {keyof Coverage} field */
export function listAbsentSites(answer, field) {
  return [...new Set([...(answer[field] ?? []), ...(answer.base?.[field] ?? [])])].sort();
}

/** Returns the unreachable sites and the lagging ones. @param {Reply} reply */
export function getAbsence(reply) {
  return [listAbsentSites(reply, "unreachableSites"), listAbsentSites(reply, "laggingSites")];
}

/** @param {Reply} reply */
export function lacksSites(reply) {
  return getAbsence(reply).flat().length > 0;
}

/** @param {Reply} reply */
function hasUnreachableSite({ cut, base }) {
  return unreachableSites.some((site) => site in cut || site in (base?.cut ?? {}));
}

/** Resolves at the next poll after which `condition` holds. @param {() => boolean} condition @param {AbortSignal} signal */
async function waitForStatus(condition, signal) {
  signal.throwIfAborted();
  const controller = new AbortController();
  const options = { signal: controller.signal };
  await new Promise((resolve, reject) => {
    monitorEvents.addEventListener("status", () => condition() && resolve(undefined), options);
    signal.addEventListener("abort", () => reject(signal.reason), options);
  }).finally(() => controller.abort());
}

/** Resolves at the next poll that reaches every site of `reply`. @param {Reply} reply @param {AbortSignal} signal */
export function waitForSites(reply, signal) {
  return waitForStatus(() => !hasUnreachableSite(reply), signal);
}

/**
 * Waits for every site of `reply`, unless or until one is unreachable.
 * @template {Reply} R
 * @param {R} reply @param {AbortSignal} signal
 * @param {(allowLag: "none" | "unreachable", signal: AbortSignal) => Promise<R>} request
 */
async function requestAgain(reply, signal, request) {
  if (!hasUnreachableSite(reply)) {
    const controller = new AbortController();
    const attemptSignal = AbortSignal.any([signal, controller.signal]);
    const next = await Promise.race([
      request("none", attemptSignal),
      waitForStatus(() => hasUnreachableSite(reply), attemptSignal),
    ]).finally(() => controller.abort());
    if (next) return next;
  }
  return request("unreachable", signal);
}

/**
 * Yields a new reply whenever the absent sites change, until none is absent.
 * @template {Reply} R
 * @param {R} reply @param {AbortSignal} signal
 * @param {(allowLag: "none" | "unreachable", signal: AbortSignal) => Promise<R>} request
 */
export async function* catchUpWithSites(reply, signal, request) {
  for (let backoffMs = 0; lacksSites(reply) || reply.status === "approximate";) {
    const [unreachable = [], lagging = []] = getAbsence(reply);
    // A late site changes the reply whether it arrives or becomes unreachable.
    const hasLateSite = lagging.some((site) => !unreachable.includes(site));
    await sleep(backoffMs);
    await waitForStatus(
      () =>
        hasLateSite ||
        unreachable.length === 0 ||
        unreachable.some((site) => !unreachableSites.includes(site)),
      signal,
    );
    const next = await requestAgain(reply, signal, request);
    const [previousKey, nextKey] = [reply, next].map((side) =>
      JSON.stringify([side.status, getAbsence(side)]),
    );
    if (nextKey === previousKey) {
      backoffMs = Math.min(MAX_BACKOFF_MS, 2 * backoffMs + 1000);
    } else {
      backoffMs = 0;
      yield (reply = next);
    }
  }
}
