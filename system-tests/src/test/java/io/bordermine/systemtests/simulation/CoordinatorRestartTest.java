package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.QueryEngine.Scope;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Coordinator;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restart of all coordinators reads from the reply log, and what waits for that. */
class CoordinatorRestartTest extends SimulatedClusterTest {
  private static final int SITE_COUNT = 10;
  private static final int LARGE_SEGMENT_BYTES = 1 << 20;
  private static final String BASKETS = "40x tea jam / 30x tea rye / 20x a b c d e f g / 10x oat";
  private static final String READ_BYTES = "bordermine.reply.log.read.bytes";
  private static final String CONSTRUCTIONS = "bordermine.tier.constructions";

  /** The first site is absent afterwards, so only the log has its vector. */
  private void startWithAbsentSite(Shape shape, int segmentBytes) {
    startWithTier(shape, segmentBytes);
    cluster.sites.getFirst().nodes().forEach(node -> node.machine.losePower());
    runSeconds(12);
  }

  private void startWithTier(Shape shape, int segmentBytes) {
    startCluster(
        shape.withEngine(
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                .withTuning(SimulatedTuning.createEngineTuning(200_000, segmentBytes))));
    insertAtEverySite(BASKETS);
    client.queryCounts("10%");
  }

  /** The first two sites commit nothing. */
  private void commitBatches(int batchCount, Duration interval) {
    for (int batch = 0; batch < batchCount; batch++) {
      client.insertBatch(
          2 + batch % (SITE_COUNT - 2), "4x tea jam / 3x tea rye / 2x a b c d e f g");
      cluster.simulation.runFor(interval);
    }
  }

  @Test
  void tiersAreLoadedBeforeTheElection() {
    startWithAbsentSite(Shape.createFlat(SITE_COUNT).withThreeCoordinators(), 8192);
    commitBatches(100, Duration.ofMillis(50));
    var expected = client.runQuery("10%", AllowLag.UNREACHABLE).getCounts();
    runSeconds(3);
    cluster.coordinators.forEach(coordinator -> coordinator.machine.crash());
    cluster.simulation.getNetwork().setDropFilter(_ -> true);
    long initialBytes = cluster.sumCounter(READ_BYTES);
    cluster.coordinators.forEach(coordinator -> cluster.startIfStopped(coordinator.machine));
    runSeconds(3);
    long loadedBytes = cluster.sumCounter(READ_BYTES);
    assertTrue(loadedBytes > initialBytes);

    cluster.simulation.getNetwork().setDropFilter(_ -> false);
    cluster.simulation.waitUntil(
        () -> cluster.coordinators.stream().allMatch(Coordinator::isReady), Duration.ofSeconds(60));
    assertEquals(1, client.getStatus().tiers().size());
    // A new leader saves its plan again, which is all that the followers read.
    long laterBytes = cluster.sumCounter(READ_BYTES) - loadedBytes;
    assertTrue(laterBytes < (loadedBytes - initialBytes) / 4, laterBytes + " bytes");
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertEquals(1, cluster.sumCounter(CONSTRUCTIONS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadedTierGrowsAndAnswersWhileAnotherIsLoading(boolean losesPower) {
    startWithTier(Shape.createFlat(SITE_COUNT), LARGE_SEGMENT_BYTES);
    Threshold threshold = Threshold.parseSupport("1%");
    var scope = new Scope(Set.of(cluster.sites.get(1).id()), PlanScope.ALL);
    client.runUntilConverged(threshold, scope, Duration.ofSeconds(5));
    // Only the tier of all sites has to replay these.
    commitBatches(300, Duration.ofMillis(10));
    runSeconds(2);
    SimulatedNode machine = cluster.getLeader().machine;
    if (losesPower) {
      machine.losePower();
    } else {
      machine.crash();
    }
    client.insertBatch(1, "50x launch tea");
    machine.setParallelism(2);
    machine.setMaxWorkerDelay(Duration.ofMillis(200));
    cluster.startIfStopped(machine);
    runSeconds(1);

    var counts = client.runUntilConverged(threshold, scope, Duration.ofSeconds(20)).getCounts();
    assertEquals(50, counts.get("launch tea"));
    assertEquals(1, client.getStatus().tiers().size());

    machine.setMaxWorkerDelay(Duration.ofMillis(1));
    runSeconds(10);
    client.queryCounts("10%");
    assertEquals(2, cluster.sumCounter(CONSTRUCTIONS));
  }

  /** On busy cores a checkpoint takes long, and so would the pause after it. */
  @Test
  void backlogStaysShortWhenCheckpointsAreSlow() {
    startWithAbsentSite(Shape.createFlat(SITE_COUNT), LARGE_SEGMENT_BYTES);
    SimulatedNode machine = cluster.getLeader().machine;
    machine.setMaxWorkerDelay(Duration.ofSeconds(2));
    commitBatches(2100, Duration.ofMillis(25));
    long storedBytes = machine.getDisk().countStoredBytes();
    machine.crash();
    machine.setMaxWorkerDelay(Duration.ofMillis(1));
    long initialBytes = cluster.sumCounter(READ_BYTES);
    cluster.startIfStopped(machine);
    runSeconds(5);
    double readRatio = (double) (cluster.sumCounter(READ_BYTES) - initialBytes) / storedBytes;
    assertTrue(readRatio > 0 && readRatio < 0.2, "read ratio " + readRatio);
  }

  @Test
  void failedCheckpointsDeleteNothingThatARestartNeeds() {
    startWithAbsentSite(Shape.createFlat(SITE_COUNT), 512);
    commitBatches(100, Duration.ofMillis(50));
    runSeconds(12);
    SimulatedNode machine = cluster.getLeader().machine;
    machine.getDisk().setAlmostFull(true);
    commitBatches(40, Duration.ofSeconds(1));
    runSeconds(5);
    var expected = client.runQuery("10%", AllowLag.UNREACHABLE).getCounts();
    machine.crash();
    cluster.startIfStopped(machine);
    runSeconds(15);
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertEquals(1, cluster.sumCounter(CONSTRUCTIONS));
  }
}
