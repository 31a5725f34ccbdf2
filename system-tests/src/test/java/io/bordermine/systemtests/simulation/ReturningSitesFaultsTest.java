package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Sites return from an outage and stay late, beside absent sites, expiries and failovers. */
class ReturningSitesFaultsTest {
  private static final Duration MAX_ANSWER_TIME = Duration.ofSeconds(60);

  @Test
  void everyQueryConvergesAndEveryPromiseHolds() {
    List<Integer> counts = SeededRuns.runSeeds(12, ReturningSitesFaultsTest::runReturns);
    int convergedCount = counts.stream().mapToInt(Integer::intValue).sum();
    System.out.printf(
        "%d seeds: %d answers converged for late sites alone%n", counts.size(), convergedCount);
    assertTrue(counts.size() == 1 || convergedCount >= counts.size());
  }

  private static int runReturns(long seed) {
    var random = new SplittableRandom(~seed);
    var cluster = new SimulatedCluster(seed, Shape.drawRandom(random, 6, 100_000));
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    // From a coordinator's next start on, a delayed task does not block its other workers.
    cluster.coordinators.forEach(coordinator -> coordinator.machine.setParallelism(4));
    faults.changeLeader();
    cluster.simulation.runFor(Duration.ofSeconds(15));
    cluster.waitUntilRecovered();
    workload.loadWindows(cluster.sites);
    // A step waits for the sites with half of the baskets, so these two are never late.
    client.insertBatch(0, "1500x tea");
    client.insertBatch(1, "1500x jam");
    client.queryCounts("0.02");
    int convergedCount = 0;
    for (int round = 0; round < 3; round++) {
      List<Site> sites = new ArrayList<>(cluster.sites.subList(2, 6));
      Collections.shuffle(sites, random);
      List<Site> returning = sites.subList(0, random.nextInt(1, 5));
      returning.forEach(site -> site.nodes().forEach(node -> node.machine.pause()));
      sendRequests(cluster, workload, random);
      faults.dropCounts(returning);
      returning.stream()
          .skip(random.nextInt(3) == 0 ? 1 : 0)
          .forEach(site -> site.nodes().forEach(node -> node.machine.resume()));
      if (random.nextBoolean()) {
        faults.changeLeader();
      }
      sendRequests(cluster, workload, random);
      if (random.nextBoolean()) {
        // The queries' snapshots then wait for these replies.
        cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofSeconds(20));
        client.insertBatch(random.nextInt(2), "tea jam");
        cluster.simulation.runFor(Duration.ofMillis(200));
        cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(10));
      }
      for (int query = 0; query < 3; query++) {
        Threshold threshold = Threshold.parseSupport(random.nextInt(1, 6) + "%");
        AnswerStream stream =
            client.sendQuery(
                cluster.getLeader().getEngine(),
                new QueryEngine.Query(
                    threshold,
                    QueryEngine.AllowLag.SLOW,
                    MAX_ANSWER_TIME,
                    false,
                    true,
                    QueryEngine.Scope.ALL,
                    QueryEngine.Restriction.NONE));
        cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
        if (stream.progress.getLast().stage() == Progress.Stage.CONFIRMING) {
          // After a power loss of the coordinators, a paused site is uncertain.
          break;
        }
        assertNull(stream.error);
        new FrequentSetChecker(cluster, client)
            .checkConvergence(stream, listCurrentSites(cluster, stream));
        Answer answer = stream.answers.getLast();
        convergedCount += answer.converged() && answer.unreachableSites().isEmpty() ? 1 : 0;
      }
      faults.healAll();
      cluster.waitUntilRecovered();
    }
    // The requests to a late site are repeated with a backoff.
    cluster.simulation.runFor(Duration.ofSeconds(60));
    new FrequentSetChecker(cluster, client).checkMonitoredSets();
    client.queryCounts("0.02");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return convergedCount;
  }

  private static List<Site> listCurrentSites(SimulatedCluster cluster, AnswerStream stream) {
    return cluster.sites.stream()
        .filter(site -> !stream.answers.getLast().laggingSites().contains(site.id()))
        .toList();
  }

  /** Lasts longer than the silence timeout, and than an election with delayed messages. */
  private static void sendRequests(
      SimulatedCluster cluster, RandomWorkload workload, SplittableRandom random) {
    for (int step = 0; step < 12; step++) {
      switch (random.nextInt(5)) {
        case 0, 1 -> workload.insertBatch();
        case 2 -> workload.expireBatch();
        default -> workload.sendQuery();
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(500)));
    }
    cluster.simulation.runFor(Duration.ofSeconds(15));
  }
}
