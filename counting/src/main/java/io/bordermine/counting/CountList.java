package io.bordermine.counting;

import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Non-zero counts under distinct non-negative keys, in no specified order. */
public final class CountList {
  private static final int RADIX_BITS = 11;

  private long[] keys = new long[16];
  private int[] counts = new int[16];
  private int size;

  public int size() {
    return size;
  }

  public long getKey(int index) {
    return keys[index];
  }

  public long getCount(int index) {
    return counts[index];
  }

  /** Returns the counts sorted by key. */
  public SparseVector toVector() {
    SparseVector sorted = sortRows();
    if (sorted != null) {
      return sorted;
    }
    long[] values = new long[size];
    Arrays.setAll(values, this::getCount);
    return sortByKey(Arrays.copyOf(keys, size), values);
  }

  /**
   * A search lists the candidates of one parent together and in order, so only those rows need
   * sorting. Returns null if the keys are not in such rows.
   */
  private @Nullable SparseVector sortRows() {
    int[] starts = new int[size + 1];
    int rowCount = 0;
    long previous = -1;
    for (int index = 0; index < size; previous = keys[index++]) {
      long parentChange = (keys[index] ^ previous) >>> Integer.SIZE;
      if ((parentChange | (previous - keys[index]) >>> 63) == 0) {
        return null;
      }
      starts[rowCount] = index;
      rowCount += (int) (-parentChange >>> 63);
    }
    starts[rowCount] = size;
    long[] parents = new long[rowCount];
    long[] ranges = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      parents[row] = keys[starts[row]] >>> Integer.SIZE;
      ranges[row] = (long) starts[row] << Integer.SIZE | starts[row + 1];
    }
    SparseVector rows = sortByKey(parents, ranges);
    for (int row = 1; row < rowCount; row++) {
      if (rows.keys()[row] == rows.keys()[row - 1]) {
        return null;
      }
    }
    return gatherRanges(rows.values());
  }

  /** Each of {@code ranges} has a start in its high half and an end in its low half. */
  private SparseVector gatherRanges(long[] ranges) {
    // Rows are short, so one loop over the jumps between them is faster than a loop for each.
    int[] jumps = new int[size];
    int position = 0;
    int previousEnd = 0;
    for (long range : ranges) {
      int start = (int) (range >>> Integer.SIZE);
      jumps[position] = start - previousEnd;
      previousEnd = (int) range;
      position += previousEnd - start;
    }
    long[] sortedKeys = new long[size];
    long[] values = new long[size];
    for (int index = 0, source = 0; index < size; index++, source++) {
      source += jumps[index];
      sortedKeys[index] = keys[source];
      values[index] = counts[source];
    }
    return new SparseVector(sortedKeys, values);
  }

  /** Overwrites both arrays. */
  private static SparseVector sortByKey(long[] keys, long[] values) {
    long unsortedBits = 0;
    long descents = 0;
    long previous = 0;
    for (long key : keys) {
      unsortedBits |= key;
      descents |= key - previous;
      previous = key;
    }
    SparseVector source = new SparseVector(keys, values);
    if (descents >= 0) {
      return source;
    }
    SparseVector target = new SparseVector(new long[keys.length], new long[keys.length]);
    while (unsortedBits != 0) {
      int shift = Long.numberOfTrailingZeros(unsortedBits);
      sortByDigit(source, target, shift);
      unsortedBits &= -1L << RADIX_BITS << shift;
      SparseVector sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }

  private static void sortByDigit(SparseVector source, SparseVector target, int shift) {
    int mask = (1 << RADIX_BITS) - 1;
    int[] offsets = new int[mask + 2];
    long[] keys = source.keys();
    for (long key : keys) {
      offsets[((int) (key >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (int index = 0; index < keys.length; index++) {
      int offset = offsets[(int) (keys[index] >>> shift) & mask]++;
      target.keys()[offset] = keys[index];
      target.values()[offset] = source.values()[index];
    }
  }

  public void add(long key, int count) {
    if (size == keys.length) {
      reserveCapacity(size + 1);
    }
    keys[size] = key;
    counts[size++] = count;
  }

  void clear() {
    size = 0;
  }

  void addAll(CountList other) {
    reserveCapacity(size + other.size);
    System.arraycopy(other.keys, 0, keys, size, other.size);
    System.arraycopy(other.counts, 0, counts, size, other.size);
    size += other.size;
  }

  private void reserveCapacity(int capacity) {
    keys = LongArrays.grow(keys, capacity);
    counts = IntArrays.grow(counts, capacity);
  }
}
