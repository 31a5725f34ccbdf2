/** Tracks the leading coordinator, to which the page sends every request. */
import { sleep } from "./api.js";
import { probeCoordinator } from "./coordinator-probe.js";

const ELECTION_POLL_INTERVAL_MS = 100;
/** Above the interval of a stream's heartbeats. */
const EXPECTED_SILENCE_MS = 550;

/** Dispatches `change` when the leader is lost, found or replaced. */
export const leaderEvents = new EventTarget();

let leader = { url: location.origin, connected: true, controller: new AbortController() };
/** @type {Promise<import("./coordinator-probe.js").Coordinator> | undefined} */
let pageCoordinator;
/** @type {Promise<void> | undefined} */
let pendingSearch;

/** `signal` aborts only when another coordinator leads: a large download can delay a probe too. */
export function getLeader() {
  return { url: leader.url, connected: leader.connected, signal: leader.controller.signal };
}

/** Returns the URLs of all coordinators. */
export async function listCoordinatorUrls() {
  return Object.values((await pageCoordinator)?.coordinatorUrls ?? {});
}

/** Returns the URL of the current view at the leader. */
export function getLeaderLink() {
  return `${leader.url}/${location.search}${location.hash}`;
}

async function findLeaderUrl() {
  pageCoordinator ??= probeCoordinator(location.origin);
  const { id: pageId, coordinatorUrls } = await pageCoordinator.catch((error) => {
    pageCoordinator = undefined;
    throw error;
  });
  const pageOrigin = location.origin.replace("://localhost:", "://127.0.0.1:");
  const usesAlias = ![location.origin, pageOrigin].includes(
    new URL(coordinatorUrls[pageId]).origin,
  );
  const urls = Object.values({ ...coordinatorUrls, [pageId]: location.origin });
  const firstProbes = urls.map(probeCoordinator);
  // A silent coordinator may be a leader that the others are about to replace.
  let awaitsSilentOne = true;
  Promise.allSettled(firstProbes).then(() => (awaitsSilentOne = false));
  return Promise.any(
    urls.map(async (url, index) => {
      for (let probe = firstProbes[index]; ; probe = probeCoordinator(url)) {
        const { id, leaderId } = await probe;
        if (id === leaderId) return new URL(url).origin;
        // Other coordinators refuse the requests of a page with an unknown origin.
        const leaves = usesAlias && leaderId;
        if (leaves)
          location.replace(`${coordinatorUrls[leaderId]}/${location.search}${location.hash}`);
        if (leaves || !awaitsSilentOne) throw new Error(`${url} does not lead`);
        await sleep(ELECTION_POLL_INTERVAL_MS);
      }
    }),
  ).finally(() => (awaitsSilentOne = false));
}

/** @param {string} url @param {boolean} connected */
function setLeader(url, connected) {
  pendingSearch = undefined;
  if (url === leader.url && connected === leader.connected) return;
  const previous = leader;
  const replaced = url !== previous.url;
  leader = { url, connected, controller: replaced ? new AbortController() : previous.controller };
  if (replaced) previous.controller.abort();
  leaderEvents.dispatchEvent(new Event("change"));
}

/** Asks every coordinator whether it leads. Concurrent calls share one search. */
export function locateLeader() {
  pendingSearch ??= findLeaderUrl().then(
    (url) => setLeader(url, true),
    () => setLeader(leader.url, false),
  );
  return pendingSearch;
}

/** Searches for a successor while `reply` is overdue. @template T @param {Promise<T>} reply */
export function monitorReply(reply) {
  const timer = setInterval(locateLeader, EXPECTED_SILENCE_MS);
  return reply.finally(() => clearInterval(timer));
}
