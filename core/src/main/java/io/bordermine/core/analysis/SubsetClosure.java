package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Prepares an approximate table for rules, which need bounds on both sides of every itemset. */
final class SubsetClosure {
  /** One long itemset alone has exponentially many subsets. */
  private static final int MIN_ADDED_ROW_LIMIT = 100_000;

  private SubsetClosure() {}

  /** Returns a table with its own bounds, which appends every missing subset of a row. */
  static ItemsetTable addMissingSubsets(
      ItemsetTable table, int[] subsetRows, long unlistedUpperBound, int addedRowLimit) {
    int rowCount = table.getRowCount();
    Set<IntArrayList> missing = new LinkedHashSet<>();
    RowIndex index = null;
    for (int row = 0; row < rowCount; row++) {
      int start = table.offsets()[row];
      int length = table.offsets()[row + 1] - start;
      for (int position = 0; length > 1 && position < length; position++) {
        if (subsetRows[start + position] == RowIndex.ABSENT) {
          index = index == null ? new RowIndex(table) : index;
          collectSubsets(
              new IntArrayList(table.items(), start, length),
              index,
              Math.max(MIN_ADDED_ROW_LIMIT, addedRowLimit),
              missing);
          break;
        }
      }
    }
    int closedCount = rowCount + missing.size();
    int[] offsets = Arrays.copyOf(table.offsets(), closedCount + 1);
    IntArrayList items = new IntArrayList(table.items(), 0, offsets[rowCount]);
    long[] upper = Arrays.copyOf(table.getIntervals().upper(), closedCount);
    int row = rowCount;
    for (IntArrayList itemset : missing) {
      items.addAll(itemset);
      upper[row] = unlistedUpperBound;
      offsets[++row] = items.size();
    }
    return new ItemsetTable(
        table.itemNames(),
        offsets,
        items.toIntArray(),
        Arrays.copyOf(table.counts(), closedCount),
        new ItemsetTable.Bounds(Arrays.copyOf(table.getIntervals().lower(), closedCount), upper));
  }

  private static void collectSubsets(
      IntArrayList itemset, RowIndex index, int limit, Set<IntArrayList> missing) {
    if (missing.size() > limit) {
      throw new BordermineException(
          ErrorCode.RESULT_TOO_LARGE,
          "rules need more than %d subsets that this result lacks; use an exact result of a query without include"
              .formatted(limit));
    }
    for (int position = 0; itemset.size() > 1 && position < itemset.size(); position++) {
      IntArrayList subset = itemset.clone();
      subset.removeInt(position);
      if (index.findRow(subset.elements(), subset.size()) == RowIndex.ABSENT
          && missing.add(subset)) {
        collectSubsets(subset, index, limit, missing);
      }
    }
  }

  /** Narrows the bounds in place, until neither bound of a row exceeds that of a subset. */
  static void tightenBounds(ItemsetTable table, int[] subsetRows, long basketCount) {
    int[] offsets = table.offsets();
    long[] lower = table.getIntervals().lower();
    long[] upper = table.getIntervals().upper();
    Arrays.setAll(upper, row -> Math.min(basketCount, upper[row]));
    int[] rows =
        IntStream.range(0, upper.length)
            .filter(row -> offsets[row + 1] - offsets[row] > 1)
            .toArray();
    int[] lengths = Arrays.stream(rows).map(row -> offsets[row + 1] - offsets[row]).toArray();
    IntArrays.radixSort(lengths, rows);
    for (int row : rows) {
      for (int index = offsets[row]; index < offsets[row + 1]; index++) {
        upper[row] = Math.min(upper[row], upper[subsetRows[index]]);
      }
    }
    for (int row : IntArrays.reverse(rows)) {
      for (int index = offsets[row]; index < offsets[row + 1]; index++) {
        lower[subsetRows[index]] = Math.max(lower[subsetRows[index]], lower[row]);
      }
    }
  }
}
