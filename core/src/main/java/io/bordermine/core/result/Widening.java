package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;

/**
 * Moves bounds to a later cut of {@code basketCount} baskets, without counting the changed baskets.
 */
public record Widening(long expiredBaskets, long insertedBaskets, long basketCount) {
  public static final Widening NONE = new Widening(0, 0, Long.MAX_VALUE);

  /** Returns {@code table} with wider bounds. Without bounds, its counts are taken as exact. */
  public ItemsetTable widenTable(ItemsetTable table) {
    ItemsetTable.Bounds bounds = table.bounds();
    long[] estimates = table.counts().clone();
    long[] lower = (bounds == null ? estimates : bounds.lower()).clone();
    long[] upper = (bounds == null ? estimates : bounds.upper()).clone();
    for (int row = 0; row < estimates.length; row++) {
      estimates[row] = Math.min(basketCount, estimates[row]);
      lower[row] = Math.max(0, lower[row] - expiredBaskets);
      upper[row] = Math.min(basketCount, upper[row] + insertedBaskets);
    }
    return new ItemsetTable(
        table.itemNames(),
        table.offsets(),
        table.items(),
        estimates,
        new ItemsetTable.Bounds(lower, upper));
  }
}
