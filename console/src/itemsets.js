/** The table of itemsets. The server filters and pages, so its cost is independent of the result's size. */
import { fetchRows } from "./api.js";
import { createElement, createItemList, createTable } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";
import { selectItemset } from "./itemset-sites.js";
import { formatPageRange, getPageOffset, PAGE_SIZE, renderPage } from "./pagination.js";
import { FILTER_FIELDS, getParameters } from "./state.js";

/** @import { Answer } from "./api.js" */
/** @typedef {{items: string[], names: string[], lowerBound: number, upperBound: number, estimate: number}} Itemset */

/** @param {Answer} answer */
export function getItemsetsUrl(answer) {
  return `/v1/results/${answer.resultId}?${getParameters(FILTER_FIELDS)}`;
}

/** @param {Itemset} itemset @param {number} maxCount */
function createIntervalBar({ lowerBound, upperBound }, maxCount) {
  const upper = createElement("span", { class: "approximate" });
  const lower = createElement("span", {});
  upper.style.width = `${(100 * upperBound) / maxCount}%`;
  lower.style.width = `${(100 * lowerBound) / maxCount}%`;
  return createElement("span", { class: "bar" }, upper, lower);
}

/** @param {Answer} answer @param {AbortSignal} signal */
export async function renderItemsets(answer, signal) {
  const page = `names=true&offset=${getPageOffset()}&limit=${PAGE_SIZE}`;
  const { rows, totalCount } = await fetchRows(`${getItemsetsUrl(answer)}&${page}`, signal);
  const exact = answer.status === "exact";
  if (answer.itemsetCount === 0) {
    const threshold = `${formatCount(answer.minCount)} of ${formatCount(answer.basketCount)} baskets`;
    return renderPage(
      exact ? `No itemset is in at least ${threshold}.` : "No itemsets have been counted yet.",
    );
  }
  if (rows.length === 0) {
    return renderPage(
      totalCount === 0 ? "No itemset matches the filters." : "This page is past the last itemset.",
    );
  }
  /** @type {Itemset[]} */
  const itemsets = rows.map((row) => ({
    lowerBound: row.count,
    upperBound: row.count,
    estimate: row.count,
    ...row,
  }));
  const maxCount = Math.max(...itemsets.map((row) => row.upperBound));
  const table = createTable(
    [
      { title: "Items", render: (row) => createItemList(row.items, row.names) },
      {
        title: exact ? "Count" : "Count interval",
        numeric: true,
        render: (row) =>
          formatCount(row.lowerBound) + (exact ? "" : ` – ${formatCount(row.upperBound)}`),
      },
      {
        title: "Support",
        numeric: true,
        render: (row) => (exact ? "" : "≈ ") + formatPercent(row.estimate / answer.basketCount),
      },
      { title: "", numeric: true, render: (row) => createIntervalBar(row, maxCount) },
    ],
    itemsets,
    (row) => selectItemset(row.items),
  );
  renderPage(
    table,
    `${formatPageRange(rows.length)} of ${formatCount(totalCount)} itemsets`,
    getPageOffset() + rows.length < totalCount,
  );
}
