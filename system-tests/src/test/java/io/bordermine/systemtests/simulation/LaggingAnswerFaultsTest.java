package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Previews and reused snapshots of a deep tier, with late and absent sites and failovers. */
class LaggingAnswerFaultsTest {
  @Test
  void everyPromiseHoldsWhileAnswersArePrepared() {
    List<Long> counts = SeededRuns.runSeeds(12, LaggingAnswerFaultsTest::runLateSites);
    long previewCount = counts.stream().mapToLong(Long::longValue).sum();
    System.out.printf("%d seeds: %d answers equal their preview%n", counts.size(), previewCount);
    assertTrue(previewCount >= counts.size());
  }

  private static long runLateSites(long seed) {
    var random = new SplittableRandom(~seed);
    var cluster = new SimulatedCluster(seed, Shape.drawWithLargePlans(random, 5));
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    client.insertBatch(0, "200x " + SimulatedClusterTest.createBundle(7));
    client.queryCounts("0.05");
    List<AnswerStream> streams = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      if (random.nextBoolean()) {
        faults.chooseElement(cluster.sites).nodes().forEach(node -> node.machine.pause());
        cluster.simulation.runFor(Duration.ofSeconds(12));
      }
      QueryEngine engine = cluster.getLeader().getEngine();
      // One site arrives around the time at which it may lag, and one after it.
      delaySite(cluster, faults.chooseElement(cluster.sites), random.nextInt(600, 1900));
      delaySite(cluster, faults.chooseElement(cluster.sites), random.nextInt(1900, 4000));
      for (int step = 0; step < 10; step++) {
        streams.add(client.sendQuery(engine, drawQuery(random)));
        workload.insertBatch();
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> workload.expireBatch();
          case 3, 4 -> workload.sendQuery();
          case 5 -> faults.changeLeader();
          default -> {}
        }
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(900)));
      }
      faults.healAll();
      // An election that changeLeader has started may still be delayed.
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.waitUntilRecovered();
    }
    client.queryCounts("0.05");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return streams.stream().filter(stream -> endsWithItsPreview(stream.answers)).count();
  }

  private static void delaySite(SimulatedCluster cluster, Site site, int millis) {
    site.nodes()
        .forEach(node ->
            cluster
                .simulation
                .getNetwork()
                .delayMessages(node.machine.getHost(), Duration.ofMillis(millis)));
  }

  private static QueryEngine.Query drawQuery(SplittableRandom random) {
    return new QueryEngine.Query(
        Threshold.parseSupport(random.nextInt(5, 9) + "%"),
        QueryEngine.AllowLag.SLOW,
        SimulatedCluster.TIMEOUT,
        /* exactOnly= */ false,
        /* stopWhenConverged= */ random.nextInt(4) > 0,
        QueryEngine.Scope.ALL,
        QueryEngine.Restriction.NONE);
  }

  private static boolean endsWithItsPreview(List<Answer> answers) {
    return answers.size() > 2
        && !answers.getLast().unreachableSites().containsAll(answers.getLast().laggingSites())
        && answers.get(answers.size() - 2).cut().equals(answers.getLast().cut());
  }
}
