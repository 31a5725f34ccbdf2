/** Offers to drop the unreachable sites that delay an exact answer. */
import { getDisplayedStatus } from "./answer-summary.js";
import { directory } from "./directory.js";
import { formatItems, formatNames, formatQuantity } from "./format.js";

/** @param {import("./scope.js").Scope} scope */
function listSites({ sites = directory.sites, siteGroup }) {
  const group = directory.siteGroups.find(({ name }) => name === siteGroup);
  return sites.filter((site) => group?.sites.includes(site) ?? true);
}

/**
 * @param {import("./query-session.js").QuerySession} session @param {string[]} unreachableSites
 * @returns {import("./errors.js").Notice | undefined}
 */
export function describeAwaitedSites(
  { question: { scope, baseScope }, answer, failed },
  unreachableSites,
) {
  if (failed || (answer && getDisplayedStatus(answer) === "exact")) return undefined;
  const siteLists = [scope, baseScope].flatMap((side) => (side ? [listSites(side)] : []));
  const awaited = unreachableSites.filter((site) =>
    siteLists.some((sites) => sites.includes(site)),
  );
  if (awaited.length === 0) return undefined;
  const message = answer
    ? "The other sites alone can give an exact answer."
    : `Waiting for ${formatQuantity(awaited.length, "site")} that cannot be reached: ${formatNames(awaited)}.`;
  const remaining = siteLists.map((sites) =>
    formatItems(sites.filter((site) => !awaited.includes(site))),
  );
  // An empty field would select all sites.
  if (remaining.includes("")) return answer ? undefined : { message };
  const fields = Object.fromEntries(
    remaining.map((sites, index) => [["sites", "base.sites"][index], sites]),
  );
  // A derived baseline has the scope's sites, or all.
  if (baseScope && remaining[0] !== remaining[1]) fields.baseline = "";
  return { message, correction: { label: "Use only the other sites", fields } };
}
