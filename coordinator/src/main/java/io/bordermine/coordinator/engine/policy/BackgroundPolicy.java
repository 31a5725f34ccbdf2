package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import java.util.List;
import java.util.Optional;

/** Decides the work that no query waits for. */
record BackgroundPolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {
  /** Growth starts when the untracked bound reaches this fraction of a tier's support. */
  private static final double GROWTH_TRIGGER = 0.97;

  private static final double MAX_SIZE_RATIO_INCREASE = 1.5;

  Optional<TierAction> selectGrowth(TierView tier) {
    if (tier.getRole() == TierRole.SCOPED
        && !tier.wasUsedWithin(settings.tuning().activePeriod())) {
      return Optional.empty();
    }
    Optional<TierStatistics> statistics =
        tier.findCurrentStatistics().filter(_ -> tier.isServing());
    boolean needsMargin =
        !tier.isServing()
            ? tier.countedAhead() || tier.getRole() == TierRole.LOWERED
            : needsMarginInService(tier, statistics);
    // A margin would make the sites read their whole windows, so the rising items go first.
    boolean hasEarlyPolls = statistics.filter(TierStatistics::hasEarlyPolls).isPresent();
    return tier.failure() == null && (needsMargin || hasEarlyPolls)
        ? Optional.of(new TierAction.GrowInBackground(tier.id(), !hasEarlyPolls))
        : Optional.empty();
  }

  /** The widths of a late site end when it arrives, and steps for them would only make it later. */
  private static boolean needsMarginInService(TierView tier, Optional<TierStatistics> statistics) {
    return tier.complete()
        && (tier.activity() == TierView.Activity.GROWING
            || (tier.activity() == TierView.Activity.IDLE
                && statistics
                    .filter(known -> known.pollableSupport() >= GROWTH_TRIGGER * tier.support())
                    .isPresent()));
  }

  /** Selects one tier to build, unless one is being built. */
  Optional<TierAction> selectBuild() {
    if (cluster.defersBuilds()
        || tiers.stream()
            .anyMatch(tier ->
                !tier.isServing()
                    && (tier.countedAhead() || tier.space().equals(SearchSpace.DEFAULT)))) {
      return Optional.empty();
    }
    List<TierView> ladder =
        tiers.stream().filter(tier -> tier.getRole() != TierRole.SCOPED).toList();
    return new LadderPolicy(ladder, cluster, settings).selectRung().or(this::rebuildOversizedTier);
  }

  private Optional<TierAction> rebuildOversizedTier() {
    return tiers.stream()
        .filter(tier ->
            tier.getRole() != TierRole.SCOPED || tier.wasUsedWithin(BuildHistory.ABANDONMENT_DELAY))
        .filter(tier -> tier.isServing() && isOversized(tier))
        .filter(cluster.history()::allowsRebuild)
        .filter(tier ->
            tiers.stream()
                .noneMatch(other ->
                    other.id() != tier.id()
                        && other.space().equals(tier.space())
                        && other.support() == tier.support()))
        .findFirst()
        .map(tier -> new TierAction.Create(tier.space(), tier.support(), true));
  }

  private boolean isOversized(TierView tier) {
    return hasManyObsoleteItemsets(tier, settings.tuning())
        || (tier.deltaCount() > settings.tuning().maxDeltaCount()
            && tier.findCurrentStatistics().isPresent());
  }

  static boolean hasManyObsoleteItemsets(TierView tier, EngineTuning tuning) {
    return tier.findCurrentStatistics()
        .filter(statistics ->
            statistics.planSize()
                > tuning.minObsoleteItemsets()
                    + MAX_SIZE_RATIO_INCREASE
                        * tier.freshSizeRatio()
                        * (statistics.countFrequent(tier.support()) + 1))
        .isPresent();
  }
}
