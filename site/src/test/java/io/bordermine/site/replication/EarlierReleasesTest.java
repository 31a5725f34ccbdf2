package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.runtime.Disk;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.format.Checksums;
import io.bordermine.site.replication.wire.StoredAssignment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of release 0.4.0 after a failover, which start without a coordinator. */
class EarlierReleasesTest {
  private final SimulatedSite site = SimulatedSite.startWithSpare(0);
  private final List<Node> nodes = List.of(site.primary, site.replica, site.spare);
  private SimulatedDisk.Snapshot oldDisk;
  private long lastEpoch;
  private SitePosition lastPosition = SitePosition.ORIGIN;

  @BeforeEach
  void writeAssignmentFiles() throws IOException {
    site.coordinatorReachable = false;
    site.insertBatch("before");
    oldDisk = site.replica.disk.takeSnapshot();
    site.primary.machine.crash();
    site.waitUntilPair(site.replica, site.spare);
    site.insertBatch("after");
    lastEpoch = site.replica.getLog().getEpoch().getNumber();
    lastPosition = site.replica.getCommitted();
    nodes.forEach(node -> node.machine.crash());
    for (Node node : nodes) {
      writeAssignment(node, createAssignment(lastEpoch));
    }
    site.primary.disk.mount().delete("assignment");
  }

  private StoredAssignment.Builder createAssignment(long epoch) {
    return StoredAssignment.newBuilder()
        .setEpoch(epoch)
        .setPrimary(site.replica.getMember().getNode())
        .setReplica(site.spare.getMember().getNode());
  }

  private void writeAssignment(Node node, StoredAssignment.Builder assignment) throws IOException {
    Disk disk = node.disk.mount();
    disk.delete("epoch-1");
    disk.delete("epoch-2");
    new StateFile(disk, "assignment").writeContent(assignment.build().toByteArray());
  }

  /** Gives the former primary both writes, and the pair a log of the next epoch with one batch. */
  private void replaceLogsOfPair(
      String batchId, StoredAssignment.Builder assignment, boolean generationsLackTheEpoch)
      throws IOException {
    site.primary.disk.restoreSnapshot(site.replica.disk.takeSnapshot());
    SimulatedSite other = SimulatedSite.startPair(0);
    other.insertBatch(batchId);
    site.replica.disk.restoreSnapshot(other.primary.disk.takeSnapshot());
    site.spare.disk.restoreSnapshot(other.replica.disk.takeSnapshot());
    writeLaterEpoch(assignment, generationsLackTheEpoch);
  }

  /** The pair has reconciled in the epoch of {@code assignment}, and the former primary has not. */
  private void writeLaterEpoch(StoredAssignment.Builder assignment, boolean generationsLackTheEpoch)
      throws IOException {
    for (Node node : nodes) {
      writeAssignment(node, assignment);
      long epoch = node == site.primary ? lastEpoch : assignment.getEpoch();
      node.disk.mount().delete("generation-1");
      node.disk.mount().delete("generation-2");
      try (var store = new LogStore(node.disk.mount(), SimulatedSite.SITE, site.logSettings)) {
        store.recoverIndex();
        store.startGeneration(
            (generationsLackTheEpoch ? 0 : epoch << Integer.SIZE) + (node == site.primary ? 9 : 1));
      }
    }
  }

  private void assertNoNodeServes() {
    assertFalse(
        site.simulation.runUntil(
            () -> nodes.stream().anyMatch(Node::isServing), SimulatedSite.TIMEOUT));
  }

  @Test
  void siteKeepsItsRolesAndNeedsNoCoordinatorUntilItHasHeardOne() throws IOException {
    for (int restart = 0; restart < 2; restart++) {
      nodes.forEach(node -> node.restartWith(_ -> {}));
      site.waitUntilWritable();
      assertEquals(3 + restart, site.insertBatch("upgraded-" + restart).sequence());
      site.waitUntil(site.primary.getLog()::isSpare);
    }
    assertTrue(site.replica.getLog().isPrimary());
    assertTrue(site.replica.getLog().getEpoch().getNumber() > lastEpoch);
    assertFalse(site.replica.disk.mount().listFiles().contains("assignment"));

    nodes.forEach(Node::sendDirective);
    site.runSeconds(1);
    nodes.forEach(node -> node.restartWith(_ -> {}));
    assertFalse(site.simulation.runUntil(site.replica::isServing, SimulatedSite.TIMEOUT));
  }

  /** C57: no coordinator speaks the protocol of an upgraded site yet. */
  @Test
  void spareReplacesALostPrimaryBeforeTheCoordinatorsAreUpgraded() {
    nodes.forEach(Node::start);
    site.waitUntilWritable();
    site.waitUntil(() -> site.primary.getLog().getRole() == SiteRole.VOTING_SPARE);
    site.replica.machine.losePower();
    site.waitUntilPair(site.spare, site.primary);
    assertEquals(3, site.insertBatch("upgraded").sequence());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatARestoreGaveUpIsNotFetched(boolean generationsLackTheEpoch) throws IOException {
    replaceLogsOfPair(
        "restored",
        createAssignment(lastEpoch + 1).setAcceptedLossEpoch(lastEpoch + 1),
        generationsLackTheEpoch);
    nodes.forEach(Node::start);
    site.waitUntil(site.primary.getLog()::isSpare);
    assertEquals(2, site.insertBatch("next").sequence());
    assertEquals("restored", site.primary.getLog().getIndex().getHeader(1).batchId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatOnlyASpareOfAnEarlierEpochHoldsIsFetched(boolean generationsLackTheEpoch)
      throws IOException {
    site.primary.disk.restoreSnapshot(site.replica.disk.takeSnapshot());
    site.replica.disk.restoreSnapshot(oldDisk);
    site.spare.disk.restoreSnapshot(oldDisk);
    writeLaterEpoch(createAssignment(lastEpoch + 1), generationsLackTheEpoch);
    nodes.forEach(Node::start);
    site.waitUntilWritable();
    assertEquals(lastPosition, site.getPrimary().getCommitted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longerLogFromBeforeLoggedRestoresAwaitsTheOperator(boolean keepsWrite) throws IOException {
    SimulatedDisk.Snapshot longerDisk = site.replica.disk.takeSnapshot();
    site.primary.disk.restoreSnapshot(longerDisk);
    site.replica.disk.restoreSnapshot(oldDisk);
    site.spare.disk.restoreSnapshot(oldDisk);
    writeLaterEpoch(createAssignment(lastEpoch + 1), false);
    SimulatedDisk.Snapshot earlierDisk = site.primary.disk.takeSnapshot();
    earlierDisk
        .files()
        .forEach((name, bytes) -> {
          if (name.endsWith(".log")) {
            ByteBuffer.wrap(bytes).putInt(4, 2).putInt(16, Checksums.computeCrc(bytes, 0, 16));
          }
        });
    site.primary.disk.restoreSnapshot(earlierDisk);
    nodes.forEach(Node::start);
    assertNoNodeServes();
    assertTrue(
        site.replica.getProblem().contains("node primary at primary:0 has writes"),
        site.replica.getProblem());

    if (keepsWrite) {
      longerDisk.files().keySet().removeIf(name -> !name.endsWith(".log"));
      site.replica.restartWith(disk -> disk.restoreSnapshot(longerDisk));
    } else {
      site.primary.restartWith(SimulatedDisk::wipe);
    }
    site.waitUntilWritable();
    assertEquals(keepsWrite, site.insertBatch("after").duplicate());
  }

  /** A restore of a release before 0.3.0 leaves the same files, so the operator decides. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherWritesOfASpareStopTheSiteUntilItsLogIsMovedAway(boolean generationsLackTheEpoch)
      throws IOException {
    replaceLogsOfPair("other", createAssignment(lastEpoch + 1), generationsLackTheEpoch);
    nodes.forEach(Node::start);
    assertNoNodeServes();
    assertEquals(lastPosition, site.primary.getLog().getIndex().getTail());
    assertTrue(
        site.replica.getProblem().contains("move the data directory"), site.replica.getProblem());

    site.primary.restartWith(SimulatedDisk::wipe);
    site.waitUntilWritable();
    assertEquals(2, site.insertBatch("next").sequence());
    assertTrue(site.insertBatch("other").duplicate());
  }

  @Test
  void logsThatLackTheRecordOfTheAssignmentDoNotServe() throws IOException {
    nodes.forEach(node -> node.disk.restoreSnapshot(oldDisk));
    writeLaterEpoch(
        createAssignment(lastEpoch + 1)
            .setMinSequence(lastPosition.sequence())
            .setMinChainHash(lastPosition.chainHash()),
        false);
    for (int restart = 0; restart < 2; restart++) {
      nodes.forEach(node -> node.restartWith(_ -> {}));
      assertNoNodeServes();
      assertTrue(site.replica.getProblem().contains("restore-site"), site.replica.getProblem());
    }

    site.restoreSite(site.replica, site.spare);
    assertEquals(2, site.insertBatch("next").sequence());
  }

  @Test
  void commitThatSharedMemoryRemembersFromAnEarlierEpochIsRequired() throws IOException {
    site.hasSharedMemory = true;
    nodes.forEach(Node::start);
    site.waitUntilWritable();
    long epoch = site.replica.getLog().getEpoch().getNumber();
    for (Node node : nodes) {
      node.machine.crash();
      node.disk.restoreSnapshot(oldDisk);
    }
    writeLaterEpoch(createAssignment(epoch + 10), false);
    nodes.forEach(Node::start);
    assertNoNodeServes();
  }

  @Test
  void replacedPrimaryDoesNotPairWithAnEmptyDiskWhileTheSpareIsOff() {
    site.replica.disk.wipe();
    site.primary.start();
    site.replica.start();
    assertFalse(site.simulation.runUntil(site.primary::isServing, SimulatedSite.TIMEOUT));
    assertTrue(site.primary.getProblem().contains("node spare"), site.primary.getProblem());
    site.spare.start();
    site.waitUntilWritable();
    assertTrue(site.insertBatch("after").duplicate());
  }
}
