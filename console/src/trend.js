/** The measures of one rule over time, or as a ranking of sites or tags. */
import { describeCounts } from "./answer-summary.js";
import { createChart, createLabel, renderFigure } from "./chart.js";
import { createSvg, getElement } from "./dom.js";
import { COUNT, formatItems, PERCENT, RATIO } from "./format.js";
import {
  computeMaxValue,
  computeSupport,
  createMeasureColumn,
  createPValueColumn,
  formatInterval,
  listBounds,
  readBasketInterval,
  readCountInterval,
  readInterval,
} from "./interval.js";
import { streamCounts } from "./itemset-sites.js";
import { readCodes } from "./link-codes.js";
import { drawSiteChart } from "./site-chart.js";
import { getValue, writeFields } from "./state.js";
import { renderTable } from "./table.js";

/** @typedef {{group: string | null} & Record<string, unknown>} Row */
/** @typedef {Parameters<typeof readCountInterval>[0]} Count */
/** @typedef {{groups: Row[], groupBy: string, count: Count, antecedentCount: Count, hasIntervals: boolean} & import("./answers.js").Coverage & import("./interval.js").BasketFields} Trend */

const TIME_GROUPINGS = ["day", "week", "weekday", "tag:hour"];
const CHART_HEIGHT = 170;
const LABEL_WIDTH = 80;
const DAY_MS = 86_400_000;

/** @param {Row} row */
const getName = (row) => row.group ?? "(untagged)";

/** @type {import("./table.js").Column<Row>[]} */
const COLUMNS = [
  { title: "Group", sort: "group", render: getName },
  createMeasureColumn("Baskets", "count", COUNT, "The baskets that have both sides"),
  createMeasureColumn("Confidence", "confidence", PERCENT, "How often the rule holds"),
  createMeasureColumn("Lift", "lift", RATIO, "Above 1: together more often than by chance"),
  createPValueColumn("a confidence so far from that of the other groups"),
];

/** @param {{antecedent: string[], consequent: string[]}} rule */
export function selectRule({ antecedent, consequent }) {
  writeFields({
    "trend.antecedent": formatItems(antecedent),
    "trend.consequent": formatItems(consequent),
  });
}

/** Dates without baskets leave gaps. @param {Trend} trend @returns {number[]} */
function computePositions({ groups, groupBy }) {
  const stepMs = { day: DAY_MS, week: 7 * DAY_MS }[groupBy];
  const times = groups.map((row) => Date.parse(getName(row)));
  return times.map((time, index) => (stepMs ? (time - times[0]) / stepMs : index));
}

/** @param {Trend} trend @param {import("./interval.js").Interval} overall the confidence in all groups @param {number} width */
function drawTimeChart(trend, overall, width) {
  const intervals = trend.groups.map((row) => readInterval(row, "confidence"));
  const maxValue = computeMaxValue([overall, ...intervals]);
  const title = `Confidence by ${trend.groupBy.replace("tag:", "")} (dashed: overall ${formatInterval(overall, PERCENT)})`;
  const { svg, toX, toY, labelY } = createChart(width, CHART_HEIGHT, title, maxValue);
  const positions = computePositions(trend);
  const slotCount = Math.max(...positions) + 1;
  const slotWidth = (toX(1) - toX(0)) / slotCount;
  const labelWidth = getName(trend.groups[0]).length > 3 ? LABEL_WIDTH : LABEL_WIDTH / 3;
  let nextLabelX = 0;
  trend.groups.forEach((row, index) => {
    const x = toX(positions[index] / slotCount);
    const text = `${getName(row)}: ${formatInterval(intervals[index], PERCENT)}`;
    /** @param {number} value @param {string} className */
    const createBar = (value, className) => {
      const y = toY(value || 0);
      const attributes = {
        class: className,
        x: x + 0.1 * slotWidth,
        y,
        width: 0.8 * slotWidth,
        height: toY(0) - y,
      };
      return createSvg("rect", attributes, createSvg("title", {}, text));
    };
    const { lower, upper } = intervals[index];
    if (upper > lower) svg.append(createBar(upper, "approximate"));
    svg.append(createBar(lower, ""));
    if (x >= nextLabelX) {
      svg.append(createLabel(x + slotWidth / 2, labelY, getName(row), "middle"));
      nextLabelX = x + labelWidth;
    }
  });
  svg.append(
    ...listBounds(overall)
      .map(toY)
      .map((y) => createSvg("line", { class: "mean", x1: toX(0), x2: toX(1), y1: y, y2: y })),
  );
  return svg;
}

/** An undefined measure is last, and a range ranks by what is certain of it. @param {Row[]} groups @param {import("./table.js").Sorting} sorting */
function sortRows(groups, { sort, order }) {
  if (sort === "group") return order === "asc" ? groups : [...groups].reverse();
  /** @param {Row} row */
  const getRank = (row) => {
    const { lower, upper } = readInterval(row, sort);
    return Number.isNaN(lower) ? Number.MAX_VALUE : order === "asc" ? upper : -lower;
  };
  return [...groups].sort((first, second) => getRank(first) - getRank(second));
}

/** @param {Trend} trend @param {import("./table.js").Sorting} sorting */
function renderGroups(trend, sorting) {
  const rows = sortRows(trend.groups, sorting);
  const overall = computeSupport(
    readCountInterval(trend.count),
    readCountInterval(trend.antecedentCount),
  );
  const bars = rows
    .map((row) => ({ site: getName(row), support: readInterval(row, "confidence") }))
    .filter(({ support }) => !Number.isNaN(support.lower));
  const noun = trend.groupBy === "site" ? "site" : "value";
  renderFigure(getElement("trend-chart"), (width) => {
    if (bars.length === 0) return [];
    return TIME_GROUPINGS.includes(trend.groupBy)
      ? [drawTimeChart(trend, overall, width)]
      : [drawSiteChart(bars, overall, width, "Confidence", noun)];
  });
  if (rows.length === 0) {
    getElement("trend-table").textContent =
      readBasketInterval(trend).upper === 0
        ? "There are no baskets at these sites and dates."
        : "No group is known.";
    return;
  }
  renderTable(getElement("trend-table"), COLUMNS, rows, {
    sorting,
    onSort: (selected) => renderGroups(trend, selected),
  });
}

/** @param {import("./scope.js").Scope | undefined} scope is absent while unknown @param {AbortSignal} signal */
export async function renderTrend(scope, signal) {
  const groupBy = getValue("trend.by");
  if (!groupBy || !scope) return;
  const [antecedent, consequent] = ["trend.antecedent", "trend.consequent"].map(readCodes);
  if (antecedent.length === 0 || consequent.length === 0) return;
  for await (const trend of streamCounts(
    "/v1/trends",
    { antecedent, consequent, groupBy, scope },
    signal,
  )) {
    getElement("trend-result").hidden = false;
    const lacksGroups = trend.groupBy !== "site" && Boolean(trend.laggingSites?.length);
    getElement("trend-warning").textContent = [
      describeCounts(
        trend,
        trend.hasIntervals,
        lacksGroups
          ? "Any group that is not listed is unknown: those sites may have baskets in it."
          : "",
      ),
      trend.groups.length > 0 &&
        readCountInterval(trend.antecedentCount).upper === 0 &&
        "No basket has the antecedent, so the rule has no confidence.",
    ]
      .filter(Boolean)
      .join(" ");
    renderGroups(
      trend,
      TIME_GROUPINGS.includes(trend.groupBy)
        ? { sort: "group", order: "asc" }
        : { sort: "confidence", order: "desc" },
    );
  }
}
