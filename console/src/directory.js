/** What the cluster has to choose from: sites, site groups and catalog levels. */
import { fetchJson } from "./api.js";

/** @typedef {{name: string, sites: string[]}} SiteGroup */
/** @typedef {{catalogVersion: number, itemCount: number, levels: {name: string, valueCount: number}[]}} Catalog */

export const directory = {
  /** @type {string[]} */
  sites: [],
  /** @type {SiteGroup[]} */
  siteGroups: [],
  /** @type {Catalog} */
  catalog: { catalogVersion: 0, itemCount: 0, levels: [] },
};

/** Dispatches `change` after `directory` has changed. */
export const directoryEvents = new EventTarget();

/** @param {Partial<typeof directory>} values */
export function updateDirectory(values) {
  const previous = JSON.stringify(directory);
  if (JSON.stringify(Object.assign(directory, values)) !== previous) {
    directoryEvents.dispatchEvent(new Event("change"));
  }
}

/** Reloads the catalog's description and the site groups. @param {AbortSignal} signal */
export async function refreshDirectory(signal) {
  const [catalog, { siteGroups }] = await Promise.all([
    fetchJson("/v1/catalog/levels", { signal }),
    fetchJson("/v1/site-groups", { signal }),
  ]);
  updateDirectory({ catalog, siteGroups });
}
