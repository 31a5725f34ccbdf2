package io.bordermine.coordinator;

import io.bordermine.core.Cut;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Membership;
import java.util.List;

/**
 * One answer to a query. Its cut is already durable. Answers with equal content often share one
 * {@code itemsets} instance.
 *
 * @param cutTimeMillis when the cut was last known to be current; 0 if unknown
 * @param unlistedUpperBound no itemset outside {@code itemsets} has a higher count
 */
public record Answer(
    Cut cut,
    long cutTimeMillis,
    Membership membership,
    long minCount,
    long unlistedUpperBound,
    List<String> laggingSites,
    List<String> unreachableSites,
    ItemsetTable itemsets) {
  public boolean isExact() {
    return itemsets.bounds() == null;
  }
}
