package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that is reachable but late delays no request for longer than 1.8 s and a step. */
class LateSiteAnswersTest extends SimulatedClusterTest {
  private static final Threshold THRESHOLD = Threshold.parseSupport("10%");
  private static final List<String> FIRST_SITE = List.of("site-000");
  private static final String STEPS = "bordermine.expansion.steps";

  /** 100 baskets are a bulk load. */
  @BeforeEach
  void loadSites() {
    startCluster(
        SimulatedCluster.Shape.createFlat(5)
            .withEngine(
                EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withTuning(SimulatedTuning.createSmallBulkTuning())));
    insertAtEverySite("1000x tea jam");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void siteLagsAfterTheDelayWhateverItsRefresh(int basketCount) {
    client.queryCounts("10%");
    dropCounts(1);
    client.insertBatch(0, basketCount + "x tea jam");

    AnswerStream query = sendQuery(AllowLag.SLOW, false);

    assertWait(1800, 1830, query::hasEnded);
    assertEquals(FIRST_SITE, query.getExactAnswer().laggingSites());
  }

  @Test
  void siteWithoutTheSettledVersionGivesAConvergedAndThenTheExactAnswer() {
    settleStepWithoutFirstSite();

    AnswerStream query = sendQuery(AllowLag.SLOW, false);

    assertWait(1800, 1830, () -> query.answers.stream().anyMatch(Answer::converged));
    assertConvergedWithout(FIRST_SITE, query);
    runSeconds(5);
    assertEquals(1, query.answers.stream().filter(Answer::converged).count());
    healSites();
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(1000, query.getCounts().get("oil"));
  }

  /** The site was off while the scope's tier was built, so it has to count its whole window. */
  @Test
  void repeatOfAScopedQueryGivesARestartedSiteOnlyTheDelay() {
    var nodes = cluster.sites.getFirst().nodes();
    nodes.forEach(node -> node.machine.losePower());
    runSeconds(15);
    var catalog = new ItemMapping(Map.of("tea", "drinks", "jam", "spreads"));
    var query =
        new QueryEngine.Query(
            THRESHOLD,
            AllowLag.SLOW,
            SimulatedCluster.TIMEOUT,
            false,
            true,
            new QueryEngine.Scope(Set.of(), new PlanScope(BasketPredicate.ALL, catalog)),
            QueryEngine.Restriction.NONE);
    QueryEngine engine = cluster.getLeader().getEngine();
    cluster.simulation.waitUntil(client.sendQuery(engine, query)::hasEnded, Duration.ofSeconds(5));
    dropCounts(1);
    nodes.forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(3);

    AnswerStream repeat = client.sendQuery(engine, query);

    assertWait(1800, 1830, repeat::hasEnded);
    assertConvergedWithout(FIRST_SITE, repeat);
  }

  @Test
  void stepsOfAQueryGiveItsLateSiteNoFurtherTime() {
    client.queryCounts("10%");
    dropCounts(1);
    client.insertBatch(0, "oil");
    client.insertBatch(1, "999x oil rye");

    AnswerStream query = sendQuery(AllowLag.SLOW, true);

    assertWait(1800, 2200, query::hasEnded);
    assertConvergedWithout(FIRST_SITE, query);
  }

  @Test
  void buildGivesASilentSiteNoFurtherTime() {
    runSeconds(2);
    cluster.sites.getFirst().nodes().forEach(node -> node.machine.pause());

    AnswerStream query = sendQuery(AllowLag.SLOW, true);

    assertWait(1800, 2700, query::hasEnded);
    assertConvergedWithout(FIRST_SITE, query);
  }

  @Test
  void convergedAnswerIsRenewedOnceOnlyAnUnreachableSiteIsMissing() {
    settleStepWithoutFirstSite();
    cluster.sites.getLast().nodes().forEach(node -> node.machine.crash());
    AnswerStream query = sendQuery(AllowLag.SLOW, false);
    runSeconds(3);
    healSites();
    runSeconds(30);

    assertEquals(
        List.of(List.of("site-000", "site-004"), List.of("site-004")),
        query.answers.stream().filter(Answer::converged).map(Answer::laggingSites).toList());
  }

  @Test
  void queryWithoutLagWaitsForALateSiteEvenIfItStopsWhenConverged() {
    settleStepWithoutFirstSite();

    AnswerStream query = sendQuery(AllowLag.NONE, true);

    runSeconds(8);
    assertFalse(query.hasEnded());
    healSites();
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(List.of(), query.getExactAnswer().laggingSites());
  }

  /** At the published cut, {@code minCount} is below the quotas of the tier's counts. */
  @Test
  void publishedExpiryOfMostSitesGivesAConvergedAnswerWithoutAStep() {
    List<String> batchIds =
        IntStream.range(0, 4).mapToObj(site -> client.insertBatch(site, "3000x rye")).toList();
    client.queryCounts("10%");
    runSeconds(10);
    dropCounts(4);
    IntStream.range(0, 4).forEach(site -> client.expireBatch(site, batchIds.get(site)));
    countTea(AllowLag.NONE);
    long stepCount = cluster.sumCounter(STEPS);

    AnswerStream query = sendQuery(AllowLag.SLOW, true);

    assertWait(1800, 1900, query::hasEnded);
    assertConvergedWithout(List.of("site-000", "site-001", "site-002", "site-003"), query);
    assertEquals(5000, query.answers.getLast().basketCount());
    assertEquals(stepCount, cluster.sumCounter(STEPS));
  }

  @Test
  void lastSitesOfALoadAtMostSitesGetTheDelayOnceMore() {
    client.queryCounts("10%");
    dropCounts(4);
    IntStream.range(0, 4).forEach(site -> client.insertBatch(site, "1x tea jam"));
    AnswerStream query = sendQuery(AllowLag.SLOW, false);
    runSeconds(2);
    dropCounts(1);
    cluster.simulation.waitUntil(
        () -> query.progress.getLast().completedSiteCount() == 4, SimulatedCluster.TIMEOUT);

    assertWait(1500, 1830, query::hasEnded);
    assertEquals(FIRST_SITE, query.getExactAnswer().laggingSites());
  }

  /** The leader's own delay must not keep the bounds of its last snapshot from the query. */
  @Test
  void replyInTheBacklogOfTheLeaderMakesItsSiteLate() {
    SimulatedNode leader = cluster.getLeader().machine;
    leader.setParallelism(8);
    leader.crash();
    cluster.startIfStopped(leader);
    cluster.waitUntilHealthy();
    client.queryCounts("10%");
    runSeconds(10);
    leader.setWorkerStall(Duration.ofSeconds(15));
    client.insertBatch(0, "tea jam");
    runSeconds(1);
    leader.setWorkerStall(Duration.ZERO);
    leader.setMaxWorkerDelay(Duration.ofMillis(10));

    AnswerStream query = sendQuery(AllowLag.SLOW, false);

    assertWait(1800, 1900, () -> query.answers.stream().anyMatch(Answer::converged));
    assertConvergedWithout(FIRST_SITE, query);
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(5001, query.getCounts().get("tea"));
  }

  @Test
  void topKSearchDoesNotGoOnFromTheCountsBeforeALoadAtMostSites() {
    client.queryCounts("10%");
    dropCounts(4);
    IntStream.range(0, 4).forEach(site -> client.insertBatch(site, "1000x tea jam"));
    AnswerStream step =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                THRESHOLD,
                AllowLag.SLOW,
                SimulatedCluster.TIMEOUT,
                false,
                false,
                QueryEngine.Scope.ALL,
                QueryEngine.Restriction.NONE,
                /* expectsFewRows= */ true,
                false));
    runSeconds(3);
    assertFalse(step.answers.stream().anyMatch(Answer::converged));
  }

  @Test
  void leaderThatHearsNoSiteSendsNoConvergedAnswer() {
    client.queryCounts("10%");
    cluster.sites.forEach(site -> site.nodes().forEach(node -> node.machine.pause()));
    AnswerStream query = sendQuery(AllowLag.SLOW, true);
    runSeconds(4);
    assertFalse(query.hasEnded());
  }

  @Test
  void sitesGetTheDelayFromTheEndOfABuild() {
    cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(800));
    sendQuery(AllowLag.SLOW, false);
    cluster.simulation.waitUntil(() -> cluster.sumCounter(STEPS) >= 1, SimulatedCluster.TIMEOUT);
    client.insertBatch(0, "tea jam");

    AnswerStream query = sendQuery(AllowLag.SLOW, true);

    assertWait(1800, 60_000, query::hasEnded);
    assertEquals(5001, query.getCounts().get("tea"));
  }

  @Test
  void watchNamesALateSiteOrFollowsTheConvergedAnswer() {
    settleStepWithoutFirstSite();
    QueryEngine engine = cluster.getLeader().getEngine();
    AnswerStream waiting = client.startWatch(engine, THRESHOLD);
    AnswerStream following =
        client.startWatch(engine, THRESHOLD, AllowLag.UNREACHABLE, QueryEngine.Scope.ALL);
    runSeconds(3);
    assertEquals(List.of(), waiting.answers);
    assertEquals(FIRST_SITE, waiting.awaitedLateSites);
    assertConvergedWithout(FIRST_SITE, following);

    healSites();
    runSeconds(30);

    assertEquals(List.of(), waiting.awaitedLateSites);
    assertEquals(1000, waiting.getCounts().get("oil"));
    assertEquals(1000, following.getCounts().get("oil"));
  }

  @Test
  void countHoldsASiteThatAnswersOnlyItsProbe() {
    client.queryCounts("10%");
    new FaultInjector(cluster).dropReplies(cluster.sites.subList(0, 1), this::hasLookupCounts);
    long startNanos = cluster.simulation.getNanoTime();

    assertEquals(FIRST_SITE, countTea(AllowLag.SLOW).laggingSites());
    assertTrue(cluster.simulation.getNanoTime() - startNanos < Duration.ofSeconds(4).toNanos());
  }

  private boolean hasLookupCounts(Reply reply) {
    return reply.getRangesList().stream().anyMatch(range -> range.getLookupCountsCount() > 0);
  }

  @Test
  void backgroundStepWaitsForASiteInABulkRefresh() {
    startBackgroundStepBesideBulkRefresh();
    runSeconds(15);
    assertEquals(FIRST_SITE, runQuery(AllowLag.SLOW).getExactAnswer().laggingSites());
    assertEquals(0, cluster.sumCounter("bordermine.absent.bound.computations"));
  }

  @Test
  void tierGrowsInTheBackgroundBesideASiteThatStaysSlow() {
    startBackgroundStepBesideBulkRefresh();
    assertWait(
        30_000, 35_000, () -> cluster.sumCounter("bordermine.absent.bound.computations") > 0);
  }

  @Test
  void queryDoesNotWaitForTheBulkRefreshThatHoldsABackgroundStep() {
    startBackgroundStepBesideBulkRefresh();
    runSeconds(5);
    client.insertBatch(1, "1000x oil");

    AnswerStream query = sendQuery(AllowLag.SLOW, true);

    assertWait(1800, 2500, query::hasEnded);
    assertConvergedWithout(FIRST_SITE, query);
  }

  /** The new item comes close to the tier's support, so no query needs the step. */
  private void startBackgroundStepBesideBulkRefresh() {
    client.insertBatch(0, "oil");
    client.queryCounts("10%");
    runSeconds(10);
    dropCounts(1);
    long stepCount = cluster.sumCounter(STEPS);
    client.insertBatch(1, "260x oil");
    cluster.simulation.waitUntil(
        () -> cluster.sumCounter(STEPS) > stepCount, SimulatedCluster.TIMEOUT);
    client.insertBatch(0, "200x tea jam");
  }

  private void settleStepWithoutFirstSite() {
    client.queryCounts("10%");
    dropCounts(1);
    client.insertBatch(0, "oil");
    client.insertBatch(1, "999x oil");
    assertConvergedWithout(FIRST_SITE, runQuery(AllowLag.SLOW));
    runSeconds(2);
  }

  private void dropCounts(int siteCount) {
    new FaultInjector(cluster).dropCounts(cluster.sites.subList(0, siteCount));
  }

  private void healSites() {
    cluster.simulation.getNetwork().clearFaults();
  }

  private QueryEngine.ItemsetCounts countTea(AllowLag allowLag) {
    var request =
        new QueryEngine.CountRequest(
            List.of(List.of("tea")), allowLag, Duration.ofSeconds(20), QueryEngine.Scope.ALL, null);
    return cluster.simulation.waitFor(
        client.sendLookup(cluster.getLeader().getEngine(), request), SimulatedCluster.TIMEOUT);
  }

  private AnswerStream sendQuery(AllowLag allowLag, boolean stopWhenConverged) {
    return client.sendQuery(
        cluster.getLeader().getEngine(),
        new QueryEngine.Query(
            THRESHOLD,
            allowLag,
            SimulatedCluster.TIMEOUT,
            false,
            stopWhenConverged,
            QueryEngine.Scope.ALL,
            QueryEngine.Restriction.NONE));
  }

  private AnswerStream runQuery(AllowLag allowLag) {
    AnswerStream query = sendQuery(allowLag, true);
    cluster.simulation.waitUntil(query::hasEnded, Duration.ofSeconds(10));
    return query;
  }

  private void assertWait(long minMillis, long maxMillis, BooleanSupplier condition) {
    long startNanos = cluster.simulation.getNanoTime();
    cluster.simulation.waitUntil(condition, SimulatedCluster.TIMEOUT);
    long waitMillis = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos).toMillis();
    assertTrue(waitMillis >= minMillis && waitMillis <= maxMillis, waitMillis + " ms");
  }

  private static void assertConvergedWithout(List<String> lateSites, AnswerStream stream) {
    Answer answer = stream.answers.getLast();
    assertTrue(answer.converged());
    assertEquals(lateSites, answer.laggingSites());
    assertEquals(List.of(), answer.unreachableSites());
  }
}
