package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** An open-addressing hash table from an itemset to its row, with no object per row. */
final class RowIndex {
  static final int ABSENT = -1;

  private final int[] offsets;
  private final int[] items;

  /** The upper half of the hash, then the row plus 1; the hash avoids reading other rows. */
  private final AtomicLongArray slots;

  RowIndex(ItemsetTable table) {
    offsets = table.offsets();
    items = table.items();
    slots = new AtomicLongArray(HashCommon.arraySize(table.getRowCount(), 0.75f));
    IntStream.range(0, table.getRowCount()).parallel().forEach(this::insertRow);
  }

  private void insertRow(int row) {
    long hash = computeHash(items, offsets[row], offsets[row + 1]);
    int mask = slots.length() - 1;
    int slot = (int) hash & mask;
    while (!slots.compareAndSet(slot, 0, (hash & 0xFFFFFFFF00000000L) | (row + 1L))) {
      slot = (slot + 1) & mask;
    }
  }

  /** Returns the row of the first {@code length} ids of {@code itemset}, or {@link #ABSENT}. */
  int findRow(int[] itemset, int length) {
    long hash = computeHash(itemset, 0, length);
    int mask = slots.length() - 1;
    for (int slot = (int) hash & mask; slots.get(slot) != 0; slot = (slot + 1) & mask) {
      int row = (int) slots.get(slot) - 1;
      if ((slots.get(slot) ^ hash) >>> Integer.SIZE == 0
          && Arrays.equals(itemset, 0, length, items, offsets[row], offsets[row + 1])) {
        return row;
      }
    }
    return ABSENT;
  }

  private static long computeHash(int[] ids, int from, int to) {
    long hash = 0;
    for (int index = from; index < to; index++) {
      hash = (hash + ids[index] + 1) * 0x9E3779B97F4A7C15L;
    }
    return HashCommon.murmurHash3(hash);
  }
}
