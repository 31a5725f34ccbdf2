package io.bordermine.counting;

import static io.bordermine.counting.PrefixFilter.CONDITION_LENGTH;

import java.util.Arrays;

/**
 * Finds the prefixes that a {@link PrefixFilter} accepts by intersecting bitmaps, on one thread.
 */
final class PrefixMatcher {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** The bitmaps of this many baskets and a few thousand items stay in the L2 cache. */
  private static final int TILE_SIZE = 1024;

  private final PrefixFilter filter;
  private final BitmapWriter writer;
  private final Bitmaps bitmaps = new Bitmaps();
  private final Projection tile = new Projection();
  private final int[] sortBuffer = new int[Primitives.SORT_BUFFER_LENGTH];
  private final int[] metConditions;
  private final long[] intersections;

  /** The rank whose prefix each basket of the tile emitted last, or 0 while it is unsorted. */
  private final int[] lastRanks = new int[TILE_SIZE];

  PrefixMatcher(PrefixFilter filter, int rankCount) {
    this.filter = filter;
    this.writer = new BitmapWriter(Math.max(rankCount, filter.items.getRankLimit()));
    this.metConditions = new int[filter.conditions.length / CONDITION_LENGTH];
    this.intersections = new long[metConditions.length * Bitmaps.countWords(TILE_SIZE)];
  }

  /** Emits the accepted prefixes of unsorted baskets, and sorts only the baskets that have one. */
  void emitPrefixes(int[] entries, int[] basketStarts, int basketCount, PrefixSink sink) {
    for (int first = 0; first < basketCount; first += TILE_SIZE) {
      int end = Math.min(basketCount, first + TILE_SIZE);
      tile.size = 0;
      tile.appendEntries(entries, basketStarts[first], basketStarts[end] - basketStarts[first]);
      writer.beginBitmaps(filter.items, end - first, bitmaps);
      writer.writeBaskets(tile, bitmaps);
      Arrays.fill(lastRanks, 0);
      emitTile(entries, basketStarts, first, sink);
    }
  }

  private void emitTile(int[] entries, int[] basketStarts, int first, PrefixSink sink) {
    int wordCount =
        bitmaps.wordCount
            * PRIMITIVES.findIntersections(
                bitmaps, filter.conditions, metConditions, intersections);
    for (int offset = 0; offset < wordCount; offset++) {
      for (long word = intersections[offset]; word != 0; word &= word - 1) {
        int rank = filter.items.ranks[filter.conditions[metConditions[offset / bitmaps.wordCount]]];
        int basket = offset % bitmaps.wordCount * Long.SIZE + Long.numberOfTrailingZeros(word);
        int start = basketStarts[first + basket];
        if (lastRanks[basket] == 0) {
          PRIMITIVES.sortValues(
              entries, start + 1, basketStarts[first + basket + 1] - start - 1, sortBuffer);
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
