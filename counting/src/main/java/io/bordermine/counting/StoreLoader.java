package io.bordermine.counting;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;

/** Partitions the pages of a scan, and loads a {@link ProjectionStore} for each partition. */
final class StoreLoader {
  private static final int MIN_PARTITION_SIZE = 1 << 19;
  private static final int MAX_PARTITION_SIZE = 1 << 27;

  private final List<List<Segment.Page>> partitions = new ArrayList<>();
  private final int[] ranks;
  private final int[] visitedMasks;
  private final int rankCount;
  private final ScanContext context;

  /** Takes the rank of each dictionary code, or -1 for an item that the search does not need. */
  StoreLoader(List<Segment.Page> pages, int[] ranks, Extensions items, ScanContext context) {
    this.ranks = ranks;
    this.visitedMasks = items.createVisitedMasks();
    this.rankCount = items.getRankLimit();
    this.context = context;
    long threadSize =
        Math.max(Segment.countEntries(pages) / context.parallelism() + 1, MIN_PARTITION_SIZE);
    long partitionSize = threadSize / Math.ceilDiv(threadSize, MAX_PARTITION_SIZE);
    for (int start = 0, end = 0; start < pages.size(); start = end) {
      for (long size = 0; end < pages.size() && size <= partitionSize; end++) {
        size += pages.get(end).entryCount();
      }
      partitions.add(pages.subList(start, end));
    }
  }

  ProjectionStore[] loadStores() {
    ProjectionStore[] stores = new ProjectionStore[partitions.size()];
    context.runLoop(
        stores.length,
        () -> stores,
        (_, index) -> stores[index] = loadStore(partitions.get(index)));
    return stores;
  }

  private ProjectionStore loadStore(List<Segment.Page> pages) {
    BasketSorter sorter = new BasketSorter(ranks, visitedMasks);
    long expectedSize = estimateSize(pages, sorter);
    // Threads hold several ranks at a time.
    long reserve = expectedSize / (context.parallelism() > 1 ? 12 : 32);
    long windowSize = Segment.countEntries(pages) * 33 / 32;
    if (context.parallelism() == 1
        && expectedSize > Math.max(SpareArray.MIN_LENGTH, windowSize / 2)) {
      // A later scan at a lower threshold can then reuse the array.
      reserve = Math.max(reserve, windowSize - expectedSize);
    }
    ProjectionStore store = new ProjectionStore(rankCount, (int) (expectedSize + reserve));
    try {
      for (Segment.Page page : pages) {
        context.checkCancellation();
        sorter.selectPage(page);
        sorter.storeBaskets(store);
      }
    } catch (CancellationException e) {
      store.discardBuckets();
      throw e;
    }
    return store;
  }

  /** Predicts the size of a store, so that it is allocated once. */
  private static long estimateSize(List<Segment.Page> pages, BasketSorter sorter) {
    List<Segment.Page> sample = Segment.samplePages(pages);
    long size = sample.stream().mapToLong(sorter::selectPage).sum();
    return (long) ((size + 1.0) / (Segment.countEntries(sample) + 1) * Segment.countEntries(pages));
  }
}
