package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.Restriction;
import io.bordermine.coordinator.QueryEngine.Scope;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Limits the work for the questions that no tier is warm for, and for the ladder. */
@Tag("slow")
class ColdQueryTest extends SimulatedClusterTest {
  private static final int ITEM_COUNT = 300;
  private static final Threshold SUPPORT = Threshold.parseSupport("2%");

  private final SplittableRandom random = new SplittableRandom(1);

  private void startChain(int siteCount, int siteBaskets, boolean countAhead) {
    startCluster(
        Shape.createFlat(siteCount)
            .withEngine(
                EngineSettings.create(countAhead, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withUsualThreshold(Threshold.parseSupport("5%"))));
    IntStream.range(0, siteCount)
        .forEach(site -> client.insertBatch(site, drawBaskets(siteBaskets)));
  }

  private List<List<String>> drawBaskets(int count) {
    return Stream.generate(() ->
            Stream.generate(() -> "i" + (int) Math.pow(ITEM_COUNT, random.nextDouble()))
                .limit(random.nextInt(1, 12))
                .distinct()
                .toList())
        .limit(count)
        .toList();
  }

  /** Returns the number of steps that the query has taken. */
  private long runQuery(Threshold threshold, Scope scope, Restriction restriction) {
    long stepCount = cluster.sumCounter("bordermine.expansion.steps");
    var stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                threshold,
                QueryEngine.AllowLag.NONE,
                SimulatedCluster.TIMEOUT,
                true,
                false,
                scope,
                restriction));
    cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
    assertTrue(stream.getExactAnswer().isExact());
    return cluster.sumCounter("bordermine.expansion.steps") - stepCount;
  }

  @Test
  void warmTierPredictsTheFirstQueryOfEachScope() {
    startChain(4, 10_000, false);
    runQuery(Threshold.parseSupport("0.5%"), Scope.ALL, Restriction.NONE);
    var catalog =
        new ItemMapping(
            IntStream.range(0, ITEM_COUNT)
                .boxed()
                .collect(Collectors.toMap(item -> "i" + item, item -> "c" + item % 20)));
    var categories = new PlanScope(LocalDate.MIN, LocalDate.MAX, catalog, List.of());
    assertEquals(
        1, runQuery(SUPPORT, new Scope(Set.of(), categories), new Restriction(List.of(), 2)));
    assertEquals(
        1,
        runQuery(
            new Threshold.MinCount(100),
            Scope.ALL,
            new Restriction(List.of("i30"), Integer.MAX_VALUE)));
    var week =
        new PlanScope(SimulatedHistory.START_DATE.minusDays(6), LocalDate.MAX, null, List.of());
    // In so small a window, the first step only counts the baskets of the range.
    assertEquals(2, runQuery(SUPPORT, new Scope(Set.of(), week), Restriction.NONE));
    assertEquals(
        0, runQuery(SUPPORT, new Scope(Set.of("site-001"), PlanScope.ALL), Restriction.NONE));
  }

  @Test
  void rotationThroughRegionsAndProductsRebuildsNothing() {
    startChain(8, 500, false);
    runQuery(SUPPORT, Scope.ALL, Restriction.NONE);
    List<Runnable> questions = new ArrayList<>();
    for (int region = 1; region <= 50; region++) {
      int mask = region;
      Set<String> sites =
          IntStream.range(0, 8)
              .filter(site -> (mask >> site & 1) == 1)
              .mapToObj(site -> cluster.sites.get(site).id())
              .collect(Collectors.toSet());
      questions.add(() -> runQuery(SUPPORT, new Scope(sites, PlanScope.ALL), Restriction.NONE));
    }
    for (int item = 1; item <= 200; item++) {
      var partners = new Restriction(List.of("i" + item), 2);
      questions.add(() -> runQuery(new Threshold.MinCount(10), Scope.ALL, partners));
    }
    questions.forEach(Runnable::run);
    long constructionCount = cluster.sumCounter("bordermine.tier.constructions");
    long refreshCount = cluster.sumCounter("bordermine.site.refreshes");
    client.insertBatch(0, drawBaskets(10));
    runSeconds(10);
    assertEquals(1, cluster.sumCounter("bordermine.site.refreshes") - refreshCount);
    questions.forEach(Runnable::run);
    assertEquals(constructionCount, cluster.sumCounter("bordermine.tier.constructions"));
  }

  @Test
  void repeatedQuestionFollowsTheCommits() {
    startChain(2, 500, false);
    var region = new Scope(Set.of("site-000"), PlanScope.ALL);
    List<Long> refreshCounts = new ArrayList<>();
    for (int repeat = 0; repeat < 2; repeat++) {
      runQuery(SUPPORT, region, Restriction.NONE);
      client.insertBatch(0, drawBaskets(10));
      runSeconds(5);
      refreshCounts.add(cluster.sumCounter("bordermine.site.refreshes"));
    }
    assertEquals(List.of(0L, 2L), refreshCounts);
  }

  @Test
  void partnersOfARareItemHaveNarrowBoundsWhileASiteIsOff() {
    startChain(10, 2000, false);
    // The absent site has about 20 baskets with that item.
    assertTrue(queryPartnersWithout(1, Duration.ZERO).unlistedUpperBound() < 60);
  }

  /** One after another, the vectors would take longer than a query waits for them. */
  @Test
  void busyLeaderReadsTheItemBoundsOfSeveralAbsentSitesInTime() {
    startChain(10, 2000, false);
    SimulatedNode leader = cluster.getLeader().machine;
    leader.setParallelism(8);
    leader.crash();
    cluster.startIfStopped(leader);
    cluster.waitUntilHealthy();
    long bound = queryPartnersWithout(6, Duration.ofMillis(250)).unlistedUpperBound();
    assertTrue(bound < 6 * 60, "unlistedUpperBound " + bound);
  }

  private Answer queryPartnersWithout(int absentCount, Duration maxWorkerDelay) {
    runQuery(Threshold.parseSupport("0.5%"), Scope.ALL, Restriction.NONE);
    FaultInjector faults = new FaultInjector(cluster);
    cluster.sites.reversed().stream()
        .limit(absentCount)
        .flatMap(site -> site.nodes().stream())
        .forEach(node -> faults.stopMachine(node.machine));
    runSeconds(15);
    cluster.getLeader().machine.setMaxWorkerDelay(maxWorkerDelay);
    var stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                new Threshold.MinCount(20),
                QueryEngine.AllowLag.SLOW,
                SimulatedCluster.TIMEOUT,
                true,
                true,
                Scope.ALL,
                new Restriction(List.of("i100"), Integer.MAX_VALUE),
                true,
                false));
    cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
    return stream.answers.getLast();
  }

  @Test
  void countRequestsDecodeTheVectorOfAnAbsentSiteOnce() {
    startChain(3, 500, false);
    runQuery(SUPPORT, Scope.ALL, Restriction.NONE);
    FaultInjector faults = new FaultInjector(cluster);
    cluster.sites.getLast().nodes().forEach(node -> faults.stopMachine(node.machine));
    runSeconds(15);

    long decodedCount = cluster.sumCounter("bordermine.decoded.vectors");
    for (int item = 2; item < 6; item++) {
      var request =
          new QueryEngine.CountRequest(
              List.of(List.of("i1", "i" + item)),
              QueryEngine.AllowLag.UNREACHABLE,
              SimulatedCluster.TIMEOUT,
              Scope.ALL,
              null);
      cluster.simulation.waitFor(
          client.sendLookup(cluster.getLeader().getEngine(), request), SimulatedCluster.TIMEOUT);
      runSeconds(10);
    }
    assertEquals(1, cluster.sumCounter("bordermine.decoded.vectors") - decodedCount);
  }

  @Test
  void hopelessThresholdGetsNoApproximateAnswer() {
    startChain(2, 20_000, false);
    runQuery(Threshold.parseSupport("0.08%"), Scope.ALL, Restriction.NONE);
    var stream = client.runQuery("0.001%", QueryEngine.AllowLag.SLOW);
    assertEquals(ErrorCode.RESULT_TOO_LARGE, requireNonNull(stream.error).getCode());
    assertEquals(List.of(), stream.answers);
  }

  @Test
  void countAheadReachesTheLowestRungWhileAnotherSiteIsOffAtEveryMoment() {
    startChain(30, 8000, true);
    FaultInjector faults = new FaultInjector(cluster);
    for (Site site : cluster.sites.subList(0, 8)) {
      site.nodes().forEach(node -> faults.stopMachine(node.machine));
      client.insertBatch(29, drawBaskets(20));
      runSeconds(4);
      site.nodes().forEach(node -> faults.healMachine(node.machine));
    }
    // The rungs are at 5% and 0.5%, and the lowest has 12 baskets a site.
    assertEquals(
        0.8 * 12 / 8000,
        client.getStatus().tiers().stream()
            .filter(tier -> tier.ready())
            .mapToDouble(tier -> tier.floorSupport())
            .min()
            .orElseThrow(),
        1e-4);
    assertEquals(3, cluster.sumCounter("bordermine.tier.constructions"));
  }
}
