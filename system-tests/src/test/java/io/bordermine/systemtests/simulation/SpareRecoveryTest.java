package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.protocol.Uplink;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both copies of a site lose acknowledged writes that another node still holds. */
@Tag("slow")
class SpareRecoveryTest extends SpareSiteTest {

  private final Map<Copy, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();

  @BeforeEach
  void insertBatchesAroundSnapshots() {
    client.insertBatch(0, "tea");
    takeSnapshotsAndInsertBatches();
  }

  private void takeSnapshotsAndInsertBatches() {
    site.getCopies().forEach(copy -> oldDisks.put(copy, copy.machine.getDisk().takeSnapshot()));
    client.insertBatch(0, "jam");
    client.insertBatch(0, "jam");
    runSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesWithOldDisksFetchTheSparesRecordsBeforeTheyServe(boolean spareRestarts) {
    SimulatedNode coordinator = cluster.getLeader().machine;
    coordinator.crash();
    if (spareRestarts) {
      spare.machine.losePower();
    }
    restartCopiesWithOldDisks();
    List.of(coordinator, spare.machine).forEach(cluster::startIfStopped);
    runSeconds(1);
    assertEquals(Map.of("tea", 1L, "jam", 2L), client.queryCounts("0.1"));
    client.checkHistory();
  }

  @Test
  void spareThatReturnsLateCompletesTheCopies() {
    spare.machine.crash();
    restartCopiesWithOldDisks();
    runSeconds(30);
    cluster.startIfStopped(spare.machine);
    runSeconds(10);
    assertEquals(Map.of("tea", 1L, "jam", 2L), client.queryCounts("0.1"));
  }

  @Test
  void spareThatReturnsLateCompletesCopiesThatAlreadyServe() {
    loseWritesThatOnlyTheStoppedSpareKnows();
    assertEquals(Map.of("tea", 1L, "jam", 2L), client.queryCounts("0.1"));
    cluster.startIfStopped(spare.machine);
    runSeconds(10);
    assertEquals(Map.of("tea", 1L, "jam", 4L), client.queryCounts("0.1"));
    client.insertBatch(0, "rye");
    assertEquals(Map.of("tea", 1L, "jam", 4L, "rye", 1L), client.queryCounts("0.1"));
  }

  @Test
  void divergentSpareStopsTheSiteUntilTheLossIsAccepted() {
    loseWritesThatOnlyTheStoppedSpareKnows();
    client.insertBatch(0, "rye");
    cluster.startIfStopped(spare.machine);
    runSeconds(10);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    assertTrue(site.toString().contains("different committed histories"), site::toString);
    assertEquals(5, spare.getIngestion().getLog().getIndex().getTail().sequence());
    assertRestoreRefused("committed sequence 5");

    restartWithEmptyDisk(spare);
    runSeconds(10);
    assertFalse(site.isHealthy());
    restoreSite();
    assertEquals(Map.of("tea", 1L, "jam", 2L, "rye", 1L), client.queryCounts("0.1"));
  }

  @Test
  void restoreIsRefusedWhileAStoppedSpareHoldsALongerLog() {
    client.queryCounts("0.1");
    spare.machine.crash();
    restartCopiesWithOldDisks();
    runSeconds(30);
    assertRestoreRefused("does not run");
    cluster.startIfStopped(spare.machine);
    assertEquals(Map.of("tea", 1L, "jam", 2L), client.queryCounts("0.1"));
  }

  @Test
  void restoreIsRefusedAfterAnOutdatedReportOfTheSpare() {
    simulation.getNetwork().cutLink(spare.machine.getHost(), "coordinator-0");
    takeSnapshotsAndInsertBatches();
    client.queryCounts("0.1");
    spare.machine.crash();
    restartCopiesWithOldDisks();
    runSeconds(30);
    assertRestoreRefused("does not run");
    simulation.getNetwork().clearFaults();
    cluster.startIfStopped(spare.machine);
    assertEquals(Map.of("tea", 1L, "jam", 4L), client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreIsRefusedWhileTheSparesLogIsDamaged(boolean truncated) {
    client.queryCounts("0.1");
    spare.machine.crash();
    SimulatedDisk disk = spare.machine.getDisk();
    SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
    if (truncated) {
      snapshot.files().keySet().removeIf(name -> name.endsWith(".log"));
      disk.restoreSnapshot(snapshot);
    } else {
      disk.setFull(true);
      snapshot.files().keySet().forEach(name -> disk.setUnreadable(name, 0));
    }
    restartCopiesWithOldDisks();
    cluster.startIfStopped(spare.machine);
    runSeconds(30);
    assertRestoreRefused(truncated ? "committed sequence 3" : "has not read its log");
    assertFalse(
        simulation.runUntil(
            () ->
                site.nodes().stream()
                    .anyMatch(node -> node.getIngestion().getLog().isReplicating()),
            Duration.ofMinutes(1)));
    assertTrue(
        site.toString().contains(truncated ? "sequence 3" : "node " + spare.id), site::toString);
  }

  @Test
  void oneRestoreSufficesAfterAllDisksLostTheEpoch() {
    simulation.waitFor(
        cluster.getLeader().getMembership().replaceNode(site.id(), first.machine.getHost(), null),
        SimulatedCluster.TIMEOUT);
    client.insertBatch(0, "rye");
    simulation.getNodes().forEach(SimulatedNode::crash);
    simulation.getNodes().forEach(machine -> machine.getDisk().wipe());
    simulation.getNodes().forEach(cluster::startIfStopped);
    runSeconds(30);
    assertFalse(site.isHealthy());
    restoreSite();
    runSeconds(30);
    assertTrue(site.isHealthy(), first::toString);
  }

  @Test
  void restoredSiteNamesTheLostSpareThatItWaitsFor() {
    String lostNode = second.machine.getHost();
    simulation.waitFor(
        cluster.getLeader().getMembership().replaceNode(site.id(), lostNode, null),
        SimulatedCluster.TIMEOUT);
    runSeconds(3);
    client.queryCounts("0.1");
    SimulatedDisk.Snapshot backup = first.machine.getDisk().takeSnapshot();
    backup.files().keySet().removeIf(name -> !name.endsWith(".log"));
    simulation.getNodes().forEach(SimulatedNode::losePower);
    site.nodes().forEach(node -> node.machine.getDisk().wipe());
    first.machine.getDisk().restoreSnapshot(backup);
    simulation.getNodes().stream()
        .filter(machine -> !machine.getHost().equals(lostNode))
        .forEach(cluster::startIfStopped);
    runSeconds(30);

    assertRestoreRefused("node " + lostNode + " at " + lostNode + " does not run");
    assertTrue(first.toString().contains("waiting for node " + lostNode), first::toString);
    cluster.startIfStopped(second.machine);
    runSeconds(10);
    assertEquals(Map.of("tea", 1L, "jam", 2L), client.queryCounts("0.1"));
  }

  /** The spare's last heartbeat promises a log that it no longer has. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2000, 4000, 6000})
  void wipedSpareDoesNotDisplaceARestoredBackup(int wipeDelayMillis) {
    SimulatedDisk.Snapshot backup = second.machine.getDisk().takeSnapshot();
    backup.files().keySet().removeIf(name -> !name.endsWith(".log"));
    client.insertBatch(0, "rye");
    client.queryCounts("0.1");
    simulation.waitFor(
        cluster.getLeader().getMembership().replaceNode(site.id(), first.machine.getHost(), null),
        SimulatedCluster.TIMEOUT);
    cluster.waitUntilHealthy();
    List.of(second, spare)
        .forEach(copy -> {
          copy.machine.crash();
          simulation.getNetwork().cutLink(first.machine.getHost(), copy.machine.getHost());
        });
    second.machine.getDisk().restoreSnapshot(backup);
    cluster.startIfStopped(second.machine);
    simulation.getNetwork().cutLink(second.machine.getHost(), spare.machine.getHost());
    runSeconds(6);
    first.machine.losePower();
    restartWithEmptyDisk(spare);
    simulation.runFor(Duration.ofMillis(wipeDelayMillis));
    restartWithEmptyDisk(first);
    simulation.getNetwork().clearFaults();
    runSeconds(10);
    restoreSite();
    assertEquals(Map.of("tea", 1L, "jam", 2L), client.queryCounts("0.1"));
  }

  /** The copies serve only if their old disks, the coordinator and shared memory know no better. */
  private void loseWritesThatOnlyTheStoppedSpareKnows() {
    spare.machine.crash();
    runSeconds(15);
    simulation.getNetwork().setDropFilter(message -> message.service().equals(Uplink.SERVICE));
    takeSnapshotsAndInsertBatches();
    cluster.startIfStopped(spare.machine);
    runSeconds(3);
    spare.machine.crash();
    site.getCopies().forEach(copy -> copy.machine.losePower());
    simulation.getNetwork().setDropFilter(_ -> false);
    restartCopiesWithOldDisks();
    runSeconds(30);
  }

  private void restartCopiesWithOldDisks() {
    List.of(first, second).forEach(copy -> copy.machine.crash());
    for (Copy copy : List.of(first, second)) {
      copy.machine.getDisk().restoreSnapshot(requireNonNull(oldDisks.get(copy)));
      cluster.startIfStopped(copy.machine);
    }
  }

  private void restartWithEmptyDisk(Copy node) {
    node.machine.crash();
    node.machine.getDisk().wipe();
    cluster.startIfStopped(node.machine);
  }

  private void restoreSite() {
    simulation.waitFor(
        cluster.getLeader().getMembership().restoreSite(site.id()), SimulatedCluster.TIMEOUT);
  }

  private void assertRestoreRefused(String expectedMessagePart) {
    String message = assertThrows(CompletionException.class, this::restoreSite).toString();
    assertTrue(message.contains(expectedMessagePart), message);
  }
}
