package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides the steps of one expansion. A step polls the candidates whose summed caps reach the floor
 * count, and expands most of them at once, so that a level costs one round trip instead of two.
 */
final class ExpansionPlanner {
  /** The margin below the threshold may always hold this many itemsets. */
  private static final int MIN_MARGIN_BUDGET = 150_000;

  private static final double NARROW_TARGET_FACTOR = 1.1;

  private final TierCounts counts;
  private final long minCount;
  private final EngineSettings settings;

  /** The itemsets below {@code minCount} that a growing tier already holds for other queries. */
  private final int retainedCount;

  private Floor floor;
  private int chunkSize = 1_000_000;
  private double targetFactor = 1;

  /**
   * Plans the growth of {@code counts} until they are exact at the floor, or at least at {@code
   * minCount}.
   */
  ExpansionPlanner(TierCounts counts, Floor floor, long minCount, EngineSettings settings) {
    this.counts = counts;
    this.floor = floor;
    this.minCount = minCount;
    this.settings = settings;
    this.retainedCount = counts.countFrequent(getTargetCount()) - counts.countFrequent(minCount);
  }

  Floor getFloor() {
    return floor;
  }

  /** Returns the next step, or nothing when the expansion is complete. */
  Optional<PlanDelta> planStep() {
    if (counts.getPlan().getVersion() == Plan.EMPTY.getVersion()) {
      return Optional.of(
          new PlanDelta(settings.alpha() * floor.support(), List.of(), new long[0], new int[0]));
    }
    SparseVector excesses = counts.selectExcesses(getTargetCount() - counts.getQuotaSum());
    // An excess never exceeds its count, so a candidate whose excesses reach minCount is frequent.
    long frequentCount = counts.countFrequent(minCount) + countAtLeast(excesses, minCount);
    if (isMarginTooLarge(excesses)) {
      floor = Floor.at(minCount, counts.getBasketCount());
    }
    long pollExcess = getTargetCount() - counts.getQuotaSum();
    if (frequentCount > settings.maxResultItemsets()
        || chunkSize == 0
        || counts.getPlan().size() + countAtLeast(excesses, pollExcess)
            > settings.maxTrackedItemsets()) {
      throw ResultLimit.createError(List.of(counts), minCount, settings);
    }
    List<String> items =
        counts.getItemExcesses().entrySet().stream()
            .filter(entry -> entry.getValue() >= pollExcess)
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .map(Map.Entry::getKey)
            .toList();
    long[] keys =
        IntStream.range(0, excesses.size())
            .filter(offset -> excesses.values()[offset] >= pollExcess)
            .mapToLong(offset -> excesses.keys()[offset])
            .toArray();
    int[] expanded = selectExpansions(items.size(), keys);

    return items.isEmpty() && keys.length == 0 && expanded.length == 0
        ? Optional.empty()
        : Optional.of(new PlanDelta(counts.getPlan().getQuotaSupport(), items, keys, expanded));
  }

  /** Makes the next step smaller than one that a site has refused. */
  void shrinkChunk(PlanDelta refused) {
    chunkSize = refused.expandedIndexes().length / 2;
  }

  /** Leaves the many itemsets just above the floor to background growth. */
  void narrowMargin() {
    targetFactor = NARROW_TARGET_FACTOR;
  }

  /**
   * Leaves the whole margin to background growth. A bulk load moves itemsets of all items into it,
   * and polling those would cost far more than the few that a query needs.
   */
  void omitMargin() {
    targetFactor =
        (double) floor.getMaintainedCount(counts.getBasketCount())
            / floor.getCount(counts.getBasketCount());
  }

  private long getTargetCount() {
    return Math.min(minCount, floor.scaleCount(targetFactor, counts.getBasketCount()));
  }

  /** On dense data a small margin can hold far more itemsets than the result itself. */
  private boolean isMarginTooLarge(SparseVector excesses) {
    long required = predictSize(excesses, minCount) + retainedCount;
    long withMargin = predictSize(excesses, getTargetCount());
    return getTargetCount() < minCount
        && (withMargin - required > Math.max(MIN_MARGIN_BUDGET, required)
            || withMargin > settings.maxTrackedItemsets() / 4);
  }

  private long predictSize(SparseVector excesses, long count) {
    return counts.countFrequent(count) + countAtLeast(excesses, count - counts.getQuotaSum());
  }

  private static long countAtLeast(SparseVector vector, long minValue) {
    return Arrays.stream(vector.values()).filter(value -> value >= minValue).count();
  }

  private int[] selectExpansions(int itemCount, long[] keys) {
    Plan plan = counts.getPlan();
    long[] totals = counts.getTotals();
    long targetCount = getTargetCount();
    int firstKeyIndex = plan.size() + itemCount;
    IntPredicate isSelected =
        index -> {
          if (index < firstKeyIndex) {
            return index >= plan.size()
                || (totals[index] >= targetCount && !plan.isExpanded(index));
          }
          // Both sides of the join must be frequent in the whole chain. Otherwise one
          // site's bulk order could keep the expansion going through all of its subsets.
          int parent = Plan.getKeyParent(keys[index - firstKeyIndex]);
          int sibling =
              plan.findChild(plan.getParent(parent), Plan.getKeyItem(keys[index - firstKeyIndex]));
          return Math.min(totals[parent], totals[sibling]) >= targetCount;
        };
    return IntStream.range(1, firstKeyIndex + keys.length)
        .filter(isSelected)
        .limit(chunkSize)
        .toArray();
  }
}
