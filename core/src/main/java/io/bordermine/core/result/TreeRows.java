package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of an {@link ItemsetTree}. A row's itemset is that of its parent, plus its item.
 *
 * @param parents the index of an earlier row of the whole tree, or {@link #NO_PARENT}
 * @param items indexes into the tree's item names
 * @param counts exact counts, or estimates if there are {@code bounds}
 * @param unlistedRows the rows that are only ancestors of the result's itemsets
 */
public record TreeRows(
    int[] parents,
    int[] items,
    long[] counts,
    ItemsetTable.@Nullable Bounds bounds,
    BitSet unlistedRows) {
  public static final int NO_PARENT = -1;

  public static final TreeRows EMPTY =
      new TreeRows(new int[0], new int[0], new long[0], null, new BitSet());

  public int getRowCount() {
    return parents.length;
  }

  /** Gives each unlisted row only what the answer states: a count up to {@code upperBound}. */
  public TreeRows hideUnlistedRows(long upperBound) {
    return bounds == null || unlistedRows.isEmpty()
        ? this
        : new TreeRows(
            parents,
            items,
            replaceUnlisted(counts, 0),
            new ItemsetTable.Bounds(
                replaceUnlisted(bounds.lower(), 0), replaceUnlisted(bounds.upper(), upperBound)),
            unlistedRows);
  }

  private long[] replaceUnlisted(long[] values, long replacement) {
    long[] replaced = values.clone();
    unlistedRows.stream().forEach(row -> replaced[row] = replacement);
    return replaced;
  }

  /** Returns the listed rows of a whole tree by descending count. Ties keep their order. */
  public ItemsetTable toTable(String[] itemNames) {
    int[] order = sortRows();
    int listedCount = getRowCount() - unlistedRows.cardinality();
    int[] lengths = new int[getRowCount()];
    for (int row = 0; row < lengths.length; row++) {
      lengths[row] = parents[row] == NO_PARENT ? 1 : lengths[parents[row]] + 1;
    }
    int[] offsets = new int[getRowCount() + 1];
    int[] starts = new int[getRowCount()];
    for (int rank = 0; rank < order.length; rank++) {
      starts[order[rank]] = offsets[rank];
      offsets[rank + 1] = Math.addExact(offsets[rank], lengths[order[rank]]);
    }
    int[] ids = IntStream.range(0, itemNames.length).toArray();
    IntArrays.mergeSort(
        ids,
        (first, second) -> ItemsetTable.ITEM_ORDER.compare(itemNames[first], itemNames[second]));
    int[] itemLists = expandItems(starts, lengths, offsets[order.length], invertOrder(ids));
    return new ItemsetTable(
        Arrays.stream(ids).mapToObj(id -> itemNames[id]).toArray(String[]::new),
        IntArrays.trim(offsets, listedCount + 1),
        IntArrays.trim(itemLists, offsets[listedCount]),
        gatherValues(counts, order, listedCount),
        bounds == null
            ? null
            : new ItemsetTable.Bounds(
                gatherValues(bounds.lower(), order, listedCount),
                gatherValues(bounds.upper(), order, listedCount)));
  }

  /** Returns the listed rows by descending count, followed by the others. */
  private int[] sortRows() {
    int[] listed = new int[getRowCount() - unlistedRows.cardinality()];
    for (int index = 0, row = 0; index < listed.length; row++) {
      if (!unlistedRows.get(row)) {
        listed[index++] = row;
      }
    }
    RadixSort.sortByDescendingKey(listed, counts);
    return unlistedRows.isEmpty()
        ? listed
        : IntStream.concat(Arrays.stream(listed), unlistedRows.stream()).toArray();
  }

  private static int[] invertOrder(int[] order) {
    int[] ranks = new int[order.length];
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = rank;
    }
    return ranks;
  }

  /** Merges each row's item into the ascending list of its parent, without a branch on the ids. */
  private int[] expandItems(int[] starts, int[] lengths, int totalLength, int[] itemRanks) {
    int[] lists = new int[totalLength];
    for (int row = 0; row < starts.length; row++) {
      int largest = itemRanks[items[row]];
      int target = starts[row];
      if (parents[row] != NO_PARENT) {
        int source = starts[parents[row]];
        for (int end = source + lengths[row] - 1; source < end; source++) {
          int other = lists[source];
          lists[target++] = Math.min(largest, other);
          largest = Math.max(largest, other);
        }
      }
      lists[target] = largest;
    }
    return lists;
  }

  private static long[] gatherValues(long[] values, int[] rows, int rowCount) {
    long[] gathered = new long[rowCount];
    for (int index = 0; index < rowCount; index++) {
      gathered[index] = values[rows[index]];
    }
    return gathered;
  }
}
