package io.bordermine.counting;

import java.util.Arrays;

/**
 * Loops over <em>entries</em>: baskets in one array, each preceded by a separator of value 0.
 *
 * <p>Basket lengths are unpredictable, so these loops treat separators as data and do not branch.
 */
final class Entries {
  private Entries() {}

  /** Returns -1 for a separator and 0 for an item. */
  static int getSeparatorMask(int entry) {
    return (entry - 1) >> 31;
  }

  static void addToHistogram(int[] entries, int size, int[] counts) {
    for (int index = 0; index < size; index++) {
      counts[entries[index]]++;
    }
  }

  /** Returns a mapping for {@link #mapEntries} that keeps only the separators. */
  static int[] createMapping(int size) {
    int[] mapping = new int[size];
    Arrays.fill(mapping, 1, size, -1);
    return mapping;
  }

  /**
   * Replaces each entry by its element of {@code mapping}, drops negative results, and returns the
   * new size.
   */
  static int mapEntries(int[] entries, int size, int[] mapping) {
    for (int index = 0; index < size; index++) {
      entries[index] = mapping[entries[index]];
    }
    return Primitives.getInstance().removeNegatives(entries, size);
  }

  /**
   * Drops the baskets without an item whose element of {@code masks} is -1, and returns the new
   * size. All other elements are 0.
   */
  static int retainBaskets(int[] entries, int size, int[] masks) {
    int end = 0;
    int retainedEnd = 0;
    int retainedMask = 0;
    for (int index = 0; index < size; index++) {
      int entry = entries[index];
      int separatorMask = getSeparatorMask(entry);
      end += (retainedEnd - end) & separatorMask;
      entries[end++] = entry;
      retainedMask = (retainedMask & ~separatorMask) | masks[entry];
      retainedEnd += (end - retainedEnd) & retainedMask;
    }
    return retainedEnd;
  }
}
