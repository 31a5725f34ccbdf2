/** The optional columns that need another pass over the baskets: amounts and the adjusted lift. */
import { AMOUNT, formatQuantity, RATIO } from "./format.js";
import { getValue } from "./state.js";

/** @typedef {import("./table.js").Column<Record<string, any>>} Column */

/** Returns the parameters of a download. @param {string} viewName */
export function readMeasures(viewName) {
  return {
    ...(["itemsets", "rules"].includes(viewName) && getValue("values") && { values: true }),
    ...(viewName === "rules" && getValue("adjustedLift") && { adjustedLift: true }),
  };
}

/**
 * @param {string} title @param {string} name @param {string} inexactName its column while a site is missing
 * @param {import("./format.js").NumberStyle} style @param {string} description @returns {Column}
 */
function createColumn(title, name, inexactName, style, description) {
  const render = (/** @type {Record<string, any>} */ row) =>
    name in row
      ? style.nearest(Number(row[name] ?? NaN))
      : `≈ ${style.nearest(Number(row[inexactName] ?? NaN))}`;
  return { title, description, sort: name, numeric: true, render };
}

/** @param {string} viewName @returns {Column[]} */
export function createMeasureColumns(viewName) {
  const { values, adjustedLift } = readMeasures(viewName);
  const liftColumn = createColumn(
    "Adjusted lift",
    "adjustedLift",
    "adjustedLiftEstimate",
    RATIO,
    "The lift that remains among baskets of equal size",
  );
  const valueColumns = [
    createColumn(
      "Value",
      "value",
      "partialValue",
      AMOUNT,
      "The amount of these items in the baskets that have them all",
    ),
    createColumn(
      "Basket value",
      "basketValue",
      "partialBasketValue",
      AMOUNT,
      "The whole amount of those baskets",
    ),
  ];
  return [...(adjustedLift ? [liftColumn] : []), ...(values ? valueColumns : [])];
}

/** Returns what the measures of a page lack, if anything. @param {import("./result-rows.js").Page} page */
export function describeMeasures({ rows: [row], unvaluedBasketCount }) {
  return [
    unvaluedBasketCount &&
      `${formatQuantity(unvaluedBasketCount, "basket")} without amounts added nothing to the values.`,
    "partialValue" in row && "The values lack the baskets of an unreachable site.",
    "adjustedLiftEstimate" in row &&
      "The adjusted lift is an estimate until every site has counted.",
  ]
    .filter(Boolean)
    .join(" ");
}
