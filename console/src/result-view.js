/** Displays one page of the current answer. */
import { isSettled } from "./answers.js";
import { COMPARISON_VIEW } from "./comparison.js";
import { getElement } from "./dom.js";
import { COUNT, formatCount, formatQuantity } from "./format.js";
import { formatInterval, readBasketInterval } from "./interval.js";
import { selectItemset } from "./itemset-sites.js";
import { ITEMSETS_VIEW } from "./itemsets.js";
import { describeMeasures } from "./measures.js";
import { showNotice } from "./notice.js";
import {
  countPages,
  getPageNumber,
  getPageOffset,
  renderPageControls,
  replacePageNumber,
} from "./pagination.js";
import { FILTER_FIELDS } from "./question.js";
import { fetchPage, fetchRulePage, hasRuleIntervals, readSelection } from "./result-rows.js";
import { renderRulePlot } from "./rule-plot.js";
import { RULES_VIEW } from "./rules.js";
import { getDefaults, getValue, setFields } from "./state.js";
import { SUBSTITUTES_VIEW } from "./substitutes.js";
import { renderTable } from "./table.js";
import { selectRule } from "./trend.js";

/** @import { Answer } from "./answers.js" */

/** @param {Answer} [answer] @returns {import("./result-rows.js").View<any>} */
export function selectView(answer) {
  if (getValue("saved") ? answer?.base : getValue("compare")) return COMPARISON_VIEW;
  if (getValue("saved") ? answer?.item : getValue("view") === "substitutes")
    return SUBSTITUTES_VIEW;
  return getValue("view") === "rules" ? RULES_VIEW : ITEMSETS_VIEW;
}

export function clearResult(message = "") {
  getElement("result-table").textContent = message;
  getElement("filter-note").hidden = true;
  showNotice("measure-note");
  renderPageControls();
  renderRulePlot([], () => {});
}

/** @param {Answer} answer */
function describeEmptyResult(answer) {
  if (!isSettled(answer)) return "Counting…";
  if (readBasketInterval(answer).upper === 0)
    return "There are no baskets at these sites and dates.";
  if (answer.itemBasketCount === 0) return `No basket at these sites and dates has ${answer.item}.`;
  if (answer.itemsetCount > 0) return `No ${selectView(answer).noun} matches the filters.`;
  const filtered = Object.entries(getDefaults(FILTER_FIELDS)).some(
    ([name, value]) => getValue(name) !== value,
  );
  const subject = `No ${answer.item ? "other item" : "itemset"}${filtered ? " that matches the filters" : ""}`;
  const baskets = readBasketInterval(answer);
  const verb = answer.status === "exact" ? "is" : "is known to be";
  return `${subject} ${verb} in at least ${formatCount(answer.minCount)} of ${baskets.lower < baskets.upper ? `${formatInterval(baskets, COUNT)} baskets` : formatQuantity(baskets.lower, "basket")}.`;
}

/**
 * @param {Answer} answer @param {AbortSignal} signal
 * @returns {Promise<{pageNumber: number} & import("./answer-summary.js").RowCoverage>} what is displayed
 */
export async function renderResult(answer, signal) {
  const view = selectView(answer);
  const selection = readSelection(view, answer);
  const pageNumber = getPageNumber();
  // The server refuses such a comparison, but an older release may have saved one.
  if (answer.base && readBasketInterval(answer.base).upper === 0) {
    clearResult("The baseline has no baskets.");
    return { pageNumber };
  }
  const page = await (view === RULES_VIEW ? fetchRulePage : fetchPage)(
    answer,
    selection,
    getPageOffset(),
    signal,
  );
  signal.throwIfAborted();
  if (pageNumber > countPages(page.totalCount) && isSettled(answer)) {
    replacePageNumber(countPages(page.totalCount));
    return renderResult(answer, signal);
  }
  if (page.rows.length === 0) {
    clearResult(describeEmptyResult(answer));
    return { pageNumber };
  }
  const onSelect = (/** @type {any} */ row) => {
    if (view.name === "rules") selectRule(row);
    selectItemset(view.getItems(row, answer));
  };
  renderTable(getElement("result-table"), view.createColumns(answer, page.rows), page.rows, {
    sorting: selection.sorting,
    onSort: setFields,
    onSelect,
  });
  getElement("filter-note").hidden = !(
    "liftLowerBound" in page.rows[0] && Object.values(view.readParameters?.() ?? {}).some(Boolean)
  );
  const note = describeMeasures(page);
  showNotice("measure-note", note ? { message: note } : undefined);
  renderPageControls(view.noun, page.totalCount, page.hasMore);
  renderRulePlot(page.topRules ?? [], onSelect);
  const lacksSubsets = answer.status === "exact" && hasRuleIntervals(page.rows);
  return { pageNumber, lacksSubsets, uncountedSites: page.uncountedSites };
}
