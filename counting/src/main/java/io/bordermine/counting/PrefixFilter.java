package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Limits the projection of each rank to the baskets that meet one of its <em>conditions</em>. A
 * condition has the highest ranks of an itemset, so it holds for every superset.
 */
final class PrefixFilter {
  /** Above this, testing the conditions costs more than projecting all baskets. */
  static final int MAX_CONDITION_COUNT = 8000;

  static final int CONDITION_LENGTH = 4;

  /**
   * Four descending ranks for each condition, which may repeat the last. Conditions with the same
   * first rank are adjacent.
   */
  final int[] conditions;

  /** The ranks that occur in a condition. */
  final Extensions items = new Extensions();

  /** Accepts the supersets of the itemsets with {@code keys} that have the same highest rank. */
  PrefixFilter(Plan plan, long[] keys) {
    conditions =
        Arrays.stream(keys)
            .mapToObj(key -> listHighestRanks(plan, key))
            .sorted(Comparator.comparingInt(ranks -> ranks[0]))
            .flatMapToInt(Arrays::stream)
            .toArray();
    Arrays.stream(conditions)
        .sorted()
        .distinct()
        .forEach(rank -> items.add(rank, Extensions.NOT_VISITED));
  }

  private static int[] listHighestRanks(Plan plan, long key) {
    int[] ranks = new int[CONDITION_LENGTH];
    Arrays.fill(ranks, Plan.getKeyItem(key) + 1);
    for (int node = Plan.getKeyParent(key); node != Plan.ROOT; node = plan.getParent(node)) {
      System.arraycopy(ranks, 0, ranks, 1, CONDITION_LENGTH - 1);
      ranks[0] = plan.getItem(node) + 1;
    }
    return ranks;
  }
}
