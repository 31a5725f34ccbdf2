package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;

/**
 * Moves bounds to a later cut of {@code basketCount} baskets, without counting the changed baskets.
 */
public record Widening(long expiredBaskets, long insertedBaskets, long basketCount) {
  public static final Widening NONE = new Widening(0, 0, Long.MAX_VALUE);

  /** Returns {@code table} with wider bounds. Without bounds, its counts are taken as exact. */
  public ItemsetTable widenTable(ItemsetTable table) {
    ItemsetTable.Bounds bounds = table.getIntervals();
    long[] estimates = addClamped(table.counts(), 0, Long.MIN_VALUE, basketCount);
    long[] lower = addClamped(bounds.lower(), -expiredBaskets, 0, Long.MAX_VALUE);
    long[] upper = addClamped(bounds.upper(), insertedBaskets, Long.MIN_VALUE, basketCount);
    return new ItemsetTable(
        table.itemNames(),
        table.offsets(),
        table.items(),
        estimates,
        new ItemsetTable.Bounds(lower, upper));
  }

  private static long[] addClamped(long[] values, long change, long minimum, long maximum) {
    long[] sums = new long[values.length];
    for (int row = 0; row < values.length; row++) {
      sums[row] = Math.min(maximum, Math.max(minimum, values[row] + change));
    }
    return sums;
  }
}
