package io.bordermine.coordinator.engine;

import io.bordermine.core.Threshold;

/** The support down to which a tier tracks and expands itemsets. */
record Floor(double support) {
  /** Below this support plans are large, and a wide margin would multiply their size. */
  private static final double LOW_SUPPORT = 0.0002;

  private static final double WIDE_MARGIN = 0.8;
  private static final double NARROW_MARGIN = 0.87;

  /** The quotas leave enough slack to grow a tier slightly below its floor. */
  private static final double TOLERANCE = 0.97;

  /**
   * Returns a floor some way below a threshold, so that drift rarely makes a query wait for a poll.
   */
  static Floor below(long minCount, long basketCount) {
    double support = at(minCount, basketCount).support;
    return new Floor(support * (support < LOW_SUPPORT ? NARROW_MARGIN : WIDE_MARGIN));
  }

  /** Returns the floor without a margin. */
  static Floor at(long minCount, long basketCount) {
    return new Floor(Math.min(1, (minCount - 0.5) / Math.max(1, basketCount)));
  }

  long getCount(long basketCount) {
    return scaleCount(1, basketCount);
  }

  /** Returns the lowest {@code minCount} that background growth keeps exact. */
  long getMaintainedCount(long basketCount) {
    return scaleCount(1 / NARROW_MARGIN, basketCount);
  }

  /** Returns the untracked bound at which background growth starts. */
  long getGrowthTrigger(long basketCount) {
    return scaleCount(TOLERANCE / NARROW_MARGIN, basketCount);
  }

  boolean covers(Threshold threshold, long basketCount) {
    return threshold.getMinCount(basketCount) >= scaleCount(TOLERANCE, basketCount);
  }

  long scaleCount(double factor, long basketCount) {
    return Math.max(1, (long) Math.ceil(factor * support * basketCount));
  }
}
