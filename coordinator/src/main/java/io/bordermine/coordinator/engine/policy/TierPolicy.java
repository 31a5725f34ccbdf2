package io.bordermine.coordinator.engine.policy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountMemoryException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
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

  /** Builds share the sites' cores, so more of them would only delay each other. */
  private static final int MAX_SCOPED_BUILDS = 8;

  /** The heap for a build's samples and reported candidates, whose size is unknown in advance. */
  private static final long BUILD_MEMORY_BYTES = 128 << 20;

  /**
   * Scoped tiers that are in use may exceed their budget by this factor. Then no more are built.
   */
  private static final double MAX_SCOPED_OVERCOMMIT = 2;

  /** From this count in the window on, rounding hardly changes the support in a part of it. */
  private static final int MIN_UNROUNDED_COUNT = 5000;

  /** A curve with fewer itemsets than a large plan divided by this says little about a lowering. */
  private static final int MIN_CURVE_DIVISOR = 40;

  private final List<TierView> tiers;
  private final ClusterView cluster;
  private final EngineSettings settings;
  private final List<TierAction> actions = new ArrayList<>();
  private final RefusalPolicy refusals;
  private final Map<Long, Threshold> awaitedTiers = new LinkedHashMap<>();
  private final Set<SearchSpace> loweredSpaces = new HashSet<>();
  private boolean buildStarted;

  private TierPolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {
    this.tiers = tiers;
    this.cluster = cluster;
    this.settings = settings;
    refusals = new RefusalPolicy(tiers, cluster, settings);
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
    cluster.history().observeTiers(tiers);
    TierPolicy policy = new TierPolicy(tiers, cluster, settings);
    policy.sortDemands(demands).forEach(policy::serveDemand);
    List<TierAction> actions = policy.actions;
    cluster.history().endCurveWaits(demands, actions);
    policy.awaitedTiers.forEach(
        (id, threshold) -> actions.add(new TierAction.GrowForQuery(id, threshold)));
    BackgroundPolicy background = new BackgroundPolicy(tiers, cluster, settings);
    tiers.stream()
        .filter(tier -> !policy.awaitedTiers.containsKey(tier.id()))
        .filter(tier -> !tier.isServing() || !policy.isBeingReplaced(tier))
        .forEach(tier -> background.selectGrowth(tier).ifPresent(actions::add));
    List<TierAction> evictions =
        new EvictionPolicy(tiers, policy.awaitedTiers.keySet(), cluster, settings)
            .selectEvictions();
    actions.addAll(evictions);
    if (evictions.isEmpty() && !policy.buildStarted) {
      background.selectBuild().ifPresent(actions::add);
    }
    return actions;
  }

  /**
   * Returns only the growth that queries of warm thresholds wait for, which is right whichever
   * other tiers are still loading.
   */
  public static List<TierAction> decideGrowth(
      List<TierView> tiers,
      Collection<Demand> demands,
      ClusterView cluster,
      EngineSettings settings) {
    List<Demand> warm =
        demands.stream()
            .filter(demand -> tiers.stream().anyMatch(tier -> isWarmTier(tier, demand)))
            .toList();
    return decideActions(tiers, warm, cluster, settings).stream()
        .filter(action -> action instanceof TierAction.GrowForQuery)
        .toList();
  }

  /** Returns the tiers in service that can answer {@code demand}, the cheapest first. */
  public static List<TierView> selectServingTiers(
      List<TierView> tiers, Demand demand, BuildHistory history) {
    List<TierView> eligible = tiers.stream().filter(tier -> tier.canServe(demand)).toList();
    List<TierView> warm =
        eligible.stream()
            .filter(tier -> tier.isWarmFor(demand))
            .sorted(Comparator.comparingInt(TierView::size))
            .toList();
    if (!warm.isEmpty() || history.needsRebuild(demand.space())) {
      return warm;
    }
    return eligible.stream()
        .filter(tier -> tier.space().equals(demand.space()) && canLowerInPlace(tier, demand))
        .min(Comparator.comparingDouble(TierView::support))
        .stream()
        .toList();
  }

  /** Returns whether {@code tier} is in service and covers {@code demand} without a lowering. */
  public static boolean isWarmTier(TierView tier, Demand demand) {
    return tier.canServe(demand) && tier.isWarmFor(demand);
  }

  /** Returns whether the sizes seen so far rule out {@code demand}, for which no tier is warm. */
  public static boolean expectsRefusal(
      List<TierView> tiers, Demand demand, ClusterView cluster, EngineSettings settings) {
    return new RefusalPolicy(tiers, cluster, settings).predictSizeFailure(demand).isPresent();
  }

  /**
   * Returns whether even a high estimate of the result at {@code support} is within the limits of a
   * result and of a step's reply.
   */
  public static boolean expectsFit(
      List<TierView> tiers, SearchSpace space, double support, EngineSettings settings) {
    return findDeepestTier(tiers, space)
        .flatMap(TierView::findCurrentStatistics)
        .map(TierStatistics::curve)
        .filter(curve ->
            curve.getProvenSize(curve.getLowestCompleteCount())
                >= settings.tuning().largePlanSize() / MIN_CURVE_DIVISOR)
        .filter(curve ->
            curve.estimateMaxSize(Floor.toCount(support, curve.getBasketCount()))
                <= Math.min(settings.maxResultItemsets(), settings.maxReportedCandidates()))
        .isPresent();
  }

  /** Returns the deepest current tier of a wider space that has all itemsets of {@code space}. */
  public static Optional<TierView> findCurveSource(List<TierView> tiers, SearchSpace space) {
    return tiers.stream()
        .filter(tier ->
            tier.isServing()
                && tier.space().includes(space)
                && !tier.space().equals(space)
                && tier.findCurrentStatistics().isPresent())
        .min(Comparator.comparingDouble(TierView::support));
  }

  private static boolean canLowerInPlace(TierView tier, Demand demand) {
    // The size of a plan grows with about the inverse square of its support.
    double smallStepRatio =
        Math.max(0.5, Math.sqrt((double) tier.size() / (tier.size() + MAX_IN_PLACE_ITEMSETS)));
    // The margin above the untracked bound needs no step, and a fork would copy all sums for it.
    double marginRatio =
        tier.findCurrentStatistics()
            .map(known -> known.pollableSupport() / tier.support())
            .orElse(1.0);
    return tier.statistics() != null
        && tier.covers(
            demand,
            Math.max(
                tier.statistics().lowestSupport() / tier.support(),
                Math.min(smallStepRatio, marginRatio)));
  }

  public static Optional<TierView> findDeepestTier(List<TierView> tiers, SearchSpace space) {
    return tiers.stream()
        .filter(tier -> tier.isServing() && tier.space().equals(space))
        .min(Comparator.comparingDouble(TierView::support));
  }

  /**
   * Keeps the order of the spaces, and puts the lowest threshold of each first. Its build then also
   * serves the others that wait.
   */
  private List<Demand> sortDemands(Collection<Demand> demands) {
    Map<SearchSpace, List<Demand>> demandsBySpace =
        demands.stream().collect(groupingBy(Demand::space, LinkedHashMap::new, toList()));
    List<Demand> sorted = new ArrayList<>();
    demandsBySpace.forEach((space, ofSpace) -> {
      long basketCount = ofSpace.size() == 1 ? 0 : cluster.windowSizes().applyAsLong(space);
      ofSpace.stream()
          .sorted(Comparator.comparingLong(demand -> demand.threshold().getMinCount(basketCount)))
          .forEach(sorted::add);
    });
    return sorted;
  }

  private void serveDemand(Demand demand) {
    Optional<TierView> serving =
        selectServingTiers(tiers, demand, cluster.history()).stream().findFirst();
    Optional<BordermineException> refusal =
        refusals
            .findSizeFailure(demand)
            .or(() ->
                serving.filter(tier -> tier.isWarmFor(demand)).isPresent()
                    ? Optional.empty()
                    : refusals.predictSizeFailure(demand));
    if (refusal.isPresent()) {
      actions.add(new TierAction.Refuse(demand, refusal.get()));
    } else if (serving.filter(tier -> isOutOfMemoryFor(tier, demand.threshold())).isPresent()) {
      actions.add(new TierAction.Refuse(demand, createMemoryError()));
    } else if (serving.isPresent()) {
      awaitedTiers.merge(
          serving.get().id(),
          demand.threshold(),
          BinaryOperator.minBy(
              Comparator.comparingLong(threshold -> rankThreshold(serving.get(), threshold))));
    } else {
      awaitBuild(demand);
    }
  }

  /**
   * Returns a rank, of which {@code tier} grows for the lowest. The lowest threshold covers all
   * others. After a denied step the highest incomplete one comes first, because it needs least.
   */
  private static long rankThreshold(TierView tier, Threshold threshold) {
    long minCount = threshold.getMinCount(tier.basketCount());
    return tier.deniedThreshold() != null
            && tier.statistics() != null
            && minCount < tier.statistics().curve().getLowestCompleteCount()
        ? -minCount
        : minCount;
  }

  private static boolean isOutOfMemoryFor(TierView tier, Threshold threshold) {
    return isOutOfMemory(tier)
        && tier.deniedThreshold() != null
        && threshold.getMinCount(tier.basketCount())
            <= tier.deniedThreshold().getMinCount(tier.basketCount());
  }

  private static boolean isOutOfMemory(TierView tier) {
    return tier.activity() == TierView.Activity.OUT_OF_MEMORY;
  }

  private static BordermineException createMemoryError() {
    return new CountMemoryException(
        "other queries and watches, or the last counts of an unreachable site, use the memory that"
            + " the counts for this threshold need; retry later, or raise the threshold");
  }

  private Stream<TierView> streamTiers(SearchSpace space) {
    return tiers.stream().filter(tier -> tier.space().equals(space));
  }

  /** Returns whether a query waits for a build that will probably replace {@code tier}. */
  private boolean isBeingReplaced(TierView tier) {
    return tier.getRole() != TierRole.RUNG && loweredSpaces.contains(tier.space());
  }

  private void awaitBuild(Demand demand) {
    loweredSpaces.add(demand.space());
    SearchSpace space = demand.space();
    Optional<TierView> parent = findDeepestTier(tiers, space);
    Optional<TierView> chainTier = findChainTier(tiers, demand, settings);
    double finalSupport = selectSupport(demand, parent, false);
    double support = chainTier.isEmpty() ? selectSupport(demand, parent, true) : finalSupport;
    // A build that stops above the demand becomes the parent of the next one.
    Optional<TierView> building =
        streamTiers(space)
            .filter(tier ->
                !tier.isServing()
                    && tier.failure() == null
                    && finalSupport <= MAX_SHARED_SUPPORT_RATIO * tier.support())
            .max(
                Comparator.comparing((TierView tier) -> tier.isWarmFor(support))
                    .thenComparingDouble(TierView::support));
    if (building.filter(TierPolicy::isOutOfMemory).isPresent()) {
      // The build is discarded after this decision, and a higher threshold then gets its own.
      if (finalSupport <= building.get().support() * TierView.SUPPORT_TOLERANCE) {
        actions.add(new TierAction.Refuse(demand, createMemoryError()));
      }
      return;
    }
    if (building.isPresent()) {
      awaitedTiers.put(building.get().id(), Floor.toThreshold(building.get().support()));
      return;
    }
    // Far below a large tier, a build may be hopeless, and only current statistics can tell.
    if (chainTier.isEmpty()
        && parent.isPresent()
        && parent.get().size() > settings.tuning().largePlanSize()
        && parent.get().support() > TierView.MAX_SIMILAR_SUPPORT_RATIO * finalSupport
        && (parent.get().awaitsStatistics() || refusals.wasTooLarge(demand))
        && cluster.history().awaitCurve(demand)) {
      actions.add(new TierAction.Refresh(parent.get().id()));
      return;
    }
    Optional<BordermineException> refusal =
        refusals.findRepeatedDefect(demand, support).or(() -> checkScopedBudget(space));
    if (refusal.isPresent()) {
      actions.add(new TierAction.Refuse(demand, refusal.get()));
    } else if (!buildStarted && hasBuildSlot(space)) {
      buildStarted = true;
      actions.add(
          chainTier
              .or(() -> parent)
              .filter(_ -> cluster.history().allowsFork(space))
              .<TierAction>map(tier -> new TierAction.Fork(tier.id(), space, support, false))
              .orElseGet(() -> new TierAction.Create(space, support, false)));
    }
  }

  private Optional<BordermineException> checkScopedBudget(SearchSpace space) {
    List<TierView> inUse =
        tiers.stream()
            .filter(tier ->
                tier.wasUsedWithin(BuildHistory.ABANDONMENT_DELAY) && !tier.space().equals(space))
            .toList();
    return !space.equals(SearchSpace.DEFAULT)
            && EvictionPolicy.sumScopedShares(inUse, cluster, settings.tuning())
                > MAX_SCOPED_OVERCOMMIT
        ? Optional.of(
            new BordermineException(
                ErrorCode.OVERLOADED,
                "the scoped queries and watches in progress use all the memory for their counts;"
                    + " retry later, or cancel a watch"))
        : Optional.empty();
  }

  /**
   * A build that has a site outside {@code space} may be waiting for that site, so it holds a slot
   * only until it has had the time to finish.
   */
  private boolean hasBuildSlot(SearchSpace space) {
    return space.equals(SearchSpace.DEFAULT)
        || tiers.stream()
                .filter(tier ->
                    !tier.isServing()
                        && tier.getRole() == TierRole.SCOPED
                        && tier.wasUsedWithin(BuildHistory.ABANDONMENT_DELAY)
                        && (tier.space().hasSitesWithin(space)
                            || cluster.history().isRecentBuild(tier)))
                .count()
            < Math.clamp(
                settings.tuning().memoryBytes() / BUILD_MEMORY_BYTES, 1, MAX_SCOPED_BUILDS);
  }

  /** Finds the smallest tier of all sites whose vectors answer a query of some sites. */
  public static Optional<TierView> findChainTier(
      List<TierView> tiers, Demand demand, EngineSettings settings) {
    SearchSpace space = demand.space();
    if (space.sites().isEmpty()) {
      return Optional.empty();
    }
    SearchSpace chainSpace = new SearchSpace(Set.of(), space.scope(), space.maxLength());
    return tiers.stream()
        .filter(
            tier -> tier.isServing() && tier.space().equals(chainSpace) && tier.isWarmFor(demand))
        .min(Comparator.comparingInt(TierView::size))
        .filter(tier -> {
          long basketCount = demand.basketCount().orElse(tier.basketCount());
          double support =
              Floor.toSupport(demand.threshold().getMinCount(basketCount), basketCount);
          return !tier.isOversizedFor(support, settings.tuning());
        });
  }

  private double selectSupport(Demand demand, Optional<TierView> parent, boolean inStages) {
    Threshold threshold = demand.threshold();
    if (parent.isEmpty() && demand.space().scope().limitsBaskets()) {
      // Otherwise, a first tier only learns how many baskets are in scope.
      return threshold instanceof Threshold.MinSupport(BigDecimal fraction)
              && threshold.getMinCount(cluster.windowSizes().applyAsLong(demand.space()))
                  >= MIN_UNROUNDED_COUNT
          ? fraction.doubleValue()
          : Floor.MAX_SUPPORT;
    }
    long basketCount =
        demand
            .basketCount()
            .orElseGet(() ->
                parent
                    .map(TierView::basketCount)
                    .orElseGet(() -> cluster.windowSizes().applyAsLong(demand.space())));
    double support = Floor.toSupport(threshold.getMinCount(basketCount), basketCount);
    return inStages
        ? new StagePolicy(tiers, cluster, settings)
            .selectStage(demand.space(), support, basketCount)
        : support;
  }
}
