package io.bordermine.core.plan;

import java.util.List;

/**
 * The difference between a plan and its successor. The single items take the next plan indexes and
 * item ids, and the longer itemsets take the indexes after them.
 *
 * @param quotaSupport a site's quota as a fraction of its baskets; a successor may have another
 * @param itemNames items to track, most popular first
 * @param candidateKeys longer itemsets to track, ascending; a parent may be in this delta
 * @param expandedIndexes itemsets to mark as expanded, old or new, ascending
 * @param tierId identifies the tier; a delta with another id than its base starts a second tier
 * @param minQuota the quota of a site whose fraction would be lower
 * @param scope the baskets to count; ignored except in the first delta of a plan
 */
public record PlanDelta(
    double quotaSupport,
    List<String> itemNames,
    long[] candidateKeys,
    int[] expandedIndexes,
    long tierId,
    int minQuota,
    PlanScope scope) {
  /** Creates a delta of a plan that belongs to no tier and counts all baskets. */
  public PlanDelta(
      double quotaSupport, List<String> itemNames, long[] candidateKeys, int[] expandedIndexes) {
    this(quotaSupport, itemNames, candidateKeys, expandedIndexes, 0, 0, PlanScope.ALL);
  }

  /** Returns whether {@code tierId}, {@code minQuota} or {@code scope} is set. */
  public boolean hasTierParameters() {
    return tierId != 0 || minQuota != 0 || !scope.equals(PlanScope.ALL);
  }
}
