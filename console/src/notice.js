/** Messages, and tasks that report their failure as one. */
import { createButton, getElement } from "./dom.js";
import { describeError } from "./errors.js";
import { setFields } from "./state.js";

/** Without `notice`, clears the element. @param {string} id @param {import("./errors.js").Notice} [notice] */
export function showNotice(id, notice) {
  // Replacing an unchanged notice would take the focus from its button.
  const key = JSON.stringify(notice) ?? "";
  if (notice && key === getElement(id).dataset.key && getElement(id).textContent) return;
  getElement(id).dataset.key = key;
  getElement(id).textContent = notice?.message ?? "";
  const correction = notice?.correction;
  if (correction) {
    getElement(id).append(createButton({}, correction.label, () => setFields(correction.fields)));
  }
}

/**
 * Returns a function that runs a task after aborting the previous one, and displays its error.
 * @param {string} busyId the element that is marked busy while a task runs
 * @param {string} errorId
 */
export function createTaskRunner(busyId, errorId) {
  let controller = new AbortController();
  /** @param {(signal: AbortSignal) => Promise<void>} task */
  return async (task) => {
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    getElement(busyId).ariaBusy = "true";
    showNotice(errorId);
    const notice = await task(signal).then(() => undefined, describeError);
    if (signal.aborted) return;
    getElement(busyId).ariaBusy = "false";
    showNotice(errorId, notice);
  };
}

/**
 * Returns a function that runs a write to its end, whatever starts later. Its error stays until the
 * next write, and is also shown on the page if the dialog of `formId` has been closed.
 * @param {string} formId the element that is marked busy while a write runs
 * @param {string} errorId @param {string} pageErrorId
 */
export function createWriteRunner(formId, errorId, pageErrorId) {
  let pendingCount = 0;
  /** @param {string} failure what has not happened if `write` fails @param {(signal: AbortSignal) => Promise<void>} write */
  return async (failure, write) => {
    const form = getElement(formId);
    form.ariaBusy = `${++pendingCount > 0}`;
    for (const id of [errorId, pageErrorId]) showNotice(id);
    try {
      await write(new AbortController().signal);
    } catch (error) {
      const message = `${failure} ${describeError(error).message}`;
      for (const id of form.checkVisibility() ? [errorId] : [errorId, pageErrorId])
        showNotice(id, { message: `${getElement(id).textContent} ${message}`.trim() });
    }
    form.ariaBusy = `${--pendingCount > 0}`;
  };
}
