package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** Converts pages of dictionary codes to a {@link SortedBlock}, on one thread. */
final class BasketSorter {
  private final PageBuffer buffer = new PageBuffer();
  private final PrefixFilter filter;
  private final ScanContext context;

  /** The rank of each code, or -1 for an item that the search does not need. */
  private final int[] ranks;

  /** 1 for each rank whose extensions the search counts. */
  private final byte[] visited;

  private int[] basketStarts = new int[0];
  private int[] visitedTotals = new int[0];
  private int[] sorted = new int[0];

  BasketSorter(
      Extensions items, int[] codes, int codeCount, PrefixFilter filter, ScanContext context) {
    this.filter = filter;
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
    SortedBlock block = new SortedBlock(visited.length);
    double totalSize = 0;
    for (Segment.Page page : pages) {
      totalSize += page.entryCount();
    }
    long readSize = 0;
    for (Segment.Page page : pages) {
      context.checkCancellation();
      int[] entries = buffer.readPage(page);
      int size = sortBaskets(entries, Entries.mapEntries(entries, page.entryCount(), ranks));
      readSize += page.entryCount();
      block.appendEntries(sorted, size, filter, readSize / totalSize);
    }
    return block;
  }

  /** Sorts the baskets that have a visited item and another item. Returns their total size. */
  private int sortBaskets(int[] entries, int entryCount) {
    basketStarts = IntArrays.grow(basketStarts, entries.length, 0);
    sorted = IntArrays.grow(sorted, entries.length, 0);
    int basketCount = Primitives.getInstance().findSeparators(entries, entryCount, basketStarts);
    int[] totals = sumVisitedItems(entries, entryCount);
    int size = 0;
    for (int basket = 0; basket < basketCount; basket++) {
      int start = basketStarts[basket];
      int length = basketStarts[basket + 1] - start;
      if (Math.min(totals[start + length] - totals[start], length - 2) > 0) {
        Primitives.getInstance().sortValues(entries, start, sorted, size, length);
        size += length;
      }
    }
    return size;
  }

  /** Returns the number of visited items before each index. */
  private int[] sumVisitedItems(int[] entries, int size) {
    visitedTotals = IntArrays.grow(visitedTotals, entries.length, 0);
    for (int index = 0, total = 0; index < size; index++) {
      total += visited[entries[index]];
      visitedTotals[index + 1] = total;
    }
    return visitedTotals;
  }
}
