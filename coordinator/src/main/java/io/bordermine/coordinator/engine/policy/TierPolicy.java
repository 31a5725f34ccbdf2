package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.ResultLimit;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Turns the tiers and the demand into actions. */
public final class TierPolicy {
  /**
   * A step's replies delay the refreshes of its tier, so a lowering that adds more takes a fork.
   */
  private static final int MAX_IN_PLACE_ITEMSETS = 50_000;

  /**
   * A query does not wait for a tier whose support is lower than it needs by more than this factor.
   */
  private static final double MAX_SHARED_SUPPORT_RATIO = 4;

  /** A lower threshold is reached in stages, each of which shows whether the next can fit. */
  private static final double MAX_STAGE_RATIO = 16;

  static final double STAGE_RATIO = 10;

  /** A result is refused uncounted if an extrapolation exceeds the limit by this factor. */
  private static final double HOPELESS_SIZE_RATIO = 3;

  private static final int MAX_CONCURRENT_BUILDS = 4;

  /** From this count in the window on, rounding hardly changes the support in a part of it. */
  private static final int MIN_UNROUNDED_COUNT = 5000;

  private final List<TierView> tiers;
  private final ClusterView cluster;
  private final EngineSettings settings;
  private final List<TierAction> actions = new ArrayList<>();
  private final Map<TierView, Threshold> awaitedTiers = new LinkedHashMap<>();
  private boolean buildStarted;

  private TierPolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {
    this.tiers = tiers;
    this.cluster = cluster;
    this.settings = settings;
  }

  /**
   * Returns what to do now, given the tiers in order of creation. It starts at most one tier, so
   * the caller repeats it after a change.
   */
  public static List<TierAction> decideActions(
      List<TierView> tiers,
      Collection<Demand> demands,
      ClusterView cluster,
      EngineSettings settings) {
    List<TierAction> outdated = EvictionPolicy.discardOutdatedTiers(tiers, settings.tuning());
    if (!outdated.isEmpty()) {
      return outdated;
    }
    TierPolicy policy = new TierPolicy(tiers, cluster, settings);
    demands.forEach(policy::serveDemand);
    List<TierAction> actions = policy.actions;
    policy.awaitedTiers.forEach(
        (tier, threshold) -> actions.add(new TierAction.GrowForQuery(tier.id(), threshold)));
    BackgroundPolicy background = new BackgroundPolicy(tiers, cluster, settings);
    tiers.stream()
        .filter(tier -> !policy.awaitedTiers.containsKey(tier))
        .forEach(tier -> background.selectGrowth(tier).ifPresent(actions::add));
    List<TierAction> evictions =
        new EvictionPolicy(tiers, policy.awaitedTiers.keySet(), settings).selectEvictions();
    actions.addAll(evictions);
    if (evictions.isEmpty() && !policy.buildStarted) {
      background.selectBuild().ifPresent(actions::add);
    }
    return actions;
  }

  /** Returns the tiers in service that can answer {@code demand}, the cheapest first. */
  public static List<TierView> selectServingTiers(List<TierView> tiers, Demand demand) {
    List<TierView> eligible =
        tiers.stream()
            .filter(tier -> tier.isServing() && tier.space().includes(demand.space()))
            .toList();
    List<TierView> warm =
        eligible.stream()
            .filter(tier -> tier.isWarmFor(demand))
            .sorted(Comparator.comparingInt(TierView::size))
            .toList();
    if (!warm.isEmpty()) {
      return warm;
    }
    return eligible.stream()
        .filter(tier -> tier.space().equals(demand.space()) && canLowerInPlace(tier, demand))
        .min(Comparator.comparingDouble(TierView::support))
        .stream()
        .toList();
  }

  private static boolean canLowerInPlace(TierView tier, Demand demand) {
    // The size of a plan grows with about the inverse square of its support.
    return tier.statistics() != null
        && tier.covers(
            demand,
            Math.max(
                tier.statistics().lowestSupport() / tier.support(),
                Math.max(
                    0.5, Math.sqrt((double) tier.size() / (tier.size() + MAX_IN_PLACE_ITEMSETS)))));
  }

  static Optional<TierView> findDeepestTier(List<TierView> tiers, SearchSpace space) {
    return tiers.stream()
        .filter(tier -> tier.isServing() && tier.space().equals(space))
        .min(Comparator.comparingDouble(TierView::support));
  }

  private void serveDemand(Demand demand) {
    Optional<TierView> serving = selectServingTiers(tiers, demand).stream().findFirst();
    Optional<BordermineException> refusal =
        findFailure(demand)
            .or(() ->
                serving.filter(tier -> tier.isWarmFor(demand)).isPresent()
                    ? Optional.empty()
                    : predictFailure(demand));
    if (refusal.isPresent()) {
      actions.add(new TierAction.Refuse(demand, refusal.get()));
    } else if (serving.isPresent()) {
      long basketCount = serving.get().basketCount();
      awaitedTiers.merge(
          serving.get(),
          demand.threshold(),
          BinaryOperator.minBy(
              Comparator.comparingLong(threshold -> threshold.getMinCount(basketCount))));
    } else {
      awaitBuild(demand);
    }
  }

  private Stream<TierView> streamTiers(SearchSpace space) {
    return tiers.stream().filter(tier -> tier.space().equals(space));
  }

  private Optional<BordermineException> findFailure(Demand demand) {
    for (TierView tier : streamTiers(demand.space()).toList()) {
      long minCount = demand.threshold().getMinCount(tier.basketCount());
      if (tier.failure() != null
          && !tier.hasUncountedExpiry()
          && minCount <= tier.failure().minCount() * TierView.SUPPORT_TOLERANCE) {
        return Optional.of(createError(demand, minCount, tier.failure().reason()));
      }
    }
    return Optional.empty();
  }

  private Optional<BordermineException> predictFailure(Demand demand) {
    return findDeepestTier(tiers, demand.space())
        .flatMap(TierView::findCurrentStatistics)
        .map(TierStatistics::curve)
        .flatMap(curve -> {
          long minCount = demand.threshold().getMinCount(curve.getBasketCount());
          if (curve.getProvenSize(minCount) > settings.maxResultItemsets()) {
            return Optional.of(createError(demand, minCount, ResultLimit.describeLimit(settings)));
          }
          // A maximum length makes the size level off, which an extrapolation would miss.
          boolean hopeless =
              demand.space().maxLength() == Integer.MAX_VALUE
                  && curve.estimateMinSize(minCount)
                      > HOPELESS_SIZE_RATIO * settings.maxResultItemsets();
          return hopeless
              ? Optional.of(
                  createError(
                      demand,
                      minCount,
                      ResultLimit.describeLimit(settings)
                          + ", extrapolated from higher thresholds"))
              : Optional.empty();
        });
  }

  private BordermineException createError(Demand demand, long minCount, String reason) {
    return ResultLimit.createError(
        minCount,
        reason,
        streamTiers(demand.space())
            .flatMap(tier -> tier.findCurrentStatistics().stream())
            .map(TierStatistics::curve)
            .toList(),
        settings);
  }

  private void awaitBuild(Demand demand) {
    SearchSpace space = demand.space();
    Optional<TierView> parent = findDeepestTier(tiers, space);
    Optional<TierView> chainTier = findChainTier(demand);
    double support = selectSupport(demand, parent, chainTier.isEmpty());
    Optional<TierView> building =
        streamTiers(space)
            .filter(tier ->
                !tier.isServing()
                    && tier.failure() == null
                    && tier.support() <= support * TierView.SUPPORT_TOLERANCE
                    && support <= MAX_SHARED_SUPPORT_RATIO * tier.support())
            .max(Comparator.comparingDouble(TierView::support));
    if (building.isPresent()) {
      awaitedTiers.put(building.get(), Floor.toThreshold(building.get().support()));
    } else if (!buildStarted && countCompetingBuilds(space, support) < MAX_CONCURRENT_BUILDS) {
      buildStarted = true;
      actions.add(
          chainTier
              .or(() -> parent)
              .<TierAction>map(tier -> new TierAction.Fork(tier.id(), space, support, false))
              .orElseGet(() -> new TierAction.Create(space, support, false)));
    }
  }

  /** Neither a deeper build nor a scoped one keeps the default scope waiting. */
  private long countCompetingBuilds(SearchSpace space, double support) {
    boolean isDefault = space.equals(SearchSpace.DEFAULT);
    return tiers.stream()
        .filter(tier ->
            !tier.isServing()
                && !tier.countedAhead()
                && tier.space().equals(SearchSpace.DEFAULT) == isDefault
                && (!isDefault || tier.support() >= support))
        .count();
  }

  /**
   * Finds the tier of all sites whose vectors answer a query of some sites. The deeper it is, the
   * more of their regional itemsets it tracks, and the longer its vectors take to add up.
   */
  private Optional<TierView> findChainTier(Demand demand) {
    SearchSpace space = demand.space();
    List<TierView> warm =
        streamTiers(new SearchSpace(Set.of(), space.scope(), space.maxLength()))
            .filter(tier -> !space.sites().isEmpty() && tier.isServing() && tier.isWarmFor(demand))
            .sorted(Comparator.comparingDouble(TierView::support))
            .toList();
    return warm.stream()
        .filter(tier -> !tier.covers(demand, MAX_STAGE_RATIO))
        .findFirst()
        .or(() -> warm.reversed().stream().findFirst());
  }

  private double selectSupport(Demand demand, Optional<TierView> parent, boolean inStages) {
    Threshold threshold = demand.threshold();
    long windowSize = cluster.windowSizes().applyAsLong(demand.space());
    if (parent.isEmpty() && demand.space().scope().limitsDates()) {
      // With the support 1, a first tier only learns how many baskets are in scope.
      return threshold instanceof Threshold.MinSupport(BigDecimal fraction)
              && threshold.getMinCount(windowSize) >= MIN_UNROUNDED_COUNT
          ? fraction.doubleValue()
          : 1;
    }
    long basketCount =
        demand.basketCount().orElse(parent.map(TierView::basketCount).orElse(windowSize));
    double support = Floor.toSupport(threshold.getMinCount(basketCount), basketCount);
    double usualSupport =
        Floor.toSupport(settings.usualThreshold().getMinCount(basketCount), basketCount);
    double parentSupport = parent.map(TierView::support).orElse(1.0);
    if (!inStages
        || demand.space().isRestricted()
        || support * MAX_STAGE_RATIO >= Math.min(usualSupport, parentSupport)) {
      return support;
    }
    return parentSupport > 2 * usualSupport ? usualSupport : parentSupport / STAGE_RATIO;
  }
}
