package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.Cut;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** An immutable copy of what a tier knows at its cut. It serves every threshold. */
public final class TierSnapshot {
  /** The absent sites' widths count for at most this fraction of {@code minCount}. */
  private static final double ALLOWANCE = 0.1;

  final long[] lowerBounds;
  final long[] upperBounds;
  final long[] estimates;
  final AtomicReference<Approximation.@Nullable SharedIntervals> sharedIntervals =
      new AtomicReference<>();
  private final TierLayout layout;
  private final CountSnapshot counts;
  private final long untrackedBound;
  private final long pollableBound;
  private long uncertainBound;

  public TierSnapshot(CountSums sums, TierLayout layout) {
    this.layout = layout;
    long[] totals = Arrays.copyOf(sums.totals, layout.plan().size());
    // Only some sites have counted these, so they stay under the untracked bound.
    Arrays.fill(totals, layout.settled().size(), totals.length, -1);
    lowerBounds = layout.absent().addLowerBounds(totals);
    upperBounds = layout.absent().addUpperBounds(totals);
    estimates =
        hideItemsOutsideSpace(layout.absent().affectsTotals() ? estimateCounts(totals) : totals);
    counts =
        new CountSnapshot(
            layout.plan(), estimates, lowerBounds, upperBounds, layout.absent().getFirstIndex());
    untrackedBound = CandidateSearch.createSound(sums, layout, upperBounds).computeBound();
    pollableBound =
        layout.absent().getBasketCount() == 0
            ? untrackedBound
            : CandidateSearch.createWithoutWidths(sums, layout, lowerBounds).computeBound();
  }

  /** Widens {@code rounded}, whose totals have the given errors. */
  public TierSnapshot(TierSnapshot rounded, IntToLongFunction maxErrors, long untrackedBound) {
    layout = rounded.layout;
    estimates = rounded.estimates.clone();
    lowerBounds = new long[estimates.length];
    upperBounds = new long[estimates.length];
    for (int index = 1; index < layout.settled().size(); index++) {
      long error = maxErrors.applyAsLong(index);
      lowerBounds[index] = Math.max(0, rounded.lowerBounds[index] - error);
      upperBounds[index] = Math.min(layout.basketCount(), rounded.upperBounds[index] + error);
      estimates[index] = Math.clamp(estimates[index], lowerBounds[index], upperBounds[index]);
    }
    counts = new CountSnapshot(layout.plan(), estimates, lowerBounds, upperBounds);
    this.untrackedBound = untrackedBound;
    pollableBound = untrackedBound;
    uncertainBound = layout.basketCount();
  }

  /** Returns what is known before any site has counted. */
  public static TierSnapshot createEmpty(SearchSpace space) {
    return new TierSnapshot(
        new CountSums(1),
        new TierLayout(
            Plan.EMPTY,
            PlanVersion.EMPTY,
            space,
            Cut.EMPTY,
            0,
            0,
            0,
            new AbsentBounds(Plan.EMPTY, PlanVersion.EMPTY, 1)));
  }

  /** Assumes that the absent sites resemble the others. It may overwrite {@code totals}. */
  @SuppressWarnings("ReferenceEquality") // The bounds may share the array.
  private long[] estimateCounts(long[] totals) {
    double scale =
        (double) layout.basketCount()
            / Math.max(1, layout.basketCount() - layout.absent().getBasketCount());
    long[] scaled = lowerBounds == totals ? totals.clone() : totals;
    for (int index = layout.absent().getFirstIndex(); index < layout.settled().size(); index++) {
      scaled[index] =
          Math.clamp(Math.round(scale * totals[index]), lowerBounds[index], upperBounds[index]);
      if (lowerBounds[index] < upperBounds[index]) {
        uncertainBound = Math.max(uncertainBound, upperBounds[index]);
      }
    }
    return scaled;
  }

  /**
   * The first required item stands for all of them. With them, an item may exceed the maximum
   * length.
   */
  private long[] hideItemsOutsideSpace(long[] values) {
    List<String> required = layout.space().scope().requiredItems();
    if (required.isEmpty()) {
      return values;
    }
    long[] visible = values.clone();
    List<String> names = layout.plan().getItemNames();
    for (int item = 0; item < names.size(); item++) {
      int rank = required.indexOf(names.get(item));
      if (rank > 0 || required.size() + (rank == 0 ? 0 : 1) > layout.space().maxLength()) {
        visible[layout.plan().findChild(Plan.ROOT, item)] = -1;
      }
    }
    return visible;
  }

  public TierLayout getLayout() {
    return layout;
  }

  public CountSnapshot getCounts() {
    return counts;
  }

  public long getLowerBound(int index) {
    return lowerBounds[index];
  }

  /**
   * Returns the number of itemsets, the empty one included, that certainly reach {@code minCount}.
   */
  long countProvenItemsets(long minCount) {
    return Arrays.stream(lowerBounds).filter(bound -> bound >= minCount).count();
  }

  public long getUpperBound(int index) {
    return upperBounds[index];
  }

  /** Returns a count that no itemset outside the settled version exceeds. */
  public long getUntrackedBound() {
    return untrackedBound;
  }

  /** Returns the untracked bound without the absent sites' widths. Growth can lower it. */
  public long getPollableBound() {
    return pollableBound;
  }

  /** Returns whether every itemset that may reach {@code minCount} has an exact count. */
  public boolean isExact(long minCount) {
    return Math.max(untrackedBound, uncertainBound) < minCount;
  }

  /** Returns whether the reachable sites have more to count for {@code minCount} at a later cut. */
  public boolean needsGrowth(long minCount, CutChanges widening) {
    return layout.settled().isEmpty()
        ? untrackedBound + widening.inserted() >= minCount
        : pollableBound + getAllowedWidth(minCount, widening) >= minCount;
  }

  /**
   * Returns by how much polls must go below {@code minCount} to cover what absent sites may add.
   */
  public long getAllowedWidth(long minCount, CutChanges widening) {
    return Math.min(
        computeAllowance(minCount), untrackedBound - pollableBound + widening.inserted());
  }

  public static long computeAllowance(long minCount) {
    return (long) (ALLOWANCE * minCount);
  }
}
