package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A successor gives a converged answer while a site is absent from its predecessor's steps. */
class SuccessorConvergenceTest extends SimulatedClusterTest {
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
  void convergesAfterANewItemset() {
    client.insertBatch(1, "3000x tea a");
    assertConvergenceAcrossFailover("0.3");
  }

  @Test
  void convergesAfterALowerThreshold() {
    assertConvergenceAcrossFailover("0.03");
  }

  @Test
  void convergesIfAnotherSiteHasJustMissedAStep() {
    client.insertBatch(1, "3000x tea a");
    queryUntilConverged("0.3");
    runSeconds(20);
    crashSite(2);
    client.insertBatch(1, "6000x ham a");
    queryUntilConverged("0.3");
    assertConvergenceAfterLeaderCrash("0.3");
  }

  private void crashSite(int index) {
    cluster.sites.get(index).nodes().forEach(node -> node.machine.crash());
    runSeconds(11);
  }

  private void assertConvergenceAcrossFailover(String support) {
    queryUntilConverged(support);
    runSeconds(20);
    assertConvergenceAfterLeaderCrash(support);
  }

  private void assertConvergenceAfterLeaderCrash(String support) {
    cluster.getLeader().machine.crash();
    runSeconds(15);
    queryUntilConverged(support);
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
