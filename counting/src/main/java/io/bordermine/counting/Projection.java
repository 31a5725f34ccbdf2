package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** The {@link Entries} of the baskets that contain a prefix, reduced to ranks below the prefix. */
final class Projection {
  int[] entries = new int[0];
  int size;

  void append(int[] source, int start, int length) {
    entries = IntArrays.grow(entries, Math.addExact(size, length));
    System.arraycopy(source, start, entries, size, length);
    size += length;
  }
}
