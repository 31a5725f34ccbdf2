package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.Threshold;
import java.math.BigDecimal;

/** Converts between a tier's support, the floor somewhat below it, and counts. */
public final class Floor {
  /** Below this support plans are large, and a wide margin would multiply their size. */
  private static final double LOW_SUPPORT = 0.0002;

  private static final double WIDE_MARGIN = 0.8;
  private static final double NARROW_MARGIN = 0.87;

  /**
   * No itemset reaches a support above 1, so such a tier counts only the baskets. At 1, equal
   * baskets would make all their subsets frequent.
   */
  public static final double MAX_SUPPORT = 1.25;

  private static final Threshold UNREACHABLE_THRESHOLD = new Threshold.MinCount(1L << 50);

  private Floor() {}

  /** Returns the support down to which a tier polls, so that drift rarely makes a query wait. */
  public static double below(double support) {
    return support * (support < LOW_SUPPORT ? NARROW_MARGIN : WIDE_MARGIN);
  }

  /** Returns a support that {@link #toCount} turns into {@code minCount} again. */
  public static double toSupport(long minCount, long basketCount) {
    return Math.min(MAX_SUPPORT, (minCount - 0.5) / Math.max(1, basketCount));
  }

  public static Threshold toThreshold(double support) {
    return support > 1
        ? UNREACHABLE_THRESHOLD
        : new Threshold.MinSupport(BigDecimal.valueOf(support));
  }

  public static long toCount(double support, long basketCount) {
    return Math.max(1, (long) Math.ceil(support * basketCount));
  }
}
