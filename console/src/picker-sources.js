/** Finds products, categories and sites by name. */
import { fetchJson, fetchRows, sleep } from "./api.js";
import { directory } from "./directory.js";
import { containsWords, normalizeText } from "./format.js";
import { readCountInterval } from "./interval.js";

/** @import { Answer } from "./answers.js" */
/** @typedef {{code: string, name?: string | null, category?: string | null, count?: number}} Entry */
/** @typedef {{items: Entry[], matchCount: number}} Matches the first entries, and the number of all */
/**
 * @typedef {object} Source
 * @property {() => string} getNoun
 * @property {(text: string, signal: AbortSignal) => Promise<Matches>} findMatches exact matches first
 * @property {(text: string, signal: AbortSignal) => Promise<Matches>} [findSuggestions] by default `findMatches`
 * @property {(codes: string[], signal: AbortSignal) => Promise<Entry[]>} [findEntries] for codes with names
 * @property {(text: string, signal: AbortSignal) => Promise<string[]>} [findUnlistedCodes] the codes that `text` spells, if it has no match
 * @property {boolean} [allowsSelectAll]
 */

const MAX_MATCH_COUNT = 50;
const MAX_RANKED_COUNT = 200;
/** Ranking counts at every site, so it waits for a pause in typing, and not for slow sites. */
const RANKING_DELAY_MS = 150;
const RANKING_TIMEOUT_MS = 3000;
/** Keeps a URL within the server's limit. */
const CODES_PER_REQUEST = 40;

/** @param {string[][]} parameters @param {string | undefined} level @param {AbortSignal} signal @returns {Promise<Matches>} */
async function searchCatalog(parameters, level, signal, limit = MAX_MATCH_COUNT) {
  if (directory.catalog.itemCount === 0) return { items: [], matchCount: 0 };
  const query = new URLSearchParams([...parameters, ["limit", `${limit}`]]);
  if (level) query.set("level", level);
  return fetchJson(`/v1/catalog/search?${query}`, { signal });
}

/**
 * Finds the matching items of the displayed result, those in the most baskets first.
 * @param {Answer} answer @param {string} text @param {AbortSignal} signal @returns {Promise<Entry[]>}
 */
async function searchResult({ resultId, ownerUrl }, text, signal) {
  const body = { search: text || undefined, sort: "count", names: true, limit: MAX_MATCH_COUNT };
  // An expired result only means fewer suggestions.
  /** @type {import("./itemsets.js").Itemset[]} */
  const rows = await fetchRows(`/v1/results/${resultId}`, { signal, body, ownerUrl }).then(
    (page) => page.rows,
    () => [],
  );
  return rows
    .flatMap(({ items, names, count }) =>
      items.map((code, index) => ({
        code,
        name: names[index],
        ...(items.length === 1 && { count }),
      })),
    )
    .filter(({ code, name }) => containsWords(`${name} ${code}`, text));
}

/**
 * Returns a lower bound on the count of each item.
 * @param {string[]} codes @param {object} parameters @param {AbortSignal} signal @returns {Promise<number[]>}
 */
async function countItems(codes, parameters, signal) {
  const body = { itemsets: codes.map((code) => [code]), allowLag: "unreachable", ...parameters };
  const { itemsets } = await fetchJson("/v1/counts", { signal, body });
  return itemsets.map(
    (/** @type {{count?: number}} */ itemset) => readCountInterval(itemset).lower,
  );
}

/**
 * Of many products with one name, the analyst most likely means one that sells.
 * @param {Entry[]} entries @param {Answer | undefined} answer @param {AbortSignal} signal
 */
async function rankEntries(entries, answer, signal) {
  const ambiguous = entries.filter(
    (entry) =>
      !entry.count &&
      entries.some((other) => other !== entry && other.name && other.name === entry.name),
  );
  if (ambiguous.length === 0) return entries;
  await sleep(RANKING_DELAY_MS);
  const parameters = { scope: answer?.scope, timeoutMs: RANKING_TIMEOUT_MS };
  // After a failure, the catalog's order remains.
  const counts = await countItems(
    ambiguous.map(({ code }) => code),
    parameters,
    signal,
  ).catch(() => []);
  counts.forEach((count, index) => (ambiguous[index].count = count));
  return entries.toSorted((first, second) => (second.count ?? 0) - (first.count ?? 0));
}

/** @param {string[]} codes @param {string} text @returns {Matches} */
function filterCodes(codes, text) {
  const items = codes.filter((code) => containsWords(code, text)).map((code) => ({ code }));
  return { items, matchCount: items.length };
}

/** @param {() => {level?: string, answer?: Answer}} getContext @returns {Source} */
export function createItemSource(getContext) {
  return {
    getNoun: () => getContext().level ?? "product",
    findMatches: (text, signal) => searchCatalog([["text", text]], getContext().level, signal),
    async findSuggestions(text, signal) {
      const { answer, level } = getContext();
      const [listed, frequent] = await Promise.all([
        searchCatalog([["text", text]], level, signal, MAX_RANKED_COUNT),
        answer ? searchResult(answer, text, signal) : [],
      ]);
      /** @type {Map<string, Entry>} */
      const entries = new Map();
      for (const entry of [...frequent, ...listed.items])
        entries.set(entry.code, { ...entries.get(entry.code), ...entry });
      const items = text
        ? await rankEntries([...entries.values()], answer, signal)
        : [...entries.values()];
      return {
        items: items.slice(0, MAX_MATCH_COUNT),
        matchCount: Math.max(entries.size, listed.matchCount),
      };
    },
    async findEntries(codes, signal) {
      const entries = [];
      for (let start = 0; start < codes.length && !getContext().level; start += CODES_PER_REQUEST) {
        const parameters = codes
          .slice(start, start + CODES_PER_REQUEST)
          .map((code) => ["code", code]);
        entries.push(...(await searchCatalog(parameters, undefined, signal)).items);
      }
      return entries;
    },
    async findUnlistedCodes(text, signal) {
      const { answer, level } = getContext();
      if (level) return [];
      const frequent = (answer ? await searchResult(answer, text, signal) : [])
        .map(({ code }) => code)
        .filter((code) => normalizeText(code) === normalizeText(text));
      const spellings = [...new Set([text, text.toLowerCase(), text.toUpperCase(), ...frequent])];
      const counts = await countItems(spellings, {}, signal);
      return counts[0] > 0 ? [text] : spellings.filter((_, index) => counts[index] > 0);
    },
  };
}

/** @type {Source} */
export const CATEGORY_SOURCE = {
  getNoun: () => "category",
  findMatches: (text, signal) => searchCatalog([["text", text]], "category", signal),
};

/** @type {Source} */
export const SITE_SOURCE = {
  getNoun: () => "site",
  findMatches: async (text) => filterCodes(directory.sites, text),
  allowsSelectAll: true,
};

/**
 * Returns the entries that `text` names: by code, by name, or by both as a table shows them.
 * @param {Source} source @param {string} text @param {AbortSignal} signal @returns {Promise<Entry[]>}
 */
export async function findExactMatches(source, text, signal) {
  const { items } = await source.findMatches(text, signal);
  const byCode = items.filter(({ code }) => code === text);
  if (byCode.length > 0) return byCode;
  const byName = items.filter(({ code, name }) =>
    (name ? [code, name, `${name} ${code}`] : [code])
      .map(normalizeText)
      .includes(normalizeText(text)),
  );
  if (byName.length > 0) return byName;
  return ((await source.findUnlistedCodes?.(text, signal)) ?? []).map((code) => ({ code }));
}
