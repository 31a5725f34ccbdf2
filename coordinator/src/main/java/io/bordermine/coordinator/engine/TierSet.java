package io.bordermine.coordinator.engine;

import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tiers that serve queries and the expansions that produce them. */
final class TierSet {
  private static final int MAX_CONCURRENT_CONSTRUCTIONS = 3;

  /**
   * A query does not wait for a tier whose floor is lower than it needs by more than this factor.
   */
  private static final double MAX_SHARED_FLOOR_RATIO = 4;

  private final SessionContext context;
  private final List<Tier> tiers = new ArrayList<>();
  private final List<Expansion> expansions = new ArrayList<>();

  /** A superseded tier goes on serving until its successor has caught up. */
  private final Map<Tier, Tier> successors = new LinkedHashMap<>();

  TierSet(SessionContext context) {
    this.context = context;
  }

  /** Returns the tiers in service, smallest first. */
  List<Tier> getTiers() {
    return tiers.stream().filter(tier -> !tier.isClosed()).toList();
  }

  List<Expansion> getExpansions() {
    return List.copyOf(expansions);
  }

  boolean isSuperseded(Tier tier) {
    return successors.containsKey(tier);
  }

  void add(Tier tier) {
    tiers.addFirst(tier);
    tiers.sort(Comparator.comparingInt(Tier::size));
  }

  /** Puts the results of finished expansions into service, and removes what they replace. */
  void collectResults() {
    for (Expansion expansion : expansions) {
      Tier result = expansion.getResult();
      Tier replaced = expansion.getReplacedTier();
      if (result != null) {
        add(result);
        if (replaced != null) {
          result.setLastUseNanos(replaced.getLastUseNanos());
          successors.put(replaced, result);
          replaced.deferBulkRefreshes();
        }
      }
    }
    expansions.removeIf(Expansion::isFinished);
    successors.forEach((tier, successor) -> {
      if (successor.isClosed()
          || successor.getCurrentAtMillis() != 0
          || Cuts.includes(successor.getCounts().getCut(), tier.getCounts().getCut())) {
        tier.discard("superseded");
      }
    });
    successors.keySet().removeIf(Tier::isClosed);
    tiers.removeIf(Tier::isClosed);
  }

  /**
   * Returns the expansion that builds a tier for {@code threshold}, or null if too many are
   * running.
   */
  @Nullable Expansion requestConstruction(Threshold threshold, SitePosition[] cut) {
    long basketCount = Cuts.countBaskets(cut);
    long minCount = threshold.getMinCount(basketCount);
    Floor floor = Floor.below(minCount, basketCount);
    for (Expansion expansion : expansions) {
      if (expansion.covers(threshold)
          && floor.support() <= MAX_SHARED_FLOOR_RATIO * expansion.getGoal().floor().support()) {
        return expansion;
      }
    }
    if (expansions.stream().filter(expansion -> expansion.getReplacedTier() == null).count()
        >= MAX_CONCURRENT_CONSTRUCTIONS) {
      return null;
    }
    return startConstruction(
        new Expansion.Goal(floor, minCount, context.settings(), false), cut, null);
  }

  Expansion startConstruction(
      Expansion.Goal goal, SitePosition[] cut, @Nullable Tier replacedTier) {
    context.metrics().tierConstructions().increment();
    return start(new Expansion(context, goal, new TierCounts(SharedPlan.EMPTY, cut), replacedTier));
  }

  /**
   * Returns the expansion that replaces {@code tier}, and starts one for {@code minCount} if none
   * runs. Returns null if the caller must ask again later.
   */
  @Nullable Expansion requestGrowth(Tier tier, long minCount, boolean background) {
    if (!background) {
      tier.deferBulkRefreshes();
    }
    // A site would finish its refresh, undo it to reach the pinned cut, and repeat it afterwards.
    if (tier.isDrainingBulkRefreshes()) {
      return null;
    }

    // Background work on a large tier takes far longer than the few polls that a query needs.
    // After a bulk refresh, its pinned cut may also lack the itemsets to poll.
    expansions.stream()
        .filter(expansion ->
            expansion.getReplacedTier() == tier
                && expansion.getGoal().background()
                && (tier.size() > Tier.LARGE_PLAN_SIZE || tier.hasHadBulkRefresh()))
        .forEach(Expansion::cancel);
    Expansion.Goal goal =
        new Expansion.Goal(tier.getFloor(), minCount, context.settings(), background);
    return expansions.stream()
        .filter(expansion -> expansion.getReplacedTier() == tier && !expansion.isFinished())
        .findFirst()
        .orElseGet(() -> start(new Expansion(context, goal, tier.getCounts().copy(), tier)));
  }

  private Expansion start(Expansion expansion) {
    expansions.add(expansion);
    expansion.start();
    return expansion;
  }

  Stream<SharedPlan> streamActivePlans() {
    return getTiers().stream().map(tier -> tier.getCounts().getSharedPlan());
  }

  Stream<SharedPlan> streamPendingPlans() {
    return expansions.stream().flatMap(expansion -> expansion.getPlansInUse().stream());
  }

  void close() {
    expansions.forEach(Expansion::cancel);
    tiers.forEach(tier -> tier.discard("leadership or membership changed"));
  }
}
