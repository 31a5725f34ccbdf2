package io.bordermine.site.window;

import static io.bordermine.site.window.WindowedSite.listRetainedDays;
import static io.bordermine.site.window.WindowedSite.readWindow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Dating;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.Load;
import io.bordermine.site.partitions.PartitionExpiry;
import io.bordermine.site.partitions.RetentionPlan;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.partitions.WriteResult.Retained;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site with a window of 3 days, whose administrator confirms a wrong jump of 20 days. */
class RetentionTest {
  private static final int WINDOW_DAYS = 3;
  private static final int JUMP_DAYS = 20;

  private final SimulatedSite site = SimulatedSite.startPair(WINDOW_DAYS);
  private final WindowedSite window = new WindowedSite(site);
  private int batchCount;

  @BeforeEach
  void startClocks() {
    window.runChecks();
  }

  @Test
  void reinsertionRestoresDatesIdsAndCorrectionsOnce() {
    insertReceipt(-1, "1", "milk");
    insertReceipt(0, "1", "tea");
    insertReceipt(0, "2", "jam");
    site.waitFor(window.sendReceipt("correction", 0, "1", "rye", true));
    site.waitFor(window.sendReceipt("void", 0, "2", "", true));
    expireEarly();
    assertTrue(site.primary.getProblem().contains("2 expired baskets"), site.primary.getProblem());

    assertEquals(new RetentionPlan.Result(5, 2), window.reinsertAll());
    assertEquals("", site.primary.getProblem());
    assertEquals(new RetentionPlan.Result(0, 0), window.reinsertAll());
    assertEquals(0, insertReceipt(0, "1", "tea").basketCount());
    assertEquals(0, insertReceipt(0, "2", "jam").basketCount());
    assertEquals(0, insertReceipt(-1, "1", "milk").basketCount());
    assertTrue(site.waitFor(window.sendReceipt("correction", 0, "1", "rye", true)).duplicate());
    assertWindow("milk", "rye");
    window.runDays(WINDOW_DAYS);
    assertWindow("rye");
  }

  @Test
  void concurrentReinsertionsCountOnce() {
    IntStream.range(0, 2500).forEach(id -> insertReceipt(0, "r" + id, "milk"));
    expireEarly();
    var first = site.primary.getService().reinsertRetained(DayRange.ALL);
    assertEquals(2500, window.reinsertAll().basketCount() + site.waitFor(first).basketCount());
    assertEquals(2500, readWindow(site.primary).size());
  }

  @Test
  void writeReinsertsItsDateBeforeItIsDecided() {
    insertReceipt(-1, "1", "milk");
    insertReceipt(0, "1", "tea");
    insertReceipt(0, "2", "jam");
    expireEarly();
    assertEquals(0, insertReceipt(0, "1", "tea").basketCount());
    assertWindow("jam", "tea");
    site.waitFor(window.sendReceipt("correction", -1, "1", "rye", true));
    assertEquals(new RetentionPlan.Result(0, 0), window.reinsertAll());
    assertWindow("jam", "rye", "tea");
  }

  @Test
  void replacementWithARetainedPartIsRefused() {
    insertReceipt(-1, "1", "milk");
    site.waitFor(
        window.sendBatch(
            "new.1", -1, "[\"tea\"]", new InsertOptions(InsertOptions.Mode.STAGE, false, 0)));
    expireEarly();
    var commit = new InsertOptions(InsertOptions.Mode.REPLACE_DATES, false, 1);
    site.assertRefused(ErrorCode.BATCH_CONFLICT, window.sendBatch("new", 0, "[\"jam\"]", commit));
    window.reinsertAll();
    assertWindow("milk");
    site.waitFor(window.sendBatch("new", 0, "[\"jam\"]", commit));
    assertWindow("jam", "tea");
  }

  @Test
  void loadsWaitForTheReinsertionAndThenFindTheirKeys() {
    Load create = Load.of(Load.Operation.CREATE, IdFields.UNSTATED, null);
    Load append =
        new Load(
            Load.Operation.APPEND,
            IdFields.UNSTATED,
            "file",
            "",
            true,
            Dating.DATING_UNSTATED,
            null,
            false,
            null,
            false);
    Load upsert = Load.of(Load.Operation.UPSERT, IdFields.SCALAR, null);
    site.waitFor(sendLoad(create, -2, "[\"milk\"]"));
    site.waitFor(sendLoad(append, -1, "[\"tea\"]"));
    site.waitFor(sendLoad(upsert, 0, "{\"id\":1,\"items\":[]}"));
    expireEarly();
    // The source is a key of the whole site, so another date would repeat it too.
    site.assertRefused(ErrorCode.BATCH_CONFLICT, sendLoad(append, 1, "[\"tea\"]"));
    site.assertRefused(ErrorCode.BATCH_CONFLICT, sendLoad(create, -2, "[\"milk\"]"));
    assertWindow();

    window.reinsertAll();
    assertTrue(site.waitFor(sendLoad(create, -2, "[\"milk\"]")).duplicate());
    assertTrue(site.waitFor(sendLoad(append, -1, "[\"tea\"]")).duplicate());
    site.assertRefused(ErrorCode.BATCH_CONFLICT, sendLoad(create, -2, "[\"jam\"]"));
    assertEquals(1, insertReceipt(0, "1", "rye").voidedCount());
    assertWindow("milk", "tea");
  }

  @Test
  void oneClockThatIsSetBackNeitherRefusesALoadNorReinserts() {
    insertReceipt(0, "1", "milk");
    window.runDays(5);
    site.primary.machine.setClockSkew(Duration.ZERO);
    window.runChecks();
    site.waitFor(sendLoad(Load.of(Load.Operation.CREATE, IdFields.UNSTATED, null), 5, "[\"tea\"]"));
    assertEquals(RetentionPlan.Result.NONE, window.reinsertAll());
    assertWindow("tea");
  }

  @Test
  void expiryOfADateEndsItsRetainedBatches() {
    insertReceipt(-1, "1", "milk");
    insertReceipt(0, "1", "tea");
    expireEarly();
    var expiry =
        new PartitionExpiry(
            DayRange.of(WindowedSite.DAY_ZERO, WindowedSite.DAY_ZERO), Set.of(), false, false);
    site.waitFor(site.primary.getService().runCommand(planner -> planner.expirePartitions(expiry)));
    window.reinsertAll();
    assertWindow("milk");
  }

  @Test
  void writeDoesNotReinsertWhatItsGroupHasPurged() {
    site.waitFor(window.sendBatch("purged", 0, "[\"milk\"]", InsertOptions.DEFAULT));
    site.waitFor(window.sendBatch("kept", 0, "[\"tea\"]", InsertOptions.DEFAULT));
    expireEarly();
    // The next two writes queue behind this one, and so share a group.
    var _ = window.sendBatch("first", 1, "[\"jam\"]", InsertOptions.DEFAULT);
    var _ = site.primary.getService().expireBatch("purged");
    site.waitFor(window.sendBatch("last", 0, "[\"rye\"]", InsertOptions.DEFAULT));
    assertWindow("jam", "rye", "tea");
  }

  @Test
  void clientsExpiryOfARetainedBatchIsADuplicateThatEndsIt() {
    insertReceipt(0, "1", "milk");
    insertReceipt(0, "2", "tea");
    expireEarly();
    assertEquals(
        new WriteResult(3, 1, true, ReceiptSummary.NONE, 0, 0, Retained.PURGED),
        site.expireBatch("batch-0"));
    assertEquals(new WriteResult(3, 1, true), site.expireBatch("batch-0"));
    window.reinsertAll();
    assertWindow("tea");
  }

  /** L68. */
  @Test
  void retainedBatchWithSharedReceiptsIsRefusedInsideTheWindow() {
    insertReceipt(0, "1", "milk");
    insertReceipt(0, "1", "milk");
    expireEarly();
    site.assertRefused(ErrorCode.BATCH_CONFLICT, site.primary.getService().expireBatch("batch-0"));
    window.reinsertAll();
    assertWindow("milk");
  }

  /** L68. Release 0.4.0 never refused a till that repeats an automatic expiry. */
  @Test
  void retainedBatchWithSharedReceiptsStaysRetainedBeforeTheWindow() {
    insertReceipt(0, "1", "milk");
    insertReceipt(0, "1", "milk");
    insertReceipt(0, "2", "tea");
    insertReceipt(0, "2", "tea");
    window.rebootAfterDays(JUMP_DAYS);
    assertEquals(Retained.KEPT, site.expireBatch("batch-0").retained());
    assertEquals(Retained.PURGED, site.expireBatch("batch-3").retained());
    assertEquals(Retained.PURGED, site.expireBatch("batch-2").retained());
    window.moveWallClocks(-JUMP_DAYS);
    window.confirmClock();
    window.reinsertAll();
    assertWindow("milk");
  }

  /** L68. */
  @Test
  void retainedSourceWithSharedReceiptsExpiresOnlyWithTheOther() {
    for (String source : List.of("first", "second")) {
      var load =
          new Load(
              Load.Operation.INSERT,
              IdFields.SCALAR,
              source,
              "",
              true,
              Dating.DATING_UNSTATED,
              null,
              false,
              null,
              false);
      site.waitFor(sendLoad(load, 0, "{\"id\":1,\"items\":[\"milk\"]}"));
    }
    expireEarly();
    site.assertRefused(ErrorCode.BATCH_CONFLICT, expireSources("first"));
    PartitionExpiry.Result result = site.waitFor(expireSources("first", "second"));
    assertEquals(new PartitionExpiry.Result(result.sequence(), 0, 0, 1, 2, 0), result);
    window.reinsertAll();
    assertWindow();
  }

  @Test
  void datesBeforeTheWindowStayRetained() {
    insertReceipt(-WINDOW_DAYS, "1", "milk");
    insertReceipt(0, "1", "tea");
    window.runDays(1);
    assertEquals("", site.primary.getProblem());
    expireEarly();
    assertEquals(new RetentionPlan.Result(1, 1), window.reinsertAll());
    assertEquals(List.of(-WINDOW_DAYS), listRetainedDays(site.primary));
  }

  @Test
  void runTimeAlonePurgesNothing() {
    for (int day = 0; day < WINDOW_DAYS + 2; day++) {
      insertReceipt(day, "1", "milk");
      window.runDays(1);
    }
    window.runDays(40);
    assertEquals(List.of(0, 1, 2, 3, 4), listRetainedDays(site.primary));

    insertReceipt(window.getDay(), "1", "milk");
    window.runChecks();
    window.runDays(6.5);
    assertTrue(isRetained(0));
    window.runDays(0.5);
    assertFalse(isRetained(0));
    assertTrue(isRetained(1));
  }

  @Test
  void laterDatesAndWallClocksAlonePurgeNothing() {
    insertReceipt(0, "1", "milk");
    for (int jump = 0; jump < 10; jump++) {
      window.rebootAfterDays(JUMP_DAYS);
      insertReceipt(window.getDay(), "1", "tea");
    }
    assertEquals(10, listRetainedDays(site.primary).size());
  }

  @Test
  void runTimeIsCountedAcrossRebootsAndFailovers() {
    makeFirstDateDue();
    for (int day = 0; day < 6; day++) {
      window.runDays(1);
      window.rebootAfterDays(1);
      window.swapRoles();
    }
    assertTrue(isRetained(0));
    window.runDays(1.5);
    assertFalse(isRetained(0));
  }

  @Test
  void emptyDiskOfThePrimaryRestartsTheRunTime() {
    makeFirstDateDue();
    window.runDays(6);
    site.primary.restartWith(SimulatedDisk::wipe);
    window.runChecks();
    window.runDays(6);
    assertTrue(isRetained(0));
    window.runDays(1.5);
    assertFalse(isRetained(0));
  }

  @Test
  void dateInsideTheWindowIsNotPurged() {
    makeFirstDateDue();
    window.runDays(6);
    window.moveWallClocks(-window.getDay());
    window.confirmClock();
    window.runDays(2);
    window.reinsertAll();
    assertTrue(readWindow(site.primary).contains("milk"));
  }

  @Test
  void retentionSurvivesCompactionAndEmptyDisks() {
    List<String> items = IntStream.range(0, 300).mapToObj(id -> "item" + id).sorted().toList();
    items.forEach(item -> insertReceipt(0, item, item));
    window.rebootAfterDays(JUMP_DAYS);
    // More than the log keeps of batches that a client has expired.
    for (int id = 0; id < 600; id++) {
      insertReceipt(JUMP_DAYS, "1", "tea");
      site.expireBatch("batch-" + (batchCount - 1));
    }
    window.runChecks();
    assertFalse(site.primary.getLog().getIndex().hasPayload(2L * items.size() + 1));
    for (Node node : List.of(site.replica, site.primary)) {
      node.restartWith(SimulatedDisk::wipe);
      window.runChecks();
      site.waitUntilWritable();
    }
    window.swapRoles();
    window.moveWallClocks(-JUMP_DAYS);
    window.confirmClock();
    window.reinsertAll();
    assertWindow(items.toArray(String[]::new));
  }

  @Test
  void purgeFreesTheDiskOfAClosedStore() {
    IntStream.range(0, 300).forEach(id -> insertReceipt(-(id % 2), "r" + id, "item" + id));
    window.runDays(30);
    long firstDay = WindowedSite.DAY_ZERO.toEpochDay() - 1;
    assertEquals(
        new RetentionPlan.Result(150, 150),
        site.waitFor(site.primary.getService().purgeRetained(DayRange.of((int) firstDay))));
    assertEquals(List.of(0), listRetainedDays(site.primary));
    site.waitFor(site.primary.getService().purgeRetained(DayRange.ALL));
    window.runChecks();
    for (Node node : List.of(site.primary, site.replica)) {
      assertEquals(List.of(), listRetainedDays(node));
      long payloadCount =
          IntStream.rangeClosed(1, 300).filter(node.getLog().getIndex()::hasPayload).count();
      assertTrue(payloadCount < 300, payloadCount + " payloads remain");
    }
  }

  /** A reconciliation truncates uncommitted records, and a listing ignores them. */
  @Test
  void truncationUndoesEachTransition() throws IOException {
    insertReceipt(0, "1", "milk");
    expireEarly();
    window.reinsertAll();
    expireEarly();
    site.waitFor(site.primary.getService().purgeRetained(DayRange.ALL));
    site.primary.machine.crash();
    try (var store =
        new LogStore(site.primary.disk.mount(), SimulatedSite.SITE, SimulatedSite.SMALL_LOG)) {
      store.recoverIndex();
      LogIndex index = store.getIndex();
      assertEquals(5, index.getTail().sequence());
      for (int sequence = 4; sequence > 0; sequence--) {
        assertEquals(sequence % 2, index.findLiveInsertsAt(0, Integer.MAX_VALUE, sequence).length);
      }
      for (int sequence = 4; sequence > 0; sequence--) {
        index.truncateChain(sequence);
        assertEquals(sequence % 2, index.findLiveInserts(0, Integer.MAX_VALUE).length);
        assertEquals(1 - sequence % 2, index.listRetainedDates().size());
        assertEquals(sequence % 2 == 1, index.getLiveBytes() > 0);
      }
    }
  }

  @Test
  void promotedReplicaNeedsNoSecondConfirmation() {
    insertReceipt(0, "1", "milk");
    window.runChecks();
    window.rebootDuringJump(100);
    assertTrue(site.primary.getProblem().contains("must confirm"), site.primary.getProblem());
    window.confirmClock();
    window.swapRoles();
    assertEquals("", site.replica.getProblem());
  }

  @Test
  void oldDiskOfThePrimaryDoesNotSuspendExpiry() {
    SimulatedDisk.Snapshot oldDisk = site.primary.disk.takeSnapshot();
    for (int shutdown = 0; shutdown < 2; shutdown++) {
      insertReceipt(window.getDay(), "1", "milk");
      window.rebootAfterDays(JUMP_DAYS);
    }
    site.primary.restartWith(disk -> disk.restoreSnapshot(oldDisk));
    window.runChecks();
    assertEquals("", site.primary.getProblem());
  }

  @Test
  void jumpThatRepeatsAfterAReinsertionNeedsConfirmation() {
    insertReceipt(0, "1", "milk");
    window.rebootDuringJump(100);
    window.confirmClock();
    window.moveWallClocks(-100);
    window.confirmClock();
    window.reinsertAll();
    window.rebootDuringJump(101);
    assertWindow("milk");
  }

  /** Retains day 0, and gives it enough later dates. */
  private void makeFirstDateDue() {
    insertReceipt(0, "1", "milk");
    window.rebootAfterDays(JUMP_DAYS);
    for (int day = JUMP_DAYS - WINDOW_DAYS; day <= JUMP_DAYS + 1; day++) {
      insertReceipt(day, "1", "tea");
    }
    window.runChecks();
  }

  private boolean isRetained(int day) {
    assertEquals(listRetainedDays(site.primary), listRetainedDays(site.replica));
    return listRetainedDays(site.primary).contains(day);
  }

  /** Lets a confirmed jump expire every batch, and then corrects the clocks. */
  private void expireEarly() {
    window.rebootDuringJump(JUMP_DAYS);
    window.confirmClock();
    assertWindow();
    window.moveWallClocks(-JUMP_DAYS);
    window.confirmClock();
    assertWindow();
  }

  private CompletableFuture<WriteResult> sendLoad(Load load, int day, String lines) {
    return window.sendBatch(
        "batch-" + batchCount++, day, lines, InsertOptions.of(load, false, 0, false));
  }

  private CompletableFuture<PartitionExpiry.Result> expireSources(String... sources) {
    return site.primary
        .getService()
        .expirePartitions(new PartitionExpiry(DayRange.ALL, Set.of(sources), false, false));
  }

  private WriteResult insertReceipt(int day, String id, String item) {
    return site.waitFor(window.sendReceipt("batch-" + batchCount++, day, id, item, false));
  }

  private void assertWindow(String... expected) {
    site.runSeconds(1);
    assertEquals(List.of(expected), readWindow(site.primary));
    assertEquals(List.of(expected), readWindow(site.replica));
  }
}
