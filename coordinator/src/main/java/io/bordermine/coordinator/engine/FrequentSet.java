package io.bordermine.coordinator.engine;

import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.util.BitSet;

/** The plan indexes of the itemsets that are frequent at {@code cut}. */
record FrequentSet(long planVersion, SitePosition[] cut, BitSet indexes) {
  static FrequentSet select(TierCounts counts, Threshold threshold) {
    long minCount = threshold.getMinCount(counts.getBasketCount());
    long[] totals = counts.getTotals();
    long[] words = new long[totals.length / Long.SIZE + 1];
    for (int index = 1; index < totals.length; index++) {
      words[index / Long.SIZE] |= (totals[index] >= minCount ? 1L : 0) << index;
    }
    return new FrequentSet(
        counts.getPlan().getVersion(), counts.getCut().clone(), BitSet.valueOf(words));
  }

  /** Returns false for different plans, whose indexes are not comparable. */
  boolean hasSameItemsets(FrequentSet other) {
    return planVersion == other.planVersion && indexes.equals(other.indexes);
  }
}
