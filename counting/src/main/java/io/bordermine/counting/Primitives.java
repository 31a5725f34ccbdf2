package io.bordermine.counting;

import java.util.Arrays;

/** The scalar form of the loops that {@link VectorPrimitives} implements with SIMD instructions. */
sealed class Primitives permits VectorPrimitives {
  /** Elements that an array needs after its content, which a loop may read or overwrite. */
  static final int PADDING = 64;

  /** The elements after its target range that {@link #copyShorts} may overwrite. */
  static final int SHORT_COPY_LENGTH = 32;

  /** Returns the fastest implementation that this JVM supports. */
  static Primitives getInstance() {
    return Selection.INSTANCE;
  }

  /**
   * Returns a bit for each of 64 values that is at most {@code span} above {@code first}, modulo
   * 2^16.
   */
  long matchRange(short[] values, int offset, int first, int span) {
    long matches = 0;
    for (int index = 0; index < Long.SIZE; index++) {
      matches |= (long) ((((values[offset + index] - first) & 0xFFFF) - span - 1) >>> 31) << index;
    }
    return matches;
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

  void copyShorts(short[] source, int start, short[] target, int offset, int length) {
    // A constant length makes the branches within the copy predictable.
    System.arraycopy(source, start, target, offset, Math.max(length, SHORT_COPY_LENGTH));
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
            ? new VectorPrimitives()
            : new Primitives();
  }
}
