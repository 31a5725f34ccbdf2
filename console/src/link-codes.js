/** Finds the names that a link has in place of product codes, as which they would match nothing. */
import { fetchJson } from "./api.js";
import { InputError } from "./errors.js";
import { formatItems } from "./format.js";
import { findCatalogMatches } from "./picker-sources.js";
import { getList, getValue, ITEM_FIELDS } from "./state.js";

/** @type {Map<string, string[]>} */
const codesByName = new Map();

/**
 * A level's values are their own names, and the server checks them.
 * @param {ReturnType<typeof import("./picker-sources.js").createItemSource>} source
 * @param {AbortSignal} signal
 */
export async function checkLinkCodes(source, signal) {
  if (getValue("level") || !ITEM_FIELDS.some(getValue)) return;
  if (getValue("saved")) {
    const path = `/v1/saved-results/${encodeURIComponent(getValue("saved"))}`;
    if ((await fetchJson(path, { signal })).scope?.level) return;
  }
  const values = new Set(ITEM_FIELDS.flatMap(getList));
  for (const { code } of await source.findEntries([...values], signal)) values.delete(code);
  for (const value of values) {
    const codes = (await findCatalogMatches(source, value, signal)).map(({ code }) => code);
    if (codes.length > 0 && !(await source.findUnlistedCodes(value, signal)).includes(value))
      codesByName.set(value, codes);
  }
}

/** Reads a list, and fails if it has a name that `checkLinkCodes` found. @param {string} field */
export function readCodes(field) {
  const values = getList(field);
  const name = values.find((value) => codesByName.has(value));
  if (!name || getValue("level") || !ITEM_FIELDS.includes(field)) return values;
  const [code, ...otherCodes] = codesByName.get(name) ?? [];
  const corrected = formatItems(values.map((value) => (value === name ? code : value)));
  throw new InputError(
    `“${name}” is not a product code. Remove it, and pick the product by name.`,
    otherCodes.length === 0 ? { label: `Use ${code}`, fields: { [field]: corrected } } : undefined,
  );
}
