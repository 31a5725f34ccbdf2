package io.bordermine.coordinator.engine.monitor;

import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.Cut;
import io.bordermine.core.Threshold;
import java.util.BitSet;

/** The plan indexes of the itemsets that may be frequent at {@code cut}. */
public record FrequentSet(long planVersion, Cut cut, BitSet indexes) {
  public static FrequentSet select(TierSnapshot snapshot, Threshold threshold) {
    TierLayout layout = snapshot.getLayout();
    long minCount = threshold.getMinCount(layout.basketCount());
    long[] words = new long[layout.settled().size() / Long.SIZE + 1];
    for (int index = 1; index < layout.settled().size(); index++) {
      words[index / Long.SIZE] |= (snapshot.getUpperBound(index) >= minCount ? 1L : 0) << index;
    }
    return new FrequentSet(layout.settled().id(), layout.cut(), BitSet.valueOf(words));
  }

  /** Returns false for different plans, whose indexes are not comparable. */
  boolean hasSameItemsets(FrequentSet other) {
    return planVersion == other.planVersion && indexes.equals(other.indexes);
  }
}
