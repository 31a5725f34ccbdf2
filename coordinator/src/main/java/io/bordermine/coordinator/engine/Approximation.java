package io.bordermine.coordinator.engine;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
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
        _ -> 0,
        minCount);
  }

  /** Lists predicted itemsets. Those that are not tracked have only the untracked bound. */
  TierSnapshot.Result listPredicted(Prediction prediction, long minCount) {
    return listItemsets(
        prediction.plan(),
        findTrackedIndexes(prediction.plan().getPlan()),
        index -> Math.round((double) prediction.supports()[index] * basketCount),
        minCount);
  }

  private TierSnapshot.Result listItemsets(
      SharedPlan listed, int[] trackedIndexes, IntToLongFunction estimateUntracked, long minCount) {
    long[] totals = counts.getTotals();
    long untrackedBound = counts.getUntrackedBound();
    double growth = (double) basketCount / Math.max(1, counts.getBasketCount());
    IntToLongFunction lower =
        index ->
            trackedIndexes[index] == Plan.ABSENT
                ? 0
                : Math.max(0, totals[trackedIndexes[index]] - widening.expired());
    IntToLongFunction upper =
        index ->
            widenUpward(
                trackedIndexes[index] == Plan.ABSENT
                    ? untrackedBound
                    : totals[trackedIndexes[index]]);
    long[] estimates = new long[trackedIndexes.length];
    for (int index = 1; index < estimates.length; index++) {
      long estimate =
          trackedIndexes[index] == Plan.ABSENT
              ? estimateUntracked.applyAsLong(index)
              : Math.round(totals[trackedIndexes[index]] * growth);
      estimates[index] = Math.clamp(estimate, lower.applyAsLong(index), upper.applyAsLong(index));
    }
    int[] rows = PlanItemsets.selectRows(estimates, minCount);
    BitSet listedIndexes = new BitSet(totals.length);
    Arrays.stream(rows)
        .map(index -> trackedIndexes[index])
        .filter(index -> index != Plan.ABSENT)
        .forEach(listedIndexes::set);
    long unlistedBound = untrackedBound;
    for (int index = listedIndexes.nextClearBit(1);
        index < totals.length;
        index = listedIndexes.nextClearBit(index + 1)) {
      unlistedBound = Math.max(unlistedBound, totals[index]);
    }
    ItemsetTable.Bounds bounds =
        new ItemsetTable.Bounds(
            PlanItemsets.mapRows(rows, lower), PlanItemsets.mapRows(rows, upper));
    return new TierSnapshot.Result(
        listed.getItemsets().createTable(rows, estimates, bounds), widenUpward(unlistedBound));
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
