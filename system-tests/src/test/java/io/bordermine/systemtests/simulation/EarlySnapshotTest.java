package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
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
    startCluster(5);
    insertAtEverySite("20x tea / 10x rye");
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
