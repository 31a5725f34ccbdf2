package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import java.util.function.ToLongFunction;

/**
 * What the policy knows about the cluster.
 *
 * @param windowSizes returns the baskets in the windows of a space's sites
 * @param loading whether a bulk load is in progress, during which background work would be wasted
 * @param siteCapacity the tracked itemsets, of all tiers, that the sites have memory for
 * @param minCountAheadSupport a lower support has recently proved too large
 */
public record ClusterView(
    int siteCount,
    ToLongFunction<SearchSpace> windowSizes,
    boolean loading,
    long siteCapacity,
    double minCountAheadSupport) {}
