package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A lagging answer is prepared before sites may lag, at a leader with slow workers and a slow disk.
 */
class EarlySnapshotTest extends SimulatedClusterTest {
  @BeforeEach
  void buildTier() {
    // Every plan of 40 itemsets is deep.
    EngineSettings engine =
        EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
            .withTuning(SimulatedTuning.createEngineTuning(1, 1 << 20));
    startCluster(new SimulatedCluster.Shape(5, 0, 1, 256 << 20, engine));
    insertAtEverySite("20x tea / 10x " + createBundle(6));
    client.queryCounts("20%");
    runSeconds(5);
    cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(10));
    cluster.getLeader().machine.setSyncDuration(Duration.ofMillis(100));
  }

  @Test
  void laggingAnswerFollowsTheDelayAtOnce() {
    delaySite(0, Duration.ofSeconds(3));
    client.insertBatch(4, "tea");
    long startNanos = cluster.simulation.getNanoTime();

    AnswerStream query = runQuery();

    long waitMillis = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos).toMillis();
    assertTrue(waitMillis >= 1800 && waitMillis <= 1815, waitMillis + " ms");
    assertEquals(List.of("site-000"), query.getExactAnswer().laggingSites());
    assertEquals(101, query.getCounts().get("tea"));
  }

  @Test
  void convergedAnswerFollowsTheDelayAtOnceBehindLaterCommits() {
    cluster.sites.get(3).nodes().forEach(node -> node.machine.crash());
    runSeconds(15);
    cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(200));
    delaySite(0, Duration.ofSeconds(3));
    client.insertBatch(4, "tea");
    long startNanos = cluster.simulation.getNanoTime();
    AnswerStream query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport("20%"),
                AllowLag.SLOW,
                SimulatedCluster.TIMEOUT,
                false,
                true,
                QueryEngine.Scope.ALL,
                QueryEngine.Restriction.NONE));
    runSeconds(1);
    for (int batch = 0; cluster.simulation.getNanoTime() - startNanos < 1_600_000_000; batch++) {
      client.insertBatch(1 + batch % 2, "tea");
    }

    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);

    long waitMillis = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos).toMillis();
    assertTrue(waitMillis >= 1800 && waitMillis <= 1815, waitMillis + " ms");
    assertTrue(query.answers.getLast().converged());
    assertEquals(List.of("site-000", "site-003"), query.answers.getLast().laggingSites());
    Answer preview = query.answers.get(1);
    assertEquals(3, query.answers.size());
    assertFalse(preview.converged());
    assertSame(preview.listing().snapshot(), query.answers.getLast().listing().snapshot());
  }

  @Test
  void queryReusesNoSnapshotThatLacksAnEarlierWrite() {
    for (int count = 101; count < 110; count++) {
      client.insertBatch(count % 5, "tea");
      assertEquals(count, runQuery().getCounts().get("tea"));
    }
  }

  @Test
  void siteThatArrivesAfterTheEarlySnapshotDoesNotLag() {
    client.insertBatch(1, "tea");
    runSeconds(1);
    delaySite(0, Duration.ofSeconds(3));
    delaySite(1, Duration.ofMillis(1700));

    AnswerStream query = runQuery();

    assertEquals(List.of("site-000"), query.getExactAnswer().laggingSites());
    assertEquals(101, query.getCounts().get("tea"));
  }

  private void delaySite(int index, Duration delay) {
    cluster
        .sites
        .get(index)
        .nodes()
        .forEach(
            node -> cluster.simulation.getNetwork().delayMessages(node.machine.getHost(), delay));
  }

  private AnswerStream runQuery() {
    AnswerStream query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport("20%"), AllowLag.SLOW, SimulatedCluster.TIMEOUT, true));
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    return query;
  }
}
