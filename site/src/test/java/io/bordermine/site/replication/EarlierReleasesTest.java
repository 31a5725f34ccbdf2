package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Disk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.StateFile;
import io.bordermine.site.replication.wire.StoredAssignment;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of release 0.4.0 after a failover, which start without a coordinator. */
class EarlierReleasesTest {
  private final SimulatedSite site = SimulatedSite.startWithSpare(0);
  private final List<Node> nodes = List.of(site.primary, site.replica, site.spare);
  private long lastEpoch;

  @BeforeEach
  void writeAssignmentFiles() throws IOException {
    site.coordinatorReachable = false;
    site.insertBatch("before");
    site.primary.machine.crash();
    site.waitUntilPair(site.replica, site.spare);
    site.insertBatch("after");
    lastEpoch = site.replica.getLog().getEpoch().getNumber();
    nodes.forEach(node -> node.machine.crash());
    for (Node node : nodes) {
      writeAssignment(node, lastEpoch);
    }
    site.primary.disk.mount().delete("assignment");
  }

  private void writeAssignment(Node node, long epoch) throws IOException {
    StoredAssignment assignment =
        StoredAssignment.newBuilder()
            .setEpoch(epoch)
            .setPrimary(site.replica.getMember().getNode())
            .setReplica(site.spare.getMember().getNode())
            .build();
    Disk disk = node.disk.mount();
    disk.delete("epoch-1");
    disk.delete("epoch-2");
    new StateFile(disk, "assignment").writeContent(assignment.toByteArray());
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

  /** Releases before 0.3.0 stored a restore only at the coordinators. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatARestoreGaveUpIsNotFetched(boolean generationsLackTheEpoch) throws IOException {
    SimulatedSite restored = SimulatedSite.startPair(0);
    restored.insertBatch("restored");
    site.primary.disk.restoreSnapshot(site.replica.disk.takeSnapshot());
    site.replica.disk.restoreSnapshot(restored.primary.disk.takeSnapshot());
    site.spare.disk.restoreSnapshot(restored.replica.disk.takeSnapshot());
    long restoreEpoch = lastEpoch + 1;
    for (Node node : nodes) {
      writeAssignment(node, restoreEpoch);
      long epoch = node == site.primary ? lastEpoch : restoreEpoch;
      node.disk.mount().delete("generation-1");
      node.disk.mount().delete("generation-2");
      try (var store = new LogStore(node.disk.mount(), SimulatedSite.SITE, site.logSettings)) {
        store.recoverIndex();
        store.startGeneration(
            (generationsLackTheEpoch ? 0 : epoch << Integer.SIZE) + (node == site.primary ? 9 : 1));
      }
      node.start();
    }
    site.waitUntil(site.primary.getLog()::isSpare);
    assertEquals(2, site.insertBatch("next").sequence());
    assertEquals("restored", site.primary.getLog().getIndex().getHeader(1).batchId());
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
