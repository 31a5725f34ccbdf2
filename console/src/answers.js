/** Obtains the answers to a question, up to the exact one, however long sites are absent. */
import { fetchJson, readStream, sendRequest, sleep } from "./api.js";
import { catchUpWithSites } from "./catch-up.js";
import { hasErrorCode } from "./errors.js";

/** @typedef {import("./catch-up.js").Coverage} Coverage */
/**
 * @typedef {object} ScopeFields
 * @property {import("./scope.js").Scope} [scope]
 * @property {Record<string, number>} cut
 * @property {number} [untaggedBasketCount]
 * @property {{lowerBound: number, upperBound: number}} [untaggedBasketCountBounds]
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
 * @property {string[]} [sitesWithoutBaskets]
 * @property {Record<string, string>} [mixedValues] the category that each counts as
 * @property {ScopeFields & Coverage} [base] only in a comparison
 * @property {boolean} [hasIntervals] only in a comparison, and with `item`
 * @property {string} [item] whose substitutes the result has
 * @property {Parameters<typeof import("./interval.js").readCountInterval>[0]} [itemBasketCount]
 * @property {string} [name] only in a saved result, as are `savedAt`, `query`, `view` and `editable`
 * @property {string} [savedAt]
 * @property {Record<string, unknown>} [query]
 * @property {import("./saved-view.js").SavedView} [view]
 * @property {boolean} [editable]
 * @property {number} [receivedAt] in milliseconds since the epoch
 * @property {string} [ownerUrl] the coordinator that has the result, unless it is saved
 */
/** @typedef {ScopeFields & Coverage & ResultFields} Answer */
/** @typedef {{onAnswer: (answer: Answer) => void, onProgress: (progress: import("./progress.js").Progress) => void}} AnswerListener */

const QUERY_PATH = "/v1/queries";
const RESUBMIT_DELAY_MS = 500;

/** Returns whether the reachable sites have nothing to add. @param {Answer} answer */
export function isSettled(answer) {
  return answer.status === "exact" || Boolean(answer.converged || answer.savedAt);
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
 * Passes the unsettled answers of a stream to `listener`, and returns the settled one.
 * @param {string} path @param {object} question @param {AbortSignal} signal
 * @param {AnswerListener} listener
 * @returns {Promise<Answer>}
 */
function streamAnswers(path, question, signal, listener) {
  const isQuery = path === QUERY_PATH;
  const body = {
    ...question,
    limit: 0,
    heartbeats: true,
    ...(isQuery && { stopWhenConverged: true }),
  };
  return repeatAfterTimeout(() =>
    sendRequest(path, { signal, body }, async (response) => {
      for await (const line of readStream(response)) {
        signal.throwIfAborted();
        if (line.progress) listener.onProgress(line.progress);
        if (line.status === "heartbeat") continue;
        const answer = { ...line, ownerUrl: new URL(response.url).origin, receivedAt: Date.now() };
        // Only a query has more than one answer.
        if (isSettled(answer) || !isQuery) return answer;
        listener.onAnswer(answer);
      }
      throw new Error(`the stream of ${path} ended before the exact answer`);
    }),
  );
}

/**
 * @param {import("./question.js").Question} question @param {AbortSignal} signal
 * @param {AnswerListener} listener
 */
export async function fetchAnswers(question, signal, listener) {
  const { saved, baseScope, item, allowLag } = question;
  if (saved) {
    listener.onAnswer(
      await fetchJson(`/v1/saved-results/${encodeURIComponent(saved)}`, { signal }),
    );
    return;
  }
  const path = baseScope ? "/v1/comparisons" : item ? "/v1/substitutes" : QUERY_PATH;
  // The first request waits as little as it may, and later ones catch up with the sites it lacks.
  const first = { ...question, allowLag: path === QUERY_PATH ? allowLag : "unreachable" };
  const answer = await streamAnswers(path, first, signal, listener);
  listener.onAnswer(answer);
  if (allowLag === "unreachable" && answer.status === "exact") return;
  // A query converges without its unreachable sites, so it can always wait for the slow ones.
  const queryLag = allowLag === "unreachable" ? allowLag : "none";
  const replies = catchUpWithSites(answer, signal, (lag, attemptSignal) => {
    const next = { ...question, allowLag: path === QUERY_PATH ? queryLag : lag };
    return streamAnswers(path, next, attemptSignal, listener);
  });
  for await (const next of replies) {
    listener.onAnswer(next);
    if (allowLag === "unreachable" && next.status === "exact") return;
  }
}
