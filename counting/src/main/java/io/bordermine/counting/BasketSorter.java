package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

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

  BasketSorter(Extensions items, int[] codes, int codeCount, ScanContext context) {
    this.context = context;
    this.ranks = new int[codeCount];
    this.visited = new byte[items.ranks[items.size - 1] + 1];
    Arrays.fill(ranks, SEPARATOR + 1, codeCount, -1);
    for (int index = 0; index < items.size; index++) {
      int rank = items.ranks[index];
      ranks[codes[rank]] = rank;
      visited[rank] = (byte) (items.nodes[index] == Extensions.NOT_VISITED ? 0 : 1);
    }
  }

  SortedBlock sortPages(List<Segment.Page> pages) {
    SortedBlock block = new SortedBlock(visited.length);
    for (int index = 0; index < pages.size(); index++) {
      context.checkCancellation();
      Segment.Page page = pages.get(index);
      int[] entries = buffer.readPage(page);
      int size = Entries.mapEntries(entries, page.entryCount(), ranks);
      int sortedSize = sortBaskets(entries, findBaskets(entries, size));
      block.appendEntries(sorted, sortedSize);
    }
    return block;
  }

  /** Records each basket's start and the visited items before it. Returns the basket count. */
  private int findBaskets(int[] entries, int size) {
    basketStarts = IntArrays.grow(basketStarts, size + 1, 0);
    visitedTotals = IntArrays.grow(visitedTotals, size + 1, 0);
    sorted = IntArrays.grow(sorted, size, 0);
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
        System.arraycopy(entries, start, sorted, size, length);
        Arrays.sort(sorted, size + 1, size + length);
        size += length;
      }
    }
    return size;
  }
}
