package io.bordermine.counting;

import static io.bordermine.counting.BitmapWriter.TILE_WORD_COUNT;
import static io.bordermine.counting.MatchConditions.FILTER_LENGTH;
import static io.bordermine.counting.ProjectionStore.RANK_BIAS;

import java.util.Arrays;

/** The scalar form of the loops that {@link VectorPrimitives} implements with SIMD instructions. */
sealed class Primitives permits VectorPrimitives {
  /** Elements that an array needs after its content, which a loop may read or overwrite. */
  static final int PADDING = 64;

  /** The longest range that is sorted in quadratic time. */
  static final int MAX_SHORT_SORT_LENGTH = 256;

  static final int SORT_BUFFER_LENGTH = MAX_SHORT_SORT_LENGTH + PADDING;

  /** {@link #countIntersections} may read bitmaps and write counts in groups of this size. */
  static final int COLUMN_COUNT = 4;

  /** The number of values that {@link #copyRecord} may read and write. */
  static final int SHORT_COPY_LENGTH = 32;

  /** Returns the fastest implementation that this JVM supports. */
  static Primitives getInstance() {
    return Selection.INSTANCE;
  }

  /** Returns the time of intersecting 512 bits, relative to one vector population count. */
  int getIntersectionCost() {
    return 4;
  }

  /** Returns whether a {@link BitmapCompressor} costs less than the intersections that it saves. */
  boolean isCompressionFaster() {
    return false;
  }

  /**
   * Writes the index of each separator, then {@code size}, and returns the number of separators.
   */
  int findSeparators(int[] entries, int size, int[] indexes) {
    int count = 0;
    for (int index = 0; index < size; index++) {
      indexes[count] = index;
      count -= Entries.getSeparatorMask(entries[index]);
    }
    indexes[count] = size;
    return count;
  }

  /** Copies {@code length} values, at most {@link #SHORT_COPY_LENGTH}, within one array. */
  void copyRecord(short[] values, int start, int offset, int length) {
    System.arraycopy(values, start, values, offset, length);
  }

  /** Converts records of {@link ProjectionStore} to entries. */
  void decodeRecords(short[] source, int start, int[] target, int offset, int length) {
    for (int index = 0; index < length; index++) {
      target[offset + index] = source[start + index] & 0xFFFF;
    }
    // C2 vectorizes this loop only without the widening.
    for (int index = offset; index < offset + length; index++) {
      target[index] = Math.max(target[index] - RANK_BIAS, 0);
    }
  }

  /** Converts ranks to their values in a record of {@link ProjectionStore}. */
  void encodeRanks(int[] source, int start, short[] target, int offset, int length) {
    for (int index = 0; index < length; index++) {
      target[offset + index] = (short) (source[start + index] + RANK_BIAS);
    }
  }

  /** Removes the negative values, and returns the new size. */
  int removeNegatives(int[] values, int size) {
    int newSize = 0;
    for (int index = 0; index < size; index++) {
      int value = values[index];
      values[newSize] = value;
      newSize += ~value >>> 31;
    }
    return newSize;
  }

  /**
   * Sets the bits of entries in the writer's tile, at least for the selected ranks. Returns {@code
   * size}, or the index at which the tile may be full.
   */
  int setBits(int[] entries, int start, int size, BitmapWriter writer) {
    long[] tile = writer.tile;
    int end = Math.min(size, start + BitmapWriter.TILE_SIZE - writer.tileBasketCount);
    int basket = writer.tileBasketCount - 1;
    for (int index = start; index < end; index++) {
      basket -= Entries.getSeparatorMask(entries[index]);
      tile[entries[index] * (BitmapWriter.TILE_SIZE / Long.SIZE) + (basket >> 6)] |= 1L << basket;
    }
    writer.tileBasketCount = basket + 1;
    return end;
  }

  /** Moves one rank's words out of a tile, and keeps the incomplete last word as the first. */
  void flushColumn(long[] tile, int start, long[] target, int offset) {
    for (int index = 0; index < TILE_WORD_COUNT; index++) {
      target[offset + index] = tile[start + index];
      tile[start + index] = 0;
    }
    tile[start] = target[offset + TILE_WORD_COUNT - 1];
  }

  /**
   * Lists the matrix cell of each entry's pairs with the earlier items of its basket. Returns
   * {@code size}, or the index at which the list may be full.
   */
  int listPairs(int[] entries, int start, int size, PairMatrix matrix) {
    int count = 0;
    int index = start;
    for (; index < size && count < PairMatrix.MAX_EXTENSION_COUNT; index++) {
      if (entries[index] == ItemDictionary.SEPARATOR) {
        matrix.basketStart = index + 1;
      }
      int offset = PairMatrix.getRowOffset(entries[index]);
      for (int other = matrix.basketStart; other < index; other++) {
        matrix.listedCells[count++] = offset + entries[other];
      }
    }
    matrix.listedCount = count;
    return index;
  }

  void copyValues(int[] source, int start, int[] target, int offset, int length) {
    System.arraycopy(source, start, target, offset, length);
  }

  /**
   * Sorts distinct non-negative values. {@code buffer} has {@link #SORT_BUFFER_LENGTH} elements.
   */
  void sortValues(int[] values, int start, int length, int[] buffer) {
    if (length > MAX_SHORT_SORT_LENGTH) {
      Arrays.sort(values, start, start + length);
      return;
    }
    for (int index = start + 1; index < start + length; index++) {
      int value = values[index];
      int position = index;
      for (; position > start && values[position - 1] > value; position--) {
        values[position] = values[position - 1];
      }
      values[position] = value;
    }
  }

  /**
   * Counts the intersections of the bitmap at {@code index} with each one before it. The high
   * halves of {@code counts} receive the same for the next bitmap.
   */
  void countIntersections(Bitmaps bitmaps, int index, long[] counts) {
    int first = bitmaps.getOffset(index);
    int length = bitmaps.wordCount;
    for (int other = 0; other <= index; other++) {
      int second = bitmaps.getOffset(other);
      long count = other < index ? countIntersection(bitmaps.words, first, second, length) : 0;
      long nextCount = countIntersection(bitmaps.words, first + length, second, length);
      counts[other] = count | nextCount << Integer.SIZE;
    }
  }

  private static long countIntersection(long[] words, int first, int second, int length) {
    int count = 0;
    for (int index = 0; index < length; index++) {
      count += Long.bitCount(words[first + index] & words[second + index]);
    }
    return count;
  }

  /**
   * Intersects the columns of one filter of {@link MatchConditions} for each element of {@code
   * target}. Writes the index of each filter that some basket passes, above a bit for each non-zero
   * word, and returns their number.
   */
  int findIntersections(long[] tile, int[] filters, long[] target) {
    int count = 0;
    for (int index = 0; index < target.length; index++) {
      int first = filters[index * FILTER_LENGTH];
      int second = filters[index * FILTER_LENGTH + 1];
      int third = filters[index * FILTER_LENGTH + 2];
      int fourth = filters[index * FILTER_LENGTH + 3];
      long words = 0;
      for (int offset = 0; offset < ItemsetMatcher.WORD_COUNT; offset++) {
        long word =
            tile[first + offset]
                & tile[second + offset]
                & tile[third + offset]
                & tile[fourth + offset];
        if (word != 0) {
          words |= 1L << offset;
        }
      }
      target[count] = (long) index << 32 | words;
      count += (int) (-words >>> 63);
    }
    return count;
  }

  /** Writes the intersection of two bitmaps. {@code length} is a multiple of 8. */
  void intersectBitmaps(
      long[] words, int first, int second, long[] target, int offset, int length) {
    for (int index = 0; index < length; index++) {
      target[offset + index] = words[first + index] & words[second + index];
    }
  }

  private static final class Selection {
    static final Primitives INSTANCE =
        !Boolean.getBoolean("bordermine.scalar")
                && ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                // Without the C2 compiler, vector operations are far slower than scalar loops.
                && !System.getProperty("java.vm.info", "").contains("emulated-client")
                && VectorPrimitives.isSupported()
            ? VectorPrimitives.create()
            : new Primitives();
  }
}
