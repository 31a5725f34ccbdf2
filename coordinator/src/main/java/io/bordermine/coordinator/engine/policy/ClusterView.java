package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What the policy knows about the cluster.
 *
 * @param windowSizes returns the baskets in the windows of a space's sites
 * @param defersBuilds whether a background build would be wasted, because a bulk load is in
 *     progress or most sites are unreachable
 * @param siteCapacity the tracked itemsets, of all tiers, that the sites have memory for
 * @param restrictedCurves the sizes of restricted spaces, as the tiers that include them show
 */
public record ClusterView(
    int siteCount,
    ToLongFunction<SearchSpace> windowSizes,
    boolean defersBuilds,
    long siteCapacity,
    BuildHistory history,
    Map<SearchSpace, SizeCurve> restrictedCurves) {}
