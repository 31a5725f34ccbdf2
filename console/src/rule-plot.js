/** The scatter plot of rules: support, confidence, and lift as color. */
import { createChart, createLabel, renderFigure } from "./chart.js";
import { createElement, createSvg, getElement } from "./dom.js";
import {
  formatCount,
  formatPercent,
  formatQuantity,
  formatRatio,
  PERCENT,
  RATIO,
} from "./format.js";
import { formatInterval, readInterval } from "./interval.js";

/** @import { Rule } from "./rules.js" */
/** @typedef {ReturnType<typeof createPoint>} Point */

const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

/** Every page of one selection has the same array. @type {Rule[]} */
let plottedRules = [];

/** Maps the range of positive `values` to 0..1 and back. @param {number[]} values */
function createLogScale(values) {
  const minimum = Math.min(...values) / 1.03;
  const ratio = (Math.max(...values) * 1.03) / minimum;
  return {
    toFraction: (/** @type {number} */ value) => Math.log(value / minimum) / Math.log(ratio),
    toValue: (/** @type {number} */ fraction) => minimum * ratio ** fraction,
  };
}

/** Lightness falls as well as the hue, so the order survives color blindness. @param {number} fraction */
function getColor(fraction) {
  return `oklch(${0.82 - 0.37 * fraction} 0.17 ${85 - 155 * fraction})`;
}

/** @param {Rule} rule */
function createPoint(rule) {
  const [support, confidence, lift] = ["support", "confidence", "lift"].map((name) =>
    readInterval(rule, name),
  );
  return { rule, support, confidence, lift };
}

/** @param {Point} point */
function describePoint({ rule, support, confidence, lift }) {
  return (
    `${rule.antecedentNames.join(", ")} → ${rule.consequentNames.join(", ")}\n` +
    `support ${formatInterval(support, PERCENT)}, ` +
    `confidence ${formatInterval(confidence, PERCENT)}, lift ${formatInterval(lift, RATIO)}`
  );
}

/** @param {Point[]} points @param {number} ruleCount @param {number} width @param {(rule: Rule) => void} onSelect */
function drawPlot(points, ruleCount, width, onSelect) {
  const prefix = points.length < ruleCount ? `${formatCount(points.length)} of the ` : "";
  const title = `Confidence by support, ${prefix}first ${formatQuantity(ruleCount, "rule")}`;
  const { svg, toX, toY, labelY } = createChart(width, 220, title, 1);
  const supportScale = createLogScale(points.map((point) => point.support.lower));
  const liftScale = createLogScale(points.map((point) => point.lift.lower));
  const legend = createElement("figcaption", { class: "legend" }, "Lift");
  for (const fraction of TICK_FRACTIONS) {
    svg.append(
      createLabel(toX(fraction), labelY, formatPercent(supportScale.toValue(fraction)), "middle"),
    );
    const swatch = createElement("span", { class: "swatch" });
    swatch.style.background = getColor(fraction);
    legend.append(
      createElement("span", {}, swatch, ` ${formatRatio(liftScale.toValue(fraction))}`),
    );
  }
  if (!("lift" in points[0].rule)) legend.append("Each point is at its lower bounds.");
  for (const point of points.toReversed()) {
    const circle = createSvg(
      "circle",
      {
        cx: toX(supportScale.toFraction(point.support.lower)),
        cy: toY(point.confidence.lower),
        r: 3.5,
        fill: getColor(liftScale.toFraction(point.lift.lower)),
      },
      createSvg("title", {}, describePoint(point)),
    );
    circle.addEventListener("click", () => onSelect(point.rule));
    svg.append(circle);
  }
  return [svg, legend];
}

/** @param {Rule[]} rules @param {(rule: Rule) => void} onSelect */
export function renderRulePlot(rules, onSelect) {
  if (rules === plottedRules) return;
  plottedRules = rules;
  // A logarithmic scale has no position for a lower bound of 0.
  const points = rules
    .map(createPoint)
    .filter(({ support, lift }) => support.lower * lift.lower > 0);
  const omitted = formatQuantity(rules.length - points.length, "rule");
  const note = `The plot omits ${omitted} with a lower bound of 0.`;
  renderFigure(getElement("rule-plot"), (width) => [
    ...(points.length > 0 ? drawPlot(points, rules.length, width, onSelect) : []),
    ...(points.length < rules.length ? [createElement("p", { class: "muted" }, note)] : []),
  ]);
}
