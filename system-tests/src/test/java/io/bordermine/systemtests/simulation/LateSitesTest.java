package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Request;
import io.bordermine.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Sites that miss the deadline of a step, and then arrive one by one. */
class LateSitesTest extends SimulatedClusterTest {
  private static final String COMPUTATIONS = "bordermine.absent.bound.computations";
  private static final String POLLS = "bordermine.polled.itemsets";
  private static final int LATE_SITE_COUNT = 33;

  /** Each computation holds several arrays as long as the plan. */
  @Test
  void arrivalsDuringAComputationOfBoundsStartNoOther() {
    startCluster(2 * LATE_SITE_COUNT);
    insertAtEverySite("20x tea jam / 10x rye");
    client.queryCounts("20%");
    runSeconds(5);
    SimulatedCluster.Coordinator leader = cluster.getLeader();
    leader.machine.setMaxWorkerDelay(Duration.ofMillis(40));
    long initialCount = cluster.sumCounter(COMPUTATIONS);
    for (int index = 0; index < LATE_SITE_COUNT; index++) {
      Duration delay = Duration.ofMillis(6000 + 60L * index);
      cluster
          .sites
          .get(index)
          .nodes()
          .forEach(
              node -> cluster.simulation.getNetwork().delayMessages(node.machine.getHost(), delay));
    }
    client.insertBatch(LATE_SITE_COUNT, "6000x oil");
    assertEquals(6000, client.queryCounts("20%").get("oil"));
    runSeconds(15);

    long count = cluster.sumCounter(COMPUTATIONS) - initialCount;
    assertTrue(count >= 1 && count <= LATE_SITE_COUNT / 4, count + " computations");
  }

  /** The late sites send heartbeats, so they stay reachable. */
  @Test
  void eachLateSiteExtendsTheTimeoutOfAStep() {
    startCluster(2 * LATE_SITE_COUNT + 1);
    insertAtEverySite("20x " + createBundle(16) + " / 10x rye");
    client.queryCounts("20%");
    runSeconds(5);
    dropRequests(LATE_SITE_COUNT, Request::hasAdvance);
    client.insertBatch(LATE_SITE_COUNT, "600x oil");
    long startNanos = waitForIncrease(POLLS);
    long waitMillis = Duration.ofNanos(waitForIncrease(COMPUTATIONS) - startNanos).toMillis();

    // The step's timeout is 3 s, and each late site adds 400 ns for each of 65,536 itemsets.
    assertTrue(waitMillis >= 3865 && waitMillis < 4500, "bounds after " + waitMillis + " ms");
  }

  @Test
  void stepOfAWarmQueryWaitsForALateSiteNoLongerThanTheQuery() {
    startCluster(40);
    insertAtEverySite("20x tea jam / 10x rye");
    client.queryCounts("20%");
    cluster.sites.get(1).nodes().forEach(node -> node.machine.losePower());
    runSeconds(11);
    dropRequests(1, Request::hasAdvance);
    client.insertBatch(2, "600x oil");
    long startNanos = cluster.simulation.getNanoTime();
    Answer answer =
        client
            .runUntilConverged(
                Threshold.parseSupport("20%"), QueryEngine.Scope.ALL, SimulatedCluster.TIMEOUT)
            .answers
            .getLast();
    long waitMillis = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos).toMillis();

    assertTrue(answer.converged() && answer.unlistedUpperBound() < answer.minCount());
    assertTrue(waitMillis >= 1800 && waitMillis < 4500, "converged after " + waitMillis + " ms");
  }

  /** The late site's load, and not the step that it lacks, makes the listing incomplete. */
  @Test
  void lateSiteWithALoadMayLagAfterAStepThatItHasMissed() {
    startCluster(40);
    insertAtEverySite("20x tea jam / 10x rye");
    client.queryCounts("20%");
    cluster.sites.get(1).nodes().forEach(node -> node.machine.losePower());
    runSeconds(11);
    dropRequests(1, Request::hasAdvance);
    client.insertBatch(2, "600x oil");
    Threshold threshold = Threshold.parseSupport("20%");
    client.runUntilConverged(threshold, QueryEngine.Scope.ALL, SimulatedCluster.TIMEOUT);
    client.insertBatch(0, "400x rye");
    var count =
        new QueryEngine.CountRequest(
            List.of(List.of("rye")),
            QueryEngine.AllowLag.UNREACHABLE,
            SimulatedCluster.TIMEOUT,
            QueryEngine.Scope.ALL,
            null);
    cluster.simulation.waitFor(
        client.sendLookup(cluster.getLeader().getEngine(), count), SimulatedCluster.TIMEOUT);

    Answer answer =
        client
            .runUntilConverged(threshold, QueryEngine.Scope.ALL, Duration.ofSeconds(2))
            .answers
            .getLast();

    assertTrue(answer.converged());
    assertTrue(answer.unlistedUpperBound() > answer.minCount());
    assertEquals(List.of("site-000", "site-001"), answer.laggingSites());
  }

  /** In the warm class, its long replies would precede those of all other tiers. */
  @Test
  void queryPromotesTheRefreshesOfAnIdleDeepTierOnlyToTheColdClass() {
    startWithLargePlanSize(2, 2);
    insertAtEverySite("200x " + createBundle(8) + " / 100x rye");
    client.queryCounts("20%");
    runSeconds(15);
    // The long poll that follows this commit is a background request.
    insertAtEverySite("1x rye");
    runSeconds(1);
    cluster
        .sites
        .getFirst()
        .nodes()
        .forEach(node -> node.machine.setMaxWorkerDelay(Duration.ofMillis(500)));
    client.insertBatch(0, "10x rye");
    List<Request> requests = new ArrayList<>();
    dropRequests(1, request -> request.hasAdvance() && !requests.add(request));
    client.queryCounts("20%");

    assertEquals(
        Set.of(true),
        requests.stream()
            .filter(request -> !request.getBackground())
            .map(Request::getCold)
            .collect(Collectors.toSet()));
  }

  /** The leader asks only as many sites at once as their replies fit in its memory. */
  @Test
  void slowestSiteOfALargeStepIsAskedFirstForTheNext() {
    startWithLargePlanSize(5, 20);
    insertAtEverySite("900x a b c d e f / 90x " + createBundle(8) + " / 900x rye");
    var slowMachine = cluster.sites.getLast().nodes().getFirst().machine;
    slowMachine.setMaxWorkerDelay(Duration.ofMillis(300));
    client.queryCounts("40%");
    List<String> askedSites = new ArrayList<>();
    dropRequests(
        5,
        request ->
            request.getAdvance().getDeltasCount() > 0
                && !askedSites.add(request.getRanges(0).getSite()));
    client.queryCounts("4%");
    assertEquals(cluster.sites.getLast().id(), askedSites.getFirst(), askedSites.toString());
  }

  private static Request parseRequest(byte[] payload) {
    return assertDoesNotThrow(() -> DownstreamMessage.parseFrom(payload)).getRequest();
  }

  /** A large plan's refresh is otherwise repeated only after 3 s. */
  @Test
  void refreshLeavesACopyThatHasMissedAProbeAndAHeartbeat() {
    startWithLargePlanSize(2, 100);
    insertAtEverySite("200x " + createBundle(8) + " / 100x rye");
    client.queryCounts("20%");
    runSeconds(15);
    SimulatedNode primary = cluster.sites.getFirst().primary().machine;
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE)
                && List.of(message.source(), message.target()).contains(primary.getHost()));
    runSeconds(2);
    client.insertBatch(0, "10x rye");
    long startNanos = cluster.simulation.getNanoTime();

    assertEquals(210, client.queryCounts("20%").get("rye"));
    Duration wait = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    assertTrue(wait.compareTo(Duration.ofSeconds(1)) < 0, "wait " + wait);
  }

  /** Drops the selected requests to the first {@code siteCount} sites. */
  private void dropRequests(int siteCount, Predicate<Request> filter) {
    Set<String> hosts =
        cluster.sites.subList(0, siteCount).stream()
            .flatMap(site -> site.nodes().stream())
            .map(node -> node.machine.getHost())
            .collect(Collectors.toSet());
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE)
                && hosts.contains(message.target())
                && filter.test(parseRequest(message.payload())));
  }

  @Test
  void stepsOfALargePlanDecodeNoVector() {
    startWithLargePlanSize(6, 2);
    insertAtEverySite("200x tea jam / 100x rye");
    client.queryCounts("20%");
    runSeconds(5);
    for (int index = 0; index < 2; index++) {
      cluster.sites.get(index).nodes().forEach(node -> node.machine.losePower());
      runSeconds(11);
      client.insertBatch(5, "800x tea new-" + index);
      Answer answer =
          client
              .runUntilConverged(
                  Threshold.parseSupport("20%"), QueryEngine.Scope.ALL, Duration.ofSeconds(3))
              .answers
              .getLast();
      assertTrue(answer.converged() && answer.unlistedUpperBound() < answer.minCount());
      assertEquals(List.of(6, 7).get(index), answer.itemsets().getRowCount());
    }
    assertEquals(0, cluster.sumCounter("bordermine.decoded.vectors"));
  }

  /** Returns the simulated time of the next increase of {@code counter}. */
  private long waitForIncrease(String counter) {
    long initialCount = cluster.sumCounter(counter);
    cluster.simulation.waitUntil(
        () -> cluster.sumCounter(counter) > initialCount, SimulatedCluster.TIMEOUT);
    return cluster.simulation.getNanoTime();
  }

  private void startWithLargePlanSize(int siteCount, int largePlanSize) {
    startCluster(
        SimulatedCluster.Shape.createFlat(siteCount)
            .withEngine(
                EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withTuning(SimulatedTuning.createEngineTuning(largePlanSize, 1 << 20))));
  }
}
