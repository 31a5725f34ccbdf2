/** The token, which is kept for this tab only and never enters a URL. */
import { getDialog, getElement, getInput } from "./dom.js";
import { getLeader } from "./leader.js";
import { readUrlParameters } from "./state.js";

const dialog = getDialog("sign-in");
/** @type {PromiseWithResolvers<void> | undefined} */
let pendingPrompt;
let hasPrivateData = false;
let isLeavingPage = false;
const signOutReason = new URLSearchParams(location.search).get("signOut");

/** Returns whether `token` can be the value of a header. @param {string} token */
export function isWellFormedToken(token) {
  return /^[!-~]{1,2000}$/.test(token);
}

/** Returns "" if there is no token. */
export function getToken() {
  const token = sessionStorage.getItem("token") ?? "";
  return isWellFormedToken(token) ? token : "";
}

export function recordAcceptedToken() {
  hasPrivateData = true;
}

/** Discards the current token, and resolves when another has been entered. */
export function promptForToken() {
  if (!pendingPrompt) {
    pendingPrompt = Promise.withResolvers();
    // The next token may not be allowed to see the page's data, which only a new page is sure to lack.
    if (hasPrivateData) openNewPage(`${readUrlParameters()}`, "refused");
    else showPrompt();
  }
  return pendingPrompt.promise;
}

function showPrompt() {
  dialog.showModal();
  getElement("sign-in-error").textContent =
    getToken() || signOutReason === "refused"
      ? "The token was refused. Enter an analyst or administrator token."
      : "";
  sessionStorage.removeItem("token");
}

/**
 * The page's coordinator may have stopped, and this tab may have a token at the leader's origin too.
 * @param {string} fragment the state of the new page @param {string} reason
 */
function openNewPage(fragment, reason) {
  // Requests without the token are refused until the page unloads, and must not replace its successor.
  if (isLeavingPage) return;
  isLeavingPage = true;
  sessionStorage.clear();
  document.body.hidden = true;
  location.replace(`${getLeader().url}/?signOut=${reason}${fragment && "#"}${fragment}`);
}

/** Another page of this origin, such as /health/ready, cannot notice that the tab leaves. @param {{url: string | null} | null | undefined} entry */
function isConsoleEntry(entry) {
  return Boolean(entry?.url && new URL(entry.url).pathname === location.pathname);
}

/** Returns whether the tab's previous page was this console. Without the Navigation API, only a reload is known to. */
function continuesVisit() {
  const { activation } = Reflect.get(window, "navigation") ?? {};
  // An error page has the console's path, but no script that records its entry.
  if (activation) return activation.from?.id === sessionStorage.getItem("lastEntryId");
  const [entry] = performance.getEntriesByType("navigation");
  return /** @type {PerformanceNavigationTiming} */ (entry)?.type === "reload";
}

/**
 * Each coordinator's origin has its own storage, which a sign-out at another cannot clear. So the
 * token ends when the tab leaves the origin, or at the latest when it returns.
 */
function limitTokenToVisit() {
  if (!continuesVisit()) sessionStorage.removeItem("token");
  window.addEventListener("pageswap", (event) => {
    sessionStorage.setItem(
      "lastEntryId",
      Reflect.get(window, "navigation")?.currentEntry?.id ?? "",
    );
    if (!isConsoleEntry(event.activation?.entry)) sessionStorage.removeItem("token");
  });
  // A page from the back/forward cache still shows its data.
  window.addEventListener("pageshow", (event) => {
    if (!event.persisted) return;
    if (!continuesVisit()) sessionStorage.removeItem("token");
    if (!getToken() && !getElement("sign-out").hidden) location.reload();
  });
}

export function initializeSignIn() {
  limitTokenToVisit();
  if (signOutReason !== null) {
    sessionStorage.clear();
    history.replaceState(null, "", `/${location.hash}`);
  }
  dialog.addEventListener("submit", (event) => {
    const token = getInput("token").value.trim();
    getInput("token").value = "";
    if (!isWellFormedToken(token)) {
      getElement("sign-in-error").textContent =
        "That is not a token. Paste the one line of your token file.";
      return event.preventDefault();
    }
    sessionStorage.setItem("token", token);
    getElement("sign-out").hidden = false;
    pendingPrompt?.resolve();
    pendingPrompt = undefined;
  });
  dialog.addEventListener("close", () => pendingPrompt && dialog.showModal());
  getElement("sign-out").hidden = !getToken();
  getElement("sign-out").addEventListener("click", () => openNewPage("", "true"));
}
