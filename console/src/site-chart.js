/** The bar chart of one itemset's support at each site. */
import { createChart, createLabel } from "./chart.js";
import { createSvg } from "./dom.js";
import { formatQuantity, PERCENT } from "./format.js";
import { formatInterval } from "./interval.js";

/**
 * @param {{site: string, support: import("./interval.js").Interval}[]} rows
 * @param {number} overallSupport @param {number} width
 */
export function drawSiteChart(rows, overallSupport, width) {
  const sites = rows.toSorted(
    (first, second) =>
      second.support.lower - first.support.lower || second.support.upper - first.support.upper,
  );
  // An absent site's upper bound may be 100%, which would flatten the other bars.
  const highest = sites[0].support.lower || sites[0].support.upper || 1;
  const step = 0.4 * 10 ** Math.floor(Math.log10(highest));
  const maxSupport = Math.min(1, Math.ceil(highest / step) * step);
  const { svg, toX, toY, labelY } = createChart(
    width,
    140,
    "Support at each site (dashed: all of them)",
    maxSupport,
  );
  const slotWidth = toX(1 / sites.length) - toX(0);
  sites.forEach(({ site, support }, index) => {
    /** @param {number} value @param {string} className */
    const createBar = (value, className) =>
      createSvg(
        "rect",
        {
          class: className,
          x: toX(index / sites.length),
          y: toY(value),
          width: slotWidth > 4 ? slotWidth - 1 : slotWidth + 1,
          height: toY(0) - toY(value),
        },
        createSvg("title", {}, `${site}: ${formatInterval(support, PERCENT)}`),
      );
    if (support.upper > support.lower)
      svg.append(createBar(Math.min(support.upper, maxSupport), "approximate"));
    svg.append(createBar(support.lower, ""));
  });
  const y = toY(overallSupport);
  svg.append(
    createSvg("line", { class: "mean", x1: toX(0), x2: toX(1), y1: y, y2: y }),
    createLabel(
      toX(0.5),
      labelY,
      `${formatQuantity(sites.length, "site")} with baskets, by support`,
      "middle",
    ),
  );
  return svg;
}
