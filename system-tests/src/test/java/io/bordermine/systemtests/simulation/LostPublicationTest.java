package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A single coordinator recovers the published cut from the sites. */
class LostPublicationTest extends SimulatedClusterTest {
  private static boolean isSiteHeartbeat(SimulatedNetwork.Message message) {
    return message.source().startsWith("site-")
        && message.service().equals(Uplink.SERVICE)
        && assertDoesNotThrow(() -> UpstreamMessage.parseFrom(message.payload())).hasHeartbeat();
  }

  @Test
  void staleHeartbeatDoesNotHideSequenceThatOnlyTheReplicaCommitted() {
    startCluster(SimulatedCluster.Shape.createFlat(1).withAggregators(1));
    Site site = cluster.sites.getFirst();
    String primary = site.primary().machine.getHost();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    client.insertBatch(0, "tea");
    client.queryCounts("0.5");

    var _ = client.sendWrite(site, client.createBatch(site, List.of(List.of("tea"))), true);
    network.setDropFilter(message -> isSiteHeartbeat(message) || message.target().equals(primary));
    // A query need not see an unacknowledged write, so it must start after the replica's commit.
    var replicaLog = site.replica().getIngestion().getLog();
    assertTrue(
        cluster.simulation.runUntil(
            () -> replicaLog.getIndex().getCommitted().sequence() == 2, Duration.ofMillis(100)));
    assertEquals(1, site.primary().getIngestion().getLog().getIndex().getCommitted().sequence());
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.5"));

    network.setDropFilter(
        message -> isSiteHeartbeat(message) || !message.service().equals(Uplink.SERVICE));
    SimulatedNode coordinator = cluster.getLeader().machine;
    coordinator.crash();
    coordinator.getDisk().wipe();
    cluster.startIfStopped(coordinator);
    runSeconds(1);
    network.setDropFilter(message -> !message.service().equals(Uplink.SERVICE));
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.5"));
    network.setDropFilter(_ -> false);
  }
}
