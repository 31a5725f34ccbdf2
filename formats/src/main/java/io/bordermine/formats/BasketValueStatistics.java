package io.bordermine.formats;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * How the values of one unused column divide the baskets of a table. It takes the hashes of the
 * values from the sorted baskets, so it covers every basket, wherever its rows are. A run is
 * consecutive rows of one basket.
 */
final class BasketValueStatistics {
  private static final int MIN_CONTINUED_COUNT = 8;
  private static final int MIN_CONTINUED_RATIO = 20;

  private IntArrayList values = new IntArrayList();
  private IntArrayList previousValues = new IntArrayList();
  private int firstValue;
  private boolean hasRun;

  /** The later runs of a basket that start with the value of its first run, or with another. */
  private long equalResumptionCount;

  private long differentResumptionCount;

  /** In baskets with several values, those that the preceding basket id has too, or lacks. */
  private long continuedCount;

  private long startedCount;
  private boolean hasDividedBasket;
  private boolean hasRepeatedValue;

  void addValue(int hash, boolean startsRun) {
    values.add(hash);
    if (startsRun && !hasRun) {
      hasRun = true;
      firstValue = hash;
    } else if (startsRun && hash == firstValue) {
      equalResumptionCount++;
    } else if (startsRun) {
      differentResumptionCount++;
    }
  }

  void endBasket() {
    if (values.isEmpty()) {
      return;
    }
    int[] hashes = values.elements();
    Arrays.sort(hashes, 0, values.size());
    int distinctCount = 1;
    for (int index = 1; index < values.size(); index++) {
      if (hashes[index] != hashes[distinctCount - 1]) {
        hashes[distinctCount++] = hashes[index];
      }
    }
    hasRepeatedValue |= distinctCount < values.size();
    values.size(distinctCount);
    for (int index = 0; hasDividedBasket && distinctCount > 1 && index < distinctCount; index++) {
      if (Arrays.binarySearch(previousValues.elements(), 0, previousValues.size(), hashes[index])
          >= 0) {
        continuedCount++;
      } else {
        startedCount++;
      }
    }
    hasDividedBasket |= distinctCount > 1;
    IntArrayList reused = previousValues;
    previousValues = values;
    values = reused;
    values.clear();
    hasRun = false;
  }

  long getEqualResumptionCount() {
    return equalResumptionCount;
  }

  long getDifferentResumptionCount() {
    return differentResumptionCount;
  }

  /** Returns whether a basket has one value in rows that are not adjacent. */
  boolean hasRepeatedValue() {
    return hasRepeatedValue;
  }

  /** Returns whether each value has consecutive basket ids, as a till that numbers them does. */
  boolean hasIdRanges() {
    return continuedCount >= Math.max(MIN_CONTINUED_COUNT, MIN_CONTINUED_RATIO * startedCount);
  }
}
