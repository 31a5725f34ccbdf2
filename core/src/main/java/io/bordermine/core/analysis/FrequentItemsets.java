package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All frequent itemsets at one threshold, with subset links that are computed on first use. */
public final class FrequentItemsets {
  private static final int MIN_BLOCK_ROWS = 2048;

  private final ItemsetTable table;
  private final CountInterval basketCount;
  private final long minCount;
  private final long unlistedUpperBound;
  private final boolean hasAllSubsets;
  private final Map<ItemsetKind, BitSet> subsumedRowsByKind = new EnumMap<>(ItemsetKind.class);
  private int @Nullable [] subsetRows;
  private @Nullable FrequentItemsets closure;

  /** An exact {@code table} must have every non-empty subset of each of its rows. */
  public FrequentItemsets(ItemsetTable table, long basketCount, long minCount) {
    this(table, CountInterval.ofCount(basketCount), minCount, basketCount, table.bounds() == null);
  }

  /**
   * No itemset outside an approximate {@code table} has a count above {@code unlistedUpperBound}.
   */
  public FrequentItemsets(
      ItemsetTable table,
      CountInterval basketCount,
      long minCount,
      long unlistedUpperBound,
      boolean hasAllSubsets) {
    this.hasAllSubsets = hasAllSubsets;
    this.table = table;
    this.basketCount = basketCount;
    this.minCount = minCount;
    this.unlistedUpperBound = unlistedUpperBound;
  }

  public ItemsetTable getTable() {
    return table;
  }

  /** Returns the highest possible basket count, which is the only one in an exact table. */
  public long getBasketCount() {
    return basketCount.upperBound();
  }

  CountInterval getBasketCountBounds() {
    return basketCount;
  }

  long getUnlistedUpperBound() {
    return unlistedUpperBound;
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
          .forEach(row -> index.findSubsetRows(row, hasAllSubsets, links, table.offsets()[row]));
      subsetRows = links;
    }
    return subsetRows;
  }

  /** Returns these rows, followed by any of their subsets that are not listed. */
  synchronized FrequentItemsets getSubsetClosure() {
    if (table.bounds() == null) {
      return this;
    }
    if (closure == null) {
      ItemsetTable closed =
          SubsetClosure.addMissingSubsets(
              table,
              getSubsetRows(),
              Math.min(getBasketCount(), unlistedUpperBound),
              table.getRowCount() / 4);
      closure = new FrequentItemsets(closed, basketCount, minCount, unlistedUpperBound, true);
      closure.subsetRows = closed.getRowCount() == table.getRowCount() ? subsetRows : null;
      SubsetClosure.tightenBounds(closed, closure.getSubsetRows(), getBasketCount());
    }
    return closure;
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
    if (kind == ItemsetKind.CLOSED && bounds == null) {
      return findNonClosedRows();
    }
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

  /** Rows of equal count are adjacent, so each block of them needs only a cache-sized index. */
  private BitSet findNonClosedRows() {
    long[] counts = table.counts();
    IntArrayList starts = IntArrayList.of(0);
    for (int row = 1; row <= counts.length; row++) {
      if (row == counts.length
          || (counts[row] != counts[row - 1] && row - starts.topInt() >= MIN_BLOCK_ROWS)) {
        starts.add(row);
      }
    }
    return IntStream.range(1, starts.size())
        .parallel()
        .collect(
            BitSet::new,
            (rows, block) -> addNonClosedRows(starts.getInt(block - 1), starts.getInt(block), rows),
            BitSet::or);
  }

  private void addNonClosedRows(int fromRow, int toRow, BitSet nonClosedRows) {
    RowIndex index = new RowIndex(table, fromRow, toRow);
    int[] subsets = IntArrays.EMPTY_ARRAY;
    for (int row = fromRow; row < toRow; row++) {
      int length = table.offsets()[row + 1] - table.offsets()[row];
      subsets = IntArrays.ensureCapacity(subsets, length);
      index.findSubsetRows(row, false, subsets, 0);
      for (int position = 0; position < length; position++) {
        int subset = subsets[position];
        if (subset != RowIndex.ABSENT && table.counts()[subset] == table.counts()[row]) {
          nonClosedRows.set(subset);
        }
      }
    }
  }
}
