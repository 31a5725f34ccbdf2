/** Converts between values and the text that the user reads or types. */

/** @typedef {Record<"nearest" | "floor" | "ceil", (value: number) => string>} NumberStyle */

/** @param {Intl.NumberFormatOptions} options @returns {NumberStyle} */
function createNumberStyle(options, percentSign = "%") {
  /** @param {Intl.NumberFormatOptions["roundingMode"]} roundingMode @returns {(value: number) => string} */
  const createFormatter = (roundingMode) => {
    const { format } = new Intl.NumberFormat("en", { ...options, roundingMode });
    return (value) => format(value).replace("%", percentSign);
  };
  return {
    nearest: createFormatter("halfExpand"),
    floor: createFormatter("floor"),
    ceil: createFormatter("ceil"),
  };
}

export const COUNT = createNumberStyle({});
export const RATIO = createNumberStyle({
  minimumSignificantDigits: 3,
  maximumSignificantDigits: 3,
});
export const DECIMAL = createNumberStyle({ minimumFractionDigits: 1, maximumFractionDigits: 1 });
export const AMOUNT = createNumberStyle({ minimumFractionDigits: 2, maximumFractionDigits: 2 });
export const PERCENT = createNumberStyle({ style: "percent", maximumSignificantDigits: 3 });
export const PERCENTAGE_POINTS = createNumberStyle(
  { style: "percent", maximumSignificantDigits: 3, signDisplay: "exceptZero" },
  " pts",
);
/** @param {keyof NumberStyle} rounding @returns {(value: number) => string} */
const createPValueFormatter = (rounding) => (value) =>
  value < 0.001 ? "< 0.001" : RATIO[rounding](value);
/** @type {NumberStyle} */
export const P_VALUE = {
  nearest: createPValueFormatter("nearest"),
  floor: createPValueFormatter("floor"),
  ceil: createPValueFormatter("ceil"),
};
export const formatCount = COUNT.nearest;
export const formatRatio = RATIO.nearest;
export const formatPercent = PERCENT.nearest;

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** @param {number} count @param {string} noun in the singular */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Lists the first `maxCount` of `names`. @param {string[]} names */
export function formatNames(names, maxCount = 8) {
  const suffix = names.length > maxCount ? ` and ${names.length - maxCount} more` : "";
  return names.slice(0, maxCount).join(", ") + suffix;
}

/** Puts store-9 before store-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** Removes differences of case, accents, commas and spacing. @param {string} text */
export function normalizeText(text) {
  return text
    .normalize("NFD")
    .replace(/\p{M}/gu, "")
    .replace(/[\s,]+/g, " ")
    .trim()
    .toLowerCase()
    .toUpperCase();
}

/** Returns whether `text` contains every word of `search`. @param {string} text @param {string} search */
export function containsWords(text, search) {
  const normalized = normalizeText(text);
  return normalizeText(search)
    .split(" ")
    .every((word) => normalized.includes(word));
}

/** @param {string} token */
function parseItem(token) {
  try {
    return token.startsWith('"') ? `${JSON.parse(token)}` : token.trim();
  } catch {
    return token.trim();
  }
}

/** Splits at commas. An item in double quotes is a JSON string. @param {string} text */
export function parseItems(text) {
  const tokens = text.match(/"(?:[^"\\]|\\.)*"|[^,\s][^,]*/g) ?? [];
  return tokens.map(parseItem);
}

/** The inverse of `parseItems`. @param {string[]} items */
export function formatItems(items) {
  return items
    .map((item) => (/[",\p{Cc}]|^\s|\s$/u.test(item) ? JSON.stringify(item) : item))
    .join(", ");
}

/** @param {string | number} time an ISO timestamp, or milliseconds since the epoch */
export function formatTime(time) {
  return new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
}
