package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Tier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the {@link Lag} of the tiers for one query. */
final class LagFinder {
  /**
   * A search that may hold slow sites visits all of them, so a failed one is repeated this rarely.
   */
  private static final Duration FULL_SEARCH_INTERVAL = Duration.ofMillis(40);

  private final Execution query;
  private final QueryEngine.AllowLag allowLag;

  private final Map<Long, OutdatedSites> outdatedByTier = new HashMap<>();

  private long nextFullSearchNanos;
  private List<String> acceptedSites = List.of();

  /**
   * The sites that a tier may still lack. A site that is current for the query stays so until the
   * tier's settled version or structure changes, so all passes together visit it about once.
   */
  private record OutdatedSites(long settledId, long structureRevision, Deque<Site> sites) {}

  LagFinder(Execution query, QueryEngine.AllowLag allowLag) {
    this.query = query;
    this.allowLag = allowLag;
    nextFullSearchNanos = query.startNanos;
  }

  /** Returns the lag of {@code tier} if the query need not wait for any site. */
  Optional<Lag> findAcceptableLag(Tier tier) {
    return findLag(tier, query.isPastSlowSiteDelay());
  }

  /** Returns the lag that {@code tier} will have after the delay if no further site arrives. */
  Optional<Lag> predictLag(Tier tier) {
    return findLag(tier, true);
  }

  private Optional<Lag> findLag(Tier tier, boolean isPastDelay) {
    long now = query.context.nanoTime();
    boolean mayHoldSlowSites =
        allowLag != QueryEngine.AllowLag.NONE && isPastDelay && now - nextFullSearchNanos >= 0;
    Optional<Lag> lag = searchSites(tier, mayHoldSlowSites);
    if (mayHoldSlowSites && lag.isEmpty()) {
      nextFullSearchNanos = now + FULL_SEARCH_INTERVAL.toNanos();
    }
    lag.ifPresent(accepted -> acceptedSites = accepted.sites());
    return lag;
  }

  /** Returns whether the last acceptable lag included {@code site}. */
  boolean hasAcceptedLagAt(Site site) {
    return acceptedSites.contains(site.getName());
  }

  private Optional<Lag> searchSites(Tier tier, boolean mayHoldSlowSites) {
    TierCounts counts = tier.getCounts();
    List<String> sites = new ArrayList<>();
    List<String> unreachableSites = new ArrayList<>();
    boolean permitsExact = true;
    Deque<Site> outdated = getOutdatedSites(tier);
    for (int remainingCount = outdated.size(); remainingCount > 0; remainingCount--) {
      Site site = outdated.removeFirst();
      Contribution contribution = counts.getContribution(site);
      if (contribution.position().isFresh(query.probeRound)
          && !counts.lacksSettledVersion(contribution)) {
        continue;
      }
      if (site.isUnreachable()) {
        unreachableSites.add(site.getName());
        permitsExact &= allowLag == QueryEngine.AllowLag.UNREACHABLE;
      } else if (mayHoldSlowSites) {
        permitsExact = permitsExact && isSlow(site, tier);
      } else {
        outdated.addFirst(site);
        return Optional.empty();
      }
      sites.add(site.getName());
      outdated.addLast(site);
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

  private Deque<Site> getOutdatedSites(Tier tier) {
    TierCounts counts = tier.getCounts();
    OutdatedSites outdated = outdatedByTier.get(tier.getId());
    if (outdated == null
        || outdated.settledId() != counts.getSettled().id()
        || outdated.structureRevision() != counts.getStructureRevision()) {
      outdated =
          new OutdatedSites(
              counts.getSettled().id(),
              counts.getStructureRevision(),
              new ArrayDeque<>(query.sites));
      outdatedByTier.put(tier.getId(), outdated);
    }
    return outdated.sites();
  }

  /** A site that has just returned is busy and not slow. */
  private boolean isSlow(Site site, Tier tier) {
    return site.hasBeenReachableFor(Execution.SLOW_SITE_DELAY)
        && (!query.hasAnsweredProbe(site) || tier.isRefreshOverdue(site));
  }
}
