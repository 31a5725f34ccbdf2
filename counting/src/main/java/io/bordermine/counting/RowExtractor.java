package io.bordermine.counting;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Moves the high counts out of a row of {@link SearchGuide#visitRow}. */
final class RowExtractor {
  /** Each element has a rank in its high half and a count in its low half. */
  private long[] elements = new long[0];

  /** Resets {@code row} to zeros, and returns the number of counts above {@code watermark}. */
  int extractCounts(int[] row, int[] ranks, int rankCount, int watermark) {
    if (elements.length < rankCount) {
      elements = LongArrays.grow(elements, rankCount, 0);
    }
    int size = 0;
    for (int index = 0; index < rankCount; index++) {
      int rank = ranks[index];
      int count = row[rank];
      row[rank] = 0;
      if (count > watermark) {
        elements[size++] = (long) rank << 32 | count;
      }
    }
    return size;
  }

  void sortByRank(int size) {
    Arrays.sort(elements, 0, size);
  }

  int getRank(int index) {
    return (int) (elements[index] >>> 32);
  }

  int getCount(int index) {
    return (int) elements[index];
  }
}
