/** Converts between a scope and the text of the fields Tags, Hours and Item groups. */
import { InputError } from "./errors.js";
import { formatItems, parseItems } from "./format.js";

/** @typedef {Record<string, string[]>} Tags */
/** @typedef {Record<string, {level: string, values: string[]}>} ItemGroups */

const HOURS_PER_DAY = 24;

/** @param {string} text such as "6-8, 17" or "22-1" */
function parseHours(text) {
  const hours = text.split(",").flatMap((part) => {
    const range = /^(\d\d?)(?:\s*[-–]\s*(\d\d?))?$/.exec(part.trim());
    const [first, last] = [Number(range?.[1]), Number(range?.[2] ?? range?.[1])];
    if (!(Math.max(first, last) < HOURS_PER_DAY))
      throw new InputError(`“${part.trim()}” is not an hour from 0 to 23, or a range such as 6-8.`);
    const length = ((last - first + HOURS_PER_DAY) % HOURS_PER_DAY) + 1;
    return Array.from({ length }, (_, offset) => `${(first + offset) % HOURS_PER_DAY}`);
  });
  return [...new Set(hours)];
}

/** Splits at the semicolons outside quotes. @param {string} text */
function splitConditions(text) {
  return (text.match(/(?:"(?:[^"\\]|\\.)*"|[^;])+/g) ?? []).filter((part) => part.trim());
}

/** @param {string} text such as "acme=brand:103, 104" @returns {ItemGroups | undefined} */
export function parseItemGroups(text) {
  const entries = splitConditions(text).map((condition) => {
    const [, name, level, values] = /^([^=]+)=([^:]+):(.+)$/.exec(condition.trim()) ?? [];
    if (!name) throw new InputError("Write an item group as name=level:value, value.");
    return [name.trim(), { level: level.trim(), values: parseItems(values) }];
  });
  const groups = Object.fromEntries(entries);
  if (Object.keys(groups).length < entries.length)
    throw new InputError("Name each item group only once.");
  return entries.length > 0 ? groups : undefined;
}

/** @param {ItemGroups} groups */
export function describeItemGroups(groups = {}) {
  return Object.entries(groups).map(
    ([name, { level, values }]) => `${level} ${formatItems(values)} as ${name}`,
  );
}

/** @param {string} text such as "segment=loyal, new; channel=web" @param {string} hours @returns {Tags | undefined} */
export function parseTags(text, hours) {
  const entries = splitConditions(text).map((condition) => {
    const [, name = "", values = ""] = /^([^=]*)=(.*)$/.exec(condition) ?? [];
    if (!name.trim() || !values.trim())
      throw new InputError(
        "Write tags as name=value, value; and separate two tags by a semicolon.",
      );
    return [name.trim(), parseItems(values)];
  });
  if (hours) entries.push(["hour", parseHours(hours)]);
  const tags = Object.fromEntries(entries);
  if (Object.keys(tags).length < entries.length) throw new InputError("Name each tag only once.");
  return entries.length > 0 ? tags : undefined;
}

/** Joins consecutive hours to ranges. @param {string[]} hours */
function formatHours(hours) {
  const numbers = hours.map(Number).sort((first, second) => first - second);
  const starts = numbers.filter((hour) => !numbers.includes(hour - 1));
  const ends = numbers.filter((hour) => !numbers.includes(hour + 1));
  return starts
    .map((start, index) => (start === ends[index] ? start : `${start}-${ends[index]}`))
    .join(", ");
}

/** @param {Tags} tags */
export function describeTags(tags = {}) {
  return Object.entries(tags).map(([name, values]) =>
    name === "hour" && values.every((value) => /^\d+$/.test(value))
      ? `hours ${formatHours(values)}`
      : `${name} ${formatItems(values)}`,
  );
}
