package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import org.junit.jupiter.api.Test;

/** A new tier borrows the vectors of many unreachable sites, which may exceed the leader's heap. */
class WideOutageTest extends SimulatedClusterTest {
  private static final int SITE_COUNT = 13;
  private static final int ABSENT_COUNT = 6;

  /** Holds the deep tier of 8,200 itemsets, and four of its decoded vectors. */
  private static final long MEMORY_BYTES = 2 << 20;

  private static final String CONSTRUCTIONS = "bordermine.tier.constructions";
  private static final String DECODED_VECTORS = "bordermine.decoded.vectors";

  private void startSites() {
    startSites(Shape.createFlat(SITE_COUNT));
  }

  private void startSites(Shape shape) {
    startCluster(
        shape.withEngine(
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                .withUsualThreshold(Threshold.parseSupport("10%"))
                .withTuning(
                    SimulatedTuning.createEngineTuning(MEMORY_BYTES, 1000, 20_000, 1 << 20))));
    insertAtEverySite("1000x tea jam rye / 20x " + createBundle(13));
  }

  /** The leader's next term builds the tier for 10%, which no tier with few itemsets covers. */
  private void restartLeaderWithout(int absentCount) {
    var faults = new FaultInjector(cluster);
    cluster.sites.stream()
        .skip(SITE_COUNT - absentCount)
        .flatMap(site -> site.nodes().stream())
        .forEach(node -> faults.stopMachine(node.machine));
    SimulatedNode leader = cluster.getLeader().machine;
    leader.crash();
    cluster.startIfStopped(leader);
    runSeconds(30);
  }

  @Test
  void noBackgroundBuildStartsWhileMostSitesAreUnreachable() {
    startSites();
    client.queryCounts("1%");
    runSeconds(1);
    long constructionCount = cluster.sumCounter(CONSTRUCTIONS);

    restartLeaderWithout(SITE_COUNT);
    assertEquals(0, cluster.sumCounter(DECODED_VECTORS));
    assertEquals(constructionCount, cluster.sumCounter(CONSTRUCTIONS));

    new FaultInjector(cluster).healAll();
    runSeconds(30);
    assertEquals(constructionCount + 1, cluster.sumCounter(CONSTRUCTIONS));
  }

  @Test
  void smallTierKeepsOnlyTheDeepVectorsThatFitItsBudget() {
    startSites();
    client.queryCounts("1%");
    runSeconds(1);

    restartLeaderWithout(ABSENT_COUNT);

    long decodedCount = cluster.sumCounter(DECODED_VECTORS);
    assertTrue(decodedCount > ABSENT_COUNT, decodedCount + " decoded vectors");
  }

  /** The successor decodes only what it has not kept as a follower. */
  @Test
  void followerKeepsOnlyTheDeepVectorsThatFitItsBudget() {
    startSites(Shape.createFlat(SITE_COUNT).withThreeCoordinators());
    client.queryCounts("1%");
    runSeconds(1);
    restartLeaderWithout(ABSENT_COUNT);
    for (int second = 0; second < 15; second++) {
      client.insertBatch(0, "tea");
      client.runUntilConverged(
          Threshold.parseSupport("10%"), QueryEngine.Scope.ALL, SimulatedCluster.TIMEOUT);
      runSeconds(1);
    }
    long decodedCount = cluster.sumCounter(DECODED_VECTORS);

    cluster.getLeader().machine.losePower();
    runSeconds(20);

    assertTrue(cluster.sumCounter(DECODED_VECTORS) > decodedCount);
  }

  @Test
  void rebuildBorrowsFromItsPredecessorIfTheDeepVectorsDoNotFit() {
    startSites();
    String batchId = client.insertBatch(0, "3000x a b c d e f g h j k l");
    client.queryCounts("10%");
    client.queryCounts("1%");
    client.expireBatch(0, batchId);
    client.queryCounts("10%");
    client.queryCounts("1%");
    runSeconds(1);
    long constructionCount = cluster.sumCounter(CONSTRUCTIONS);

    restartLeaderWithout(ABSENT_COUNT);

    assertEquals(constructionCount + 1, cluster.sumCounter(CONSTRUCTIONS));
    assertEquals(ABSENT_COUNT, cluster.sumCounter(DECODED_VECTORS));
  }
}
