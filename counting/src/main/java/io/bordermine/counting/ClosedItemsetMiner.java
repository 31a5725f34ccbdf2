package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Enumerates closed itemsets by prefix-preserving closure extension, without visiting their
 * subsets. It reads whole baskets, so {@link ItemsetMiner} is faster whenever its result fits in
 * memory.
 */
public final class ClosedItemsetMiner {
  private final long minCount;
  private final int[] counts;
  private final int[][][] occurrences;
  private final ArrayDeque<Extension> stack = new ArrayDeque<>();
  private final List<Itemset> itemsets = new ArrayList<>();

  /**
   * A closed itemset plus {@code item}.
   *
   * @param higherItemCount how many of the closed itemset's items are above {@code item}
   */
  private record Extension(int item, int higherItemCount, int[][] baskets) {}

  private record Itemset(int[] items, int count, boolean maximal) {}

  private ClosedItemsetMiner(int itemCount, long minCount) {
    this.minCount = minCount;
    this.counts = new int[itemCount];
    this.occurrences = new int[itemCount][][];
  }

  /**
   * Returns the closed itemsets with a count of at least {@code minCount}, or the maximal ones.
   *
   * @throws BordermineException {@code RESULT_TOO_LARGE} for more than {@code maxItemsets} closed
   *     itemsets
   */
  public static ItemsetTable mine(
      List<Segment> segments,
      ItemDictionary dictionary,
      long minCount,
      boolean maximalOnly,
      long maxItemsets) {
    int[] itemCounts = new Scan(segments, dictionary, ScanContext.SEQUENTIAL).countItems();
    int[] codes = ItemsetMiner.rankItems(itemCounts, minCount);
    OutputLimit limit = OutputLimit.forItemsets("closed", minCount, maxItemsets);
    ClosedItemsetMiner miner = new ClosedItemsetMiner(codes.length, minCount);
    miner.stack.push(
        new Extension(codes.length, 0, readBaskets(segments, codes, itemCounts.length)));
    while (!miner.stack.isEmpty()) {
      miner.visitExtension(miner.stack.pop());
      limit.checkTotal(miner.itemsets.size());
    }
    miner.itemsets.removeIf(itemset -> maximalOnly && !itemset.maximal());
    return miner.createTable(new TableItems(dictionary.getNames(codes)));
  }

  private static int[][] readBaskets(List<Segment> segments, int[] codes, int codeCount) {
    int[] ranks = Entries.createMapping(codeCount);
    for (int rank = 1; rank < codes.length; rank++) {
      ranks[codes[rank]] = rank;
    }
    List<int[]> baskets = new ArrayList<>();
    PageBuffer buffer = new PageBuffer();
    for (Segment.Page page : Segment.listPages(segments)) {
      int[] entries = buffer.readPage(page);
      int end = Entries.mapEntries(entries, page.entryCount(), ranks);
      for (int start = end - 1; start >= 0; start--) {
        if (entries[start] == SEPARATOR) {
          baskets.add(Arrays.copyOfRange(entries, start + 1, end));
          end = start;
        }
      }
    }
    return baskets.toArray(new int[0][]);
  }

  private void visitExtension(Extension extension) {
    int[][] baskets = extension.baskets();
    int[] items = countFrequentItems(baskets);
    int[] closure = Arrays.stream(items).filter(item -> counts[item] == baskets.length).toArray();
    // A closure that gains a higher item is reached through that item instead.
    if (countAbove(closure, extension.item()) == extension.higherItemCount()) {
      if (closure.length > 0) {
        itemsets.add(new Itemset(closure, baskets.length, closure.length == items.length));
      }
      for (int item : items) {
        if (item < extension.item() && counts[item] < baskets.length) {
          occurrences[item] = new int[counts[item]][];
          stack.push(new Extension(item, countAbove(closure, item), occurrences[item]));
        } else {
          counts[item] = 0;
        }
      }
      deliverOccurrences(baskets);
    }
    Arrays.stream(items).forEach(item -> counts[item] = 0);
  }

  /** Returns the frequent items in ascending order, and leaves only their counts non-zero. */
  private int[] countFrequentItems(int[][] baskets) {
    IntArrayList items = new IntArrayList();
    for (int[] basket : baskets) {
      for (int item : basket) {
        if (counts[item]++ == 0) {
          items.add(item);
        }
      }
    }
    items.intStream().filter(item -> counts[item] < minCount).forEach(item -> counts[item] = 0);
    return items.intStream().filter(item -> counts[item] > 0).sorted().toArray();
  }

  private void deliverOccurrences(int[][] baskets) {
    for (int[] basket : baskets) {
      for (int item : basket) {
        if (counts[item] > 0) {
          occurrences[item][--counts[item]] = basket;
        }
      }
    }
  }

  private static int countAbove(int[] sortedItems, int item) {
    return sortedItems.length - Math.abs(Arrays.binarySearch(sortedItems, item) + 1);
  }

  private ItemsetTable createTable(TableItems tableItems) {
    itemsets.sort(Comparator.comparingInt(Itemset::count).reversed());
    int[] offsets = new int[itemsets.size() + 1];
    IntArrayList items = new IntArrayList();
    for (int row = 0; row < itemsets.size(); row++) {
      IntStream.of(itemsets.get(row).items()).map(tableItems::getId).sorted().forEach(items::add);
      offsets[row + 1] = items.size();
    }
    long[] rowCounts = itemsets.stream().mapToLong(Itemset::count).toArray();
    return new ItemsetTable(tableItems.getNames(), offsets, items.toIntArray(), rowCounts, null);
  }
}
