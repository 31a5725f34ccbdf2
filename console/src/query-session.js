/** The answers to one question. */
import { fetchAnswers, isSettled } from "./answers.js";
import { fetchRows } from "./api.js";
import { hasErrorCode } from "./errors.js";

/** @import { Answer } from "./answers.js" */

/** The server keeps a result for 60 s after its last use. */
const RETAIN_INTERVAL_MS = 20_000;

export class QuerySession {
  /** The latest answer. A settled one is replaced only by another. @type {Answer | undefined} */
  answer;
  failed = false;
  #controller = new AbortController();
  /** @type {PromiseWithResolvers<void>} */
  #settlement = Promise.withResolvers();
  /** @type {Answer | undefined} */
  #expiredAnswer;
  #retainTimer = setInterval(() => this.#retainResult(), RETAIN_INTERVAL_MS);
  #listener;

  /**
   * @param {import("./question.js").Question} question
   * @param {{onAnswer: (answer: Answer) => void, onProgress: import("./answers.js").AnswerListener["onProgress"], onError: (error: unknown) => void}} listener
   */
  constructor(question, listener) {
    this.question = question;
    this.#listener = listener;
    this.#submitQuestion();
  }

  /**
   * Runs `task` on the settled answer, and on a new one if its result has expired.
   * @template T @param {(answer: Answer) => Promise<T>} task
   */
  async useSettledAnswer(task) {
    await this.#settlement.promise;
    return this.useLatestAnswer(task);
  }

  /**
   * Like `useSettledAnswer`, but starts with `this.answer`, which must exist.
   * @template T @param {(answer: Answer) => Promise<T>} task @returns {Promise<T>}
   */
  async useLatestAnswer(task) {
    const answer = /** @type {Answer} */ (this.answer);
    try {
      return await task(answer);
    } catch (error) {
      if (!hasErrorCode(error, "RESULT_EXPIRED")) throw error;
      if (answer.savedAt)
        throw new Error(`“${answer.name}” was deleted or replaced.`, { cause: error });
      this.#controller.signal.throwIfAborted();
      if (answer === this.answer && answer !== this.#expiredAnswer && isSettled(answer)) {
        this.#expiredAnswer = answer;
        this.#submitQuestion();
      }
      return this.useSettledAnswer(task);
    }
  }

  close() {
    const reason = new Error(
      "Cancelled, because the question changed before its answer was complete.",
    );
    this.#controller.abort(reason);
    this.#settlement.reject(reason);
    clearInterval(this.#retainTimer);
  }

  #submitQuestion() {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#settlement = Promise.withResolvers();
    // `onError` reports a failure that no task awaits.
    this.#settlement.promise.catch(() => {});
    const { signal } = this.#controller;
    fetchAnswers(this.question, signal, {
      onAnswer: (answer) => this.#acceptAnswer(answer),
      onProgress: this.#listener.onProgress,
    }).catch((error) => {
      if (signal.aborted) return;
      this.failed = true;
      this.#settlement.reject(error);
      this.#listener.onError(error);
    });
  }

  /** @param {Answer} answer */
  #acceptAnswer(answer) {
    const previous = this.answer;
    if (isSettled(answer)) this.#settlement.resolve();
    else if (previous && isSettled(previous)) return;
    this.answer = answer;
    this.#listener.onAnswer(answer);
  }

  #retainResult() {
    if (!this.answer?.ownerUrl) return;
    const { resultId, ownerUrl } = this.answer;
    const signal = AbortSignal.timeout(RETAIN_INTERVAL_MS);
    // After a failure, the next use of the result repeats the query.
    fetchRows(`/v1/results/${resultId}?limit=0`, { signal, ownerUrl }).catch(() => {});
  }
}
