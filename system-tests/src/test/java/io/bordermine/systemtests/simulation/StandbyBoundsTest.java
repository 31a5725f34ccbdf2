package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A successor answers with the bounds of absent sites that it has computed as a follower. */
class StandbyBoundsTest extends SimulatedClusterTest {
  private static final String COMPUTATIONS = "bordermine.absent.bound.computations";

  @BeforeEach
  void startClusterWithAnAbsentSite() {
    startCluster(
        SimulatedCluster.Shape.createFlat(5)
            .withThreeCoordinators()
            .withEngine(
                EngineSettings.create(false, 100_000, 0.75)
                    .withTuning(SimulatedTuning.createEngineTuning(4, 64 << 20))));
    insertAtEverySite("500x a b c / 400x rye / 60x jam oil");
    client.insertBatch(0, "300x tea a");
    client.queryCounts("0.3");
    crashSite(0);
  }

  @Test
  void successorComputesNoBoundsAfterANewItemset() {
    client.insertBatch(1, "3000x tea a");
    assertEquals(0, countComputationsOfFailover("0.3"));
  }

  @Test
  void successorComputesNoBoundsAfterALowerThreshold() {
    assertEquals(0, countComputationsOfFailover("0.03"));
  }

  @Test
  void successorComputesBoundsIfAnotherSiteHasJustMissedAStep() {
    client.insertBatch(1, "3000x tea a");
    queryUntilConverged("0.3");
    runSeconds(20);
    crashSite(2);
    client.insertBatch(1, "6000x ham a");
    queryUntilConverged("0.3");
    assertTrue(countComputationsAfterLeaderCrash("0.3") > 0);
  }

  private void crashSite(int index) {
    cluster.sites.get(index).nodes().forEach(node -> node.machine.crash());
    runSeconds(11);
  }

  private long countComputationsOfFailover(String support) {
    queryUntilConverged(support);
    runSeconds(20);
    return countComputationsAfterLeaderCrash(support);
  }

  private long countComputationsAfterLeaderCrash(String support) {
    long startCount = cluster.sumCounter(COMPUTATIONS);
    assertTrue(startCount > 0, "the first leader has computed no bounds");
    cluster.getLeader().machine.crash();
    runSeconds(15);
    queryUntilConverged(support);
    return cluster.sumCounter(COMPUTATIONS) - startCount;
  }

  private void queryUntilConverged(String support) {
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport(support),
                AllowLag.SLOW,
                SimulatedCluster.TIMEOUT,
                true,
                true,
                QueryEngine.Scope.ALL,
                QueryEngine.Restriction.NONE));
    cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
    assertTrue(stream.answers.getLast().converged());
  }
}
