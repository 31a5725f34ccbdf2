package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** The {@link Entries} of the baskets that contain a prefix, reduced to ranks below the prefix. */
final class Projection {
  int[] entries = new int[0];
  int size;

  /** Ensures that {@code entryCount} more entries and the padding fit. */
  void reserveCapacity(int entryCount) {
    int capacity = Math.addExact(size, entryCount + Primitives.PADDING);
    if (capacity > entries.length) {
      entries = IntArrays.grow(entries, capacity, size);
    }
  }

  void appendEntries(int[] source, int start, int length) {
    reserveCapacity(length);
    Primitives.getInstance().copyValues(source, start, entries, size, length);
    size += length;
  }
}
