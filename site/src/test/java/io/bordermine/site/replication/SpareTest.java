package io.bordermine.site.replication;

import static io.bordermine.site.SimulatedSite.createAssignment;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of three nodes: following, changes of roles, and restarts without a coordinator. */
class SpareTest {
  private final SimulatedSite site = new SimulatedSite(1, 90);
  private final SimulatedNetwork network = site.simulation.getNetwork();
  private final Node first = site.primary;
  private final Node second = site.replica;
  private final Node third = site.spare;
  private final List<Node> nodes = List.of(first, second, third);

  @BeforeEach
  void startNodes() {
    nodes.forEach(Node::start);
    sendAssignment(createAssignment(0, first, second));
    site.waitUntilWritable();
  }

  @ParameterizedTest
  @CsvSource({
    "assignment,false",
    "assignment,true",
    "generation-1,false",
    "generation-2,false",
    "clock,false"
  })
  void damagedStateFileDoesNotCostTheOnlyCopy(String name, boolean deleted) throws IOException {
    if (name.equals("clock")) {
      // A node stores its first reading only after a coordinator's clock has confirmed it.
      long nowMillis = first.machine.getCurrentTimeMillis();
      nodes.forEach(node -> node.runOnLoop(log -> log.observeCoordinatorTime(nowMillis)));
    }
    sendAssignment(createAssignment(1, first, third));
    insertBatches(first, "batch", 5);
    nodes.forEach(node -> node.machine.crash());
    if (deleted) {
      third.disk.mount().delete(name);
    } else {
      third.disk.corruptFile(name, 0);
    }
    third.start();
    first.restartWith(SimulatedDisk::wipe);
    site.waitUntil(first::isHealthy);
    assertEquals(5, first.getCommitted().sequence());
    first.assertBatchesIntact();
  }

  @Test
  void spareFollowsEitherCopyAndReclaimsExpiredBatches() throws IOException {
    insertBatches(first, "old", 200);
    network.cutLink("replica", "spare");
    for (int batch = 0; batch < 190; batch++) {
      site.expireBatch("old-" + batch);
    }
    site.runSeconds(20);
    assertEquals(first.getCommitted(), getTail(third));
    assertTrue(third.getLog().getDiskBytes() < 1.2 * first.getLog().getDiskBytes());

    long writtenBytes = third.disk.getWrittenBytes();
    sendAssignment(createAssignment(1, first, third));
    assertTrue(third.disk.getWrittenBytes() - writtenBytes < 300);
    third.assertBatchesIntact();
  }

  @Test
  void spareThatHasCaughtUpSaysWhyItServesNoListing() {
    insertBatches(first, "batch", 1);
    site.runSeconds(5);
    assertEquals("", third.getProblem());
    assertTrue(third.getLog().getState().describeUnavailability().contains("spare"));
  }

  @Test
  void formerPrimaryDropsItsUncommittedRecordAsASpare() {
    leaveUncommittedRecordOnFirst();
    sendAssignment(createAssignment(1, second, third));
    insertBatches(second, "later", 2);
    first.start();
    site.runSeconds(5);
    assertEquals(second.getCommitted(), getTail(first));
  }

  /** Refutes "a new replica may keep its whole log". */
  @Test
  void uncommittedRecordOfNewReplicaDoesNotOverwriteCorruptPrimary() throws IOException {
    leaveUncommittedRecordOnFirst();
    sendAssignment(createAssignment(1, second, third));
    insertBatches(second, "later", 4);
    SitePosition committed = second.getCommitted();
    sendAssignment(
        createAssignment(2, second, first).toBuilder()
            .setMinSequence(committed.sequence())
            .setMinChainHash(committed.chainHash())
            .build());
    second.restartWith(disk -> disk.corruptFile("000000000001.log", 60));
    first.start();
    site.waitUntil(first::isHealthy);
    assertEquals(committed, first.getCommitted());
    first.assertBatchesIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedHistoryIsArchivedOnlyAfterTheLossIsAccepted(boolean joinsAsReplica) {
    insertBatches(first, "lost", 3);
    SitePosition published = first.getCommitted();
    sendAssignment(
        createAssignment(0, first, second).toBuilder()
            .setPublished(Positions.encode(published))
            .build());
    long logBytes = third.getLog().getDiskBytes();
    // The copies would fetch the log of a spare that they reach.
    network.isolateHost("spare");
    first.restartWith(SimulatedDisk::wipe);
    second.restartWith(SimulatedDisk::wipe);
    assertFalse(site.simulation.runUntil(first.getLog()::isReplicating, SimulatedSite.TIMEOUT));
    site.waitUntil(() -> first.getProblem().contains("restore-site"));
    assertEquals(published, getTail(third));

    third.machine.crash();
    network.clearFaults();
    sendAssignment(createAssignment(1, first, second).toBuilder().setAcceptedLossEpoch(1).build());
    insertBatches(first, "new", 2);
    sendAssignment(
        createAssignment(2, first, joinsAsReplica ? third : second).toBuilder()
            .setAcceptedLossEpoch(1)
            .build());
    third.start();
    site.runSeconds(10);
    assertEquals(first.getCommitted(), getTail(third));
    assertEquals(
        logBytes,
        third.disk.takeSnapshot().files().entrySet().stream()
            .filter(file -> file.getKey().startsWith("archive-1-"))
            .mapToLong(file -> file.getValue().length)
            .sum());
  }

  @Test
  void copyRestartsWithoutACoordinatorWhileItsPeerRuns() {
    sendAssignment(createAssignment(1, first, third));
    site.startAssignment = null;
    for (Node node : List.of(first, third)) {
      node.restartWith(_ -> {});
      site.runSeconds(5);
      site.insertBatch("restarted-" + node.machine.getHost());
      node.restartWith(SimulatedDisk::wipe);
      site.runSeconds(5);
      site.insertBatch("wiped-" + node.machine.getHost());
    }
    assertEquals(4, third.getCommitted().sequence());
  }

  /** Refutes "a peer that never stopped can confirm the epoch". */
  @Test
  void replacedCopyDoesNotConfirmTheEpochOfAnOldDisk() {
    SimulatedDisk.Snapshot old = second.disk.takeSnapshot();
    site.startAssignment = null;
    List.of(second, third).forEach(node -> node.sendAssignment(createAssignment(1, second, third)));
    site.runSeconds(5);
    insertBatches(second, "acknowledged", 1);
    third.machine.pause();
    second.restartWith(disk -> disk.restoreSnapshot(old));
    assertFalse(site.simulation.runUntil(second::isServing, SimulatedSite.TIMEOUT));
    assertTrue(second.getProblem().contains("[spare] do not answer"), second.getProblem());
    third.machine.resume();
    site.waitUntil(second::isHealthy);
    assertEquals(1, second.getCommitted().sequence());
  }

  /** Both disks may come from a backup, and only a coordinator knows the published position. */
  @Test
  void copiesThatBothRestartWaitForACoordinator() {
    site.startAssignment = null;
    first.restartWith(_ -> {});
    second.restartWith(_ -> {});
    assertFalse(site.simulation.runUntil(first::isServing, SimulatedSite.TIMEOUT));
    assertTrue(first.getProblem().contains("restore the uplink"), first.getProblem());
  }

  @Test
  void corruptGenerationFilesDoNotCommitTheTailOfAFormerPrimary() {
    leaveUncommittedRecordOnFirst();
    sendAssignment(createAssignment(1, second, third));
    insertBatches(second, "later", 1);
    first.disk.corruptFile("generation-1", 0);
    first.disk.corruptFile("generation-2", 0);
    first.start();
    site.runSeconds(10);
    insertBatches(second, "last", 1);
    site.runSeconds(10);
    assertEquals(second.getCommitted(), getTail(first));
  }

  private void leaveUncommittedRecordOnFirst() {
    insertBatches(first, "common", 1);
    network.isolateHost("primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, first.insertBatch("uncommitted"));
    first.machine.crash();
    network.clearFaults();
  }

  private void sendAssignment(SiteAssignment assignment) {
    site.startAssignment = assignment;
    nodes.forEach(node -> node.sendAssignment(assignment));
    site.runSeconds(10);
  }

  private void insertBatches(Node primary, String prefix, int count) {
    for (int batch = 0; batch < count; batch++) {
      site.waitFor(primary.insertBatch(prefix + "-" + batch));
    }
  }

  private static SitePosition getTail(Node node) {
    return node.getLog().getIndex().getTail();
  }
}
