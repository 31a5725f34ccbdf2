package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** An open-addressing hash table from an itemset to its row, with no object per row. */
final class RowIndex {
  static final int ABSENT = -1;

  /** Fits in the L2 cache. In a sparse table, most misses end at their first slot. */
  private static final int MIN_SLOT_COUNT = 1 << 14;

  private final int[] offsets;
  private final int[] items;

  /** The upper half of the hash, then the row plus 1; the hash avoids reading other rows. */
  private final long[] slots;

  /** Whether a lookup of an indexed row can meet another row with the same upper half first. */
  private boolean hasCollision;

  RowIndex(ItemsetTable table) {
    this(table, 0, table.getRowCount());
  }

  /** Indexes the rows from {@code fromRow} to before {@code toRow}. */
  RowIndex(ItemsetTable table, int fromRow, int toRow) {
    offsets = table.offsets();
    items = table.items();
    slots = new long[Math.max(MIN_SLOT_COUNT, HashCommon.arraySize(toRow - fromRow, 0.6f))];
    for (int row = fromRow; row < toRow; row++) {
      insertRow(row);
    }
  }

  private void insertRow(int row) {
    long hash = computeHash(items, offsets[row], offsets[row + 1]);
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0) {
      hasCollision |= (slots[slot] ^ hash) >>> Integer.SIZE == 0;
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = (hash & 0xFFFFFFFF00000000L) | (row + 1L);
  }

  /** Returns, for each row of {@code itemsets}, its row in {@code table} or {@link #ABSENT}. */
  static int[] findRows(ItemsetTable itemsets, ItemsetTable table) {
    int[] ids = translateItems(itemsets, table.itemNames());
    int[] starts = itemsets.offsets();
    RowIndex index = new RowIndex(table);
    int[] rows = new int[itemsets.getRowCount()];
    int[] itemset = new int[itemsets.itemNames().length];
    for (int row = 0; row < rows.length; row++) {
      int length = starts[row + 1] - starts[row];
      System.arraycopy(ids, starts[row], itemset, 0, length);
      rows[row] = index.findRow(itemset, length);
    }
    return rows;
  }

  /**
   * Returns the table's {@code items} as indexes into {@code itemNames}, negative where absent. All
   * tables number their items in the same order, so each row stays sorted.
   */
  static int[] translateItems(ItemsetTable table, String[] itemNames) {
    int[] ids =
        Arrays.stream(table.itemNames())
            .mapToInt(name -> Arrays.binarySearch(itemNames, name, ItemsetTable.ITEM_ORDER))
            .toArray();
    return Arrays.stream(table.items(), 0, table.offsets()[table.getRowCount()])
        .map(item -> ids[item])
        .toArray();
  }

  /** Returns the row of the first {@code length} ids of {@code itemset}, or {@link #ABSENT}. */
  int findRow(int[] itemset, int length) {
    return findRow(computeHash(itemset, 0, length), itemset, 0, length, length + 1, false);
  }

  /** Looks up {@code ids} from {@code from} to before {@code to}, except at {@code omitted}. */
  private int findRow(long hash, int[] ids, int from, int omitted, int to, boolean indexed) {
    int mask = slots.length - 1;
    for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int row = (int) slots[slot] - 1;
      if ((slots[slot] ^ hash) >>> Integer.SIZE == 0
          && ((indexed && !hasCollision) || hasItems(row, ids, from, omitted, to))) {
        return row;
      }
    }
    return ABSENT;
  }

  /**
   * Writes, for each item of {@code row}, the row without that item or {@link #ABSENT}.
   *
   * @param indexed whether all non-empty subsets are known to be indexed, which saves the cache
   *     misses of comparing their items
   */
  void findSubsetRows(int row, boolean indexed, int[] output, int outputOffset) {
    int from = offsets[row];
    int to = offsets[row + 1];
    long hash = computeHash(items, from, to);
    for (int index = from; index < to; index++) {
      output[outputOffset + index - from] =
          to - from == 1
              ? ABSENT
              : findRow(hash - hashItem(items[index]), items, from, index, to, indexed);
    }
  }

  private boolean hasItems(int row, int[] ids, int from, int omitted, int to) {
    int position = offsets[row];
    if (offsets[row + 1] - position != to - from - 1) {
      return false;
    }
    for (int index = from; index < to; index++) {
      if (index != omitted && ids[index] != items[position++]) {
        return false;
      }
    }
    return true;
  }

  /** A sum, so that the hash of a subset takes one subtraction. */
  private static long computeHash(int[] ids, int from, int to) {
    long hash = 0;
    for (int index = from; index < to; index++) {
      hash += hashItem(ids[index]);
    }
    return hash;
  }

  private static long hashItem(int id) {
    return HashCommon.murmurHash3(id + 1L);
  }
}
