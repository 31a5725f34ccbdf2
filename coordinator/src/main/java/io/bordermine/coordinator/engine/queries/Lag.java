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
record Lag(List<String> sites, List<String> unreachableSites, boolean permitsExact) {
  /** Returns the lag of {@code tier} if the query need not wait for any site. */
  static Optional<Lag> findAcceptable(Tier tier, Execution query, QueryEngine.AllowLag allowLag) {
    TierCounts counts = tier.getCounts();
    boolean mayHoldSlowSites = allowLag != QueryEngine.AllowLag.NONE && query.isPastSlowSiteDelay();
    List<String> sites = new ArrayList<>();
    List<String> unreachableSites = new ArrayList<>();
    boolean permitsExact = true;
    for (Map.Entry<Site, Contribution> entry : counts.getContributions().entrySet()) {
      Site site = entry.getKey();
      if (entry.getValue().position().isFresh(query.probeRound)
          && !counts.lacksSettledVersion(entry.getValue())) {
        continue;
      }
      if (site.isUnreachable()) {
        unreachableSites.add(site.getName());
        permitsExact &= allowLag == QueryEngine.AllowLag.UNREACHABLE;
      } else if (mayHoldSlowSites) {
        permitsExact &= isSlow(site, tier, query);
      } else {
        return Optional.empty();
      }
      sites.add(site.getName());
    }
    // If most sites are late, the cause is on this side, such as a pause of the coordinator.
    boolean areMostLate =
        sites.size() - unreachableSites.size() > Math.max(1, query.sites.size() / 2);
    return areMostLate || (!permitsExact && unreachableSites.isEmpty())
        ? Optional.empty()
        : Optional.of(
            new Lag(
                sites.stream().sorted().toList(),
                unreachableSites.stream().sorted().toList(),
                permitsExact));
  }

  /** A site that has just returned, or that counts a bulk load, is busy and not slow. */
  private static boolean isSlow(Site site, Tier tier, Execution query) {
    long backlog =
        site.getVerified()
            .getPosition()
            .countChangesSince(tier.getCounts().getContribution(site).state().position());
    return site.hasBeenReachableFor(Execution.SLOW_SITE_DELAY)
        && (!query.hasAnsweredProbe(site)
            || (tier.isRefreshOverdue(site)
                && backlog <= query.context.tuning().bulkChangeCount()));
  }
}
