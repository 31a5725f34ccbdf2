/** The summary of the current answer. */
import { listAbsentSites } from "./answers.js";
import { createDefinitions, getElement } from "./dom.js";
import {
  COUNT,
  formatCount,
  formatDuration,
  formatNames,
  formatQuantity,
  formatTime,
} from "./format.js";
import { formatInterval, readBasketInterval } from "./interval.js";
import { FILTER_LABELS } from "./question.js";
import { describeScope } from "./scope.js";

/** @import { Answer, Coverage, ScopeFields } from "./answers.js" */

const QUERY_LABELS = {
  minSupport: "minimum support",
  minCount: "minimum count",
  topK: "top",
  ...FILTER_LABELS,
};
let ageTimer = 0;

/** @param {"running" | "failed" | "approximate" | "exact"} status */
export function resetAnswerSummary(status) {
  clearInterval(ageTimer);
  getElement("answer-status").textContent = status;
  getElement("answer-status").className = `badge ${status}`;
  for (const id of ["answer-facts", "answer-warning", "answer-error"])
    getElement(id).replaceChildren();
}

/** Returns "" if every site is current. @param {Coverage} answer */
export function describeAbsentSites(answer) {
  const unreachable = listAbsentSites(answer, "unreachableSites");
  const lagging = listAbsentSites(answer, "laggingSites").filter(
    (site) => !unreachable.includes(site),
  );
  const sentences = Object.entries({
    "could not be reached": unreachable,
    "replied too slowly": lagging,
  })
    .filter(([, sites]) => sites.length > 0)
    .map(
      ([state, sites]) =>
        `${formatQuantity(sites.length, "site")} ${state}: ${formatNames(sites)}.`,
    );
  return sentences.length > 0
    ? `${sentences.join(" ")} The newest baskets from there are not counted.`
    : "";
}

/** Describes the threshold and filters of a saved result. @param {Answer} answer */
export function describeQuery({ query = {} }) {
  return Object.entries(QUERY_LABELS)
    .filter(([name]) => name in query)
    .map(([name, label]) => `${label} ${formatNames([query[name]].flat().map(String), 3)}`)
    .join("; ");
}

/** A comparison can have the status `exact` even if absent sites widen its counts. @param {Answer} answer */
export function getDisplayedStatus(answer) {
  const hasBounds =
    answer.hasIntervals ||
    [answer, answer.base].some((side) => side?.unlistedUpperBound !== undefined);
  return hasBounds && describeAbsentSites(answer) ? "approximate" : answer.status;
}

/** @param {Answer} answer @param {boolean} waitsForSites */
function describeUncertainty(answer, waitsForSites) {
  const absence = describeAbsentSites(answer);
  if (!absence)
    return answer.hasIntervals ? "Small counts are hidden from analysts, and shown as ranges." : "";
  const sentences = [absence];
  if (getDisplayedStatus(answer) === "approximate") {
    sentences.push("Each range contains the true value.");
    const unlistedCounts = [answer, answer.base ?? answer].map(
      ({ unlistedUpperBound = 0, minCount }) =>
        unlistedUpperBound >= minCount ? unlistedUpperBound : 0,
    );
    const unlistedCount = Math.max(...unlistedCounts);
    if (unlistedCount > 0) {
      sentences.push(
        `Itemsets in up to ${formatQuantity(unlistedCount, "basket")} may be missing.`,
      );
    }
  }
  if (waitsForSites && listAbsentSites(answer, "unreachableSites").length > 0) {
    sentences.push("This page updates by itself when every site is back.");
  }
  return sentences.join(" ");
}

/** @param {Answer} answer @param {number} elapsedMs since `answer` arrived @returns {Record<string, string>} */
function listFacts(answer, elapsedMs) {
  const { base, cutAgeMs, savedAt } = answer;
  /** @param {(side: ScopeFields) => string} formatSide */
  const formatSides = (formatSide) =>
    (base ? [answer, base] : [answer]).map(formatSide).join(" vs ");
  return {
    Scope: describeScope(answer.scope),
    ...(base && { Baseline: describeScope({ ...base.scope, level: undefined }) }),
    Itemsets: formatCount(answer.itemsetCount),
    Baskets: formatSides((side) => formatInterval(readBasketInterval(side), COUNT)),
    "Minimum count": formatSides((side) => formatCount(side.minCount)),
    Sites: formatSides((side) => formatCount(Object.keys(side.cut).length)),
    ...(savedAt
      ? { Saved: formatTime(savedAt) }
      : {
          "Data age":
            typeof cutAgeMs === "number" ? formatDuration(cutAgeMs + elapsedMs) : "unknown",
        }),
  };
}

/** @param {Answer} answer @param {boolean} waitsForSites whether an answer follows when absent sites return */
export function renderAnswerSummary(answer, waitsForSites) {
  resetAnswerSummary(getDisplayedStatus(answer));
  const receivedAt = Date.now();
  const renderFacts = () =>
    getElement("answer-facts").replaceChildren(
      ...createDefinitions(listFacts(answer, Date.now() - receivedAt)),
    );
  renderFacts();
  ageTimer = window.setInterval(renderFacts, 1000);
  getElement("answer-warning").textContent = describeUncertainty(answer, waitsForSites);
}
