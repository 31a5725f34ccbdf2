package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.partitions.Content;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.DayRule;
import io.bordermine.site.partitions.LoadAction;
import io.bordermine.site.partitions.PartitionEntry;
import io.bordermine.site.partitions.PartitionExpiry;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each rule of docs/ingestion-api.md for loads, and for tills beside them. */
class LoadContractTest {
  private static final String MONDAY = "&date=2026-03-02";
  private static final String TUESDAY = "&date=2026-03-03";
  private static final String INSERT = "operation=insert" + MONDAY;
  private static final String UPSERT = "operation=upsert" + MONDAY;
  private static final String CREATE = "operation=create" + MONDAY;
  private static final String TILL = "date=2026-03-02";
  private static final String OVERWRITE_MONDAY =
      "operation=overwrite&fromDate=2026-03-02&toDate=2026-03-02";

  private final LoadingSite site = new LoadingSite(0);

  @Test
  void repeatedLoadWritesNoRecord() {
    String overwrite = "operation=overwrite&fromDate=2026-03-05&toDate=2026-03-07&date=2026-03-06";
    Map<String, String> loads =
        Map.of(
            INSERT,
            "1=tea",
            "operation=upsert" + TUESDAY,
            "1=",
            "operation=create&date=2026-03-04",
            "tea",
            "operation=append&source=s&date=2026-03-09",
            "tea",
            overwrite,
            "tea");
    loads.forEach(site::writeBatch);
    long sequence = site.getSequence();
    loads.forEach((query, basket) ->
        assertTrue(site.site.waitFor(site.submitWrite(query, basket)).duplicate(), query));
    assertEquals(sequence, site.getSequence());
  }

  @Test
  void idsAreComparedByFieldNamesAndNormalizedValues() {
    site.writeBatch(INSERT + "&idFields=till,receipt", "3,1=tea", "1,3=jam");
    assertEquals(
        "skipped 2",
        site.writeBatch(INSERT + "&idFields=Receipt,TILL", "0001, 3=tea", "3.0,\u200B1=jam"));
    site.assertRefused("first with id '01,3'", INSERT + "&idFields=receipt,till", "01,3=rye");
    site.assertRefused(
        "has the id fields (receipt, till), but the input has (bon)",
        INSERT + "&idFields=Bon",
        "1=tea");
    site.assertRefused("(receipt:time, till)", INSERT + "&idFields=till,receipt:time", "3,1=tea");
    site.assertRefused("one value for each", INSERT + "&idFields=till,receipt", "3=tea");
    assertEquals(
        "inserted 1, replaced 1", site.writeBatch(UPSERT + "&idFields=receipt,till", "01,3=rye"));
  }

  @Test
  void idArrayWithoutFieldsIsRefusedBesideNamedOnes() {
    site.writeBatch(INSERT + "&idFields=receipt,till", "17,3=tea", "3,17=gin");
    site.replacePrimaryDisk();
    for (String flags : List.of("", "&replace=true", "&replace=true&additional=true")) {
      site.assertRefused("idFields in the order", TILL + flags, "3,17=jam");
    }
    site.assertRefused("idFields", TILL + "&replace=true&additional=true", "1=oat", "3,17=");
    assertEquals("skipped 1", site.writeBatch(TILL + "&idFields=till,receipt", "3,17=tea"));
    site.assertRefused("additional=true", TILL, "1=tea");
    assertEquals("inserted 1", site.writeBatch(TILL + "&additional=true", "1=tea"));
  }

  @Test
  void tillTakesTheAdoptedOrderOfIdFields() {
    site.addEarlierBatch("monday", "2026-03-02", "3,1=tea");
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.parse("till,receipt")));
    site.writeBatch(INSERT + "&idFields=receipt,till", "3,1=gin");
    assertEquals("inserted 1, skipped 1", site.writeBatch(TILL, "3,1=tea", "3,2=jam"));
    site.replacePrimaryDisk();
    assertEquals("skipped 1", site.writeBatch(INSERT + "&idFields=receipt,till", "2,3=jam"));
  }

  @Test
  void timeFieldMatchesEverySpellingAndRefusesOtherText() {
    String fields = "&idFields=at:time";
    site.writeBatch(TILL + fields, "2026-03-02T10:41:00+0100=tea");
    assertEquals("skipped 1", site.writeBatch(INSERT + fields, "2026-03-02T10:41+01:00=tea"));
    assertEquals("skipped 1", site.writeBatch(TILL, "20260302T094100Z=tea"));
    for (String query : List.of(TILL, UPSERT, OVERWRITE_MONDAY + MONDAY)) {
      site.assertRefused("'02.03.2026 10:41' has a :time", query + fields, "02.03.2026 10:41=tea");
    }
    site.assertRefused("'yesterday' has a :time", UPSERT + fields, "10:41=tea", "yesterday=");
  }

  @Test
  void storedIdWithAnInvalidTimeIsStillRecognized() {
    site.addEarlierBatch("monday", "2026-03-02", "02.03.2026 10:41=tea");
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.parse("at:time")));
    assertEquals(
        "skipped 1", site.writeBatch(INSERT + "&idFields=at:time", "02.03.2026 10:41=tea"));
  }

  @Test
  void scalarIdMatchesOnlyTheFirstSingleField() {
    site.writeBatch(TILL, "1=tea");
    assertEquals(
        "inserted 1, skipped 1", site.writeBatch(INSERT + "&idFields=bon", "001=tea", "2=jam"));
    assertEquals("skipped 1", site.writeBatch(TILL, "2=jam"));
    site.assertRefused("(bon), but the input has (uuid)", INSERT + "&idFields=uuid", "a=tea");
  }

  @Test
  void paddingNeverMakesASecondReceipt() {
    site.assertRefused("in any padding", TILL, "1=tea", "01=jam");
    site.writeBatch(TILL, "1=tea");
    assertEquals("skipped 1", site.writeBatch(TILL, "01=tea"));
    for (String flags : List.of("", "&replace=true")) {
      site.assertRefused("checkIdSpellings=true", TILL + flags, "01=jam");
      site.assertRefused("checkIdSpellings=true", TILL + flags, "01=");
    }
    assertEquals(
        "inserted 1, replaced 1",
        site.writeBatch(TILL + "&replace=true&checkIdSpellings=true", "01=jam"));
  }

  @Test
  void paddingsThatAnEarlierReleaseHasStoredStayTwoReceipts() {
    site.addEarlierBatch("monday", "2026-03-02", "1=tea", "01=jam");
    assertEquals("skipped 1", site.writeBatch(TILL, "01=jam"));
    assertEquals("inserted 1, replaced 1", site.writeBatch(TILL + "&replace=true", "01=rye"));
    assertEquals("skipped 1", site.writeBatch(TILL, "1=tea"));
    assertEquals(2, site.countBaskets());
  }

  @Test
  void voidOfALoadWithoutReplaceKeepsTheSaleOut() {
    assertEquals("unmatched 1", site.writeBatch(INSERT, "1="));
    site.replacePrimaryDisk();
    assertEquals("skipped 1, voided 1", site.writeBatch(INSERT, "1=tea"));
    assertEquals("skipped 1, voided 1", site.writeBatch(TILL, "1=tea"));
  }

  @Test
  void voidOfAnOverwriteKeepsTheSaleOut() {
    String overwrite = OVERWRITE_MONDAY + MONDAY + "&idFields=id";
    site.writeBatch(overwrite, "1=tea");
    site.writeBatch("a.1?" + overwrite + "&stage=true", "2=");
    site.writeBatch("a?" + overwrite + "&parts=1", "1=tea", "3=");
    assertEquals("skipped 1", site.writeBatch(overwrite, "1=tea", "2=", "3="));
    assertEquals("skipped 2, voided 2", site.writeBatch(TILL, "2=jam", "3=rye"));
  }

  @Test
  void correctionChangesNoOtherReceiptWithTheSameKeyHash() {
    String[] ids = {"R0000000aaaaaaaa", "R0122287Q4CndYRn"};
    long[] keys = ReceiptKeys.of(PackedNames.of(ids), IdFields.UNSTATED).keys();
    assertEquals(keys[0], keys[1]);
    site.writeBatch(TILL, ids[0] + "=tea");
    site.assertRefused("same hash", UPSERT, ids[1] + "=jam");
    site.assertRefused("same hash", TILL + "&replace=true", ids[1] + "=");
  }

  @Test
  void voidBeforeItsSaleKeepsTheSaleOut() {
    assertEquals("unmatched 1", site.writeBatch(TILL + "&replace=true", "1="));
    site.replacePrimaryDisk();
    for (String query : List.of(INSERT, UPSERT, TILL, TILL + "&replace=true")) {
      assertEquals("skipped 1, voided 1", site.writeBatch(query, "1=tea"));
    }
    assertEquals("unmatched 1", site.writeBatch(UPSERT, "1="));
    site.writeBatch(OVERWRITE_MONDAY + MONDAY + "&idFields=id", "2=jam");
    assertEquals("inserted 1", site.writeBatch(INSERT, "1=tea"));
  }

  @Test
  void fileThatIsReadAgainRestoresNoVoidedReceipt() {
    site.writeBatch(UPSERT, "1=tea", "2=jam");
    site.assertRefused("--replace", INSERT, "1=");
    assertEquals("removed 1", site.writeBatch(TILL + "&replace=true", "1="));
    assertEquals("skipped 2, voided 1", site.writeBatch(UPSERT, "1=tea", "2=jam"));
    assertEquals("skipped 1, outdated 1", site.writeBatch(INSERT, "1=tea"));
    assertEquals("skipped 1, voided 1", site.writeBatch(INSERT, "1=rye"));
    assertEquals("", site.writeBatch(UPSERT, "1="));
    assertEquals("skipped 1, voided 1", site.writeBatch(UPSERT, "1=rye"));
    assertEquals("skipped 1, voided 1", site.writeBatch(UPSERT, "1=tea #segment:new"));
    assertEquals("inserted 1", site.writeBatch(TILL + "&replace=true", "1=rye"));
  }

  @Test
  void snapshotIsComparedAsAWholeWhateverItsBatches() {
    site.writeBatch("a.1?" + CREATE + "&stage=true", "tea", "tea");
    assertEquals(0, site.countBaskets());
    assertEquals("inserted 3", site.writeBatch("a?" + CREATE + "&parts=1", "jam"));
    site.writeBatch("b.1?" + CREATE + "&stage=true", "jam", "tea");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals("skipped 3", site.writeBatch("b?" + CREATE + "&parts=1", "tea"));
    }
    site.writeBatch("c.1?" + CREATE + "&stage=true", "jam", "jam");
    site.assertRefused(
        "site site-000, 2026-03-02 has 3 baskets that differ from the input's 3",
        "c?" + CREATE + "&parts=1",
        "tea");
    assertEquals(2, site.listPartitions().getFirst().batchCount());
  }

  @Test
  void concurrentCreatesStoreOneSnapshot() {
    var writes =
        List.of(
            site.submitWrite(CREATE, "tea"),
            site.submitWrite(CREATE, "tea"),
            site.submitWrite(CREATE, "jam"));
    site.assertFails("differ", writes.getLast());
    assertTrue(site.site.waitFor(writes.get(1)).duplicate());
    assertEquals(1, site.countBaskets());
  }

  @Test
  void anotherKindNeedsAdditional() {
    site.writeBatch(CREATE, "tea");
    site.assertRefused("--additional", INSERT, "1=tea");
    site.assertRefused("as snapshot", "operation=append" + MONDAY, "tea");
    assertEquals("inserted 1", site.writeBatch(TILL, "jam"));
    assertEquals("inserted 1", site.writeBatch("operation=append&source=more" + MONDAY, "tea"));
    assertEquals("inserted 1", site.writeBatch(INSERT + "&additional=true", "1=tea"));
    assertEquals("skipped 1", site.writeBatch(CREATE, "tea"));

    site.writeBatch("operation=insert" + TUESDAY, "1=tea");
    site.assertRefused("as receipts", "operation=create" + TUESDAY, "tea");
    site.writeBatch("operation=append&source=extra" + TUESDAY, "rye");
    assertEquals("inserted 1", site.writeBatch("operation=insert" + TUESDAY, "2=tea"));
  }

  @Test
  void sourceIsOneKeyForAllItsDates() {
    String append = "operation=append&source=week";
    site.writeBatch("a.1?" + append + MONDAY + "&stage=true", "tea");
    assertEquals("inserted 2", site.writeBatch("a?" + append + TUESDAY + "&parts=1", "jam"));
    site.assertRefused("source week has 1 baskets there", append + MONDAY, "tea");
    site.assertRefused("source week", append + "&date=2026-03-09", "tea", "jam");
    site.assertRefused("other ids", INSERT + "&source=week", "1=tea");
    assertEquals(2, site.site.waitFor(site.submitExpiry(DayRange.ALL, "week")).basketCount());
    assertEquals("inserted 1", site.writeBatch(append + MONDAY, "tea"));
  }

  @Test
  void overwriteChangesExactlyItsDatesInOneSequence() {
    for (String date : List.of("01", "02", "03", "04")) {
      site.writeBatch("operation=insert&date=2026-03-" + date, "1=tea", "2=jam");
    }
    site.assertRefused(
        "outside the overwritten dates", OVERWRITE_MONDAY + "&date=2026-03-01", "tea");
    String overwrite = "operation=overwrite&idFields=id&fromDate=2026-03-02&toDate=2026-03-04";
    site.assertRefused("allowEmptyDates=true", overwrite + MONDAY, "1=rye");
    overwrite += "&allowEmptyDates=true";
    site.writeBatch("fix.1?" + overwrite + MONDAY + "&stage=true", "1=rye");
    long sequence = site.getSequence();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(
          "inserted 2, removed 6",
          site.writeBatch("fix?" + overwrite + "&date=2026-03-04&parts=1", "3=oat"));
    }
    assertEquals(
        List.of(8L, 4L),
        site.site.primary.getCommittedHeaders().stream()
            .skip(sequence)
            .map(header -> header.position().getBasketCount())
            .distinct()
            .toList());
    assertEquals(
        List.of(2L, 1L, 0L, 1L),
        site.listPartitions().stream().map(PartitionEntry::basketCount).toList());
    assertEquals(
        "skipped 2, outdated 2", site.writeBatch("operation=insert" + TUESDAY, "1=tea", "2=jam"));
    site.assertRefused("was overwritten", "date=2026-03-03", "tea");
    assertEquals("inserted 1", site.writeBatch("date=2026-03-03&additional=true", "tea"));
  }

  @Test
  void overwriteLeavesDatesWithoutBasketsOpenToEveryKind() {
    String overwrite =
        "operation=overwrite&allowEmptyDates=true&idFields=a,b&fromDate=2026-03-02&toDate=2026-03-05";
    site.writeBatch(overwrite + MONDAY, "1,1=tea");
    assertEquals("skipped 1", site.writeBatch(overwrite + MONDAY, "1,1=tea"));
    assertEquals("inserted 1", site.writeBatch("date=2026-03-03", "tea"));
    assertEquals("inserted 1", site.writeBatch("operation=create&date=2026-03-04", "tea"));
    assertEquals("inserted 1", site.writeBatch("date=2026-03-05", "1=tea"));
    assertEquals("inserted 1, removed 4", site.writeBatch(overwrite + MONDAY, "1,1=tea"));
  }

  @Test
  void uncommittedPartChangesNoDayRule() {
    site.writeBatch(INSERT + "&dayStart=04:00", "1=tea");
    site.writeBatch(
        "a.1?operation=create&stage=true&dayStart=00:00&changeDayRule=true" + TUESDAY, "tea");
    assertEquals("skipped 1", site.writeBatch(INSERT + "&dayStart=04:00", "1=tea"));
  }

  @Test
  void expiryOfABatchEndsItsEffectOnTills() {
    site.writeBatch("day?" + OVERWRITE_MONDAY + MONDAY + "&idFields=id", "1=tea");
    site.writeBatch(TILL, "2=jam");
    site.assertRefused("was overwritten", TILL, "tea");
    site.site.expireBatch("day");
    assertEquals("inserted 1", site.writeBatch("plain?" + TILL, "tea"));
    site.assertRefused("without ids in batch plain", TILL, "3=rye");
    site.site.expireBatch("plain");
    assertEquals("inserted 1", site.writeBatch(TILL, "3=rye"));
  }

  @Test
  void commitTakesNoPartOfAnotherLoad() {
    site.writeBatch("a.1?" + CREATE + "&stage=true", "tea");
    site.assertRefused("a.1 is not staged", "a?" + OVERWRITE_MONDAY + MONDAY + "&parts=1");
    site.assertRefused("a.1 is not staged", "a?" + TILL + "&replaceDates=true&parts=1");
    String overwrite = OVERWRITE_MONDAY + MONDAY + "&idFields=id";
    site.writeBatch("b.1?" + overwrite + "&stage=true", "01=tea");
    site.assertRefused("id twice", "b?" + overwrite + "&parts=1", "1=tea");
  }

  @Test
  void laterCommitDiscardsAbandonedParts() {
    site.writeBatch("old.1?" + CREATE + "&stage=true", "tea");
    for (var node : List.of(site.site.primary, site.site.replica)) {
      node.machine.setClockSkew(Duration.ofHours(25));
    }
    site.site.runSeconds(10);
    site.writeBatch("recent.1?" + CREATE + "&stage=true", "tea");
    site.writeBatch("operation=overwrite&fromDate=2026-03-03&toDate=2026-03-03" + TUESDAY, "jam");
    site.assertRefused("old.1 is not staged", "old?" + CREATE + "&parts=1");
    assertEquals("inserted 1", site.writeBatch("recent?" + CREATE + "&parts=1"));
  }

  @Test
  void claimReservesAPartitionForOneSpreadInput() {
    String claim = "operation=claim" + MONDAY + "&claim=";
    site.writeBatch(claim + "a");
    site.writeBatch(claim + "a");
    site.assertRefused("another --spread", claim + "b");
    site.assertRefused("another --spread", CREATE, "tea");
    site.assertRefused("without ids", UPSERT, "1=tea");
    site.assertRefused("other shares would remain", OVERWRITE_MONDAY + MONDAY, "tea");
    assertEquals("inserted 1", site.writeBatch(CREATE + "&claim=a", "tea"));
    assertEquals("skipped 1", site.writeBatch(CREATE + "&claim=a", "tea"));
    site.writeBatch(claim + "b&source=second");
    site.assertRefused("source second", "operation=append&source=second&claim=c" + MONDAY, "jam");
    assertEquals(
        "inserted 1", site.writeBatch("operation=append&source=second&claim=b" + MONDAY, "jam"));
    assertEquals(
        "inserted 1, removed 2",
        site.writeBatch(OVERWRITE_MONDAY + MONDAY + "&allSites=true", "tea"));
  }

  @Test
  void undatedPartitionExcludesDatedLoadsAndAWindow() {
    site.writeBatch("operation=create&date=none", "tea");
    site.assertRefused("undated partition has baskets", CREATE, "tea");
    site.site.waitFor(site.submitExpiry(DayRange.ALL));
    site.writeBatch(CREATE, "tea");
    site.assertRefused("an undated input may repeat", "operation=create&date=none", "tea");
    new LoadingSite(30).assertRefused("window of 30 days", "operation=create&date=none", "tea");
  }

  @Test
  void dayRuleLastsAsLongAsAnyLaterLoad() {
    String rule = "&timeZone=Europe/Berlin&dayStart=04:00";
    site.writeBatch(INSERT + rule, "1=tea");
    site.writeBatch("operation=insert" + TUESDAY, "1=tea");
    site.site.waitFor(site.submitExpiry(DayRange.of(null, LocalDate.parse("2026-03-02"))));
    site.replacePrimaryDisk();
    site.assertRefused(
        "--time-zone Europe/Berlin and --day-start 04:00", INSERT + "&dayStart=04:00", "1=tea");
    site.writeBatch(INSERT + "&dayStart=00:00&changeDayRule=true", "1=tea");
    site.assertRefused("no --time-zone", INSERT + rule, "2=tea");
    site.site.waitFor(site.submitExpiry(DayRange.ALL));
    assertEquals("inserted 1", site.writeBatch(INSERT + rule, "1=tea"));
  }

  @Test
  void earlierBatchesBlockFilesUntilTheirAdoption() {
    site.addEarlierBatch("sunday", "2026-03-01", "tea");
    site.addEarlierBatch("monday", "2026-03-02", "3,1=tea");
    site.addEarlierBatch("ingest.week.00000000-0123456789abcdef", "2026-03-03", "jam");
    assertEquals("skipped 1", site.writeBatch(TILL, "3,1=tea"));
    for (String date : List.of("2026-02-01", "2026-03-04")) {
      site.assertRefused("adopt --from-date " + date, "operation=create&date=" + date, "tea");
    }
    assertEquals("inserted 1", site.writeBatch("operation=create&date=2026-03-05", "tea"));
    site.assertFails("ids with 2 values", site.submitAdoption("2026-03-02", IdFields.UNSTATED));
    for (int partitionCount : List.of(2, 0)) {
      assertEquals(
          partitionCount,
          site.site
              .waitFor(site.submitAdoption("2026-03-02", IdFields.parse("till,receipt")))
              .partitionCount());
    }
    site.replacePrimaryDisk();
    assertEquals("skipped 1", site.writeBatch(INSERT + "&idFields=receipt,till", "1,03=tea"));
    assertEquals("skipped 1", site.writeBatch("operation=create" + TUESDAY, "jam"));
    assertEquals("skipped 1", site.writeBatch("operation=append&source=week" + TUESDAY, "jam"));
    site.assertRefused("has batch monday", "operation=append&source=monday" + TUESDAY, "jam");
    site.assertRefused("has batch sunday", "operation=create&date=2026-03-01", "tea");
  }

  @Test
  void earlierBatchesKeepTimesAsWritten() {
    var zone = ZoneId.of("America/Chicago");
    Supplier<DayRule> selectRule =
        () ->
            site.site.waitFor(
                site.site
                    .primary
                    .getService()
                    .runCommand(planner -> planner.selectDefaultRule(zone)));
    assertEquals(zone, selectRule.get().timeZone());
    site.addEarlierBatch("monday", "2026-03-02", "1=tea");
    assertEquals(new DayRule(null, LocalTime.MIDNIGHT), selectRule.get());
  }

  @Test
  void sourceOfAnEarlierPathSelectsNoBatch() {
    for (String source : List.of("export.csv-8f31e88c", "week")) {
      site.addEarlierBatch("ingest." + source + ".00000000-0123456789abcdef", "2026-03-02", "tea");
      var expiry = new PartitionExpiry(DayRange.ALL, Set.of(source), false, false);
      assertEquals(
          source.equals("week") ? 1 : 0,
          site.site.waitFor(site.site.primary.getService().expirePartitions(expiry)).batchCount());
    }
  }

  /** W147. */
  @Test
  void newSourceNeedsAdditionalBesideAdoptedBasketsWithoutIds() {
    site.addEarlierBatch("ingest.monday.00000000-0123456789abcdef", "2026-03-02", "tea");
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.UNSTATED));
    String append = "operation=append&source=other" + MONDAY;
    site.assertRefused("--additional", append, "tea");
    site.assertRefused("--additional", INSERT + "&source=receipts", "1=tea");
    assertEquals("skipped 1", site.writeBatch("operation=append&source=monday" + MONDAY, "tea"));
    assertEquals("inserted 1", site.writeBatch(append + "&additional=true", "jam"));
    assertEquals("skipped 1", site.writeBatch(append, "jam"));
  }

  /** W148. */
  @Test
  void otherDatingOfAnAdjacentDateNeedsAChangeOrAnOverwrite() {
    String byTime = "&datedBy=time&dayStart=04:00";
    site.writeBatch("operation=insert&datedBy=date" + TUESDAY, "1=tea");
    site.replacePrimaryDisk();
    site.assertRefused("--date-column", INSERT + byTime, "1=tea");
    site.assertRefused("--date-column", OVERWRITE_MONDAY + MONDAY + byTime, "tea");
    site.writeBatch(
        "operation=overwrite&allowEmptyDates=true&fromDate=2026-03-02&toDate=2026-03-03"
            + MONDAY
            + byTime,
        "tea");
    String tuesday = "operation=insert&datedBy=date" + TUESDAY;
    site.assertRefused("--time-column", tuesday, "1=tea");
    assertEquals("inserted 1", site.writeBatch(tuesday + "&changeDayRule=true", "2=jam"));
    assertEquals(
        "inserted 1", site.writeBatch("operation=insert&datedBy=date&date=2026-03-04", "1=egg"));
  }

  @Test
  void newSourceNeedsAdditionalBesideAdoptedBasketsOfATill() {
    site.writeBatch("", "tea");
    String today = String.valueOf(site.listPartitions().getFirst().date());
    site.site.waitFor(site.submitAdoption(today, IdFields.UNSTATED));
    site.assertRefused("--additional", "operation=append&source=night&date=" + today, "tea");
  }

  @Test
  void ruleThatCanMoveASaleByTwoDatesConflictsWithADateColumnThere() {
    String byTime = "&datedBy=time&timeZone=Pacific/Honolulu&dayStart=06:00";
    site.writeBatch("operation=insert&datedBy=date&date=2026-03-04", "1=tea");
    site.assertRefused("--date-column", INSERT + byTime, "1=tea");
    site.writeBatch("operation=insert&date=2026-03-01" + byTime, "1=tea");
    site.assertRefused("--time-column", "operation=insert&datedBy=date" + TUESDAY, "1=tea");
  }

  @ParameterizedTest
  @CsvSource({
    "date=2026-03-02, operation=insert, 1=tea",
    "operation=create&date=2026-03-02, operation=create, tea",
    "operation=append&source=s&date=2026-03-02, operation=append&source=s, tea"
  })
  void skippedLoadStoresHowItWasDatedOnce(String firstWrite, String operation, String basket) {
    site.writeBatch(firstWrite, basket);
    String load = operation + "&datedBy=time&dayStart=04:00";
    assertFalse(
        site.site.waitFor(site.submitWrite(load + MONDAY + "&dryRun=true", basket)).duplicate());
    assertEquals("skipped 1", site.writeBatch(load + MONDAY, basket));
    site.replacePrimaryDisk();
    long sequence = site.getSequence();
    assertEquals("skipped 1", site.writeBatch(load + MONDAY, basket));
    assertEquals(sequence, site.getSequence());
    site.assertRefused("--day-start 04:00", "operation=insert&dayStart=00:00" + TUESDAY, "1=tea");
    site.assertRefused("--time-column", "operation=insert&datedBy=date" + TUESDAY, "1=tea");
  }

  @Test
  void checkAsksForASkippedLoadWhoseDatingIsNew() {
    site.writeBatch(CREATE, "tea");
    long hash = LoadingSite.encodeBatch(IdFields.UNSTATED, "tea").summary().contentHash();
    String load = "operation=create&dayStart=04:00";
    assertAction(LoadAction.WRITE, load, "2026-03-02", new Content(1, hash, 0));
    site.writeBatch(load + MONDAY, "tea");
    assertAction(LoadAction.SKIP, load, "2026-03-02", new Content(1, hash, 0));
  }

  @Test
  void refusalOfOtherIdFieldsNamesTheAdoption() {
    site.addEarlierBatch("monday", "2026-03-02", "3,2026-03-02T10:00=tea");
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.parse("till,sold")));
    String insert = INSERT + "&idFields=till,sold:time";
    site.assertRefused("repeat adopt with --id-fields", insert, "3,2026-03-02T10:00=tea");
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.parse("till,sold:time")));
    assertEquals("skipped 1", site.writeBatch(insert, "3,2026-03-02T10:00=tea"));
  }

  @Test
  void earlierSpreadCannotBeAdopted() {
    site.addEarlierBatch("spread.trial.00000000-0123456789abcdef", "2026-03-02", "tea");
    site.assertFails("--spread", site.submitAdoption("2026-03-02", IdFields.UNSTATED));
  }

  @Test
  void adoptionCoversNoLaterArrival() {
    for (int round = 0; round < 2; round++) {
      site.writeBatch("", round + "=tea");
      String today = String.valueOf(site.listPartitions().getFirst().date());
      site.assertRefused("dated by its arrival", "operation=insert&date=" + today, "0=tea");
      site.site.waitFor(site.submitAdoption(today, IdFields.UNSTATED));
      assertEquals("skipped 1", site.writeBatch("operation=insert&date=" + today, "0=tea"));
    }
  }

  @Test
  void dryRunAndCheckWriteNothing() {
    site.writeBatch(INSERT, "1=tea");
    site.writeBatch("operation=create" + TUESDAY, "tea");
    long sequence = site.getSequence();
    assertEquals(
        "inserted 2, replaced 1", site.writeBatch(UPSERT + "&dryRun=true", "1=jam", "2=jam"));
    assertEquals(
        "inserted 1, removed 1",
        site.writeBatch(OVERWRITE_MONDAY + MONDAY + "&dryRun=true", "jam"));
    assertEquals("skipped 1", site.writeBatch(INSERT, "1=tea"));
    long hash = LoadingSite.encodeBatch(IdFields.UNSTATED, "tea").summary().contentHash();
    assertAction(LoadAction.COMPARE, "operation=insert", "2026-03-02", new Content(1, null, 0));
    assertAction(LoadAction.WRITE, "operation=insert", "2026-03-04", new Content(1, null, 0));
    assertAction(LoadAction.COMPARE, "operation=create", "2026-03-03", new Content(1, null, 0));
    assertAction(LoadAction.SKIP, "operation=create", "2026-03-03", new Content(1, hash, 0));
    site.assertFails(
        "input's 2", site.checkLoad("operation=create", "2026-03-03", new Content(2, null, 0)));
    assertEquals(sequence, site.getSequence());
  }

  @Test
  void sourceWithSharedReceiptsExpiresOnlyWithTheOther() {
    site.writeBatch(INSERT + "&source=morning", "1=tea");
    site.writeBatch(INSERT + "&source=day", "01=tea", "2=jam");
    site.assertFails("also brought", site.submitExpiry(DayRange.ALL, "morning"));
    assertEquals(
        2, site.site.waitFor(site.submitExpiry(DayRange.ALL, "morning", "day")).basketCount());
  }

  /** L69. */
  @Test
  void whollySkippedLoadIsRecordedOnce() {
    site.writeBatch(INSERT + "&source=first", "1=tea", "2=jam");
    for (String target : List.of(INSERT + "&source=second", INSERT)) {
      assertEquals("skipped 2", site.writeBatch(target, "1=tea", "2=jam"));
      long sequence = site.getSequence();
      site.writeBatch(target, "2=jam", "1=tea");
      assertEquals(sequence, site.getSequence());
      // Without a source no other batch stands for a subset, so it has one record of its own.
      sequence += target.equals(INSERT) ? 1 : 0;
      for (int attempt = 0; attempt < 2; attempt++) {
        assertEquals("skipped 1", site.writeBatch(target, "02=jam"));
        assertEquals(sequence, site.getSequence());
      }
      site.writeBatch(INSERT + "&source=first", "02=jam");
      site.writeBatch(INSERT + "&source=first", "1=tea");
      assertEquals(sequence, site.getSequence());
      site.assertFails("also brought", site.submitExpiry(DayRange.ALL, "first"));
      site.site.waitFor(site.submitExpiry(DayRange.ALL, "second"));
    }
    assertEquals(2, site.countBaskets());
  }

  /** L69. The later writes queue behind the first, and so share a group. */
  @Test
  void whollySkippedLoadSeesTheWritesOfItsGroup() {
    var _ = site.submitWrite("date=2026-03-03", "jam");
    var _ = site.submitWrite("till?" + TILL, "1=tea");
    site.writeBatch(INSERT, "1=tea");
    site.assertFails("also brought", site.getService().expireBatch("till"));
  }

  @Test
  void expiryContinuesBeyondOneGroup() {
    for (int year = 2000; year < 2060; year += 10) {
      site.writeBatch(
          "operation=overwrite&fromDate=%d-01-01&toDate=%d-12-31&date=%1$d-01-01"
              .formatted(year, year + 9),
          "tea");
    }
    PartitionExpiry.Result result = site.site.waitFor(site.submitExpiry(DayRange.ALL));
    assertEquals(new PartitionExpiry.Result(site.getSequence(), 6, 21_915, 0, 0, 0), result);
    assertEquals(List.of(), site.listPartitions());
  }

  @Test
  void relocationKeepsTheStateOfPartitions() {
    site.site.logSettings = new LogSettings(4096, 1024, 2048, Duration.ofSeconds(1), 12);
    site.addEarlierBatch("earlier", "2026-03-02", "3,1=tea");
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.parse("till,receipt")));
    String upsert = UPSERT + "&idFields=receipt,till";
    site.writeBatch(upsert + "&dayStart=04:00", "2,3=");
    site.writeBatch("a.1?operation=create&stage=true" + TUESDAY, "tea");
    site.writeBatch("a?operation=create&parts=1" + TUESDAY, "jam");
    site.writeBatch("operation=append&source=more" + TUESDAY, "rye");
    List<PartitionEntry> partitions = site.listPartitions();
    long lastSequence = site.getSequence();
    for (int round = 0; round < 100; round++) {
      site.writeBatch("short-" + round + "?date=2026-04-01", "tea");
      site.site.expireBatch("short-" + round);
      site.site.runSeconds(1);
    }
    assertTrue(site.site.primary.getLog().getBaseSequence() > lastSequence);
    assertEquals(partitions, site.listPartitions());
    assertEquals("skipped 2, voided 1", site.writeBatch(upsert, "1,3=tea", "2,3=jam"));
    assertEquals("skipped 2", site.writeBatch("operation=create" + TUESDAY, "jam", "tea"));
    site.assertRefused("--day-start 04:00", upsert + "&dayStart=00:00", "4,3=tea");
  }

  private void assertAction(LoadAction expected, String query, String date, Content input) {
    assertEquals(
        List.of(expected),
        List.copyOf(site.site.waitFor(site.checkLoad(query, date, input)).values()));
  }
}
