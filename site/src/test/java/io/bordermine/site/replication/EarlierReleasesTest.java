package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Disk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.StateFile;
import io.bordermine.site.replication.wire.StoredAssignment;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    StoredAssignment assignment =
        StoredAssignment.newBuilder()
            .setEpoch(lastEpoch)
            .setPrimary(site.replica.getMember().getNode())
            .setReplica(site.spare.getMember().getNode())
            .build();
    for (Node node : nodes) {
      node.machine.crash();
      Disk disk = node.disk.mount();
      disk.delete("epoch-1");
      disk.delete("epoch-2");
      if (node != site.primary) {
        new StateFile(disk, "assignment").writeContent(assignment.toByteArray());
      }
    }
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
