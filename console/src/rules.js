/** The table of association rules. */
import { fetchRows } from "./api.js";
import { createItemList, createTable, getElement } from "./dom.js";
import { formatPercent, formatRatio } from "./format.js";
import { selectItemset } from "./itemset-sites.js";
import { formatPageRange, getPageOffset, PAGE_SIZE, renderPage } from "./pagination.js";
import { renderRulePlot } from "./rule-plot.js";
import { FILTER_FIELDS, getParameters } from "./state.js";

/** @import { Answer } from "./api.js" */
/**
 * @typedef {Record<"antecedent" | "antecedentNames" | "consequent" | "consequentNames", string[]>
 *   & Record<"support" | "confidence" | "lift" | "leverage", number>
 *   & {conviction: number | "Infinity" | null}} Rule
 */

const PLOTTED_RULE_COUNT = 2000;
const RULE_FIELDS = [
  "minConfidence",
  "minLift",
  "antecedent",
  "consequent",
  "maxConsequentLength",
  "sort",
];

/** @type {import("./dom.js").Column<Rule>[]} */
const COLUMNS = [
  { title: "Antecedent", render: (rule) => createItemList(rule.antecedent, rule.antecedentNames) },
  { title: "Consequent", render: (rule) => createItemList(rule.consequent, rule.consequentNames) },
  { title: "Support", numeric: true, render: (rule) => formatPercent(rule.support) },
  { title: "Confidence", numeric: true, render: (rule) => formatPercent(rule.confidence) },
  { title: "Lift", numeric: true, render: (rule) => formatRatio(rule.lift) },
  { title: "Leverage", numeric: true, render: (rule) => formatRatio(rule.leverage) },
  {
    title: "Conviction",
    numeric: true,
    render: ({ conviction }) =>
      conviction === null ? "undefined" : formatRatio(Number(conviction)),
  },
];

/** @param {Answer} answer */
export function getRulesUrl(answer) {
  return `/v1/results/${answer.resultId}/rules?${getParameters([...FILTER_FIELDS, ...RULE_FIELDS])}`;
}

/** @param {Rule} rule */
function selectRule(rule) {
  selectItemset([...rule.antecedent, ...rule.consequent]);
}

/** @param {Answer} answer @param {AbortSignal} signal */
export async function renderRules(answer, signal) {
  if (answer.status !== "exact") {
    getElement("rule-plot").replaceChildren();
    return renderPage("Rules need the exact answer.");
  }
  /** @type {(offset: number, limit: number) => Promise<{rows: Rule[]}>} */
  const fetchRules = (offset, limit) =>
    fetchRows(`${getRulesUrl(answer)}&names=true&offset=${offset}&limit=${limit}`, signal);
  // The server does not count rules, so one extra row shows whether there is a next page.
  const [page, plotted] = await Promise.all([
    fetchRules(getPageOffset(), PAGE_SIZE + 1),
    fetchRules(0, PLOTTED_RULE_COUNT),
  ]);
  renderRulePlot(plotted.rows, selectRule);
  const rules = page.rows.slice(0, PAGE_SIZE);
  if (rules.length === 0) return renderPage("No rule on this page matches the filters.");
  renderPage(
    createTable(COLUMNS, rules, selectRule),
    `Rules ${formatPageRange(rules.length)}`,
    page.rows.length > PAGE_SIZE,
  );
}
