package io.bordermine.counting;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Partitions the pages of a scan, and loads a {@link ProjectionStore} for each partition. */
final class StoreLoader {
  private static final int MIN_PARTITION_SIZE = 1 << 19;
  private static final int MAX_PARTITION_SIZE = 1 << 27;

  /** One of this many pages predicts the size of a store, so that it is allocated once. */
  private static final int SAMPLE_INTERVAL = 61;

  private final List<List<Segment.Page>> partitions = new ArrayList<>();
  private final int[] ranks;
  private final int rankCount;
  private final ScanContext context;

  /** Takes the rank of each dictionary code, or -1 for an item that the search does not need. */
  StoreLoader(List<Segment.Page> pages, int[] ranks, int rankCount, ScanContext context) {
    this.ranks = ranks;
    this.rankCount = rankCount;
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

  ProjectionStore[] loadStores(@Nullable PrefixFilter filter) {
    ProjectionStore[] stores = new ProjectionStore[partitions.size()];
    context.runLoop(
        stores.length,
        () -> stores,
        (_, index) -> stores[index] = loadStore(partitions.get(index), filter));
    return stores;
  }

  /** Ignores a {@code filter} whose prefixes are larger than the pages, which bounds the memory. */
  private ProjectionStore loadStore(List<Segment.Page> pages, @Nullable PrefixFilter filter) {
    BasketSorter sorter = new BasketSorter(ranks, rankCount, filter);
    long maxSize = filter == null ? Long.MAX_VALUE : Segment.countEntries(pages);
    long expectedSize = estimateSize(pages, sorter);
    if (expectedSize > maxSize) {
      return loadStore(pages, null);
    }
    // Threads hold several ranks at a time, and the estimate for a filter is less precise.
    long reserve = expectedSize / (filter != null ? 3 : context.parallelism() > 1 ? 12 : 32);
    long windowSize = Segment.countEntries(pages) * 33 / 32;
    if (context.parallelism() == 1
        && expectedSize > Math.max(SpareArray.MIN_LENGTH, windowSize / 2)) {
      // A later scan at a lower threshold can then reuse the array.
      reserve = Math.max(reserve, windowSize - expectedSize);
    }
    ProjectionStore store =
        new ProjectionStore(rankCount, (int) (expectedSize + reserve), filter == null);
    LimitedSink sink = new LimitedSink(store, maxSize);
    try {
      for (int index = 0; index < pages.size() && sink.size <= maxSize; ) {
        context.checkCancellation();
        index = sorter.sortBatch(pages, index, sink);
        store.distributeBaskets();
      }
    } catch (CancellationException e) {
      store.discardBuckets();
      throw e;
    }
    if (sink.size <= maxSize) {
      return store;
    }
    store.discardBuckets();
    return loadStore(pages, null);
  }

  private static long estimateSize(List<Segment.Page> pages, BasketSorter sorter) {
    List<Segment.Page> sample = new ArrayList<>();
    for (int index = SAMPLE_INTERVAL / 2; index < pages.size(); index += SAMPLE_INTERVAL) {
      sample.add(pages.get(index));
    }
    LimitedSink sink = new LimitedSink((_, _, _, _) -> {}, 0);
    for (int index = 0; index < sample.size(); ) {
      index = sorter.sortBatch(sample, index, sink);
    }
    return (long)
        ((sink.size + 1.0) / (Segment.countEntries(sample) + 1) * Segment.countEntries(pages));
  }

  /** Counts the entries of all prefixes, and drops those beyond a limit. */
  private static final class LimitedSink implements PrefixSink {
    private final PrefixSink target;
    private final long maxSize;
    long size;

    LimitedSink(PrefixSink target, long maxSize) {
      this.target = target;
      this.maxSize = maxSize;
    }

    @Override
    public void addPrefix(int rank, int[] entries, int start, int length) {
      size += length;
      if (size <= maxSize) {
        target.addPrefix(rank, entries, start, length);
      }
    }
  }
}
