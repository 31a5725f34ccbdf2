package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.Threshold;
import java.math.BigDecimal;

/** Converts between a tier's support, the floor somewhat below it, and counts. */
public final class Floor {
  /** Below this support plans are large, and a wide margin would multiply their size. */
  private static final double LOW_SUPPORT = 0.0002;

  private static final double WIDE_MARGIN = 0.8;
  private static final double NARROW_MARGIN = 0.87;

  private Floor() {}

  /** Returns the support down to which a tier polls, so that drift rarely makes a query wait. */
  public static double below(double support) {
    return support * (support < LOW_SUPPORT ? NARROW_MARGIN : WIDE_MARGIN);
  }

  /** Returns a support whose floor is at least {@code floor}. */
  public static double toSupportAbove(double floor) {
    return Math.min(1, floor / (floor < NARROW_MARGIN * LOW_SUPPORT ? NARROW_MARGIN : WIDE_MARGIN));
  }

  /** Returns a support that {@link #toCount} turns into {@code minCount} again. */
  public static double toSupport(long minCount, long basketCount) {
    return Math.min(1, (minCount - 0.5) / Math.max(1, basketCount));
  }

  public static Threshold toThreshold(double support) {
    return new Threshold.MinSupport(BigDecimal.valueOf(support));
  }

  public static long toCount(double support, long basketCount) {
    return Math.max(1, (long) Math.ceil(support * basketCount));
  }
}
