package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Caches the codes of names that are decimal numbers of up to 6 digits, in an array indexed by
 * value. A lookup reads one cache line, where {@link ByteStringIndex} reads two and may collide.
 */
final class NumberCache {
  private static final int MAX_DIGIT_COUNT = 6;
  private static final long ZEROS = 0x3030303030303030L;

  /** The code of each value plus 1, or 0. */
  private int[] entries = new int[0];

  /** Returns the value of a cacheable name, which has no leading zero, or -1. */
  static int parseNumber(byte[] bytes, int offset, int length) {
    long word = ByteStringIndex.readWord(bytes, offset) ^ ZEROS;
    long digits = word << (-Byte.SIZE * length);
    if (length < 1
        || length > MAX_DIGIT_COUNT
        || ((digits | (digits + 0x0606060606060606L)) & 0xF0F0F0F0F0F0F0F0L) != 0
        || ((byte) word == 0 && length > 1)) {
      return -1;
    }
    // Each multiplication joins adjacent groups of 1, 2 and 4 digits.
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long halves = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (int) ((halves * (1 + (10_000L << 32))) >>> 32);
  }

  /** Caches the code of a name, if it is such a number. */
  void putCode(byte[] bytes, int offset, int length, int code) {
    int value = parseNumber(bytes, offset, length);
    if (value >= 0) {
      entries = IntArrays.grow(entries, value + 1);
      entries[value] = code + 1;
    }
  }

  /** Implements {@link BasketBatchBuilder#findCodes}. */
  void findCodes(byte[] bytes, int[] delimiters, int count, int[] codes) {
    for (int index = 0; index < count; index++) {
      int offset = delimiters[index] + 1;
      int value = parseNumber(bytes, offset, delimiters[index + 1] - offset);
      codes[index] = value >= 0 && value < entries.length ? entries[value] - 1 : -1;
    }
  }
}
