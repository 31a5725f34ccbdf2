/** The HTTP client. docs/query-api.md and docs/scopes.md describe the replies. */
import { ApiError, hasErrorCode } from "./errors.js";
import { getLeader, locateLeader, monitorReply } from "./leader.js";
import { getToken, promptForToken, recordAcceptedToken } from "./sign-in.js";

/**
 * @typedef {object} RequestOptions
 * @property {AbortSignal} signal
 * @property {object} [body]
 * @property {string} [method] by default POST with a `body`, and GET without
 * @property {string} [token] replaces the tab's token; a refusal is then thrown
 * @property {string} [ownerUrl] the only coordinator that has the request's result
 */

const RETRY_DELAY_MS = 500;
/** Ten heartbeat intervals. */
const STREAM_IDLE_TIMEOUT_MS = 5000;

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** A forbidden threshold has the same code as a token of another role. @param {ApiError} error */
function isTokenRefusal({ code, message }) {
  return (
    code === "UNAUTHENTICATED" ||
    (code === "PERMISSION_DENIED" && message.includes("requires analyst access"))
  );
}

/**
 * Repeats a request until `readResponse` has read all of it, `options.signal` aborts, or the server
 * refuses it for good. Every request of the console is idempotent.
 * @template T
 * @param {string} path
 * @param {RequestOptions} options
 * @param {(response: Response) => Promise<T>} readResponse
 */
export async function sendRequest(path, options, readResponse) {
  const { signal, body, method = body ? "POST" : "GET", ownerUrl } = options;
  for (;;) {
    const leader = getLeader();
    const token = options.token ?? getToken();
    if (ownerUrl && ownerUrl !== leader.url) {
      throw new ApiError({ code: "RESULT_EXPIRED", message: `${ownerUrl} no longer leads` });
    }
    try {
      const reply = fetch(leader.url + path, {
        method,
        headers: {
          ...(body && { "Content-Type": "application/json" }),
          ...(token && { Authorization: `Bearer ${token}` }),
        },
        body: JSON.stringify(body),
        cache: "no-store",
        redirect: "error",
        signal: AbortSignal.any([signal, leader.signal]),
      });
      const response = await monitorReply(reply);
      if (!response.ok) throw await ApiError.fromResponse(response);
      if (token && !options.token) recordAcceptedToken();
      const value = await readResponse(response);
      signal.throwIfAborted();
      return value;
    } catch (error) {
      signal.throwIfAborted();
      if (!(error instanceof ApiError) || hasErrorCode(error, "UNAVAILABLE", "OVERLOADED")) {
        console.warn(`Repeating ${method} ${path} after`, error);
        await locateLeader();
        if (getLeader().url === leader.url) await sleep(RETRY_DELAY_MS);
      } else if (!isTokenRefusal(error) || options.token) {
        throw error;
      } else if (token === getToken()) {
        await promptForToken();
      }
    }
  }
}

/** @param {string} path @param {RequestOptions} options */
export function fetchJson(path, options) {
  return sendRequest(path, options, (response) => monitorReply(response.json()));
}

/** @param {string} path @param {RequestOptions} options */
export function fetchRows(path, options) {
  return sendRequest(path, options, async (response) => {
    const rows = (await monitorReply(response.text()))
      .split("\n")
      .flatMap((line) => (line ? [JSON.parse(line)] : []));
    const metadata = rows[0]?.metadata ? rows.shift().metadata : {};
    return {
      rows,
      totalCount: Number(response.headers.get("X-Total-Count")),
      unvaluedBasketCount: Number(response.headers.get("X-Unvalued-Basket-Count")),
      uncountedSites: /** @type {string[]} */ (metadata.uncountedSites ?? []),
    };
  });
}

/**
 * Yields the lines of a stream, heartbeats included, and ends early if those stop.
 * @param {Response} response
 */
export async function* readStream(response) {
  const reader = /** @type {ReadableStream} */ (response.body)
    .pipeThrough(new TextDecoderStream())
    .getReader();
  for (let remainder = ""; ;) {
    const timer = setTimeout(() => reader.cancel(), STREAM_IDLE_TIMEOUT_MS);
    const chunk = await monitorReply(reader.read()).finally(() => clearTimeout(timer));
    if (chunk.done) return;
    const lines = (remainder + chunk.value).split("\n");
    remainder = lines.pop() ?? "";
    for (const line of lines.map((text) => JSON.parse(text))) {
      if (line.status === "error") throw new ApiError(line.error);
      yield line;
    }
  }
}
