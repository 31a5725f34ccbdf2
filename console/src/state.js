/** The form holds all state, and the URL mirrors it so that a view can be shared. */
import { getElement } from "./dom.js";
import { parseItems } from "./format.js";

const ITEM_LIST_FIELDS = ["include", "exclude", "antecedent", "consequent"];
export const FILTER_FIELDS = [
  "search",
  "kind",
  "includeCategory",
  "minLength",
  "maxLength",
  "include",
  "exclude",
];

export const form = /** @type {HTMLFormElement} */ (getElement("controls"));
const defaults = new FormData(form);

/** @param {string} name */
export function getField(name) {
  return /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
}

/** Changes a field as if the user had. @param {string} name @param {string | number} value */
export function setField(name, value) {
  getField(name).value = `${value}`;
  getField(name).dispatchEvent(new Event("change", { bubbles: true }));
}

export function loadFromUrl() {
  for (const [name, value] of new URLSearchParams(location.search)) {
    if (defaults.has(name)) getField(name).value = value;
  }
}

export function saveToUrl() {
  const url = new URL("/", location.href);
  for (const [name, value] of new FormData(form)) {
    if (value !== defaults.get(name)) url.searchParams.set(name, `${value}`);
  }
  history.replaceState(null, "", url);
}

/** Returns the non-empty fields among `names` as API parameters. @param {string[]} names */
export function getParameters(names) {
  const parameters = new URLSearchParams();
  for (const name of names) {
    const text = getField(name).value.trim();
    const values = ITEM_LIST_FIELDS.includes(name) ? parseItems(text) : [text].filter(Boolean);
    for (const value of values) parameters.append(name, value);
  }
  return parameters;
}
