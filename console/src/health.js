/** The health of every site, as one cell each. */
import { createElement, getElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { renderTable } from "./table.js";

/**
 * @typedef {object} Site
 * @property {string} site
 * @property {string} health
 * @property {number} basketCount
 * @property {string} blockingReason
 * @property {string} feedProblem
 * @property {string | null} lastBatchDate
 * @property {{node: string, problem: string}[]} copies
 */

/** A degraded site answers queries, but its feed or one of its nodes has a problem. */
const STATES = ["healthy", "degraded", "slow", "unreachable"];

/** A spare does not serve, so only `problem` shows whether a node is faulty. @param {Site} site */
function summarizeSite({ site, health, blockingReason, feedProblem, copies }) {
  const faulty = copies.filter((copy) => copy.problem);
  const offline = faulty.filter((copy) => /^not (connected|serving)/.test(copy.problem));
  const state = health === "healthy" && (faulty.length > 0 || feedProblem) ? "degraded" : health;
  const nodes = (offline.length > 0 ? offline : faulty).map((copy) => copy.node).join(", ");
  /** @type {Record<string, string>} */
  const descriptions = {
    healthy: "Healthy",
    degraded: [
      "Answers queries",
      nodes && `${offline.length > 0 ? "Offline" : "Needs attention"}: ${nodes}`,
      feedProblem && `Its feed may have stopped: ${feedProblem}`,
    ]
      .filter(Boolean)
      .join(". "),
    slow: "Replies slowly",
    unreachable: "Cannot be reached",
  };
  const details =
    blockingReason || faulty.map((copy) => `${copy.node}: ${copy.problem}`).join("\n");
  return { site, state, description: descriptions[state], details };
}

let renderedKey = "";

export function clearHealth() {
  renderedKey = "";
  getElement("health-summary").textContent = "Unknown while there is no connection.";
  for (const id of ["health-grid", "health-details", "leader"]) getElement(id).replaceChildren();
}

/** @param {ReturnType<typeof summarizeSite>[]} sites */
function renderStates(sites) {
  getElement("health-summary").replaceChildren(
    ...STATES.map((state) => {
      const count = sites.filter((site) => site.state === state).length;
      return createElement(
        "span",
        {},
        createElement("span", { class: `swatch ${state}` }),
        ` ${formatCount(count)} ${state}`,
      );
    }),
  );
  getElement("health-grid").replaceChildren(
    ...sites.map(({ state }) => createElement("span", { class: `swatch ${state}` })),
  );
  const unhealthy = sites
    .filter((site) => site.state !== "healthy")
    .sort((first, second) => STATES.indexOf(second.state) - STATES.indexOf(first.state));
  if (unhealthy.length === 0) return getElement("health-details").replaceChildren();
  renderTable(
    getElement("health-details"),
    [
      { title: "Site", render: (row) => row.site },
      { title: "State", render: (row) => row.description },
    ],
    unhealthy,
  );
}

/** @param {{sites: Site[], coordinator: string}} status */
export function renderHealth(status) {
  const sites = status.sites.map(summarizeSite);
  // Replacing unchanged cells would close their tooltips.
  const key = JSON.stringify(sites, ["site", "description"]);
  if (key !== renderedKey) renderStates(sites);
  renderedKey = key;
  sites.forEach(({ site, state, details }, index) => {
    const { basketCount, lastBatchDate } = status.sites[index];
    const baskets =
      formatQuantity(basketCount, "basket") + (lastBatchDate ? ` until ${lastBatchDate}` : "");
    getElement("health-grid").children[index].setAttribute(
      "title",
      `${site}: ${state}, ${baskets}\n${details}`.trim(),
    );
  });
  getElement("leader").textContent = `Connected to ${status.coordinator}`;
}
