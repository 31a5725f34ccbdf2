/** The form holds all state, and the URL mirrors it so that a view can be shared and revisited. */
import { createElement, getElement } from "./dom.js";
import { formatItems, parseItems } from "./format.js";

export const TREND_FIELDS = ["trend.antecedent", "trend.consequent", "trend.by"];
export const ITEM_FIELDS = [
  ...["include", "exclude", "antecedent", "consequent", "basket", "itemset", "item"],
  ...["trend.antecedent", "trend.consequent"],
];
const LIST_FIELDS = [...ITEM_FIELDS, "sites", "base.sites"];
/** In a URL, each value is a parameter of its own, as in the API. */
const CATEGORY_FIELDS = ["includeCategory", "excludeCategory"];
/** The fields that select and order the rows of a result. A saved result has its own. */
export const VIEW_FIELDS = [
  ...["view", "sort", "order", "search", "kind", "minLength", "maxLength"],
  ...["minConfidence", "minLift", "maxLift", "maxPValue", "maxConsequentLength"],
  ...["values", "adjustedLift"],
  ...ITEM_FIELDS.filter((name) => name !== "item"),
  ...CATEGORY_FIELDS,
];
/** The server refuses long URLs, so longer state goes in the fragment, which is not sent. */
const MAX_QUERY_STRING_LENGTH = 2000;

export const form = /** @type {HTMLFormElement} */ (getElement("controls"));
const defaults = new Map(
  [...form.querySelectorAll("[name]")]
    .map((element) => element.getAttribute("name") ?? "")
    .map((name) => [name, getValue(name)]),
);

/** While this saved result is open, `fields` are the defaults. */
let savedDefaults = { name: "", fields: /** @type {Record<string, string>} */ ({}) };

/** @param {string} name */
function getDefault(name) {
  const fields = getValue("saved") === savedDefaults.name ? savedDefaults.fields : {};
  return fields[name] ?? defaults.get(name) ?? "";
}

/**
 * Makes `fields` the defaults for the open saved result, so the URL has only what the user changes.
 * @param {Record<string, string>} fields
 */
export function applySavedDefaults(fields) {
  // Text that is still being typed is not in the URL yet.
  const typedFields = [...defaults.keys()]
    .filter((name) => getField(name) === document.activeElement)
    .filter((name) => getValue(name) !== getDefault(name))
    .map((name) => [name, getValue(name)]);
  savedDefaults = { name: getValue("saved"), fields };
  loadFromUrl();
  saveToUrl("replaceState");
  writeFields(Object.fromEntries(typedFields));
}

/** @param {string} name */
export function isListField(name) {
  return LIST_FIELDS.includes(name) || CATEGORY_FIELDS.includes(name);
}

/** @param {string} name */
export function getField(name) {
  return /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
}

/** A checkbox is "true" or "". @param {string} name */
export function getValue(name) {
  const field = getField(name);
  if (field.type === "checkbox") return field.checked ? "true" : "";
  // The name of a group, level or saved result may end with a space.
  return ["select-one", "hidden"].includes(field.type) ? field.value : field.value.trim();
}

/** @param {string} name */
export function getList(name) {
  return parseItems(getValue(name));
}

/** @param {string[]} names */
export function getDefaults(names) {
  return Object.fromEntries(names.map((name) => [name, getDefault(name)]));
}

/** Changes fields without an event. @param {Record<string, string | number>} values */
export function writeFields(values) {
  for (const [name, value] of Object.entries(values)) {
    const field = getField(name);
    if (field.type === "checkbox") field.checked = value === "true";
    else field.value = `${value}`;
    // Dropping an impossible day, or an unknown group or level, would widen the scope without notice.
    if (field.type === "date") {
      field.setCustomValidity(field.value === value ? "" : "No such day");
      field.dataset.writtenText = `${value}`;
    }
    if (field.type === "select-one" && field.value !== value) {
      field.append(createElement("option", { value }, `${value}`));
      field.value = `${value}`;
    }
  }
}

/** Changes fields as if the user had. @param {Record<string, string | number>} values */
export function setFields(values) {
  writeFields(values);
  form.dispatchEvent(new Event("change"));
}

export function readUrlParameters() {
  return new URLSearchParams(`${location.search}&${location.hash.slice(1)}`);
}

export function loadFromUrl() {
  const parameters = readUrlParameters();
  // `saved` is the first field, so the other defaults follow from it.
  for (const name of defaults.keys()) {
    const values = parameters.getAll(name);
    let value = values[0];
    if (CATEGORY_FIELDS.includes(name)) value = formatItems(values.filter(Boolean));
    if (LIST_FIELDS.includes(name)) value = formatItems(values.flatMap(parseItems));
    writeFields({ [name]: values.length > 0 ? value : getDefault(name) });
  }
}

/** A date input has no value for an invalid day, but a link must keep the error. @param {string} name */
function getUrlValue(name) {
  const { type, validity, dataset } = getField(name);
  if (getValue(name) || type !== "date" || validity.valid) return getValue(name);
  return (validity.customError && dataset.writtenText) || "invalid";
}

/** Returns the fields that differ from their defaults, as the parameters of a URL. */
export function listChangedFields() {
  const url = readUrlParameters();
  // Until a saved result's defaults are known, any parameter of its link may be a change.
  const keepsUrl =
    url.get("saved") === getValue("saved") && getValue("saved") !== savedDefaults.name;
  return [...defaults.keys()]
    .filter((name) => getUrlValue(name) !== getDefault(name) || (keepsUrl && url.has(name)))
    .flatMap((name) =>
      (CATEGORY_FIELDS.includes(name) && getValue(name) ? getList(name) : [getUrlValue(name)]).map(
        (value) => [name, value],
      ),
    );
}

/** @param {"pushState" | "replaceState"} method */
export function saveToUrl(method) {
  const url = new URL(
    `/?${new URLSearchParams(listChangedFields())}`.replace(/\?$/, ""),
    location.href,
  );
  if (url.search.length > MAX_QUERY_STRING_LENGTH)
    [url.hash, url.search] = [url.search.slice(1), ""];
  if (url.href !== location.href) history[method](null, "", url);
}
