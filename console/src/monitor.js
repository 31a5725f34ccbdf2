/** Polls the cluster. */
import { fetchJson, sleep } from "./api.js";
import { refreshDirectory, updateDirectory } from "./directory.js";
import { getElement } from "./dom.js";
import { compareNames } from "./format.js";
import { clearHealth, renderHealth } from "./health.js";
import { getLeader, leaderEvents, locateLeader } from "./leader.js";
import { createTaskRunner } from "./notice.js";

const POLL_INTERVAL_MS = 2000;
const POLL_TIMEOUT_MS = 10_000;

/** Dispatches `status` after each reply. */
export const monitorEvents = new EventTarget();
/** @type {string[]} */
export let unreachableSites = [];

const runTask = createTaskRunner("health-grid", "health-error");

/** @param {AbortSignal} signal */
async function refreshStatus(signal) {
  /** @type {Parameters<typeof renderHealth>[0]} */
  const status = await fetchJson("/v1/status", { signal });
  renderHealth(status);
  updateDirectory({ sites: status.sites.map(({ site }) => site).sort(compareNames) });
  unreachableSites = status.sites
    .filter(({ health }) => health === "unreachable")
    .map(({ site }) => site);
  monitorEvents.dispatchEvent(new Event("status"));
}

async function pollCluster() {
  await runTask(
    async (signal) => void (await Promise.all([refreshStatus(signal), refreshDirectory(signal)])),
  );
}

async function repeatPolls() {
  for (;;) {
    await sleep(POLL_INTERVAL_MS);
    if (document.hidden || !getLeader().connected) await locateLeader();
    if (!document.hidden) await Promise.race([pollCluster(), sleep(POLL_TIMEOUT_MS)]);
  }
}

/** Resolves after the first poll. */
export async function startMonitor() {
  leaderEvents.addEventListener("change", () => {
    getElement("connection-warning").hidden = getLeader().connected;
    if (!getLeader().connected) clearHealth();
  });
  await locateLeader();
  await pollCluster();
  repeatPolls();
}
