package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Several tiers that catch up after outages, large expiries and failovers. */
class CatchUpFaultsTest {
  private static final int SITE_COUNT = 4;

  @Test
  void everyPromiseHoldsWhileLargerTiersWaitForSmallerOnes() {
    List<Long> counts = SeededRuns.runSeeds(12, CatchUpFaultsTest::runCatchUps);
    long heldCount = counts.stream().mapToLong(Long::longValue).sum();
    System.out.printf("%d seeds: %d held catch-ups%n", counts.size(), heldCount);
    assertTrue(heldCount >= counts.size());
  }

  /** Returns the number of held catch-ups. */
  private static long runCatchUps(long seed) {
    var random = new SplittableRandom(~seed);
    EngineSettings engine =
        EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
            .withUsualThreshold(Threshold.parseSupport("30%"))
            .withTuning(
                SimulatedTuning.createEngineTuning(
                    1L << 30,
                    random.nextInt(2, 16),
                    random.nextInt(10, 40),
                    1 << 14,
                    Duration.ofSeconds(random.nextInt(12))));
    var cluster =
        new SimulatedCluster(
            seed, Shape.drawRandom(random, SITE_COUNT, 100_000).withEngine(engine));
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    cluster.sites.forEach(site -> workload.loadOldDates(site, 16));
    client.queryCounts("30%");
    client.queryCounts("2%");
    for (int round = 0; round < 4; round++) {
      SimulatedCluster.Site absent = faults.chooseElement(cluster.sites);
      absent.nodes().forEach(node -> faults.stopMachine(node.machine));
      for (int step = 0; step < 10; step++) {
        workload.insertBatch();
        workload.sendQuery();
        switch (step) {
          case 2, 7 ->
              IntStream.range(0, random.nextInt(1, 5))
                  .forEach(_ -> cluster.sites.forEach(workload::expireOldestDate));
          case 5 -> absent.nodes().forEach(node -> faults.healMachine(node.machine));
          case 6 -> faults.changeLeader();
          case 8 -> faults.injectFault();
          default -> {}
        }
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(step < 5 ? 5000 : 1000)));
      }
      faults.healAll();
    }
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts("2%");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return cluster.sumCounter("bordermine.held.catchups");
  }
}
