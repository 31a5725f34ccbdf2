/** The health of every site, as one cell each. */
import { sendRequest } from "./api.js";
import { createElement, createTable, getElement } from "./dom.js";
import { formatCount } from "./format.js";

/**
 * @typedef {object} Site
 * @property {string} site
 * @property {string} health
 * @property {number} basketCount
 * @property {number} latestSequence
 * @property {string} blockingReason
 * @property {{node: string, serving: boolean, problem: string}[]} copies
 */

/** A degraded site answers queries, but one of its copies has a problem. */
const STATES = ["healthy", "degraded", "slow", "unreachable"];

/** @param {Site} site */
function summarizeSite(site) {
  const copyProblems = site.copies
    .filter((copy) => copy.problem)
    .map((copy) => `${copy.node}: ${copy.problem}`);
  const state = site.health === "healthy" && copyProblems.length > 0 ? "degraded" : site.health;
  const problem = site.blockingReason || copyProblems.join("; ");
  const position = `${formatCount(site.basketCount)} baskets, sequence ${site.latestSequence}`;
  return {
    id: site.site,
    state,
    problem,
    title: `${site.site}: ${state}\n${position}\n${problem}`.trim(),
  };
}

/** Links open the same view elsewhere if this coordinator stops. @param {[string, string]} coordinator */
function createCoordinatorLink([id, url]) {
  const link = createElement("a", { href: url }, id);
  link.addEventListener("click", () => link.setAttribute("href", `${url}/${location.search}`));
  return link;
}

let renderedSnapshot = "";

/** @param {AbortSignal} signal */
export async function renderHealth(signal) {
  /** @type {{sites: Site[], coordinator: string, coordinatorUrls: Record<string, string>}} */
  const status = await (await sendRequest("/v1/status", signal)).json();
  const sites = status.sites.map(summarizeSite);
  // Replacing unchanged cells would close their tooltips.
  const snapshot = JSON.stringify(sites);
  if (snapshot === renderedSnapshot) return;
  renderedSnapshot = snapshot;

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
    ...sites.map(({ state, title }) => createElement("span", { class: `swatch ${state}`, title })),
  );
  const unhealthy = sites
    .filter((site) => site.state !== "healthy")
    .sort((first, second) => STATES.indexOf(second.state) - STATES.indexOf(first.state));
  const table = createTable(
    [
      { title: "Site", render: (site) => site.id },
      { title: "Problem", render: (site) => site.problem || site.state },
    ],
    unhealthy,
  );
  getElement("health-details").replaceChildren(...(unhealthy.length > 0 ? [table] : []));
  const followers = Object.entries(status.coordinatorUrls).filter(
    ([id]) => id !== status.coordinator,
  );
  getElement("coordinators").replaceChildren(
    `Leader: ${status.coordinator}`,
    ...followers.map(createCoordinatorLink),
  );
}
