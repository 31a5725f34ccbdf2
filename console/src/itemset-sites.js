/** The count of one itemset at every site in scope. */
import { describeCounts } from "./answer-summary.js";
import { repeatAfterTimeout } from "./answers.js";
import { fetchJson } from "./api.js";
import { catchUpWithSites } from "./catch-up.js";
import { renderFigure } from "./chart.js";
import { createDefinitions, getElement } from "./dom.js";
import { compareNames, COUNT, formatItems, PERCENT } from "./format.js";
import {
  computeSupport,
  formatInterval,
  readBasketInterval,
  readCountInterval,
} from "./interval.js";
import { drawSiteChart } from "./site-chart.js";
import { setFields } from "./state.js";
import { renderTable } from "./table.js";

/** @import { Interval } from "./interval.js" */
/** @typedef {{site: string, baskets: Interval, count: Interval, support: Interval}} SiteRow */
/**
 * @typedef {object} CountFields
 * @property {number} basketCount
 * @property {{lowerBound: number, upperBound: number}} [basketCountBounds]
 * @property {Record<string, {lowerBound: number, upperBound: number}>} [siteBasketCountBounds]
 * @property {number | null} [cutAgeMs]
 * @property {Record<string, number>} siteBasketCounts
 * @property {{count?: number, siteCounts: Record<string, Parameters<typeof readCountInterval>[0]>}[]} itemsets
 */

/** @type {import("./table.js").Column<SiteRow>[]} */
const COLUMNS = [
  { title: "Site", sort: "site", render: (row) => row.site },
  {
    title: "Baskets",
    sort: "count",
    numeric: true,
    render: (row) => formatInterval(row.count, COUNT),
  },
  {
    title: "Out\u00a0of",
    sort: "basketCount",
    numeric: true,
    render: (row) => formatInterval(row.baskets, COUNT),
  },
  {
    title: "Support",
    sort: "support",
    numeric: true,
    render: (row) => formatInterval(row.support, PERCENT),
  },
];
/** @type {Record<string, (first: SiteRow, second: SiteRow) => number>} */
const COMPARATORS = {
  site: (first, second) => compareNames(first.site, second.site),
  count: (first, second) => first.count.lower - second.count.lower,
  basketCount: (first, second) => first.baskets.lower - second.baskets.lower,
  support: (first, second) => first.support.lower - second.support.lower,
};

let sorting = { sort: "count", order: "desc" };
let revealsCounts = false;
/** Makes the selection of the same row a change too. */
export let selectionCount = 0;

/** @param {string[]} items */
export function selectItemset(items) {
  selectionCount++;
  revealsCounts = true;
  setFields({ itemset: formatItems(items) });
  getElement("itemset-heading").scrollIntoView({ block: "nearest" });
}

/** @param {SiteRow[]} rows @param {Interval} overallSupport */
function renderSites(rows, overallSupport) {
  const sign = sorting.order === "asc" ? 1 : -1;
  rows.sort(
    (first, second) =>
      sign * COMPARATORS[sorting.sort](first, second) || COMPARATORS.site(first, second),
  );
  renderFigure(getElement("itemset-chart"), (width) =>
    rows.length > 0 ? [drawSiteChart(rows, overallSupport, width)] : [],
  );
  renderTable(getElement("itemset-table"), COLUMNS, rows, {
    sorting,
    onSort(selected) {
      sorting = selected;
      renderSites(rows, overallSupport);
      getElement("itemset-table").scrollTop = 0;
    },
  });
}

/** @param {CountFields & import("./answers.js").Coverage} counts */
function renderCounts(counts) {
  const [itemset] = counts.itemsets;
  const rows = Object.entries(counts.siteBasketCounts).map(([site, basketCount]) => {
    const count = readCountInterval(itemset.siteCounts[site]);
    const baskets = readCountInterval(counts.siteBasketCountBounds?.[site] ?? basketCount);
    return { site, baskets, count, support: computeSupport(count, baskets) };
  });
  const total = readCountInterval(itemset);
  const support = computeSupport(total, readBasketInterval(counts));
  const hasIntervals = rows.some(({ count, baskets }) =>
    [count, baskets].some(({ lower, upper }) => lower < upper),
  );
  getElement("itemset-counts").hidden = false;
  getElement("itemset-facts").replaceChildren(
    ...createDefinitions({
      Baskets: formatInterval(total, COUNT),
      Support: formatInterval(support, PERCENT),
      "Counted at": new Date(Date.now() - (counts.cutAgeMs ?? 0)).toLocaleTimeString("en-GB"),
    }),
  );
  getElement("itemset-warning").textContent = describeCounts(counts, hasIntervals);
  renderSites(rows, support);
  if (revealsCounts) getElement("itemset-chart").scrollIntoView({ block: "nearest" });
  revealsCounts = false;
}

/**
 * @param {string[]} items @param {import("./scope.js").Scope | undefined} scope is absent while unknown
 * @param {AbortSignal} signal
 */
export async function renderItemsetSites(items, scope, signal) {
  if (items.length === 0 || !scope) return;
  for await (const counts of streamCounts("/v1/counts", { itemsets: [items], scope }, signal))
    renderCounts(counts);
}

/** Yields the counts of the sites that reply at once, and then those with the others. @param {string} path @param {object} body @param {AbortSignal} signal */
export async function* streamCounts(path, body, signal) {
  /** @param {string} allowLag @param {AbortSignal} signal */
  const fetchCounts = (allowLag, signal) =>
    repeatAfterTimeout(() => fetchJson(path, { signal, body: { ...body, allowLag } }));
  const counts = await fetchCounts("unreachable", signal);
  yield counts;
  yield* catchUpWithSites(counts, signal, async (allowLag, attemptSignal) => {
    // The reply after a wait has the other sites' counts from before it.
    if (allowLag === "none") await fetchCounts(allowLag, attemptSignal);
    return fetchCounts(allowLag, attemptSignal);
  });
}
