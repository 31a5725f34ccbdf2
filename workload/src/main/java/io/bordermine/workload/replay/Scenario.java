package io.bordermine.workload.replay;

import io.bordermine.workload.generator.Chain;
import java.math.BigDecimal;

/**
 * The parameters of one replay.
 *
 * @param compression simulated seconds of basket traffic for each real second
 * @param idleSeconds the pause between the initial queries and the timed part
 * @param thinkSeconds an analyst's median pause between queries, in real seconds
 * @param minQueryCount analysts continue past {@code durationSeconds} until they have sent this
 *     many
 */
public record Scenario(
    Workload workload,
    long seed,
    int siteCount,
    long basketCount,
    double compression,
    double idleSeconds,
    double durationSeconds,
    int analystCount,
    double thinkSeconds,
    int minQueryCount,
    BigDecimal lowestSupport,
    String allowLag) {
  // Start times, as fractions of the duration.
  static final double SALE_START = 0.25;
  static final double SALE_EXPIRY_START = 0.75;
  static final double LAUNCH_START = 0.5;
  static final double ROLLOUT_START = 0.25;

  /** The fraction of the duration over which the batches of a sale or a launch are spread. */
  static final double EVENT_LENGTH = 0.25;

  /** What happens besides the regular inserts, expiries and queries. */
  public enum Workload {
    ORDINARY,
    SALE,
    GROWTH,
    ROLLOUT,
    FAULTS
  }

  /** Returns regular basket traffic alone, for a caller that sends its own queries. */
  public static Scenario createWithoutAnalysts(
      int siteCount, long basketCount, double batchesPerSecond) {
    return new Scenario(
        Workload.ORDINARY,
        1,
        siteCount,
        basketCount,
        batchesPerSecond * Chain.INTERVAL_SECONDS,
        0,
        3,
        0,
        0,
        0,
        BigDecimal.ONE,
        "slow");
  }

  Chain createChain() {
    return new Chain(seed, siteCount, basketCount);
  }

  /** Returns a fraction of the duration. */
  long computeOffsetNanos(double fraction) {
    return (long) (fraction * durationSeconds * 1e9);
  }
}
