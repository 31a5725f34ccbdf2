package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestDirectives;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The logs of a site with three nodes, whose roles change. */
class SpareTest {
  private final SimulatedSite site = SimulatedSite.startWithSpare(90);
  private final SimulatedNetwork network = site.simulation.getNetwork();
  private final Node first = site.primary;
  private final Node second = site.replica;
  private final Node third = site.spare;
  private final List<Node> nodes = List.of(first, second, third);

  @ParameterizedTest
  @CsvSource({
    "epoch-1,false",
    "epoch-2,false",
    "epoch-1 epoch-2,false",
    "epoch-1 epoch-2,true",
    "generation-1,false",
    "generation-2,false",
    "clock,false"
  })
  void damagedStateFileDoesNotCostTheOnlyCopy(String names, boolean deleted) throws IOException {
    second.machine.crash();
    site.waitUntilPair(first, third);
    if (names.equals("clock")) {
      // A node stores its first reading only after a coordinator's clock has confirmed it.
      long nowMillis = first.machine.getCurrentTimeMillis();
      nodes.forEach(node ->
          node.runOnLoop(
              log -> log.observeAnnouncement(TestDirectives.createAnnouncement(nowMillis))));
      site.runSeconds(6);
    }
    insertBatches("batch", 5);
    nodes.forEach(node -> node.machine.crash());
    site.recordEpoch(first);
    for (String name : names.split(" ", -1)) {
      if (deleted) {
        third.disk.mount().delete(name);
      } else {
        third.disk.corruptFile(name, 0);
      }
    }
    first.disk.wipe();
    nodes.forEach(Node::start);
    site.waitUntilWritable();
    assertEquals(5, site.getPrimary().getCommitted().sequence());
    site.getPrimary().assertBatchesIntact();
  }

  @Test
  void spareFollowsEitherCopyAndReclaimsExpiredBatches() throws IOException {
    insertBatches("old", 200);
    network.cutLink("replica", "spare");
    for (int batch = 0; batch < 190; batch++) {
      site.expireBatch("old-" + batch);
    }
    site.runSeconds(20);
    assertEquals(first.getCommitted(), getTail(third));
    assertTrue(third.getLog().getDiskBytes() < 1.2 * first.getLog().getDiskBytes());

    long writtenBytes = third.disk.getWrittenBytes();
    second.machine.crash();
    site.waitUntilPair(first, third);
    int epochSlotBytes = 2 * 4096;
    assertTrue(third.disk.getWrittenBytes() - writtenBytes < epochSlotBytes + 300);
    third.assertBatchesIntact();
  }

  @Test
  void spareThatHasCaughtUpSaysWhyItServesNoListing() {
    insertBatches("batch", 1);
    site.runSeconds(5);
    assertEquals("", third.getProblem());
    assertTrue(third.getLog().getState().describeUnavailability().contains("spare"));
  }

  @Test
  void formerPrimaryDropsItsUncommittedRecordAsASpare() {
    leaveUncommittedRecordOnFirst();
    insertBatches("later", 2);
    first.start();
    site.runSeconds(5);
    assertEquals(second.getCommitted(), getTail(first));
  }

  @Test
  void formerPrimaryWithDivergentLogBecomesACopyAgain() throws IOException {
    leaveUncommittedRecordOnFirst();
    assertEquals(2, site.insertBatch("b").sequence());
    first.start();
    site.waitUntil(first.getLog()::isSpare);
    second.machine.crash();
    site.waitUntilPair(third, first);
    assertEquals("b", first.getCommittedHeaders().getLast().batchId());
    first.assertBatchesIntact();
  }

  /** Refutes "a new replica may keep its whole log". */
  @Test
  void uncommittedRecordOfNewReplicaDoesNotOverwriteCorruptPrimary() throws IOException {
    leaveUncommittedRecordOnFirst();
    insertBatches("later", 4);
    SitePosition committed = second.getCommitted();
    third.machine.crash();
    second.restartWith(disk -> disk.corruptFile("000000000001.log", 60));
    first.start();
    site.endMembership(third.getMember(), first);
    site.waitUntil(first::isHealthy);
    assertEquals(committed, first.getCommitted());
    first.assertBatchesIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedHistoryIsArchivedOnlyAfterTheLossIsAccepted(boolean joinsAsReplica) {
    insertBatches("lost", 3);
    SitePosition published = first.getCommitted();
    site.sendDirective(
        site.getDirective().toBuilder().setKnownPosition(Positions.encode(published)));
    site.runSeconds(10);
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
    site.restoreSite(first, second);
    insertBatches("new", 2);
    third.start();
    if (joinsAsReplica) {
      second.machine.crash();
      site.endMembership(second.getMember(), third);
    }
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
  void restartedSpareRequiresNoCommitOfAnAbandonedHistory() {
    site.hasSharedMemory = true;
    for (int restart = 0; restart < 3; restart++) {
      nodes.forEach(node -> node.restartWith(_ -> {}));
      site.waitUntilWritable();
    }
    site.waitUntil(third.getLog()::isSpare);
    site.handOverCopy(second);
    insertBatches("lost", 4);
    // Without a logged epoch, the numbers of the next history are lower than the witnesses'.
    nodes.forEach(node -> node.machine.crash());
    site.sendDirective(TestDirectives.createSeed(site.getDirective().getNodesList()).toBuilder());
    nodes.forEach(node -> node.restartWith(SimulatedDisk::wipe));
    site.runSeconds(5);
    site.startHistory(nodes);
    site.waitUntil(third.getLog()::isSpare);

    third.restartWith(_ -> {});
    site.waitUntil(third.getLog()::isSpare);
    second.machine.crash();
    site.waitUntilPair(first, third);
    assertEquals(1, site.insertBatch("new").sequence());
  }

  @Test
  void cloneOfARunningCopyStaysOutAndSaysWhy() {
    third.original = first;
    third.restartWith(SimulatedDisk::wipe);
    site.runSeconds(20);
    site.waitUntilWritable();
    long epoch = site.getPrimary().getLog().getEpoch().getNumber();
    site.runSeconds(30);
    insertBatches("batch", 1);
    assertEquals(epoch, site.getPrimary().getLog().getEpoch().getNumber());
    assertFalse(third.getLog().isSpare());
    assertTrue(
        third.getProblem().contains("node primary at primary:0 has this node's machine id"),
        third.getProblem());
  }

  @Test
  void corruptGenerationFilesDoNotCommitTheTailOfAFormerPrimary() {
    leaveUncommittedRecordOnFirst();
    insertBatches("later", 1);
    first.disk.corruptFile("generation-1", 0);
    first.disk.corruptFile("generation-2", 0);
    first.start();
    site.runSeconds(10);
    insertBatches("last", 1);
    site.runSeconds(10);
    assertEquals(second.getCommitted(), getTail(first));
  }

  private void leaveUncommittedRecordOnFirst() {
    insertBatches("common", 1);
    network.isolateHost("primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, first.insertBatch("uncommitted"));
    first.machine.crash();
    network.clearFaults();
    site.waitUntilPair(second, third);
  }

  private void insertBatches(String prefix, int count) {
    for (int batch = 0; batch < count; batch++) {
      site.insertBatch(prefix + "-" + batch);
    }
  }

  private static SitePosition getTail(Node node) {
    return node.getLog().getIndex().getTail();
  }
}
