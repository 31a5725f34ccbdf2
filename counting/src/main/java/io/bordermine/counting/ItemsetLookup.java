package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Counts a few arbitrary itemsets by intersecting the bitmaps of their items, page by page. */
public final class ItemsetLookup {
  /** The column of items that the dictionary lacks. Column 0 receives the separators. */
  private static final int EMPTY_COLUMN = 1;

  private final PageBuffer buffer = new PageBuffer();
  private final int[] columnsByCode;
  private final int columnCount;
  private final int[][] itemsetColumns;
  private final long[] counts;
  private long[] words = new long[0];

  private ItemsetLookup(ItemDictionary dictionary, List<? extends List<String>> itemsets) {
    columnsByCode = Entries.createMapping(dictionary.size() + 1);
    itemsetColumns = new int[itemsets.size()][];
    counts = new long[itemsets.size()];
    int nextColumn = EMPTY_COLUMN + 1;
    for (int index = 0; index < counts.length; index++) {
      int[] codes = itemsets.get(index).stream().mapToInt(dictionary::findCode).toArray();
      itemsetColumns[index] = new int[codes.length];
      for (int item = 0; item < codes.length; item++) {
        int code = codes[item];
        boolean known = code != SEPARATOR && code < columnsByCode.length;
        if (known && columnsByCode[code] < 0) {
          columnsByCode[code] = nextColumn++;
        }
        itemsetColumns[index][item] = known ? columnsByCode[code] : EMPTY_COLUMN;
      }
    }
    columnCount = nextColumn;
  }

  /** Returns the count of each itemset. The count of the empty itemset is the basket count. */
  public static long[] count(
      List<Segment> segments,
      ItemDictionary dictionary,
      List<? extends List<String>> itemsets,
      ScanContext context) {
    List<Segment.Page> pages = Segment.listPages(segments);
    long[] totals = new long[itemsets.size()];
    for (ItemsetLookup part :
        context.runLoop(
            pages.size(),
            () -> new ItemsetLookup(dictionary, itemsets),
            (lookup, index) -> lookup.countPage(pages.get(index)))) {
      Arrays.setAll(totals, index -> totals[index] + part.counts[index]);
    }
    // No page holds the baskets that a scope has emptied.
    long basketCount = Segment.countBaskets(segments);
    Arrays.setAll(totals, index -> itemsets.get(index).isEmpty() ? basketCount : totals[index]);
    return totals;
  }

  private void countPage(Segment.Page page) {
    int[] entries = buffer.readPage(page);
    int size = Entries.mapEntries(entries, page.entryCount(), columnsByCode);
    int wordCount = 0;
    for (int index = 0, basket = -1; index < size; index++) {
      basket -= Entries.getSeparatorMask(entries[index]);
      int offset = (basket >> 6) * columnCount;
      if (offset == wordCount) {
        wordCount += columnCount;
        words = LongArrays.grow(words, wordCount);
        Arrays.fill(words, offset, wordCount, 0);
      }
      words[offset + entries[index]] |= 1L << basket;
    }
    for (int offset = 0; offset < wordCount; offset += columnCount) {
      for (int index = 0; index < counts.length; index++) {
        long intersection = words[offset];
        for (int column : itemsetColumns[index]) {
          intersection &= words[offset + column];
        }
        counts[index] += Long.bitCount(intersection);
      }
    }
  }
}
