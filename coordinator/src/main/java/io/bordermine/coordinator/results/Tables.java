package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.FrequentItemsets;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Splits and joins tables. */
final class Tables {
  private Tables() {}

  static ItemsetTable sliceRows(ItemsetTable table, int fromRow, int toRow) {
    return new FrequentItemsets(table, 0, 0)
        .selectAll()
        .getPage(fromRow, toRow - fromRow)
        .toTable();
  }

  /** Joins {@code blocks}, which have {@code rowCount} rows in total, holding one at a time. */
  static ItemsetTable joinBlocks(
      String[] itemNames, int rowCount, boolean withBounds, Iterable<ItemsetTable> blocks) {
    int[] offsets = new int[rowCount + 1];
    IntArrayList items = new IntArrayList(3 * rowCount);
    long[] counts = new long[rowCount];
    ItemsetTable.Bounds bounds =
        withBounds ? new ItemsetTable.Bounds(new long[rowCount], new long[rowCount]) : null;
    int start = 0;
    for (ItemsetTable block : blocks) {
      int length = block.getRowCount();
      for (int row = 1; row <= length; row++) {
        offsets[start + row] = items.size() + block.offsets()[row];
      }
      items.addElements(items.size(), block.items());
      System.arraycopy(block.counts(), 0, counts, start, length);
      if (bounds != null) {
        System.arraycopy(block.getIntervals().lower(), 0, bounds.lower(), start, length);
        System.arraycopy(block.getIntervals().upper(), 0, bounds.upper(), start, length);
      }
      start += length;
    }
    return new ItemsetTable(itemNames, offsets, items.toIntArray(), counts, bounds);
  }
}
