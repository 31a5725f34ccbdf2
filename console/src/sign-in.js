/** The token, which is kept for this tab only and never enters a URL. */
import { getDialog, getElement, getInput } from "./dom.js";

const dialog = getDialog("sign-in");
/** @type {PromiseWithResolvers<void> | undefined} */
let pendingPrompt;

/** Returns whether `token` can be the value of a header. @param {string} token */
export function isWellFormedToken(token) {
  return /^[!-~]{1,2000}$/.test(token);
}

/** Returns "" if there is no token. */
export function getToken() {
  const token = sessionStorage.getItem("token") ?? "";
  return isWellFormedToken(token) ? token : "";
}

/** Discards the current token, and resolves when another has been entered. */
export function promptForToken() {
  if (!pendingPrompt) {
    pendingPrompt = Promise.withResolvers();
    getElement("sign-in-reason").textContent = getToken()
      ? "The token was refused. Enter an analyst or administrator token."
      : "This cluster requires a token.";
    sessionStorage.removeItem("token");
    dialog.showModal();
  }
  return pendingPrompt.promise;
}

export function initializeSignIn() {
  dialog.addEventListener("submit", (event) => {
    const token = getInput("token").value.trim();
    getInput("token").value = "";
    if (!isWellFormedToken(token)) {
      getElement("sign-in-reason").textContent =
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
  getElement("sign-out").addEventListener("click", () => {
    sessionStorage.removeItem("token");
    location.reload();
  });
}
