package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/** The content of an approximate answer: intervals at a cut, and the itemsets that it lists. */
public final class Approximation {
  /**
   * Below this change of the basket count, estimates are not scaled, so that answers share rows.
   */
  private static final double MIN_SCALED_CHANGE = 0.002;

  private final Plan plan;
  private final long[] estimates;
  private final long[] lowerBounds;
  private final long[] upperBounds;
  private final CutChanges widening;

  /** No count at the cut is higher. */
  private final long maxCount;

  private final long minCount;
  private final BitSet listed = new BitSet();
  private final IntArrayList extraIndexes = new IntArrayList();
  private final CountSnapshot counts;
  private long unlistedBound;

  private Approximation(
      Plan plan,
      long[][] columns,
      CountSnapshot counts,
      CutChanges widening,
      long maxCount,
      long minCount) {
    this.plan = plan;
    this.estimates = columns[0];
    this.lowerBounds = columns[1];
    this.upperBounds = columns[2];
    this.counts = counts;
    this.widening = widening;
    this.maxCount = maxCount;
    this.minCount = minCount;
  }

  /**
   * Widens {@code snapshot} to a later cut.
   *
   * @param predictedSupports by plan index, for the itemsets of a step in progress; may be empty
   */
  public static Approximation create(
      TierSnapshot snapshot, CutChanges widening, long minCount, float[] predictedSupports) {
    TierLayout layout = snapshot.getLayout();
    long basketCount = widening.adjustBasketCount(layout.basketCount(), layout.space().scope());
    long maxCount =
        layout.space().scope().limitsDates() ? basketCount + widening.inserted() : basketCount;

    Approximation result =
        new Approximation(
            layout.plan(),
            new long[][] {snapshot.estimates, snapshot.lowerBounds, snapshot.upperBounds},
            snapshot.getCounts(),
            widening,
            maxCount,
            minCount);
    long untrackedBound = Math.min(maxCount, snapshot.getUntrackedBound() + widening.inserted());
    double growth = (double) basketCount / Math.max(1, layout.basketCount());
    int predictedEnd = Math.min(predictedSupports.length, layout.plan().size());
    if (Math.abs(growth - 1) > MIN_SCALED_CHANGE || predictedEnd > layout.settled().size()) {
      result = result.copyIntervals();
      for (int index = 1; index < layout.settled().size(); index++) {
        if (snapshot.estimates[index] >= 0) {
          result.setInterval(
              index,
              Math.round(growth * snapshot.estimates[index]),
              result.lowerBounds[index],
              result.upperBounds[index]);
        }
      }
      for (int index = layout.settled().size(); index < predictedEnd; index++) {
        result.setInterval(
            index, Math.round((double) predictedSupports[index] * basketCount), 0, untrackedBound);
      }
    }
    result.listItemsets(untrackedBound, new BitSet());
    return result;
  }

  private Approximation copyIntervals() {
    long[][] columns = new long[3][plan.size()];
    Arrays.setAll(columns[0], this::getEstimate);
    Arrays.setAll(columns[1], this::getLowerBound);
    Arrays.setAll(columns[2], this::getUpperBound);
    return new Approximation(
        plan,
        columns,
        new CountSnapshot(plan, columns[0], columns[1], columns[2]),
        CutChanges.NONE,
        maxCount,
        minCount);
  }

  private void setInterval(int index, long estimate, long lower, long upper) {
    estimates[index] = Math.clamp(estimate, lower, upper);
    lowerBounds[index] = lower;
    upperBounds[index] = upper;
  }

  private long getEstimate(int index) {
    return Math.min(maxCount, estimates[index]);
  }

  private long getLowerBound(int index) {
    return Math.max(0, lowerBounds[index] - widening.expired());
  }

  private long getUpperBound(int index) {
    return Math.min(maxCount, upperBounds[index] + widening.inserted());
  }

  /**
   * Lists by estimate, by upper bound within the allowance, and each of {@code retained} that may
   * be frequent.
   */
  private void listItemsets(long untrackedBound, BitSet retained) {
    long minLowerBound = minCount - TierSnapshot.computeAllowance(minCount);
    unlistedBound = untrackedBound;
    for (int index = 1; index < plan.size(); index++) {
      long upper = estimates[index] < 0 ? 0 : getUpperBound(index);
      if (upper >= minCount && getEstimate(index) >= minCount) {
        listed.set(index);
      } else if (upper >= minCount
          && (getLowerBound(index) >= minLowerBound || retained.get(index))) {
        listed.set(index);
        extraIndexes.add(index);
      } else {
        unlistedBound = Math.max(unlistedBound, upper);
      }
    }
  }

  /**
   * Returns the intersection with the stream's previous answer at the same cut, because a
   * recomputed bound can be weaker. It is empty if this plan lacks an itemset that must stay
   * listed.
   */
  public Optional<Approximation> intersect(Approximation previous) {
    if (previous.counts.equals(counts) && previous.widening.equals(widening)) {
      return Optional.of(previous);
    }
    int[] indexes = PlanMapping.mapIndexes(previous.plan, plan);
    Approximation result = copyIntervals();
    BitSet retained = new BitSet();
    long untrackedBound = Math.min(unlistedBound, previous.unlistedBound);
    for (int source : previous.listed.stream().toArray()) {
      int index = indexes[source];
      boolean known = index != Plan.ABSENT && estimates[index] >= 0;
      long upper =
          Math.min(previous.getUpperBound(source), known ? getUpperBound(index) : unlistedBound);
      if (index != Plan.ABSENT) {
        retained.set(index);
        result.setInterval(
            index,
            known ? getEstimate(index) : previous.getEstimate(source),
            Math.max(previous.getLowerBound(source), getLowerBound(index)),
            upper);
      } else if (upper < minCount) {
        untrackedBound = Math.max(untrackedBound, upper);
      } else {
        return Optional.empty();
      }
    }
    for (int index = 1; index < plan.size(); index++) {
      if (!retained.get(index) && estimates[index] >= 0) {
        result.setInterval(
            index,
            getEstimate(index),
            getLowerBound(index),
            Math.min(getUpperBound(index), previous.unlistedBound));
      }
    }
    result.listItemsets(untrackedBound, retained);
    return Optional.of(result);
  }

  public ItemsetListing getListing() {
    return new ItemsetListing(counts, minCount, extraIndexes.toIntArray(), false)
        .widen(widening.expired(), widening.inserted(), maxCount);
  }

  public long getUnlistedBound() {
    return unlistedBound;
  }
}
