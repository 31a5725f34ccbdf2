package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.Tier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the {@link Lag} of the tiers for one query. A reachable site is late once {@link
 * Execution#SLOW_SITE_DELAY} has passed, whatever it has to count. See
 * journal/decisions/late-sites.md.
 */
final class LagFinder {
  /** A search that accepts late sites visits all of them, so each delays the next by this time. */
  private static final long SEARCH_INTERVAL_NANOS_PER_SITE = 100_000;

  private static final long DELAY_NANOS = Execution.SLOW_SITE_DELAY.toNanos();

  private final Execution query;
  private final QueryEngine.AllowLag allowLag;
  private final Map<Long, OutdatedSites> outdatedByTier = new HashMap<>();
  private final Map<Long, Long> nextSearchNanosByTier = new HashMap<>();

  /** When most sites were last seen to be late. */
  private final Map<Long, Long> mostLateNanosByTier = new HashMap<>();

  private List<String> acceptedSites = List.of();

  /**
   * The sites that a tier may still lack. A site that is current for the query stays so until the
   * tier's settled version or structure changes, so all passes together visit it about once.
   */
  private record OutdatedSites(long settledId, long structureRevision, Deque<Site> sites) {}

  LagFinder(Execution query, QueryEngine.AllowLag allowLag) {
    this.query = query;
    this.allowLag = allowLag;
  }

  /** Returns the lag of {@code tier} if an exact or a converged answer need not wait for a site. */
  Optional<Lag> findAcceptableLag(Tier tier) {
    Optional<Lag> lag = findLag(tier, query.context.nanoTime());
    lag.ifPresent(accepted -> acceptedSites = accepted.isMajority() ? List.of() : accepted.sites());
    return lag;
  }

  /** Returns the lag that {@code tier} will have after the delay if no further site arrives. */
  Optional<Lag> predictLag(Tier tier) {
    return findLag(tier, query.startNanos + DELAY_NANOS + 1);
  }

  /** Returns whether the last acceptable lag included {@code site}, and no majority. */
  boolean hasAcceptedLagAt(Site site) {
    return acceptedSites.contains(site.getName());
  }

  private Optional<Lag> findLag(Tier tier, long timeNanos) {
    long now = query.context.nanoTime();
    boolean isRefreshOverdue = timeNanos - query.startRefreshTimer(tier) > DELAY_NANOS;
    boolean acceptsLateSites =
        allowLag != QueryEngine.AllowLag.NONE
            && timeNanos - query.startNanos > DELAY_NANOS
            && now - nextSearchNanosByTier.getOrDefault(tier.getId(), now) >= 0;
    TierCounts counts = tier.getCounts();
    List<Site> lateSites = new ArrayList<>();
    List<Site> unreachableSites = new ArrayList<>();
    Deque<Site> outdated = getOutdatedSites(tier);
    for (int remainingCount = outdated.size(); remainingCount > 0; remainingCount--) {
      Site site = outdated.removeFirst();
      Contribution contribution = counts.getContribution(site);
      if (contribution.position().isFresh(query.probeRound)
          && !counts.lacksSettledVersion(contribution)) {
        continue;
      }
      if (site.isUnreachable()) {
        unreachableSites.add(site);
      } else if (acceptsLateSites && (isRefreshOverdue || hasMissedDeadline(site, counts))) {
        lateSites.add(site);
      } else {
        outdated.addFirst(site);
        return Optional.empty();
      }
      outdated.addLast(site);
    }
    if (!lateSites.isEmpty()) {
      nextSearchNanosByTier.put(
          tier.getId(), now + SEARCH_INTERVAL_NANOS_PER_SITE * lateSites.size());
    }
    return createLag(tier, lateSites, unreachableSites);
  }

  /** Returns whether {@code site} has missed the query's probe or a step of the tier. */
  private boolean hasMissedDeadline(Site site, TierCounts counts) {
    Contribution contribution = counts.getContribution(site);
    return !query.hasAnsweredProbe(site)
        || counts.lacksSettledVersion(contribution)
        || contribution.state().version().isEmpty();
  }

  private Optional<Lag> createLag(Tier tier, List<Site> lateSites, List<Site> unreachableSites) {
    // The cause is then a load at all sites or a fault of this leader, and the sites are healthy.
    boolean areMostLate = lateSites.size() > Math.max(1, query.sites.size() / 2);
    if (areMostLate && query.sites.stream().noneMatch(query::hasAnsweredProbe)) {
      // A leader that hears no site may be cut off, and its successor would have every write.
      return Optional.empty();
    }
    if (areMostLate && query.isPastSlowSiteDelay()) {
      mostLateNanosByTier.put(tier.getId(), query.context.nanoTime());
    }
    boolean permitsExact =
        !areMostLate
            && (unreachableSites.isEmpty() || allowLag == QueryEngine.AllowLag.UNREACHABLE)
            && lateSites.stream().allMatch(site -> isSlow(site, tier));
    return Optional.of(
        Lag.ofSites(
            Stream.concat(lateSites.stream(), unreachableSites.stream()).toList(),
            permitsExact,
            areMostLate
                && 2 * SiteDirectory.countVerifiedBaskets(lateSites)
                    >= SiteDirectory.countVerifiedBaskets(query.sites)
                        - SiteDirectory.countVerifiedBaskets(unreachableSites)));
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

  /**
   * Returns whether an exact answer may hold the late {@code site}. One that has just returned, or
   * that has been counting like most others, is busy and not slow, and gets the delay once more.
   */
  private boolean isSlow(Site site, Tier tier) {
    Long mostLateNanos = mostLateNanosByTier.get(tier.getId());
    return (allowLag == QueryEngine.AllowLag.UNREACHABLE
            || site.hasBeenReachableFor(Execution.SLOW_SITE_DELAY))
        && (mostLateNanos == null
            || !query.hasAnsweredProbe(site)
            || query.context.hasElapsed(mostLateNanos, Execution.SLOW_SITE_DELAY));
  }
}
