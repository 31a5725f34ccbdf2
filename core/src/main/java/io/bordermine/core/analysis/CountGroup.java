package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import java.util.Arrays;
import java.util.List;

/**
 * The counts of some itemsets in one group of baskets.
 *
 * @param key see {@link io.bordermine.core.plan.Grouping}
 */
public record CountGroup(String key, CountInterval basketCount, List<CountInterval> counts) {
  /** Takes the count of each itemset, followed by the number of baskets. */
  public static CountGroup ofExact(String key, long[] counts) {
    List<CountInterval> intervals = Arrays.stream(counts).mapToObj(CountInterval::ofCount).toList();
    return new CountGroup(key, intervals.getLast(), intervals.subList(0, counts.length - 1));
  }
}
