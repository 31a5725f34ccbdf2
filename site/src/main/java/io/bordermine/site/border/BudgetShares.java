package io.bordermine.site.border;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** Divides the resources of a process among its copies by window size. Thread-safe. */
final class BudgetShares {
  /** This part is divided equally, for the counters whose size depends only on the plan. */
  private static final double EQUAL_FRACTION = 0.1;

  private final Object2LongOpenHashMap<String> basketCounts = new Object2LongOpenHashMap<>();
  private long totalBasketCount;

  /** Returns the fraction of the process's baskets that {@code site} holds. */
  synchronized double getBasketFraction(String site) {
    return (double) basketCounts.getLong(site) / Math.max(1, totalBasketCount);
  }

  synchronized int getCopyCount() {
    return basketCounts.size();
  }

  /** Records the window size of {@code site}, and returns its share relative to an equal one. */
  synchronized double updateShare(String site, long basketCount) {
    totalBasketCount += basketCount - basketCounts.put(site, basketCount);
    double relativeSize =
        totalBasketCount == 0 ? 1 : (double) basketCount * basketCounts.size() / totalBasketCount;
    return EQUAL_FRACTION + (1 - EQUAL_FRACTION) * relativeSize;
  }
}
