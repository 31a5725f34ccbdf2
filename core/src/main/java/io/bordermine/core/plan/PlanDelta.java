package io.bordermine.core.plan;

import java.util.List;

/**
 * The difference between a plan and its successor. The single items take the next plan indexes and
 * item ids, and the longer itemsets take the indexes after them.
 *
 * @param quotaSupport a site's quota as a fraction of its baskets; equal in all deltas of a plan
 * @param itemNames items to track, most popular first
 * @param candidateKeys longer itemsets to track, ascending; a parent may be in this delta
 * @param expandedIndexes itemsets to mark as expanded, old or new, ascending
 */
public record PlanDelta(
    double quotaSupport, List<String> itemNames, long[] candidateKeys, int[] expandedIndexes) {}
