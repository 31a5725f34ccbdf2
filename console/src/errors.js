/** Errors, and their explanation in the words of the page. */
import { formatCount } from "./format.js";
import { replaceParameterNames } from "./labels.js";

/** @typedef {{label: string, fields: Record<string, string>}} Correction new values for fields */
/** @typedef {{message: string, correction?: Correction}} Notice */

export class ApiError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }

  /** A proxy's error has no JSON body. @param {Response} response */
  static async fromResponse(response) {
    const reply = await response.json().catch(() => ({}));
    const code = [502, 503, 504].includes(response.status) ? "UNAVAILABLE" : "INTERNAL";
    return new ApiError(reply.error ?? { code, message: `HTTP status ${response.status}` });
  }
}

/** A field whose text is invalid. */
export class InputError extends Error {
  /** @param {string} message @param {Correction} [correction] */
  constructor(message, correction) {
    super(message);
    this.correction = correction;
  }
}

/** A field that the user has yet to fill in, which is no failure. */
export class MissingInputError extends InputError {}

/** @param {unknown} error @param {string[]} codes */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

/** Returns the threshold with which the message of a refusal ends. @param {string} message */
function findSuggestedThreshold(message) {
  const [, count, support] =
    message.match(/minCount (\d+)(?: \(minSupport ([\d.]+%)[^)]*\))?(?: would.* fit)?$/) ?? [];
  if (!count) return undefined;
  const text = `${formatCount(Number(count))} baskets${support ? ` (${support})` : ""}`;
  const fields = {
    thresholdType: support ? "minSupport" : "minCount",
    threshold: support ?? count,
  };
  return { text, correction: { label: `Use ${support ?? text}`, fields } };
}

/** @param {unknown} error @returns {Notice} */
export function describeError(error) {
  const { message, correction } = /** @type {InputError} */ (error);
  if (!(error instanceof ApiError)) return { message, correction };
  const suggestion = findSuggestedThreshold(message);
  if (suggestion && error.code === "PERMISSION_DENIED") {
    return {
      message: `Small counts are hidden from analysts. Your lowest threshold is ${suggestion.text}.`,
      correction: suggestion.correction,
    };
  }
  if (error.code === "RESULT_TOO_LARGE" && message.startsWith("minCount")) {
    const remedy = suggestion ? `Try ${suggestion.text}` : "Raise it";
    return {
      message: `Too many itemsets reach this threshold. ${remedy}, or narrow the search with Max items or Include items.`,
      correction: suggestion?.correction,
    };
  }
  if (error.code === "INTERNAL") {
    return { message: `The coordinator failed; its log has the cause (${message}).` };
  }
  return {
    message: `${replaceParameterNames(message).replace(/^[a-z]+\b/, (word) => word[0].toUpperCase() + word.slice(1))}.`,
  };
}
