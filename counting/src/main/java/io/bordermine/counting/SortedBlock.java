package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A part of a scan's baskets as ascending ranks, and its projections on one range of ranks.
 *
 * <p>Reading each basket where an occurrence list points costs a cache miss per occurrence. This
 * class instead reads the baskets sequentially and appends each prefix to the projection of the
 * rank that follows it. See journal/counting-kernel.md.
 */
final class SortedBlock {
  /** Small enough that the TLB covers the projections while they are written. */
  static final int TARGET_ENTRY_COUNT = 1 << 22;

  private static final Primitives PRIMITIVES = Primitives.getInstance();

  private static final int MIN_EXTRAPOLATED_ENTRIES = 1 << 16;

  private short[] lowHalves = new short[Primitives.PADDING];

  /** Null unless a rank exceeds 16 bits. */
  private short @Nullable [] highHalves;

  /** A bit for each entry whose prefix belongs to the projection of its rank. */
  private long[] acceptedEntries = new long[1];

  private int entryCount;
  private final int[] projectionSizes;

  /** The end of each projected rank's entries, and 0 for other ranks. */
  private final int[] projectionEnds;

  private short[] lowProjections = new short[0];
  private short[] highProjections = new short[0];

  SortedBlock(int rankCount) {
    highHalves = rankCount > 1 << Short.SIZE ? lowHalves.clone() : null;
    projectionSizes = new int[rankCount];
    projectionEnds = new int[rankCount];
  }

  /**
   * Appends sorted baskets.
   *
   * @param progress the fraction of this block's input that has been read, which predicts its size
   */
  void appendEntries(int[] entries, int size, PrefixFilter filter, double progress) {
    int newCount = entryCount + size;
    if (newCount + Primitives.PADDING > lowHalves.length) {
      // Allocating fresh memory is slow, so the arrays grow about once.
      double growth =
          Math.min(1.02 / progress, newCount < MIN_EXTRAPOLATED_ENTRIES ? 4 : Double.MAX_VALUE);
      int capacity = (int) (growth * newCount) + Primitives.PADDING;
      lowHalves = Arrays.copyOf(lowHalves, capacity);
      highHalves = highHalves == null ? null : Arrays.copyOf(highHalves, capacity);
      acceptedEntries = Arrays.copyOf(acceptedEntries, capacity / Long.SIZE);
    }
    copyHalves(entries, size, 0, lowHalves, entryCount);
    if (highHalves != null) {
      copyHalves(entries, size, Short.SIZE, highHalves, entryCount);
    }
    acceptEntries(entries, size, filter);
    entryCount = newCount;
  }

  private static void copyHalves(int[] entries, int size, int shift, short[] target, int offset) {
    for (int index = 0; index < size; index++) {
      target[offset + index] = (short) (entries[index] >> shift);
    }
  }

  private void acceptEntries(int[] entries, int size, PrefixFilter filter) {
    long word = acceptedEntries[entryCount >> 6];
    long signature = 0;
    int prefixLength = 0;
    for (int index = 0; index < size; index++) {
      int rank = entries[index];
      int itemMask = ~Entries.getSeparatorMask(rank);
      long accepted = filter.testPrefix(rank, signature & itemMask);
      projectionSizes[rank] += prefixLength & (int) -accepted;
      int position = entryCount + index;
      word |= accepted << position;
      if ((position & 63) == 63) {
        acceptedEntries[position >> 6] = word;
        word = 0;
      }
      signature = (signature | 1L << rank) & itemMask;
      prefixLength = (prefixLength & itemMask) + 1;
    }
    acceptedEntries[(entryCount + size) >> 6] = word;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getProjectionSize(int rank) {
    return projectionSizes[rank];
  }

  /**
   * Builds the projections of the visited {@code items} from {@code start} to before {@code end}.
   */
  void projectRange(Extensions items, int start, int end) {
    lowProjections = projectHalves(items, start, end, lowHalves, lowProjections);
    if (highHalves != null) {
      highProjections = projectHalves(items, start, end, highHalves, highProjections);
    }
  }

  private short[] projectHalves(
      Extensions items, int start, int end, short[] source, short[] buffer) {
    int size = assignOffsets(items, start, end);
    short[] target = size <= buffer.length ? buffer : new short[size + size / 8];
    int firstRank = items.ranks[start];
    int rankSpan = Math.min(items.ranks[end - 1] - firstRank, 0xFFFF);
    for (int offset = 0, basketStart = 0; offset < entryCount; offset += Long.SIZE) {
      basketStart = scatterPrefixes(source, offset, basketStart, firstRank, rankSpan, target);
    }
    return target;
  }

  private int assignOffsets(Extensions items, int start, int end) {
    Arrays.fill(projectionEnds, 0);
    int size = Primitives.SHORT_COPY_LENGTH;
    for (int index = start; index < end; index++) {
      if (items.nodes[index] != Extensions.NOT_VISITED) {
        projectionEnds[items.ranks[index]] = size;
        size += projectionSizes[items.ranks[index]] + Primitives.SHORT_COPY_LENGTH;
      }
    }
    return size;
  }

  /** Handles 64 entries, and returns the start of the last basket among them. */
  private int scatterPrefixes(
      short[] source,
      int offset,
      int firstBasketStart,
      int firstRank,
      int rankSpan,
      short[] target) {
    long separators = PRIMITIVES.matchRange(lowHalves, offset, SEPARATOR, 0);
    if (highHalves != null) {
      separators &= PRIMITIVES.matchRange(highHalves, offset, SEPARATOR, 0);
    }
    long matches = PRIMITIVES.matchRange(lowHalves, offset, firstRank, rankSpan);
    matches &= acceptedEntries[offset >> 6];
    for (; matches != 0; matches &= matches - 1) {
      int index = offset + Long.numberOfTrailingZeros(matches);
      int start =
          findLastSeparator(separators & (matches ^ (matches - 1)), offset, firstBasketStart);
      int rank = (lowHalves[index] & 0xFFFF) | (highHalves == null ? 0 : highHalves[index] << 16);
      int end = projectionEnds[rank];
      // A rank that matches only in its low half copies nothing, to offset 0.
      int length = (index - start) & (-end >> 31);
      PRIMITIVES.copyShorts(source, start, target, end, length);
      projectionEnds[rank] = end + length;
    }
    return findLastSeparator(separators, offset, firstBasketStart);
  }

  private static int findLastSeparator(long separators, int offset, int defaultIndex) {
    int bit = Long.SIZE - 1 - Long.numberOfLeadingZeros(separators);
    return Math.max(defaultIndex, (offset + bit) | (bit >> 31));
  }

  /** Appends the projection of a visited rank of the current range. */
  void appendProjection(int rank, Projection target) {
    int size = projectionSizes[rank];
    int start = projectionEnds[rank] - size;
    target.reserveCapacity(size);
    PRIMITIVES.widenValues(lowProjections, start, target.entries, target.size, size);
    for (int index = 0; highHalves != null && index < size; index++) {
      target.entries[target.size + index] |= highProjections[start + index] << 16;
    }
    target.size += size;
  }
}
