/** The summary of the current answer. */
import { createDefinitions, getElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const MAX_LISTED_SITES = 12;
let ageTimer = 0;

/** @param {"running" | "failed" | "approximate" | "exact"} status */
export function resetAnswerSummary(status) {
  clearInterval(ageTimer);
  getElement("answer-status").textContent = status;
  getElement("answer-status").className = `badge ${status}`;
  for (const id of ["answer-facts", "answer-warning", "answer-error"])
    getElement(id).replaceChildren();
}

/** @param {string} label @param {string[]} sites */
function describeSites(label, sites) {
  if (sites.length === 0) return "";
  const omittedCount = sites.length - MAX_LISTED_SITES;
  const suffix = omittedCount > 0 ? ` and ${omittedCount} more` : "";
  return `${label}: ${sites.slice(0, MAX_LISTED_SITES).join(", ")}${suffix}. `;
}

/** @param {import("./api.js").Answer} answer */
export function renderAnswerSummary(answer) {
  resetAnswerSummary(answer.status);
  const { cutAgeMs, unlistedUpperBound, membership } = answer;
  const receivedAt = Date.now();
  const renderFacts = () =>
    getElement("answer-facts").replaceChildren(
      ...createDefinitions({
        Itemsets: formatCount(answer.itemsetCount),
        Baskets: formatCount(answer.basketCount),
        "Minimum count": formatCount(answer.minCount),
        [`Sites (membership ${membership.version})`]: formatCount(membership.siteCount),
        "Cut age":
          cutAgeMs === null ? "unknown" : formatDuration(cutAgeMs + Date.now() - receivedAt),
        ...(unlistedUpperBound !== undefined && {
          "Unlisted counts": `≤ ${formatCount(unlistedUpperBound)}`,
        }),
      }),
    );
  renderFacts();
  ageTimer = window.setInterval(renderFacts, 1000);
  getElement("answer-warning").textContent =
    describeSites("Unreachable", answer.unreachableSites) +
    describeSites("Lagging, counted at an older sequence", answer.laggingSites);
}
