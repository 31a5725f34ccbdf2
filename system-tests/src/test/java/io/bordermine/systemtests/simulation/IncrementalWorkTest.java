package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What lowering, launches, expiries and watches cost, in steps, refreshes and bytes. */
class IncrementalWorkTest extends SimulatedClusterTest {
  private static final String POLLS = "bordermine.polled.itemsets";
  private static final String REFRESHES = "bordermine.site.refreshes";

  private void startWithLargePlanSize(int size) {
    EngineTuning tuning = SimulatedTuning.createEngineTuning(size, 64 << 20);
    startCluster(
        SimulatedCluster.Shape.createFlat(2)
            .withEngine(EngineSettings.create(false, 100_000, 0.75).withTuning(tuning)));
  }

  @Test
  void loweringPollsOnlyTheItemsetsThatItAdds() {
    startCluster(2);
    insertAtEverySite("500x a b c d e f / 300x rye / 170x tea / 30x jam oil");
    assertEquals(63, client.queryCounts("0.4").size());

    assertEquals(64, client.queryCounts("0.3").size());
    assertEquals(64, cluster.sumCounter(POLLS));
    assertEquals(1, cluster.sumCounter("bordermine.tier.constructions"));
    assertEquals(68, client.queryCounts("0.03").size());
    // Each itemset was polled once, whether the first prediction had it or not.
    assertEquals(68, cluster.sumCounter(POLLS));
  }

  @Test
  void newBundleTakesTwoStepsInsteadOfOneForEachLength() {
    startCluster(2);
    insertAtEverySite("1000x rye");
    client.queryCounts("0.2");
    long stepCount = cluster.sumCounter("bordermine.expansion.steps");

    insertAtEverySite("400x a b c d e f g h");
    assertEquals(256, client.queryCounts("0.2").size());
    assertEquals(stepCount + 2, cluster.sumCounter("bordermine.expansion.steps"));
  }

  @Test
  void queryEndsAlthoughEveryBatchMakesNewItemsetsFrequent() {
    startCluster(2);
    insertAtEverySite("9x rye");
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(60));
    for (int round = 0; round < 3; round++) {
      var query =
          client.sendQuery(
              cluster.getLeader().getEngine(),
              new Threshold.MinCount(2),
              QueryEngine.AllowLag.NONE,
              SimulatedCluster.TIMEOUT);
      for (int batch = 0; !query.hasEnded(); batch++) {
        assertTrue(batch < 60, "the growth follows the writes without end");
        client.insertBatch(0, "2x a# b# c#".replace("#", round + "-" + batch));
      }
      assertEquals(18, query.getCounts().get("rye"));
    }
  }

  @Test
  void tierIsBuiltAtOnePositionWhileBatchesArrive() {
    startCluster(1);
    client.insertBatch(0, "30x a b c d / 10x rye");
    Set<Long> sequences = new HashSet<>();
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(60));
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message -> {
          if (message.service().equals(Uplink.SERVICE) && message.target().startsWith("site-")) {
            Request request =
                assertDoesNotThrow(() -> DownstreamMessage.parseFrom(message.payload()))
                    .getRequest();
            if (request.getAdvance().getBaseVersion() != request.getAdvance().getPlanVersion()) {
              sequences.add(request.getRanges(0).getTo().getSequence());
            }
          }
          return false;
        });
    var query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new Threshold.MinCount(8),
            QueryEngine.AllowLag.NONE,
            SimulatedCluster.TIMEOUT);
    while (!query.hasEnded()) {
      client.insertBatch(0, "rye");
    }
    assertEquals(1, sequences.size());
  }

  @Test
  void launchIsTrackedBeforeItReachesTheMargin() {
    startWithLargePlanSize(50);
    insertAtEverySite("1000x a b c d e f");
    client.queryCounts("0.2");
    insertAtEverySite("170x tea a");
    runSeconds(5);
    long pollCount = cluster.sumCounter(POLLS);

    insertAtEverySite("100x tea a");
    assertEquals(540, client.queryCounts("0.2").get("a tea"));
    assertEquals(pollCount, cluster.sumCounter(POLLS));
  }

  @Test
  void watchFollowsSummariesBeforeARefreshAndQueriesNameCountedCuts() {
    startCluster(2);
    insertAtEverySite("5000x rye / 499x tea");
    Threshold threshold = new Threshold.MinCount(1000);
    List<Answer> answers = new ArrayList<>();
    List<Long> refreshCounts = new ArrayList<>();
    cluster
        .getLeader()
        .getEngine()
        .watchThreshold(
            threshold,
            QueryEngine.AllowLag.SLOW,
            QueryEngine.Scope.ALL,
            new QueryEngine.Listener() {
              @Override
              public void onAnswer(Answer answer) {
                answers.add(answer);
                refreshCounts.add(cluster.sumCounter(REFRESHES));
              }

              @Override
              public void onError(BordermineException error) {
                throw error;
              }

              @Override
              public boolean acceptsProvenSets() {
                return true;
              }
            });
    runSeconds(5);
    insertAtEverySite("30x rye / tea");
    runSeconds(5);
    ItemsetTable table = answers.getLast().itemsets();
    ItemsetTable.Bounds bounds = requireNonNull(table.bounds());
    assertEquals(List.of("tea"), table.getItems(1));
    assertEquals(List.of(1000L, 1000L), List.of(bounds.lower()[1], bounds.upper()[1]));
    assertTrue(bounds.lower()[0] < 10_060 && 10_060 < bounds.upper()[0]);
    assertEquals(0, refreshCounts.getLast());
    assertEquals(2, cluster.sumCounter(REFRESHES));

    insertAtEverySite("30x rye");
    runSeconds(5);
    assertEquals(2, cluster.sumCounter(REFRESHES));
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(60));
    var query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            threshold,
            QueryEngine.AllowLag.NONE,
            SimulatedCluster.TIMEOUT);
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertFalse(query.answers.getFirst().isExact());
    assertEquals(answers.getLast().cut(), query.answers.getFirst().cut());
    assertEquals(10_120, query.getCounts().get("rye"));
  }
}
