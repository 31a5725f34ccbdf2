package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacing a lost node gives up only the records that no other node knows of. */
class LostNodeTest extends SpareSiteTest {
  @BeforeEach
  void insertFirstBatch() {
    client.insertBatch(0, "tea");
    runSeconds(5);
  }

  @Test
  void spareRemovalAcceptsNoLossThatACopyKnowsOf() {
    loseWriteThatOnlySharedMemoryKnows();
    cluster.startIfStopped(second.machine);
    runSeconds(30);
    replaceNode(spare, null);
    runSeconds(30);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    restoreSite();
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void lossOfACopyAcceptsNoLossThatTheSurvivorKnowsOf() {
    loseWriteThatOnlySharedMemoryKnows();
    cluster.startIfStopped(spare.machine);
    runSeconds(30);
    var _ = cluster.getLeader().getMembership().replaceNode(site.id(), second.id, null);
    runSeconds(30);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    assertTrue(site.toString().contains("restore-site"), site::toString);
  }

  @Test
  void copyIsNotDeclaredLostWhileOnlyItHasAKnownRecord() {
    spare.machine.losePower();
    runSeconds(15);
    replaceNode(spare, null);
    SimulatedDisk.Snapshot oldDisk = first.machine.getDisk().takeSnapshot();
    client.insertBatch(0, "jam");
    runSeconds(1);
    site.nodes().forEach(node -> node.machine.losePower());
    first.machine.getDisk().restoreSnapshot(oldDisk);
    List.of(first.machine, spare.machine).forEach(cluster::startIfStopped);
    runSeconds(30);
    assertRefused("an empty, old or damaged disk", second, site.toSiteNodes().spares().getFirst());
    cluster.startIfStopped(second.machine);
    assertEquals(Map.of("tea", 1L, "jam", 1L), client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementOfASpareUnderItsNameReturnsOnceTheFormerMachineIsNoMember(boolean startsLate) {
    NodeEndpoint endpoint = site.toSiteNodes().spares().getFirst();
    cluster.decommission(spare.machine);
    Copy successor = cluster.replaceMachine(site, spare);
    if (startsLate) {
      assertRefused("is not running", successor, endpoint);
    }
    cluster.startIfStopped(successor.machine);
    runSeconds(1);
    replaceNode(successor, endpoint);
    second.machine.crash();
    cluster.startIfStopped(second.machine);
    runSeconds(5);
    assertTrue(site.isHealthy(), site::toString);
  }

  @Test
  void twoLostMachinesNeedRestoreSite() {
    site.nodes().forEach(node -> node.machine.losePower());
    Copy successor = cluster.replaceMachine(site, first);
    List.of(successor.machine, second.machine).forEach(cluster::startIfStopped);
    runSeconds(15);
    assertRefused("waiting for node site-000-spare", first, site.toSiteNodes().primary());
    assertRefused("restore-site", spare, null);
    assertFalse(second.getLog().isReplicating());
    restoreSite();
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site-000-spare", "other-spare"})
  void spareThatMayHoldTheOnlyLaterEpochIsNotReplaced(String replacementId) {
    SimulatedNode coordinator = cluster.getLeader().machine;
    second.machine.losePower();
    runSeconds(30);
    client.insertBatch(0, "jam");
    simulation.getNodes().forEach(SimulatedNode::losePower);
    List.of(coordinator, first.machine).forEach(machine -> machine.getDisk().wipe());
    List.of(coordinator, first.machine, second.machine).forEach(cluster::startIfStopped);
    runSeconds(30);
    NodeEndpoint replacement =
        NodeEndpoint.newBuilder()
            .setId(replacementId)
            .setUrl("https://new-host:1")
            .setNodePort(2)
            .build();
    assertRefused("may hold the only complete copy", spare, replacement);
  }

  @Test
  void backupOfEqualLengthDoesNotDisplaceTheLogOfASpare() {
    Map<SimulatedNode, SimulatedDisk.Snapshot> initialDisks = takeSnapshots(simulation.getNodes());
    client.insertBatch(0, "rye");
    SimulatedDisk.Snapshot backup = first.machine.getDisk().takeSnapshot();
    backup.files().keySet().removeIf(name -> !name.endsWith(".log"));
    // The backup's last record is now in no history, like that of a write that got 503.
    simulation.getNodes().forEach(SimulatedNode::losePower);
    initialDisks.forEach((machine, snapshot) -> machine.getDisk().restoreSnapshot(snapshot));
    simulation.getNodes().forEach(cluster::startIfStopped);
    runSeconds(30);
    client.insertBatch(0, "jam");
    runSeconds(5);
    for (Copy copy : List.of(first, second)) {
      copy.machine.losePower();
      copy.machine.getDisk().restoreSnapshot(backup);
    }
    simulation.getNodes().forEach(cluster::startIfStopped);
    runSeconds(30);
    restoreSite();
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    assertTrue(site.toString().contains("different committed histories"), site::toString);
    spare.machine.crash();
    spare.machine.getDisk().wipe();
    cluster.startIfStopped(spare.machine);
    assertEquals(Map.of("tea", 1L, "rye", 1L), client.queryCounts("0.1"));
  }

  private void restoreSite() {
    simulation.waitFor(cluster.getLeader().getMembership().restoreSite(site.id()), TIMEOUT);
  }

  private static Map<SimulatedNode, SimulatedDisk.Snapshot> takeSnapshots(
      Collection<SimulatedNode> machines) {
    Map<SimulatedNode, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
    machines.forEach(machine -> snapshots.put(machine, machine.getDisk().takeSnapshot()));
    return snapshots;
  }

  /** Afterwards the rebooted coordinator and the primary run. Both copies have old disks. */
  private void loseWriteThatOnlySharedMemoryKnows() {
    SimulatedNode coordinator = cluster.getLeader().machine;
    var oldDisks = takeSnapshots(List.of(first.machine, second.machine));
    coordinator.losePower();
    spare.machine.losePower();
    client.insertBatch(0, "jam");
    oldDisks.forEach((machine, snapshot) -> {
      machine.crash();
      machine.getDisk().restoreSnapshot(snapshot);
    });
    List.of(coordinator, first.machine).forEach(cluster::startIfStopped);
  }

  private void replaceNode(Copy node, @Nullable NodeEndpoint replacement) {
    simulation.waitFor(
        cluster.getLeader().getMembership().replaceNode(site.id(), node.id, replacement), TIMEOUT);
  }

  private void assertRefused(
      String expectedMessagePart, Copy node, @Nullable NodeEndpoint replacement) {
    String message =
        assertThrows(CompletionException.class, () -> replaceNode(node, replacement)).toString();
    assertTrue(message.contains(expectedMessagePart), message);
  }
}
