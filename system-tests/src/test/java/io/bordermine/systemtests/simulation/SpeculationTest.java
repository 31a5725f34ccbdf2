package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.MemoryAccount;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A predicted plan saves steps, and a wrong prediction costs only time. */
@Tag("slow")
class SpeculationTest extends SimulatedClusterTest {
  @Test
  void predictedPlanNeedsOneStepAndGivesEstimates() {
    startCluster(SimulatedCluster.Shape.createFlat(3).withAggregators(1));
    insertAtEverySite("700x rye / 300x a b c d e f");
    client.queryCounts("0.6");
    long stepCount = cluster.sumCounter("bordermine.expansion.steps");
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(100), Duration.ofMillis(120));
    List<Answer> answers = client.runQuery("0.1", AllowLag.NONE).answers;
    assertEquals(
        List.of(1, 64, 64),
        answers.stream().map(answer -> answer.itemsets().getRowCount()).toList());
    assertEquals(stepCount + 1, cluster.sumCounter("bordermine.expansion.steps"));
  }

  @Test
  void samplesThatDoNotFitInTheAccountCostOnlySteps() {
    startCluster(3);
    insertAtEverySite("700x rye / 300x a b c d e f");
    MemoryAccount account = cluster.getLeader().getEngine().getMemoryAccount();
    account.createBudget(0).setUsedBytes(account.getCapacityBytes() - 5000);
    assertEquals(64, client.queryCounts("0.1").size());
    assertTrue(cluster.sumCounter("bordermine.expansion.steps") > 1);
  }

  @Test
  void answersAfterThePredictedStepDoNotReturnToTheShallowerTier() {
    startWithShallowTier();
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(100), Duration.ofMillis(120));
    List<Integer> rowCounts =
        client.runQuery("0.1", AllowLag.NONE).answers.stream()
            .map(answer -> answer.itemsets().getRowCount())
            .toList();
    assertEquals(List.of(8, 71, 191), rowCounts);
  }

  @Test
  void smallRegionIsSampledAndWeighted() {
    startCluster(60);
    for (int site = 0; site < 60; site++) {
      client.insertBatch(site, site % 20 == 7 ? "2000x a b c d" : "2000x rye");
    }
    assertEquals(16, client.queryCounts("0.05").size());
    assertEquals(1, cluster.sumCounter("bordermine.expansion.steps"));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  void estimatesDoNotWaitForLateSites(int lateSiteCount) {
    startCluster(40);
    insertAtEverySite("700x rye / 300x a b c");
    cluster.sites.stream()
        .limit(lateSiteCount)
        .forEach(site -> site.primary().machine.setMaxWorkerDelay(Duration.ofSeconds(20)));
    RecordingClient.AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport("0.1"),
            AllowLag.NONE,
            SimulatedCluster.TIMEOUT);
    runSeconds(1);
    assertFalse(stream.answers.getLast().isExact());
    assertEquals(8, stream.answers.getLast().itemsets().getRowCount());
  }

  @Test
  void refusedPredictionIsFollowedByExpansionInSteps() {
    startCluster(
        SimulatedCluster.Shape.createFlat(2)
            .withEngine(new EngineSettings(false, 10_000, 40_000, 10, 0.75)));
    client.insertBatch(0, "200x a / 200x b / 200x c / 200x d / 200x e / 200x f");
    // This site is too small to be sampled, and its 15 pairs exceed maxReportedCandidates.
    client.insertBatch(1, "20x a b c d e f");
    assertEquals(6, client.queryCounts("0.1").size());
    assertNotEquals(
        0, cluster.sumCounter("bordermine.cross.site.refusals", "reason", "too_many_candidates"));
  }

  @Test
  void predictionDoesNotWaitForASiteThatFails() {
    startCluster(2);
    client.insertBatch(0, "1000x rye");
    client.insertBatch(1, "rye");
    cluster
        .sites
        .getFirst()
        .getCopies()
        .forEach(copy -> copy.machine.setMaxWorkerDelay(Duration.ofSeconds(20)));
    var stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport("0.1"),
            AllowLag.NONE,
            SimulatedCluster.TIMEOUT);
    runSeconds(1);
    cluster.sites.getFirst().getCopies().forEach(copy -> copy.machine.crash());
    runSeconds(1);
    assertTrue(stream.answers.getLast().converged());
  }

  @Test
  void itemsetsOfAnUnsampledSiteAreFound() {
    startCluster(2);
    client.insertBatch(0, "1000x rye");
    client.insertBatch(1, "200x a b c d");
    assertEquals(16, client.queryCounts("0.1").size());
    // The sample of the first site. So few sites need no sketches.
    assertEquals(1, cluster.sumCounter("bordermine.cross.site.replies", "task", "sample"));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 300, 700})
  void answersUnderWritesNeverListFewerItemsets(int delayMillis) {
    startWithShallowTier();
    cluster
        .simulation
        .getNetwork()
        .setDelay(Duration.ofMillis(delayMillis), Duration.ofMillis(delayMillis + 20));
    var site = cluster.sites.getFirst();
    var stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport("0.1"),
            AllowLag.NONE,
            SimulatedCluster.TIMEOUT);
    while (!stream.hasEnded()) {
      var _ = client.sendWrite(site, client.createBatch(site, List.of(List.of("rye"))), true);
      // Another analyst keeps the shallower tier at the newest cut.
      var _ =
          client.sendQuery(
              cluster.getLeader().getEngine(),
              Threshold.parseSupport("0.5"),
              AllowLag.NONE,
              SimulatedCluster.TIMEOUT);
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
    List<Integer> rowCounts =
        stream.answers.stream().map(answer -> answer.itemsets().getRowCount()).toList();
    assertEquals(191, rowCounts.getLast());
    assertEquals(rowCounts.stream().sorted().toList(), rowCounts);
  }

  private void startWithShallowTier() {
    startCluster(2);
    client.insertBatch(0, "700x rye / 300x a b c d e f");
    // This site is not sampled, so its itemsets need further steps.
    client.insertBatch(1, "200x t u v w x y z");
    client.queryCounts("0.5");
  }
}
