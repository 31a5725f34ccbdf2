package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** A part of a scan's baskets as ascending ranks, with the occurrences of a range of ranks. */
final class SortedBlock {
  static final int TARGET_ENTRY_COUNT = 1 << 22;

  private final int[] counts;
  private final int[] ends;
  private int[] entries = new int[0];
  private int[] occurrences = new int[0];
  private int size;

  SortedBlock(int rankCount) {
    counts = new int[rankCount];
    ends = new int[rankCount];
  }

  void appendEntries(int[] source, int length) {
    entries = IntArrays.grow(entries, size + length);
    System.arraycopy(source, 0, entries, size, length);
    Entries.addToHistogram(source, length, counts);
    size += length;
  }

  int getOccurrenceCount(int rank) {
    return counts[rank];
  }

  void indexOccurrences(Extensions items, int start, int end) {
    byte[] steps = new byte[counts.length];
    java.util.Arrays.fill(ends, 0);
    int total = 1;
    for (int index = start; index < end; index++) {
      if (items.nodes[index] != Extensions.NOT_VISITED) {
        int rank = items.ranks[index];
        steps[rank] = 1;
        ends[rank] = total;
        total += counts[rank];
      }
    }
    occurrences = IntArrays.ensureCapacity(occurrences, total, 0);
    for (int index = 0; index < size; index++) {
      int rank = entries[index];
      occurrences[ends[rank]] = index;
      ends[rank] += steps[rank];
    }
  }

  /** Appends, for each basket that contains {@code rank}, the entries before it. */
  void gatherPrefixes(int rank, Projection target) {
    for (int index = ends[rank] - counts[rank]; index < ends[rank]; index++) {
      int end = occurrences[index];
      int start = end - 1;
      while (entries[start] != 0) {
        start--;
      }
      target.append(entries, start, end - start);
    }
  }
}
