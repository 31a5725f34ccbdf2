/** The dialog that saves, lists, opens and deletes results. */
import { restartAnalysis } from "./analysis.js";
import { getDisplayedStatus } from "./answer-summary.js";
import { fetchJson } from "./api.js";
import { createButton, getDialog, getElement, getInput } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";
import { createTaskRunner, createWriteRunner } from "./notice.js";
import { ProgressLine } from "./progress.js";
import { createSavedView, describeSavedResult } from "./saved-view.js";
import { describeScope } from "./scope.js";
import { getDefaults, getValue, setFields, VIEW_FIELDS, writeFields } from "./state.js";
import { renderTable } from "./table.js";

/** @typedef {import("./answers.js").Answer & {name: string, savedAt: string}} SavedResult */

const dialog = getDialog("saved-results");
const runTask = createTaskRunner("saved-list", "saved-list-error");
const runWrite = createWriteRunner("save-result", "saved-error", "saved-page-error");
const progressLine = new ProgressLine("saved-progress");

/** @param {string} name */
function getPath(name) {
  return `/v1/saved-results/${encodeURIComponent(name)}`;
}

/** The tab remembers the view of live data meanwhile. @param {string} name is "" for live data */
function openResult(name) {
  dialog.close();
  const wasOpen = getValue("saved") === name;
  if (!getValue("saved")) {
    const fields = Object.fromEntries(VIEW_FIELDS.map((field) => [field, getValue(field)]));
    sessionStorage.setItem("liveView", JSON.stringify(fields));
  }
  writeFields({ saved: name });
  const liveFields = name ? {} : JSON.parse(sessionStorage.getItem("liveView") ?? "{}");
  setFields({ ...getDefaults(VIEW_FIELDS), ...liveFields });
  // Another analyst may have replaced it.
  if (wasOpen) restartAnalysis();
}

/** @param {string} name */
function deleteResult(name) {
  if (!confirm(`Delete “${name}” for every analyst?`)) return;
  runWrite(`“${name}” was not deleted.`, async (signal) => {
    await fetchJson(getPath(name), { signal, method: "DELETE" });
    if (getValue("saved") === name) openResult("");
    await runTask(renderList);
  });
}

/** @param {SavedResult} result */
function describeResult(result) {
  const scopes = [result, ...(result.base ? [result.base] : [])].map(({ scope }) =>
    describeScope(scope),
  );
  return `${scopes.join(" vs ")}; ${describeSavedResult(result)}${getDisplayedStatus(result) === "exact" ? "" : "; approximate"}`;
}

/** @param {AbortSignal} signal @returns {Promise<SavedResult[]>} */
async function fetchList(signal) {
  return (await fetchJson("/v1/saved-results", { signal })).savedResults;
}

/** @param {AbortSignal} signal */
async function renderList(signal) {
  const results = await fetchList(signal);
  if (results.length === 0)
    return getElement("saved-list").replaceChildren("No result is saved yet.");
  renderTable(
    getElement("saved-list"),
    [
      {
        title: "Name",
        render: ({ name }) => createButton({ class: "link" }, name, () => openResult(name)),
      },
      { title: "Question", render: describeResult },
      { title: "Itemsets", numeric: true, render: (result) => formatCount(result.itemsetCount) },
      { title: "Saved", numeric: true, render: (result) => formatTime(result.savedAt) },
      {
        title: "",
        numeric: true,
        render: ({ name, editable }) =>
          editable === false
            ? ""
            : createButton({ "aria-label": `Delete ${name}` }, "Delete", () => deleteResult(name)),
      },
    ],
    results,
  );
}

/** @param {string} name @param {import("./controls.js").CommittedView} committed @param {AbortSignal} signal */
async function saveResult(name, { session, selection }, signal) {
  const replace = (await fetchList(signal)).some((result) => result.name === name);
  if (replace && !confirm(`Replace the saved result “${name}”?`)) return;
  try {
    progressLine.showProgress({ stage: "Waiting for the complete answer" });
    await session.useSettledAnswer((answer) => {
      progressLine.showProgress({
        stage: `Storing ${formatQuantity(answer.itemsetCount, "itemset")} on the coordinators`,
      });
      const { resultId, ownerUrl } = answer;
      const view = createSavedView(selection);
      return fetchJson(getPath(name), {
        signal,
        method: "PUT",
        body: { resultId, replace, view },
        ownerUrl,
      });
    });
  } finally {
    progressLine.hideProgress();
  }
  if (getValue("saved") === name) restartAnalysis();
  if (getInput("saved-name").value.trim() === name) getInput("saved-name").value = "";
  await runTask(renderList);
}

/** @param {() => Promise<import("./controls.js").CommittedView>} commitView */
export function initializeSavedResults(commitView) {
  getElement("open-saved-results").addEventListener("click", () => {
    // A click on a button of the earlier list would be lost when the new list replaces it.
    getElement("saved-list").replaceChildren();
    dialog.showModal();
    runTask(renderList);
  });
  getElement("close-saved-result").addEventListener("click", () => openResult(""));
  getElement("save-result").addEventListener("submit", (event) => {
    event.preventDefault();
    const name = getInput("saved-name").value.trim();
    runWrite(`“${name}” was not saved.`, async (signal) =>
      saveResult(name, await commitView(), signal),
    );
  });
}
