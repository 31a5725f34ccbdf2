package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.engine.tiers.TierManager;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What one query needs from the tiers, and whether the policy is asked to build it. */
final class QueryDemand {
  private final Execution query;
  private final TierManager tiers;
  private final LagFinder lagFinder;
  private final Runnable onWithdrawal;
  private Demand demand;
  private State state = State.UNDECLARED;

  /** The sites whose baskets in the date range the demand's basket count lacks. */
  private List<Site> uncountedSites = List.of();

  /** Whether the sources of a build must be refreshed first. */
  private boolean requiresCurrentSources;

  private enum State {
    /** A tier may answer as it is, or the sites have yet to answer the probe. */
    UNDECLARED,
    /** The policy builds or grows a tier for the demand. */
    DECLARED,
    /** A refusal was based on an incomplete basket count, so the query waits for the sites. */
    AWAITING_BASKET_COUNT
  }

  QueryDemand(Execution query, Demand demand, LagFinder lagFinder, Runnable onWithdrawal) {
    this.query = query;
    this.tiers = query.sources.tiers();
    this.demand = demand;
    this.lagFinder = lagFinder;
    this.onWithdrawal = onWithdrawal;
    requiresCurrentSources = demand.space().scope().limitsBaskets();
  }

  Demand getDemand() {
    return demand;
  }

  boolean isDeclared() {
    return state == State.DECLARED;
  }

  boolean isAwaitingBasketCount() {
    return state == State.AWAITING_BASKET_COUNT;
  }

  List<Site> getUncountedSites() {
    return uncountedSites;
  }

  /** Has no effect while the basket count is awaited. */
  void setDeclared(boolean declared) {
    if (!isAwaitingBasketCount()) {
      state = declared ? State.DECLARED : State.UNDECLARED;
    }
  }

  void awaitBasketCount() {
    state = State.AWAITING_BASKET_COUNT;
  }

  /**
   * Declares a demand that no tier serves, once the positions and the build's sources are known.
   */
  void declareIfReady() {
    if (!tiers.isRestored()) {
      // The demand would make the tier that then serves it plan a step.
      return;
    }
    setDeclared(
        (isDeclared() && demand.basketCount().isPresent())
            || ((query.isPastSlowSiteDelay() || query.haveReachableSitesAnswered())
                && refreshBuildSources()));
  }

  /** Updates a declared demand with the tiers' limit failures and basket counts. */
  void updateFromTiers() {
    tiers.getFailedTiers().forEach(this::reviseDemand);
    if (isDeclared()) {
      fixBasketCount();
    }
  }

  private void fixBasketCount() {
    Demand fixed = tiers.findBasketCount(demand.space()).map(demand::fixBasketCount).orElse(demand);
    if (!fixed.equals(demand)) {
      demand = fixed;
      uncountedSites =
          tiers
              .findBasketCountSource(demand.space())
              .map(this::listUncountedSites)
              .orElse(List.of());
    }
  }

  private List<Site> listUncountedSites(Tier tier) {
    return query.sites.stream()
        .filter(site -> demand.space().scope().limitsBaskets() && lacksEarlierWrites(tier, site))
        .toList();
  }

  void resumeIfBasketsAreCounted() {
    Optional<Tier> source = tiers.findBasketCountSource(demand.space());
    source.ifPresent(tiers::requestRefreshForQuery);
    // The sites that have returned may already make the result small enough.
    List<Site> remaining = source.map(this::listUncountedSites).orElse(List.of());
    if (uncountedSites.stream()
        .anyMatch(site -> !site.isUnreachable() && !remaining.contains(site))) {
      withdrawDemand();
    }
  }

  /** Returns whether the tiers from which a build starts are as current as the query requires. */
  private boolean refreshBuildSources() {
    if (!requiresCurrentSources) {
      return true;
    }
    List<Tier> outdated = listOutdatedBuildSources();
    outdated.forEach(tiers::requestRefreshForQuery);
    return outdated.stream()
        .allMatch(
            tier -> lagFinder.findAcceptableLag(tier).filter(lag -> !lag.isMajority()).isPresent());
  }

  List<Tier> listOutdatedBuildSources() {
    return tiers.findBuildSources(demand).stream().filter(this::isOutdated).toList();
  }

  private boolean isOutdated(Tier tier) {
    return query.sites.stream()
        .anyMatch(site -> !site.isUnreachable() && lacksEarlierWrites(tier, site));
  }

  /**
   * A limit that {@code tier} has met on counts from before the query proves nothing. Otherwise the
   * demand takes the tier's basket count, so that it is refused or gets a tier of another support.
   */
  private void reviseDemand(Tier tier) {
    if (!isDeclared() || !tier.getCounts().getSpace().equals(demand.space())) {
      return;
    }
    tiers.findBuildSources(demand).forEach(tiers::requestRefresh);
    boolean isOutdated =
        query.sites.stream()
            .filter(site -> query.hasAnsweredProbe(site) && !site.isUnreachable())
            .filter(site -> !lagFinder.hasAcceptedLagAt(site))
            .anyMatch(site ->
                tier.getCounts().getContribution(site).position().getSequence() > 0
                    && lacksEarlierWrites(tier, site));
    if (isOutdated) {
      requiresCurrentSources = true;
      withdrawDemand();
    } else {
      demand =
          demand.withBasketCount(
              OptionalLong.of(tier.getLimitFailure().orElseThrow().basketCount()));
      uncountedSites = listUncountedSites(tier);
    }
  }

  /**
   * Returns whether {@code tier} lacks writes that {@code site} is known to have had at the start.
   */
  boolean lacksEarlierWrites(Tier tier, Site site) {
    VerifiedPosition counted = tier.getCounts().getContribution(site).position();
    return !counted.isFresh(query.probeRound)
        && counted.getSequence() < site.getVerified().getSequence();
  }

  private void withdrawDemand() {
    state = State.UNDECLARED;
    uncountedSites = List.of();
    demand = demand.withBasketCount(OptionalLong.empty());
    onWithdrawal.run();
  }
}
