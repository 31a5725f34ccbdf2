/** Lets a reload reach the leader after the coordinator that served the page has stopped. */
import { probeCoordinator } from "./coordinator-probe.js";
import { getElement } from "./dom.js";
import { getLeaderLink, leaderEvents, listCoordinatorUrls } from "./leader.js";

/** Browsers refuse a service worker unless they trust the certificate. @param {string[]} urls */
async function registerWorker(urls) {
  const query = new URLSearchParams(urls.map((url) => ["url", url]));
  await navigator.serviceWorker.register(`/console/reload-worker.js?${query}`, {
    scope: "/",
    type: "module",
  });
}

async function renderWarning() {
  const stopped = await probeCoordinator(location.origin).then(
    () => false,
    () => true,
  );
  getElement("reload-warning").hidden =
    !stopped || getLeaderLink().startsWith(`${location.origin}/`);
}

export async function initializeReload() {
  const urls = await listCoordinatorUrls();
  if (urls.length < 2) return;
  await registerWorker(urls).catch(() => {
    leaderEvents.addEventListener("change", renderWarning);
    getElement("open-at-leader").addEventListener("click", () => location.replace(getLeaderLink()));
  });
}
