package io.bordermine.counting;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes the large array of one scan on to the next. A new one would coexist with its uncollected
 * predecessor, and zeroing it delays every safepoint. See journal/decisions/site-memory.md.
 */
final class SpareArray {
  /** A small scan must not take the array from a window scan. */
  static final int MIN_LENGTH = 1 << 24;

  private SoftReference<short[]> spare = new SoftReference<>(null);

  /** Returns an array of at least {@code minLength} undefined values. */
  short[] acquireArray(int minLength) {
    if (minLength < MIN_LENGTH) {
      return new short[minLength];
    }
    short[] array = removeSpare(minLength);
    // The window may be slightly larger at the next scan.
    return array == null ? new short[minLength + minLength / 32] : array;
  }

  private synchronized short @Nullable [] removeSpare(int minLength) {
    short[] array = spare.get();
    spare.clear();
    return array != null && array.length >= minLength ? array : null;
  }

  /** Keeps the longer of {@code array} and the spare one. */
  synchronized void releaseArray(short[] array) {
    if (array.length < MIN_LENGTH) {
      return;
    }
    short[] other = spare.get();
    if (other == null || other.length < array.length) {
      spare.clear();
      spare = new SoftReference<>(array);
    }
  }
}
