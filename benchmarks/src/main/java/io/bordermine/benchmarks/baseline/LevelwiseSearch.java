package io.bordermine.benchmarks.baseline;

import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.oracle.Itemset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The Apriori loop of both baselines. Its candidates are the frequent itemsets and their border.
 */
final class LevelwiseSearch {
  private LevelwiseSearch() {}

  /** {@code countLevel} returns the total of each candidate, or less if it is not frequent. */
  static Map<Itemset, Long> findFrequentItemsets(
      long minCount, Function<List<Itemset>, long[]> countLevel) {
    Map<Itemset, Long> frequent = new HashMap<>();
    List<Itemset> candidates =
        IntStream.rangeClosed(1, Chain.MAX_ITEM_CODE).mapToObj(Itemset::new).toList();
    while (!candidates.isEmpty()) {
      long[] totals = countLevel.apply(candidates);
      Map<Itemset, Long> level = new HashMap<>();
      for (int index = 0; index < totals.length; index++) {
        if (totals[index] >= minCount) {
          level.put(candidates.get(index), totals[index]);
        }
      }
      frequent.putAll(level);
      candidates = generateCandidates(level, frequent);
    }
    return frequent;
  }

  /** Candidates follow item popularity, as a plan does, so that their counts compress as well. */
  private static List<Itemset> generateCandidates(
      Map<Itemset, Long> level, Map<Itemset, Long> frequent) {
    int[] items =
        sortByCount(frequent).stream()
            .filter(itemset -> itemset.size() == 1)
            .mapToInt(itemset -> itemset.items()[0])
            .toArray();
    List<Itemset> candidates = new ArrayList<>();
    for (Itemset prefix : sortByCount(level)) {
      // Adding only items that precede the prefix's most popular one generates each candidate once.
      for (int rank = 0; Arrays.binarySearch(prefix.items(), items[rank]) < 0; rank++) {
        Itemset candidate = prefix.addItem(items[rank]);
        if (candidate.streamSubsets().allMatch(level::containsKey)) {
          candidates.add(candidate);
        }
      }
    }
    return candidates;
  }

  private static List<Itemset> sortByCount(Map<Itemset, Long> counts) {
    return counts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
