/** The controls for sites, dates and the catalog level, and for a comparison's baseline. */
import { directory } from "./directory.js";
import { createElement } from "./dom.js";
import { InputError } from "./errors.js";
import { formatCount, formatNames, formatQuantity } from "./format.js";
import { getField, getList, getValue, writeFields } from "./state.js";

/** @typedef {{sites?: string[], siteGroup?: string, fromDate?: string, toDate?: string, level?: string}} Scope */

const DAY_MS = 86_400_000;
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeZone: "UTC" });

/** @param {string} name */
function readDate(name) {
  if (!getField(name).validity.valid)
    throw new InputError("A date is incomplete or does not exist.");
  return getValue(name) || undefined;
}

/** @param {"" | "base."} prefix of the fields' names @returns {Scope} */
export function readScope(prefix = "") {
  const sites = getList(`${prefix}sites`);
  const fromDate = readDate(`${prefix}fromDate`);
  const toDate = readDate(`${prefix}toDate`);
  if (fromDate && toDate && fromDate > toDate) {
    throw new InputError(`The first day, ${fromDate}, is after the last day, ${toDate}.`);
  }
  return {
    sites: sites.length > 0 ? sites : undefined,
    siteGroup: getValue(`${prefix}siteGroup`) || undefined,
    fromDate,
    toDate,
    level: getValue("level") || undefined,
  };
}

/** Returns the definitions on which the meaning of `scope` depends. @param {Scope} scope */
export function getScopeDefinitions({ siteGroup, level } = {}) {
  return [
    directory.siteGroups.find(({ name }) => name === siteGroup),
    level && directory.catalog.catalogVersion,
  ];
}

/** @param {Scope} scope */
function describeDates({ fromDate, toDate }) {
  if (fromDate && toDate) return DATE_FORMAT.formatRange(new Date(fromDate), new Date(toDate));
  if (fromDate) return `since ${DATE_FORMAT.format(new Date(fromDate))}`;
  return toDate ? `until ${DATE_FORMAT.format(new Date(toDate))}` : "all dates";
}

/** @param {Scope} scope */
export function describeScope(scope = {}) {
  const sites = [scope.sites && formatNames(scope.sites, 3), scope.siteGroup].filter(Boolean);
  const level = scope.level ? `, by ${scope.level}` : "";
  return `${sites.join(" in ") || "All sites"}, ${describeDates(scope)}${level}`;
}

/** @param {number} milliseconds since the epoch */
function formatIsoDate(milliseconds) {
  return new Date(milliseconds).toISOString().slice(0, 10);
}

/** Makes the baseline the same sites in the preceding period. An open period ends today, and lasts a week. */
export function selectPreviousPeriod() {
  const today = formatIsoDate(Date.now() - new Date().getTimezoneOffset() * 60_000);
  const last = Date.parse(getValue("toDate") || today);
  const first = getValue("fromDate") ? Date.parse(getValue("fromDate")) : last - 6 * DAY_MS;
  writeFields({
    fromDate: formatIsoDate(first),
    toDate: formatIsoDate(last),
    "base.fromDate": formatIsoDate(first - DAY_MS - (last - first)),
    "base.toDate": formatIsoDate(first - DAY_MS),
    "base.sites": getValue("sites"),
    "base.siteGroup": getValue("siteGroup"),
  });
}

/** Without dates, some sites are compared with all. Anything else is compared with the previous period. */
export function selectDefaultBaseline() {
  const isSet = (/** @type {string[]} */ ...names) => names.some(getValue);
  if (isSet("base.sites", "base.siteGroup", "base.fromDate", "base.toDate")) return;
  if (isSet("fromDate", "toDate") || !isSet("sites", "siteGroup")) selectPreviousPeriod();
}

/** Replaces all options but the first. @param {string} name @param {string[][]} options values and labels */
function renderOptions(name, options) {
  const select = getField(name);
  const selected = select.value;
  select.replaceChildren(
    select.children[0],
    ...options.map(([value, label]) => createElement("option", { value }, label)),
  );
  writeFields({ [name]: selected });
}

export function renderScopeOptions() {
  const groups = directory.siteGroups.map(({ name, sites }) => [
    name,
    `${name} (${formatQuantity(sites.length, "site")})`,
  ]);
  renderOptions("siteGroup", groups);
  renderOptions("base.siteGroup", groups);
  renderOptions(
    "level",
    directory.catalog.levels.map(({ name, valueCount }) => [
      name,
      `${name} (${formatCount(valueCount)})`,
    ]),
  );
}
