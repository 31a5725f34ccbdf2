/** Translates the controls into the parameters of the API. */
import { InputError, MissingInputError } from "./errors.js";
import { readCodes } from "./link-codes.js";
import { parseFraction, readFraction, readInteger } from "./numbers.js";
import { readScope } from "./scope.js";
import { getValue } from "./state.js";

/** @import { Scope } from "./scope.js" */
/**
 * The name of a saved result, or the body of a query, of a comparison (with `baseScope`) or of a
 * search for substitutes (with `item`).
 * @typedef {{saved?: string, scope?: Scope, baseScope?: Scope, item?: string, minSupport?: string, allowLag?: string}} Question
 */

export const FILTER_FIELDS = [
  "search",
  "kind",
  "minLength",
  "maxLength",
  "include",
  "exclude",
  "includeCategory",
  "excludeCategory",
];

/** @param {string} name */
export function readList(name) {
  return getValue(name) ? readCodes(name) : undefined;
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

/** @param {boolean} singleItems whether each row is one item, to which some filters do not apply */
function readFilters(singleItems) {
  const itemFilters = {
    search: getValue("search") || undefined,
    exclude: readList("exclude"),
    includeCategory: readList("includeCategory"),
    excludeCategory: readList("excludeCategory"),
  };
  if (singleItems) return itemFilters;
  const [minLength, maxLength] = [readInteger("minLength"), readInteger("maxLength")];
  if (minLength && maxLength && minLength > maxLength)
    throw new InputError(`Min items, ${minLength}, is above Max items, ${maxLength}.`);
  const kind = getValue("kind") === "all" ? undefined : getValue("kind");
  return { ...itemFilters, kind, minLength, maxLength, include: readList("include") };
}

/**
 * Filters are part of the query, so that they restrict the search, precede top k and are saved.
 * `search` changes with each keystroke, so it narrows the result instead, except for top k.
 * @returns {Question}
 */
export function readQuestion() {
  if (getValue("saved")) return { saved: getValue("saved") };
  const threshold = readThreshold();
  const findsSubstitutes = getValue("view") === "substitutes" && !getValue("compare");
  const query = {
    ...threshold,
    ...readFilters(findsSubstitutes),
    scope: readScope(),
    allowLag: getValue("allowLag"),
  };
  if (!threshold.topK) query.search = undefined;
  if (!getValue("compare") && !findsSubstitutes) return query;
  if (threshold.topK) {
    throw new InputError(
      `${findsSubstitutes ? "Substitutes need" : "A comparison needs"} a minimum support or count instead of top k.`,
      {
        label: "Use 0.5%",
        fields: { thresholdType: "minSupport", threshold: "0.5%" },
      },
    );
  }
  if (findsSubstitutes) {
    const [item] = readCodes("item");
    if (!item) throw new MissingInputError("Pick an item under “Instead of”.");
    return { ...query, item };
  }
  const baseScope = readScope("base.");
  if (JSON.stringify(baseScope) === JSON.stringify(query.scope)) {
    throw new InputError("Choose other sites, dates or tags for the baseline.");
  }
  return { ...query, baseScope };
}

/** Returns the filters that the question may lack. @param {string} viewName */
export function readResultFilters(viewName) {
  return getValue("saved")
    ? readFilters(viewName === "substitutes")
    : { search: getValue("search") || undefined };
}

/** The view's default applies unless a column has the selected key. @param {import("./result-rows.js").View<any>} view */
export function readSorting(view) {
  const columns = view.createColumns({ basketCount: 0 }, []);
  const sort = columns.find((column) => column.sort === getValue("sort"))?.sort ?? view.defaultSort;
  return { sort, order: (getValue("order") || view.defaultOrder) === "asc" ? "asc" : "desc" };
}
