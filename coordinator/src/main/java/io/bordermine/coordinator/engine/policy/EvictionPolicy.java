package io.bordermine.coordinator.engine.policy;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.ScopeBytes;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which tiers to discard. Scoped tiers have their own budget, and never displace others.
 */
final class EvictionPolicy {
  /** Outlasts the repeat of a query after a change of leader. */
  static final Duration MIN_IDLE_TIME = Duration.ofSeconds(5);

  /** Up to the large plan size divided by this, a tier's size hardly affects its queries. */
  private static final int NEGLIGIBLE_SIZE_DIVISOR = 4;

  /** Small raises keep an oversized tier warm for most of the thresholds that still fit. */
  private static final double RAISED_SUPPORT_RATIO = 1.25;

  /** A tier that is at most this many times larger serves a query at a similar cost. */
  private static final double SIMILAR_SIZE_RATIO = 2.5;

  /**
   * The share of the coordinator's memory, and of the sites', that scoped tiers get in addition.
   */
  private static final double SCOPED_MEMORY_SHARE = 0.25;

  /** Each scoped tier also costs stored entries and a visit in each decision. */
  private static final int SCOPED_TIERS_PER_DEFAULT_TIER = 100;

  private final List<TierView> remaining;
  private final Set<Long> awaitedIds;
  private final ClusterView cluster;
  private final EngineSettings settings;
  private final EngineTuning tuning;
  private final List<TierAction> actions = new ArrayList<>();

  EvictionPolicy(
      List<TierView> tiers, Set<Long> awaitedIds, ClusterView cluster, EngineSettings settings) {
    this.remaining = new ArrayList<>(tiers);
    this.awaitedIds = awaitedIds;
    this.cluster = cluster;
    this.settings = settings;
    this.tuning = settings.tuning();
  }

  List<TierAction> selectEvictions() {
    Map<SearchSpace, List<TierView>> tiersBySpace =
        remaining.stream().collect(Collectors.groupingBy(TierView::space));
    for (TierView tier : List.copyOf(remaining)) {
      List<TierView> sameSpace = requireNonNull(tiersBySpace.get(tier.space()));
      Optional<TierView> successor =
          sameSpace.stream()
              .filter(other -> canReplace(other, tier, sameSpace))
              .min(Comparator.comparingLong(TierView::backlog));
      String reason = null;
      if (exceedsSizeLimit(tier)
          && tier.isServing()
          && (tier.absentSequenceSum() > 0 || tier.wasUsedWithin(MIN_IDLE_TIME))
          && tier.support() < Floor.MAX_SUPPORT) {
        // It still serves higher thresholds, for which a lagging site could not count again.
        actions.add(
            new TierAction.RaiseSupport(
                tier.id(), Math.min(Floor.MAX_SUPPORT, selectFittingSupport(tier))));
        sameSpace.remove(tier);
      } else if (exceedsSizeLimit(tier)) {
        reason = "it exceeds a size limit";
      } else if (successor.isPresent() && successor.get().backlog() <= tier.backlog()) {
        reason = "another tier covers it at a similar cost";
      } else if (successor.isPresent()) {
        // The successor may lack a published position, which a slow site would keep it from
        // reaching.
        actions.addFirst(new TierAction.Refresh(successor.get().id()));
      } else if (!awaitedIds.contains(tier.id()) && isUnused(tier)) {
        reason = "no query uses it";
      }
      if (reason != null) {
        sameSpace.remove(tier);
        discardTier(tier, reason);
      }
    }
    enforceDefaultBudget();
    enforceScopedBudget();
    return actions;
  }

  private void discardTier(TierView tier, String reason) {
    remaining.removeIf(other -> other.id() == tier.id());
    actions.add(new TierAction.Discard(tier.id(), reason));
  }

  /**
   * A tier that has failed only below its support goes on serving, and is rebuilt if it is
   * oversized.
   */
  private static boolean exceedsSizeLimit(TierView tier) {
    StepPlanner.TooLarge failure = tier.failure();
    if (failure == null) {
      return false;
    }
    Demand demand = new Demand(tier.space(), new Threshold.MinCount(failure.minCount()));
    return !tier.isServing()
        || tier.isWarmFor(demand)
        // A query that is not refused takes this basket count, and must not select the tier again.
        || (failure.needsRebuild()
            && tier.isWarmFor(demand.withBasketCount(OptionalLong.of(failure.basketCount()))));
  }

  /** If this support fails too, it is raised again. */
  private static double selectFittingSupport(TierView tier) {
    StepPlanner.TooLarge failure = requireNonNull(tier.failure());
    return RAISED_SUPPORT_RATIO
        * Math.max(tier.support(), Floor.toSupport(failure.minCount(), failure.basketCount()));
  }

  private boolean isUnused(TierView tier) {
    if (!tier.isServing()) {
      return !tier.countedAhead()
          && !tier.wasUsedWithin(MIN_IDLE_TIME)
          && (tier.getRole() == TierRole.SCOPED
              || new RefusalPolicy(remaining, cluster, settings)
                  .predictSizeFailure(new Demand(tier.space(), Floor.toThreshold(tier.support())))
                  .isPresent());
    }
    // The vector of an unreachable site cannot be counted again.
    return !tier.wasUsedWithin(tuning.unusedTierLifetime())
        && tier.absentSequenceSum() == 0
        && (tier.getRole() == TierRole.SCOPED
            || (!settings.countAhead() && tier.size() > tuning.largePlanSize()));
  }

  private boolean canReplace(TierView other, TierView tier, List<TierView> sameSpace) {
    if (other.id() == tier.id() || !other.isServing() || !tier.isServing()) {
      return false;
    }
    // At equal supports, the later tier is the rebuilt one.
    boolean isBetter =
        other.support() < tier.support()
            || (other.support() == tier.support()
                && sameSpace.indexOf(other) > sameSpace.indexOf(tier));
    return isBetter
        && other.complete()
        && other.absentSequenceSum() >= tier.absentSequenceSum()
        && (other.size() <= tuning.largePlanSize() / NEGLIGIBLE_SIZE_DIVISOR
            || (other.size() <= SIMILAR_SIZE_RATIO * tier.size()
                && other.support() * TierView.MAX_SIMILAR_SUPPORT_RATIO >= tier.support()));
  }

  /** Keeps the rungs longer than the other tiers, and the deepest tier always. */
  private void enforceDefaultBudget() {
    while (true) {
      List<TierView> group =
          remaining.stream()
              .filter(tier -> tier.isServing() && tier.getRole() != TierRole.SCOPED)
              .toList();
      boolean tooLarge =
          group.stream().mapToLong(TierView::getByteSize).sum() > tuning.memoryBytes()
              || group.stream().mapToLong(TierView::size).sum()
                  > MemoryPolicy.MAX_SITE_CAPACITY_RATIO * cluster.siteCapacity();
      Optional<TierView> deepest = TierPolicy.findDeepestTier(group, SearchSpace.DEFAULT);
      Optional<TierView> victim =
          group.stream()
              .filter(tier -> isIdle(tier) && !deepest.equals(Optional.of(tier)))
              .filter(tier -> !tier.hasIrreplaceableVector(group))
              .filter(tier ->
                  (group.size() > tuning.maxTierCount() && tier.getRole() == TierRole.LOWERED)
                      || (tooLarge && tier.size() > tuning.largePlanSize()))
              .max(Comparator.comparing(TierView::getRole).thenComparing(TierView::unusedTime));
      if (victim.isEmpty()) {
        return;
      }
      discardTier(victim.get(), "the tiers exceed their budget");
    }
  }

  private boolean isIdle(TierView tier) {
    return !awaitedIds.contains(tier.id()) && !tier.wasUsedWithin(MIN_IDLE_TIME);
  }

  /**
   * Evicts the tier that has held the most memory for the longest time without being used. Those
   * with the vector of an unreachable site come last; exempting them would leave their number
   * unbounded.
   */
  private void enforceScopedBudget() {
    double usedShare = sumScopedShares(remaining, cluster, tuning);
    if (usedShare <= 1) {
      return;
    }
    var scopeBytes = new ScopeBytes(remaining.stream().map(TierView::space).toList());
    List<TierView> victims =
        remaining.stream()
            .filter(tier -> tier.getRole() == TierRole.SCOPED && isIdle(tier))
            .sorted(
                Comparator.comparing((TierView tier) -> tier.absentSequenceSum() > 0)
                    .thenComparingDouble(tier ->
                        -tier.unusedTime().toMillis()
                            * computeScopedShare(tier, scopeBytes, cluster, tuning)))
            .toList();
    for (int index = 0; index < victims.size() && usedShare > 1; index++) {
      usedShare -= computeScopedShare(victims.get(index), scopeBytes, cluster, tuning);
      discardTier(victims.get(index), "the scoped tiers exceed their budget");
    }
  }

  /** Returns the fraction of their budget that the scoped ones among {@code tiers} take. */
  static double sumScopedShares(List<TierView> tiers, ClusterView cluster, EngineTuning tuning) {
    var scopeBytes = new ScopeBytes(tiers.stream().map(TierView::space).toList());
    return tiers.stream()
        .filter(tier -> tier.getRole() == TierRole.SCOPED)
        .mapToDouble(tier -> computeScopedShare(tier, scopeBytes, cluster, tuning))
        .sum();
  }

  private static double computeScopedShare(
      TierView tier, ScopeBytes scopeBytes, ClusterView cluster, EngineTuning tuning) {
    Set<String> sites = tier.space().sites();
    double siteShare =
        sites.isEmpty() ? 1 : (double) sites.size() / Math.max(1, cluster.siteCount());
    double memoryShare =
        Math.max(
            (double) (tier.getByteSize() + scopeBytes.getShare(tier.space()))
                / tuning.memoryBytes(),
            siteShare * tier.size() / Math.max(tuning.largePlanSize(), cluster.siteCapacity()));
    return Math.max(
        memoryShare / SCOPED_MEMORY_SHARE,
        1.0 / SCOPED_TIERS_PER_DEFAULT_TIER / tuning.maxTierCount());
  }
}
