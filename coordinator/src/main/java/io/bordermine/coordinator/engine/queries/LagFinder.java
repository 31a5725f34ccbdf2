package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.Contribution;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.engine.tiers.TierCounts;
import java.time.Duration;
import java.util.ArrayList;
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

  /** A longer interval between two searches shows a pause or an overload of this coordinator. */
  private static final Duration MAX_SEARCH_INTERVAL = Duration.ofMillis(500);

  private final Map<Long, Stall> stallsByTier = new HashMap<>();
  private final Execution query;
  private final QueryEngine.AllowLag allowLag;

  /** The index of the last site that the query had to wait for. */
  private int awaitedIndex;

  private long nextFullSearchNanos;

  /** A period in which regular searches have found the same number of late sites. */
  private record Stall(int lateSiteCount, long startNanos, long lastSearchNanos) {}

  LagFinder(Execution query, QueryEngine.AllowLag allowLag) {
    this.query = query;
    this.allowLag = allowLag;
    nextFullSearchNanos = query.startNanos;
  }

  /** Returns the lag of {@code tier} if the query need not wait for any site. */
  Optional<Lag> findAcceptableLag(Tier tier) {
    long now = query.context.nanoTime();
    boolean mayHoldSlowSites =
        allowLag != QueryEngine.AllowLag.NONE
            && query.isPastSlowSiteDelay()
            && now - nextFullSearchNanos >= 0;
    Optional<Lag> lag = searchSites(tier, mayHoldSlowSites);
    if (mayHoldSlowSites && lag.isEmpty()) {
      nextFullSearchNanos = now + FULL_SEARCH_INTERVAL.toNanos();
    }
    return lag;
  }

  private Optional<Lag> searchSites(Tier tier, boolean mayHoldSlowSites) {
    TierCounts counts = tier.getCounts();
    List<String> sites = new ArrayList<>();
    List<String> unreachableSites = new ArrayList<>();
    List<Site> lateSites = new ArrayList<>();
    boolean permitsExact = true;
    // Starting at that site, all passes of a waiting query together visit each site about once.
    for (int offset = 0; offset < query.sites.size(); offset++) {
      int index = (awaitedIndex + offset) % query.sites.size();
      Site site = query.sites.get(index);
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
        lateSites.add(site);
      } else {
        awaitedIndex = index;
        return Optional.empty();
      }
      sites.add(site.getName());
    }
    boolean awaitsMajority =
        isMajority(lateSites.size()) && !mayHoldMajority(tier, lateSites, unreachableSites.size());
    return awaitsMajority || (!permitsExact && unreachableSites.isEmpty())
        ? Optional.empty()
        : Optional.of(
            new Lag(
                sites.stream().sorted().toList(),
                unreachableSites.stream().sorted().toList(),
                permitsExact));
  }

  private boolean isMajority(long siteCount) {
    return siteCount > Math.max(1, query.sites.size() / 2);
  }

  /**
   * Most sites also look late after a pause or an overload of this coordinator, or when the work
   * itself is long. A query waits for such work until shortly before its timeout.
   */
  private boolean mayHoldMajority(Tier tier, List<Site> lateSites, int unreachableCount) {
    if (!query.context.hasElapsed(
            updateStall(tier, lateSites.size()).startNanos, Execution.SLOW_SITE_DELAY)
        || !lateSites.stream().allMatch(site -> isSlow(site, tier))
        // This coordinator, or its aggregator, may be cut off.
        || query.sites.stream().noneMatch(query::hasAnsweredProbe)) {
      return false;
    }
    List<Site> countingSites = lateSites.stream().filter(query::hasAnsweredProbe).toList();
    boolean isWorkLong =
        countingSites.size() == query.sites.size() - unreachableCount
            || isMajority(countingSites.stream().filter(tier::hasBulkRefresh).count());
    return !isWorkLong
        || query.request.hasTimedOut(
            query.context.nanoTime() + Execution.SLOW_SITE_DELAY.toNanos());
  }

  private Stall updateStall(Tier tier, int lateSiteCount) {
    long now = query.context.nanoTime();
    Stall last = stallsByTier.get(tier.getId());
    long startNanos =
        last != null
                && last.lateSiteCount == lateSiteCount
                && !query.context.hasElapsed(last.lastSearchNanos, MAX_SEARCH_INTERVAL)
            ? last.startNanos
            : now;
    var stall = new Stall(lateSiteCount, startNanos, now);
    stallsByTier.put(tier.getId(), stall);
    return stall;
  }

  /** A site that has just returned is busy and not slow. */
  private boolean isSlow(Site site, Tier tier) {
    return site.hasBeenReachableFor(Execution.SLOW_SITE_DELAY)
        && (!query.hasAnsweredProbe(site) || tier.isRefreshOverdue(site));
  }
}
