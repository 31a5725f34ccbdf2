package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Sound bounds at a cut that is later than the counted one. */
final class Approximation {
  private final TierCounts counts;
  private final Widening widening;
  private final long basketCount;

  /** The baskets inserted and expired since the counted cut. */
  record Widening(long inserted, long expired) {}

  Approximation(TierCounts counts, Widening widening) {
    this.counts = counts;
    this.widening = widening;
    this.basketCount = counts.getBasketCount() + widening.inserted() - widening.expired();
  }

  /** Lists the tracked itemsets, with their totals scaled to the new basket count as estimates. */
  TierSnapshot.Result listTracked(long minCount) {
    return listItemsets(
        counts.getSharedPlan(),
        IntStream.range(0, counts.getPlan().size()).toArray(),
        new float[0],
        minCount);
  }

  /** Lists predicted itemsets. Those that are not tracked have only the untracked bound. */
  TierSnapshot.Result listPredicted(Prediction prediction, long minCount) {
    return listItemsets(
        prediction.plan(),
        findTrackedIndexes(prediction.plan().getPlan()),
        prediction.supports(),
        minCount);
  }

  private TierSnapshot.Result listItemsets(
      SharedPlan listed, int[] trackedIndexes, float[] predictedSupports, long minCount) {
    long[] totals = counts.getTotals();
    long untrackedBound = widenUpward(counts.getUntrackedBound());
    double growth = (double) basketCount / Math.max(1, counts.getBasketCount());
    long[] estimates = new long[trackedIndexes.length];
    boolean[] isListed = new boolean[totals.length];
    for (int index = 1; index < estimates.length; index++) {
      int tracked = trackedIndexes[index];
      if (tracked == Plan.ABSENT) {
        estimates[index] =
            Math.min(untrackedBound, Math.round((double) predictedSupports[index] * basketCount));
      } else {
        estimates[index] =
            Math.clamp(
                Math.round(totals[tracked] * growth),
                widenDownward(totals[tracked]),
                widenUpward(totals[tracked]));
        isListed[tracked] = estimates[index] >= minCount;
      }
    }
    long unlistedBound = untrackedBound;
    for (int index = 1; index < totals.length; index++) {
      unlistedBound = Math.max(unlistedBound, isListed[index] ? 0 : widenUpward(totals[index]));
    }
    long[] lower = new long[estimates.length];
    long[] upper = new long[estimates.length];
    for (int index = 1; index < estimates.length; index++) {
      int tracked = trackedIndexes[index];
      lower[index] = tracked == Plan.ABSENT ? 0 : widenDownward(totals[tracked]);
      upper[index] = tracked == Plan.ABSENT ? untrackedBound : widenUpward(totals[tracked]);
    }
    var snapshot = new CountSnapshot(listed.getPlan(), estimates, lower, upper);
    return new TierSnapshot.Result(
        new ItemsetListing(snapshot, minCount, new int[0], false), unlistedBound);
  }

  private long widenDownward(long count) {
    return Math.max(0, count - widening.expired());
  }

  private long widenUpward(long count) {
    return Math.min(basketCount, count + widening.inserted());
  }

  /** Returns the index in the counted plan of each itemset of {@code other}. */
  private int[] findTrackedIndexes(Plan other) {
    Plan tracked = counts.getPlan();
    Map<String, Integer> idsByName = new HashMap<>();
    tracked.getItemNames().forEach(name -> idsByName.put(name, idsByName.size()));
    int[] ids =
        other.getItemNames().stream()
            .mapToInt(name -> idsByName.getOrDefault(name, Plan.ABSENT))
            .toArray();
    int[] indexes = new int[other.size()];
    for (int index = 1; index < indexes.length; index++) {
      indexes[index] =
          findSuperset(tracked, indexes[other.getParent(index)], ids[other.getItem(index)]);
    }
    return indexes;
  }

  private static int findSuperset(Plan plan, int index, int addedItem) {
    if (index == Plan.ABSENT || addedItem == Plan.ABSENT) {
      return Plan.ABSENT;
    }
    if (addedItem < plan.getItem(index)) {
      return plan.findChild(index, addedItem);
    }
    return findSuperset(
        plan, findSuperset(plan, plan.getParent(index), addedItem), plan.getItem(index));
  }
}
