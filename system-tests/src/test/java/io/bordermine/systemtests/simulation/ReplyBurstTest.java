package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Steps and expiries, for which all sites reply at once to a leader with slow workers. */
class ReplyBurstTest {
  private static final String HELD_REPLIES = "bordermine.held.replies";

  /** The step's 120 replies take the leader 12 s. */
  @Test
  void warmQueryPassesTheRepliesToAStep() {
    EngineSettings engine =
        EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
            .withTuning(SimulatedTuning.createEngineTuning(100, 1 << 20));
    var cluster = new SimulatedCluster(1, Shape.createFlat(120).withEngine(engine));
    var client = new RecordingClient(cluster);
    cluster.sites.stream()
        .map(site ->
            client.sendWrite(
                site,
                client.createBatch(site, RecordingClient.parseBaskets("30x tea jam / 10x rye")),
                true))
        .toList()
        .forEach(write -> cluster.simulation.waitFor(write, SimulatedCluster.TIMEOUT));
    client.queryCounts("20%");
    cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(200));
    client.insertBatch(0, "1500x new");
    AnswerStream growing = sendQuery(cluster, client, "20%");
    cluster.simulation.runFor(Duration.ofSeconds(4));

    AnswerStream warm = sendQuery(cluster, client, "50%");
    cluster.simulation.waitUntil(warm::hasEnded, Duration.ofSeconds(3));
    assertEquals(3600, warm.getCounts().get("jam tea"));
    assertFalse(growing.hasEnded());
    cluster.simulation.waitUntil(growing::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(1500, growing.getCounts().get("new"));
    client.checkHistory();
  }

  private static AnswerStream sendQuery(
      SimulatedCluster cluster, RecordingClient client, String support) {
    return client.sendQuery(
        cluster.getLeader().getEngine(),
        Threshold.parseSupport(support),
        AllowLag.NONE,
        SimulatedCluster.TIMEOUT);
  }

  @Test
  void everyPromiseHoldsWhenAggregatorsFailDuringBursts() {
    List<Long> counts = SeededRuns.runSeeds(6, ReplyBurstTest::runBursts);
    long replyCount = counts.stream().mapToLong(Long::longValue).sum();
    System.out.printf("%d seeds: %d held replies%n", counts.size(), replyCount);
    assertTrue(replyCount >= counts.size());
  }

  /** Returns the number of held replies. */
  private static long runBursts(long seed) {
    var random = new SplittableRandom(~seed);
    Shape shape =
        Shape.drawRandom(random, random.nextInt(10, 18), 100_000)
            .withAggregators(random.nextInt(1, 4));
    var cluster = new SimulatedCluster(seed, shape);
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    cluster.sites.forEach(site -> workload.loadOldDates(site, 4));
    client.queryCounts("0.2");
    for (int round = 0; round < 4; round++) {
      cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(random.nextInt(10, 300)));
      if (random.nextInt(3) == 0) {
        faults.chooseElement(cluster.sites).nodes().forEach(node -> node.machine.losePower());
      }
      for (int step = 0; step < 12; step++) {
        workload.insertBatch();
        workload.sendQuery();
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(800)));
        switch (step % 6) {
          case 0 -> cluster.sites.forEach(workload::expireOldestDate);
          case 1, 3 -> changeAggregator(cluster, faults, random);
          case 4 -> {
            if (random.nextInt(3) == 0) {
              faults.changeLeader();
            }
          }
          default -> {}
        }
      }
      faults.injectFault();
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(12_000)));
      faults.healAll();
    }
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts("0.05");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return cluster.sumCounter(HELD_REPLIES);
  }

  /** Stops, pauses, delays or restores one aggregator. */
  private static void changeAggregator(
      SimulatedCluster cluster, FaultInjector faults, RandomGenerator random) {
    SimulatedNode aggregator =
        faults.chooseElement(
            cluster.simulation.getNodes().stream()
                .filter(node -> node.getHost().startsWith("aggregator"))
                .toList());
    switch (random.nextInt(6)) {
      case 0 -> faults.stopMachine(aggregator);
      case 1 -> aggregator.pause();
      case 2 ->
          cluster
              .simulation
              .getNetwork()
              .delayMessages(aggregator.getHost(), Duration.ofMillis(random.nextInt(9000)));
      default -> faults.healMachine(aggregator);
    }
  }
}
