/** Connects the controls to the views. */
import { renderAnswerSummary, resetAnswerSummary } from "./answer.js";
import { ApiError, sendRequest, sleep, streamAnswers } from "./api.js";
import { createElement, createRestartableTask, getElement } from "./dom.js";
import { renderHealth } from "./health.js";
import { renderItemsetSites } from "./itemset-sites.js";
import { getItemsetsUrl, renderItemsets } from "./itemsets.js";
import { getPageNumber, renderPage } from "./pagination.js";
import { getRulesUrl, renderRules } from "./rules.js";
import { form, getField, loadFromUrl, saveToUrl, setField } from "./state.js";

const HEALTH_INTERVAL_MS = 2000;
const SEARCH_DEBOUNCE_MS = 120;
const RETAIN_INTERVAL_MS = 30_000;

const slider = /** @type {HTMLInputElement} */ (getElement("slider"));
/** @type {import("./api.js").Answer | undefined} */
let answer;
let hasCatalog = false;

const isRulesView = () => getField("view").value === "rules";

function clearResult() {
  renderPage("");
  getElement("rule-plot").replaceChildren();
}

const refreshResult = createRestartableTask("result-table", "result-error", async (signal) => {
  getElement("rule-controls").hidden = !isRulesView();
  if (!answer) return clearResult();
  try {
    await (isRulesView() ? renderRules : renderItemsets)(answer, signal);
  } catch (error) {
    signal.throwIfAborted();
    clearResult();
    if (error instanceof ApiError && error.code === "RESULT_EXPIRED") runQuery();
    else throw error;
  }
});

const runQuery = createRestartableTask("answer", "answer-error", async (signal) => {
  const type = getField("thresholdType").value;
  const threshold = getField("threshold").value;
  slider.disabled = type !== "minSupport";
  slider.value = `${Math.log10(parseFloat(threshold) * (threshold.includes("%") ? 1 : 100))}`;
  answer = undefined;
  resetAnswerSummary("running");
  refreshResult();
  const query = { [type]: threshold, allowLag: getField("allowLag").value, limit: 0 };
  try {
    for await (answer of streamAnswers(query, signal)) {
      renderAnswerSummary(answer);
      refreshResult();
    }
  } finally {
    if (!answer && !signal.aborted) resetAnswerSummary("failed");
  }
});

const refreshItemsetSites = createRestartableTask(
  "itemset-sites",
  "itemset-error",
  renderItemsetSites,
);
const refreshHealth = createRestartableTask("health-grid", "health-error", renderHealth);

/** A plain link could not send the token. @param {string} format @param {AbortSignal} signal */
async function exportResult(format, signal) {
  if (!answer) throw new Error("There is no answer to export.");
  const fileName = `${getField("view").value}-${answer.status}.${format}`;
  const url = (isRulesView() ? getRulesUrl : getItemsetsUrl)(answer);
  const response = await sendRequest(`${url}&format=${format}&names=${hasCatalog}`, signal);
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/** @param {AbortSignal} signal */
async function loadCategories(signal) {
  /** @type {{items: {category: string | null}[]}} */
  const { items } = await (await sendRequest("/v1/catalog", signal)).json();
  const categories = [...new Set(items.flatMap((item) => item.category || []))].sort();
  hasCatalog = items.length > 0;
  getElement("categories").replaceChildren(
    ...categories.map((value) => createElement("option", { value })),
  );
  getElement("category").hidden = categories.length === 0 && !getField("includeCategory").value;
}

/** Keeps the displayed result from expiring, so that pages and exports have the same cut. */
function retainResult() {
  if (!answer) return;
  // After a failure, the next use of the result repeats the query.
  sendRequest(
    `/v1/results/${answer.resultId}?limit=0`,
    AbortSignal.timeout(RETAIN_INTERVAL_MS),
  ).catch(() => {});
}

/** @param {HTMLInputElement} field */
function handleChange(field) {
  if (field === slider) return setField("threshold", getField("threshold").value);
  if (field.name === "thresholdType") {
    getField("threshold").value =
      field.value === "minSupport" ? getField("threshold").defaultValue : "1000";
  }
  const previousUrl = location.href;
  saveToUrl();
  if (location.href === previousUrl) return;
  if (field.dataset.scope === "itemset") return void refreshItemsetSites();
  if (field.name !== "page") getField("page").value = "1";
  saveToUrl();
  getElement("result-table").scrollTop = 0;
  (field.dataset.scope === "query" ? runQuery : refreshResult)();
}

let searchTimer = 0;
form.addEventListener("change", (event) =>
  handleChange(/** @type {HTMLInputElement} */ (event.target)),
);
getField("search").addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = window.setTimeout(() => handleChange(getField("search")), SEARCH_DEBOUNCE_MS);
});
slider.addEventListener("input", () => {
  getField("threshold").value = `${Number((10 ** slider.valueAsNumber).toPrecision(2))}%`;
});
getElement("run").addEventListener("click", () => Promise.all([runQuery(), refreshItemsetSites()]));
getElement("previous-page").addEventListener("click", () => setField("page", getPageNumber() - 1));
getElement("next-page").addEventListener("click", () => setField("page", getPageNumber() + 1));
getElement("share").addEventListener("click", async () => {
  await navigator.clipboard.writeText(location.href);
  getElement("share").textContent = "Copied";
  await sleep(1500);
  getElement("share").textContent = "Copy link";
});
for (const button of getElement("export").querySelectorAll("button")) {
  button.addEventListener(
    "click",
    createRestartableTask("export", "result-error", (signal) => exportResult(button.value, signal)),
  );
}

loadFromUrl();
runQuery();
refreshItemsetSites();
createRestartableTask("category", "health-error", loadCategories)();
setInterval(retainResult, RETAIN_INTERVAL_MS);
for (;;) {
  if (!document.hidden) await refreshHealth();
  await sleep(HEALTH_INTERVAL_MS);
}
