package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts that are outdated or lack a site neither refuse a query nor keep it from ending. */
class OutdatedCountsTest extends SimulatedClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final String BUNDLE = createBundle(30);
  private static final PlanScope DATE_RANGE =
      new PlanScope(SimulatedHistory.START_DATE.minusDays(1), LocalDate.MAX, null, List.of());
  private static final QueryEngine.Scope DATES = new QueryEngine.Scope(Set.of(), DATE_RANGE);
  private static final QueryEngine.Scope ALL = QueryEngine.Scope.ALL;
  private static final List<String> SECOND_SITE = List.of("site-001");

  /** The subsets of {@link #BUNDLE} exceed the result limit, and 100 baskets are a bulk load. */
  private void startSites(int siteCount) {
    startCluster(
        Shape.createFlat(siteCount)
            .withEngine(
                EngineSettings.create(false, 1000, EngineSettings.DEFAULT_ALPHA)
                    .withUsualThreshold(Threshold.parseSupport("10%"))
                    .withTuning(SimulatedTuning.createSmallBulkTuning())));
  }

  private AnswerStream sendQuery(
      Threshold threshold, QueryEngine.Scope scope, AllowLag allowLag, int maxLength) {
    return client.sendQuery(
        cluster.getLeader().getEngine(),
        new QueryEngine.Query(
            threshold,
            allowLag,
            TIMEOUT,
            true,
            false,
            scope,
            new QueryEngine.Restriction(List.of(), maxLength)));
  }

  private AnswerStream awaitEnd(AnswerStream stream) {
    long buildCount = cluster.sumCounter("bordermine.tier.constructions");
    cluster.simulation.waitUntil(
        () ->
            stream.hasEnded()
                || cluster.sumCounter("bordermine.tier.constructions") > buildCount + 10,
        SimulatedCluster.TIMEOUT);
    assertTrue(stream.hasEnded(), "the query has started more than 10 builds");
    return stream;
  }

  private AnswerStream runQuery(Threshold threshold, QueryEngine.Scope scope, AllowLag allowLag) {
    return awaitEnd(sendQuery(threshold, scope, allowLag, Integer.MAX_VALUE));
  }

  private AnswerStream runQuery(String support, QueryEngine.Scope scope) {
    return runQuery(Threshold.parseSupport(support), scope, AllowLag.SLOW);
  }

  private AnswerStream runQuery(long minCount, QueryEngine.Scope scope) {
    return runQuery(new Threshold.MinCount(minCount), scope, AllowLag.SLOW);
  }

  private static void assertError(ErrorCode expected, AnswerStream stream) {
    assertNotNull(stream.error);
    assertEquals(expected, stream.error.getCode(), stream.error::toString);
  }

  private static QueryEngine.Scope selectSites(String... sites) {
    return new QueryEngine.Scope(Set.of(sites), PlanScope.ALL);
  }

  private void applyToSecondSite(Consumer<SimulatedNode> action) {
    cluster.sites.get(1).nodes().forEach(copy -> action.accept(copy.machine));
  }

  /** A count request needs no tier, and its replies pass a site's dropped counts. */
  private void publishLatestCut() {
    var request =
        new QueryEngine.CountRequest(List.of(List.of("tea")), AllowLag.NONE, TIMEOUT, ALL, null);
    cluster.simulation.waitFor(
        client.sendLookup(cluster.getLeader().getEngine(), request), TIMEOUT);
  }

  private void expireAfterDateQuery() {
    startSites(2);
    client.insertBatch(0, "920x jam tea / 80x " + BUNDLE);
    String batchId = client.insertBatch(1, "700x milk tea");
    runQuery("30%", DATES).getExactAnswer();
    client.expireBatch(1, batchId);
  }

  @Test
  void dateRangeIsAnsweredAfterAnExpiry() {
    expireAfterDateQuery();
    assertEquals(3, runQuery(100, DATES).getCounts().size());
  }

  @Test
  void dateRangeIsRefusedAfterAnExpiry() {
    expireAfterDateQuery();
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery("5%", DATES));
  }

  @Test
  void refusalOfADateRangeEndsWithNewBaskets() {
    startSites(1);
    client.insertBatch(0, "99x jam tea / " + BUNDLE);
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery("1%", DATES));
    client.insertBatch(0, "10000x milk tea");
    assertEquals(3, runQuery("1%", DATES).getCounts().size());
  }

  @Test
  void dateRangeWaitsForTheBasketsOfAnAbsentSite() {
    startSites(2);
    client.insertBatch(0, "99x jam tea / " + BUNDLE);
    client.insertBatch(1, "10000x milk tea");
    runQuery("1%", ALL).getExactAnswer();
    applyToSecondSite(SimulatedNode::crash);
    runSeconds(12);
    assertError(ErrorCode.SITE_UNREACHABLE, runQuery("1%", DATES));
    cluster.simulation.schedule(
        Duration.ofSeconds(5), () -> applyToSecondSite(cluster::startIfStopped));
    assertEquals(3, runQuery("1%", DATES).getCounts().size());
  }

  @Test
  void watchOfADateRangeNamesTheSiteWhoseBasketsItAwaits() {
    startSites(2);
    client.insertBatch(0, "99x jam tea / " + BUNDLE);
    client.insertBatch(1, "10000x milk tea");
    runQuery("1%", ALL).getExactAnswer();
    applyToSecondSite(SimulatedNode::crash);
    runSeconds(12);
    QueryEngine engine = cluster.getLeader().getEngine();
    Threshold threshold = Threshold.parseSupport("1%");
    AnswerStream waiting = client.startWatch(engine, threshold, AllowLag.SLOW, DATES);
    AnswerStream converging = client.startWatch(engine, threshold, AllowLag.UNREACHABLE, DATES);
    runSeconds(20);
    assertEquals(SECOND_SITE, waiting.awaitedSites);
    assertError(ErrorCode.RESULT_TOO_LARGE, converging);
    applyToSecondSite(cluster::startIfStopped);
    runSeconds(20);
    assertEquals(List.of(), waiting.awaitedSites);
    assertEquals(3, waiting.getCounts().size());
  }

  @Test
  void watchReportsItsLossOfExactnessWhileASiteIsUnreachable() {
    startCluster(
        Shape.createFlat(2)
            .withEngine(EngineSettings.create(false, 1000, EngineSettings.DEFAULT_ALPHA)));
    client.insertBatch(0, "1000x milk tea");
    client.insertBatch(1, "18500x milk tea / 500x jam");
    AnswerStream watch =
        client.startWatch(
            cluster.getLeader().getEngine(),
            new Threshold.MinCount(1000),
            AllowLag.UNREACHABLE,
            ALL);
    runSeconds(2);
    applyToSecondSite(SimulatedNode::crash);
    runSeconds(12);
    // The tier takes a step without the second site.
    String batchId = client.insertBatch(0, "1200x oil");
    runSeconds(2);
    client.expireBatch(0, batchId);
    runSeconds(3);
    assertTrue(watch.answers.getLast().isExact());
    client.insertBatch(0, "800x jam");
    runSeconds(10);
    assertTrue(watch.answers.getLast().converged());
  }

  @Test
  void statusDoesNotCountAnUpperBoundAfterASiteReturns() {
    Threshold threshold = Threshold.parseSupport("5%");
    startCluster(
        Shape.createFlat(2)
            .withEngine(
                EngineSettings.create(false, 1000, EngineSettings.DEFAULT_ALPHA)
                    .withUsualThreshold(threshold)));
    client.insertBatch(0, "1000x milk tea");
    client.insertBatch(1, "19000x milk tea");
    var engine = cluster.getLeader().getEngine();
    AnswerStream watch = client.startWatch(engine, threshold, AllowLag.UNREACHABLE, ALL);
    runSeconds(2);
    applyToSecondSite(SimulatedNode::crash);
    client.insertBatch(0, "900x jam");
    runSeconds(12);
    watch.subscription.cancel();
    runSeconds(3);
    // The site is then reachable for a while before it has counted jam.
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(400), Duration.ofMillis(500));
    applyToSecondSite(cluster::startIfStopped);
    Set<Long> itemsetCounts = new HashSet<>();
    for (int step = 0; step < 2000; step++) {
      cluster.simulation.runFor(Duration.ofMillis(10));
      cluster
          .simulation
          .waitFor(engine.getStatus(), SimulatedCluster.TIMEOUT)
          .frequentSets()
          .forEach(set -> itemsetCounts.add((long) set.itemsetCount()));
    }
    assertEquals(Set.of(3L), itemsetCounts);
  }

  @Test
  void limitAppliesToARestrictedResultOfAWiderTier() {
    startSites(1);
    client.insertBatch(0, "30000x tea / 30000x jam");
    runQuery(60, ALL).getExactAnswer();
    client.insertBatch(0, "70x " + createBundle(12));
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery(60, ALL));
    var threshold = new Threshold.MinCount(60);
    // The bundle has 1,585 subsets of up to 5 items, and 793 of up to 4.
    assertError(ErrorCode.RESULT_TOO_LARGE, awaitEnd(sendQuery(threshold, ALL, AllowLag.SLOW, 5)));
    assertNotNull(awaitEnd(sendQuery(threshold, ALL, AllowLag.SLOW, 4)).getExactAnswer());
  }

  @Test
  void approximateAnswerStaysWithinTheResultLimit() {
    startSites(1);
    client.insertBatch(0, "30000x tea / 30000x jam");
    runQuery(60, ALL).getExactAnswer();
    client.insertBatch(0, "70x " + createBundle(12));
    assertNotNull(
        awaitEnd(sendQuery(new Threshold.MinCount(60), ALL, AllowLag.SLOW, 4)).getExactAnswer());
    // The probe delays the refusal beyond the first answer.
    cluster.sites.getFirst().nodes().forEach(copy -> copy.machine.pause());
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                new Threshold.MinCount(60),
                AllowLag.SLOW,
                TIMEOUT,
                /* exactOnly= */ false,
                false,
                ALL,
                new QueryEngine.Restriction(List.of(), Integer.MAX_VALUE)));
    cluster.simulation.waitUntil(
        () -> stream.hasEnded() || !stream.answers.isEmpty(), SimulatedCluster.TIMEOUT);
    cluster.sites.getFirst().nodes().forEach(copy -> copy.machine.resume());
    assertError(ErrorCode.RESULT_TOO_LARGE, awaitEnd(stream));
    int rowCount =
        stream.answers.stream().mapToInt(answer -> answer.listing().countRows()).max().orElse(0);
    assertTrue(rowCount <= 1000, rowCount + " rows");
  }

  @Test
  void refusalEndsWithTheExpiryOfADenseBatch() {
    startSites(1);
    client.insertBatch(0, "30000x tea / 30000x jam");
    runQuery(60, ALL).getExactAnswer();
    String batchId = client.insertBatch(0, "70x " + createBundle(12));
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery(60, ALL));
    runQuery(71, ALL).getExactAnswer();
    runSeconds(3);
    client.expireBatch(0, batchId);
    assertEquals(2, runQuery(20, ALL).getCounts().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalWaitsForASlowSiteWhoseChangesMayShrinkTheResult(boolean expires) {
    startSites(3);
    insertAtEverySite("50x tea");
    String smallBatchId = client.insertBatch(1, "tea");
    String denseBatchId = client.insertBatch(1, "20x " + createBundle(11));
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery("10%", ALL));
    var faults = new FaultInjector(cluster);
    faults.dropCounts(cluster.sites.get(1));
    client.expireBatch(1, smallBatchId);
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery("10%", ALL));
    if (expires) {
      client.expireBatch(1, denseBatchId);
    } else {
      client.insertBatch(1, "90x tea");
    }
    Threshold threshold = Threshold.parseSupport("10%");
    var topKStep =
        new QueryEngine.Query(
            threshold,
            AllowLag.SLOW,
            TIMEOUT,
            true,
            false,
            ALL,
            QueryEngine.Restriction.NONE,
            /* expectsFewRows= */ true,
            false,
            /* refusesEarly= */ true);
    AnswerStream refused = awaitEnd(client.sendQuery(cluster.getLeader().getEngine(), topKStep));
    assertError(ErrorCode.RESULT_TOO_LARGE, refused);
    assertEquals(List.of("site-001"), requireNonNull(refused.error).getSites());
    AnswerStream stream = sendQuery(threshold, ALL, AllowLag.SLOW, Integer.MAX_VALUE);
    runSeconds(4);
    faults.healAll();
    assertEquals(Map.of("tea", expires ? 150L : 240L), awaitEnd(stream).getCounts());
  }

  /** The step of a search that is repeated after an early refusal. */
  @Test
  void uncountedExpiryRefusesNoTopKStep() {
    startSites(3);
    insertAtEverySite("10000x tea / 10000x jam");
    runQuery(60, ALL).getExactAnswer();
    String batchId = client.insertBatch(1, "70x " + createBundle(12));
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery(60, ALL));
    var faults = new FaultInjector(cluster);
    faults.dropCounts(cluster.sites.get(1));
    client.expireBatch(1, batchId);
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                new Threshold.MinCount(60),
                AllowLag.SLOW,
                TIMEOUT,
                true,
                false,
                ALL,
                QueryEngine.Restriction.NONE,
                /* expectsFewRows= */ true,
                false,
                /* refusesEarly= */ false));
    runSeconds(4);
    faults.healAll();
    assertEquals(Map.of("tea", 30_000L, "jam", 30_000L), awaitEnd(stream).getCounts());
  }

  private void delayTwoSitesOfThree() {
    startSites(3);
    insertAtEverySite("1000x tea jam");
    runQuery("10%", ALL).getExactAnswer();
    new FaultInjector(cluster).dropCounts(cluster.sites.getFirst());
    client.insertBatch(0, "tea jam");
    applyToSecondSite(SimulatedNode::pause);
  }

  @Test
  void twoSlowSitesOfThreeDoNotBlockTheExactAnswer() {
    delayTwoSitesOfThree();
    AnswerStream stream = runQuery("10%", ALL);
    expectFailure("C47", () -> assertNull(stream.error));
  }

  @Test
  void twoSlowSitesOfThreeGiveAConvergedAndThenTheExactAnswer() {
    delayTwoSitesOfThree();
    assertConvergedAndThenExact(List.of("site-000", "site-001"));
  }

  private void assertConvergedAndThenExact(List<String> lateSites) {
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(), Threshold.parseSupport("10%"), AllowLag.SLOW, TIMEOUT);
    runSeconds(2);
    assertTrue(stream.answers.getLast().converged());
    assertEquals(lateSites, stream.answers.getLast().laggingSites());
    assertEquals(List.of(), stream.answers.getLast().unreachableSites());
    new FaultInjector(cluster).healAll();
    assertEquals(3001, awaitEnd(stream).getCounts().get("tea"));
  }

  /**
   * The parent has polled the bundle for its margin, so its fork meets the limit without a step.
   */
  @Test
  void siteSetIsAnsweredAlthoughTheCountsOfItsParentExceedTheLimit() {
    startSites(2);
    client.insertBatch(0, "805x tea / 195x " + BUNDLE);
    client.insertBatch(1, "1000x tea");
    awaitEnd(sendQuery(new Threshold.MinCount(200), ALL, AllowLag.SLOW, 29)).getExactAnswer();
    runSeconds(5);
    client.insertBatch(0, "1200x jam");
    AnswerStream stream =
        awaitEnd(
            sendQuery(new Threshold.MinCount(230), selectSites("site-000"), AllowLag.SLOW, 29));
    assertEquals(Map.of("tea", 805L, "jam", 1200L), stream.getCounts());
  }

  @Test
  void siteSetIsAnsweredAfterABulkLoadThatItsParentLacks() {
    startSites(3);
    insertAtEverySite("1000x tea jam");
    client.insertBatch(0, "10000x tea jam");
    Threshold threshold = Threshold.parseSupport("10%");
    awaitEnd(sendQuery(threshold, ALL, AllowLag.SLOW, 1)).getExactAnswer();
    client.insertBatch(1, "5000x tea jam");
    client.insertBatch(2, "5000x tea jam");
    QueryEngine.Scope scope = selectSites("site-001", "site-002");
    assertEquals(
        12_000, awaitEnd(sendQuery(threshold, scope, AllowLag.SLOW, 1)).getCounts().get("tea"));
  }

  @Test
  void buildWaitsForASlowSiteWithALongHistory() {
    startSites(3);
    insertAtEverySite("100x tea jam");
    client.expireBatch(1, client.insertBatch(1, "1000x rye"));
    new FaultInjector(cluster).dropCounts(cluster.sites.get(1));
    AnswerStream stream =
        sendQuery(Threshold.parseSupport("10%"), ALL, AllowLag.SLOW, Integer.MAX_VALUE);
    runSeconds(9);
    assertEquals(1, cluster.sumCounter("bordermine.tier.constructions"));
    cluster.simulation.getNetwork().clearFaults();
    assertEquals(300, awaitEnd(stream).getCounts().get("tea"));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 7000})
  void slowSiteWithABulkLoadIsHeldAndNamed(int basketCount) {
    startSites(3);
    insertAtEverySite("1000x tea jam");
    runQuery("10%", ALL).getExactAnswer();
    new FaultInjector(cluster).dropCounts(cluster.sites.get(1));
    client.insertBatch(1, basketCount + "x tea jam");
    assertEquals(SECOND_SITE, runQuery("10%", ALL).getExactAnswer().laggingSites());
  }

  @Test
  void uncountedBasketsOfASlowSiteDoNotMakeAMinCountCold() {
    startSites(3);
    insertAtEverySite("1000x tea jam");
    runQuery(300, ALL).getExactAnswer();
    new FaultInjector(cluster).dropCounts(cluster.sites.get(1));
    client.insertBatch(1, "4000x tea jam");
    assertEquals(SECOND_SITE, runQuery(300, ALL).getExactAnswer().laggingSites());
  }

  @Test
  void driftSummaryDoesNotBlockTheExactAnswer() {
    startSites(3);
    insertAtEverySite("6000x tea jam / 4000x rye");
    runQuery("10%", ALL).getExactAnswer();
    runSeconds(130);
    client.insertBatch(1, "3x tea jam");
    runSeconds(6);
    applyToSecondSite(SimulatedNode::pause);
    assertEquals(
        SECOND_SITE, client.runQuery("10%", AllowLag.SLOW).getExactAnswer().laggingSites());
  }

  @Test
  void provenSetOfAWatchDoesNotBlockTheExactAnswer() {
    startSites(3);
    insertAtEverySite("5000x rye / 333x tea");
    Threshold threshold = new Threshold.MinCount(1000);
    AnswerStream watch = client.startWatch(cluster.getLeader().getEngine(), threshold);
    runSeconds(5);
    watch.acceptsProvenSets = true;
    client.insertBatch(1, "30x rye / tea");
    runSeconds(5);
    assertEquals(1, cluster.sumCounter("proven.sets"));
    applyToSecondSite(SimulatedNode::pause);
    assertEquals(1000, runQuery(1000, ALL).getCounts().get("tea"));
  }

  @Test
  void siteSetTakesTheLaterCountsOfASilentSiteFromTheChain() {
    startSites(3);
    insertAtEverySite("600x tea / 400x rye");
    QueryEngine.Scope scope = selectSites("site-000", "site-001");
    runQuery("10%", ALL).getExactAnswer();
    runQuery("10%", scope).getExactAnswer();
    client.insertBatch(1, "60x tea / 40x rye");
    runQuery("10%", ALL).getExactAnswer();
    applyToSecondSite(SimulatedNode::pause);
    assertEquals(Map.of("tea", 1260L, "rye", 840L), runQuery("10%", scope).getCounts());
  }

  @Test
  void convergedAnswerKeepsAnItemsetDespiteTheUncountedExpiryOfAnAbsentSite() {
    startSites(2);
    client.insertBatch(0, "100x tea / 900x rye");
    String batchId = client.insertBatch(1, "300x rye");
    runQuery(95, ALL).getExactAnswer();
    new FaultInjector(cluster).dropCounts(cluster.sites.get(1));
    client.expireBatch(1, batchId);
    publishLatestCut();
    applyToSecondSite(SimulatedNode::crash);
    runSeconds(12);
    new FrequentSetChecker(cluster, client)
        .checkConvergence(
            client.runUntilConverged(new Threshold.MinCount(95), ALL, TIMEOUT),
            cluster.sites.subList(0, 1));
  }

  private void publishCutThatTheTierLacks() {
    startSites(3);
    insertAtEverySite("1000x tea jam");
    runQuery("10%", ALL).getExactAnswer();
    new FaultInjector(cluster).dropCounts(cluster.sites.get(1));
    client.insertBatch(1, "tea jam");
    publishLatestCut();
  }

  @Test
  void cutOfAnotherAnswerDoesNotBlockTheExactAnswer() {
    publishCutThatTheTierLacks();
    AnswerStream stream = runQuery("10%", ALL);
    expectFailure("C6", () -> assertNull(stream.error));
  }

  @Test
  void cutOfAnotherAnswerGivesAConvergedAndThenTheExactAnswer() {
    publishCutThatTheTierLacks();
    assertConvergedAndThenExact(SECOND_SITE);
  }

  @Test
  void oversizedTierKeepsTheVectorOfAnAbsentSite() {
    startSites(3);
    insertAtEverySite("6000x tea / 4000x rye");
    runQuery("0.1%", ALL).getExactAnswer();
    applyToSecondSite(SimulatedNode::crash);
    runSeconds(12);
    client.insertBatch(0, "60x " + BUNDLE);
    assertError(ErrorCode.RESULT_TOO_LARGE, runQuery("0.1%", ALL));
    runSeconds(3);
    assertEquals(
        2, runQuery(Threshold.parseSupport("5%"), ALL, AllowLag.UNREACHABLE).getCounts().size());
  }

  @Test
  void bulkLoadsKeepTheTierThatASlowSiteNeeds() {
    startSites(3);
    insertAtEverySite("1000x tea jam");
    runQuery("10%", ALL).getExactAnswer();
    new FaultInjector(cluster).dropCounts(cluster.sites.get(1));
    runSeconds(130);
    insertAtEverySite("7000x tea jam");
    runSeconds(6);
    assertEquals(SECOND_SITE, runQuery("10%", ALL).getExactAnswer().laggingSites());
  }
}
