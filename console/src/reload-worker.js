/**
 * A service worker that redirects a reload to the leader if the page's coordinator has stopped.
 * Its own URL lists the coordinators.
 */
import { probeCoordinator } from "./coordinator-probe.js";

/** @typedef {Event & {request: Request, respondWith: (response: Promise<Response>) => void}} FetchEvent */

const PAGE_TIMEOUT_MS = 3000;

/** @param {string} url of any coordinator */
async function findLeaderUrl(url) {
  const { id, leaderId } = await probeCoordinator(url);
  if (id !== leaderId) throw new Error(`${url} does not lead`);
  return url;
}

/** @param {Request} request */
async function fetchPage(request) {
  try {
    return await fetch(request.url, { signal: AbortSignal.timeout(PAGE_TIMEOUT_MS) });
  } catch {
    const urls = new URLSearchParams(location.search).getAll("url");
    return Promise.any(urls.map(findLeaderUrl)).then(
      (url) => Response.redirect(`${url}/${new URL(request.url).search}`),
      () => fetch(request),
    );
  }
}

addEventListener("fetch", (event) => {
  const fetchEvent = /** @type {FetchEvent} */ (event);
  const { mode, url } = fetchEvent.request;
  if (mode === "navigate" && new URL(url).pathname === "/")
    fetchEvent.respondWith(fetchPage(fetchEvent.request));
});
