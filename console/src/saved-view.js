/** Translates between the controls and the view that a saved result keeps. */
import { formatItems } from "./format.js";
import { describeParameters } from "./labels.js";
import { isListField, VIEW_FIELDS } from "./state.js";

/** @typedef {{type?: string} & Record<string, unknown>} SavedView the rest are parameters of a download */

/** @param {import("./result-rows.js").Selection} selection @returns {SavedView} */
export function createSavedView({ view, parameters }) {
  return { type: view.pathSuffix ? view.name : "itemsets", ...parameters };
}

/** Returns the fields' values, where they differ from those of a new page. @param {SavedView} [view] */
export function convertToFields(view) {
  if (!view) return {};
  /** @type {Record<string, string>} */
  const fields = {
    view: view.type ?? "itemsets",
    ...(view.type === "rules" && { minConfidence: "" }),
  };
  for (const name of VIEW_FIELDS) {
    const values = [view[name] ?? []].flat().map(String);
    if (values.length > 0) fields[name] = isListField(name) ? formatItems(values) : values[0];
  }
  // A sort key implies its column.
  if (/^(basket)?value$/i.test(fields.sort ?? "")) fields.values = "true";
  if (fields.sort === "adjustedLift") fields.adjustedLift = "true";
  // The API ignores the case of these constants.
  for (const name of ["kind", "order"]) if (fields[name]) fields[name] = fields[name].toLowerCase();
  return fields;
}

/** Returns the parameters that other clients can save, but that have no control. @param {SavedView} [view] */
export function getFixedParameters(view) {
  return Object.fromEntries(
    Object.entries(view ?? {}).filter(([name]) => name !== "type" && !VIEW_FIELDS.includes(name)),
  );
}

/** @param {import("./answers.js").Answer} answer */
export function describeSavedResult({ item, query, view }) {
  const parts = [describeParameters({ item, ...query }), view?.type === "rules" && "rules"];
  return [...parts, view && describeParameters(view)].filter(Boolean).join("; ");
}
