/** The exact support of one itemset at every site. */
import { sendRequest } from "./api.js";
import { createChart, createLabel } from "./chart.js";
import { createDefinitions, createElement, createSvg, createTable, getElement } from "./dom.js";
import { formatCount, formatItems, formatPercent, parseItems } from "./format.js";
import { getField, setField } from "./state.js";

/** @typedef {{site: string, count: number, support: number}} SiteCount */

const LISTED_SITE_COUNT = 3;
const TIMEOUT_MS = 20_000;

/** @param {string[]} items */
export function selectItemset(items) {
  setField("itemset", formatItems(items));
  getField("itemset").scrollIntoView({ block: "nearest" });
}

/** @param {SiteCount[]} sites by descending support @param {number} overallSupport */
function createSupportChart(sites, overallSupport) {
  const step = 0.4 * 10 ** Math.floor(Math.log10(sites[0].support || 0.1));
  const maxSupport = Math.min(1, Math.ceil(sites[0].support / step) * step) || 1;
  const { svg, toX, toY, labelY } = createChart(
    360,
    140,
    "Support at each site (dashed: all sites)",
    maxSupport,
  );
  const slotWidth = toX(1 / sites.length) - toX(0);
  sites.forEach(({ site, count, support }, index) =>
    svg.append(
      createSvg(
        "rect",
        {
          x: toX(index / sites.length),
          y: toY(support),
          width: slotWidth > 4 ? slotWidth - 1 : slotWidth + 1,
          height: toY(0) - toY(support),
        },
        createSvg("title", {}, `${site}: ${formatPercent(support)}, count ${formatCount(count)}`),
      ),
    ),
  );
  const y = toY(overallSupport);
  svg.append(
    createSvg("line", { class: "mean", x1: toX(0), x2: toX(1), y1: y, y2: y }),
    createLabel(
      toX(0.5),
      labelY,
      `${formatCount(sites.length)} sites by descending support`,
      "middle",
    ),
  );
  return svg;
}

/** @param {AbortSignal} signal */
export async function renderItemsetSites(signal) {
  const container = getElement("itemset-sites");
  const items = parseItems(getField("itemset").value);
  container.replaceChildren();
  if (items.length === 0) return;
  const response = await sendRequest("/v1/counts", signal, {
    itemsets: [items],
    timeoutMs: TIMEOUT_MS,
  });
  const { itemsets, basketCount, siteBasketCounts, cutAgeMs } = await response.json();
  /** @type {SiteCount[]} */
  const sites = Object.entries(itemsets[0].siteCounts)
    .map(([site, count]) => ({ site, count, support: count / siteBasketCounts[site] || 0 }))
    .sort((first, second) => second.support - first.support);
  const support = itemsets[0].count / basketCount || 0;
  const facts = createDefinitions({
    "Exact count": formatCount(itemsets[0].count),
    Support: formatPercent(support),
    "Cut time": new Date(Date.now() - cutAgeMs).toLocaleTimeString("en-GB"),
  });
  container.replaceChildren(
    createElement("dl", {}, ...facts),
    createSupportChart(sites, support),
    createTable(
      [
        { title: "Highest support", render: (row) => row.site },
        { title: "Count", numeric: true, render: (row) => formatCount(row.count) },
        { title: "Support", numeric: true, render: (row) => formatPercent(row.support) },
      ],
      sites.slice(0, LISTED_SITE_COUNT),
    ),
  );
}
