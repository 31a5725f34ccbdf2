package io.bordermine.coordinator.engine.monitor;

import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.DriftSteps;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A tier's counts at a later cut. Each of {@code movedSiteCount} sites has rounded its share of
 * each value by less than one step.
 */
record DriftEstimate(TierSnapshot snapshot, DriftSteps steps, int movedSiteCount) {
  /**
   * Itemsets within this fraction of a threshold get the step 1. A wider band costs bytes in each
   * summary, and a narrower one needs new steps more often.
   */
  private static final double EXACT_BAND = 0.004;

  static DriftEstimate ofExactCounts(TierSnapshot snapshot) {
    return new DriftEstimate(snapshot, new DriftSteps(new byte[0], 0), 0);
  }

  /** Returns whether an untracked itemset may reach {@code threshold}, whatever the steps are. */
  boolean mayOmitFrequentItemsets(Threshold threshold) {
    return snapshot.getUntrackedBound() >= getMinCount(threshold);
  }

  /** Returns the frequent set, unless the interval of some count contains the threshold. */
  Optional<FrequentSet> proveSet(Threshold threshold) {
    long minCount = getMinCount(threshold);
    return getUntrackedSlack(minCount) >= 0
            && IntStream.range(1, getPlanSize()).allMatch(index -> getSlack(index, minCount) >= 0)
        ? Optional.of(FrequentSet.select(snapshot, threshold))
        : Optional.empty();
  }

  /** Returns intervals that hold, given the thresholds whose sets {@link #proveSet} has proved. */
  Optional<TierSnapshot> boundCounts(Set<Threshold> provenThresholds) {
    if (movedSiteCount == 0 || snapshot.getLayout().hasAbsentBaskets()) {
      return Optional.empty();
    }
    return provenThresholds.stream()
        .map(this::getMinCount)
        .min(Comparator.naturalOrder())
        .map(minCount ->
            new TierSnapshot(
                snapshot, index -> getMaxError(steps.getCountStep(index)), minCount - 1));
  }

  /** Returns the largest steps whose errors take at most half of each count's slack. */
  DriftSteps selectSteps(List<Threshold> thresholds) {
    byte[] shifts = new byte[getPlanSize()];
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

  private int getPlanSize() {
    return snapshot.getLayout().settled().size();
  }

  private int selectShift(long slack) {
    long maxStep =
        Math.max(0, slack) / (2L * Math.max(1, snapshot.getLayout().cut().positions().size())) + 1;
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(maxStep);
  }

  private long getMinCount(Threshold threshold) {
    return threshold.getMinCount(snapshot.getLayout().basketCount());
  }

  /**
   * Returns how far the itemset's true total can certainly move without crossing {@code minCount}.
   */
  private long getSlack(int index, long minCount) {
    return Math.max(
            snapshot.getLowerBound(index) - minCount, minCount - 1 - snapshot.getUpperBound(index))
        - getMaxError(steps.getCountStep(index));
  }

  private long getUntrackedSlack(long minCount) {
    return minCount - 1 - snapshot.getUntrackedBound() - getMaxError(steps.getExcessStep());
  }

  private long getMaxError(long step) {
    return movedSiteCount * (step - 1);
  }
}
