package io.bordermine.workload.replay;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The queries of one analyst in the {@code day} workload. */
final class DayMix implements Supplier<Request> {
  /** The lowest threshold of the day, relative to the scenario's: 0.002% for 0.005%. */
  static final BigDecimal DEEP_FACTOR = new BigDecimal("0.4");

  private static final double MISTYPED_SHARE = 0.002;
  private static final double SCOPED_SHARE = 0.03;

  /** The share of the independent thresholds that an analyst then lowers step by step. */
  private static final double LOWERED_SHARE = 0.2;

  /** The share of those sequences that end at the lowest threshold of the day. */
  private static final double DEEP_SHARE = 0.1;

  private final RandomGenerator random;
  private final BigDecimal lowest;
  private final List<Request> scoped;
  private BigDecimal support = BigDecimal.ONE;
  private BigDecimal finalSupport = BigDecimal.ONE;

  DayMix(RandomGenerator random, BigDecimal lowest, List<Request> scoped) {
    this.random = random;
    this.lowest = lowest;
    this.scoped = scoped;
  }

  @Override
  public Request get() {
    double choice = random.nextDouble();
    if (choice >= 1 - MISTYPED_SHARE) {
      return Request.createMistyped();
    }
    if (choice < SCOPED_SHARE && !scoped.isEmpty()) {
      return scoped.get(random.nextInt(scoped.size()));
    }
    if (support.compareTo(finalSupport) > 0) {
      support = ThresholdMix.scaleSupport(support, random.nextDouble(0.5, 0.9)).max(finalSupport);
    } else {
      support = ThresholdMix.drawSupport(random, lowest);
      finalSupport = random.nextDouble() < LOWERED_SHARE ? drawFinalSupport() : support;
    }
    return Request.createPlain(support);
  }

  private BigDecimal drawFinalSupport() {
    return random.nextDouble() < DEEP_SHARE
        ? lowest.multiply(DEEP_FACTOR)
        : ThresholdMix.scaleSupport(
            support, Math.pow(lowest.doubleValue() / support.doubleValue(), random.nextDouble()));
  }
}
