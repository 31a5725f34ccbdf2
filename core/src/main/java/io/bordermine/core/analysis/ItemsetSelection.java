package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable list of rows of {@link FrequentItemsets}. */
public final class ItemsetSelection {
  /** Three required items, each of which a subset may lack. */
  private static final int SUBSETS_PER_ROW = 7;

  private final FrequentItemsets source;
  private final ItemsetTable table;

  /** Null selects every row. */
  private final int @Nullable [] rows;

  ItemsetSelection(FrequentItemsets source, int @Nullable [] rows) {
    this.source = source;
    this.table = source.getTable();
    this.rows = rows;
  }

  public FrequentItemsets getSource() {
    return source;
  }

  public int getRowCount() {
    return rows == null ? table.getRowCount() : rows.length;
  }

  /** Returns the source's row at {@code index} of this selection. */
  int getRow(int index) {
    return rows == null ? index : rows[index];
  }

  public ItemsetSelection filter(ItemsetFilter filter, ItemCatalog catalog) {
    if (filter.acceptsAll()) {
      return this;
    }
    BitSet subsumed = source.getSubsumedRows(filter.kind());
    IntPredicate matches = filter.createRowPredicate(table, catalog);
    IntArrayList kept = new IntArrayList();
    for (int index = 0; index < getRowCount(); index++) {
      int row = getRow(index);
      if (!subsumed.get(row) && matches.test(row)) {
        kept.add(row);
      }
    }
    return new ItemsetSelection(source, kept.toIntArray());
  }

  /** Keeps the {@code topK} highest counts. Ties go to the shorter itemset, then by item order. */
  public ItemsetSelection keepTop(int topK) {
    Validation.checkRange("topK", topK, 1, Integer.MAX_VALUE);
    int end = Math.min(topK, getRowCount());
    while (end < getRowCount() && table.counts()[getRow(end)] == table.counts()[getRow(end - 1)]) {
      end++;
    }
    int[] candidates = copyRows(0, end);
    sortRows(candidates);
    return new ItemsetSelection(source, Arrays.copyOf(candidates, Math.min(topK, end)));
  }

  /** Rows that are in descending order of count need only their ties sorted. */
  private void sortRows(int[] candidates) {
    long[] counts = table.counts();
    for (int start = 0, end = 1; start < candidates.length; end++) {
      if (end == candidates.length || counts[candidates[end]] < counts[candidates[start]]) {
        IntArrays.quickSort(candidates, start, end, this::compareRows);
        start = end;
      } else if (counts[candidates[end]] > counts[candidates[start]]) {
        IntArrays.quickSort(candidates, this::compareRows);
        return;
      }
    }
  }

  private int compareRows(int first, int second) {
    int[] offsets = table.offsets();
    int order = Long.compare(table.counts()[second], table.counts()[first]);
    if (order == 0) {
      order = (offsets[first + 1] - offsets[first]) - (offsets[second + 1] - offsets[second]);
    }
    int[] items = table.items();
    return order != 0
        ? order
        : Arrays.compare(
            items, offsets[first], offsets[first + 1], items, offsets[second], offsets[second + 1]);
  }

  public ItemsetSelection getPage(int offset, int limit) {
    if (offset == 0 && limit >= getRowCount()) {
      return this;
    }
    int start = Math.min(offset, getRowCount());
    return new ItemsetSelection(source, copyRows(start, Math.min(limit, getRowCount() - start)));
  }

  /** Returns {@code length} of the selected rows' indexes in the source. */
  public int[] copyRows(int start, int length) {
    int[] copy = new int[length];
    Arrays.setAll(copy, index -> getRow(start + index));
    return copy;
  }

  /** Returns the highest upper bound among the rows that {@code listed} omits; 0 if none. */
  public long getUpperBoundOutside(ItemsetSelection listed) {
    if (listed.getRowCount() == getRowCount()) {
      return 0;
    }
    BitSet listedRows = new BitSet();
    for (int index = 0; index < listed.getRowCount(); index++) {
      listedRows.set(listed.getRow(index));
    }
    long[] upper = table.bounds() == null ? table.counts() : table.bounds().upper();
    long maximum = 0;
    for (int index = 0; index < getRowCount(); index++) {
      if (!listedRows.get(getRow(index))) {
        maximum = Math.max(maximum, upper[getRow(index)]);
      }
    }
    return maximum;
  }

  /**
   * Bounds every match outside {@code top}, and each of its rows that narrower intervals could
   * displace. The bound therefore does not rise while the intervals narrow.
   */
  public long computeStableBoundOutside(ItemsetSelection top) {
    long bound = Math.max(getUpperBoundOutside(top), source.getUnlistedUpperBound());
    ItemsetTable.Bounds bounds = table.getIntervals();
    for (int row :
        IntStream.of(top.copyRows(0, top.getRowCount()))
            .boxed()
            .sorted(Comparator.comparingLong(index -> bounds.lower()[index]))
            .toList()) {
      bound = bounds.lower()[row] <= bound ? Math.max(bound, bounds.upper()[row]) : bound;
    }
    return bound;
  }

  /**
   * Returns these rows in a source that also has all their subsets, for rules.
   *
   * @param counter bounds the counts of the subsets that are not selected
   */
  public ItemsetSelection countSubsets(CountSource counter) {
    int rowCount = getRowCount();
    long basketCount = source.getBasketCount();
    var selected =
        new FrequentItemsets(
            toTable(), source.getBasketCountBounds(), source.getMinCount(), basketCount, false);
    ItemsetTable closed =
        SubsetClosure.addMissingSubsets(
            selected.getTable(), selected.getSubsetRows(), basketCount, SUBSETS_PER_ROW * rowCount);
    ItemsetTable.Bounds added =
        counter.countItemsets(
            IntStream.range(rowCount, closed.getRowCount()).mapToObj(closed::getItems).toList());
    System.arraycopy(added.lower(), 0, closed.counts(), rowCount, added.lower().length);
    System.arraycopy(
        added.lower(), 0, closed.getIntervals().lower(), rowCount, added.lower().length);
    System.arraycopy(
        added.upper(), 0, closed.getIntervals().upper(), rowCount, added.upper().length);
    if (table.bounds() == null && Arrays.equals(added.lower(), added.upper())) {
      closed =
          new ItemsetTable(
              closed.itemNames(), closed.offsets(), closed.items(), closed.counts(), null);
    }
    return new FrequentItemsets(
            closed,
            source.getBasketCountBounds(),
            source.getMinCount(),
            basketCount,
            closed.bounds() == null)
        .selectAll()
        .getPage(0, rowCount);
  }

  /** Returns the selected rows, which is the source's own table if nothing was filtered. */
  public ItemsetTable toTable() {
    return rows == null ? table : gatherRows(table, rows);
  }

  public static ItemsetTable gatherRows(ItemsetTable table, int[] rows) {
    int[] sourceOffsets = table.offsets();
    int[] offsets = new int[rows.length + 1];
    for (int index = 0; index < rows.length; index++) {
      offsets[index + 1] =
          offsets[index] + sourceOffsets[rows[index] + 1] - sourceOffsets[rows[index]];
    }
    int[] items = new int[offsets[rows.length]];
    for (int index = 0; index < rows.length; index++) {
      int length = offsets[index + 1] - offsets[index];
      System.arraycopy(table.items(), sourceOffsets[rows[index]], items, offsets[index], length);
    }
    ItemsetTable.Bounds bounds = table.bounds();
    return new ItemsetTable(
        table.itemNames(),
        offsets,
        items,
        gatherValues(table.counts(), rows),
        bounds == null
            ? null
            : new ItemsetTable.Bounds(
                gatherValues(bounds.lower(), rows), gatherValues(bounds.upper(), rows)));
  }

  static long[] gatherValues(long[] values, int[] rows) {
    long[] gathered = new long[rows.length];
    Arrays.setAll(gathered, index -> values[rows[index]]);
    return gathered;
  }
}
