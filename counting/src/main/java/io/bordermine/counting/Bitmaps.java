package io.bordermine.counting;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Bitmaps of equal length in one array. */
final class Bitmaps {
  static final int WORDS_PER_VECTOR = 8;

  /** Bitmaps after the last, which {@link Primitives#countIntersections} may read. */
  private static final int PADDING_COUNT = Primitives.COLUMN_COUNT - 1;

  long[] words = new long[0];
  int wordCount;

  static int countWords(int basketCount) {
    return Math.ceilDiv(basketCount, Long.SIZE * WORDS_PER_VECTOR) * WORDS_PER_VECTOR;
  }

  /** Changes the dimensions, which leaves the content undefined. */
  void resize(int bitmapCount, int newWordCount) {
    wordCount = newWordCount;
    words = LongArrays.grow(words, getOffset(bitmapCount + PADDING_COUNT), 0);
  }

  void clearRange(int start, int end) {
    Arrays.fill(words, getOffset(start), getOffset(end), 0);
  }

  int getOffset(int index) {
    return index * wordCount;
  }
}
