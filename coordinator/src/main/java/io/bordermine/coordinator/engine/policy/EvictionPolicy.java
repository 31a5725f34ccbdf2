package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which tiers to discard. Scoped tiers have their own budget, and never displace others.
 */
final class EvictionPolicy {
  /** Outlasts the repeat of a query after a change of leader. */
  private static final Duration ABANDONED_BUILD_LIFETIME = Duration.ofSeconds(5);

  /** A large tier that is at most this many times larger serves a query at a similar cost. */
  private static final double SIMILAR_SIZE_RATIO = 2.5;

  private static final int SCOPED_MEMORY_DIVISOR = 4;

  private final List<TierView> remaining;
  private final Set<TierView> awaitedTiers;

  private final EngineSettings settings;
  private final EngineTuning tuning;
  private final List<TierAction> actions = new ArrayList<>();

  EvictionPolicy(List<TierView> tiers, Set<TierView> awaitedTiers, EngineSettings settings) {
    this.remaining = new ArrayList<>(tiers);
    this.awaitedTiers = awaitedTiers;

    this.settings = settings;
    this.tuning = settings.tuning();
  }

  /** Discards the tiers that are cheaper to build again than to refresh, as after a bulk load. */
  static List<TierAction> discardOutdatedTiers(List<TierView> tiers, EngineTuning tuning) {
    return tiers.stream()
        .filter(tier ->
            tier.absentSequenceSum() == 0
                && tier.statistics() != null
                && tier.backlog()
                    > Math.max(
                        5L * tuning.bulkChangeCount(),
                        2
                            * Math.min(
                                tier.basketCount(), tier.statistics().curve().getBasketCount()))
                && tier.isServing()
                && !tier.space().scope().limitsDates())
        .<TierAction>map(
            tier -> new TierAction.Discard(tier.id(), "most baskets have changed", false))
        .toList();
  }

  List<TierAction> selectEvictions() {
    for (TierView tier : List.copyOf(remaining)) {
      if (hasOutgrownLimit(tier)) {
        discard(tier, "it exceeds a size limit", !tier.hasUncountedExpiry());
      } else if (remaining.stream().anyMatch(other -> canReplace(other, tier))) {
        discard(tier, "another tier covers it at a similar cost", false);
      } else if (!awaitedTiers.contains(tier) && isUnused(tier)) {
        discard(tier, "no query uses it", false);
      }
    }
    enforceBudget(
        tier -> tier.space().equals(SearchSpace.DEFAULT),
        tuning.maxTierCount(),
        tuning.memoryBytes());
    enforceBudget(
        tier -> !tier.space().equals(SearchSpace.DEFAULT),
        2 * tuning.maxTierCount(),
        tuning.memoryBytes() / SCOPED_MEMORY_DIVISOR);
    return actions;
  }

  private void discard(TierView tier, String reason, boolean tooLarge) {
    remaining.remove(tier);
    actions.add(
        new TierAction.Discard(
            tier.id(), reason, tooLarge && tier.space().equals(SearchSpace.DEFAULT)));
  }

  /**
   * A tier that has failed only below its support goes on serving, and is rebuilt if it is bloated.
   */
  private static boolean hasOutgrownLimit(TierView tier) {
    return tier.failure() != null
        && (!tier.isServing()
            || tier.isWarmFor(
                new Demand(tier.space(), new Threshold.MinCount(tier.failure().minCount()))));
  }

  private boolean isUnused(TierView tier) {
    if (!tier.isServing()) {
      return !tier.countedAhead() && tier.unusedTime().compareTo(ABANDONED_BUILD_LIFETIME) > 0;
    }
    // The vector of an unreachable site cannot be counted again.
    return tier.unusedTime().compareTo(tuning.unusedTierLifetime()) > 0
        && tier.absentSequenceSum() == 0
        && (!tier.space().equals(SearchSpace.DEFAULT)
            || (!settings.countAhead() && tier.size() > tuning.largePlanSize()));
  }

  private boolean canReplace(TierView other, TierView tier) {
    // At equal supports, the later tier is the rebuilt one.
    boolean isBetter =
        other.support() < tier.support()
            || (other.support() == tier.support()
                && remaining.indexOf(other) > remaining.indexOf(tier));
    int largeSize = tuning.largePlanSize();
    return isBetter
        && other.isServing()
        && tier.isServing()
        && other.space().equals(tier.space())
        && other.complete()
        && other.absentSequenceSum() >= tier.absentSequenceSum()
        && other.size()
            <= (tier.size() <= largeSize ? largeSize : SIMILAR_SIZE_RATIO * tier.size());
  }

  /**
   * Evicts by least recent use, and keeps the deepest tier longest, because it covers the others.
   */
  private void enforceBudget(Predicate<TierView> filter, int maxCount, long maxBytes) {
    while (true) {
      List<TierView> group = remaining.stream().filter(filter.and(TierView::isServing)).toList();
      boolean tooLarge = group.stream().mapToLong(TierView::getByteSize).sum() > maxBytes;
      Optional<TierView> deepest = TierPolicy.findDeepestTier(group, SearchSpace.DEFAULT);
      Optional<TierView> victim =
          group.stream()
              .filter(tier ->
                  !awaitedTiers.contains(tier)
                      && tier.unusedTime().compareTo(ABANDONED_BUILD_LIFETIME) > 0
                      && !deepest.equals(Optional.of(tier)))
              .filter(tier ->
                  group.size() > maxCount
                      || (tooLarge && group.size() > 1 && tier.size() > tuning.largePlanSize()))
              .max(Comparator.comparing(TierView::unusedTime));
      if (victim.isEmpty()) {
        return;
      }
      discard(victim.get(), "the tiers exceed their budget", false);
    }
  }
}
