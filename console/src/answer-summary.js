/** The summary of the current answer. */
import { listAbsentSites } from "./catch-up.js";
import { createDefinitions, getElement } from "./dom.js";
import {
  COUNT,
  formatCount,
  formatDuration,
  formatNames,
  formatQuantity,
  formatTime,
} from "./format.js";
import { formatInterval, readBasketInterval, readCountInterval } from "./interval.js";
import { describeScope } from "./scope.js";
import { getValue } from "./state.js";

/** @import { Answer, Coverage, ScopeFields } from "./answers.js" */
/**
 * What the displayed rows lack, beyond what their answer does.
 * @typedef {object} RowCoverage
 * @property {boolean} [lacksSubsets] whether the rules of an exact answer are intervals
 * @property {string[]} [uncountedSites] the sites that the values or the adjusted lift lack
 */

const SUBSETS_WARNING =
  "A site has not counted the subsets that these rules need. Each range contains the true value.";

let ageTimer = 0;

/** @param {"" | "running" | "failed" | "approximate" | "exact"} status */
export function resetAnswerSummary(status) {
  clearInterval(ageTimer);
  getElement("answer-status").textContent = status;
  getElement("answer-status").hidden = !status;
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

/**
 * Returns the notes on counts that the sites were just asked for.
 * @param {Coverage} counts @param {boolean} hasIntervals @param {string} [absenceNote]
 */
export function describeCounts(counts, hasIntervals, absenceNote = "") {
  const absence = describeAbsentSites(counts);
  const maskNote =
    hasIntervals && "Ranges hide small counts, and the counts that would reveal them.";
  return [
    ...(absence ? [absence, absenceNote] : [maskNote]),
    getValue("saved") && "These are the current counts, which may differ from the saved ones.",
  ]
    .filter(Boolean)
    .join(" ");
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
  if (waitsForSites) {
    sentences.push("This page updates by itself when every site is back.");
  }
  return sentences.join(" ");
}

/** @param {Answer} answer */
function describeEmptySites({ sitesWithoutBaskets: sites = [] }) {
  return sites.length > 0
    ? `No basket on these dates at ${formatQuantity(sites.length, "site")}: ${formatNames(sites)}.`
    : "";
}

/** @param {Answer} answer */
function describeMixedValues({ mixedValues = {} }) {
  const names = Object.entries(mixedValues).map(
    ([value, category]) => `${value} (${category || "no category"})`,
  );
  return names.length > 0
    ? `Each of these values counts as the category of most of its items: ${formatNames(names)}.`
    : "";
}

/** @param {Answer} answer @param {number} elapsedMs since `answer` arrived @returns {Record<string, string>} */
function listFacts(answer, elapsedMs) {
  const { base, cutAgeMs, savedAt, item, itemBasketCount } = answer;
  /** @param {(side: ScopeFields) => string} formatSide */
  const formatSides = (formatSide) =>
    (base ? [answer, base] : [answer]).map(formatSide).join(" vs ");
  return {
    Scope: describeScope(answer.scope, answer.cut),
    ...(base && {
      Baseline: describeScope({ ...base.scope, level: undefined, itemGroups: undefined }, base.cut),
    }),
    [item ? "Other items" : "Itemsets"]: formatCount(answer.itemsetCount),
    Baskets: formatSides((side) => formatInterval(readBasketInterval(side), COUNT)),
    ...([answer, base].some((side) => side?.untaggedBasketCount !== undefined) && {
      "Without the tags": formatSides((side) =>
        formatInterval(
          readCountInterval(side.untaggedBasketCountBounds ?? side.untaggedBasketCount ?? 0),
          COUNT,
        ),
      ),
    }),
    ...(itemBasketCount !== undefined && {
      [`With ${item}`]: formatInterval(readCountInterval(itemBasketCount), COUNT),
    }),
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

/**
 * @param {Answer} answer @param {boolean} waitsForSites whether an answer follows when absent sites return
 * @param {RowCoverage} rowCoverage
 */
export function renderAnswerSummary(answer, waitsForSites, rowCoverage) {
  const { lacksSubsets, uncountedSites = [] } = rowCoverage;
  const lacksMeasures = uncountedSites.length > 0;
  resetAnswerSummary(lacksSubsets || lacksMeasures ? "approximate" : getDisplayedStatus(answer));
  const { receivedAt = Date.now() } = answer;
  const renderFacts = () =>
    getElement("answer-facts").replaceChildren(
      ...createDefinitions(listFacts(answer, Date.now() - receivedAt)),
    );
  renderFacts();
  ageTimer = window.setInterval(renderFacts, 1000);
  getElement("answer-warning").textContent = [
    lacksSubsets && SUBSETS_WARNING,
    lacksMeasures &&
      `The columns marked ≈ lack ${formatQuantity(uncountedSites.length, "site")}: ${formatNames(uncountedSites)}.`,
    describeUncertainty(answer, waitsForSites),
    describeEmptySites(answer),
    describeMixedValues(answer),
  ]
    .filter(Boolean)
    .join(" ");
}
