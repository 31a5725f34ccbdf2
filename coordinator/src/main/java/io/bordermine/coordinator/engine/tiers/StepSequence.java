package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.counts.StepPlanner;

/** The consecutive steps of a tier toward one goal. */
final class StepSequence {
  private static final int MAX_REPEATED_LEVELS = 2;

  /**
   * A step of this size costs a site little more than one read of its window. Each further one
   * doubles.
   */
  private static final int FIRST_MARGIN_POLLS = 1000;

  /** A site counts this many in about a second, for which a query's own step may have to wait. */
  private static final int MAX_MARGIN_POLLS = 8000;

  private int maxMarginPolls = FIRST_MARGIN_POLLS;
  private int lastLevel;
  private int repeatedLevelCount;

  int getMaxMarginPolls() {
    return maxMarginPolls;
  }

  void doubleMarginPolls() {
    maxMarginPolls = Math.min(2 * maxMarginPolls, MAX_MARGIN_POLLS);
  }

  /** Records the {@link StepPlanner.Step#level} of a step. */
  void recordLevel(int level) {
    if (level > 0) {
      repeatedLevelCount += level <= lastLevel ? 1 : 0;
      lastLevel = level;
    }
  }

  /** Returns whether new baskets keep adding itemsets that are no longer than the earlier ones. */
  boolean isDiverging() {
    return repeatedLevelCount >= MAX_REPEATED_LEVELS;
  }
}
