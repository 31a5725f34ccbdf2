package io.bordermine.counting;

import java.util.Arrays;

/** The scalar form of the loops that {@link VectorPrimitives} implements with SIMD instructions. */
sealed class Primitives permits VectorPrimitives {
  /** Elements that an array needs after its content, which a loop may read or overwrite. */
  static final int PADDING = 32;

  /** The low bits of a range hold its length, and the high bits its start. */
  static final int LENGTH_BITS = 8;

  static final int MAX_RANGE_LENGTH = (1 << LENGTH_BITS) - 1;

  /** Returns the fastest implementation that this JVM supports. */
  static Primitives getInstance() {
    return Selection.INSTANCE;
  }

  /**
   * Copies unsigned values, and stops before a range of {@link #MAX_RANGE_LENGTH} or when {@code
   * target} may be too small. Returns the index of the first range that it did not copy.
   */
  int gatherRanges(short[] source, int[] ranges, int fromIndex, int toIndex, Projection target) {
    int[] entries = target.entries;
    int maxSize = entries.length - MAX_RANGE_LENGTH - PADDING;
    int size = target.size;
    int index = fromIndex;
    for (; index < toIndex && size <= maxSize; index++) {
      int length = ranges[index] & MAX_RANGE_LENGTH;
      if (length == MAX_RANGE_LENGTH) {
        break;
      }
      widenValues(source, ranges[index] >>> LENGTH_BITS, entries, size, length);
      size += length;
    }
    target.size = size;
    return index;
  }

  /** Copies unsigned 16-bit values. */
  void widenValues(short[] source, int start, int[] target, int offset, int length) {
    for (int index = 0; index < length; index++) {
      target[offset + index] = source[start + index] & 0xFFFF;
    }
  }

  void copyValues(int[] source, int start, int[] target, int offset, int length) {
    System.arraycopy(source, start, target, offset, length);
  }

  /** Copies distinct values in ascending order. */
  void sortValues(int[] source, int start, int[] target, int offset, int length) {
    System.arraycopy(source, start, target, offset, length);
    Arrays.sort(target, offset, offset + length);
  }

  /** Returns the size of the intersection of two bitmaps. {@code length} is a multiple of 8. */
  int countIntersection(long[] words, int first, int second, int length) {
    int count = 0;
    for (int index = 0; index < length; index++) {
      count += Long.bitCount(words[first + index] & words[second + index]);
    }
    return count;
  }

  private static final class Selection {
    static final Primitives INSTANCE =
        !Boolean.getBoolean("bordermine.scalar")
                && ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                // Without the C2 compiler, vector operations are far slower than scalar loops.
                && !System.getProperty("java.vm.info", "").contains("emulated-client")
                && VectorPrimitives.isSupported()
            ? new VectorPrimitives()
            : new Primitives();
  }
}
