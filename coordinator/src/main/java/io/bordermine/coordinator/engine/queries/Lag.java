package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Contribution;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.engine.tiers.TierCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The sites at which a tier lacks writes from before a query, or its settled version.
 *
 * @param permitsExact whether the query's {@code allowLag} lets an exact answer hold them
 */
record Lag(List<String> sites, List<String> unreachableSites, boolean permitsExact) {}
