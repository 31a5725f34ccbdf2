package io.bordermine.workload.history;

import io.bordermine.core.Threshold;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One query and the answers of its stream, in order.
 *
 * @param threshold a count of 1 for a query that has only {@code topK}
 * @param allowLag {@code none}, {@code slow} or {@code unreachable}
 * @param refining whether {@link Rule#REFINEMENT} applies; false if the client may have repeated
 *     the request, so that {@code answers} can span several streams
 */
public record Query(
    Threshold threshold,
    String allowLag,
    long sentNanos,
    List<ReceivedAnswer> answers,
    Scope scope,
    Restriction restriction,
    boolean refining) {
  private static final Duration EARLY_PERIOD = Duration.ofSeconds(5);

  /** Creates an unrestricted query of the default scope whose answers can span several streams. */
  public Query(Threshold threshold, String allowLag, long sentNanos, List<ReceivedAnswer> answers) {
    this(threshold, allowLag, sentNanos, answers, Scope.DEFAULT, Restriction.NONE, false);
  }

  /** Repeats the engine's arithmetic on purpose, so that an error in it is found. */
  long computeMinCount(long basketCount) {
    return switch (threshold) {
      case Threshold.MinCount(long count) -> count;
      case Threshold.MinSupport(BigDecimal fraction) ->
          Math.max(
              1,
              new BigDecimal(basketCount)
                  .multiply(fraction)
                  .setScale(0, RoundingMode.UP)
                  .longValue());
    };
  }

  /** Returns the answer that the client held five seconds after {@code sentNanos}. */
  public static Optional<ReceivedAnswer> findEarlyAnswer(
      long sentNanos, List<ReceivedAnswer> answers) {
    return answers.reversed().stream()
        .filter(answer -> answer.receivedNanos() - sentNanos <= EARLY_PERIOD.toNanos())
        .findFirst();
  }
}
