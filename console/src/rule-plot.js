/** The scatter plot of rules: support, confidence, and lift as color. */
import { createChart, createLabel } from "./chart.js";
import { createElement, createSvg, getElement } from "./dom.js";
import { formatCount, formatPercent, formatRatio } from "./format.js";
import { getField } from "./state.js";

/** @import { Rule } from "./rules.js" */

const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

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
function describeRule({ antecedentNames, consequentNames, support, confidence, lift }) {
  return (
    `${antecedentNames.join(", ")} → ${consequentNames.join(", ")}\n` +
    `support ${formatPercent(support)}, confidence ${formatPercent(confidence)}, lift ${formatRatio(lift)}`
  );
}

/** @param {Rule[]} rules @param {(rule: Rule) => void} onSelect */
export function renderRulePlot(rules, onSelect) {
  const figure = getElement("rule-plot");
  if (rules.length === 0) return figure.replaceChildren();
  const title = `Confidence by support, top ${formatCount(rules.length)} rules by ${getField("sort").value}`;
  const { svg, toX, toY, labelY } = createChart(
    getElement("rule-controls").clientWidth,
    260,
    title,
    1,
  );
  const supportScale = createLogScale(rules.map((rule) => rule.support));
  const liftScale = createLogScale(rules.map((rule) => rule.lift));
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
  for (const rule of rules.toReversed()) {
    const point = createSvg(
      "circle",
      {
        cx: toX(supportScale.toFraction(rule.support)),
        cy: toY(rule.confidence),
        r: 3.5,
        fill: getColor(liftScale.toFraction(rule.lift)),
      },
      createSvg("title", {}, describeRule(rule)),
    );
    point.addEventListener("click", () => onSelect(rule));
    svg.append(point);
  }
  figure.replaceChildren(svg, legend);
}
