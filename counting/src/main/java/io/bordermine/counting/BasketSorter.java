package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts pages of dictionary codes to baskets of ascending ranks, on one thread. With a filter,
 * it emits each accepted prefix instead of the whole basket.
 */
final class BasketSorter {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** Fills several tiles of {@link PrefixMatcher}. */
  private static final int MIN_FILTERED_BATCH_SIZE = 1 << 16;

  private final PageBuffer buffer = new PageBuffer();
  private final Projection batch = new Projection();
  private final int[] sortBuffer = new int[Primitives.SORT_BUFFER_LENGTH];
  private final @Nullable PrefixMatcher matcher;

  /** The rank of each code, or -1 for an item that the search does not need. */
  private final int[] ranks;

  private int[] basketStarts = new int[0];

  BasketSorter(int[] ranks, int rankCount, @Nullable PrefixFilter filter) {
    this.ranks = ranks;
    this.matcher = filter == null ? null : new PrefixMatcher(filter, rankCount);
  }

  /** Sorts one or more pages from {@code firstPage} on, and returns the index of the next. */
  int sortBatch(List<Segment.Page> pages, int firstPage, PrefixSink sink) {
    int pageIndex = firstPage;
    batch.size = 0;
    do {
      Segment.Page page = pages.get(pageIndex++);
      int[] entries = buffer.readPage(page);
      batch.appendEntries(entries, 0, Entries.mapEntries(entries, page.entryCount(), ranks));
    } while (matcher != null && pageIndex < pages.size() && batch.size < MIN_FILTERED_BATCH_SIZE);
    basketStarts = IntArrays.grow(basketStarts, batch.entries.length, 0);
    int basketCount = PRIMITIVES.findSeparators(batch.entries, batch.size, basketStarts);
    if (matcher == null) {
      emitBaskets(basketCount, sink);
    } else {
      matcher.emitPrefixes(batch.entries, basketStarts, basketCount, sink);
    }
    return pageIndex;
  }

  private void emitBaskets(int basketCount, PrefixSink sink) {
    // Two loops, because a vector load stalls on values that were just stored one by one.
    for (int basket = 0; basket < basketCount; basket++) {
      sortBasket(basket);
    }
    for (int basket = 0; basket < basketCount; basket++) {
      int length = basketStarts[basket + 1] - basketStarts[basket];
      if (length > 2) {
        sink.addPrefix(PrefixSink.WHOLE_BASKET, batch.entries, basketStarts[basket], length);
      }
    }
  }

  private void sortBasket(int basket) {
    int start = basketStarts[basket] + 1;
    if (basketStarts[basket + 1] - start > 1) {
      PRIMITIVES.sortValues(batch.entries, start, basketStarts[basket + 1] - start, sortBuffer);
    }
  }
}
