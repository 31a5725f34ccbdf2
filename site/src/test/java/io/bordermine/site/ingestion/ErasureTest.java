package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.PackedNames;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.StoredItems;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.RetentionPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
  private static final String INSERT = "date=2026-03-02&operation=insert";
  private static final String UPSERT = "date=2026-03-02&operation=upsert";
  private static final String OVERWRITE =
      "date=2026-03-02&operation=overwrite&fromDate=2026-03-02&toDate=2026-03-02&idFields=id";

  private LoadingSite loader = new LoadingSite(SimulatedSite.startWithSpare(0));
  private SimulatedSite site = loader.site;

  @Test
  void removesEveryVersionOnEveryDateFromAllNodes() throws IOException {
    loader.writeBatch("expired?date=2026-03-01", "7=secret-expired", "1=expired");
    site.expireBatch("expired");
    loader.writeBatch(INSERT, "1=tea", "7=secret-first tea #segment:new", "2=jam #segment:loyal");
    loader.writeBatch(UPSERT, "7=secret-corrected");
    loader.writeBatch("date=2026-03-03", "7=secret-next", "3=rye");
    loader.writeBatch("load.1?" + OVERWRITE + "&stage=true", "7=secret-staged");
    assertTrue(StoredItems.readItems(site.primary.disk).contains("secret-staged"));

    assertEquals(2, eraseReceipt("7", true).basketCount());
    assertEquals(5, loader.countBaskets());
    var reply = eraseReceipt("7", false);
    assertEquals(
        new ErasureRequests.Reply(
            2,
            List.of(LocalDate.of(2026, 3, 1), LocalDate.of(2026, 3, 2), LocalDate.of(2026, 3, 3)),
            List.of()),
        reply);
    for (Node node : List.of(site.primary, site.replica, site.spare)) {
      assertEquals(Set.of("tea", "jam", "rye", "-"), StoredItems.readItems(node.disk));
    }
    assertEquals(List.of("jam", "rye", "tea"), StoredItems.readWindow(site.primary));
    loader.assertRefused("not staged", "load?" + OVERWRITE + "&parts=1", "9=oat");

    long sequence = loader.getSequence();
    assertEquals(0, eraseReceipt("7", false).basketCount());
    assertEquals(sequence, loader.getSequence());
    loader.assertFails("has no receipt '8'", submitErasure("8", false));
  }

  @Test
  void removesMoreVersionsThanOneRecordCanName() throws IOException {
    for (int version = 0; version < 3000; version++) {
      loader.writeBatch("date=2026-03-02&replace=true", "7=secret-" + version);
    }
    assertEquals(1, eraseReceipt("7", false).basketCount());
    for (Node node : List.of(site.primary, site.replica, site.spare)) {
      assertEquals(Set.of("-"), StoredItems.readItems(node.disk));
    }
    assertEquals("inserted 1", loader.writeBatch("date=2026-03-02", "8=tea"));
    assertEquals(List.of("tea"), StoredItems.readWindow(site.replica));
  }

  @Test
  void recordWithOversizedFieldsIsRefused() {
    var fields = RecordFields.newBuilder().setSource("s".repeat(1 << 16)).build();
    var summary = new BatchSummary(0, 0, 0, 0, ReceiptSummary.NONE);
    assertThrows(
        BordermineException.class,
        () ->
            RecordHeader.createInsert(
                SitePosition.ORIGIN, new RecordHeader.Stamp(0, 0), "a", 0, summary, fields));
  }

  @Test
  void countsOfEarlierPositionsAreRefusedInsteadOfWrong() throws IOException {
    long sequence = site.waitFor(loader.submitWrite(INSERT, "1=tea", "7=secret")).sequence();
    eraseReceipt("7", false);
    long before = CommittedLog.createBatchKey(sequence, 0);
    assertNull(site.primary.getLog().readBatch(before));
    assertNull(
        site.primary
            .getLog()
            .readBatchDifference(before, CommittedLog.createBatchKey(sequence, 1)));
    assertEquals("inserted 1, replaced 1", loader.writeBatch(UPSERT, "1=jam"));
    assertEquals(List.of("jam"), StoredItems.readWindow(site.replica));
  }

  @Test
  void noLaterWriteRestoresTheReceipt() throws IOException {
    loader.writeBatch(INSERT, "1=tea", "7=secret");
    eraseReceipt("007", false);
    assertEquals("skipped 2, voided 1", loader.writeBatch(INSERT, "1=tea", "7=secret"));
    assertEquals("skipped 1, voided 1", loader.writeBatch(UPSERT, "07=secret-other"));
    assertEquals(
        "skipped 1, voided 1", loader.writeBatch("date=2026-03-02&replace=true", "7=secret"));
    loader.writeBatch("load.1?" + OVERWRITE + "&stage=true", "7=secret", "2=jam");
    loader.writeBatch("load?" + OVERWRITE + "&parts=1", "1=tea");
    assertEquals(List.of("jam", "tea"), StoredItems.readWindow(site.primary));

    site.waitFor(loader.submitExpiry(DayRange.ALL));
    assertEquals(List.of(), loader.listPartitions());
    assertEquals(
        "inserted 1, skipped 1, voided 1", loader.writeBatch(OVERWRITE, "7=secret", "3=rye"));
    assertEquals("inserted 1", loader.writeBatch("date=2026-03-09", "7=oat"));
    String erasureId = site.primary.getLog().getIndex().getHeader(2).batchId();
    loader.assertFails("never expires", site.primary.getService().expireBatch(erasureId));
    assertFalse(
        StoredItems.readItems(site.primary.disk).stream()
            .anyMatch(item -> item.startsWith("secret")));
  }

  @Test
  void matchesIdsAsTheirWritersDo() throws IOException {
    loader.writeBatch(INSERT + "&idFields=till,receipt", "3,17=secret", "17,3=tea");
    loader.addEarlierBatch("earlier", "2026-03-05", "1=secret", "01=jam");
    loader.assertFails("NAME=VALUE", submitErasure("17", false));
    assertEquals(1, eraseReceipt("Receipt=17,till=03", false).basketCount());
    loader.assertFails("'01' on 2026-03-05", submitErasure("001", false));
    assertEquals(1, eraseReceipt("1", false).basketCount());
    assertEquals(0, eraseReceipt("1", false).basketCount());
    assertEquals(
        "skipped 1, voided 1",
        loader.writeBatch("date=2026-03-02&idFields=receipt,till", "17,3=secret"));
    assertEquals(List.of("jam", "tea"), StoredItems.readWindow(site.primary));
  }

  @Test
  void failsWhileAnIdWithOtherFieldNamesRemains() throws IOException {
    loader.addEarlierBatch("earlier", "2026-02-01", "3,17=secret-earlier", "3,18=tea");
    loader.writeBatch(INSERT + "&idFields=till,receipt", "3,17=secret", "17,3=jam");
    loader.writeBatch("date=2026-03-03&idFields=bon,kasse", "17,03=secret-renamed");
    String remaining = "'3,17' on 2026-02-01, 'bon=17,kasse=03' on 2026-03-03";
    loader.assertFails(remaining, submitErasure("till=3,receipt=17", true));
    loader.assertFails(remaining, submitErasure("till=3,receipt=17", false));
    assertEquals(4, loader.countBaskets());

    eraseOnDate("3,17", "2026-02-01");
    eraseOnDate("bon=17,kasse=03", "2026-03-03");
    assertEquals(0, eraseReceipt("till=3,receipt=17", false).basketCount());
    assertEquals(Set.of("tea", "jam", "-"), StoredItems.readItems(site.primary.disk));
  }

  @Test
  void overwrittenVersionWithoutFieldNamesIsErasedByItself() throws IOException {
    loader.addEarlierBatch("earlier", "2026-03-02", "3,17=secret-earlier", "3,18=tea");
    loader.writeBatch(
        "date=2026-03-02&replaceDates=true&idFields=till,receipt", "3,17=secret", "3,18=tea");
    loader.assertFails("'3,17' on 2026-03-02", submitErasure("till=3,receipt=17", false));
    loader.assertFails("'3,17' on 2026-03-02", submitErasure("till=3,receipt=17", false));
    eraseReceipt("3,17", false);
    assertEquals(Set.of("tea"), StoredItems.readItems(site.replica.disk));
  }

  @Test
  void erasesAndKeepsOutEveryPaddingOfATillsId() throws IOException {
    loader.writeBatch("date=2026-03-02", "0017=secret", "1=tea");
    loader.writeBatch("date=2026-03-02&replace=true&checkIdSpellings=true", "017=secret-next");
    assertEquals(1, eraseReceipt("17", false).basketCount());
    for (String flags : List.of("", "&replace=true", "&replaceDates=true")) {
      for (String id : List.of("17", "17 ", "17.0", "00017")) {
        loader.writeBatch("date=2026-03-02" + flags, id + "=secret", "1=tea");
      }
    }
    assertEquals(Set.of("tea", "-"), StoredItems.readItems(site.primary.disk));
  }

  @Test
  void secondPaddingOfAnEarlierReleaseOutlastsTheErasureOfTheFirst() throws IOException {
    loader.addEarlierBatch("earlier", "2026-03-02", "1=secret", "01=tea");
    eraseReceipt("1", false);
    String till = "date=2026-03-02&";
    assertEquals("inserted 1, replaced 1", loader.writeBatch(till + "replace=true", "01=jam"));
    assertEquals("skipped 1, voided 1", loader.writeBatch(till + "replace=true", "001=secret"));
    loader.writeBatch(till + "replaceDates=true", "01=rye");
    assertEquals(List.of("rye"), StoredItems.readWindow(site.primary));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-03-02T10:41:00+0100", "20260302T094100Z", "20260302"})
  void recordAlsoHasTheKeyOfTheReleaseBefore(String time) {
    loader.writeBatch(INSERT + "&idFields=sold:time,till", time + ",3=secret");
    eraseReceipt("till=3,sold=" + time, false);
    // Release 0.5.0 gives a time field the key of a text field.
    PackedNames ids = PackedNames.of(new String[] {time + ReceiptKeys.SEPARATOR + "3"});
    long expected = ReceiptKeys.of(ids, new IdFields(List.of("sold", "till"))).keys()[0];
    int epochDay = DayRange.toEpochDay(LocalDate.of(2026, 3, 2));
    RecordHeader record =
        site.primary.getLog().getIndex().getErasures().listRecords(epochDay).getFirst();
    assertTrue(record.fields().getErasure().getKeysList().contains(expected));
  }

  @Test
  void idArrayWithoutFieldsIsRefusedBesideAnErasure() {
    loader.writeBatch(INSERT + "&idFields=till,receipt", "3,17=secret");
    eraseReceipt("till=3,receipt=17", false);
    loader.assertRefused("pass idFields", "date=2026-03-02&replaceDates=true", "03,17=secret");
    site.waitFor(loader.submitExpiry(DayRange.ALL));
    loader.assertRefused("pass idFields", "date=2026-03-02", "3,17=secret");
  }

  @Test
  void singleFieldMayHaveItsName() {
    loader.writeBatch(INSERT + "&idFields=receipt", "7=secret", "1=tea");
    assertEquals(1, eraseReceipt("Receipt=7", false).basketCount());
  }

  @Test
  void erasureBeforeAnAdoptionKeepsOutItsReceiptAndNoOther() throws IOException {
    loader.addEarlierBatch("earlier", "2026-03-02", "3,5=secret", "5,3=tea");
    eraseReceipt("3,5", false);
    site.waitFor(loader.submitAdoption("2026-03-02", IdFields.parse("till,receipt")));
    loader.writeBatch(INSERT + "&idFields=receipt,till", "5,3=secret", "3,5=tea");
    assertEquals(List.of("tea"), StoredItems.readWindow(site.primary));
    loader.writeBatch(OVERWRITE.replace("=id", "=till,receipt"), "3,5=secret", "5,3=jam");
    assertEquals(List.of("jam"), StoredItems.readWindow(site.primary));
  }

  /** Without an adoption, either receipt of the load may be the erased one. */
  @Test
  void receiptErasedWithoutFieldNamesRefusesALoadUntilAnErasureNamesThem() throws IOException {
    loader.addEarlierBatch("earlier", "2026-03-02", "3,5=secret", "5,3=tea");
    eraseReceipt("3,5", false);
    site.waitFor(loader.submitExpiry(DayRange.ALL));
    String load = INSERT + "&idFields=till,receipt";
    loader.assertRefused("NAME=VALUE", load, "3,5=secret", "5,3=tea");
    assertEquals("inserted 1", loader.writeBatch(load, "3,6=tea"));
    loader.assertFails("'5,3' on 2026-03-02", submitErasure("till=3,receipt=5", false));
    assertEquals(
        "inserted 1, skipped 1, voided 1", loader.writeBatch(load, "3,5=secret", "5,3=tea"));
    assertEquals(Set.of("tea"), StoredItems.readItems(site.primary.disk));
  }

  @Test
  void failureNamesTheDatesThatWereErased() {
    loader.addEarlierBatch("earlier", "2026-02-01", "3,17=secret-earlier");
    loader.writeBatch(INSERT + "&idFields=till,receipt", "3,17=secret");
    loader.writeBatch("date=2026-03-03&idFields=till,receipt", "3,17=secret-next");
    loader.assertFails(
        "has erased 'till=3,receipt=17' on 2 dates [2026-03-02, 2026-03-03]",
        submitErasure("till=3,receipt=17", false));
  }

  @Test
  void repeatedFieldNameErasesNothing() {
    loader.writeBatch(INSERT + "&idFields=receipt", "7=secret", "8=secret-other");
    loader.assertFails("has no receipt", submitErasure("receipt=7,receipt=8", false));
    assertEquals(2, loader.countBaskets());
  }

  @Test
  void keepsTheReceiptsOfOtherDatesThanTheNamedOnes() throws IOException {
    loader.writeBatch("date=2026-03-01", "7=tea");
    loader.writeBatch("date=2026-03-02", "7=secret");
    loader.writeBatch("date=2026-03-03", "7=jam");
    assertEquals(List.of(LocalDate.of(2026, 3, 2)), eraseOnDate("7", "2026-03-02").dates());
    assertEquals(List.of("jam", "tea"), StoredItems.readWindow(site.primary));
  }

  @Test
  void retainedBatchReturnsWithoutTheReceipt() throws IOException {
    loader.writeBatch(INSERT, "1=tea", "7=secret");
    changeRetention(Transition.TRANSITION_RETAIN);
    assertEquals(0, eraseReceipt("7", false).basketCount());
    assertEquals(0, loader.countBaskets());
    assertEquals(Set.of("tea"), StoredItems.readItems(site.replica.disk));
    changeRetention(Transition.TRANSITION_REINSERT);
    assertEquals(1, loader.countBaskets());
    assertEquals(List.of("tea"), StoredItems.readWindow(site.primary));
  }

  @Test
  void returningNodeRemovesTheItemsAndARepairBringsNoneBack() throws IOException {
    loader.writeBatch(INSERT, "1=tea", "7=secret");
    site.runSeconds(2);
    SimulatedDisk.Snapshot oldDisk = site.spare.disk.takeSnapshot();
    site.spare.machine.losePower();
    assertEquals(List.of("spare"), eraseReceipt("7", false).offlineNodes());
    for (int start = 0; start < 2; start++) {
      site.spare.restartWith(disk -> disk.restoreSnapshot(oldDisk));
      site.waitUntil(() -> site.spare.getLog().isSpare() && !site.spare.getLog().hasErasedItems());
      assertEquals(Set.of("tea"), StoredItems.readItems(site.spare.disk));
    }
    site.replica.restartWith(SimulatedDisk::wipe);
    site.waitUntil(site.replica.getLog()::isSpare);
    site.primary.restartWith(disk -> disk.corruptFile("000000000001.log", 260));
    site.runSeconds(30);
    for (Node node : List.of(site.primary, site.replica, site.spare)) {
      assertEquals(Set.of("tea"), StoredItems.readItems(node.disk));
      assertEquals(List.of("tea"), StoredItems.readWindow(node));
    }
  }

  @Test
  void backupOfANodeThatHasNotRewrittenItsFilesLacksTheItems(@TempDir Path directory)
      throws IOException {
    loader.writeBatch(INSERT, "1=tea", "7=secret");
    var _ = submitErasure("7", false);
    site.waitUntil(site.primary.getLog()::hasErasedItems);
    Path source = Files.createDirectory(directory.resolve("log"));
    for (var file : site.primary.disk.takeSnapshot().files().entrySet()) {
      Files.write(source.resolve(file.getKey()), file.getValue());
    }
    assertEquals(Set.of("tea", "secret"), StoredItems.readItems(source));

    Path backup = directory.resolve("backup");
    SitePosition tail =
        LogBackup.copyLog(
            SimulatedSite.SITE,
            source,
            backup,
            Set.of(),
            index -> {
              index.advanceCommitted(site.primary.getLog().getIndex().getCommitted());
              return true;
            });
    assertEquals(Set.of("tea"), StoredItems.readItems(backup));
    assertEquals(
        new LogBackup.Restored(tail, true),
        LogBackup.restoreLog(SimulatedSite.SITE, backup, directory.resolve("restored"), Set.of()));
  }

  @Test
  void failsWhileARunningNodeMayKeepTheItems() throws IOException {
    loader.writeBatch(INSERT, "1=tea", "7=secret");
    site.runSeconds(2);
    site.spare.disk.mount().open("archive-1-000000000001.log").close();
    site.spare.disk.mount().open("border-0000000000000001").close();
    site.spare.disk.setFull(true);
    loader.assertFails("[spare] have not yet rewritten", submitErasure("7", false));
    site.spare.disk.setFull(false);
    loader.assertFails("[spare] have files archive-", submitErasure("7", false));
    site.spare.disk.mount().delete("archive-1-000000000001.log");
    eraseReceipt("7", false);
    assertFalse(site.spare.disk.mount().listFiles().contains("border-0000000000000001"));
  }

  @Test
  void erasureRemovesThePayloadsThatAnExpiryHoldKeeps() throws IOException {
    site =
        SimulatedSite.startPair(1, 0, SimulatedSite.SMALL_LOG.withExpiryHold(Duration.ofDays(1)));
    loader = new LoadingSite(site);
    loader.writeBatch("first?date=2026-03-02", "1=tea", "7=secret");
    loader.writeBatch("second?date=2026-03-02", "2=jam");
    site.expireBatch("first");
    eraseReceipt("7", false);
    for (SimulatedSite.Node copy : List.of(site.primary, site.replica)) {
      site.waitUntil(() -> !copy.getLog().hasErasedItems());
      assertFalse(copy.getLog().getIndex().hasPayload(1));
    }
  }

  @Test
  void receiptThatOnlyTheReplicaStillHoldsIsRemovedButNotKeptOut() throws IOException {
    site = new SimulatedSite(1, 0);
    site.logSettings = new LogSettings(4096, 1024, 0);
    site.primary.start();
    site.logSettings = SimulatedSite.SMALL_LOG.withExpiryHold(Duration.ofDays(1));
    site.replica.start();
    site.waitUntilWritable();
    loader = new LoadingSite(site);
    loader.writeBatch("first?date=2026-03-02", "7=secret");
    site.expireBatch("first");
    for (int index = 0; site.primary.getLog().getIndex().hasPayload(1); index++) {
      site.insertBatch("later-" + index);
      site.expireBatch("later-" + index);
      site.runSeconds(3);
      assertTrue(index < 500);
    }
    assertTrue(StoredItems.readItems(site.replica.disk).contains("secret"));

    loader.assertFails("has no receipt", submitErasure("7", false));
    assertFalse(StoredItems.readItems(site.replica.disk).contains("secret"));
    long sequence = loader.getSequence();
    loader.assertFails("has no receipt", submitErasure("7", false));
    assertEquals(sequence, loader.getSequence());
    assertEquals("inserted 1", loader.writeBatch(INSERT, "7=tea"));
  }

  @Test
  void erasureOutlivesTheRecordsAroundIt() throws IOException {
    site =
        SimulatedSite.startPair(1, 0, new LogSettings(4096, 1024, 2048, Duration.ofSeconds(10), 4));
    loader = new LoadingSite(site);
    loader.writeBatch("first?date=2026-03-02", "1=tea", "7=secret");
    eraseReceipt("7", false);
    site.expireBatch("first");
    for (int index = 0; index < 60; index++) {
      loader.writeBatch("batch-" + index + "?date=2026-03-03", "jam");
      site.expireBatch("batch-" + index);
      site.runSeconds(2);
    }
    assertTrue(site.primary.getLog().getBaseSequence() > 2);
    site.primary.restartWith(SimulatedDisk::wipe);
    site.waitUntilWritable();
    assertEquals("skipped 1, voided 1", loader.writeBatch("date=2026-03-02", "7=secret"));
    site.waitUntil(() -> !site.primary.getLog().hasErasedItems());
  }

  private void changeRetention(Transition transition) {
    site.waitFor(
        site.primary
            .getService()
            .runCommand(
                planner -> planner.changeRetention(new RetentionPlan(transition, DayRange.ALL))));
  }

  private CompletableFuture<ErasureRequests.Reply> submitErasure(String receiptId, boolean dryRun) {
    return site.getPrimary()
        .getService()
        .getErasures()
        .eraseReceipt(receiptId, DayRange.ALL, dryRun);
  }

  private ErasureRequests.Reply eraseOnDate(String receiptId, String date) {
    DayRange range = DayRange.of(DayRange.toEpochDay(LocalDate.parse(date)));
    return site.waitFor(loader.getService().getErasures().eraseReceipt(receiptId, range, false));
  }

  private ErasureRequests.Reply eraseReceipt(String receiptId, boolean dryRun) {
    return site.waitFor(submitErasure(receiptId, dryRun));
  }
}
