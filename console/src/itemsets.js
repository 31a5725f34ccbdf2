/** The view of itemsets. */
import { createItemList } from "./dom.js";
import { COUNT, PERCENT } from "./format.js";
import {
  computeSupport,
  createIntervalBar,
  formatInterval,
  readBasketInterval,
  readCountInterval,
} from "./interval.js";
import { createMeasureColumns } from "./measures.js";

/** @typedef {{items: string[], names: string[], count?: number}} Itemset */

/** @type {import("./table.js").Column<Itemset>[]} */
export const ITEM_COLUMNS = [
  { title: "Items", sort: "items", render: (row) => createItemList(row.items, row.names) },
  { title: "Size", sort: "length", numeric: true, render: (row) => `${row.items.length}` },
];

/** @type {import("./result-rows.js").View<Itemset>} */
export const ITEMSETS_VIEW = {
  name: "itemsets",
  noun: "itemset",
  defaultSort: "count",
  getItems: (row) => row.items,
  createColumns(answer, rows) {
    const maxCount = Math.max(...rows.map((row) => readCountInterval(row).upper));
    return [
      ...ITEM_COLUMNS,
      {
        title: "Baskets",
        description: "The number of baskets that have all of these items",
        sort: "count",
        numeric: true,
        render: (row) => formatInterval(readCountInterval(row), COUNT),
      },
      {
        title: "Support",
        description: "Their share of the baskets in scope",
        sort: "count",
        numeric: true,
        render: (row) =>
          formatInterval(
            computeSupport(readCountInterval(row), readBasketInterval(answer)),
            PERCENT,
          ),
      },
      ...createMeasureColumns("itemsets"),
      {
        title: "",
        numeric: true,
        render: (row) => createIntervalBar(readCountInterval(row), maxCount),
      },
    ];
  },
};
