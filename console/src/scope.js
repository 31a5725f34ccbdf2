/** The controls for sites, dates, tags and the catalog level, and for a comparison's baseline. */
import { directory } from "./directory.js";
import { createElement } from "./dom.js";
import { InputError } from "./errors.js";
import { formatCount, formatNames, formatQuantity } from "./format.js";
import { LABELS } from "./labels.js";
import { getDefaults, getField, getList, getValue, writeFields } from "./state.js";
import { describeItemGroups, describeTags, parseItemGroups, parseTags } from "./tags.js";

/** @typedef {{sites?: string[], siteGroup?: string, fromDate?: string, toDate?: string, weekdays?: string[], tags?: import("./tags.js").Tags, level?: string, itemGroups?: import("./tags.js").ItemGroups}} Scope */

const CONDITION_FIELDS = ["weekdays", "hours", "tags"];
export const BASELINE_FIELDS = [
  "sites",
  "siteGroup",
  "fromDate",
  "toDate",
  ...CONDITION_FIELDS,
].map((name) => `base.${name}`);
const DAY_MS = 86_400_000;
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeZone: "UTC" });

/** The scope's dates before and after a comparison closed them. @type {Record<"original" | "closed", Record<string, string>> | undefined} */
let closedPeriod;

/** @param {string} prefix @param {"fromDate" | "toDate"} name */
function readDate(prefix, name) {
  if (!getField(prefix + name).validity.valid) {
    const label = prefix ? `Baseline ${LABELS[name].toLowerCase()}` : LABELS[name];
    throw new InputError(`${label} is incomplete, or does not exist.`);
  }
  return getValue(prefix + name) || undefined;
}

/** @param {"" | "base."} prefix of the fields' names @returns {Scope} */
export function readScope(prefix = "") {
  const sites = getList(`${prefix}sites`);
  const fromDate = readDate(prefix, "fromDate");
  const toDate = readDate(prefix, "toDate");
  if (fromDate && toDate && fromDate > toDate) {
    const owner = prefix ? "The baseline’s" : "The";
    throw new InputError(`${owner} first day, ${fromDate}, is after the last day, ${toDate}.`);
  }
  return {
    sites: sites.length > 0 ? sites : undefined,
    siteGroup: getValue(`${prefix}siteGroup`) || undefined,
    fromDate,
    toDate,
    weekdays: getValue(`${prefix}weekdays`).match(/[^\s,]+/g) ?? undefined,
    tags: parseTags(getValue(`${prefix}tags`), getValue(`${prefix}hours`)),
    level: getValue("level") || undefined,
    itemGroups: parseItemGroups(getValue("itemGroups")),
  };
}

/** Returns the definitions on which the meaning of `scope` depends. @param {Scope} scope */
export function getScopeDefinitions({ siteGroup, level, itemGroups } = {}) {
  return [
    directory.siteGroups.find(({ name }) => name === siteGroup),
    (level || itemGroups) && directory.catalog.catalogVersion,
  ];
}

/** Names the sites of a saved result, unless its group still has them. @param {{scope?: Scope, cut: object}} answer @returns {Scope} */
export function getSavedScope({ scope = {}, cut }) {
  const sites = Object.keys(cut).sort();
  const group = directory.siteGroups.find(({ name }) => name === scope.siteGroup);
  const isCurrent = JSON.stringify(group && [...group.sites].sort()) === JSON.stringify(sites);
  return !scope.siteGroup || isCurrent ? scope : { ...scope, siteGroup: undefined, sites };
}

/** @param {Scope} scope */
function describeDates({ fromDate, toDate }) {
  if (fromDate && toDate) return DATE_FORMAT.formatRange(new Date(fromDate), new Date(toDate));
  if (fromDate) return `since ${DATE_FORMAT.format(new Date(fromDate))}`;
  return toDate ? `until ${DATE_FORMAT.format(new Date(toDate))}` : "all dates";
}

/** A scope with both sites and a group counts their intersection. @param {Scope} scope @param {object} [cut] */
function describeSites({ sites, siteGroup }, cut) {
  if (!sites || !siteGroup) return sites ? formatNames(sites, 3) : (siteGroup ?? "All sites");
  return cut
    ? `${formatNames(
        sites.filter((site) => Object.hasOwn(cut, site)),
        3,
      )} in ${siteGroup}`
    : `Those of ${formatNames(sites, 3)} that are in ${siteGroup}`;
}

/** @param {Scope} scope @param {object} [cut] has a key for each counted site */
export function describeScope(scope = {}, cut) {
  const level = scope.level ? `, by ${scope.level}` : "";
  const conditions = [
    scope.weekdays?.join(" and ") ?? [],
    describeTags(scope.tags),
    describeItemGroups(scope.itemGroups),
  ].flat();
  return [describeSites(scope, cut), describeDates(scope), ...conditions].join(", ") + level;
}

/** @param {number} milliseconds since the epoch */
function formatIsoDate(milliseconds) {
  return new Date(milliseconds).toISOString().slice(0, 10);
}

/** An open period ends today. */
function getLastDay() {
  const today = formatIsoDate(Date.now() - new Date().getTimezoneOffset() * 60_000);
  return Date.parse(getValue("toDate") || today);
}

/** Closes the scope's period, by default to a week, and makes the baseline follow it. */
export function selectPreviousPeriod() {
  const last = getLastDay();
  writeFields({
    fromDate: getValue("fromDate") || formatIsoDate(last - 6 * DAY_MS),
    toDate: formatIsoDate(last),
    baseline: "auto",
  });
}

export function isBaselineDerived() {
  return getValue("baseline") === "auto";
}

function readPeriod() {
  return { fromDate: getValue("fromDate"), toDate: getValue("toDate") };
}

/** Keeps a baseline that the user has edited. */
export function selectDefaultBaseline() {
  const isSet = (/** @type {string[]} */ ...names) => names.some(getValue);
  if (!isBaselineDerived() && isSet("baseline", ...BASELINE_FIELDS)) return;
  writeFields({ baseline: "auto" });
  const original = readPeriod();
  if (isSet("fromDate") || !isSet("sites", "siteGroup", ...CONDITION_FIELDS))
    selectPreviousPeriod();
  closedPeriod = { original, closed: readPeriod() };
}

/** Undoes `selectDefaultBaseline`, except for what the user has edited since. */
export function removeDefaultBaseline() {
  if (!isBaselineDerived()) writeFields({ baseline: "edited" });
  else writeFields(getDefaults(["baseline", ...BASELINE_FIELDS]));
  if (JSON.stringify(closedPeriod?.closed) === JSON.stringify(readPeriod()))
    writeFields(closedPeriod?.original ?? {});
  closedPeriod = undefined;
}

/**
 * Unless it was edited, the baseline is a function of the scope: the same selection in the preceding
 * period or, without a first day, all baskets of the chain.
 */
export function deriveBaseline() {
  if (!isBaselineDerived()) return;
  const [first, last] = [Date.parse(getValue("fromDate")), getLastDay()];
  const hasPeriod = first <= last && getField("fromDate").validity.valid;
  writeFields({
    ...Object.fromEntries(
      ["sites", "siteGroup", ...CONDITION_FIELDS].map((name) => [
        `base.${name}`,
        hasPeriod ? getValue(name) : "",
      ]),
    ),
    "base.fromDate": hasPeriod ? formatIsoDate(first - DAY_MS - (last - first)) : "",
    "base.toDate": hasPeriod ? formatIsoDate(first - DAY_MS) : getValue("toDate"),
  });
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
