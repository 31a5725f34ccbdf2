/** Obtains the answers to a question, up to the exact one, however long sites are absent. */
import { fetchJson, readStream, sendRequest, sleep } from "./api.js";
import { hasErrorCode } from "./errors.js";

/** @typedef {{laggingSites?: string[], unreachableSites?: string[]}} Coverage */
/**
 * @typedef {object} ScopeFields
 * @property {import("./scope.js").Scope} [scope]
 * @property {Record<string, number>} cut
 * @property {number | null} [cutAgeMs]
 * @property {number} basketCount
 * @property {{lowerBound: number, upperBound: number}} [basketCountBounds]
 * @property {number} minCount
 * @property {number} [unlistedUpperBound]
 */
/**
 * @typedef {object} ResultFields
 * @property {"approximate" | "exact"} status
 * @property {string} resultId
 * @property {number} itemsetCount
 * @property {boolean} [converged]
 * @property {ScopeFields & Coverage} [base] only in a comparison
 * @property {boolean} [hasIntervals] only in a comparison
 * @property {string} [name] only in a saved result, as are `savedAt` and `query`
 * @property {string} [savedAt]
 * @property {Record<string, unknown>} [query]
 * @property {string} [ownerUrl] the coordinator that has the result, unless it is saved
 */
/** @typedef {ScopeFields & Coverage & ResultFields} Answer */

const RESUBMIT_DELAY_MS = 500;

/** Returns whether the reachable sites have nothing to add. @param {Answer} answer */
export function isSettled(answer) {
  return answer.status === "exact" || Boolean(answer.converged || answer.savedAt);
}

/** Lists the sites of both scopes. @param {Coverage & {base?: Coverage}} answer @param {keyof Coverage} field */
export function listAbsentSites(answer, field) {
  return [...new Set([...(answer[field] ?? []), ...(answer.base?.[field] ?? [])])];
}

/** Repeats `request` whenever the server stops waiting. @template T @param {() => Promise<T>} request */
export async function repeatAfterTimeout(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!hasErrorCode(error, "SITE_UNREACHABLE", "TIMEOUT")) throw error;
      await sleep(RESUBMIT_DELAY_MS);
    }
  }
}

/**
 * Passes each answer of a stream to `onAnswer`, and returns the last.
 * @param {string} path @param {object} question @param {AbortSignal} signal
 * @param {(answer: Answer) => void} onAnswer
 * @returns {Promise<Answer>}
 */
function streamAnswers(path, question, signal, onAnswer) {
  const body = { ...question, limit: 0, heartbeats: true };
  return repeatAfterTimeout(() =>
    sendRequest(path, { signal, body }, async (response) => {
      for await (const line of readStream(response)) {
        signal.throwIfAborted();
        onAnswer({ ...line, ownerUrl: new URL(response.url).origin });
        // A comparison has only one answer.
        if (line.status === "exact" || line.base) return line;
      }
      throw new Error(`the stream of ${path} ended before the exact answer`);
    }),
  );
}

/**
 * @param {import("./question.js").Question} question @param {AbortSignal} signal
 * @param {(answer: Answer) => void} onAnswer
 */
export async function fetchAnswers(question, signal, onAnswer) {
  if (question.saved) {
    onAnswer(
      await fetchJson(`/v1/saved-results/${encodeURIComponent(question.saved)}`, { signal }),
    );
  } else if (!question.baseScope) {
    await streamAnswers("/v1/queries", question, signal, onAnswer);
  } else {
    // The bounds and the exact counts of a comparison need a request each.
    const immediate = { ...question, allowLag: "unreachable" };
    const answer = await streamAnswers("/v1/comparisons", immediate, signal, onAnswer);
    const lacksSites =
      (question.allowLag !== "unreachable" &&
        listAbsentSites(answer, "unreachableSites").length > 0) ||
      (question.allowLag === "none" && listAbsentSites(answer, "laggingSites").length > 0);
    if (lacksSites) await streamAnswers("/v1/comparisons", question, signal, onAnswer);
  }
}
