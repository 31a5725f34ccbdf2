package io.bordermine.counting;

import static io.bordermine.counting.ItemsetMatcher.TILE_SIZE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the baskets of each itemset from one {@link ItemsetMatcher}, and adds their items to the
 * itemset's {@link JoinCounts} whenever it is full.
 */
final class MatchBuffer {
  /** Entries and matches. A flush visits every join, and reads the baskets in random order. */
  private static final int CAPACITY = 1 << 21;

  /** Baskets that are gathered together, within the L1 cache. */
  private static final int GATHER_COUNT = 128;

  private static final int ENTRIES_PER_CACHE_LINE = 16;

  /** Keeps the compiler from removing the reads of a prefetch. */
  int prefetchSum;

  private final @Nullable JoinCounts[] joins;
  private final int[] row;

  /** Each matched basket once, with its item count in place of its separator. */
  private final Projection baskets = new Projection();

  private final Projection gathered = new Projection();

  /** Pairs of an itemset and an offset in {@link #baskets}. */
  private final IntArrayList matches = new IntArrayList();

  private final long[] tileBaskets = new long[ItemsetMatcher.WORD_COUNT];
  private final int[] tileOffsets = new int[TILE_SIZE];
  private int[] tileEntries = new int[0];
  private int[] basketStarts = new int[0];
  private int firstBasket;

  private final int[] itemsetEnds;
  private int[] sortedOffsets = new int[0];

  /** Takes the joins of each itemset, or null for one that has none. Threads may share them. */
  MatchBuffer(@Nullable JoinCounts[] joins, int codeCount) {
    this.joins = joins;
    this.row = new int[codeCount];
    this.itemsetEnds = new int[joins.length];
  }

  /** Starts the tile at {@code firstBasket}. The arrays must not change until its last match. */
  void startTile(int[] entries, int[] basketStarts, int firstBasket) {
    this.tileEntries = entries;
    this.basketStarts = basketStarts;
    this.firstBasket = firstBasket;
    Arrays.fill(tileBaskets, 0);
  }

  /** Adds the baskets in the {@code word} at {@code offset} of the current tile. */
  void addMatches(int itemset, int offset, long word) {
    if (joins[itemset] != null) {
      copyBaskets(offset, word & ~tileBaskets[offset]);
      itemsetEnds[itemset] += Long.bitCount(word);
      for (long bits = word; bits != 0; bits &= bits - 1) {
        matches.add(itemset);
        matches.add(tileOffsets[offset * Long.SIZE + Long.numberOfTrailingZeros(bits)]);
      }
      if (baskets.size + matches.size() >= CAPACITY) {
        flushMatches();
      }
    }
  }

  private void copyBaskets(int offset, long word) {
    tileBaskets[offset] |= word;
    for (long bits = word; bits != 0; bits &= bits - 1) {
      int basket = offset * Long.SIZE + Long.numberOfTrailingZeros(bits);
      int start = basketStarts[firstBasket + basket];
      int length = basketStarts[firstBasket + basket + 1] - start;
      tileOffsets[basket] = baskets.size;
      baskets.appendEntries(tileEntries, start, length);
      baskets.entries[tileOffsets[basket]] = length - 1;
    }
  }

  void flushMatches() {
    sortMatches();
    for (int itemset = 0, start = 0; itemset < joins.length; start = itemsetEnds[itemset++]) {
      JoinCounts target = joins[itemset];
      if (target != null && start < itemsetEnds[itemset]) {
        target.clearRow(row);
        for (int first = start; first < itemsetEnds[itemset]; first += GATHER_COUNT) {
          gatherBaskets(first, Math.min(itemsetEnds[itemset], first + GATHER_COUNT));
          Entries.addToHistogram(gathered.entries, gathered.size, row);
        }
        target.addRow(row);
      }
    }
    Arrays.fill(itemsetEnds, 0);
    matches.clear();
    Arrays.fill(tileBaskets, 0);
    baskets.size = 0;
  }

  private void sortMatches() {
    for (int itemset = 0, total = 0; itemset < itemsetEnds.length; itemset++) {
      int count = itemsetEnds[itemset];
      itemsetEnds[itemset] = total;
      total += count;
    }
    sortedOffsets = IntArrays.grow(sortedOffsets, matches.size() / 2, 0);
    int[] pairs = matches.elements();
    for (int index = 0; index < matches.size(); index += 2) {
      sortedOffsets[itemsetEnds[pairs[index]]++] = pairs[index + 1];
    }
  }

  private void gatherBaskets(int start, int end) {
    int[] entries = baskets.entries;
    // Without the branches of the second loop, the cache misses overlap.
    for (int index = start; index < end; index++) {
      prefetchSum +=
          entries[sortedOffsets[index]] + entries[sortedOffsets[index] + ENTRIES_PER_CACHE_LINE];
    }
    gathered.size = 0;
    for (int index = start; index < end; index++) {
      gathered.appendEntries(entries, sortedOffsets[index] + 1, entries[sortedOffsets[index]]);
    }
  }
}
