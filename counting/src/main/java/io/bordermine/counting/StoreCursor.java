package io.bordermine.counting;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One thread's access to the shared stores of a scan. Each thread forwards its own store ahead of
 * the search, so that the ends of its buckets stay in one cache and other threads rarely wait.
 */
final class StoreCursor {
  private static final int LOOKAHEAD_RANKS_PER_THREAD = 4;

  /** High ranks have small projections, so the lookahead also includes this part of the rank. */
  private static final int LOOKAHEAD_DIVISOR = 64;

  final ProjectionStore[] stores;

  /** Keeps the compiler from removing the reads of a prefetch. */
  int prefetchSum;

  private final AtomicInteger threadCount;
  private final ProjectionStore ownStore;

  /** Increments {@code threadCount}, which all cursors of a scan share. */
  StoreCursor(ProjectionStore[] stores, AtomicInteger threadCount) {
    this.stores = stores;
    this.threadCount = threadCount;
    this.ownStore = stores[threadCount.getAndIncrement() % stores.length];
  }

  /** Completes the buckets of {@code rank}, which this thread may then read without a lock. */
  void openRank(int rank) {
    int otherThreadCount = threadCount.get() - 1;
    if (otherThreadCount > 0) {
      int lookahead = Math.min(LOOKAHEAD_RANKS_PER_THREAD * otherThreadCount, rank / 4);
      ownStore.advanceIfUnlocked(rank - lookahead - rank / LOOKAHEAD_DIVISOR);
    }
    // Threads that wait for the stores in one order would leave all work to the first of them.
    for (ProjectionStore store : stores) {
      store.advanceIfUnlocked(rank);
    }
    for (ProjectionStore store : stores) {
      store.advanceTo(rank);
      prefetchSum += otherThreadCount > 0 ? store.prefetchRank(rank) : 0;
    }
  }

  void closeRank(int rank) {
    for (ProjectionStore store : stores) {
      store.finishRank(rank);
    }
  }
}
