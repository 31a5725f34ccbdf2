package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Removes from bitmaps the baskets that a mask lacks, on one thread. */
final class BitmapCompressor {
  /**
   * For each word of the mask, the index of its first bit in a result. Its bits stay in one word.
   */
  private int[] bitIndexes = new int[0];

  private Bitmaps source = new Bitmaps();
  private int maskOffset;

  /**
   * Selects the bitmap at {@code index} as the mask, and returns the length of a result in bits.
   */
  int selectMask(Bitmaps bitmaps, int index) {
    source = bitmaps;
    maskOffset = bitmaps.getOffset(index);
    bitIndexes = IntArrays.grow(bitIndexes, bitmaps.wordCount, 0);
    int end = 0;
    for (int offset = 0; offset < bitmaps.wordCount; offset++) {
      int bitCount = Long.bitCount(bitmaps.words[maskOffset + offset]);
      bitIndexes[offset] = Math.max(end, (end + bitCount - 1) & -Long.SIZE);
      end = bitIndexes[offset] + bitCount;
    }
    return end + 1;
  }

  /**
   * Writes the masked bits of the source's bitmap at {@code index} to a bitmap of {@code target}.
   */
  void compressBitmap(int index, Bitmaps target, int targetIndex) {
    long[] words = source.words;
    long[] targetWords = target.words;
    int start = source.getOffset(index);
    int targetStart = target.getOffset(targetIndex);
    target.clearRange(targetIndex, targetIndex + 1);
    long word = 0;
    for (int offset = 0; offset < source.wordCount; offset++) {
      int bitIndex = bitIndexes[offset];
      long bits = Long.compress(words[start + offset], words[maskOffset + offset]);
      word = (word & ~(-1L << bitIndex)) | (bits << bitIndex);
      targetWords[targetStart + (bitIndex >> 6)] = word;
    }
  }
}
