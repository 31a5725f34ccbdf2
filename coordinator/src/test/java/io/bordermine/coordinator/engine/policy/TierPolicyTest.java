package io.bordermine.coordinator.engine.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.ItemTrend;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The decisions for a chain with 17,000 itemsets at 0.05% and 700,000 at 0.005%. */
class TierPolicyTest {
  private static final long BASKET_COUNT = 4_500_000_000L;
  private static final double EXPONENT = 1.615;
  private static final EngineSettings SETTINGS =
      EngineSettings.create(true, 5_000_000, 0.75)
          .withTuning(EngineTuning.createForHeap(12L << 30));

  private final List<TierView> tiers = new ArrayList<>();
  private int siteCount = 600;
  private long siteCapacity = Long.MAX_VALUE;
  private long expiredCount;
  private long nowNanos;
  private final BuildHistory history = new BuildHistory(() -> nowNanos, _ -> expiredCount);

  private void addTier(SearchSpace space, TierState state, double support) {
    long[] counts = new long[(int) (2 * 17_000 * Math.pow(0.0005 / support, EXPONENT))];
    Arrays.setAll(
        counts,
        rank -> (long) (0.0005 * BASKET_COUNT * Math.pow(17_000.0 / (rank + 1), 1 / EXPONENT)));
    SizeCurve curve =
        new SizeCurve(counts, Floor.toCount(Floor.below(support), BASKET_COUNT), BASKET_COUNT);
    TierStatistics statistics =
        new TierStatistics(
            curve,
            Floor.below(support),
            0.7 * support,
            ItemTrend.UNKNOWN,
            false,
            counts.length,
            0,
            200L * counts.length);
    Duration unusedTime =
        state == TierState.SERVING ? Duration.ofMinutes(60 - tiers.size()) : Duration.ZERO;
    tiers.add(
        new TierView(
            tiers.size(),
            space,
            state,
            TierView.Activity.IDLE,
            support,
            false,
            counts.length,
            1,
            BASKET_COUNT,
            0,
            true,
            0,
            false,
            unusedTime,
            2,
            statistics,
            null,
            null));
  }

  private List<TierAction> decideActions(String... supports) {
    List<Demand> demands =
        Stream.of(supports)
            .map(support -> new Demand(SearchSpace.DEFAULT, Threshold.parseSupport(support)))
            .toList();
    return decideActions(demands);
  }

  private List<TierAction> decideActions(List<Demand> demands) {
    var cluster =
        new ClusterView(siteCount, _ -> BASKET_COUNT, false, siteCapacity, history, Map.of());
    return TierPolicy.decideActions(tiers, demands, cluster, SETTINGS);
  }

  private static SearchSpace createSiteSpace(int site) {
    return new SearchSpace(Set.of("site-" + site), PlanScope.ALL, Integer.MAX_VALUE);
  }

  private double getForkSupport(List<TierAction> actions) {
    return ((TierAction.Fork) actions.getFirst()).support();
  }

  @Test
  void countAheadGoesAsLowAsTheResultLimitAllows() {
    assertEquals(0.0005, ((TierAction.Create) decideActions().getFirst()).support(), 1e-9);
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    assertEquals(0.00005, getForkSupport(decideActions()), 1e-9);
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    double deepest = getForkSupport(decideActions());
    assertEquals(0.0000175, deepest, 0.0000015);
    addTier(SearchSpace.DEFAULT, TierState.SERVING, deepest);
    assertEquals(List.of(), decideActions());
  }

  @Test
  void countAheadOmitsTheDeepRungAt6000Sites() {
    siteCount = 6000;
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    assertEquals(0.00005, getForkSupport(decideActions()), 1e-9);
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    assertEquals(List.of(), decideActions());
  }

  @Test
  void countAheadStopsAtTheMemoryOfTheSites() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    siteCapacity = 500_000;
    assertEquals(0.0001, getForkSupport(decideActions()), 0.00001);
  }

  @Test
  void slightlyLowerThresholdGrowsTheTierAndFarLowerOneForksIt() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    assertEquals(
        new TierAction.GrowForQuery(0, Threshold.parseSupport("0.04%")),
        decideActions("0.045%", "0.04%").getFirst());
    assertEquals(0.0002, getForkSupport(decideActions("0.02%")), 1e-9);
  }

  /** The tier's untracked bound is at 0.00174%. */
  @Test
  void thresholdWithinTheMarginOfADeepTierNeedsNoFork() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00002);
    assertEquals(
        new TierAction.GrowForQuery(0, Threshold.parseSupport("0.0019%")),
        decideActions("0.0019%").getFirst());
    assertEquals(0.000017, getForkSupport(decideActions("0.0017%")), 1e-9);
  }

  @Test
  void buildIsExpectedToFitOnlyOnEvidence() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.005);
    assertFalse(TierPolicy.expectsFit(tiers, SearchSpace.DEFAULT, 0.0005, SETTINGS));
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    assertTrue(TierPolicy.expectsFit(tiers, SearchSpace.DEFAULT, 0.00005, SETTINGS));
    assertFalse(TierPolicy.expectsFit(tiers, SearchSpace.DEFAULT, 0.00002, SETTINGS));
    assertFalse(TierPolicy.expectsFit(tiers, createSiteSpace(0), 0.00005, SETTINGS));
  }

  @Test
  void largeTierIsForkedSoThatItsQueriesDoNotWait() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    assertEquals(0.00004, getForkSupport(decideActions("0.004%")), 1e-9);
  }

  @Test
  void hopelessThresholdIsRefusedWithoutCounting() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    BordermineException error = ((TierAction.Refuse) decideActions("0.0005%").getFirst()).error();
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode());
    assertTrue(
        error.toString().matches(".*minSupport 0.001[5-9]\\d%\\) would probably fit"),
        error.toString());
  }

  /** Adds a build that has met a limit at a cut, after which the window has changed. */
  private void addFailedBuild(boolean countedAhead, long insertedCount, long expiredCount) {
    addTier(SearchSpace.DEFAULT, TierState.BUILDING, 0.0005);
    var failure =
        new StepPlanner.TooLarge(
            Floor.toCount(0.0005, BASKET_COUNT),
            "exceeds the limit",
            Long.MAX_VALUE,
            0,
            BASKET_COUNT,
            false);
    changeLastTier(TierState.BUILDING, countedAhead, insertedCount, expiredCount, failure);
  }

  private void changeLastTier(
      TierState state,
      boolean countedAhead,
      long insertedCount,
      long expiredCount,
      StepPlanner.@Nullable TooLarge failure) {
    TierView build = tiers.removeLast();
    this.expiredCount = expiredCount;
    tiers.add(
        new TierView(
            build.id(),
            build.space(),
            state,
            build.activity(),
            build.support(),
            countedAhead,
            build.size(),
            1,
            BASKET_COUNT + insertedCount - expiredCount,
            insertedCount + expiredCount,
            true,
            0,
            false,
            Duration.ZERO,
            2,
            build.statistics(),
            failure,
            null));
  }

  @Test
  void limitThatExpiredBasketsHaveExceededRefusesNothing() {
    addFailedBuild(true, BASKET_COUNT, BASKET_COUNT);
    List<TierAction> actions = decideActions("0.05%");
    assertTrue(actions.stream().noneMatch(TierAction.Refuse.class::isInstance), actions.toString());
    assertTrue(actions.contains(new TierAction.Discard(0, "it exceeds a size limit")));
  }

  @Test
  void queryIsRefusedUnderSteadyTurnover() {
    addFailedBuild(false, BASKET_COUNT, BASKET_COUNT);
    assertInstanceOf(TierAction.Refuse.class, decideActions("0.05%").getFirst());
  }

  @Test
  void limitStaysExceededAfterInsertions() {
    addFailedBuild(true, BASKET_COUNT, 0);
    assertInstanceOf(TierAction.Refuse.class, decideActions("0.02%").getFirst());
  }

  @Test
  void deeperBuildsDoNotDelayAShallowerOne() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.05);
    for (int count = 0; count < 5; count++) {
      addTier(SearchSpace.DEFAULT, TierState.BUILDING, 0.0005);
    }
    assertEquals(0.01, getForkSupport(decideActions("1%")), 1e-9);
  }

  @Test
  void queryTakesOverABuildOfSimilarDepth() {
    addTier(SearchSpace.DEFAULT, TierState.BUILDING, 0.0005);
    assertEquals(
        List.of(new TierAction.GrowForQuery(0, Floor.toThreshold(0.0005))), decideActions("0.1%"));
  }

  @Test
  void scopedTiersEvictOnlyEachOther() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    for (int site = 0; site < 5; site++) {
      addTier(createSiteSpace(site), TierState.SERVING, 0.000042);
    }
    assertEquals(
        List.of(new TierAction.Discard(1, "the scoped tiers exceed their budget")),
        decideActions());
  }

  @Test
  void manySmallScopedTiersStay() {
    for (int site = 0; site < 50; site++) {
      addTier(createSiteSpace(site), TierState.SERVING, 0.0005);
    }
    assertTrue(decideActions().stream().noneMatch(TierAction.Discard.class::isInstance));
  }

  @Test
  void siteSetStartsFromTheSmallestSufficientTier() {
    var demands = List.of(new Demand(createSiteSpace(0), Threshold.parseSupport("0.05%")));
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    assertInstanceOf(TierAction.Create.class, decideActions(demands).getFirst());
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    assertEquals(1, ((TierAction.Fork) decideActions(demands).getFirst()).parentId());
  }

  @Test
  void buildsThatWaitForAnotherSiteHoldNoSlot() {
    for (int count = 0; count < 20; count++) {
      addTier(createSiteSpace(1), TierState.BUILDING, 0.0005);
    }
    var demands = List.of(new Demand(createSiteSpace(0), Threshold.parseSupport("0.05%")));
    assertTrue(
        decideActions(demands).stream()
            .noneMatch(
                action -> action instanceof TierAction.Create create && !create.countedAhead()));
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertEquals(
        createSiteSpace(0), ((TierAction.Create) decideActions(demands).getFirst()).space());
  }

  @Test
  void failedThresholdIsRefusedAgainUntilABasketExpires() {
    addFailedBuild(false, 0, 0);
    assertInstanceOf(TierAction.Refuse.class, decideActions("0.05%").getFirst());
    tiers.clear();
    assertInstanceOf(TierAction.Refuse.class, decideActions("0.05%").getFirst());
    expiredCount++;
    assertInstanceOf(TierAction.Create.class, decideActions("0.05%").getFirst());
  }

  @Test
  void discardedBuildIsNotTriedAgainUnchanged() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    double support = getForkSupport(decideActions("0.02%"));
    history.recordDefect(
        SearchSpace.DEFAULT, support, "a vector is unreadable", ErrorCode.UNAVAILABLE, false);
    assertInstanceOf(TierAction.Create.class, decideActions("0.02%").getFirst());
    assertTrue(history.allowsPrediction(SearchSpace.DEFAULT));
    history.recordDefect(
        SearchSpace.DEFAULT, support, "a vector is unreadable", ErrorCode.UNAVAILABLE, false);
    assertFalse(history.allowsPrediction(SearchSpace.DEFAULT));
    history.recordDefect(
        SearchSpace.DEFAULT, support, "a vector is unreadable", ErrorCode.UNAVAILABLE, false);
    assertInstanceOf(TierAction.Refuse.class, decideActions("0.02%").getFirst());
    nowNanos += Duration.ofSeconds(3).toNanos();
    assertInstanceOf(TierAction.Create.class, decideActions("0.02%").getFirst());
  }

  @Test
  void failedRebuildIsNotRepeatedAtOnce() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    assertTrue(history.allowsRebuild(tiers.getFirst()));
    history.recordDefect(
        SearchSpace.DEFAULT, 0.0005, "a site refused its plan", ErrorCode.RESULT_TOO_LARGE, false);
    decideActions();
    assertFalse(history.allowsRebuild(tiers.getFirst()));
    nowNanos += Duration.ofMinutes(61).toNanos();
    decideActions();
    assertTrue(history.allowsRebuild(tiers.getFirst()));
  }

  @Test
  void lostTierIsForkedFromAnIntactOneForTheLowestWaitingThreshold() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    history.recordDefect(
        SearchSpace.DEFAULT, 0.00002, "a record is corrupt", ErrorCode.UNAVAILABLE, true);
    assertEquals(0.00003, getForkSupport(decideActions("0.00365%", "0.003%", "0.004%")), 1e-9);
    history.recordDefect(
        SearchSpace.DEFAULT, 0.00003, "a record is corrupt", ErrorCode.UNAVAILABLE, true);
    assertInstanceOf(TierAction.Create.class, decideActions("0.003%").getFirst());
  }

  @Test
  void mistypedThresholdWaitsForCurrentStatistics() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    changeLastTier(TierState.SERVING, false, BASKET_COUNT / 10, 0, null);
    assertEquals(new TierAction.Refresh(0), decideActions("0.00005%").getFirst());
  }

  /** A late site may never count its backlog. */
  @Test
  void waitForCurrentStatisticsEndsWithABuild() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    changeLastTier(TierState.SERVING, false, BASKET_COUNT / 10, 0, null);
    assertEquals(new TierAction.Refresh(0), decideActions("0.002%").getFirst());
    nowNanos += Duration.ofSeconds(31).toNanos();
    assertInstanceOf(TierAction.Fork.class, decideActions("0.002%").getFirst());
  }

  /** O175. */
  @Test
  void mistypedThresholdWaitsUntilAnExpiryIsCounted() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    expiredCount = BASKET_COUNT / 90;
    assertEquals(new TierAction.Refresh(0), decideActions("0.00005%").getFirst());
    assertEquals(0.00003, getForkSupport(decideActions("0.003%")), 1e-9);
  }

  /** O171. Six sites have not counted their expiry, which exceeds the deep tier's counts. */
  @Test
  void smallTierRefusesAMistypedThresholdBesideAnUncountedExpiry() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.000018);
    expiredCount = 6 * BASKET_COUNT / 90 / 600;
    assertTrue(decideActions("0.00005%").getFirst() instanceof TierAction.Refuse);
    assertTrue(decideActions("0.0015%").getFirst() instanceof TierAction.Fork);
    expiredCount = BASKET_COUNT / 90;
    assertEquals(new TierAction.Refresh(1), decideActions("0.00005%").getFirst());
  }

  /** O175. An absent site may never count its expiry. */
  @Test
  void waitForAnExpiryEndsWithABuild() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    expiredCount = BASKET_COUNT / 90;
    decideActions("0.00005%");
    nowNanos += Duration.ofSeconds(31).toNanos();
    assertTrue(decideActions("0.00005%").getFirst() instanceof TierAction.Fork);
  }

  /** O175. The curves of this class include no expiry, so the waiting query predates all. */
  @Test
  void expiriesAfterTheStartOfAWaitDoNotProlongIt() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.00005);
    var demand = new Demand(SearchSpace.DEFAULT, Threshold.parseSupport("0.00005%"));
    history.awaitCurve(demand);
    expiredCount = BASKET_COUNT / 90;
    assertTrue(decideActions(List.of(demand)).getFirst() instanceof TierAction.Refuse);
    assertEquals(new TierAction.Refresh(0), decideActions(List.of(demand)).getFirst());
  }

  @Test
  void lowerDemandWaitsForTheBuildInProgress() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    addTier(SearchSpace.DEFAULT, TierState.BUILDING, 0.0002);
    assertEquals(
        List.of(new TierAction.GrowForQuery(1, Floor.toThreshold(0.0002))),
        decideActions("0.01%", "0.008%"));
    assertEquals(List.of(new TierAction.GrowInBackground(1, true)), decideActions());
  }

  @Test
  void rungsKeepTheirSupportsWhateverQueriesHaveBuilt() {
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0002);
    assertEquals(0.00005, getForkSupport(decideActions()), 1e-9);
    tiers.clear();
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.0005);
    addTier(SearchSpace.DEFAULT, TierState.SERVING, 0.000018);
    assertEquals(0.00005, getForkSupport(decideActions()), 1e-9);
  }
}
