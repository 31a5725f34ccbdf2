/** The dialog that saves, lists, opens and deletes results. */
import { describeQuery } from "./answer-summary.js";
import { fetchJson } from "./api.js";
import { createButton, getDialog, getElement, getInput } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createTaskRunner } from "./notice.js";
import { FILTER_LABELS } from "./question.js";
import { describeScope } from "./scope.js";
import { getDefaults, getValue, ITEM_FIELDS, setFields } from "./state.js";
import { renderTable } from "./table.js";

/** @typedef {import("./answers.js").Answer & {name: string, savedAt: string}} SavedResult */

const dialog = getDialog("saved-results");
const runTask = createTaskRunner("saved-list", "saved-error");

/** @param {string} name */
function getPath(name) {
  return `/v1/saved-results/${encodeURIComponent(name)}`;
}

/** The filters are reset, because they belong to another answer. @param {string} name is "" for live data */
function openResult(name) {
  dialog.close();
  setFields({
    ...getDefaults([...Object.keys(FILTER_LABELS), ...ITEM_FIELDS, "sort", "order"]),
    saved: name,
  });
}

/** @param {string} name */
function deleteResult(name) {
  if (!confirm(`Delete “${name}” for every analyst?`)) return;
  runTask(async (signal) => {
    await fetchJson(getPath(name), { signal, method: "DELETE" });
    if (getValue("saved") === name) openResult("");
    await renderList(signal);
  });
}

/** @param {SavedResult} result */
function describeResult(result) {
  const scopes = [result, ...(result.base ? [result.base] : [])].map(({ scope }) =>
    describeScope(scope),
  );
  return `${scopes.join(" vs ")}; ${describeQuery(result)}${result.status === "exact" ? "" : "; approximate"}`;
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
        render: ({ name }) =>
          createButton({ "aria-label": `Delete ${name}` }, "Delete", () => deleteResult(name)),
      },
    ],
    results,
  );
}

/** @param {import("./query-session.js").QuerySession} session @param {AbortSignal} signal */
async function saveResult(session, signal) {
  const name = getInput("saved-name").value.trim();
  const replace = (await fetchList(signal)).some((result) => result.name === name);
  if (replace && !confirm(`Replace the saved result “${name}”?`)) return;
  await session.useSettledAnswer(({ resultId, ownerUrl }) =>
    fetchJson(getPath(name), { signal, method: "PUT", body: { resultId, replace }, ownerUrl }),
  );
  getInput("saved-name").value = "";
  await renderList(signal);
}

/** @param {() => Promise<import("./query-session.js").QuerySession>} getSession applies pending input first */
export function initializeSavedResults(getSession) {
  getElement("open-saved-results").addEventListener("click", () => {
    dialog.showModal();
    runTask(renderList);
  });
  getElement("close-saved-result").addEventListener("click", () => openResult(""));
  getElement("save-result").addEventListener("submit", (event) => {
    event.preventDefault();
    runTask(async (signal) => saveResult(await getSession(), signal));
  });
}
