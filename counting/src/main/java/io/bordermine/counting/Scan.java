package io.bordermine.counting;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the phases of one scan: count the items, sort the baskets, and search each item. */
final class Scan {
  /** The projections that threads search together are the baskets' size divided by this. */
  static final int RANGE_DIVISOR = 4;

  private static final long MIN_RANGE_ENTRIES = 1 << 20;

  private final List<Segment.Page> pages;
  private final long basketCount;
  private final int codeCount;
  private final ScanContext context;
  private int @Nullable [] itemCounts;

  Scan(List<Segment> segments, ItemDictionary dictionary, ScanContext context) {
    this.pages = Segment.listPages(segments);
    this.basketCount = Segment.countBaskets(segments);
    this.codeCount = dictionary.size() + 1;
    this.context = context;
    if (basketCount > Integer.MAX_VALUE) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "one scan has %d baskets, but the limit is %d".formatted(basketCount, Integer.MAX_VALUE));
    }
  }

  int getBasketCount() {
    return (int) basketCount;
  }

  /** Returns the count of each dictionary code. Only the first call reads the baskets. */
  int[] countItems() {
    if (itemCounts == null) {
      record Histogram(PageBuffer buffer, int[] counts) {}
      List<Histogram> histograms =
          context.runLoop(
              pages.size(),
              () -> new Histogram(new PageBuffer(), new int[codeCount]),
              (histogram, index) -> {
                Segment.Page page = pages.get(index);
                Entries.addToHistogram(
                    histogram.buffer().readPage(page), page.entryCount(), histogram.counts());
              });
      itemCounts = histograms.getFirst().counts();
      for (Histogram histogram : histograms.subList(1, histograms.size())) {
        for (int code = 0; code < codeCount; code++) {
          itemCounts[code] += histogram.counts()[code];
        }
      }
    }
    return itemCounts;
  }

  /**
   * Searches the itemsets of two or more {@code items}, and returns the guides that it created.
   *
   * @param codes the dictionary code of each rank
   */
  <G extends SearchGuide> List<G> searchItemsets(
      Extensions items, int[] codes, @Nullable PrefixFilter filter, Supplier<G> guideFactory) {
    List<G> guides = new ArrayList<>();
    if (items.size < 2 || pages.isEmpty()) {
      return guides;
    }
    int[] ranks = Entries.createMapping(codeCount);
    for (int index = 0; index < items.size; index++) {
      ranks[codes[items.ranks[index]]] = items.ranks[index];
    }
    ProjectionStore[] stores =
        new StoreLoader(pages, ranks, items.getRankLimit(), context).loadStores(filter);
    Queue<ProjectionSearch<G>> idleSearches = new ConcurrentLinkedQueue<>();
    Supplier<ProjectionSearch<G>> searchFactory =
        () -> new ProjectionSearch<>(guideFactory.get(), items, stores, context);
    if (context.parallelism() == 1) {
      return List.of(searchSequentially(stores, items, searchFactory.get()));
    }
    for (int end = items.size, start; end > 0; end = start) {
      start = findRangeStart(stores, items, end);
      int lastIndex = end - 1;
      int[] range = IntArrays.reverse(Arrays.copyOfRange(items.ranks, start, end));
      context.runLoop(
          stores.length,
          () -> stores,
          (_, index) -> Arrays.stream(range).forEach(stores[index]::forwardBucket));
      idleSearches.addAll(
          context.runLoop(
              range.length,
              () -> Objects.requireNonNullElseGet(idleSearches.poll(), searchFactory),
              (search, index) -> search.searchItem(lastIndex - index)));
      for (ProjectionStore store : stores) {
        Arrays.stream(range).forEach(store::releaseBucket);
      }
    }
    idleSearches.forEach(search -> guides.add(search.getGuide()));
    return guides;
  }

  /** Completes one rank at a time, while its bucket is cached. */
  private <G extends SearchGuide> G searchSequentially(
      ProjectionStore[] stores, Extensions items, ProjectionSearch<G> search) {
    for (int index = items.size - 1; index > 0; index--) {
      context.checkCancellation();
      search.searchItem(index);
      for (ProjectionStore store : stores) {
        store.forwardBucket(items.ranks[index]);
        store.releaseBucket(items.ranks[index]);
      }
    }
    return search.getGuide();
  }

  /** All projections are several times as large as the baskets, so few exist at a time. */
  private static int findRangeStart(ProjectionStore[] stores, Extensions items, int end) {
    long remainingSize = MIN_RANGE_ENTRIES;
    for (ProjectionStore store : stores) {
      remainingSize += store.getEntryCount() / RANGE_DIVISOR;
    }
    int start = end;
    while (start > 0 && remainingSize > 0) {
      start--;
      for (ProjectionStore store : stores) {
        remainingSize -= store.getForwardedSize(items.ranks[start]);
      }
    }
    return start;
  }
}
