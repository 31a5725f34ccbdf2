package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The itemsets that an {@link ItemsetMatcher} looks for. Each of their items has a <em>column</em>,
 * which is a bitmap of baskets in the matcher's tile. Threads share a finished instance.
 */
final class MatchConditions {
  /** The number of columns that {@link Primitives#findIntersections} tests for each itemset. */
  static final int FILTER_LENGTH = 4;

  /** An odd number of cache lines, so that the same word of all columns uses every cache set. */
  private static final int COLUMN_STRIDE = ItemsetMatcher.WORD_COUNT + Bitmaps.WORDS_PER_VECTOR;

  /** All other items share these columns. With only one, each write would wait for the last. */
  private static final int UNUSED_COLUMN_COUNT = 16;

  /** The offset of each dictionary code's column. */
  final int[] columnsByCode;

  /**
   * The columns after the {@link #filters}, for each itemset from its element of {@link #starts}.
   */
  final IntArrayList columns = new IntArrayList();

  final IntArrayList starts = IntArrayList.of(0);

  /** The first columns of each itemset. A short one repeats its last. */
  final IntArrayList filters = new IntArrayList();

  private int tileLength = UNUSED_COLUMN_COUNT * COLUMN_STRIDE;

  MatchConditions(int codeCount) {
    columnsByCode = new int[codeCount];
    Arrays.setAll(columnsByCode, code -> code % UNUSED_COLUMN_COUNT * COLUMN_STRIDE);
  }

  /** Adds the itemset with one or more {@code codes}, which should start with the rarest. */
  void addItemset(int[] codes) {
    for (int index = 0; index < Math.max(codes.length, FILTER_LENGTH); index++) {
      int column = assignColumn(codes[Math.min(index, codes.length - 1)]);
      (index < FILTER_LENGTH ? filters : columns).add(column);
    }
    starts.add(columns.size());
  }

  private int assignColumn(int code) {
    if (columnsByCode[code] < UNUSED_COLUMN_COUNT * COLUMN_STRIDE) {
      columnsByCode[code] = tileLength;
      tileLength = Math.addExact(tileLength, COLUMN_STRIDE);
    }
    return columnsByCode[code];
  }

  int size() {
    return starts.size() - 1;
  }

  int getTileLength() {
    return tileLength;
  }
}
