package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.formats.FimiParser;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.WriteConditions;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retired site with many counts and a slow uplink is added again. */
class JoiningSiteTest extends SimulatedClusterTest {
  private static final int JOINING_INDEX = 2;
  private static final Duration MAX_QUERY_WAIT = Duration.ofSeconds(1);

  @BeforeEach
  void retireSlowSite() {
    startCluster(Shape.createFlat(3).withThreeCoordinators());
    var random = cluster.simulation.getRandom();
    for (int index = 0; index < 3; index++) {
      client.insertBatch(index, "10x tea");
      client.insertBatch(
          index,
          Stream.generate(
                  () -> random.ints(12, 0, 24).distinct().mapToObj(item -> "i" + item).toList())
              .limit(400)
              .toList());
    }
    client.history.startAbsence(getSite());
    cluster.simulation.waitFor(getMembership().retireSite(getSite().id()), TIMEOUT);
    client.queryCounts("1%");
    runSeconds(30);
    for (var node : getSite().nodes()) {
      for (var coordinator : cluster.coordinators) {
        cluster
            .simulation
            .getNetwork()
            .limitBandwidth(node.id, coordinator.machine.getHost(), 4000);
      }
    }
  }

  private Site getSite() {
    return cluster.sites.get(JOINING_INDEX);
  }

  private MembershipService getMembership() {
    return cluster.getLeader().getMembership();
  }

  private CompletableFuture<?> startAddition() {
    return getMembership()
        .addSite(getSite().toSiteNodes())
        .thenRun(() -> client.history.endAbsence(getSite()));
  }

  /** Stands for an automatic expiry or an erasure, because a retired site refuses its tills. */
  private void commitRefusedBatch() {
    String batchId = client.createBatch(getSite(), RecordingClient.parseBaskets("100x tea"));
    CompletableFuture<?> write = client.sendWrite(getSite(), batchId, true);
    cluster.simulation.waitUntil(write::isCompletedExceptionally, TIMEOUT);
    EncodedBatch batch = EncodedBatch.of(FimiParser.parse("tea\n".repeat(100).getBytes(UTF_8)));
    int epochDay = (int) SimulatedHistory.START_DATE.toEpochDay();
    cluster.simulation.waitFor(
        getSite()
            .primary()
            .getIngestion()
            .runCommand(planner ->
                planner.insertBatch(
                    batchId,
                    batch,
                    epochDay,
                    false,
                    InsertOptions.DEFAULT,
                    WriteConditions.DEFAULT)),
        TIMEOUT);
  }

  private Duration measureQuery() {
    long startNanos = cluster.simulation.getNanoTime();
    assertEquals(List.of(), client.runQuery("1%", AllowLag.NONE).getExactAnswer().laggingSites());
    return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noQueryWaitsForItsVector(boolean nodesRestart) {
    if (nodesRestart) {
      getSite().nodes().forEach(node -> node.machine.losePower());
      getSite().nodes().forEach(node -> cluster.startIfStopped(node.machine));
      runSeconds(30);
      assertFalse(getSite().isHealthy());
    }
    long startNanos = cluster.simulation.getNanoTime();
    CompletableFuture<?> addition = startAddition();
    runSeconds(3);
    commitRefusedBatch();
    Duration maxWait = Duration.ZERO;
    for (int laterCount = 0; laterCount < 5; laterCount += addition.isDone() ? 1 : 0) {
      maxWait = Collections.max(List.of(maxWait, measureQuery()));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
    Duration duration = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    assertTrue(maxWait.compareTo(MAX_QUERY_WAIT) < 0, maxWait::toString);
    assertTrue(duration.toSeconds() > 5, "the upload takes only " + duration);
    assertEquals(130, client.queryCounts("1%").get("tea"));
  }

  @Test
  void successorHasTheVectorOfTheJoinedSite() {
    cluster.simulation.waitFor(startAddition(), TIMEOUT);
    runSeconds(3);
    cluster.getLeader().machine.losePower();
    runSeconds(5);
    assertTrue(measureQuery().compareTo(MAX_QUERY_WAIT) < 0);
    assertEquals(30, client.queryCounts("1%").get("tea"));
  }

  @Test
  void retirementCancelsAnAdditionThatStillCounts() {
    CompletableFuture<?> addition = startAddition();
    runSeconds(1);
    cluster.simulation.waitFor(getMembership().retireSite(getSite().id()), TIMEOUT);
    runSeconds(60);
    assertTrue(addition.isCompletedExceptionally());
    assertEquals(20, client.queryCounts("1%").get("tea"));
    cluster.simulation.waitFor(startAddition(), TIMEOUT);
    assertEquals(30, client.queryCounts("1%").get("tea"));
  }

  @Test
  void siteThatStopsWhileItCountsJoinsAsUnreachable() {
    CompletableFuture<?> addition = startAddition();
    runSeconds(1);
    getSite().nodes().forEach(node -> node.machine.losePower());
    cluster.simulation.waitFor(addition, Duration.ofSeconds(20));
    assertEquals(3, client.getStatus().sites().size());
    getSite().nodes().forEach(node -> cluster.startIfStopped(node.machine));
    assertEquals(30, client.queryCounts("1%").get("tea"));
  }
}
