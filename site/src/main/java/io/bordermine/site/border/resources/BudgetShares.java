package io.bordermine.site.border.resources;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** Divides the resources of a process among its copies by window size. Thread-safe. */
public final class BudgetShares {
  /** This part is divided equally, for the counters whose size depends only on the plan. */
  private static final double EQUAL_FRACTION = 0.1;

  /**
   * A quota grows with the window, so larger windows all have about as many explicit candidates.
   * Their further baskets only widen the counters, and weigh {@link #LARGE_WINDOW_WEIGHT} each.
   */
  private static final long LARGE_WINDOW_BASKETS = 1_000_000;

  private static final double LARGE_WINDOW_WEIGHT = 1.0 / 32;

  private final Object2LongOpenHashMap<String> basketCounts = new Object2LongOpenHashMap<>();
  private long totalBasketCount;
  private long totalWeight;

  /** Returns the fraction of the process's baskets that {@code site} holds. */
  synchronized double getBasketFraction(String site) {
    return (double) basketCounts.getLong(site) / Math.max(1, totalBasketCount);
  }

  public synchronized int getCopyCount() {
    return basketCounts.size();
  }

  /** Records the window size of {@code site}, and returns its share relative to an equal one. */
  public synchronized double updateShare(String site, long basketCount) {
    long previousCount = basketCounts.put(site, basketCount);
    totalBasketCount += basketCount - previousCount;
    long weight = computeWeight(basketCount);
    totalWeight += weight - computeWeight(previousCount);
    double relativeSize =
        totalWeight == 0 ? 1 : (double) weight * basketCounts.size() / totalWeight;
    return EQUAL_FRACTION + (1 - EQUAL_FRACTION) * relativeSize;
  }

  private static long computeWeight(long basketCount) {
    long furtherCount = Math.max(0, basketCount - LARGE_WINDOW_BASKETS);
    return basketCount - furtherCount + (long) (LARGE_WINDOW_WEIGHT * furtherCount);
  }
}
