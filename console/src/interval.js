/** Values that may be known only within bounds. An exact value is an interval of zero width. */
import { createElement } from "./dom.js";
import { P_VALUE } from "./format.js";

/** @typedef {{lower: number, upper: number}} Interval */
/** @typedef {{basketCount: number, basketCountBounds?: {lowerBound: number, upperBound: number}}} BasketFields */

export const RANGE_SEPARATOR = " – ";

/**
 * Reads the column `name`, or else its two bound columns. An undefined measure is NaN.
 * @param {Record<string, unknown>} row @param {string} name @returns {Interval}
 */
export function readInterval(row, name) {
  const columns = name in row ? [name, name] : [`${name}LowerBound`, `${name}UpperBound`];
  const [lower, upper] = columns.map((column) => Number(row[column] ?? NaN));
  return { lower, upper };
}

/** @param {number | {count?: number, lowerBound?: number, upperBound?: number}} value @returns {Interval} */
export function readCountInterval(value) {
  if (typeof value === "number") return { lower: value, upper: value };
  const { count = NaN, lowerBound = count, upperBound = count } = value;
  return { lower: lowerBound, upper: upperBound };
}

/** @param {Interval} count @param {Interval} baskets @returns {Interval} */
export function computeSupport({ lower, upper }, baskets) {
  return { lower: lower / baskets.upper || 0, upper: Math.min(1, upper / baskets.lower || 0) };
}

/** Returns the end of an axis on which no interval is cut. @param {Interval[]} intervals */
export function computeMaxValue(intervals) {
  return Math.max(...intervals.map(({ upper }) => upper || 0)) || 1;
}

/** Returns the bounds, or the one value of an exact interval. @param {Interval} interval */
export function listBounds({ lower, upper }) {
  return [...new Set([lower, upper])];
}

/** With a date range, the number of baskets at an absent site is unknown. @param {BasketFields} answer */
export function readBasketInterval({ basketCount, basketCountBounds }) {
  return readCountInterval(basketCountBounds ?? basketCount);
}

/**
 * Rounds the bounds outward, so that the displayed interval still contains the value.
 * @param {Interval} interval @param {import("./format.js").NumberStyle} style
 */
export function formatInterval({ lower, upper }, style) {
  if (Number.isNaN(lower) || Number.isNaN(upper)) return "n/a";
  if (lower === upper) return style.nearest(lower);
  return [...new Set([style.floor(lower), style.ceil(upper)])].join(RANGE_SEPARATOR);
}

/** @param {Interval} interval of non-negative values @param {number} maxValue */
export function createIntervalBar({ lower, upper }, maxValue, className = "") {
  const upperBar = createElement("span", { class: "approximate" });
  const lowerBar = createElement("span", { class: className });
  upperBar.style.width = `${(100 * upper) / maxValue || 0}%`;
  lowerBar.style.width = `${(100 * lower) / maxValue || 0}%`;
  return createElement("span", { class: "bar" }, upperBar, lowerBar);
}

/**
 * Returns a column for the measure `name`, which is also its sort key.
 * @param {string} title @param {string} name @param {import("./format.js").NumberStyle} style @param {string} description
 * @returns {import("./table.js").Column<Record<string, unknown>>}
 */
export function createMeasureColumn(title, name, style, description) {
  return {
    title,
    description,
    sort: name,
    numeric: true,
    render: (row) => formatInterval(readInterval(row, name), style),
  };
}

/** @param {string} outcome what chance would have to give */
export function createPValueColumn(outcome) {
  const description = `How often chance alone gives ${outcome}`;
  return { ...createMeasureColumn("p-value", "pValue", P_VALUE, description), ascending: true };
}
