package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import java.util.List;
import java.util.Optional;

/** Decides the work that no query waits for. */
record BackgroundPolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {
  /** Growth starts when the untracked bound reaches this fraction of a tier's support. */
  private static final double GROWTH_TRIGGER = 0.97;

  private static final double MAX_SIZE_RATIO_INCREASE = 1.5;

  /** Count-ahead plans with this fraction of each limit, because sizes are extrapolated. */
  private static final double LIMIT_FRACTION = 0.8;

  /** A further tier must lower the support by at least this factor. */
  private static final double MIN_LOWERING_RATIO = 1.4;

  /**
   * The usual threshold gets its own tier if its result is this many times smaller than its plan.
   */
  private static final int MIN_SPLIT_SIZE_RATIO = 16;

  /** A window below the least size for this many sites is quick to count when a query asks. */
  private static final long MIN_SITE_COUNT = 3;

  Optional<TierAction> selectGrowth(TierView tier) {
    Optional<TierStatistics> statistics =
        tier.findCurrentStatistics().filter(_ -> tier.isServing());
    boolean needsMargin =
        !tier.isServing()
            ? tier.countedAhead()
            : tier.activity() == TierView.Activity.GROWING
                || (tier.activity() == TierView.Activity.IDLE
                    && statistics
                        .filter(known -> known.pollableSupport() >= GROWTH_TRIGGER * tier.support())
                        .isPresent());
    return tier.failure() == null
            && (needsMargin || statistics.filter(TierStatistics::hasEarlyPolls).isPresent())
        ? Optional.of(new TierAction.GrowInBackground(tier.id(), needsMargin))
        : Optional.empty();
  }

  /** Selects one tier to build, unless one is being built. */
  Optional<TierAction> selectBuild() {
    if (cluster.loading()
        || tiers.stream()
            .anyMatch(tier ->
                !tier.isServing()
                    && (tier.countedAhead() || tier.space().equals(SearchSpace.DEFAULT)))) {
      return Optional.empty();
    }
    return addUsualTier().or(this::rebuildBloatedTier).or(this::countAhead);
  }

  private Optional<TierAction> rebuildBloatedTier() {
    return tiers.stream()
        .filter(tier -> tier.isServing() && isBloated(tier))
        .filter(tier ->
            tiers.stream()
                .noneMatch(other ->
                    other.id() != tier.id()
                        && other.space().equals(tier.space())
                        && other.support() == tier.support()))
        .findFirst()
        .map(tier -> new TierAction.Create(tier.space(), tier.support(), true));
  }

  private boolean isBloated(TierView tier) {
    return tier.findCurrentStatistics()
        .filter(statistics ->
            tier.deltaCount() > settings.tuning().maxDeltaCount()
                || statistics.planSize()
                    > settings.tuning().minObsoleteItemsets()
                        + MAX_SIZE_RATIO_INCREASE
                            * tier.freshSizeRatio()
                            * (statistics.countFrequent(tier.support()) + 1))
        .isPresent();
  }

  private long getLowestAffordableCount() {
    return (long) settings.tuning().minSiteCount() * cluster.siteCount();
  }

  private Optional<TierAction> addUsualTier() {
    long basketCount = cluster.windowSizes().applyAsLong(SearchSpace.DEFAULT);
    long minCount = settings.usualThreshold().getMinCount(basketCount);
    double support = Floor.toSupport(minCount, basketCount);
    List<TierView> serving =
        TierPolicy.selectServingTiers(
            tiers, new Demand(SearchSpace.DEFAULT, settings.usualThreshold()));
    boolean isNeeded =
        serving.isEmpty()
            ? settings.countAhead()
                && basketCount > 0
                && minCount
                    >= Math.max(
                        getLowestAffordableCount(),
                        MIN_SITE_COUNT * settings.tuning().minSiteCount())
            : serving.getFirst().support() < support / 3
                && serving
                    .getFirst()
                    .findCurrentStatistics()
                    .filter(statistics ->
                        statistics.planSize()
                            > Math.max(
                                settings.tuning().largePlanSize(),
                                (long) MIN_SPLIT_SIZE_RATIO
                                    * statistics.countFrequent(Floor.below(support))))
                    .isPresent();
    return isNeeded && support >= cluster.minCountAheadSupport()
        ? Optional.of(new TierAction.Create(SearchSpace.DEFAULT, support, true))
        : Optional.empty();
  }

  /** Lowers the deepest tier as far as the result limit, the memory and the traffic allow. */
  private Optional<TierAction> countAhead() {
    TierView deepest = TierPolicy.findDeepestTier(tiers, SearchSpace.DEFAULT).orElse(null);
    TierStatistics statistics =
        deepest == null ? null : deepest.findCurrentStatistics().orElse(null);
    if (!settings.countAhead()
        || deepest == null
        || statistics == null
        || !deepest.isWarmFor(new Demand(SearchSpace.DEFAULT, settings.usualThreshold()))) {
      return Optional.empty();
    }
    List<TierView> defaults =
        tiers.stream().filter(tier -> tier.space().equals(SearchSpace.DEFAULT)).toList();
    double freeBytes =
        LIMIT_FRACTION * settings.tuning().memoryBytes()
            - defaults.stream().mapToLong(TierView::getByteSize).sum();
    double planSize =
        Math.min(
            Math.min(
                LIMIT_FRACTION * settings.maxTrackedItemsets(),
                freeBytes / statistics.byteSize() * statistics.planSize()),
            (double) cluster.siteCapacity() - defaults.stream().mapToLong(TierView::size).sum());
    double resultSize =
        Math.min(
            LIMIT_FRACTION * settings.maxResultItemsets(),
            planSize / Math.clamp(deepest.freshSizeRatio(), 1, 4));
    long minCount =
        Math.max(
            getLowestAffordableCount(), statistics.curve().estimateCount(Math.max(1, resultSize)));
    double support =
        Math.max(
            Math.max(
                Floor.toSupport(minCount, deepest.basketCount()),
                deepest.support() / TierPolicy.STAGE_RATIO),
            cluster.minCountAheadSupport());
    return support * MIN_LOWERING_RATIO < deepest.support()
        ? Optional.of(new TierAction.Fork(deepest.id(), SearchSpace.DEFAULT, support, true))
        : Optional.empty();
  }
}
