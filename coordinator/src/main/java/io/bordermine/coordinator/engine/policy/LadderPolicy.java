package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the ladder of the default scope: a rung at the usual threshold, one at each further tenth
 * of it, and the lowest at the limits of the result size and the memory.
 */
final class LadderPolicy {
  /** Count-ahead plans with this fraction of each limit, because sizes are extrapolated. */
  private static final double LIMIT_FRACTION = 0.8;

  /** A further rung must lower the support by at least this factor. */
  private static final double MIN_LOWERING_RATIO = 1.4;

  /** A window below the least size for this many sites is quick to count when a query asks. */
  private static final long MIN_SITE_COUNT = 3;

  /**
   * The most tracked itemsets times sites of a rung. Each takes about a byte in the reply log, and
   * 40 ns of the leader, however small the site.
   */
  private static final double MAX_STORED_COUNTS = 1.2e10;

  private final List<TierView> tiers;
  private final ClusterView cluster;
  private final EngineSettings settings;

  /** {@code tiers} are those of the default scope. All of them are in service. */
  LadderPolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {
    this.tiers = tiers;
    this.cluster = cluster;
    this.settings = settings;
  }

  /** Selects the highest rung that is missing. */
  Optional<TierAction> selectRung() {
    TierView deepest = TierPolicy.findDeepestTier(tiers, SearchSpace.DEFAULT).orElse(null);
    long basketCount =
        deepest == null
            ? cluster.windowSizes().applyAsLong(SearchSpace.DEFAULT)
            : deepest.basketCount();
    long usualCount = settings.usualThreshold().getMinCount(basketCount);
    double support = Floor.toSupport(usualCount, basketCount);
    if (deepest == null || !deepest.isWarmFor(support)) {
      boolean needsCountAhead =
          settings.countAhead()
              && basketCount > 0
              && usualCount
                  >= Math.max(MIN_SITE_COUNT, cluster.siteCount())
                      * settings.tuning().minSiteCount();
      return needsCountAhead && support >= cluster.history().getMinCountAheadSupport(basketCount)
          ? Optional.of(createRung(support))
          : Optional.empty();
    }
    for (; support * MIN_LOWERING_RATIO >= deepest.support(); support /= StagePolicy.STAGE_RATIO) {
      if (needsOwnTier(support)) {
        return Optional.of(createRung(support));
      }
      if (!settings.countAhead()) {
        return Optional.empty();
      }
    }
    return settings.countAhead() ? selectLowestRung(deepest, support) : Optional.empty();
  }

  /** Returns whether a query has built a deeper tier first, which answers far too slowly. */
  private boolean needsOwnTier(double support) {
    return tiers.stream()
        .filter(tier -> tier.isWarmFor(support))
        .min(Comparator.comparingInt(TierView::size))
        .filter(tier -> tier.isOversizedFor(support, settings.tuning()))
        .filter(tier -> getFreeBytes() > tier.getByteSize() * tier.support() / support)
        .filter(_ -> cluster.history().findDefects(SearchSpace.DEFAULT).isEmpty())
        .isPresent();
  }

  private double getFreeBytes() {
    return LIMIT_FRACTION * settings.tuning().memoryBytes()
        - tiers.stream().mapToLong(TierView::getByteSize).sum();
  }

  /** Goes toward {@code nextSupport} as far as the result limit, memory and traffic allow. */
  private Optional<TierAction> selectLowestRung(TierView deepest, double nextSupport) {
    TierStatistics statistics = deepest.findCurrentStatistics().orElse(null);
    if (statistics == null) {
      return Optional.empty();
    }
    double planSize =
        Math.min(
            Math.min(
                Math.min(
                    LIMIT_FRACTION * settings.maxTrackedItemsets(),
                    MAX_STORED_COUNTS / cluster.siteCount()),
                getFreeBytes() / statistics.byteSize() * statistics.planSize()),
            (double) cluster.siteCapacity() - tiers.stream().mapToLong(TierView::size).sum());
    double resultSize =
        Math.min(
            LIMIT_FRACTION * settings.maxResultItemsets(),
            planSize / Math.clamp(deepest.freshSizeRatio(), 1, 4));
    long minCount =
        Math.max(
            (long) settings.tuning().minSiteCount() * cluster.siteCount(),
            statistics.curve().estimateCount(Math.max(1, resultSize)));
    double support = Math.max(Floor.toSupport(minCount, deepest.basketCount()), nextSupport);
    if (support * MIN_LOWERING_RATIO < deepest.support()) {
      support = Math.max(support, cluster.history().getMinCountAheadSupport(deepest.basketCount()));
    }
    return support * MIN_LOWERING_RATIO < deepest.support()
        ? Optional.of(createRung(support))
        : Optional.empty();
  }

  private TierAction createRung(double support) {
    return tiers.stream()
        .filter(tier -> tier.support() > support)
        .filter(_ -> cluster.history().allowsFork(SearchSpace.DEFAULT))
        .min(Comparator.comparingDouble(TierView::support))
        .<TierAction>map(
            parent -> new TierAction.Fork(parent.id(), SearchSpace.DEFAULT, support, true))
        .orElseGet(() -> new TierAction.Create(SearchSpace.DEFAULT, support, true));
  }
}
