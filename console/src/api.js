/** The HTTP client. docs/query-api.md describes the replies. */
import { getElement } from "./dom.js";

/**
 * @typedef {object} Answer
 * @property {"approximate" | "exact"} status
 * @property {string} resultId
 * @property {number | null} cutAgeMs
 * @property {{version: number, siteCount: number}} membership
 * @property {number} basketCount
 * @property {number} minCount
 * @property {number} itemsetCount
 * @property {number} [unlistedUpperBound]
 * @property {string[]} laggingSites
 * @property {string[]} unreachableSites
 */

const MAX_ATTEMPTS = 10;

export class ApiError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(`${code}: ${message}`);
    this.code = code;
  }
}

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Asks for a token, which is kept for this tab only and never enters a URL. */
async function promptForToken() {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("sign-in"));
  getElement("sign-in-reason").textContent = sessionStorage.token
    ? "The token was refused. Enter an analyst or administrator token."
    : "This cluster requires a token.";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  sessionStorage.token = /** @type {HTMLInputElement} */ (getElement("token")).value.trim();
}

/**
 * Sends a GET, or a POST if there is a `body`, and repeats it after a sign-in or a 503.
 * @param {string} target
 * @param {AbortSignal} signal
 * @param {object} [body]
 */
export async function sendRequest(target, signal, body) {
  for (let attempt = 1; ; attempt++) {
    const { token } = sessionStorage;
    const response = await fetch(target, {
      method: body ? "POST" : "GET",
      headers: {
        "Content-Type": "application/json",
        ...(token && { Authorization: `Bearer ${token}` }),
      },
      body: JSON.stringify(body),
      redirect: "manual",
      signal,
    }).catch((cause) => {
      throw new Error(`The coordinator at ${location.host} is unreachable.`, { cause });
    });
    if (response.ok) return response;
    if (response.type === "opaqueredirect") {
      // The leader has another origin, to which only the page itself can be redirected.
      location.reload();
      throw new Error("Connecting to the leading coordinator.");
    }
    const { error } = await response.json();
    if (response.status === 401 || response.status === 403) {
      if (token === sessionStorage.token) await promptForToken();
    } else if (["UNAVAILABLE", "OVERLOADED"].includes(error.code) && attempt < MAX_ATTEMPTS) {
      await sleep(1000 * Number(response.headers.get("Retry-After") ?? 1));
    } else {
      throw new ApiError(error);
    }
  }
}

/** Yields each object of an NDJSON response as it arrives. @param {Response} response */
async function* readLines(response) {
  const reader = /** @type {ReadableStream} */ (response.body)
    .pipeThrough(new TextDecoderStream())
    .getReader();
  let remainder = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (remainder + chunk.value).split("\n");
    remainder = lines.pop() ?? "";
    for (const line of lines) yield JSON.parse(line);
  }
}

/** @param {string} target @param {AbortSignal} signal */
export async function fetchRows(target, signal) {
  const response = await sendRequest(target, signal);
  const rows = [];
  for await (const row of readLines(response)) rows.push(row);
  signal.throwIfAborted();
  return { rows, totalCount: Number(response.headers.get("X-Total-Count")) };
}

/**
 * Yields improving answers up to the exact one, and repeats the query after a change of leader.
 * @param {object} query
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<Answer>}
 */
export async function* streamAnswers(query, signal) {
  for await (const line of readLines(await sendRequest("/v1/queries", signal, query))) {
    signal.throwIfAborted();
    if (line.status !== "error") yield line;
    else if (line.error.code === "UNAVAILABLE") yield* streamAnswers(query, signal);
    else throw new ApiError(line.error);
  }
}
