package io.bordermine.counting;

import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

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
    long unsortedBits = 0;
    for (int index = 0; index < size; index++) {
      unsortedBits |= keys[index];
    }
    SparseVector source = new SparseVector(Arrays.copyOf(keys, size), new long[size]);
    Arrays.setAll(source.values(), this::getCount);
    SparseVector target = new SparseVector(new long[size], new long[size]);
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
