package io.bordermine.workload.replay;

import io.bordermine.workload.history.ReceivedAnswer;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One timed query.
 *
 * @param cold whether the threshold was below every one that this replay had seen answered
 * @param completedNanos when the last byte of the exact result, or the error, arrived
 */
record QuerySample(
    String phase,
    BigDecimal support,
    boolean cold,
    long sentNanos,
    long completedNanos,
    List<ReceivedAnswer> answers,
    @Nullable String error) {
  /** Returns infinity after a refusal or a timeout. */
  double getExactMillis() {
    return error == null ? (completedNanos - sentNanos) / 1e6 : Double.POSITIVE_INFINITY;
  }

  /** Returns the wait for the exact line, without the download of the whole result. */
  double getExactLineMillis() {
    return error == null
        ? (answers.getLast().receivedNanos() - sentNanos) / 1e6
        : Double.POSITIVE_INFINITY;
  }

  double getFirstAnswerMillis() {
    return answers.isEmpty()
        ? Double.POSITIVE_INFINITY
        : (answers.getFirst().receivedNanos() - sentNanos) / 1e6;
  }
}
