/** The bar chart of one percentage at the first sites or groups of a table. */
import { createLabel } from "./chart.js";
import { createSvg } from "./dom.js";
import { formatPercent, formatQuantity, PERCENT } from "./format.js";
import { computeMaxValue, formatInterval, listBounds } from "./interval.js";

const MAX_BAR_COUNT = 10;
const MAX_NAME_LENGTH = 22;
const CHARACTER_WIDTH = 6.5;
const ROW_HEIGHT = 16;
const TOP_MARGIN = 20;

/**
 * @param {{site: string, support: import("./interval.js").Interval}[]} rows in the table's order
 * @param {import("./interval.js").Interval} overallSupport @param {number} width
 */
export function drawSiteChart(rows, overallSupport, width, measure = "Support", noun = "site") {
  const sites = rows.slice(0, MAX_BAR_COUNT);
  const names = sites.map(({ site }) =>
    site.length > MAX_NAME_LENGTH ? `…${site.slice(1 - MAX_NAME_LENGTH)}` : site,
  );
  const maxSupport = computeMaxValue([overallSupport, ...sites.map(({ support }) => support)]);
  const left = 8 + CHARACTER_WIDTH * Math.max(...names.map((name) => name.length));
  /** @param {number} support */
  const toX = (support) => left + (support / maxSupport) * (width - left);
  const bottom = TOP_MARGIN + ROW_HEIGHT * sites.length;
  const subject = rows.length > sites.length ? `first ${sites.length} of ` : "";
  const title = `${measure}, ${subject}${formatQuantity(rows.length, noun)} (dashed: overall ${formatInterval(overallSupport, PERCENT)})`;
  const svg = createSvg(
    "svg",
    { viewBox: `0 0 ${width} ${bottom + ROW_HEIGHT}`, role: "img", "aria-label": title },
    createLabel(0, 11, title, "start"),
  );
  sites.forEach(({ site, support }, index) => {
    const y = TOP_MARGIN + ROW_HEIGHT * index;
    /** @param {number} value @param {string} className */
    const createBar = (value, className) =>
      createSvg(
        "rect",
        { class: className, x: left, y, width: toX(value) - left, height: ROW_HEIGHT - 3 },
        createSvg("title", {}, `${site}: ${formatInterval(support, PERCENT)}`),
      );
    svg.append(createLabel(left - 6, y + 10, names[index], "end"));
    if (support.upper > support.lower) svg.append(createBar(support.upper, "approximate"));
    svg.append(createBar(support.lower, ""));
  });
  svg.append(
    ...listBounds(overallSupport)
      .map(toX)
      .map((x) =>
        createSvg("line", { class: "mean", x1: x, x2: x, y1: TOP_MARGIN - 3, y2: bottom }),
      ),
    createLabel(left, bottom + 12, "0%", "start"),
    createLabel(width, bottom + 12, formatPercent(maxSupport), "end"),
  );
  return svg;
}
