package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * Each test is a schedule on which a simpler version of the mining protocol gives a wrong answer.
 */
class MiningCounterexampleTest extends SimulatedClusterTest {
  private static boolean reportsExcess(SimulatedNetwork.Message message) {
    try {
      return message.service().equals(Uplink.SERVICE)
          && message.source().startsWith("site")
          && !UpstreamMessage.parseFrom(message.payload()).getReply().getExcesses().isEmpty();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void capIsReportedAgainAfterItsReplyIsLost() {
    startCluster(2);
    insertAtEverySite("50x tea / 50x jam");
    client.queryCounts("0.2");
    AtomicInteger reportCount = new AtomicInteger();
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message -> reportsExcess(message) && reportCount.incrementAndGet() <= 2);
    client.insertBatch(0, "80x tea jam");
    assertEquals(80, client.queryCounts("0.2").get("jam tea"));
    assertTrue(reportCount.get() > 2);
  }

  @Test
  void coordinatorWithAnOldCheckpointDoesNotConfusePlans() {
    startCluster(2);
    insertAtEverySite("50x tea / 50x jam");
    client.queryCounts("0.2");
    runSeconds(5);
    SimulatedNode coordinator = cluster.getLeader().machine;
    SimulatedDisk.Snapshot oldDisk = coordinator.getDisk().takeSnapshot();
    String batchId = client.insertBatch(0, "80x rye");
    client.queryCounts("0.2");
    coordinator.crash();
    client.expireBatch(0, batchId);
    client.insertBatch(1, "80x oil / 20x tea jam");
    coordinator.getDisk().restoreSnapshot(oldDisk);
    cluster.startIfStopped(coordinator);
    runSeconds(2);
    assertEquals(Map.of("tea", 120L, "jam", 120L, "oil", 80L), client.queryCounts("0.2"));
    assertEquals(20, client.queryCounts("0.05").get("jam tea"));
  }

  @Test
  void repeatedPollRepliesApplyOnce() {
    startCluster(SimulatedCluster.Shape.createFlat(3).withAggregators(2));
    insertAtEverySite("5x tea jam");
    cluster.simulation.getNetwork().setFaultRates(0, 1, 0.5);
    assertEquals(Map.of("jam", 15L, "tea", 15L, "jam tea", 15L), client.queryCounts("0.5"));
  }

  @Test
  void queryAtAHighThresholdDoesNotSkipChangesOfALowerTier() {
    startCluster(2);
    insertAtEverySite("90x rye / 10x tea jam");
    client.queryCounts("0.5");
    client.queryCounts("0.05");
    client.insertBatch(0, "3x tea jam");
    assertEquals(Map.of("rye", 180L), client.queryCounts("0.5"));
    assertEquals(23, client.queryCounts("0.05").get("jam tea"));
  }

  @Test
  void unlistedUpperBoundCoversItemsetsBelowTheFloor() {
    startCluster(2);
    insertAtEverySite("90x rye / 10x tea jam");
    client.queryCounts("0.5");
    Answer first = client.runQuery("0.05", AllowLag.NONE).answers.getFirst();
    assertFalse(first.isExact());
    assertEquals(10, first.minCount());
    assertEquals(1, first.itemsets().getRowCount());
    assertTrue(first.unlistedUpperBound() >= 20);
  }
}
