package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Converts pages of dictionary codes to baskets of ascending ranks, on one thread. */
final class BasketSorter {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  private final PageBuffer buffer = new PageBuffer();
  private final int[] sortBuffer = new int[Primitives.SORT_BUFFER_LENGTH];

  /** The rank of each code, or -1 for an item that the search does not need. */
  private final int[] ranks;

  /** By rank, -1 for an item that keeps its basket and 0 for the others; empty to keep all. */
  private final int[] requiredMasks;

  private int[] entries = new int[0];
  private int[] basketStarts = new int[0];
  private int basketCount;

  BasketSorter(int[] ranks) {
    this(ranks, new int[0]);
  }

  BasketSorter(int[] ranks, int[] requiredMasks) {
    this.ranks = ranks;
    this.requiredMasks = requiredMasks;
  }

  /** Reads the baskets of {@code page}, and returns the number of their needed entries. */
  int selectPage(Segment.Page page) {
    entries = buffer.readPage(page);
    int size = Entries.mapEntries(entries, page.entryCount(), ranks);
    if (requiredMasks.length > 0) {
      size = Entries.retainBaskets(entries, size, requiredMasks);
    }
    basketStarts = IntArrays.grow(basketStarts, entries.length, 0);
    basketCount = PRIMITIVES.findSeparators(entries, size, basketStarts);
    return size;
  }

  /** Sorts the selected baskets, and returns their entries. */
  int[] sortBaskets() {
    for (int basket = 0; basket < basketCount; basket++) {
      sortBasket(basket);
    }
    return entries;
  }

  /** Adds the selected baskets to {@code store}. */
  void storeBaskets(ProjectionStore store) {
    // Two loops, because a vector load stalls on values that were just stored one by one.
    sortBaskets();
    for (int basket = 0; basket < basketCount; basket++) {
      int length = basketStarts[basket + 1] - basketStarts[basket];
      if (length > 2) {
        store.addBasket(entries, basketStarts[basket], length);
      }
    }
    store.distributeBaskets();
  }

  private void sortBasket(int basket) {
    int start = basketStarts[basket] + 1;
    if (basketStarts[basket + 1] - start > 1) {
      PRIMITIVES.sortValues(entries, start, basketStarts[basket + 1] - start, sortBuffer);
    }
  }
}
