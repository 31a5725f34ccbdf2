package io.bordermine.counting;

import io.bordermine.core.BordermineException;
import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import java.util.List;

/** Finds the frequent itemsets of local baskets. */
public final class ItemsetMiner {
  private ItemsetMiner() {}

  /**
   * Returns all itemsets with a count of at least {@code minCount}.
   *
   * @throws BordermineException {@code RESULT_TOO_LARGE} for more than {@code maxItemsets}
   */
  public static ItemsetTree mine(
      List<Segment> segments,
      ItemDictionary dictionary,
      long minCount,
      long maxItemsets,
      ScanContext context) {
    return mine(segments, dictionary, minCount, Integer.MAX_VALUE, maxItemsets, context);
  }

  /** Returns the frequent itemsets of at most {@code maxLength} items. */
  public static ItemsetTree mine(
      List<Segment> segments,
      ItemDictionary dictionary,
      long minCount,
      int maxLength,
      long maxItemsets,
      ScanContext context) {
    if (minCount < 1) {
      throw new IllegalArgumentException("minCount must be at least 1, but is " + minCount);
    }
    OutputLimit limit = OutputLimit.forItemsets("frequent", minCount, maxItemsets);
    Scan scan = new Scan(segments, dictionary, context);
    int[] itemCounts = scan.countItems();
    int[] codes = rankItems(itemCounts, minCount);
    limit.checkTotal(codes.length - 1);
    Extensions items = new Extensions();
    for (int rank = 1; maxLength > 1 && rank < codes.length; rank++) {
      items.add(rank, rank);
    }
    List<ThresholdGuide> guides =
        scan.searchItemsets(
            items,
            codes,
            maxLength == 2,
            () -> new ThresholdGuide(codes.length, (int) minCount, maxLength, limit));

    int size = codes.length;
    for (ThresholdGuide guide : guides) {
      size += guide.counts.size();
    }
    limit.checkTotal(size - 1);
    int[] parents = new int[size];
    int[] ranks = new int[size];
    int[] counts = new int[size];
    int node = Plan.ROOT;
    for (; node < codes.length; node++) {
      ranks[node] = node;
      counts[node] = itemCounts[codes[node]];
    }
    for (ThresholdGuide guide : guides) {

      guide.lastRanks.getElements(0, ranks, node, guide.counts.size());
      guide.counts.getElements(0, counts, node, guide.counts.size());
      guide.copyParents(parents, node);
      node += guide.counts.size();
    }
    counts[Plan.ROOT] = scan.getBasketCount();
    return new ItemsetTree(dictionary.getNames(codes), parents, ranks, counts);
  }

  /** Returns the separator, then the codes of the frequent items by descending count. */
  static int[] rankItems(int[] itemCounts, long minCount) {
    long[] keys = new long[itemCounts.length];
    int size = 1;
    for (int code = 1; code < itemCounts.length; code++) {
      if (itemCounts[code] >= minCount) {
        keys[size++] = (long) -itemCounts[code] << 32 | code;
      }
    }
    Arrays.sort(keys, 1, size);
    int[] codes = new int[size];
    Arrays.setAll(codes, rank -> (int) keys[rank]);
    return codes;
  }
}
