package io.bordermine.counting;

import io.bordermine.core.Amounts;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Builds the amounts of a {@link BasketBatch}, in which the lines of one item add up. */
final class AmountsBuilder {
  private final LongArrayList amounts = new LongArrayList();

  /** For each code, the index of its last amount. */
  private int[] lastIndexes = new int[0];

  private int currentBasket = -1;
  private long magnitudeSum;

  /** Adds a line with {@code code}, after which the batch has {@code itemCount} items. */
  void addAmount(int basket, int code, boolean isNewItem, int itemCount, long amount) {
    magnitudeSum = Amounts.addMagnitude(basket == currentBasket ? magnitudeSum : 0, amount);
    currentBasket = basket;
    if (isNewItem) {
      fillAmounts(itemCount - 1);
      lastIndexes = IntArrays.grow(lastIndexes, code + 1);
      lastIndexes[code] = amounts.size();
      amounts.add(amount);
    } else {
      amounts.set(lastIndexes[code], amounts.getLong(lastIndexes[code]) + amount);
    }
  }

  long[] buildAmounts(int itemCount) {
    fillAmounts(itemCount);
    return amounts.toLongArray();
  }

  private void fillAmounts(int size) {
    while (amounts.size() < size) {
      amounts.add(Amounts.NONE);
    }
  }
}
