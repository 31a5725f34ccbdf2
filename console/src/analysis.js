/** Keeps the answer, its table and the counts across sites consistent with the controls. */
import { renderAnswerSummary, resetAnswerSummary } from "./answer-summary.js";
import { isSettled } from "./answers.js";
import { getAbsence } from "./catch-up.js";
import { directory } from "./directory.js";
import { getElement } from "./dom.js";
import { describeError, MissingInputError } from "./errors.js";
import { renderItemsetSites, selectionCount } from "./itemset-sites.js";
import { readCodes } from "./link-codes.js";
import { createTaskRunner, showNotice } from "./notice.js";
import { createPercentHint } from "./numbers.js";
import { getPageNumber, replacePageNumber } from "./pagination.js";
import { ProgressLine } from "./progress.js";
import { QuerySession } from "./query-session.js";
import { readQuestion } from "./question.js";
import { hasTotalOrder, readSelection, waitForCompleteRows } from "./result-rows.js";
import { clearResult, renderResult, selectView } from "./result-view.js";
import { convertToFields, describeSavedResult } from "./saved-view.js";
import { getSavedScope, getScopeDefinitions } from "./scope.js";
import { applySavedDefaults, getValue, TREND_FIELDS } from "./state.js";
import { renderTrend } from "./trend.js";

/** @import { Answer } from "./answers.js" */

/** Dispatches `change` after the question or its answer may have changed. */
export const analysisEvents = new EventTarget();

const runResultTask = createTaskRunner("result-table", "result-error");
const runCountTask = createTaskRunner("itemset-sites", "itemset-error");
const runTrendTask = createTaskRunner("trend", "trend-error");
/** The inputs from which each part of the page was last computed. @type {Map<string, string>} */
const inputKeys = new Map();
/** Is absent while a control is invalid. @type {QuerySession | undefined} */
let session;
/** Changes with the data of the settled answers, which the counts across sites then follow. */
let settledContentKey = "";
/** The last settled answer since the user asked for a new cut. @type {Answer | undefined} */
let settledAnswer;
/** The answer whose rows the table has. @type {Answer | undefined} */
let displayedAnswer;
/** The sites that the measures of those rows lack. */
let displayedUncountedSites = "";
/** Whether the user has left the page that the session started with. */
let hasTurnedPage = false;
const progressLine = new ProgressLine("answer-progress");

export function getSession() {
  return session;
}

/** Returns the scope of the displayed answer, if it is known. */
export function getScope() {
  return session?.question.scope ?? (session?.answer && getSavedScope(session.answer));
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

/** @param {Answer} answer */
function getCutKey({ cut, base }) {
  return JSON.stringify(
    [cut, base?.cut ?? {}].map((sequences) => Object.entries(sequences).sort()),
  );
}

/** @param {Answer} answer */
function getContentKey(answer) {
  return JSON.stringify([answer.status, getCutKey(answer), getAbsence(answer)]);
}

/** The time tells one such notice from the next. @param {string} event */
function reportEvent(event) {
  const time = new Date().toLocaleTimeString("en-GB");
  showNotice("result-warning", { message: `At ${time} ${event}.` });
}

/** Returns to page 1. @param {string} event */
function reportNewRows(event) {
  reportEvent(getPageNumber() > 1 ? `${event}, so the table starts again at page 1` : event);
  replacePageNumber(1);
}

/** Each answer before the settled one has its own rows and order. @param {Answer} answer */
function reportRefinement(answer) {
  if (!displayedAnswer || isSettled(displayedAnswer) || getPageNumber() === 1) return;
  if (answer.resultId === displayedAnswer.resultId) return;
  // The page of a link refers to the settled answer.
  (hasTurnedPage ? reportNewRows : reportEvent)("the answer was replaced by a more precise one");
}

/** @param {Answer} answer @param {Answer} previous */
function reportReplacement(answer, previous) {
  if (getCutKey(answer) !== getCutKey(previous)) {
    reportNewRows("the answer was updated with newer data");
  } else if (getPageNumber() > 1 && answer.resultId !== previous.resultId) {
    const view = selectView(answer);
    if (![answer, previous].every((side) => hasTotalOrder(side, view)))
      reportNewRows("the answer was counted again");
  }
}

/** @param {import("./answer-summary.js").RowCoverage} rowCoverage */
function renderSummary(rowCoverage = {}) {
  if (!session?.answer || session.failed) return;
  const { answer, question } = session;
  renderAnswerSummary(answer, !answer.savedAt && question.allowLag !== "unreachable", rowCoverage);
}

/** @param {Answer} answer */
function handleAnswer(answer) {
  if (answer.savedAt) applySavedDefaults(convertToFields(answer.view));
  if (isSettled(answer)) {
    settledContentKey = getContentKey(answer);
    progressLine.hideProgress();
    if (settledAnswer) reportReplacement(answer, settledAnswer);
    settledAnswer = answer;
  }
  // The summary of displayed rows changes together with them, in `refreshResult`.
  if (!displayedAnswer) renderSummary();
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
  session = displayedAnswer = undefined;
  hasTurnedPage = false;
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

/** @param {Answer} answer @param {AbortSignal} signal aborts when the table changes */
async function refreshRowsWhenComplete(answer, signal) {
  const selection = readSelection(selectView(answer), answer);
  // The table's own request handles a failure, such as an expired result.
  await waitForCompleteRows(answer, selection, signal).catch(() => {});
  if (signal.aborted) return;
  if (displayedUncountedSites) reportNewRows("the rows were counted again");
  else if (getPageNumber() > 1) reportNewRows("the rules were counted again");
  runResultTask(refreshResult);
}

/** Measures that lack other sites than the last page's give the rows another order. @param {Answer} answer @param {AbortSignal} signal */
async function renderConsistentPage(answer, signal) {
  let page = await renderResult(answer, signal);
  const hasOtherSites = `${page.uncountedSites ?? ""}` !== displayedUncountedSites;
  if (hasOtherSites && answer === displayedAnswer && page.pageNumber > 1) {
    reportNewRows("the rows were counted again");
    page = await renderResult(answer, signal);
  }
  displayedUncountedSites = `${page.uncountedSites ?? ""}`;
  return page;
}

/** @param {AbortSignal} signal */
async function refreshResult(signal) {
  if (!session?.answer || session.failed) return clearResult();
  try {
    const pageNumber = await session.useLatestAnswer(async (answer) => {
      reportRefinement(answer);
      const { pageNumber, ...rowCoverage } = await renderConsistentPage(answer, signal);
      displayedAnswer = answer;
      renderSummary(rowCoverage);
      if ((rowCoverage.lacksSubsets || displayedUncountedSites) && !answer.savedAt)
        refreshRowsWhenComplete(answer, signal);
      return pageNumber;
    });
    // `renderResult` replaces a page number beyond the last.
    updateInputs("page", () => pageNumber);
  } catch (error) {
    if (!signal.aborted) {
      displayedAnswer = undefined;
      clearResult();
      renderSummary();
    }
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
  const pageChanged = updateInputs("page", getPageNumber);
  const rowsChanged = pageChanged || selectionChanged;
  if (pageChanged && displayedAnswer) hasTurnedPage = true;
  if (rowsChanged) getElement("result-table").scrollTop = 0;
  if (answerChanged || rowsChanged) runResultTask(refreshResult);
  const scope = getScope();
  const subject = [getValue("itemset"), scope, getScopeDefinitions(scope)];
  // Counts of the same subject stay visible, with their time, until the fresh ones arrive.
  if (updateInputs("subject", () => subject)) getElement("itemset-counts").hidden = true;
  if (updateInputs("counts", () => [subject, settledContentKey, selectionCount])) {
    runCountTask(async (signal) => renderItemsetSites(readCodes("itemset"), scope, signal));
  }
  const rule = [TREND_FIELDS.map(getValue), scope, getScopeDefinitions(scope)];
  if (updateInputs("rule", () => rule)) getElement("trend-result").hidden = true;
  if (updateInputs("trend", () => [rule, settledContentKey]))
    runTrendTask(async (signal) => renderTrend(scope, signal));
  getElement("saved-description").textContent =
    `Saved result “${getValue("saved")}”` +
    (answer?.savedAt ? `: ${describeSavedResult(answer)}` : "");
  analysisEvents.dispatchEvent(new Event("change"));
}

/** Returns whether the rows, or their order, depend on the catalog. */
function dependsOnCatalog() {
  const fields = ["level", "itemGroups", "search", "includeCategory", "excludeCategory"];
  return fields.some(getValue) || getValue("sort") === "items";
}

/** Recomputes the parts whose inputs have changed. */
export function refreshAnalysis() {
  // Searching promises to keep the cut, even where it repeats the query.
  const asksForNewCut = updateInputs("request", () => ({ ...readQuestion(), search: undefined }));
  const catalogChanged = updateInputs("catalog", () => directory.catalog.catalogVersion);
  if (asksForNewCut) {
    settledAnswer = undefined;
    showNotice("result-warning");
  } else if (catalogChanged && dependsOnCatalog()) {
    reportNewRows("the catalog was replaced");
  }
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
