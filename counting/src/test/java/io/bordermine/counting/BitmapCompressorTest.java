package io.bordermine.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BitmapCompressorTest {
  @Test
  void preservesIntersectionsWithTheMask() {
    Random random = new Random(1);
    BitmapCompressor compressor = new BitmapCompressor();
    Bitmaps source = new Bitmaps();
    Bitmaps target = new Bitmaps();
    for (int trial = 0; trial < 500; trial++) {
      source.resize(3, Bitmaps.countWords(1 + random.nextInt(9000)));
      long[] masks = {0, -1, random.nextLong(), 1L << trial};
      int maskCount = 1 + trial % masks.length;
      Arrays.setAll(
          source.words,
          offset ->
              offset < source.getOffset(2) ? random.nextLong() : masks[random.nextInt(maskCount)]);
      target.resize(2, Bitmaps.countWords(compressor.selectMask(source, 2)));
      compressor.compressBitmap(1, target, 1);
      compressor.compressBitmap(0, target, 0);
      assertEquals(countIntersection(source, 3), countIntersection(target, 2));
    }
  }

  private static int countIntersection(Bitmaps bitmaps, int bitmapCount) {
    int count = 0;
    for (int offset = 0; offset < bitmaps.wordCount; offset++) {
      long word = -1;
      for (int index = 0; index < bitmapCount; index++) {
        word &= bitmaps.words[bitmaps.getOffset(index) + offset];
      }
      count += Long.bitCount(word);
    }
    return count;
  }
}
