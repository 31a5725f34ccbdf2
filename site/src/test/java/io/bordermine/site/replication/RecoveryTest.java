package io.bordermine.site.replication;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Old, empty and corrupt disks. */
class RecoveryTest {
  private static final String FIRST_SEGMENT = "000000000001.log";
  private static final int FIRST_HEADER_OFFSET = 60;
  private static final int FIRST_PAYLOAD_OFFSET = 150;
  private static final int PROBE_BYTES = 4096;
  private static final int EPOCH_BYTES = 2 * 4096;
  private static final int GENERATION_BYTES = 2 * 34;
  private static final int COMMIT_FILE_BYTES = 24;

  private final SimulatedSite site = SimulatedSite.startPair(0);
  private final Node primary = site.primary;
  private final Node replica = site.replica;

  /** Refutes "on recovery the primary wins". */
  @Test
  void emptyPrimaryErasesNothing() throws IOException {
    List<String> batchIds = insertBatches(40);
    primary.restartWith(SimulatedDisk::wipe);
    assertBothLogs(batchIds);
    assertTrue(site.insertBatch(batchIds.getFirst()).duplicate());
  }

  /** Refutes "the longer log wins, and the primary on a tie". */
  @Test
  void oldPrimaryDiskWithLongerLogErasesNothing() throws IOException {
    replica.machine.losePower();
    var writes = List.of(primary.insertBatch("a1"), primary.insertBatch("a2"));
    writes.forEach(write -> site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, write));
    assertEquals(2, primary.getLog().getState().loggedSequence());
    SimulatedDisk.Snapshot old = primary.disk.takeSnapshot();

    primary.restartWith(SimulatedDisk::wipe);
    site.runSeconds(1);
    replica.start();
    site.waitUntilWritable();
    site.insertBatch("b");
    replica.restartWith(_ -> {});
    primary.restartWith(disk -> disk.restoreSnapshot(old));
    assertBothLogs(List.of("b"));

    primary.restartWith(_ -> {});
    replica.restartWith(SimulatedDisk::wipe);
    assertBothLogs(List.of("b"));
  }

  @Test
  void corruptGenerationFilesCommitNoRecord() throws IOException {
    replica.machine.losePower();
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("uncommitted"));
    SimulatedDisk.Snapshot old = primary.disk.takeSnapshot();
    primary.restartWith(SimulatedDisk::wipe);
    replica.start();
    site.waitUntilWritable();
    site.insertBatch("b");
    primary.restartWith(disk -> {
      disk.restoreSnapshot(old);
      disk.corruptFile("generation-1", 0);
      disk.corruptFile("generation-2", 0);
    });
    assertBothLogs(List.of("b"));
  }

  /** Refutes "truncate to the last acknowledgement". */
  @Test
  void unacknowledgedRecordThatReplicaServedKeepsItsSequence() throws IOException {
    site.runSeconds(1);
    site.simulation.getNetwork().cutLink("replica", "primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("a"));
    assertEquals(1, replica.getCommitted().sequence());
    assertEquals(0, primary.getCommitted().sequence());

    replica.restartWith(SimulatedDisk::wipe);
    primary.restartWith(_ -> {});
    site.simulation.getNetwork().clearFaults();
    site.waitUntilWritable();
    site.insertBatch("b");
    assertBothLogs(List.of("a", "b"));
  }

  /** Refutes "no sync on recovery". */
  @Test
  void recordInPageCacheIsSyncedBeforeItsAcknowledgement() throws IOException {
    // A power loss keeps an unsynced write at random, so one round could pass by chance.
    for (int round = 1; round <= 8; round++) {
      site.insertBatch("synced-" + round);
      replica.disk.scheduleFault(1, replica.machine::crash);
      site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("cached-" + round));
      long writtenBytes = replica.disk.getWrittenBytes();
      replica.start();
      site.waitUntilWritable();
      assertTrue(site.insertBatch("cached-" + round).duplicate());
      assertEquals(
          writtenBytes + EPOCH_BYTES + GENERATION_BYTES + COMMIT_FILE_BYTES + PROBE_BYTES,
          replica.disk.getWrittenBytes());

      replica.restartWith(SimulatedDisk::losePower);
      primary.restartWith(SimulatedDisk::wipe);
      site.waitUntilWritable();
      assertEquals(2L * round, primary.getCommitted().sequence());
    }
    primary.assertBatchesIntact();
  }

  @Test
  void restartedCopyServesOnlyAfterReconciliation() {
    site.insertBatch("a");
    for (Node survivor : List.of(primary, replica)) {
      Node other = survivor == primary ? replica : primary;
      other.machine.crash();
      site.runSeconds(30);
      assertEquals(1, survivor.getCommitted().sequence());
      site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, survivor.insertBatch("b"));
      survivor.restartWith(_ -> {});
      site.runSeconds(30);
      assertFalse(survivor.isServing());
      other.start();
      site.waitUntilWritable();
    }
  }

  @Test
  void anyCorruptByteIsRepairedAtRecovery() throws IOException {
    List<String> batchIds = insertBatches(3);
    for (Node node : List.of(primary, replica)) {
      SimulatedDisk.Snapshot intact = node.disk.takeSnapshot();
      for (int offset = 0;
          offset < requireNonNull(intact.files().get(FIRST_SEGMENT)).length;
          offset++) {
        node.machine.crash();
        node.disk.restoreSnapshot(intact);
        node.disk.corruptFile(FIRST_SEGMENT, offset);
        node.start();
        assertBothLogs(batchIds);
      }
    }
  }

  @Test
  void copiesWithDifferentCorruptRecordsRepairEachOther() throws IOException {
    List<String> batchIds = insertBatches(60);
    primary.restartWith(disk -> {
      disk.corruptFile(FIRST_SEGMENT, FIRST_HEADER_OFFSET);
      disk.corruptFile("000000000003.log", FIRST_PAYLOAD_OFFSET);
    });
    replica.restartWith(disk -> {
      disk.corruptFile("000000000002.log", FIRST_HEADER_OFFSET);
      disk.corruptFile("000000000004.log", FIRST_PAYLOAD_OFFSET);
    });
    assertBothLogs(batchIds);
  }

  @Test
  void recordWithoutPayloadNeverSupersedesAnIntactOne() throws IOException {
    List<String> batchIds = insertBatches(2);
    primary.disk.corruptFile(FIRST_SEGMENT, (int) primary.getLog().getDiskBytes() - 1);
    replica.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, FIRST_HEADER_OFFSET));
    assertBothLogs(batchIds);
  }

  @Test
  void lastRecordThatIsCorruptOnBothCopiesKeepsItsSequence() {
    insertBatches(2);
    int lastOffset = (int) primary.getLog().getDiskBytes() - 1;
    for (Node node : List.of(primary, replica)) {
      node.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, lastOffset));
    }
    site.runSeconds(10);
    assertEquals(3, site.insertBatch("next").sequence());
    assertThrows(IOException.class, () -> primary.getLog().readBatch(2));
  }

  @Test
  void lastRecordThatIsCorruptAfterAnImmediatePowerLossKeepsItsSequence() {
    // A power loss keeps a random part of the unsynced writes.
    for (int round = 0; round < 30; round++) {
      assertEquals(2L * round + 1, site.insertBatch("first-" + round).sequence());
      site.insertBatch("last-" + round);
      List<Node> nodes = List.of(primary, replica);
      nodes.forEach(node -> node.machine.losePower());
      nodes.forEach(node -> corruptLastByte(node.disk));
      if (round % 3 < nodes.size()) {
        nodes.get(round % 3).disk.wipe();
      }
      nodes.forEach(Node::start);
      site.runSeconds(10);
    }
  }

  @Test
  void corruptLastRecordWithoutAnyCommitFileStopsTheSite() {
    insertBatches(2);
    List<Node> nodes = List.of(primary, replica);
    nodes.forEach(node -> node.machine.losePower());
    nodes.forEach(node -> corruptTailAndDeleteCommitFile(node.disk));
    List<SimulatedDisk.Snapshot> damaged =
        nodes.stream().map(node -> node.disk.takeSnapshot()).toList();
    for (List<Node> emptyNodes : List.of(List.<Node>of(), List.of(primary), List.of(replica))) {
      primary.disk.restoreSnapshot(damaged.getFirst());
      replica.disk.restoreSnapshot(damaged.getLast());
      emptyNodes.forEach(node -> node.disk.wipe());
      for (int restart = 0; restart < 2; restart++) {
        nodes.forEach(Node::start);
        site.waitUntil(() -> primary.getProblem().contains("sequence 2 may have been committed"));
        site.runSeconds(10);
        assertFalse(primary.isServing() || replica.isServing());
        nodes.forEach(node -> node.machine.losePower());
      }
    }
  }

  @Test
  void corruptLastRecordWithoutItsCommitFileIsRepairedFromTheOtherCopy() throws IOException {
    List<String> batchIds = insertBatches(2);
    for (Node node : List.of(primary, replica)) {
      List.of(primary, replica).forEach(copy -> copy.machine.losePower());
      corruptTailAndDeleteCommitFile(node.disk);
      List.of(primary, replica).forEach(Node::start);
      assertBothLogs(batchIds);
    }
  }

  @Test
  void tornRecordWithoutACommitFileIsDroppedBesideACurrentCopy() {
    insertBatches(1);
    SimulatedDisk.Snapshot beforeWrite = replica.disk.takeSnapshot();
    site.insertBatch("torn");
    List.of(primary, replica).forEach(node -> node.machine.losePower());
    corruptTailAndDeleteCommitFile(primary.disk);
    replica.disk.restoreSnapshot(beforeWrite);
    List.of(primary, replica).forEach(Node::start);
    site.waitUntilWritable();
    assertEquals(2, site.insertBatch("next").sequence());
  }

  private static void corruptTailAndDeleteCommitFile(SimulatedDisk disk) {
    Map<String, byte[]> files = new HashMap<>(disk.takeSnapshot().files());
    files.remove("committed");
    disk.restoreSnapshot(new SimulatedDisk.Snapshot(files));
    corruptLastByte(disk);
  }

  private static void corruptLastByte(SimulatedDisk disk) {
    Map.Entry<String, byte[]> segment =
        disk.takeSnapshot().files().entrySet().stream()
            .filter(file -> file.getKey().endsWith(".log"))
            .max(Map.Entry.comparingByKey())
            .orElseThrow();
    disk.corruptFile(segment.getKey(), segment.getValue().length - 1);
  }

  @Test
  void lastRecordThatBothCopiesLostStopsTheSite() {
    insertBatches(1);
    site.runSeconds(5);
    primary.machine.losePower();
    primary.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, FIRST_HEADER_OFFSET));
    replica.restartWith(SimulatedDisk::wipe);
    site.waitUntil(() -> primary.getProblem().contains("neither copy is intact beyond sequence 0"));
  }

  @Test
  void corruptBatchWithoutBasketsInTheWindowIsNotRead() throws IOException {
    var options = new InsertOptions(InsertOptions.Mode.STAGE, false, 0);
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch("a"));
    site.waitFor(primary.getService().insertBatch("a", null, batch, options));
    primary.disk.corruptFile(FIRST_SEGMENT, (int) primary.getLog().getDiskBytes() - 1);
    assertEquals(0, requireNonNull(primary.getLog().readBatch(1)).getBasketCount());
  }

  @Test
  void corruptBatchOfAReplacedDateCountsAsReclaimed() throws IOException {
    insertBatches(2);
    for (Node node : List.of(primary, replica)) {
      node.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET));
    }
    site.runSeconds(10);
    var options = new InsertOptions(InsertOptions.Mode.REPLACE_DATES, false, 0);
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch("reloaded"));
    site.waitFor(primary.getService().insertBatch("reloaded", null, batch, options));
    assertNull(primary.getLog().readBatch(1));
    assertNull(replica.getLog().readBatchDifference(1, CommittedLog.createBatchKey(1, 1)));
  }

  @Test
  void unreadableSectorIsRepaired() throws IOException {
    List<String> batchIds = insertBatches(30);
    for (Node node : List.of(primary, replica)) {
      node.restartWith(disk -> {
        disk.setUnreadable(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET);
        disk.setUnreadable("generation-1", 0);
      });
      assertBothLogs(batchIds);
      node.disk.setUnreadable("000000000002.log", FIRST_PAYLOAD_OFFSET);
      site.simulation.runFor(LogMaintenance.SCRUB_INTERVAL.multipliedBy(12));
      assertBothLogs(batchIds);
    }
  }

  @Test
  void passingReadErrorOnBothCopiesLosesNothing() throws IOException {
    List<String> batchIds = insertBatches(30);
    for (Node node : List.of(primary, replica)) {
      node.disk.setUnreadable(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET);
    }
    site.simulation.runFor(LogMaintenance.SCRUB_INTERVAL.multipliedBy(12));
    primary.disk.clearReadErrors();
    site.simulation.runFor(LogMaintenance.SCRUB_INTERVAL);
    assertBothLogs(batchIds);
  }

  @Test
  void passingReadErrorAtRecoveryDropsNoRecord() throws IOException {
    List<String> batchIds = insertBatches(1);
    for (Node node : List.of(primary, replica)) {
      node.restartWith(disk -> disk.setUnreadable(FIRST_SEGMENT, FIRST_HEADER_OFFSET));
    }
    site.runSeconds(30);
    assertFalse(primary.isServing() || replica.isServing());
    primary.restartWith(SimulatedDisk::clearReadErrors);
    assertBothLogs(batchIds);
  }

  @Test
  void tornFrameThatCorruptionExposesIsSupersededAgain() throws IOException {
    site.runSeconds(1);
    byte[] commitBytes = requireNonNull(replica.disk.takeSnapshot().files().get("committed"));
    site.simulation.getNetwork().cutLink("replica", "primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("torn"));
    replica.restartWith(disk -> {
      // A write that is torn has not reached the file of the committed record.
      var files = new HashMap<>(disk.takeSnapshot().files());
      files.put("committed", commitBytes);
      disk.restoreSnapshot(new SimulatedDisk.Snapshot(files));
      disk.corruptFile(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET);
    });
    primary.restartWith(SimulatedDisk::wipe);
    site.simulation.getNetwork().clearFaults();
    site.waitUntilWritable();
    List<String> batchIds = insertBatches(3);
    replica.restartWith(disk -> disk.corruptFile("000000000002.log", FIRST_HEADER_OFFSET));
    assertBothLogs(batchIds);
  }

  @Test
  void frameWithoutPayloadSupersedesFrameWithCorruptPayload() throws IOException {
    site.insertBatch("a");
    site.expireBatch("a");
    replica.restartWith(SimulatedDisk::wipe);
    for (Node node : List.of(primary, replica)) {
      site.waitUntilWritable();
      node.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET));
    }
    site.waitUntilWritable();
    primary.restartWith(SimulatedDisk::wipe);
    replica.restartWith(_ -> {});
    assertBothLogs(List.of("a", "a"));
  }

  @Test
  void committedRecordSupersedesUnsyncedRecordOfReplicaSnapshot() throws IOException {
    SimulatedDisk.Snapshot cached = loseUnsyncedRecord("unsynced");
    site.insertBatch("a");
    replica.restartWith(disk -> disk.restoreSnapshot(cached));
    assertBothLogs(List.of("a"));
  }

  /** Refutes "the replica wins unless the primary's commit marker contradicts it". */
  @Test
  void replicaSnapshotErasesNothingAboveTheCommitMarkerOfRestartedPrimary() throws IOException {
    site.insertBatch("a");
    SimulatedDisk.Snapshot cached = loseUnsyncedRecord("unsynced");
    site.insertBatch("b");
    restartBothWithReplicaSnapshot(cached);
    assertBothLogs(List.of("a", "b"));
  }

  @Test
  void generationDoesNotRepeatAfterEachCopyIsWipedInTurn() throws IOException {
    for (int restart = 0; restart < 10; restart++) {
      primary.restartWith(_ -> {});
      site.waitUntilWritable();
    }
    SimulatedDisk.Snapshot cached = loseUnsyncedRecord("unsynced");
    for (Node node : List.of(replica, primary)) {
      node.restartWith(SimulatedDisk::wipe);
      site.waitUntilWritable();
    }
    site.insertBatch("a");
    restartBothWithReplicaSnapshot(cached);
    assertBothLogs(List.of("a"));
  }

  /** Refutes "the record that was written later wins". */
  @Test
  void lostRecordThatReturnsSupersedesALaterLostRecord() throws IOException {
    SimulatedDisk.Snapshot earlier = loseUnsyncedRecord("earlier");
    SimulatedDisk.Snapshot later = loseUnsyncedRecord("later");
    restartBothWithReplicaSnapshot(earlier);
    site.waitUntilWritable();
    assertTrue(site.insertBatch("earlier").duplicate());
    restartBothWithReplicaSnapshot(later);
    assertBothLogs(List.of("earlier"));
  }

  /** Refutes "the generation needs no commit marker": both copies have the same one here. */
  @Test
  void intactFrameThatCorruptionExposesIsSupersededAgain() throws IOException {
    SimulatedDisk.Snapshot cached = loseUnsyncedRecord("unsynced");
    site.insertBatch("a");
    replica.restartWith(disk -> disk.restoreSnapshot(cached));
    site.waitUntilWritable();
    primary.restartWith(_ -> {});
    replica.restartWith(disk -> disk.corruptFile("000000000002.log", FIRST_HEADER_OFFSET));
    assertBothLogs(List.of("a"));
  }

  private void restartBothWithReplicaSnapshot(SimulatedDisk.Snapshot snapshot) {
    primary.restartWith(_ -> {});
    replica.restartWith(disk -> disk.restoreSnapshot(snapshot));
  }

  /** Returns a snapshot of the replica with a record that both copies have since lost. */
  private SimulatedDisk.Snapshot loseUnsyncedRecord(String batchId) {
    site.runSeconds(1);
    SimulatedDisk.Snapshot durable = replica.disk.takeSnapshot();
    // The first append also creates the segment.
    int operationsBeforeSync = durable.files().containsKey(FIRST_SEGMENT) ? 1 : 2;
    replica.disk.scheduleFault(operationsBeforeSync, replica.machine::crash);
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch(batchId));
    SimulatedDisk.Snapshot cached = replica.disk.takeSnapshot();
    primary.restartWith(SimulatedDisk::wipe);
    replica.restartWith(disk -> disk.restoreSnapshot(durable));
    site.waitUntilWritable();
    return cached;
  }

  @Test
  void recordThatBothCopiesLostStopsTheSite() {
    insertBatches(10);
    primary.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, FIRST_HEADER_OFFSET));
    replica.restartWith(SimulatedDisk::wipe);
    site.runSeconds(30);
    assertFalse(primary.isServing() || replica.isServing());
    site.waitUntil(() -> primary.getProblem().contains("neither copy is intact beyond sequence 0"));
  }

  @Test
  void corruptionFoundByReadIsRepaired() throws IOException {
    List<String> batchIds = insertBatches(3);
    for (Node node : List.of(primary, replica)) {
      node.disk.corruptFile(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET);
      assertThrows(IOException.class, () -> node.getLog().readBatch(1));
      site.waitUntil(() -> node.getProblem().contains("corrupt"));
      assertBothLogs(batchIds);
    }
  }

  @Test
  void scrubRepairsCorruptionBeforeTheOtherDiskFails() throws IOException {
    List<String> batchIds = insertBatches(30);
    replica.disk.corruptFile(FIRST_SEGMENT, FIRST_HEADER_OFFSET);
    site.simulation.runFor(LogMaintenance.SCRUB_INTERVAL.plusSeconds(10));
    primary.restartWith(SimulatedDisk::wipe);
    replica.restartWith(_ -> {});
    assertBothLogs(batchIds);
  }

  @Test
  void batchThatIsCorruptOnBothCopiesFailsReadsUntilItExpires() throws IOException {
    List<String> batchIds = insertBatches(3);
    for (Node node : List.of(primary, replica)) {
      node.restartWith(disk -> disk.corruptFile(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET));
    }
    site.runSeconds(10);
    assertThrows(IOException.class, () -> primary.getLog().readBatch(1));
    site.expireBatch(batchIds.getFirst());
    site.waitUntilWritable();
    replica.assertBatchesIntact();
  }

  @Test
  void corruptUncommittedRecordIsNeverAcknowledged() throws IOException {
    replica.machine.losePower();
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("a"));
    primary.disk.corruptFile(FIRST_SEGMENT, FIRST_PAYLOAD_OFFSET);
    replica.start();
    site.waitUntilWritable();
    assertFalse(site.insertBatch("a").duplicate());
    assertBothLogs(List.of("a"));
  }

  /** A longer history shows that the running copy lacks an acknowledged write, so it stops too. */
  @ParameterizedTest
  @CsvSource({"5, 1, false", "5, 5, true", "1, 5, true"})
  void divergentCommittedHistoriesOverwriteNothing(
      int earlierCount, int currentCount, boolean primaryServes) {
    insertBatches(earlierCount);
    SitePosition earlier = replica.getCommitted();
    SimulatedDisk.Snapshot earlierHistory = replica.disk.takeSnapshot();
    primary.restartWith(SimulatedDisk::wipe);
    replica.restartWith(SimulatedDisk::wipe);
    site.waitUntilWritable();
    IntStream.range(0, currentCount).forEach(index -> site.insertBatch("new-" + index));
    SitePosition current = primary.getCommitted();
    replica.restartWith(disk -> disk.restoreSnapshot(earlierHistory));
    site.waitUntil(() -> primary.getProblem().contains("different committed histories"));
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("refused"));
    assertFalse(site.simulation.runUntil(replica::isServing, SimulatedSite.TIMEOUT));
    assertEquals(primaryServes ? current : null, primary.getLog().getState().committed());
    assertEquals(current, primary.getLog().getIndex().getTail());
    assertEquals(earlier, replica.getLog().getIndex().getTail());
  }

  @Test
  void siteThatLacksItsPublishedPositionStopsUntilItIsRestored() {
    site.insertBatch("a");
    SitePosition published = primary.getCommitted();
    primary.restartWith(SimulatedDisk::wipe);
    replica.restartWith(SimulatedDisk::wipe);
    site.waitUntilWritable();
    assertFalse(replica.getLog().confirmPosition(published, false));
    assertTrue(replica.isServing());

    assertFalse(replica.getLog().confirmPosition(published, true));
    site.runSeconds(10);
    assertFalse(replica.isServing());
    assertTrue(primary.getProblem().contains("lacks published sequence 1"));
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("b"));

    site.restoreSite(primary, replica);
    assertEquals(1, site.insertBatch("b").sequence());
  }

  @Test
  void diskUsageStaysLevelAndEmptyCopiesCatchUpAfterReclamation() throws IOException {
    int windowSize = 50;
    int batchCount = 1000;
    long insertedBytes = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      long sequence = site.insertBatch("batch-" + batch).sequence();
      insertedBytes += primary.getLog().getIndex().getHeader(sequence).summary().payloadSize();
      if (batch >= windowSize) {
        site.expireBatch("batch-" + (batch - windowSize));
      }
    }
    site.runSeconds(10);
    List<RecordHeader> headers = primary.getCommittedHeaders();
    for (Node node : List.of(primary, replica)) {
      long fileBytes =
          node.disk.takeSnapshot().files().entrySet().stream()
              .filter(file -> file.getKey().endsWith(".log"))
              .mapToLong(file -> file.getValue().length)
              .sum();
      assertEquals(fileBytes, node.getLog().getDiskBytes());
      // An insert of a till has 7 bytes of tagged fields.
      long frameHeaderBytes = 116L * headers.size() + 7L * batchCount;
      assertTrue(fileBytes - frameHeaderBytes < insertedBytes / 8, "disk usage is " + fileBytes);

      node.restartWith(SimulatedDisk::wipe);
      assertBothLogs(headers.stream().map(RecordHeader::batchId).toList());
      assertNull(node.getLog().readBatch(1));
      assertNotNull(node.getLog().readBatch(headers.getLast().insertSequence()));
    }
    assertEquals(
        new WriteResult(1, headers.getFirst().summary().basketCount(), true),
        site.insertBatch("batch-0"));
  }

  private List<String> insertBatches(int count) {
    List<String> batchIds = IntStream.range(0, count).mapToObj(i -> "batch-" + i).toList();
    batchIds.forEach(site::insertBatch);
    return batchIds;
  }

  private void assertBothLogs(List<String> expectedBatchIds) throws IOException {
    site.waitUntilWritable();
    assertEquals(
        expectedBatchIds,
        primary.getCommittedHeaders().stream().map(RecordHeader::batchId).toList());
    assertEquals(primary.getCommitted(), replica.getCommitted());
    primary.assertBatchesIntact();
    replica.assertBatchesIntact();
  }
}
