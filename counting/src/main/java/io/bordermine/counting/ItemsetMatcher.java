package io.bordermine.counting;

import static io.bordermine.counting.MatchConditions.FILTER_LENGTH;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts listed itemsets on one thread, without sorting a basket. It converts a <em>tile</em> of
 * baskets to a bitmap for each item, and intersects the bitmaps of each itemset.
 */
final class ItemsetMatcher {
  /** The length of a bitmap. An {@code int} has a bit for each word. */
  static final int WORD_COUNT = Integer.SIZE;

  static final int TILE_SIZE = WORD_COUNT * Long.SIZE;

  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** Ends a tile of very long baskets early. */
  private static final int MAX_PENDING_SIZE = 1 << 18;

  final int[] counts;

  private final MatchConditions conditions;
  private final @Nullable MatchBuffer matches;
  private final PageBuffer buffer = new PageBuffer();
  private final long[] tile;
  private final long[] intersections;

  /** The baskets that are not matched yet. */
  private final Projection pending = new Projection();

  private int pendingCount;
  private int[] basketStarts = new int[0];

  /** Passes the baskets of each itemset to {@code matches}, unless that is null. */
  ItemsetMatcher(MatchConditions conditions, @Nullable MatchBuffer matches) {
    this.conditions = conditions;
    this.matches = matches;
    this.counts = new int[conditions.size()];
    this.tile = new long[conditions.getTileLength()];
    this.intersections = new long[conditions.size()];
  }

  void addPage(Segment.Page page) {
    pending.appendEntries(buffer.readPage(page), 0, page.entryCount());
    pendingCount += page.basketCount();
    if (pending.size >= MAX_PENDING_SIZE) {
      matchPending(pendingCount);
    } else if (pendingCount >= TILE_SIZE) {
      matchPending(pendingCount - pendingCount % TILE_SIZE);
    }
  }

  /** Completes {@link #counts} and the matches of the added pages. */
  void finishPages() {
    if (pendingCount > 0) {
      matchPending(pendingCount);
    }
    if (matches != null) {
      matches.flushMatches();
    }
  }

  private void matchPending(int basketCount) {
    basketStarts = IntArrays.grow(basketStarts, pendingCount + Primitives.PADDING, 0);
    PRIMITIVES.findSeparators(pending.entries, pending.size, basketStarts);
    for (int first = 0; first < basketCount; first += TILE_SIZE) {
      Arrays.fill(tile, 0);
      setBits(basketStarts[first], basketStarts[Math.min(basketCount, first + TILE_SIZE)]);
      if (matches != null) {
        matches.startTile(pending.entries, basketStarts, first);
      }
      countIntersections(
          PRIMITIVES.findIntersections(tile, conditions.filters.elements(), intersections));
    }
    pendingCount -= basketCount;
    pending.size -= basketStarts[basketCount];
    System.arraycopy(pending.entries, basketStarts[basketCount], pending.entries, 0, pending.size);
  }

  private void setBits(int start, int end) {
    int[] entries = pending.entries;
    int[] columnsByCode = conditions.columnsByCode;
    for (int index = start, basket = -1; index < end; index++) {
      basket -= Entries.getSeparatorMask(entries[index]);
      tile[columnsByCode[entries[index]] + (basket >> 6)] |= 1L << basket;
    }
  }

  private void countIntersections(int intersectionCount) {
    int[] filters = conditions.filters.elements();
    int[] columns = conditions.columns.elements();
    int[] starts = conditions.starts.elements();
    for (int index = 0; index < intersectionCount; index++) {
      int itemset = (int) (intersections[index] >>> 32);
      for (int words = (int) intersections[index]; words != 0; words &= words - 1) {
        int offset = Integer.numberOfTrailingZeros(words);
        long word = -1;
        for (int column = 0; column < FILTER_LENGTH; column++) {
          word &= tile[filters[itemset * FILTER_LENGTH + column] + offset];
        }
        for (int column = starts[itemset]; column < starts[itemset + 1]; column++) {
          word &= tile[columns[column] + offset];
        }
        counts[itemset] += Long.bitCount(word);
        if (matches != null) {
          matches.addMatches(itemset, offset, word);
        }
      }
    }
  }
}
