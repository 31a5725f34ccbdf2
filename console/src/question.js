/** Translates the controls into the parameters of the API. */
import { InputError } from "./errors.js";
import { parseFraction, readFraction, readInteger } from "./numbers.js";
import { readScope } from "./scope.js";
import { getList, getValue } from "./state.js";

/** @import { Scope } from "./scope.js" */
/**
 * The name of a saved result, or the body of a query or (with `baseScope`) of a comparison.
 * @typedef {{saved?: string, scope?: Scope, baseScope?: Scope, minSupport?: string, allowLag?: string}} Question
 */

export const FILTER_LABELS = {
  search: "search",
  kind: "kind",
  minLength: "min items",
  maxLength: "max items",
  include: "include",
  exclude: "exclude",
  includeCategory: "include categories",
  excludeCategory: "exclude categories",
};

/** @param {string} name */
export function readList(name) {
  return getValue(name) ? getList(name) : undefined;
}

function readThreshold() {
  const type = getValue("thresholdType");
  if (!getValue("threshold")) throw new InputError("Enter a threshold.");
  if (type === "minCount") return { minCount: readInteger("threshold", "Minimum count") };
  if (type === "topK") return { topK: readInteger("threshold", "Top k") };
  const minSupport = readFraction("threshold", "Minimum support") ?? "";
  if (parseFraction(minSupport) === 0) throw new InputError("Minimum support must be above 0%.");
  return { minSupport };
}

function readFilters() {
  return {
    search: getValue("search") || undefined,
    kind: getValue("kind") === "all" ? undefined : getValue("kind"),
    minLength: readInteger("minLength", "Min items"),
    maxLength: readInteger("maxLength", "Max items"),
    include: readList("include"),
    exclude: readList("exclude"),
    includeCategory: readList("includeCategory"),
    excludeCategory: readList("excludeCategory"),
  };
}

/**
 * Filters are part of the query, so that they restrict the search, precede top k and are saved.
 * `search` changes with each keystroke, so it narrows the result instead, except for top k.
 * @returns {Question}
 */
export function readQuestion() {
  if (getValue("saved")) return { saved: getValue("saved") };
  const threshold = readThreshold();
  const query = {
    ...threshold,
    ...readFilters(),
    scope: readScope(),
    allowLag: getValue("allowLag"),
  };
  if (!threshold.topK) query.search = undefined;
  if (!getValue("compare")) return query;
  if (threshold.topK) {
    throw new InputError("A comparison needs a minimum support or count instead of top k.", {
      label: "Use 0.5%",
      fields: { thresholdType: "minSupport", threshold: "0.5%" },
    });
  }
  const baseScope = readScope("base.");
  if (JSON.stringify(baseScope) === JSON.stringify(query.scope)) {
    throw new InputError("Choose other sites or dates for the baseline.");
  }
  return { ...query, baseScope };
}

/** Returns the filters that the question may lack. */
export function readResultFilters() {
  return getValue("saved") ? readFilters() : { search: getValue("search") || undefined };
}

/**
 * @param {{sort?: string}[]} columns
 * @param {string} defaultSort applies unless one of `columns` has the selected key
 */
export function readSorting(columns, defaultSort) {
  const sort = columns.find((column) => column.sort === getValue("sort"))?.sort ?? defaultSort;
  return { sort, order: getValue("order") === "asc" ? "asc" : "desc" };
}
