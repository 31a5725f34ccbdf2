/** Starts the console. */
import { analysisEvents, getSession, refreshAnalysis, restartAnalysis } from "./analysis.js";
import { sleep } from "./api.js";
import { describeAwaitedSites } from "./awaited-sites.js";
import { commitControls, initializeControls } from "./controls.js";
import { directoryEvents } from "./directory.js";
import { getElement } from "./dom.js";
import { initializeExport } from "./export.js";
import { getLeader } from "./leader.js";
import { monitorEvents, startMonitor, unreachableSites } from "./monitor.js";
import { showNotice } from "./notice.js";
import { initializeSavedResults } from "./saved-results.js";
import { renderScopeOptions } from "./scope.js";
import { initializeSignIn } from "./sign-in.js";
import { initializeSiteGroups } from "./site-groups.js";

/** The link names the leader, because the coordinator that served the page may have stopped. */
async function copyLink() {
  await navigator.clipboard.writeText(`${getLeader().url}/${location.search}${location.hash}`);
  getElement("share").textContent = "Copied";
  await sleep(1500);
  getElement("share").textContent = "Copy link";
}

function renderAwaitedSites() {
  const session = getSession();
  showNotice("awaited-sites", session && describeAwaitedSites(session, unreachableSites));
}

initializeSignIn();
initializeSiteGroups();
initializeSavedResults(commitControls);
initializeExport(commitControls);
getElement("share").addEventListener("click", copyLink);
directoryEvents.addEventListener("change", renderScopeOptions);
monitorEvents.addEventListener("status", renderAwaitedSites);
analysisEvents.addEventListener("change", renderAwaitedSites);
await startMonitor();
initializeControls();
// A failed question may have named a site, group or category that exists now.
directoryEvents.addEventListener("change", () =>
  getSession()?.failed ? restartAnalysis() : refreshAnalysis(),
);
