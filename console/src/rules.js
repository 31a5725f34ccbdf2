/** The view of association rules. */
import { createItemList } from "./dom.js";
import { PERCENT, RATIO } from "./format.js";
import { createMeasureColumn, createPValueColumn } from "./interval.js";
import { createMeasureColumns } from "./measures.js";
import { readDecimal, readFraction, readInteger } from "./numbers.js";
import { readList } from "./question.js";

/**
 * @typedef {Record<"antecedent" | "antecedentNames" | "consequent" | "consequentNames", string[]>
 *   & Record<string, unknown>} Rule
 */

/** @type {import("./result-rows.js").View<Rule>} */
export const RULES_VIEW = {
  name: "rules",
  noun: "rule",
  defaultSort: "lift",
  pathSuffix: "/rules",
  getItems: (rule) => [...rule.antecedent, ...rule.consequent],
  readParameters: () => ({
    minConfidence: readFraction("minConfidence"),
    minLift: readDecimal("minLift"),
    maxLift: readDecimal("maxLift"),
    maxPValue: readFraction("maxPValue"),
    antecedent: readList("antecedent"),
    consequent: readList("consequent"),
    basket: readList("basket"),
    maxConsequentLength: readInteger("maxConsequentLength"),
  }),
  createColumns: () => [
    {
      title: "If a basket has",
      render: (rule) => createItemList(rule.antecedent, rule.antecedentNames),
    },
    {
      title: "Then it also has",
      render: (rule) => createItemList(rule.consequent, rule.consequentNames),
    },
    createMeasureColumn("Support", "support", PERCENT, "The share of baskets that have both sides"),
    createMeasureColumn("Confidence", "confidence", PERCENT, "How often the rule holds"),
    createMeasureColumn(
      "Lift",
      "lift",
      RATIO,
      "Above 1: bought together more often than by chance. Below 1: less often.",
    ),
    ...createMeasureColumns("rules"),
    createMeasureColumn(
      "Leverage",
      "leverage",
      RATIO,
      "Support minus the support expected by chance",
    ),
    createMeasureColumn(
      "Conviction",
      "conviction",
      RATIO,
      "How many times more often the rule would fail by chance",
    ),
    {
      ...createPValueColumn("so many baskets with both sides"),
      sort: undefined,
    },
  ],
};
