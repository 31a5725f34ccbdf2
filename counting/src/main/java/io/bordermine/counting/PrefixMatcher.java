package io.bordermine.counting;

import static io.bordermine.counting.BitmapWriter.TILE_WORD_COUNT;

import java.util.Arrays;

/**
 * Finds the prefixes that a {@link PrefixFilter} accepts by intersecting bitmaps, on one thread.
 */
final class PrefixMatcher {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** This many baskets stay in the writer's tile. */
  private static final int GROUP_SIZE = BitmapWriter.FLUSH_THRESHOLD - 1;

  private final PrefixFilter filter;
  private final BitmapWriter writer;
  private final Projection group = new Projection();
  private final int[] sortBuffer = new int[Primitives.SORT_BUFFER_LENGTH];
  private final int[] matchedRanks;
  private final long[] intersections;

  /** The rank whose prefix each basket of the group emitted last, or 0 while it is unsorted. */
  private final int[] lastRanks = new int[GROUP_SIZE];

  PrefixMatcher(PrefixFilter filter, int rankCount) {
    this.filter = filter;
    this.writer =
        new BitmapWriter(
            PRIMITIVES, Math.max(rankCount, filter.items.getRankLimit()), new Bitmaps());
    this.matchedRanks = new int[filter.conditions.length / PrefixFilter.CONDITION_LENGTH];
    this.intersections = new long[matchedRanks.length * TILE_WORD_COUNT];
  }

  /** Emits the accepted prefixes of unsorted baskets, and sorts only the baskets that have one. */
  void emitPrefixes(int[] entries, int[] basketStarts, int basketCount, PrefixSink sink) {
    for (int first = 0; first < basketCount; first += GROUP_SIZE) {
      int end = Math.min(basketCount, first + GROUP_SIZE);
      group.size = 0;
      group.appendEntries(entries, basketStarts[first], basketStarts[end] - basketStarts[first]);
      writer.beginBitmaps(filter.items, end - first);
      writer.writeBaskets(group);
      Arrays.fill(lastRanks, 0);
      emitMatches(entries, basketStarts, first, sink);
    }
  }

  private void emitMatches(int[] entries, int[] basketStarts, int firstBasket, PrefixSink sink) {
    int matchCount =
        PRIMITIVES.findIntersections(writer.tile, filter.conditions, matchedRanks, intersections);
    for (int offset = 0; offset < matchCount * TILE_WORD_COUNT; offset++) {
      for (long word = intersections[offset]; word != 0; word &= word - 1) {
        int rank = matchedRanks[offset / TILE_WORD_COUNT];
        int basket = offset % TILE_WORD_COUNT * Long.SIZE + Long.numberOfTrailingZeros(word);
        int start = basketStarts[firstBasket + basket];
        if (lastRanks[basket] == 0) {
          PRIMITIVES.sortValues(
              entries, start + 1, basketStarts[firstBasket + basket + 1] - start - 1, sortBuffer);
        }
        if (lastRanks[basket] != rank) {
          lastRanks[basket] = rank;
          emitPrefix(rank, entries, start, sink);
        }
      }
    }
  }

  private static void emitPrefix(int rank, int[] entries, int start, PrefixSink sink) {
    int end = start;
    while (entries[end] != rank) {
      end++;
    }
    sink.addPrefix(rank, entries, start, end - start);
  }
}
