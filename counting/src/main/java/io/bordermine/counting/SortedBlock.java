package io.bordermine.counting;

import static io.bordermine.counting.Primitives.LENGTH_BITS;
import static io.bordermine.counting.Primitives.MAX_RANGE_LENGTH;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A part of a scan's baskets as ascending ranks, with the occurrences of a range of ranks. */
final class SortedBlock {
  /** With one more page, an entry's index still fits in the high bits of an occurrence. */
  static final int TARGET_ENTRY_COUNT = 1 << 22;

  private final short[] lowHalves;

  /** Null unless a rank exceeds 16 bits. */
  private final short @Nullable [] highHalves;

  private final int[] counts;

  /** For each indexed rank, the end of its part of {@link #occurrences}. */
  private final int[] ends;

  /** For each occurrence of a rank, the range of the entries before it in its basket. */
  private int[] occurrences = new int[0];

  /** Takes padded arrays of entries and the count of each rank. */
  SortedBlock(short[] lowHalves, short @Nullable [] highHalves, int[] counts) {
    this.lowHalves = lowHalves;
    this.highHalves = highHalves;
    this.counts = counts;
    this.ends = new int[counts.length];
  }

  int getOccurrenceCount(int rank) {
    return counts[rank];
  }

  /**
   * Lists the occurrences of the visited {@code items} from {@code start} to before {@code end}.
   */
  void indexOccurrences(Extensions items, int start, int end) {
    // The other ranks keep overwriting occurrence 0, which avoids a branch.
    Arrays.fill(ends, 0);
    int total = 1;
    for (int index = start; index < end; index++) {
      if (items.nodes[index] != Extensions.NOT_VISITED) {
        ends[items.ranks[index]] = total;
        total += counts[items.ranks[index]];
      }
    }
    if (occurrences.length < total) {
      occurrences = new int[total + total / 32];
    }
    deliverOccurrences();
  }

  private void deliverOccurrences() {
    for (int index = 0, start = 0; index < lowHalves.length - Primitives.PADDING; index++) {
      int rank = getEntry(index);
      start = Math.max(start, index & Entries.getSeparatorMask(rank));
      int end = ends[rank];
      occurrences[end] = start << LENGTH_BITS | Math.min(index - start, MAX_RANGE_LENGTH);
      ends[rank] = end + (-end >>> 31);
    }
  }

  /** Appends, for each basket that contains {@code rank}, the entries before it. */
  void gatherPrefixes(int rank, Projection target) {
    int end = ends[rank];
    for (int index = end - counts[rank]; index < end; index++) {
      if (highHalves == null) {
        index = Primitives.getInstance().gatherRanges(lowHalves, occurrences, index, end, target);
      }
      if (index < end) {
        for (int offset = occurrences[index] >>> LENGTH_BITS; getEntry(offset) != rank; offset++) {
          target.reserveCapacity(MAX_RANGE_LENGTH + 1);
          target.entries[target.size++] = getEntry(offset);
        }
      }
    }
  }

  private int getEntry(int index) {
    return (lowHalves[index] & 0xFFFF) | (highHalves == null ? 0 : highHalves[index] << 16);
  }
}
