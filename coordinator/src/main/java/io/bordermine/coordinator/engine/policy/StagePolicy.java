package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reaches a much lower threshold in stages, each of which shows whether the next can fit. */
record StagePolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {
  static final double STAGE_RATIO = 10;
  private static final double MAX_STAGE_RATIO = 16;

  /** A stage lowers the support by at least this factor, which bounds their number. */
  private static final double MIN_STAGE_RATIO = 2;

  /** A result of this fraction of the limit is cheap, and shows well how the size goes on. */
  private static final double STAGE_SIZE_FRACTION = 0.02;

  /** Up to this length, the combinations of categories are few. */
  private static final int MAX_UNSTAGED_LENGTH = 3;

  /** Returns {@code support}, or the higher one that is to be counted first. */
  double selectStage(SearchSpace space, double support, long basketCount) {
    double knownSupport =
        TierPolicy.findDeepestTier(tiers, space).map(TierView::support).orElse(Floor.MAX_SUPPORT);
    SizeCurve curve =
        new RefusalPolicy(tiers, cluster, settings).findDeepestCurve(space).orElse(null);
    double stage = selectStageByRatio(space, support, knownSupport, curve, basketCount);
    if (curve == null || knownSupport > 1) {
      stage = Math.max(stage, selectFirstStage(space, basketCount));
    }
    if (curve != null
        && curve.estimateMaxSize(Floor.toCount(stage, curve.getBasketCount()))
            > settings.maxResultItemsets()) {
      long count = curve.estimateCount(STAGE_SIZE_FRACTION * settings.maxResultItemsets());
      if (MIN_STAGE_RATIO * count <= curve.getLowestCompleteCount()) {
        stage = Math.max(stage, Floor.toSupport(count, curve.getBasketCount()));
      }
    }
    return stage > MIN_STAGE_RATIO * support && MIN_STAGE_RATIO * stage < knownSupport
        ? stage
        : support;
  }

  private double selectStageByRatio(
      SearchSpace space,
      double support,
      double knownSupport,
      @Nullable SizeCurve curve,
      long basketCount) {
    if (curve != null && space.isRestricted()) {
      long knownCount = curve.getLowestCompleteCount();
      // Sparse results grow with at most the inverse square of the support.
      double ratio =
          Math.sqrt(settings.maxResultItemsets() / (curve.getProvenSize(knownCount) + 1.0));
      double stage =
          Math.min(knownSupport, Floor.toSupport(knownCount, basketCount))
              / Math.max(STAGE_RATIO, ratio);
      return Math.max(support, stage);
    }
    double usualSupport =
        Floor.toSupport(settings.usualThreshold().getMinCount(basketCount), basketCount);
    // With required items, the number of baskets that count is unknown.
    if (space.scope().filtersBaskets()
        || support * MAX_STAGE_RATIO >= Math.min(usualSupport, knownSupport)) {
      return support;
    }
    return knownSupport > 2 * usualSupport ? usualSupport : knownSupport / STAGE_RATIO;
  }

  /**
   * Categories are dense. Where quotas prune little, each site would name every subset of its long
   * baskets before the size is known.
   */
  private double selectFirstStage(SearchSpace space, long basketCount) {
    if (!space.scope().mapsToLevel()
        || space.maxLength() <= MAX_UNSTAGED_LENGTH
        || space.scope().filtersBaskets()) {
      return 0;
    }
    long siteCount = space.sites().isEmpty() ? cluster.siteCount() : space.sites().size();
    return Floor.toSupport(siteCount * settings.tuning().minSiteCount(), basketCount);
  }
}
