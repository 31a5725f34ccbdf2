/** Converts between values and the text that the user reads or types. */

export const formatCount = new Intl.NumberFormat("en").format;
export const formatRatio = new Intl.NumberFormat("en", {
  minimumSignificantDigits: 3,
  maximumSignificantDigits: 3,
}).format;
export const formatPercent = new Intl.NumberFormat("en", {
  style: "percent",
  maximumSignificantDigits: 3,
}).format;

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** Splits at commas. An item in double quotes is a JSON string. @param {string} text */
export function parseItems(text) {
  const tokens = text.match(/"(?:[^"\\]|\\.)*"|[^,\s][^,]*/g) ?? [];
  return tokens.map((token) => (/^".*"$/.test(token) ? `${JSON.parse(token)}` : token.trim()));
}

/** The inverse of `parseItems`. @param {string[]} items */
export function formatItems(items) {
  return items
    .map((item) => (/[",\p{Cc}]|^\s|\s$/u.test(item) ? JSON.stringify(item) : item))
    .join(", ");
}
