package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/** Converts pages of dictionary codes to a {@link SortedBlock}, on one thread. */
final class BasketSorter {
  private final PageBuffer buffer = new PageBuffer();
  private final ScanContext context;

  /** The rank of each code, or -1 for an item that the search does not need. */
  private final int[] ranks;

  /** 1 for each rank whose extensions the search counts. */
  private final byte[] visited;

  private int[] basketStarts = new int[0];
  private int[] visitedTotals = new int[0];
  private int[] sorted = new int[0];
  private short[] lowHalves = new short[0];
  private short[] highHalves = new short[0];

  BasketSorter(Extensions items, int[] codes, int codeCount, ScanContext context) {
    this.context = context;
    this.ranks = Entries.createMapping(codeCount);
    this.visited = new byte[items.ranks[items.size - 1] + 1];

    for (int index = 0; index < items.size; index++) {
      int rank = items.ranks[index];
      ranks[codes[rank]] = rank;
      visited[rank] = (byte) (items.nodes[index] == Extensions.NOT_VISITED ? 0 : 1);
    }
  }

  SortedBlock sortPages(List<Segment.Page> pages) {
    int[] counts = new int[visited.length];
    boolean wide = counts.length > 1 << Short.SIZE;
    int blockSize = 0;
    for (Segment.Page page : pages) {
      context.checkCancellation();
      int[] entries = buffer.readPage(page);
      int size = Entries.mapEntries(entries, page.entryCount(), ranks);
      size = sortBaskets(entries, findBaskets(entries, size));
      Entries.addToHistogram(sorted, size, counts);
      lowHalves = appendHalves(size, 0, lowHalves, blockSize);
      if (wide) {
        highHalves = appendHalves(size, Short.SIZE, highHalves, blockSize);
      }
      blockSize += size;
    }
    int length = blockSize + Primitives.PADDING;
    return new SortedBlock(
        Arrays.copyOf(lowHalves, length), wide ? Arrays.copyOf(highHalves, length) : null, counts);
  }

  /** Writes 16 bits of each sorted entry to {@code halves} or to a larger copy, and returns it. */
  private short[] appendHalves(int size, int shift, short[] halves, int offset) {
    short[] target =
        offset + size <= halves.length ? halves : Arrays.copyOf(halves, 2 * offset + size);
    for (int index = 0; index < size; index++) {
      target[offset + index] = (short) (sorted[index] >> shift);
    }
    return target;
  }

  /** Records each basket's start and the visited items before it. Returns the basket count. */
  private int findBaskets(int[] entries, int size) {
    basketStarts = IntArrays.grow(basketStarts, size + 1, 0);
    visitedTotals = IntArrays.grow(visitedTotals, size + 1, 0);
    sorted = IntArrays.grow(sorted, size + Primitives.PADDING, 0);
    int basketCount = 0;
    int visitedTotal = 0;
    for (int index = 0; index < size; index++) {
      int entry = entries[index];
      basketStarts[basketCount] = index;
      visitedTotals[basketCount] = visitedTotal;
      basketCount -= Entries.getSeparatorMask(entry);
      visitedTotal += visited[entry];
    }
    basketStarts[basketCount] = size;
    visitedTotals[basketCount] = visitedTotal;
    return basketCount;
  }

  /** Sorts the baskets that have a visited item and another item. Returns their total size. */
  private int sortBaskets(int[] entries, int basketCount) {
    int size = 0;
    for (int basket = 0; basket < basketCount; basket++) {
      int start = basketStarts[basket];
      int length = basketStarts[basket + 1] - start;
      if (visitedTotals[basket + 1] != visitedTotals[basket] && length > 2) {
        Primitives.getInstance().sortValues(entries, start, sorted, size, length);
        size += length;
      }
    }
    return size;
  }
}
