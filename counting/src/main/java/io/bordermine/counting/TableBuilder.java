package io.bordermine.counting;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Converts a prefix tree to a table with a stable counting sort by descending count. Each loop has
 * its own method, because the JIT compiles a whole method for each loop that it replaces.
 */
final class TableBuilder {
  /** A lower count is its own bucket index. */
  private static final int MIN_LARGE_COUNT = 1 << 14;

  private final int[] parents;
  private final int[] counts;
  private final int[] largeCounts;

  /** The number of items of each node. */
  private final int[] lengths;

  // For each bucket, the index of its next row and of that row's first item.
  private final int[] nextRows;
  private final int[] nextOffsets;

  /** Takes the parent and the count of each node. Node 0 is the root, and parents come first. */
  TableBuilder(int[] parents, int[] counts) {
    this.parents = parents;
    this.counts = counts;
    this.largeCounts = listLargeCounts(counts).toIntArray();
    this.lengths = new int[parents.length];
    this.nextRows = new int[MIN_LARGE_COUNT + largeCounts.length];
    this.nextOffsets = new int[nextRows.length];
    Arrays.sort(largeCounts);
  }

  /** Builds the table, once. {@code items} has the last item of each node, as its rank minus 1. */
  ItemsetTable buildTable(int[] items, TableItems tableItems) {
    int rowCount = parents.length - 1;
    int itemCount = Math.toIntExact(measureBuckets());
    convertSizesToStarts(nextRows);
    convertSizesToStarts(nextOffsets);
    var table =
        new ItemsetTable(
            tableItems.getNames(),
            new int[rowCount + 1],
            new int[itemCount],
            new long[rowCount],
            null);
    table.offsets()[rowCount] = itemCount;
    fillRows(items, tableItems, new int[parents.length], table);
    return table;
  }

  private static IntArrayList listLargeCounts(int[] counts) {
    IntArrayList largeCounts = new IntArrayList();
    for (int count : counts) {
      if (count >= MIN_LARGE_COUNT) {
        largeCounts.add(count);
      }
    }
    return largeCounts;
  }

  private int findBucket(int count) {
    return count < MIN_LARGE_COUNT
        ? count
        : MIN_LARGE_COUNT + Arrays.binarySearch(largeCounts, count);
  }

  /** Counts the rows and items of each bucket, and returns the total of the items. */
  private long measureBuckets() {
    long itemCount = 0;
    for (int node = Plan.ROOT + 1; node < parents.length; node++) {
      int bucket = findBucket(counts[node]);
      lengths[node] = lengths[parents[node]] + 1;
      nextRows[bucket]++;
      nextOffsets[bucket] += lengths[node];
      itemCount += lengths[node];
    }
    return itemCount;
  }

  private static void convertSizesToStarts(int[] buckets) {
    for (int bucket = buckets.length - 1, start = 0; bucket >= 0; bucket--) {
      int size = buckets[bucket];
      buckets[bucket] = start;
      start += size;
    }
  }

  private void fillRows(int[] items, TableItems tableItems, int[] starts, ItemsetTable table) {
    for (int node = Plan.ROOT + 1; node < parents.length; node++) {
      int bucket = findBucket(counts[node]);
      int row = nextRows[bucket]++;
      starts[node] = nextOffsets[bucket];
      nextOffsets[bucket] += lengths[node];
      table.offsets()[row] = starts[node];
      table.counts()[row] = counts[node];
      insertItem(
          table.items(),
          starts[parents[node]],
          starts[node],
          lengths[node] - 1,
          tableItems.getId(items[node] + 1));
    }
  }

  /** Copies {@code length} ascending items from {@code source} to {@code target}, adding one. */
  private static void insertItem(int[] rowItems, int source, int target, int length, int item) {
    int largest = item;
    for (int index = 0; index < length; index++) {
      int next = rowItems[source + index];
      rowItems[target + index] = Math.min(next, largest);
      largest = Math.max(next, largest);
    }
    rowItems[target + length] = largest;
  }
}
