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

  final AtomicReference<Approximation.@Nullable SharedIntervals> sharedIntervals =
      new AtomicReference<>();
  private final TierLayout layout;
  private final CountSnapshot counts;
  private final long untrackedBound;
  private final long pollableBound;
  private final long deferredIncrease;
  private long uncertainBound;

  public TierSnapshot(CountSums sums, TierLayout layout) {
    this(sums, layout, 0);
  }

  /** No candidate's excess exceeds its value in {@code sums} by more than {@code increase}. */
  public TierSnapshot(CountSums sums, TierLayout layout, long increase) {
    this.layout = layout;
    deferredIncrease = increase;
    counts = copyCounts(sums);
    untrackedBound = CandidateSearch.createSound(sums, this).computeBound() + increase;
    pollableBound =
        layout.hasAbsentBaskets()
            ? CandidateSearch.createWithoutWidths(sums, this).computeBound() + increase
            : untrackedBound;
  }

  /** Widens {@code rounded}, whose totals have the given errors. */
  public TierSnapshot(TierSnapshot rounded, IntToLongFunction maxErrors, long untrackedBound) {
    layout = rounded.layout;
    deferredIncrease = 0;
    long[] estimates = rounded.counts.getColumns().getFirst().clone();
    long[] lowerBounds = new long[estimates.length];
    long[] upperBounds = new long[estimates.length];
    for (int index = 1; index < layout.settled().size(); index++) {
      long error = maxErrors.applyAsLong(index);
      lowerBounds[index] = Math.max(0, rounded.getLowerBound(index) - error);
      upperBounds[index] = Math.min(layout.basketCount(), rounded.getUpperBound(index) + error);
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
            new AbsentBounds(Plan.EMPTY, PlanVersion.EMPTY, 1),
            List.of(),
            List.of()));
  }

  /** Only the itemsets that were added after a site had left need more than their totals. */
  private CountSnapshot copyCounts(CountSums sums) {
    long[] values = sums.totals.toArray(layout.plan().size());
    // Only some sites have counted these, so they stay under the untracked bound.
    Arrays.fill(values, layout.settled().size(), values.length, -1);
    boolean hidesItems = !layout.space().scope().requiredItems().isEmpty();
    int firstBoundedIndex = layout.absent().findFirstBoundedIndex(values.length);
    int start = hidesItems ? 0 : firstBoundedIndex;
    long[] lowerBounds = layout.absent().addLowerBounds(values, start);
    long[] upperBounds = layout.absent().addUpperBounds(values, start);
    // The estimates assume that the absent sites resemble the others.
    double scale =
        (double) layout.basketCount()
            / Math.max(1, layout.basketCount() - layout.absent().getBasketCount());
    for (int index = firstBoundedIndex; index < layout.settled().size(); index++) {
      long lower = lowerBounds[index - start];
      long upper = upperBounds[index - start];
      values[index] = Math.clamp(Math.round(scale * values[index]), lower, upper);
      uncertainBound = Math.max(uncertainBound, lower < upper ? upper : 0);
    }
    if (hidesItems) {
      hideItemsOutsideSpace(values);
    }
    return new CountSnapshot(layout.plan(), values, lowerBounds, upperBounds, start);
  }

  /**
   * The first required item stands for all of them. With them, an item may exceed the maximum
   * length.
   */
  private void hideItemsOutsideSpace(long[] estimates) {
    List<String> required = layout.space().scope().requiredItems();

    List<String> names = layout.plan().getItemNames();
    for (int item = 0; item < names.size(); item++) {
      int rank = required.indexOf(names.get(item));
      if (rank > 0 || required.size() + (rank == 0 ? 0 : 1) > layout.space().maxLength()) {
        estimates[layout.plan().findChild(Plan.ROOT, item)] = -1;
      }
    }
  }

  public TierLayout getLayout() {
    return layout;
  }

  public CountSnapshot getCounts() {
    return counts;
  }

  public long getLowerBound(int index) {
    return counts.getLowerBound(index);
  }

  /**
   * Returns the number of itemsets, the empty one included, that certainly reach {@code minCount}.
   */
  long countProvenItemsets(long minCount) {
    long count = 0;
    for (int index = 0; index < layout.settled().size(); index++) {
      count += (minCount - 1 - getLowerBound(index)) >>> 63;
    }
    return count;
  }

  public long getUpperBound(int index) {
    return counts.getUpperBound(index);
  }

  /** Returns a count that no itemset outside the settled version exceeds. */
  public long getUntrackedBound() {
    return untrackedBound;
  }

  /** Returns the untracked bound without the absent sites' widths. Growth can lower it. */
  public long getPollableBound() {
    return pollableBound;
  }

  /** Returns the part of both bounds that ends by itself, once the deferred excesses are added. */
  public long getDeferredIncrease() {
    return deferredIncrease;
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
   * Returns by how much polls must go below {@code minCount} to cover what absent sites may add. It
   * is capped, so only {@link #getUntrackedBound} proves that no itemset is missing.
   */
  public long getAllowedWidth(long minCount, CutChanges widening) {
    return Math.min(
        computeAllowance(minCount), untrackedBound - pollableBound + widening.inserted());
  }

  public static long computeAllowance(long minCount) {
    return (long) (ALLOWANCE * minCount);
  }
}
