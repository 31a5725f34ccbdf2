package io.bordermine.coordinator.engine.counts;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Decides a tier's next step. A step polls the candidates whose bounds reach the target, and
 * expands them at once, so that a level costs one step instead of two.
 */
public final class StepPlanner {
  /** The heap for two plan versions, the totals and the snapshots in use, without the excesses. */
  public static final int BYTES_PER_ITEMSET = 100;

  /** The margin below the threshold may always hold this many itemsets. */
  private static final int MIN_MARGIN_BUDGET = 150_000;

  /** With quotas and widths above this fraction of {@code minCount}, too much would be polled. */
  static final double MAX_QUOTA_FRACTION = 0.9;

  private static final double MAX_NEW_QUOTA_FRACTION = 0.8;

  /** This fraction of {@code minCount} raises the quotas of small sites. */
  private static final double MIN_QUOTA_FRACTION = 0.05;

  private static final int HIGHEST_MIN_QUOTA = 16;

  /** After a refusal. A higher one would have many sites count a hopeless plan again. */
  private static final int HIGHEST_RAISED_MIN_QUOTA = 64;

  private static final double QUOTA_SEARCH_RATIO = 0.95;

  /** Without any margin, each new batch would lift a few more candidates to the threshold. */
  private static final double MAX_TARGET_FRACTION = 0.985;

  /** A step that grows the plan by this factor is first checked against a bound on the result. */
  private static final double BOUNDED_GROWTH_RATIO = 1.02;

  /** A larger plan has a size curve that can be extrapolated, and its steps delay a refusal. */
  private static final int MAX_REFINED_PLAN_SIZE = 20_000;

  private final CountSums sums;
  private final TierSnapshot snapshot;
  private final TierLayout layout;
  private final Plan plan;
  private final Goal goal;
  private final EngineSettings settings;
  private final CandidateSearch search;
  private final long basketCount;
  private final long minCount;
  private final long allowedWidth;

  /**
   * What the steps of a tier must reach.
   *
   * @param threshold must become exact, or converged while sites are absent
   * @param triggerFactor a step is due while the untracked bound reaches this fraction of it
   * @param support the tier's support, which sets a new quota
   * @param targetSupport a step also polls the margin down to this support, unless that is too
   *     large
   * @param widening the changes of the absent sites that the tier has not counted
   * @param windowSizes the baskets of each site
   * @param maxMarginPolls the most joins that one step polls only for the margin, the highest first
   * @param maxExpansions the most itemsets that one step expands; 0 after a site has refused a
   *     single one, and negative after it has also refused a higher quota
   * @param siteCapacity the plan size up to which the sites have memory for a margin
   * @param itemRanks the order of the items that another tier of the same scope tracks
   * @param inheritedSize the itemsets below this plan index were polled for earlier goals
   */
  public record Goal(
      long tierId,
      Threshold threshold,
      double triggerFactor,
      double support,
      double targetSupport,
      CutChanges widening,
      long[] windowSizes,
      int maxMarginPolls,
      int maxExpansions,
      long siteCapacity,
      Map<String, Integer> itemRanks,
      int inheritedSize) {}

  /** The outcome of planning. */
  public sealed interface Decision {}

  /**
   * The next plan.
   *
   * @param level the length of the shortest itemset that the threshold requires to be polled. It
   *     rises with each step unless new baskets keep adding shorter ones.
   * @param minBound the step polls every candidate whose bound reaches this
   * @param polledBounds the bound of each itemset that it adds
   */
  public record Step(PlanDelta delta, long minBound, long[] polledBounds, int level)
      implements Decision {
    Step(PlanDelta quota) {
      this(quota, 0, new long[0], 0);
    }
  }

  /** The goal is reached. */
  public record Complete(long minCount, long basketCount) implements Decision {}

  /**
   * The goal does not fit.
   *
   * @param reason continues a sentence that begins with the threshold
   * @param fittingCount a higher threshold that probably fits
   * @param expiredCount the baskets that the sites had expired, in all their history, at the cut
   * @param basketCount the baskets in scope from which {@code minCount} was computed
   * @param needsRebuild whether the step would fit without the plan's obsolete itemsets, so that
   *     only a build from the empty plan can rule out the goal
   */
  public record TooLarge(
      long minCount,
      String reason,
      long fittingCount,
      long expiredCount,
      long basketCount,
      boolean needsRebuild)
      implements Decision {}

  /** Plans for {@code sums}, of which {@code snapshot} was taken while no step was in progress. */
  public StepPlanner(CountSums sums, TierSnapshot snapshot, Goal goal, EngineSettings settings) {
    this.sums = sums;
    this.snapshot = snapshot;
    this.goal = goal;
    this.settings = settings;
    layout = snapshot.getLayout();
    plan = layout.plan();
    search = CandidateSearch.createWithoutWidths(sums, snapshot);
    basketCount = goal.widening().adjustBasketCount(layout.basketCount(), layout.space().scope());
    minCount = goal.threshold().getMinCount(basketCount);
    allowedWidth =
        layout.settled().isEmpty() ? 0 : snapshot.getAllowedWidth(minCount, goal.widening());
  }

  public static long computeMaxPlanSize(EngineSettings settings) {
    return Math.min(
        settings.maxTrackedItemsets(), settings.tuning().memoryBytes() / BYTES_PER_ITEMSET);
  }

  public static long estimateByteSize(CountSums sums, long planSize) {
    return sums.countExcessBytes() + BYTES_PER_ITEMSET * planSize;
  }

  /** A step also polls what will reach the tier's support soon, at the rates of {@code trend}. */
  public Decision planStep(ItemTrend trend) {
    return planStep(trend, JoiningExcesses.NONE);
  }

  /** If no other step is due, it also polls what a {@code joining} site would bring close. */
  public Decision planStep(ItemTrend trend, JoiningExcesses joining) {
    if (layout.settled().isEmpty()) {
      return new Step(createQuotaDelta(settings.alpha() * Floor.below(goal.support())));
    }
    long reservedCount = layout.getPresentQuotaSum() + allowedWidth;
    // These bounds leave out the absent sites' widths, which use up the margin first.
    long requiredBound = minCount - allowedWidth;
    EarlyPolls early = EarlyPolls.selectPolls(sums, snapshot, computeSupportCount(), trend);
    if (snapshot.getPollableBound() < computeTriggerBound()) {

      early.addPolls(joining.selectPolls(sums, layout, goal.support()));
      return early.areDue() && goal.maxExpansions() > 0
          ? createStep(SparseVector.EMPTY, requiredBound, requiredBound, early)
          : new Complete(minCount, basketCount);
    }
    if (reservedCount > MAX_QUOTA_FRACTION * minCount) {
      if (goal.maxExpansions() <= 0) {
        return describeRefusal();
      }
      double support = Math.min(goal.support(), Floor.toSupport(minCount, basketCount));
      double highestQuota =
          (MAX_NEW_QUOTA_FRACTION * minCount - allowedWidth) / Math.max(1, layout.basketCount());
      return new Step(
          createQuotaDelta(Math.min(highestQuota, settings.alpha() * Floor.below(support))));
    }
    Decision decision = planPolls(computeTargetBound(), requiredBound, early);
    return decision instanceof Step
        ? planNewItemStep(requiredBound, trend).orElse(decision)
        : decision;
  }

  private long computeSupportCount() {
    return Floor.toCount(goal.support(), basketCount);
  }

  /**
   * If only itemsets of new items have reached the threshold, returns a step for no others. Any
   * other would add a round trip and a pass over every window to the queries' wait.
   */
  private Optional<Decision> planNewItemStep(long requiredBound, ItemTrend trend) {
    if (snapshot.getPollableBound() < requiredBound
        || trend.getFirstNewItem() == Integer.MAX_VALUE) {
      return Optional.empty();
    }
    return search
        .selectJoins(requiredBound, EarlyPolls.MAX_ITEMSET_COUNT)
        .map(joins ->
            createStep(
                joins,
                requiredBound,
                requiredBound,
                new EarlyPolls(
                    sums, snapshot, computeSupportCount(), trend, trend.getFirstNewItem())))
        .filter(decision -> decision instanceof Step step && trend.hasOnlyNewItemsets(plan, step));
  }

  /** Returns whether only the deferred excesses can tell if a step is due. */
  public boolean needsDeferredExcesses() {
    double triggerBound = computeTriggerBound();
    return snapshot.getPollableBound() >= triggerBound
        && snapshot.getPollableBound() - snapshot.getDeferredIncrease() < triggerBound;
  }

  /** Returns the bound from which a step is due. */
  private double computeTriggerBound() {
    return Math.max(
        (double) computeTargetBound(), goal.triggerFactor() * (minCount - allowedWidth));
  }

  /** Returns the bound from which a step polls. */
  private long computeTargetBound() {
    long requiredBound = minCount - allowedWidth;
    long quotaSum = layout.getPresentQuotaSum();
    long target =
        Math.min(
            (long) Math.ceil(MAX_TARGET_FRACTION * goal.triggerFactor() * requiredBound),
            Floor.toCount(goal.targetSupport(), basketCount));
    // Close above the quotas, nearly every named candidate would be polled.
    return Math.min(requiredBound, Math.max(target, quotaSum + 1 + (requiredBound - quotaSum) / 2));
  }

  private TooLarge describeRefusal() {
    return describeFailure("needs more candidates than a site can report", Long.MAX_VALUE);
  }

  private TooLarge describeFailure(String reason, long fittingCount) {
    return new TooLarge(
        minCount, reason, fittingCount, layout.countExpiredBaskets(), basketCount, false);
  }

  /** Returns whether a plan of {@code planSize} exceeds a limit only by its obsolete itemsets. */
  private boolean needsRebuild(long planSize, long marginBound) {
    double capacityRatio =
        Math.max(
            (double) planSize / settings.maxTrackedItemsets(),
            (double) estimateByteSize(sums, planSize) / settings.tuning().memoryBytes());
    if (capacityRatio <= 1) {
      return false;
    }
    // A candidate's bound exceeds its count by at most the quotas.
    long minPolledCount = Math.max(1, marginBound - layout.getPresentQuotaSum());
    long obsoleteCount =
        IntStream.range(1, Math.min(goal.inheritedSize(), layout.settled().size()))
            .filter(index -> snapshot.getLowerBound(index) < minPolledCount)
            .count();
    return capacityRatio * (planSize - obsoleteCount) <= planSize;
  }

  private PlanDelta createQuotaDelta(double highestSupport) {
    double quotaSupport = highestSupport;
    int minQuota = selectMinQuota(quotaSupport);
    double budget = highestSupport * Arrays.stream(goal.windowSizes()).sum();
    // If it fits, the larger sites give up quota so that every site has one.
    if (minQuota == 0 && !layout.space().scope().limitsBaskets() && sumQuotas(0, 1) <= budget) {
      minQuota = 1;
      while (sumQuotas(quotaSupport, 1) > budget) {
        quotaSupport *= QUOTA_SEARCH_RATIO;
      }
    }
    return new PlanDelta(
        quotaSupport,
        List.of(),
        new long[0],
        new int[0],
        goal.tierId(),
        minQuota,
        layout.settled().isEmpty() ? layout.space().scope() : PlanScope.ALL);
  }

  private long sumQuotas(double quotaSupport, int minQuota) {
    return Arrays.stream(goal.windowSizes())
        .map(size -> Plan.computeQuota(quotaSupport, minQuota, size))
        .sum();
  }

  /** With a quota of 0, a small site would name every pair of one long basket. */
  private int selectMinQuota(double quotaSupport) {

    boolean sizesKnown = !layout.space().scope().limitsBaskets();
    long[] quotas = computeLowestQuotas(quotaSupport, 0);
    int minQuota =
        sizesKnown
            ? Math.clamp(Arrays.stream(quotas).max().orElse(0) / 2, 0, HIGHEST_MIN_QUOTA)
            : HIGHEST_MIN_QUOTA;
    while (sumIncreases(quotas, minQuota) > MIN_QUOTA_FRACTION * minCount) {
      minQuota--;
    }
    return minQuota;
  }

  /** The baskets in the scope of a predicate are unknown. */
  private long[] computeLowestQuotas(double quotaSupport, int minQuota) {
    return Arrays.stream(goal.windowSizes())
        .map(size ->
            layout.space().scope().limitsBaskets()
                ? minQuota
                : Math.max(minQuota, Plan.computeQuota(quotaSupport, 0, size)))
        .toArray();
  }

  /**
   * Gives the smallest sites what is left of the quotas, because a few long baskets can lift all
   * their subsets above a small quota. Refuses the goal if none is left.
   */
  private Decision raiseMinQuota() {
    long[] quotas = computeLowestQuotas(plan.getQuotaSupport(), plan.getMinQuota());
    double freeCount =
        MAX_NEW_QUOTA_FRACTION * Math.min(minCount, computeSupportCount())
            - allowedWidth
            - layout.getPresentQuotaSum();
    int minQuota = HIGHEST_RAISED_MIN_QUOTA;
    while (minQuota > 0 && sumIncreases(quotas, minQuota) > freeCount) {
      minQuota--;
    }
    if (sumIncreases(quotas, minQuota) == 0 || plan.getQuotaSupport() == 0) {
      return describeRefusal();
    }
    // Versions with one quota support are taken to have the same quotas.
    double quotaSupport = Math.nextDown(plan.getQuotaSupport());
    return new Step(
        new PlanDelta(
            quotaSupport,
            List.of(),
            new long[0],
            new int[0],
            goal.tierId(),
            minQuota,
            PlanScope.ALL));
  }

  private static long sumIncreases(long[] quotas, int minQuota) {
    return Arrays.stream(quotas).map(quota -> Math.max(0, minQuota - quota)).sum();
  }

  /** Both bounds leave out the absent sites' widths. */
  private Decision planPolls(long marginBound, long requiredBound, EarlyPolls early) {
    double maxSizeWithMargin =
        Math.min(0.9 * computeMaxPlanSize(settings), (double) goal.siteCapacity());
    // A full plan is planned again every second, and selecting a margin would delay its snapshots.
    Selection selection =
        selectJoins(plan.size() > maxSizeWithMargin ? requiredBound : marginBound, requiredBound);
    SparseVector joins = selection.joins();
    // An excess never exceeds its count, so a candidate whose excesses reach minCount is frequent.
    long frequentCount =
        snapshot.countProvenItemsets(minCount)
            - 1
            + countJoins(selection, minCount + layout.getPresentQuotaSum());
    long requiredSize = plan.size() + countJoins(selection, requiredBound);
    SizeBounds bounds = new SizeBounds(snapshot, settings.maxResultItemsets());
    boolean exceedsResultLimit =
        frequentCount > settings.maxResultItemsets()
            || (requiredSize > BOUNDED_GROWTH_RATIO * plan.size() && bounds.provesExcess(minCount));
    if (!exceedsResultLimit && needsRebuild(requiredSize, marginBound)) {
      return new TooLarge(
          minCount,
          "does not fit beside the obsolete itemsets",
          Long.MAX_VALUE,
          layout.countExpiredBaskets(),
          basketCount,
          true);
    }
    if (exceedsResultLimit || requiredSize > settings.maxTrackedItemsets()) {
      return refineOrRefuse(bounds, selection, early);
    }
    if (estimateByteSize(sums, requiredSize) > settings.tuning().memoryBytes()) {
      return describeFailure(
          "needs more than the %d MiB of the coordinator's heap that are for counts"
              .formatted(settings.tuning().memoryBytes() >> 20),
          Long.MAX_VALUE);
    }
    // On dense data a small margin can hold far more itemsets than the result itself.
    long marginSize = plan.size() + joins.size() - requiredSize;
    boolean marginOmitted =
        selection.minBound() > marginBound
            || marginSize > Math.max(MIN_MARGIN_BUDGET, frequentCount + requiredSize - plan.size())
            || plan.size() + joins.size() > maxSizeWithMargin
            || goal.maxExpansions() <= 0;
    if (marginOmitted && snapshot.getPollableBound() < requiredBound && !early.areDue()) {
      // Otherwise each decision would find a few more early polls, and the steps would never end.
      return new Complete(minCount, basketCount);
    }
    long minBound =
        marginOmitted ? requiredBound : Math.min(requiredBound, limitMargin(joins, marginBound));
    return createStep(joins, minBound, requiredBound, early);
  }

  /** The joins whose bounds reach {@code minBound}. */
  private record Selection(SparseVector joins, long minBound) {}

  /**
   * Raises the bound while more joins reach it than a plan has memory for. Selecting one takes
   * about as much heap as tracking it.
   */
  private Selection selectJoins(long marginBound, long requiredBound) {
    long freeBytes = settings.tuning().memoryBytes() - estimateByteSize(sums, plan.size());
    long maxCount = Math.max(MIN_MARGIN_BUDGET, freeBytes / BYTES_PER_ITEMSET);
    for (long bound = marginBound;
        ;
        bound = bound < requiredBound ? requiredBound : bound + Math.max(1, bound / 2)) {
      Optional<SparseVector> joins = search.selectJoins(bound, maxCount);
      if (joins.isPresent()) {
        return new Selection(joins.get(), bound);
      }
    }
  }

  private long countJoins(Selection selection, long minBound) {
    return minBound < selection.minBound()
        ? search.countJoins(minBound)
        : countAtLeast(selection.joins().values(), minBound);
  }

  /**
   * Refuses a goal that exceeds the limit. While the suggested threshold may be far too high, and
   * the plan is small, a step toward half of that threshold comes first.
   */
  private Decision refineOrRefuse(SizeBounds bounds, Selection selection, EarlyPolls early) {
    SparseVector joins = selection.joins();
    long fittingCount =
        bounds.findFittingCount(
            Math.max(minCount, selection.minBound()),
            joins,
            search.sumItemCaps().values().stream().reduce(0L, Math::max));
    long nextCount = fittingCount / 2;
    if (plan.size() + countJoins(selection, nextCount) <= MAX_REFINED_PLAN_SIZE
        && nextCount > bounds.findExceedingCount(minCount, fittingCount)
        && createStep(joins, nextCount, nextCount, early) instanceof Step step) {
      return step;
    }
    return describeFailure(ResultLimit.describeLimit(settings), fittingCount);
  }

  /**
   * Raises {@code marginBound} until few enough joins reach it, because a short step delays no
   * other.
   */
  private long limitMargin(SparseVector joins, long marginBound) {
    if (joins.size() <= goal.maxMarginPolls()) {
      return marginBound;
    }
    long[] bounds = joins.values().clone();
    Arrays.sort(bounds);
    return bounds[bounds.length - goal.maxMarginPolls()];
  }

  private Decision createStep(
      SparseVector joins, long minBound, long requiredBound, EarlyPolls early) {
    Map<String, Long> itemCaps = search.sumItemCaps();
    early.addUnnamedItems(itemCaps);

    List<String> items =
        itemCaps.entrySet().stream()
            .filter(entry -> entry.getValue() >= early.selectMinCap(entry.getKey(), minBound))
            .sorted(
                Comparator.<Map.Entry<String, Long>>comparingInt(
                        entry -> goal.itemRanks().getOrDefault(entry.getKey(), Integer.MAX_VALUE))
                    .thenComparingLong(entry -> -entry.getValue())
                    .thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .toList();
    SparseVector polled =
        early.addJoins(joins.mapValues((_, bound) -> bound >= minBound ? bound : 0));
    long[] keys = polled.keys();
    int[] expanded = selectExpansions(items, keys, minBound, early);
    if (items.isEmpty() && keys.length == 0 && expanded.length == 0) {
      return new Complete(minCount, basketCount);
    }
    if (goal.maxExpansions() <= 0) {
      return goal.maxExpansions() == 0 ? raiseMinQuota() : describeRefusal();
    }
    if (plan.getItemNames().size() + items.size()
        > Math.min(ExcessTable.MAX_ITEM_COUNT, settings.maxTrackedItemsets())) {
      return describeFailure(ResultLimit.describeLimit(settings), Long.MAX_VALUE);
    }
    return new Step(
        new PlanDelta(
            plan.getQuotaSupport(),
            items,
            keys,
            expanded,
            goal.tierId(),
            plan.getMinQuota(),
            PlanScope.ALL),
        minBound,
        LongStream.concat(
                items.stream().mapToLong(name -> itemCaps.getOrDefault(name, 0L)),
                Arrays.stream(polled.values()))
            .toArray(),
        itemCaps.values().stream().anyMatch(cap -> cap >= requiredBound)
            ? 1
            : IntStream.range(0, joins.size())
                .filter(offset -> joins.values()[offset] >= requiredBound)
                .map(offset ->
                    1 + PlanMapping.getLength(plan, Plan.getKeyParent(joins.keys()[offset])))
                .min()
                .orElse(0));
  }

  private static long countAtLeast(long[] values, long minValue) {
    long count = 0;
    for (long value : values) {
      count += value >= minValue ? 1 : 0;
    }
    return count;
  }

  private int[] selectExpansions(List<String> items, long[] keys, long minBound, EarlyPolls early) {
    int firstKeyIndex = plan.size() + items.size();
    IntPredicate isSelected =
        index -> {
          if (index < plan.size()) {
            return snapshot.getLowerBound(index) >= early.selectMinCount(index, minBound)
                && !search.isLeaf(index);
          }
          if (index < firstKeyIndex) {
            return !layout.space().isLeaf(1, items.get(index - plan.size()));
          }
          long key = keys[index - firstKeyIndex];
          return !layout.space().isLeaf(plan, Plan.getKeyParent(key), Plan.getKeyItem(key));
        };
    BitSet expanded = layout.settled().expanded();
    return IntStream.iterate(
            expanded.nextClearBit(1),
            index -> index < firstKeyIndex + keys.length,
            index -> expanded.nextClearBit(index + 1))
        .filter(isSelected)
        .limit(Math.max(1, goal.maxExpansions()))
        .toArray();
  }
}
