/** Starts the console. */
import { analysisEvents, getSession, refreshAnalysis, restartAnalysis } from "./analysis.js";
import { describeAwaitedSites } from "./awaited-sites.js";
import { commitControls, commitView, initializeControls } from "./controls.js";
import { directoryEvents } from "./directory.js";
import { getElement } from "./dom.js";
import { initializeExport } from "./export.js";
import { initializeFocus } from "./focus.js";
import { getLeaderLink } from "./leader.js";
import { monitorEvents, startMonitor, unreachableSites } from "./monitor.js";
import { createTaskRunner, showNotice } from "./notice.js";
import { initializeReload } from "./reload.js";
import { initializeSavedResults } from "./saved-results.js";
import { renderScopeOptions } from "./scope.js";
import { initializeSignIn } from "./sign-in.js";
import { initializeSiteGroups } from "./site-groups.js";

/** The link names the leader, because the coordinator that served the page may have stopped. */
async function copyLink() {
  await commitControls();
  await navigator.clipboard.writeText(getLeaderLink());
  getElement("share").textContent = "Copied";
  setTimeout(() => (getElement("share").textContent = "Copy link"), 1500);
}

function renderAwaitedSites() {
  const session = getSession();
  showNotice("awaited-sites", session && describeAwaitedSites(session, unreachableSites));
}

initializeFocus();
initializeSignIn();
initializeSiteGroups();
initializeSavedResults(commitView);
initializeExport(commitView);
const runShareTask = createTaskRunner("share", "share-error");
getElement("share").addEventListener("click", () => runShareTask(copyLink));
directoryEvents.addEventListener("change", renderScopeOptions);
monitorEvents.addEventListener("status", renderAwaitedSites);
analysisEvents.addEventListener("change", renderAwaitedSites);
await startMonitor();
await initializeControls();
initializeReload();
// A failed question may have named a site, group or category that exists now.
directoryEvents.addEventListener("change", () =>
  getSession()?.failed ? restartAnalysis() : refreshAnalysis(),
);
