package io.bordermine.counting;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** Moves the high counts out of a row of {@link SearchGuide#visitRow}. */
final class RowExtractor {
  /** Up to this size, an insertion sort is faster than a pass over a bitmap of the ranks. */
  private static final int MAX_INSERTION_SORT_SIZE = 24;

  /** Each element has a rank in its high half and a count in its low half. */
  private long[] elements = new long[0];

  private long[] rankBits = new long[0];

  /** Resets {@code row} to zeros, and returns the number of counts above {@code watermark}. */
  int extractCounts(int[] row, int[] ranks, int rankCount, int watermark) {
    if (elements.length < rankCount) {
      elements = LongArrays.grow(elements, rankCount, 0);
    }
    if (watermark == 0) {
      return extractNonZeroCounts(row, ranks, rankCount);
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

  /** In a small window, a branch on the count would be unpredictable. */
  private int extractNonZeroCounts(int[] row, int[] ranks, int rankCount) {
    int size = 0;
    for (int index = 0; index < rankCount; index++) {
      int rank = ranks[index];
      int count = row[rank];
      row[rank] = 0;
      elements[size] = (long) rank << 32 | count;
      size += -count >>> 31;
    }
    return size;
  }

  /** Sorts the extracted counts. Their elements of {@code row} must be 0, and are so afterwards. */
  void sortByRank(int size, int[] row) {
    int sortedSize = 1;
    while (sortedSize < size && elements[sortedSize - 1] < elements[sortedSize]) {
      sortedSize++;
    }
    if (sortedSize >= size) {
      return;
    }
    if (size <= MAX_INSERTION_SORT_SIZE) {
      sortByInsertion(sortedSize, size);
    } else {
      sortByBitmap(size, row);
    }
  }

  private void sortByInsertion(int sortedSize, int size) {
    for (int index = sortedSize; index < size; index++) {
      long element = elements[index];
      int target = index;
      for (; target > 0 && elements[target - 1] > element; target--) {
        elements[target] = elements[target - 1];
      }
      elements[target] = element;
    }
  }

  private void sortByBitmap(int size, int[] row) {
    rankBits = LongArrays.ensureCapacity(rankBits, Math.ceilDiv(row.length, Long.SIZE));
    for (int index = 0; index < size; index++) {
      int rank = getRank(index);
      row[rank] = getCount(index);
      rankBits[rank >>> 6] |= 1L << rank;
    }
    for (int word = 0, index = 0; index < size; word++) {
      for (long bits = rankBits[word]; bits != 0; bits &= bits - 1) {
        int rank = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        elements[index++] = (long) rank << 32 | row[rank];
        row[rank] = 0;
      }
      rankBits[word] = 0;
    }
  }

  int getRank(int index) {
    return (int) (elements[index] >>> 32);
  }

  int getCount(int index) {
    return (int) elements[index];
  }
}
