package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/** Counts a few arbitrary itemsets. */
public final class ItemsetLookup {
  private ItemsetLookup() {}

  /** Returns the count of each itemset. The count of the empty itemset is the basket count. */
  public static long[] count(
      List<Segment> segments,
      ItemDictionary dictionary,
      List<? extends List<String>> itemsets,
      ScanContext context) {
    Scan scan = new Scan(segments, dictionary, context);
    MatchConditions conditions = new MatchConditions(scan.getCodeCount());
    IntArrayList matchedIndexes = new IntArrayList();
    long[] counts = new long[itemsets.size()];
    for (int index = 0; index < counts.length; index++) {
      int[] codes = itemsets.get(index).stream().mapToInt(dictionary::findCode).toArray();
      if (codes.length == 0) {
        counts[index] = scan.getBasketCount();
      } else if (Arrays.stream(codes)
          .allMatch(code -> code != SEPARATOR && code < scan.getCodeCount())) {
        conditions.addItemset(codes);
        matchedIndexes.add(index);
      }
    }
    int[] matchCounts = scan.matchItemsets(conditions, () -> null);
    for (int offset = 0; offset < matchCounts.length; offset++) {
      counts[matchedIndexes.getInt(offset)] = matchCounts[offset];
    }
    return counts;
  }
}
