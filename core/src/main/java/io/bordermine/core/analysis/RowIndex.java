package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** An open-addressing hash table from an itemset to its row, with no object per row. */
final class RowIndex {
  static final int ABSENT = -1;

  private final int[] offsets;
  private final int[] items;

  /** The upper half of the hash, then the row plus 1; the hash avoids reading other rows. */
  private final long[] slots;

  RowIndex(ItemsetTable table) {
    offsets = table.offsets();
    items = table.items();
    slots = new long[HashCommon.arraySize(table.getRowCount(), 0.75f)];
    for (int row = 0; row < table.getRowCount(); row++) {
      long hash = computeHash(items, offsets[row], offsets[row + 1]);
      int slot = (int) hash & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (hash & 0xFFFFFFFF00000000L) | (row + 1L);
    }
  }

  /** Returns the row of the first {@code length} ids of {@code itemset}, or {@link #ABSENT}. */
  int findRow(int[] itemset, int length) {
    long hash = computeHash(itemset, 0, length);
    int mask = slots.length - 1;
    for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int row = (int) slots[slot] - 1;
      if ((slots[slot] ^ hash) >>> Integer.SIZE == 0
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
