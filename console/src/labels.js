/** The page's labels of the API's parameters. */
import { formatNames } from "./format.js";

/** @type {Record<string, string>} */
export const LABELS = {
  item: "Instead of",
  minSupport: "Minimum support",
  minCount: "Minimum count",
  topK: "Top k",
  search: "Search",
  kind: "Kind",
  minLength: "Min items",
  maxLength: "Max items",
  include: "Include items",
  exclude: "Exclude items",
  includeCategory: "Include categories",
  excludeCategory: "Exclude categories",
  antecedent: "If a basket has",
  consequent: "Then it also has",
  basket: "Recommend for",
  minConfidence: "Min confidence",
  minLift: "Min lift",
  maxLift: "Max lift",
  minLeverage: "Min leverage",
  minConviction: "Min conviction",
  maxPValue: "Max p-value",
  maxAntecedentLength: "Max “if” items",
  maxConsequentLength: "Max “then” items",
  adjustedLift: "Adjusted lift",
  siteGroup: "Site group",
  sites: "Sites",
  fromDate: "First day",
  toDate: "Last day",
  weekdays: "Weekdays",
  level: "Count by",
  groupBy: "Trend by",
  baseScope: "Baseline",
};

/** A name of one word is ordinary English, unless it starts the message. Quoted text is the user's. */
const PARAMETER_PATTERN = /(?<=^|\s)'[^']*'|^[a-z]+\b|\b[a-z]+[A-Z]\w*/g;

/** Replaces the names of parameters in a message of the server. @param {string} message */
export function replaceParameterNames(message) {
  return message.replace(PARAMETER_PATTERN, (name) =>
    Object.hasOwn(LABELS, name) ? `“${LABELS[name]}”` : name,
  );
}

/** @param {Record<string, unknown>} parameters */
export function describeParameters(parameters) {
  return Object.entries(LABELS)
    .map(([name, label]) => ({ label, values: [parameters[name] ?? []].flat().map(String) }))
    .filter(({ values }) => values.length > 0)
    .map(({ label, values }) => `${label.toLowerCase()} ${formatNames(values, 3)}`)
    .join("; ");
}
