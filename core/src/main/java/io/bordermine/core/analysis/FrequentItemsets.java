package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All frequent itemsets at one threshold, with subset links that are computed on first use. */
public final class FrequentItemsets {
  private final ItemsetTable table;
  private final long basketCount;
  private final long minCount;
  private final Map<ItemsetKind, BitSet> subsumedRowsByKind = new EnumMap<>(ItemsetKind.class);
  private int @Nullable [] subsetRows;

  /** An exact {@code table} must have every non-empty subset of each of its rows. */
  public FrequentItemsets(ItemsetTable table, long basketCount, long minCount) {
    this.table = table;
    this.basketCount = basketCount;
    this.minCount = minCount;
  }

  public ItemsetTable getTable() {
    return table;
  }

  public long getBasketCount() {
    return basketCount;
  }

  public long getMinCount() {
    return minCount;
  }

  public ItemsetSelection selectAll() {
    return new ItemsetSelection(this, null);
  }

  /**
   * Returns, for each index into the table's {@code items}, the row of the itemset without that
   * item, or {@link RowIndex#ABSENT}.
   */
  synchronized int[] getSubsetRows() {
    if (subsetRows == null) {
      RowIndex index = new RowIndex(table);
      int[] links = new int[table.items().length];
      IntStream.range(0, table.getRowCount())
          .parallel()
          .forEach(row -> linkSubsets(row, index, links));
      subsetRows = links;
    }
    return subsetRows;
  }

  private void linkSubsets(int row, RowIndex index, int[] links) {
    int start = table.offsets()[row];
    int[] subset = Arrays.copyOfRange(table.items(), start + 1, table.offsets()[row + 1]);
    links[start] = index.findRow(subset, subset.length);
    for (int position = 0; position < subset.length; position++) {
      subset[position] = table.items()[start + position];
      links[start + position + 1] = index.findRow(subset, subset.length);
    }
  }

  /** Returns the rows that a superset proves not to be of {@code kind}. */
  BitSet getSubsumedRows(ItemsetKind kind) {
    if (kind == ItemsetKind.ALL) {
      return new BitSet();
    }
    synchronized (this) {
      return subsumedRowsByKind.computeIfAbsent(kind, this::findSubsumedRows);
    }
  }

  private BitSet findSubsumedRows(ItemsetKind kind) {
    ItemsetTable.Bounds bounds = table.bounds();
    long[] lower = bounds == null ? table.counts() : bounds.lower();
    long[] upper = bounds == null ? table.counts() : bounds.upper();
    int[] links = getSubsetRows();
    BitSet subsumed = new BitSet(table.getRowCount());
    for (int row = 0; row < table.getRowCount(); row++) {
      for (int index = table.offsets()[row]; index < table.offsets()[row + 1]; index++) {
        int subset = links[index];
        if (subset != RowIndex.ABSENT
            && lower[row] >= (kind == ItemsetKind.CLOSED ? upper[subset] : minCount)) {
          subsumed.set(subset);
        }
      }
    }
    return subsumed;
  }
}
