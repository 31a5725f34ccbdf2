package io.bordermine.core.result;

/** A stable least-significant-digit sort whose passes cover only the range of the keys. */
final class RadixSort {
  /** The counters and the write positions of a pass fit in the L2 cache. */
  private static final int DIGIT_BITS = 11;

  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private RadixSort() {}

  /** Sorts {@code indexes} by descending {@code keys[index]}. */
  static void sortByDescendingKey(int[] indexes, long[] keys) {
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(keys.length);
    long[] source = new long[indexes.length];
    long differingBits = 0;
    for (int row = 0; row < indexes.length; row++) {
      source[row] = Math.multiplyExact(keys[indexes[row]], 1L << indexBits) | indexes[row];
      differingBits |= source[row] ^ source[0];
    }
    long[] target = new long[indexes.length];
    int endBit = Long.SIZE - Long.numberOfLeadingZeros(differingBits);
    for (int shift = indexBits; shift < endBit; shift += DIGIT_BITS) {
      distributeByDigit(source, target, shift);
      long[] sorted = target;
      target = source;
      source = sorted;
    }
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] = (int) (source[row] & ((1L << indexBits) - 1));
    }
  }

  private static void distributeByDigit(long[] source, long[] target, int shift) {
    int[] starts = new int[DIGIT_MASK + 1];
    for (long entry : source) {
      starts[(int) (entry >>> shift) & DIGIT_MASK]++;
    }
    for (int digit = DIGIT_MASK, start = 0; digit >= 0; digit--) {
      int count = starts[digit];
      starts[digit] = start;
      start += count;
    }
    for (long entry : source) {
      target[starts[(int) (entry >>> shift) & DIGIT_MASK]++] = entry;
    }
  }
}
