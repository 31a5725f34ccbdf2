/** Reads numeric fields as people type them. An empty field is `undefined`. */
import { InputError } from "./errors.js";
import { formatPercent } from "./format.js";
import { LABELS } from "./labels.js";
import { getValue } from "./state.js";

/** Accepts 1000, 1,000, 1.000 and 1 000. @param {string} name @param {string} label */
export function readInteger(name, label = LABELS[name]) {
  const text = getValue(name);
  if (!text) return undefined;
  const value = Number(text.replace(/\D/g, ""));
  if (
    !/^(\d+|[1-9]\d{0,2}([,.'\s]\d{3})+)$/.test(text) ||
    value < 1 ||
    !Number.isSafeInteger(value)
  ) {
    throw new InputError(`${label} must be a whole number of at least 1, not “${text}”.`);
  }
  return value;
}

/**
 * Accepts a decimal comma. Returns text, because the server compares in exact arithmetic.
 * @param {string} name @param {string} label
 */
export function readDecimal(name, label = LABELS[name]) {
  const text = getValue(name);
  if (!text) return undefined;
  const decimal = text.replace(",", ".").replace(/\s+%$/, "%");
  if (!/^(\d+\.?\d*|\.\d+)(e-?\d+)?%?$/i.test(decimal)) {
    throw new InputError(`${label} must be a number of at least 0, not “${text}”.`);
  }
  if (/^[1-9]\d{0,2},\d{3}$/.test(text)) {
    throw new InputError(
      `${label} “${text}” is ambiguous. Write ${text.replace(",", "")} or ${decimal}.`,
    );
  }
  return decimal;
}

/** @param {string} decimal a result of `readDecimal` */
export function parseFraction(decimal) {
  return parseFloat(decimal) / (decimal.endsWith("%") ? 100 : 1);
}

/** @param {string} name @param {string} decimal */
function createPercentCorrection(name, decimal) {
  return { label: `Use ${decimal}%`, fields: { [name]: `${decimal}%` } };
}

/** Reads a percentage, or a fraction of at most 1. @param {string} name @param {string} label */
export function readFraction(name, label = LABELS[name]) {
  const decimal = readDecimal(name, label);
  if (!decimal || parseFraction(decimal) <= 1) return decimal;
  if (parseFloat(decimal) > 100) throw new InputError(`${label} must be at most 100%.`);
  throw new InputError(
    `${label} ${decimal} needs a % sign.`,
    createPercentCorrection(name, decimal),
  );
}

/**
 * Explains a value that may have been meant as a percentage.
 * @param {string} name @param {string} decimal @returns {import("./errors.js").Notice | undefined}
 */
export function createPercentHint(name, decimal) {
  if (decimal.endsWith("%")) return undefined;
  return {
    message: `Without a % sign, ${decimal} means ${formatPercent(parseFraction(decimal))} of the baskets.`,
    correction: createPercentCorrection(name, decimal),
  };
}
