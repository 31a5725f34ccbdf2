package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Answers from sums that lack some changes of the excesses. */
class DeferredExcessesTest {
  private static final String DEFERRED_REPLIES = "bordermine.deferred.replies";

  private static SimulatedCluster startCluster(int siteCount, int logSegmentBytes) {
    EngineSettings engine =
        EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
            .withTuning(SimulatedTuning.createEngineTuning(4, logSegmentBytes));
    return new SimulatedCluster(
        1, new Shape(siteCount, 0, 1, null, SimulatedTuning.createFixed(engine, 1 << 24)));
  }

  /** Each batch raises the pair's excess by at most one rounding step. */
  @Test
  void candidateThatRisesOnlyByDeferredChangesIsListed() {
    SimulatedCluster cluster = startCluster(3, 1 << 20);
    var client = new RecordingClient(cluster);
    for (int site = 0; site < 3; site++) {
      client.insertBatch(site, "2000x tea");
      client.insertBatch(site, "2000x jam");
    }
    client.queryCounts("0.1");
    for (int pairCount = 16; pairCount <= 480; pairCount += 16) {
      for (int site = 0; site < 3; site++) {
        client.insertBatch(site, "16x jam tea");
      }
      Long expected = 10 * pairCount >= 4000 + pairCount ? 3L * pairCount : null;
      assertEquals(expected, client.queryCounts("0.1").get("jam tea"));
    }
    assertTrue(cluster.sumCounter(DEFERRED_REPLIES) >= 10);
    client.checkHistory();
  }

  /** The expiry halves each quota, so the pair becomes frequent without any new basket. */
  @Test
  void candidateThatALargeExpiryMakesFrequentIsListed() {
    SimulatedCluster cluster = startCluster(3, 1 << 20);
    var client = new RecordingClient(cluster);
    List<String> oldBatches = new ArrayList<>();
    for (int site = 0; site < 3; site++) {
      oldBatches.add(client.insertBatch(site, "2000x rye"));
      client.insertBatch(site, "500x tea / 500x jam / 240x jam tea / 760x a b c d e f g");
    }
    assertNull(client.queryCounts("0.1").get("jam tea"));
    cluster.simulation.runFor(Duration.ofSeconds(20));
    long deferredCount = cluster.sumCounter(DEFERRED_REPLIES);
    for (int site = 0; site < 3; site++) {
      client.expireBatch(site, oldBatches.get(site));
    }
    assertEquals(720, client.queryCounts("0.1").get("jam tea"));
    assertEquals(deferredCount + 3, cluster.sumCounter(DEFERRED_REPLIES));
    client.checkHistory();
  }

  /** The short segments make the cleaner save checkpoints while the changes are deferred. */
  @Test
  void checkpointIncludesTheDeferredChanges() {
    int siteCount = 12;
    SimulatedCluster cluster = startCluster(siteCount, 512);
    var client = new RecordingClient(cluster);
    for (int site = 0; site < siteCount; site++) {
      client.insertBatch(site, "2000x tea / 2000x jam");
    }
    client.queryCounts("0.1");
    for (int pairCount = 16; pairCount <= 480; pairCount += 16) {
      for (int site = 0; site < siteCount; site++) {
        client.insertBatch(site, "16x jam tea");
      }
      Long expected = 10 * pairCount >= 4000 + pairCount ? (long) siteCount * pairCount : null;
      assertEquals(expected, client.queryCounts("0.1").get("jam tea"));
      cluster.simulation.runFor(Duration.ofSeconds(2));
      cluster.getLeader().machine.crash();
      cluster.startIfStopped(cluster.coordinators.getFirst().machine);
      cluster.simulation.runFor(Duration.ofSeconds(1));
      client.queryCounts("0.1");
    }
    assertTrue(cluster.sumCounter(DEFERRED_REPLIES) >= 2L * siteCount);
    client.checkHistory();
  }

  @Test
  void everyPromiseHoldsWhileExcessesAreDeferred() {
    List<Long> counts = SeededRuns.runSeeds(20, DeferredExcessesTest::runExpiries);
    long replyCount = counts.stream().mapToLong(Long::longValue).sum();
    System.out.printf("%d seeds: %d deferred replies%n", counts.size(), replyCount);
    assertTrue(replyCount >= counts.size());
  }

  /** Returns the number of deferred replies. */
  private static long runExpiries(long seed) {
    var random = new SplittableRandom(~seed);
    var cluster = new SimulatedCluster(seed, Shape.drawWithLargePlans(random, 3));
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    cluster.sites.forEach(site -> workload.loadOldDates(site, 12));
    client.queryCounts("0.05");
    for (int round = 0; round < 4; round++) {
      for (int step = 0; step < 9; step++) {
        workload.insertBatch();
        if (step % 3 == 0) {
          cluster.sites.forEach(workload::expireOldestDate);
        } else if (step % 3 == 1) {
          faults.injectFault();
        }
        workload.sendQuery();
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1000)));
      }
      faults.healAll();
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(15_000)));
    }
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts("0.05");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return cluster.sumCounter(DEFERRED_REPLIES);
  }
}
