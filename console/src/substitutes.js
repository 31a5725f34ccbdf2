/** The view of the items that are bought less often with one item than by chance. */
import { createItemList } from "./dom.js";
import { COUNT, DECIMAL, RATIO } from "./format.js";
import { createMeasureColumn, createPValueColumn } from "./interval.js";
import { readFraction } from "./numbers.js";

/** @type {import("./result-rows.js").View<import("./comparison.js").ComparedItemset>} */
export const SUBSTITUTES_VIEW = {
  name: "substitutes",
  noun: "item",
  defaultSort: "pValue",
  defaultOrder: "asc",
  pathSuffix: "/substitutes",
  getItems: (row, { item = "" }) => [item, ...row.items],
  readParameters: () => ({ maxPValue: readFraction("maxPValue") }),
  createColumns: () => [
    { title: "Item", render: (row) => createItemList(row.items, row.names) },
    createMeasureColumn("Baskets", "itemCount", COUNT, "The baskets that have this item"),
    createMeasureColumn("Together", "count", COUNT, "The baskets that have both items"),
    createMeasureColumn("Expected", "expectedCount", DECIMAL, "How many would have both by chance"),
    createMeasureColumn("Lift", "lift", RATIO, "Together divided by expected"),
    createPValueColumn("so few together"),
  ],
};
