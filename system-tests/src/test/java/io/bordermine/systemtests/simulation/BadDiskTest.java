package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.simulation.DiskFault;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One disk blocks or fails at a random moment, and the other nodes answer while that lasts. */
class BadDiskTest {
  private static final int SEED_COUNT = 6;

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void queryIsExactSoonAlthoughNoSpareReplacesTheCopy(DiskFault fault) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      var scenario = new Scenario(seed, Shape.createFlat(1));
      SimulatedCluster.Copy copy = scenario.cluster.sites.getFirst().nodes().get((int) seed % 2);
      scenario.injectFault(copy.machine.getDisk(), fault);
      assertTrue(copy.getIngestion().getLog().hasFailedDisk(), copy::toString);
      scenario.requireAnswerAndRecovery(copy.machine.getDisk());
    }
  }

  /** The model of Raft writes on the event loop, so only the real one can meet failed writes. */
  @ParameterizedTest
  @EnumSource(
      names = {"NONE", "FAILED_WRITES"},
      mode = EnumSource.Mode.EXCLUDE)
  void leaderHandsOverAndBecomesReadyAgain(DiskFault fault) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      var scenario = new Scenario(seed, Shape.createFlat(1).withThreeCoordinators());
      SimulatedCluster.Coordinator leader = scenario.cluster.getLeader();
      scenario.injectFault(leader.machine.getDisk(), fault);
      assertFalse(leader.getStore().findProblem().isEmpty(), "seed " + seed);
      assertNotEquals(leader, scenario.cluster.getLeader(), "seed " + seed);
      scenario.requireAnswerAndRecovery(leader.machine.getDisk());
    }
  }

  private static final class Scenario {
    private final long seed;
    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private long teaCount;

    Scenario(long seed, Shape shape) {
      this.seed = seed;
      cluster = new SimulatedCluster(seed, shape);
      client = new RecordingClient(cluster);
    }

    void injectFault(SimulatedDisk disk, DiskFault fault) {
      for (; teaCount < 20; teaCount++) {
        client.insertBatch(0, "tea");
      }
      client.insertBatch(0, "jam");
      if (seed % 3 != 0) {
        client.queryCounts("0.5");
      }
      cluster.simulation.runFor(Duration.ofMillis(cluster.simulation.getRandom().nextInt(5000)));
      disk.setFault(fault);
      cluster.simulation.runFor(Duration.ofSeconds(22));
    }

    void requireAnswerAndRecovery(SimulatedDisk disk) {
      long startNanos = cluster.simulation.getNanoTime();
      assertEquals(Map.of("tea", teaCount, "jam", 1L), client.queryCounts("0.01"));
      var duration = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
      assertTrue(duration.toSeconds() < 2, "seed " + seed + ": " + duration);

      disk.setFault(DiskFault.NONE);
      cluster.waitUntilHealthy();
      client.insertBatch(0, "tea");
      assertEquals(Map.of("tea", teaCount + 1), client.queryCounts("0.5"));
      client.checkHistory();
    }
  }
}
