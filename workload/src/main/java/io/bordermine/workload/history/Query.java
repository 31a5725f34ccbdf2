package io.bordermine.workload.history;

import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One query and the answers of its stream, in order.
 *
 * @param allowLag {@code none}, {@code slow} or {@code unreachable}
 */
public record Query(
    Threshold threshold, String allowLag, long sentNanos, List<ReceivedAnswer> answers) {
  private static final Duration EARLY_PERIOD = Duration.ofSeconds(5);

  /** Returns the answer that the client held five seconds after {@code sentNanos}. */
  public static Optional<ReceivedAnswer> findEarlyAnswer(
      long sentNanos, List<ReceivedAnswer> answers) {
    return answers.reversed().stream()
        .filter(answer -> answer.receivedNanos() - sentNanos <= EARLY_PERIOD.toNanos())
        .findFirst();
  }
}
