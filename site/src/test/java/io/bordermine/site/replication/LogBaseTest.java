package io.bordermine.site.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.BatchLimits;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.InsertOptions.Mode;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies whose logs have dropped old records. */
class LogBaseTest {
  private static final int WINDOW_BATCHES = 10;

  private SimulatedSite site = startSite(1);
  private int batchCount;

  @Test
  void repeatIsRecognizedThroughoutTheRetention() {
    slideWindow(WINDOW_BATCHES + 25);
    assertTrue(site.insertBatch("batch-0").duplicate());
    slideWindow(25);
    assertTrue(site.getPrimary().getLog().getBaseSequence() > 0);
    site.assertRefused(ErrorCode.NOT_FOUND, site.getPrimary().getService().expireBatch("batch-0"));
  }

  /** Expected to fail; see journal/bugs/sites/w506-repeat-after-the-retention.md. */
  @Test
  void repeatIsRecognizedAfterTheRetention() {
    slideWindow(WINDOW_BATCHES + 50);
    assertTrue(site.getPrimary().getLog().getBaseSequence() > 0);
    assertFalse(
        site.insertBatch("batch-0").duplicate(),
        "W506 no longer shows: expect a duplicate, and remove its known issue");
    abort("known bug W506: the repeat is inserted again");
  }

  @Test
  void briefClockJumpDropsNothing() {
    slideWindow(WINDOW_BATCHES + 15);
    site.getPrimary().machine.setClockSkew(Duration.ofDays(3650));
    slideWindow(3);
    site.getPrimary().machine.setClockSkew(Duration.ZERO);
    slideWindow(5);
    assertEquals(0, site.getPrimary().getLog().getBaseSequence());
  }

  @ParameterizedTest
  @ValueSource(ints = {-365, 365})
  void wrongClocksOfAllNodesDropNothing(int skewDays) {
    WriteResult first = site.insertBatch("first");
    site.expireBatch("first");
    for (Node node : List.of(site.primary, site.replica, site.spare)) {
      node.machine.setClockSkew(Duration.ofDays(skewDays));
    }
    slideWindow(20);
    assertEquals(first.asDuplicate(), site.insertBatch("first"));
  }

  @Test
  void recordAgesFromItsCommit() {
    site =
        SimulatedSite.startPair(1, 0, new LogSettings(4096, 1024, 2048, Duration.ofDays(90), 10));
    site.insertBatch("first");
    site.runSeconds(5);
    site.expireBatch("first");
    site.primary.machine.advanceClocks(Duration.ofDays(90));
    slideWindow(20);
    assertEquals(2, site.primary.getLog().getBaseSequence());
  }

  @Test
  void recordsAgeAcrossRebootsButNotDuringThem() {
    slideWindow(WINDOW_BATCHES + 5);
    for (int round = 1; round <= 6; round++) {
      Node rebooted = site.spare;
      rebooted.machine.losePower();
      site.runSeconds(100);
      rebooted.start();
      site.waitUntil(rebooted.getLog()::isSpare);
      assertTrue(round > 2 || rebooted.getLog().getBaseSequence() == 0);
      slideWindow(8);
    }
    assertTrue(site.spare.getLog().getBaseSequence() > 0);
  }

  @Test
  void unexpiredBatchKeepsItsBasketsAndReplyButNoLaterRecords() throws IOException {
    WriteResult first = site.insertBatch("permanent");
    for (int round = 0; round < 4; round++) {
      slideWindow(150);
      WriteResult repeat = site.insertBatch("permanent");
      assertEquals(
          List.of(first.sequence(), first.basketCount(), true),
          List.of(repeat.sequence(), repeat.basketCount(), repeat.duplicate()));
      for (Node node : List.of(site.getPrimary(), site.getReplica())) {
        assertTrue(node.getCommittedHeaders().size() < 250);
        node.assertBatchesIntact();
      }
    }
    long basketCount = site.getPrimary().getCommitted().getBasketCount();
    assertEquals(first.basketCount(), site.expireBatch("permanent").basketCount());
    assertEquals(
        basketCount - first.basketCount(), site.getPrimary().getCommitted().getBasketCount());
    assertEquals(
        WINDOW_BATCHES,
        site.getReplica().getLog().getIndex().findLiveInserts(0, Long.MAX_VALUE).length);
  }

  /** Counts from before the relocation still include the batch under its dropped sequence. */
  @Test
  void relocationRemovesADroppedInsert() {
    site.insertBatch("permanent");
    ReplicatedLog log = site.getPrimary().getLog();
    while (log.getBaseSequence() == 0) {
      slideWindow(1);
    }
    long sequence = requireNonNull(log.getIndex().findInsert("permanent")).getSequence();
    assertEquals(
        List.of(new CommittedLog.Revision(1, sequence)), log.getOperation(sequence).revisions());
  }

  @Test
  void relocatedReceiptsKeepTheirIdentity() {
    insertReceipts("expired", Mode.ADD, "1:tea", "2:jam");
    insertReceipts("correction", Mode.REPLACE_RECEIPTS, "1:rye", "2:jam", "3:oil");
    site.waitFor(
        site.getPrimary()
            .getService()
            .expireBatch(new WriteRequest.Expiry("expired", true, Set.of())));
    insertReceipts("staged", Mode.STAGE, "4:egg");
    slideWindow(300);
    assertTrue(site.getPrimary().getLog().getBaseSequence() > 4);
    WriteResult repeat =
        insertReceipts("correction", Mode.REPLACE_RECEIPTS, "1:rye", "2:jam", "3:oil");
    assertEquals(
        List.of(2L, 2, 1, 1),
        List.of(
            repeat.sequence(),
            repeat.basketCount(),
            repeat.receipts().skippedCount(),
            repeat.receipts().getReplacedCount()));
    assertEquals(
        2,
        insertReceipts("overlap", Mode.ADD, "1:rye", "3:oil", "4:egg").receipts().skippedCount());
    assertEquals(
        1, insertReceipts("later", Mode.REPLACE_RECEIPTS, "3:ham").receipts().getReplacedCount());
  }

  @Test
  void correctedBatchIsNotRelocated() {
    insertReceipts("night", Mode.ADD, "1:tea", "2:jam");
    insertReceipts("correction", Mode.REPLACE_RECEIPTS, "1:rye");
    slideWindow(150);
    assertEquals(0, site.getPrimary().getLog().getBaseSequence());
    assertEquals(2, insertReceipts("rerun", Mode.ADD, "1:tea", "2:jam").receipts().skippedCount());
  }

  /** Expected to fail; see journal/bugs/sites/c11-growth.md. */
  @Test
  void correctedBatchKeepsNoLaterRecords() {
    insertReceipts("night", Mode.ADD, "1:tea", "2:jam");
    insertReceipts("correction", Mode.REPLACE_RECEIPTS, "1:rye");
    slideWindow(600);
    int recordCount = site.getPrimary().getCommittedHeaders().size();
    assertTrue(
        recordCount >= 250,
        "C11 no longer shows: expect a recordCount below 250, and remove its known issue");
    abort("known bug C11: the log has " + recordCount + " records");
  }

  /** A receipt is written as {@code ID:ITEM}. */
  private WriteResult insertReceipts(String batchId, Mode mode, String... receipts) {
    String body =
        String.join("\n", receipts).replaceAll("(\\d):(\\w+)", "{\"id\":$1,\"items\":[\"$2\"]}");
    EncodedBatch batch =
        EncodedBatch.of(NdjsonParser.parse(body.getBytes(UTF_8), BatchLimits.INGESTION));
    return site.waitFor(
        site.getPrimary()
            .getService()
            .insertBatch(
                batchId, LocalDate.of(2020, 1, 1), batch, new InsertOptions(mode, false, 0)));
  }

  @Test
  void oldDiskDoesNotOverwriteLaterHistory() {
    slideWindow(100);
    SimulatedDisk.Snapshot oldDisk = site.getPrimary().disk.takeSnapshot();
    site = startSite(2);
    site.runSeconds(200);
    site.insertBatch("acknowledged");
    site.getPrimary().restartWith(disk -> disk.restoreSnapshot(oldDisk));
    site.waitUntil(() ->
        Stream.of(site.primary, site.replica)
            .anyMatch(node -> node.getProblem().contains("different committed histories")));
    assertNotNull(site.replica.getLog().getIndex().findInsert("acknowledged"));
  }

  @Test
  void oldDiskFromATimeOfWrongClocksCatchesUp() {
    List<Node> nodes = List.of(site.primary, site.replica, site.spare);
    nodes.forEach(node -> node.machine.setClockSkew(Duration.ofSeconds(200)));
    slideWindow(1);
    Node restored = site.getReplica();
    SimulatedDisk.Snapshot oldDisk = restored.disk.takeSnapshot();
    nodes.forEach(node -> node.machine.setClockSkew(Duration.ZERO));
    slideWindow(100);
    assertTrue(site.getPrimary().getLog().getBaseSequence() > 1);
    restored.restartWith(disk -> disk.restoreSnapshot(oldDisk));
    site.waitUntil(
        () -> restored.getLog().getIndex().getTail().equals(site.getPrimary().getCommitted()));
    site.waitUntilWritable();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void damagedNodeCatchesUpFromTheBase(int permanentCount) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("bordermine.seeds", 30); seed++) {
      site = startSite(seed);
      batchCount = 0;
      IntStream.range(0, permanentCount).forEach(index -> site.insertBatch("permanent-" + index));
      RandomGenerator random = site.simulation.getRandom();
      List<Node> nodes = List.of(site.primary, site.replica, site.spare);
      Map<Node, List<SimulatedDisk.Snapshot>> snapshots = new HashMap<>();
      for (int round = 0; round < 20; round++) {
        slideWindow(random.nextInt(1, 30));
        SitePosition before = site.getPrimary().getCommitted();
        Node node = nodes.get(random.nextInt(nodes.size()));
        damageNode(node, snapshots.computeIfAbsent(node, _ -> new ArrayList<>()), random);
        site.runSeconds(10);
        site.waitUntilWritable();
        // A relocation may have followed, which leaves the basket count as it is.
        site.waitUntil(() ->
            permanentCount == 0
                || site.getReplica()
                    .getCommitted()
                    .equals(site.getPrimary().getLog().getIndex().getTail()));
        SitePosition expected = permanentCount == 0 ? before : site.getPrimary().getCommitted();
        assertEquals(before.getBasketCount(), expected.getBasketCount());
        assertTrue(site.getPrimary().getLog().getIndex().containsRecord(RecordId.of(before)));
        for (Node copy : List.of(site.getPrimary(), site.getReplica())) {
          assertEquals(expected, copy.getCommitted(), "seed " + seed);
          copy.assertBatchesIntact();
        }
        site.waitUntil(() ->
            nodes.stream().allMatch(other -> other.getLog().getIndex().getTail().equals(expected)));
        for (Node other : nodes) {
          assertEquals(
              Math.min(batchCount, WINDOW_BATCHES) + permanentCount,
              other.getLog().getIndex().findLiveInserts(0, Long.MAX_VALUE).length);
        }
      }
      assertTrue(site.getReplica().getLog().getBaseSequence() > 0);
    }
  }

  private void damageNode(
      Node node, List<SimulatedDisk.Snapshot> snapshots, RandomGenerator random) {
    snapshots.add(node.disk.takeSnapshot());
    node.restartWith(disk -> {
      switch (random.nextInt(4)) {
        case 0 -> disk.wipe();
        case 1 -> disk.restoreSnapshot(snapshots.get(random.nextInt(snapshots.size())));
        case 2 -> disk.corruptRandomFile();
        default ->
            snapshots
                .getLast()
                .files()
                .forEach((name, bytes) -> {
                  // This byte is part of a segment's base.
                  if (name.endsWith(".log") && bytes.length > 30 && random.nextInt(4) > 0) {
                    disk.corruptFile(name, 30);
                  }
                });
      }
      disk.scheduleFault(random.nextInt(40), node.machine::losePower);
    });
    site.runSeconds(random.nextInt(5));
    node.disk.cancelFault();
    if (!node.machine.isRunning()) {
      node.start();
    }
  }

  private static SimulatedSite startSite(long seed) {
    SimulatedSite site = new SimulatedSite(seed, 0);
    site.logSettings = new LogSettings(4096, 1024, 2048, Duration.ofSeconds(30), 10);
    site.startNodes();
    return site;
  }

  /** Inserts and expires one batch a second. */
  private void slideWindow(int count) {
    for (int end = batchCount + count; batchCount < end; batchCount++) {
      site.insertBatch("batch-" + batchCount);
      if (batchCount >= WINDOW_BATCHES) {
        site.expireBatch("batch-" + (batchCount - WINDOW_BATCHES));
      }
      site.runSeconds(1);
    }
  }
}
