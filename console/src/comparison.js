/** The view of itemsets in a scope and in a baseline. */
import { COUNT, PERCENT, RATIO, PERCENTAGE_POINTS } from "./format.js";
import {
  createIntervalBar,
  createMeasureColumn,
  createPValueColumn,
  readInterval,
} from "./interval.js";
import { ITEM_COLUMNS } from "./itemsets.js";

/** @typedef {import("./itemsets.js").Itemset & Record<string, unknown>} ComparedItemset */

/** @param {ComparedItemset} row */
function computeAbsoluteChange(row) {
  const { lower, upper } = readInterval(row, "change");
  return { lower: Math.max(0, lower, -upper), upper: Math.max(upper, -lower) };
}

/** @type {import("./result-rows.js").View<ComparedItemset>} */
export const COMPARISON_VIEW = {
  name: "comparison",
  noun: "itemset",
  defaultSort: "absoluteChange",
  getItems: (row) => row.items,
  createColumns(_, rows) {
    const maxChange = Math.max(...rows.map((row) => computeAbsoluteChange(row).upper));
    return [
      ...ITEM_COLUMNS,
      createMeasureColumn(
        "Baseline baskets",
        "baseCount",
        COUNT,
        "Baskets of the baseline with these items",
      ),
      createMeasureColumn("Baskets", "count", COUNT, "Baskets in scope with these items"),
      {
        ...createMeasureColumn(
          "Baseline support",
          "baseSupport",
          PERCENT,
          "Share of the baseline's baskets",
        ),
        sort: "baseCount",
      },
      {
        ...createMeasureColumn("Support", "support", PERCENT, "Share of the baskets in scope"),
        sort: "count",
      },
      createMeasureColumn("Ratio", "ratio", RATIO, "Support divided by baseline support"),
      createMeasureColumn(
        "Change",
        "change",
        PERCENTAGE_POINTS,
        "Support minus baseline support, in percentage points",
      ),
      createPValueColumn("so large a change"),
      {
        title: "Absolute change",
        sort: "absoluteChange",
        numeric: true,
        render: (row) =>
          createIntervalBar(
            computeAbsoluteChange(row),
            maxChange,
            readInterval(row, "change").upper < 0 ? "decrease" : "increase",
          ),
      },
    ];
  },
};
