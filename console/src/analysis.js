/** Keeps the answer, its table and the counts across sites consistent with the controls. */
import { renderAnswerSummary, resetAnswerSummary } from "./answer-summary.js";
import { isSettled } from "./answers.js";
import { directory } from "./directory.js";
import { getElement } from "./dom.js";
import { describeError, MissingInputError } from "./errors.js";
import { renderItemsetSites, selectionCount } from "./itemset-sites.js";
import { createTaskRunner, showNotice } from "./notice.js";
import { createPercentHint } from "./numbers.js";
import { getPageNumber, replacePageNumber } from "./pagination.js";
import { ProgressLine } from "./progress.js";
import { QuerySession } from "./query-session.js";
import { readQuestion } from "./question.js";
import { readSelection } from "./result-rows.js";
import { clearResult, renderResult, selectView } from "./result-view.js";
import { convertToFields, describeSavedResult } from "./saved-view.js";
import { getScopeDefinitions } from "./scope.js";
import { applySavedDefaults, getList, getValue } from "./state.js";

/** @import { Answer } from "./answers.js" */

/** Dispatches `change` after the question or its answer may have changed. */
export const analysisEvents = new EventTarget();

const runResultTask = createTaskRunner("result-table", "result-error");
const runCountTask = createTaskRunner("itemset-sites", "itemset-error");
/** The inputs from which each part of the page was last computed. @type {Map<string, string>} */
const inputKeys = new Map();
/** Is absent while a control is invalid. @type {QuerySession | undefined} */
let session;
/** Changes with the data of the settled answers, which the counts across sites then follow. */
let settledContentKey = "";
const progressLine = new ProgressLine("answer-progress");

export function getSession() {
  return session;
}

/** Returns the scope of the displayed answer, if it is known. */
export function getScope() {
  return session?.question.scope ?? (session?.answer && (session.answer.scope ?? {}));
}

/** Records the inputs of `part`, and returns whether they changed. @param {string} part @param {() => unknown} readInputs */
function updateInputs(part, readInputs) {
  const previous = inputKeys.get(part);
  try {
    inputKeys.set(part, JSON.stringify(readInputs()));
  } catch (error) {
    inputKeys.set(part, `${error}`);
  }
  return inputKeys.get(part) !== previous;
}

/** Two settled answers to one question have the same rows if this is equal. @param {Answer} answer */
function getContentKey({ status, cut, base, itemsetCount, hasIntervals }) {
  const cuts = [cut, base?.cut ?? {}].map((sequences) => Object.entries(sequences).sort());
  return JSON.stringify([status, cuts, itemsetCount, hasIntervals]);
}

/** @param {Answer} answer @param {Answer} [previous] */
function handleAnswer(answer, previous) {
  if (answer.savedAt) applySavedDefaults(convertToFields(answer.view));
  if (isSettled(answer)) {
    settledContentKey = getContentKey(answer);
    progressLine.hideProgress();
  }
  renderAnswerSummary(answer, !answer.savedAt && session?.question.allowLag !== "unreachable");
  const replacesRows =
    previous && isSettled(previous) && getContentKey(previous) !== getContentKey(answer);
  if (replacesRows) {
    const suffix = getPageNumber() > 1 ? ", so the table starts again at page 1" : "";
    showNotice("result-warning", { message: `The answer was updated with newer data${suffix}.` });
    replacePageNumber(1);
  }
  refreshViews();
}

/** @param {import("./progress.js").Progress} progress */
function handleProgress(progress) {
  if (!session?.answer || !isSettled(session.answer)) progressLine.showProgress(progress);
}

/** @param {unknown} error */
function handleFailure(error) {
  const isPrompt = error instanceof MissingInputError;
  progressLine.hideProgress();
  resetAnswerSummary(isPrompt ? "" : "failed");
  showNotice(isPrompt ? "threshold-hint" : "answer-error", describeError(error));
  refreshViews();
}

function startSession() {
  session?.close();
  session = undefined;
  resetAnswerSummary("running");
  progressLine.hideProgress();
  for (const id of ["threshold-hint", "export-error", "share-error"]) showNotice(id);
  try {
    const question = readQuestion();
    if (question.minSupport)
      showNotice("threshold-hint", createPercentHint("threshold", question.minSupport));
    session = new QuerySession(question, {
      onAnswer: handleAnswer,
      onProgress: handleProgress,
      onError: handleFailure,
    });
  } catch (error) {
    handleFailure(error);
  }
}

/** @param {AbortSignal} signal */
async function refreshResult(signal) {
  if (!session?.answer || session.failed) return clearResult();
  try {
    const pageNumber = await session.useLatestAnswer((answer) => renderResult(answer, signal));
    // `renderResult` replaces a page number beyond the last.
    updateInputs("page", () => pageNumber);
  } catch (error) {
    if (!signal.aborted) clearResult();
    throw error;
  }
}

function refreshViews() {
  const answer = session?.answer;
  const answerChanged = updateInputs("answer", () => [
    answer?.resultId,
    session?.failed,
    directory.catalog,
  ]);
  const selectionChanged = updateInputs("selection", () =>
    readSelection(selectView(answer), answer),
  );
  const rowsChanged = updateInputs("page", getPageNumber) || selectionChanged;
  if (rowsChanged) getElement("result-table").scrollTop = 0;
  if (answerChanged || rowsChanged) runResultTask(refreshResult);
  const scope = getScope();
  const subject = [getValue("itemset"), scope, getScopeDefinitions(scope)];
  // Counts of the same subject stay visible, with their time, until the fresh ones arrive.
  if (updateInputs("subject", () => subject)) getElement("itemset-counts").hidden = true;
  if (updateInputs("counts", () => [subject, settledContentKey, selectionCount])) {
    runCountTask((signal) => renderItemsetSites(getList("itemset"), scope, signal));
  }
  getElement("saved-description").textContent =
    `Saved result “${getValue("saved")}”` +
    (answer?.savedAt ? `: ${describeSavedResult(answer)}` : "");
  analysisEvents.dispatchEvent(new Event("change"));
}

/** Recomputes the parts whose inputs have changed. */
export function refreshAnalysis() {
  const questionChanged = updateInputs("question", () => {
    const question = readQuestion();
    const usesCatalog = ["includeCategory", "excludeCategory", "search"].some((name) =>
      Reflect.get(question, name),
    );
    return [
      question,
      [question.scope, question.baseScope].map(getScopeDefinitions),
      usesCatalog && directory.catalog,
    ];
  });
  if (questionChanged) startSession();
  refreshViews();
}

/** Recomputes every part, at the newest cut. */
export function restartAnalysis() {
  inputKeys.clear();
  refreshAnalysis();
}
