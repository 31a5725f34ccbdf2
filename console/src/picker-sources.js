/** Finds products, categories and sites by name. */
import { fetchJson, fetchRows, sleep } from "./api.js";
import { directory } from "./directory.js";
import { containsWords, normalizeText } from "./format.js";
import { readCountInterval } from "./interval.js";

/** @import { Answer } from "./answers.js" */
/** @import { Scope } from "./scope.js" */
/** @typedef {() => {level?: string, answer?: Answer}} ContextGetter */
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
const MAX_CODES_LENGTH = 4000;
/** The server returns no more entries. */
const MAX_SEARCH_LIMIT = 1000;

/** @param {string[][]} parameters @param {string | undefined} level @param {AbortSignal} signal @returns {Promise<Matches>} */
async function searchCatalog(parameters, level, signal, limit = MAX_MATCH_COUNT) {
  if (directory.catalog.itemCount === 0) return { items: [], matchCount: 0 };
  const query = new URLSearchParams([...parameters, ["limit", `${limit}`]]);
  if (level) query.set("level", level);
  return fetchJson(`/v1/catalog/search?${query}`, { signal });
}

/** Splits `codes` into the parameters of URLs. @param {string[]} codes */
function splitCodes(codes) {
  /** @type {string[][][]} */
  const batches = [];
  let length = Infinity;
  for (const code of codes) {
    const codeLength = `&${new URLSearchParams({ code })}`.length;
    if (length + codeLength > MAX_CODES_LENGTH) {
      batches.push([]);
      length = 0;
    }
    batches[batches.length - 1].push(["code", code]);
    length += codeLength;
  }
  return batches;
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
 * Finds the best sellers among more matches than can be counted one by one.
 * @param {string} text @param {Scope} scope @param {AbortSignal} signal @returns {Promise<Entry[]>}
 */
async function findBestSellers(text, scope, signal) {
  const body = {
    ...{ topK: MAX_MATCH_COUNT, maxLength: 1, search: text, scope, names: true },
    ...{ allowLag: "unreachable", exactOnly: true, stopWhenConverged: true },
    timeoutMs: RANKING_TIMEOUT_MS,
  };
  const { rows } = await fetchRows("/v1/queries", { signal, body });
  /** @type {import("./itemsets.js").Itemset[]} */
  const itemsets = rows.at(-1).itemsets ?? [];
  return itemsets.map((itemset) => ({
    code: itemset.items[0],
    name: itemset.names[0],
    count: readCountInterval(itemset).lower,
  }));
}

/**
 * Puts the best sellers first. After a failure, the order of `matches` remains.
 * @param {Matches} matches @param {string} text @param {Scope} scope @param {AbortSignal} signal
 * @returns {Promise<Matches>}
 */
async function rankMatches({ items, matchCount }, text, scope, signal) {
  const uncounted = items.filter(({ count }) => !count);
  /** @type {Entry[]} */
  let counted = [];
  if (text && items.length > 1 && uncounted.length > 0) {
    await sleep(RANKING_DELAY_MS);
    const codes = uncounted.map(({ code }) => code);
    counted = await (
      matchCount > MAX_RANKED_COUNT
        ? findBestSellers(text, scope, signal)
        : countItems(codes, { scope, timeoutMs: RANKING_TIMEOUT_MS }, signal).then((counts) =>
            codes.map((code, index) => ({ code, count: counts[index] })),
          )
    ).catch(() => []);
  }
  const ranked = mergeEntries([...items, ...counted]).sort(
    (first, second) => (second.count ?? 0) - (first.count ?? 0),
  );
  return {
    items: ranked.slice(0, MAX_MATCH_COUNT),
    matchCount: Math.max(ranked.length, matchCount),
  };
}

/** Returns one entry for each code, in the order of first occurrence. @param {Entry[]} entries */
function mergeEntries(entries) {
  /** @type {Map<string, Entry>} */
  const merged = new Map();
  for (const entry of entries) merged.set(entry.code, { ...merged.get(entry.code), ...entry });
  return [...merged.values()];
}

/** @param {string[]} codes @param {string} text @returns {Matches} */
function filterCodes(codes, text) {
  const items = codes.filter((code) => containsWords(code, text)).map((code) => ({ code }));
  return { items, matchCount: items.length };
}

/** @param {ContextGetter} getContext @returns {Source & Required<Pick<Source, "findEntries" | "findUnlistedCodes">>} */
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
      const items = mergeEntries([...frequent, ...listed.items]);
      return rankMatches({ ...listed, items }, text, { ...answer?.scope, level }, signal);
    },
    async findEntries(codes, signal) {
      const entries = [];
      for (const batch of getContext().level ? [] : splitCodes(codes))
        entries.push(...(await searchCatalog(batch, undefined, signal, batch.length)).items);
      return entries;
    },
    async findUnlistedCodes(text, signal) {
      const { answer, level } = getContext();
      if (level) return [];
      const frequent = (answer ? await searchResult(answer, text, signal) : [])
        .map(({ code }) => code)
        .filter((code) => matchesName(code, text));
      const spellings = [...new Set([text, text.toLowerCase(), text.toUpperCase(), ...frequent])];
      const counts = await countItems(spellings, {}, signal);
      return counts[0] > 0 ? [text] : spellings.filter((_, index) => counts[index] > 0);
    },
  };
}

/** @param {ContextGetter} getContext @returns {Source} */
export function createCategorySource(getContext) {
  /** A level has only the categories of its values. @type {Source["findMatches"]} */
  const findMatches = async (text, signal) => {
    const { level } = getContext();
    if (!level || level === "category")
      return searchCatalog([["text", text]], "category", signal, MAX_RANKED_COUNT);
    const { items } = await searchCatalog([["text", text]], level, signal, MAX_SEARCH_LIMIT);
    return filterCodes([...new Set(items.flatMap(({ category }) => category ?? []))], text);
  };
  return {
    getNoun: () => "category",
    findMatches,
    async findSuggestions(text, signal) {
      const { level, answer } = getContext();
      const matches = await findMatches(text, signal);
      // The counts of whole categories would not describe a level's values.
      if (level && level !== "category") return matches;
      return rankMatches(matches, text, { ...answer?.scope, level: "category" }, signal);
    },
  };
}

/** @type {Source} */
export const SITE_SOURCE = {
  getNoun: () => "site",
  findMatches: async (text) => filterCodes(directory.sites, text),
  allowsSelectAll: true,
};

/** A name matches `text` only if it has the commas of `text`, which may be a list. @param {string} name @param {string} text */
function matchesName(name, text) {
  const normalize = (/** @type {string} */ value) =>
    text.includes(",") ? value.split(",").map(normalizeText).join(",") : normalizeText(value);
  return normalize(name) === normalize(text);
}

/**
 * Returns the listed entries that `text` names: by code, by name, or by both as a table shows them.
 * @param {Source} source @param {string} text @param {AbortSignal} signal @returns {Promise<Entry[]>}
 */
export async function findCatalogMatches(source, text, signal) {
  const { items } = await source.findMatches(text, signal);
  // An exact code outranks other spellings of a code, but not the name of another product.
  const isCode = items.some(({ code }) => code === text);
  return items.filter(({ code, name }) => {
    const names = name && name !== code ? [name, `${name} ${code}`] : [];
    return (
      code === text || (isCode ? names : [code, ...names]).some((other) => matchesName(other, text))
    );
  });
}

/** Like `findCatalogMatches`, but also finds the items that only baskets have. @type {typeof findCatalogMatches} */
export async function findExactMatches(source, text, signal) {
  const entries = await findCatalogMatches(source, text, signal);
  if (entries.length > 0) return entries;
  return ((await source.findUnlistedCodes?.(text, signal)) ?? []).map((code) => ({ code }));
}
