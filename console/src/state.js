/** The form holds all state, and the URL mirrors it so that a view can be shared and revisited. */
import { createElement, getElement } from "./dom.js";
import { formatItems, parseItems } from "./format.js";

export const ITEM_FIELDS = ["include", "exclude", "antecedent", "consequent", "itemset"];
const LIST_FIELDS = [...ITEM_FIELDS, "sites", "base.sites"];
/** In a URL, each value is a parameter of its own, as in the API. */
const CATEGORY_FIELDS = ["includeCategory", "excludeCategory"];
/** The server refuses long URLs, so longer state goes in the fragment, which is not sent. */
const MAX_QUERY_STRING_LENGTH = 2000;

export const form = /** @type {HTMLFormElement} */ (getElement("controls"));
const defaults = new Map(
  [...form.querySelectorAll("[name]")]
    .map((element) => element.getAttribute("name") ?? "")
    .map((name) => [name, getValue(name)]),
);

/** @param {string} name */
export function getField(name) {
  return /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
}

/** A checkbox is "true" or "". @param {string} name */
export function getValue(name) {
  const field = getField(name);
  return field.type === "checkbox" ? (field.checked ? "true" : "") : field.value.trim();
}

/** @param {string} name */
export function getList(name) {
  return parseItems(getValue(name));
}

/** @param {string[]} names */
export function getDefaults(names) {
  return Object.fromEntries(names.map((name) => [name, defaults.get(name) ?? ""]));
}

/** Changes fields without an event. @param {Record<string, string | number>} values */
export function writeFields(values) {
  for (const [name, value] of Object.entries(values)) {
    const field = getField(name);
    if (field.type === "checkbox") field.checked = value === "true";
    else field.value = `${value}`;
    // A select would drop an unknown group or level, and so widen the scope without notice.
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

export function loadFromUrl() {
  const parameters = new URLSearchParams(location.search || location.hash.slice(1));
  for (const [name, defaultValue] of defaults) {
    const values = parameters.getAll(name);
    let value = values[0] ?? defaultValue;
    if (CATEGORY_FIELDS.includes(name)) value = formatItems(values);
    if (LIST_FIELDS.includes(name)) value = formatItems(values.flatMap(parseItems));
    writeFields({ [name]: value });
  }
}

/** @param {"pushState" | "replaceState"} method */
export function saveToUrl(method) {
  const url = new URL("/", location.href);
  for (const [name, defaultValue] of defaults) {
    if (getValue(name) === defaultValue) continue;
    const values = CATEGORY_FIELDS.includes(name) ? getList(name) : [getValue(name)];
    for (const value of values) url.searchParams.append(name, value);
  }
  if (url.search.length > MAX_QUERY_STRING_LENGTH)
    [url.hash, url.search] = [url.search.slice(1), ""];
  if (url.href !== location.href) history[method](null, "", url);
}
