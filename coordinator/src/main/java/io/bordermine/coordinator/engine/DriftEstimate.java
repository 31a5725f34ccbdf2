package io.bordermine.coordinator.engine;

import io.bordermine.core.Threshold;
import io.bordermine.protocol.DriftSteps;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A tier's counts at a later cut. Each of {@code movedSiteCount} sites has rounded its share of
 * each value by less than one step.
 */
record DriftEstimate(TierCounts counts, DriftSteps steps, int movedSiteCount) {
  /**
   * Itemsets within this fraction of a threshold get the step 1. A wider band costs bytes in each
   * summary, and a narrower one needs new steps more often.
   */
  private static final double EXACT_BAND = 0.004;

  static DriftEstimate ofExactCounts(TierCounts counts) {
    return new DriftEstimate(counts.copy(), new DriftSteps(new byte[0], 0), 0);
  }

  /** Returns whether the plan appears too small for {@code threshold}, whatever the steps are. */
  boolean needsGrowth(Threshold threshold) {
    return counts.getUntrackedBound() >= getMinCount(threshold);
  }

  /** Returns the frequent set, unless the interval of some count contains the threshold. */
  Optional<FrequentSet> proveSet(Threshold threshold) {
    long minCount = getMinCount(threshold);
    if (getUntrackedSlack(minCount) < 0) {
      return Optional.empty();
    }
    for (int index = 1; index < counts.getTotals().length; index++) {
      if (getSlack(index, minCount) < 0) {
        return Optional.empty();
      }
    }
    return Optional.of(FrequentSet.select(counts, threshold));
  }

  /** Returns the largest steps whose errors take at most half of each count's slack. */
  DriftSteps selectSteps(List<Threshold> thresholds) {
    byte[] shifts = new byte[counts.getTotals().length];
    Arrays.fill(shifts, Byte.MAX_VALUE);
    int excessShift = Byte.MAX_VALUE;
    for (Threshold threshold : thresholds) {
      long minCount = getMinCount(threshold);
      long band = (long) (EXACT_BAND * minCount);
      excessShift = Math.min(excessShift, selectShift(getUntrackedSlack(minCount)));
      for (int index = 0; index < shifts.length; index++) {
        shifts[index] =
            (byte) Math.min(shifts[index], selectShift(getSlack(index, minCount) - band));
      }
    }
    return new DriftSteps(shifts, excessShift);
  }

  private int selectShift(long slack) {
    long maxStep = Math.max(0, slack) / (2L * Math.max(1, counts.getCut().length)) + 1;
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(maxStep);
  }

  private long getMinCount(Threshold threshold) {
    return threshold.getMinCount(counts.getBasketCount());
  }

  /**
   * Returns how far the itemset's true total can certainly move without crossing {@code minCount}.
   */
  private long getSlack(int index, long minCount) {
    long total = counts.getTotals()[index];
    return Math.max(total - minCount, minCount - 1 - total)
        - getMaxError(steps.getCountStep(index));
  }

  private long getUntrackedSlack(long minCount) {
    return minCount - 1 - counts.getUntrackedBound() - getMaxError(steps.getExcessStep());
  }

  private long getMaxError(long step) {
    return movedSiteCount * (step - 1);
  }
}
