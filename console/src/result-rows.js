/** Reads the rows of a result. The server filters, sorts and pages, whatever the result's size. */
import { fetchRows, sleep } from "./api.js";
import { waitForSites } from "./catch-up.js";
import { directory } from "./directory.js";
import { readMeasures } from "./measures.js";
import { PAGE_SIZE } from "./pagination.js";
import { readResultFilters, readSorting } from "./question.js";
import { getFixedParameters } from "./saved-view.js";

/** @import { Answer } from "./answers.js" */
/**
 * @template Row
 * @typedef {object} View
 * @property {string} name starts the name of an exported file
 * @property {string} noun what a row is
 * @property {string} defaultSort
 * @property {"asc"} [defaultOrder]
 * @property {string} [pathSuffix]
 * @property {() => object} [readParameters]
 * @property {(row: Row, answer: Answer) => string[]} getItems
 * @property {(answer: import("./interval.js").BasketFields, rows: Row[]) => import("./table.js").Column<Row>[]} createColumns
 */
/** @typedef {ReturnType<typeof readSelection>} Selection */
/**
 * @typedef {object} Page
 * @property {any[]} rows
 * @property {number} totalCount
 * @property {boolean} [hasMore] whether there are uncounted rows beyond `totalCount`
 * @property {any[]} [topRules]
 * @property {number} unvaluedBasketCount
 * @property {string[]} uncountedSites the sites that the values or the adjusted lift lack
 */

const TOP_RULE_COUNT = 2000;
/** The server refuses a page of rules beyond this offset. */
const MAX_RULE_OFFSET = 5_000_000 - 2 * PAGE_SIZE;
const RULE_RETRY_DELAY_MS = 3000;

let topRuleCache = {
  key: "",
  topRules: /** @type {unknown[]} */ ([]),
  hasMore: false,
  unvaluedBasketCount: 0,
  uncountedSites: /** @type {string[]} */ ([]),
};

/** Reads which rows the controls select, in which order. @param {View<any>} view @param {Answer} [answer] */
export function readSelection(view, answer) {
  const sorting = readSorting(view);
  const fixed = answer?.view?.type === view.name ? getFixedParameters(answer.view) : {};
  return {
    view,
    sorting,
    parameters: {
      ...fixed,
      ...readResultFilters(view.name),
      ...view.readParameters?.(),
      ...readMeasures(view.name),
      ...sorting,
    },
  };
}

/** @param {Answer} answer @param {View<any>} view */
export function getResultPath(answer, view) {
  return `/v1/results/${answer.resultId}${view.pathSuffix ?? ""}`;
}

/**
 * Returns whether every result with the cut of `answer` has the same pages. Only the API's sort key
 * `rank` defines the order of ties; the others keep that of the tier that answered.
 * @param {Answer} answer @param {View<any>} view
 */
export function hasTotalOrder(answer, view, sort = readSorting(view).sort) {
  return answer.status === "exact" && view.name === "itemsets" && sort === "count";
}

/** Returns the parameters of a download with the table's rows, in its order. @param {Answer} answer @param {Selection} selection */
export function getRowParameters(answer, { view, parameters }) {
  return hasTotalOrder(answer, view, parameters.sort)
    ? { ...parameters, sort: "rank" }
    : parameters;
}

/**
 * @param {Answer} answer @param {Selection} selection @param {number} offset @param {AbortSignal} signal
 * @returns {Promise<Page>}
 */
export function fetchPage(answer, selection, offset, signal, limit = PAGE_SIZE) {
  // Only the metadata names the sites that the measures lack.
  const { values, adjustedLift } = selection.parameters;
  const body = {
    ...getRowParameters(answer, selection),
    ...((values || adjustedLift) && { metadata: true }),
    names: true,
    offset,
    limit,
  };
  return fetchRows(getResultPath(answer, selection.view), {
    signal,
    body,
    ownerUrl: answer.ownerUrl,
  });
}

/** Even an exact answer has such rules, if a site has not counted their subsets. @param {any[]} rows */
export function hasRuleIntervals(rows) {
  return rows.some((row) => "confidenceLowerBound" in row);
}

/**
 * Resolves once every site has counted the rows of an answer, and discards the cached rules.
 * @param {Answer} answer @param {Selection} selection @param {AbortSignal} signal
 */
export async function waitForCompleteRows(answer, selection, signal) {
  const limit = selection.view.name === "rules" ? TOP_RULE_COUNT : PAGE_SIZE;
  /** @param {Page} page */
  const isIncomplete = ({ rows, uncountedSites }) =>
    uncountedSites.length > 0 || (answer.status === "exact" && hasRuleIntervals(rows));
  try {
    do {
      await sleep(RULE_RETRY_DELAY_MS);
      await waitForSites(answer, signal);
    } while (isIncomplete(await fetchPage(answer, selection, 0, signal, limit)));
  } finally {
    if (!signal.aborted) topRuleCache.key = "";
  }
}

/**
 * The server does not count rules, so their number is known only once a request reaches the last.
 * @param {Answer} answer @param {Selection} selection @param {number} offset @param {AbortSignal} signal
 * @returns {Promise<Page>}
 */
export async function fetchRulePage(answer, selection, offset, signal) {
  /** @type {(start: number, limit: number) => Promise<Page>} */
  const fetchRules = (start, limit) => fetchPage(answer, selection, start, signal, limit);
  const key = JSON.stringify([
    answer.resultId,
    selection.parameters,
    directory.catalog.catalogVersion,
  ]);
  if (topRuleCache.key !== key) {
    const { rows, unvaluedBasketCount, uncountedSites } = await fetchRules(0, TOP_RULE_COUNT + 1);
    topRuleCache = {
      key,
      unvaluedBasketCount,
      uncountedSites,
      topRules: rows.slice(0, TOP_RULE_COUNT),
      hasMore: rows.length > TOP_RULE_COUNT,
    };
  }
  const { topRules, hasMore } = topRuleCache;
  if (offset < TOP_RULE_COUNT || !hasMore) {
    const rows = topRules.slice(offset, offset + PAGE_SIZE);
    return { ...topRuleCache, rows, totalCount: topRules.length };
  }
  const start = Math.min(offset, MAX_RULE_OFFSET);
  const page = await fetchRules(start, PAGE_SIZE + 1);
  const rows = page.rows.slice(0, PAGE_SIZE);
  if (rows.length > 0)
    return {
      ...page,
      topRules,
      rows,
      totalCount: start + rows.length,
      hasMore: page.rows.length > PAGE_SIZE,
    };
  let [minCount, maxCount] = [TOP_RULE_COUNT + 1, start];
  while (minCount < maxCount) {
    const index = Math.floor((minCount + maxCount) / 2);
    if ((await fetchRules(index, 1)).rows.length > 0) minCount = index + 1;
    else maxCount = index;
  }
  return { ...page, topRules, totalCount: minCount };
}
