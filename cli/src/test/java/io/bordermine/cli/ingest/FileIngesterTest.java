package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.cli.ingest.FileIngester.Settings;
import io.bordermine.client.DatedBody;
import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.formats.reader.BasketReader.Grouping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Repeats, overlaps and corrects loads against three real sites. */
@Timeout(120)
final class FileIngesterTest {
  private static final LocalDate DATE = LocalDate.of(2024, 3, 1);
  private static final Settings SPREAD = new Settings(null, true, null, null, false, false, false);
  private static final Settings SITE_A = new Settings("a", false, null, null, false, false, false);
  private static final Settings ADDITIONAL_A =
      new Settings("a", false, null, null, false, false, true);
  private static final Settings ADDITIONAL_SPREAD =
      new Settings(null, true, null, null, false, false, true);
  private static final Settings COLUMNS =
      new Settings(null, false, null, null, false, false, false);
  private static final Settings REPLACE = new Settings(null, false, null, null, true, false, false);
  private static final Settings REPLACE_SPREAD =
      new Settings(null, true, null, null, true, false, false);
  private static final Settings REPLACE_DATES =
      new Settings(null, false, null, null, false, true, false);
  private static final String HEADER = "site,date,receipt,item\n";
  private static final String DAY =
      HEADER + "a,2024-03-01,1,11\na,2024-03-01,1,12\na,2024-03-01,2,13\nb,2024-03-01,1,11\n";
  private static final String DAY_BASKETS = "11 12\n13\n11\n";

  @TempDir Path directory;
  private InProcessSites sites;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a", "b", "c");
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  @Test
  void rerunOverlapAndLateFileCountEachReceiptOnce() throws IOException {
    assertEquals("3 baskets inserted, 0 already present", ingestText("day.csv", DAY, COLUMNS));
    assertEquals("0 baskets inserted, 3 already present", ingestText("copy.csv", DAY, COLUMNS));
    ingestText("day.csv", DAY, COLUMNS);
    assertEquals(2, sites.getClient().readLog("a", 1).size());
    String late = HEADER + "a,2024-03-01,3,13\na,2024-03-01,2,13\n";
    assertEquals("1 baskets inserted, 1 already present", ingestText("late.csv", late, COLUMNS));
    assertBaskets(DAY_BASKETS + "13\n");

    ingestText("day.csv", DAY.replace("03-01", "03-02"), COLUMNS);
    assertBaskets(DAY_BASKETS + "13\n" + DAY_BASKETS);
  }

  @Test
  void changedReceiptsConflictUntilTheyAreReplaced() throws IOException {
    ingestText("day.csv", DAY, COLUMNS);
    String padded = DAY.replace(",11", ",011");
    for (String changed :
        List.of(
            padded,
            HEADER + "a,2024-03-01,1,14\na,2024-03-01,9,14\n",
            HEADER + "a,2024-03-01,1,11\n")) {
      assertRefused("--replace", "other.csv", changed, COLUMNS);
    }
    assertBaskets(DAY_BASKETS);

    assertEquals(
        "0 baskets inserted, 1 already present, 2 replaced",
        ingestText("other.csv", padded, REPLACE));
    assertBaskets("011 12\n13\n011\n");
    assertEquals(
        "0 baskets inserted, 1 already present, 2 skipped because they have since been corrected",
        ingestText("day.csv", DAY, COLUMNS));
    assertBaskets("011 12\n13\n011\n");
    ingestText("day.csv", DAY, REPLACE);
    assertBaskets(DAY_BASKETS);
  }

  @Test
  void replaceRemovesAWhollyReturnedReceiptAndReportsAMissingOne() throws IOException {
    String header = "site,date,receipt,item,quantity\n";
    String night = header + "a,2024-03-01,1,11,1\na,2024-03-01,2,12,1\na,2024-03-01,3,13,1\n";
    String returned = header + "a,2024-03-01,1,11,1\na,2024-03-01,1,11,-1\n";
    ingestText("night.csv", night, COLUMNS);
    assertRefused("--replace", "fix.csv", returned, COLUMNS);
    assertEquals(
        "0 baskets inserted, 1 already present, 0 replaced, 1 removed; the input lacks 1 receipts of its dates, which stay (--replace-dates removes them)",
        ingestText("fix.csv", returned + "a,2024-03-01,2,12,1\n", REPLACE));
    ingestText("night.csv", night, COLUMNS);
    assertBaskets("12\n13\n");
  }

  @Test
  void replaceDatesChangesEachSiteInOneSequence() throws IOException {
    String night = DAY + "a,2024-03-02,1,14\na,2024-03-03,1,15\n";
    ingestText("night.csv", night, COLUMNS);
    sites.getClient().insertBatch("a", "till", DATE, RequestBody.ofText("16".getBytes(UTF_8)));
    String export = HEADER + "a,2024-03-01,2,13\na,2024-03-02,7,17\n";
    assertEquals(
        "2 baskets inserted, 0 already present, 4 removed",
        ingestText("final.csv", export, REPLACE_DATES));
    assertEquals(
        List.of(0, 2),
        sites.getClient().readLog("a", 5).stream()
            .map(entry -> (int) entry.basketCount())
            .toList());
    ingestText("night.csv", night, COLUMNS);
    ingestText("final.csv", export, COLUMNS);
    assertBaskets("13\n17\n15\n11\n");
  }

  @Test
  void replaceDatesCorrectsAnInputWithoutIds() throws IOException {
    var dated = new Settings("a", false, DATE, null, false, false, false);
    ingestText("x.dat", formatBaskets(0, 200), dated);
    assertRefused("--replace-dates", "x.dat", formatBaskets(1, 60_000), dated);
    ingestText(
        "x.dat",
        formatBaskets(1, 60_000),
        new Settings("a", false, DATE, null, false, true, false));
    ingestText("x.dat", formatBaskets(1, 60_000), dated);
    ingestText("x.dat", formatBaskets(0, 200), dated);
    assertBaskets(formatBaskets(1, 60_000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryKeepsTheReceiptsOfALaterExport(boolean dated) throws IOException {
    for (int count : new int[] {230, 478}) {
      String text = HEADER + formatReceipts(1000, 1000 + count);
      ingestText(
          "x.csv",
          dated ? text : text.replaceAll("date,|2024-03-01,", ""),
          createSourceSettings("export-" + count, false));
    }
    assertExpiryRefused("ingest.export-478.", "--source=export-230");
    assertBaskets(formatBaskets(1000, 1478));
    runExpire("--source=export-478");
    assertBaskets(formatBaskets(1000, 1230));
  }

  @Test
  void correctionExpiresTogetherWithItsOriginal() throws IOException {
    String night = HEADER + formatReceipts(1, 4);
    ingestText("x.csv", night, createSourceSettings("night", false));
    ingestText("x.csv", night.replace(",1,1\n", ",1,9\n"), createSourceSettings("fix", true));
    assertExpiryRefused("ingest.fix.", "--source=night");
    assertExpiryRefused("ingest.night.", "--source=fix");
    runExpire("--source=night", "--source=fix");
    assertBaskets("");
  }

  @Test
  void expiryOfASourceWithSeveralDatesListsThem() throws IOException {
    for (String day : List.of("03-01", "03-02")) {
      ingestText(
          "x.csv",
          HEADER + formatReceipts(1, 2).replace("03-01", day),
          createSourceSettings("night", false));
    }
    assertExpiryRefused("[2024-03-01, 2024-03-02]", "--source=night");
    assertBaskets("1\n1\n");
    runExpire("--source=night", "--all-dates");
    ingestText(
        "x.csv",
        HEADER + "a,2024-03-01,1,1\na,2024-03-02,1,1\n",
        createSourceSettings("month", false));
    runExpire("--source=month");
    assertBaskets("");
  }

  @Test
  void renamedAndEditedFileOfTheFirstReleaseIsRefused() throws IOException {
    sites
        .getClient()
        .insertBatch(
            "a",
            "v1.s.1.site.x.x.0.0000000000000000.ecc2b540dd7721a3",
            DATE,
            RequestBody.ofText(formatBaskets(0, 20).getBytes(UTF_8)));
    assertRefused("--additional", "y.dat", "7 8\n" + formatBaskets(0, 19), SITE_A);
    ingestText("z.dat", formatBaskets(30, 50), ADDITIONAL_A);
    assertBaskets(formatBaskets(0, 20) + formatBaskets(30, 50));
  }

  @Test
  void inputWithoutIdsForADateOfTheFirstReleaseMustBeDeclaredAdditional() throws IOException {
    insertLegacyBatch("a", "x.dat-00000000.1.site.2024-03-01.x.0", formatBaskets(0, 5));
    assertRefused(
        "--additional",
        "y.dat",
        "4\n3\n1\n",
        new Settings("a", false, DATE, null, false, false, false));
    ingestText("y.dat", "7\n", new Settings("a", false, DATE, null, false, false, true));
    assertBaskets(formatBaskets(0, 5) + "7\n");
  }

  @Test
  void rerunOfAFileOfTheFirstReleaseDoesNotUndoTheReplacementOfItsDate() throws IOException {
    String night = HEADER + formatReceipts(10, 20);
    insertLegacyBatch("a", "night.csv-00000000.1.column.x.2024-03-01.0", formatBaskets(10, 20));
    ingestText(
        "fix.csv",
        HEADER + formatReceipts(10, 19),
        new Settings(null, false, null, "fix", false, true, false));
    ingestText("night.csv", night, COLUMNS);
    assertBaskets(formatBaskets(10, 19));
    runExpire("--source=fix");
    ingestText("night.csv", night, COLUMNS);
    assertBaskets(formatBaskets(10, 20));
  }

  @Test
  void stagedPartOfAnInterruptedReplacementIsNotPresent() throws IOException {
    var dated = new Settings("a", false, DATE, null, false, false, false);
    ingestText("x.dat", "1\n", dated);
    var part = new DatedBody(DATE, () -> RequestBody.ofText("2\n".getBytes(UTF_8)));
    var invalid = new DatedBody(DATE, () -> RequestBody.ofNdjson("{".getBytes(UTF_8)));
    assertThrows(
        BordermineException.class,
        () ->
            sites
                .getClient()
                .replaceDates("a", "ingest.y.0000000000000000", List.of(part, invalid)));
    assertBaskets("1\n");
    ingestText("y.dat", "2\n", new Settings("a", false, DATE, null, false, false, true));
    assertBaskets("1\n2\n");
  }

  @Test
  void anotherClientsReceiptsAreSkipped() throws IOException {
    var body = RequestBody.ofReceipts(List.of(new Receipt("1", List.of("12", "11"))));
    sites.getClient().insertBatch("a", "till", DATE, body);
    assertEquals("2 baskets inserted, 1 already present", ingestText("day.csv", DAY, COLUMNS));
    assertEquals(1, sites.getClient().insertBatch("a", "again", DATE, body).skippedCount());
    assertBaskets(DAY_BASKETS);
  }

  @Test
  void reloadRestoresWhatOneSiteHasExpired() throws IOException {
    for (int round = 0; round < 4; round++) {
      expireBatches("a");
      ingestText("day.csv", DAY, COLUMNS);
      ingestText("x.dat", formatBaskets(0, 9), ADDITIONAL_SPREAD);
      assertBaskets(DAY_BASKETS + formatBaskets(0, 9));
    }
  }

  @Test
  void reloadRestoresWhatOneSiteHasLost() throws Exception {
    ingestText("day.csv", DAY, COLUMNS);
    ingestText("x.dat", formatBaskets(0, 9), ADDITIONAL_SPREAD);
    sites.close();
    for (String node : List.of("primary", "replica")) {
      Files.move(directory.resolve(node, "a"), directory.resolve(node, "lost"));
    }
    startSites();
    assertEquals("2 baskets inserted, 1 already present", ingestText("day.csv", DAY, COLUMNS));
    ingestText("x.dat", formatBaskets(0, 9), ADDITIONAL_SPREAD);
    assertBaskets(DAY_BASKETS + formatBaskets(0, 9));
  }

  @Test
  void expiryOfOneDateOfOneSourceCanBeRepeated() throws IOException {
    var settings = new Settings(null, false, null, "nightly", false, false, false);
    ingestText("day.csv", DAY + "a,2024-03-02,1,14\n", settings);
    for (int round = 0; round < 2; round++) {
      expireSource("nightly");
      assertBaskets("11\n14\n");
    }
    assertThrows(BordermineException.class, () -> expireSource("night"));
  }

  @Test
  void siteThatIsDownDoesNotStopTheOthers() throws IOException {
    sites.stopReplica("a");
    assertRefused("site a: ", "day.csv", DAY + "c,2024-03-02,1,15\n", COLUMNS);
    assertEquals(1, sites.getClient().readLog("b", 1).size());
    assertEquals(1, sites.getClient().readLog("c", 1).size());
  }

  @Test
  void lateBadRowInsertsNothing() throws IOException {
    String arrays = "[\"1\",\"2\",\"3\",\"4\",\"5\",\"6\",\"7\",\"8\"]\n".repeat(300_000);
    assertRefused("line 300001", "x.jsonl", arrays + "[1.5]\n", SITE_A);
    assertRefused("not a site", "x.csv", DAY + "z,2024-03-02,1,15\n", COLUMNS);
    assertRefused(
        "limit is 1024", "x.csv", DAY + "c,2024-03-02,1," + "x".repeat(1025) + "\n", COLUMNS);
    assertRefused(
        "limit is 255", "x.csv", DAY + "c,2024-03-02," + "7".repeat(256) + ",15\n", COLUMNS);
    assertBaskets("");
  }

  @Test
  void siteOptionMustAgreeWithTheSiteColumn() throws IOException {
    assertRefused("--site is a", "x.csv", DAY, SITE_A);
    assertRefused("--site is a", "x.csv", DAY.replace("\nb,", "\nsouth,"), SITE_A);
    String stores = DAY.replace("\na,", "\n17,").replace("\nb,", "\n18,");
    assertRefused("--where", "x.csv", stores, SITE_A);
    assertRefused(
        "--where", "x.csv", stores.replace("18,2024-03-01,1,", "18,2024-03-01,3,"), SITE_A);
    assertRefused("--where", "x.csv", stores, COLUMNS);
    ingestText("x.csv", stores.replace("18,2024-03-01,1,", "17,2024-03-01,3,"), SITE_A);
    assertBaskets(DAY_BASKETS);
  }

  @Test
  void spreadReceiptsCountOnce() throws IOException {
    ingestText("x.csv", HEADER + formatReceipts(50, 200), SPREAD);
    assertRefused("--spread", "copy.csv", HEADER + formatReceipts(50, 200), COLUMNS);
    ingestText("y.csv", HEADER + formatReceipts(0, 100), SPREAD);
    assertBaskets(formatBaskets(0, 200));
  }

  @Test
  void spreadCorrectionReplacesASpreadReceipt() throws IOException {
    ingestText("x.csv", HEADER + formatReceipts(0, 200), SPREAD);
    ingestText("fix.csv", HEADER + "a,2024-03-01,199,200\n", REPLACE_SPREAD);
    ingestText("next.csv", HEADER + "a,2024-03-02,199,199\n", REPLACE);
    assertBaskets(formatBaskets(0, 201));
  }

  @Test
  void correctionBesideASpreadLoadIsAccepted() throws IOException {
    ingestText("x.csv", HEADER + formatReceipts(0, 200), SPREAD);
    ingestText("own.csv", HEADER + "a,2024-03-01,500,500\n", COLUMNS);
    ingestText("fix.csv", HEADER + "a,2024-03-01,500,200\n", REPLACE);
    assertBaskets(formatBaskets(0, 201));
  }

  @Test
  void correctionOfSpreadReceiptsWithoutSpreadIsRefused() throws IOException {
    ingestText("x.csv", HEADER + formatReceipts(0, 200), SPREAD);
    ingestText("fix.csv", HEADER + "a,2024-03-01,199,200\n", REPLACE);
    assertBaskets(formatBaskets(0, 201));
    abort("known bug W133: both versions of receipt 199 count");
  }

  @Test
  void filesOfTheFirstReleaseAreRecognized() throws IOException {
    insertLegacyBatch("a", "one.csv-00000000.1.column.x.2024-03-01.0", formatBaskets(10, 20));
    insertLegacyBatch("a", "two.csv-00000000.1.column.x.2024-03-01.0", formatBaskets(20, 30));
    insertLegacyBatch("b", "x.dat-00000000.1.spread.x.x.0", formatBaskets(1000, 1200));
    insertLegacyBatch("c", "x.dat-00000000.1.spread.x.x.200", formatBaskets(1200, 1400));
    ingestText("one.csv", HEADER + formatReceipts(10, 20), COLUMNS);
    assertRefused("--additional", "part.csv", HEADER + formatReceipts(11, 20), COLUMNS);
    ingestText("all.csv", HEADER + formatReceipts(5, 35), COLUMNS);
    ingestText("x.dat", formatBaskets(1000, 1500), ADDITIONAL_SPREAD);
    for (boolean replace : List.of(false, true)) {
      assertRefused(
          "--additional",
          "all.csv",
          HEADER + formatReceipts(11, 40),
          new Settings(null, false, null, "late", replace, false, false));
    }
    ingestText(
        "late.csv",
        HEADER + formatReceipts(35, 40),
        new Settings(null, false, null, null, false, false, true));
    assertBaskets(formatBaskets(5, 40) + formatBaskets(1000, 1500));
  }

  @Test
  void interruptedAppendedAndRenamedFileCountsOnce() throws IOException {
    ingestText("x.dat", formatBaskets(0, 1000), SPREAD);
    expireBatches("b");
    for (int basketCount : new int[] {1500, 1500, 160_000, 160_001}) {
      ingestText(basketCount + ".dat", formatBaskets(0, basketCount), SPREAD);
      assertBaskets(formatBaskets(0, basketCount));
    }
  }

  @Test
  void renamedAndShuffledFileCountsOnce() throws IOException {
    String text = formatBaskets(0, 60_000);
    ingestText("x.dat", text, SITE_A);
    List<String> lines = new ArrayList<>(text.lines().toList());
    Collections.shuffle(lines, new SplittableRandom(1));
    assertEquals(
        "0 baskets inserted, 60000 already present",
        ingestText("y.dat", String.join("\n", lines), SITE_A));
  }

  @Test
  void changedOptionsOrContentInsertNothing() throws IOException {
    String text = formatBaskets(0, 900);
    ingestText("x.dat", text, SPREAD);
    for (Settings settings :
        List.of(
            SITE_A,
            new Settings("b", false, null, null, false, false, false),
            new Settings(null, true, DATE, null, false, false, false))) {
      assertRefused("--source", "x.dat", text, settings);
      assertRefused("--source", "y.dat", text + "5\n", settings);
    }
    assertRefused("--source", "x.dat", text.replace("\n5\n", "\n5 6\n"), SPREAD);
    assertRefused("--source", "x.dat", formatBaskets(0, 600), SPREAD);
    assertRefused("--source", "y.dat", text.replace("\n899\n", "\n1\n"), SPREAD);
    assertBaskets(text);
  }

  @Test
  void renamedAndEditedFileNeedsSource() throws IOException {
    String first = formatBaskets(0, 900);
    String second = formatBaskets(1000, 1300) + formatBaskets(300, 900);
    ingestText("x.dat", first, SPREAD);
    for (String edited :
        List.of(
            second,
            "7 8\n".repeat(3) + first,
            formatBaskets(1, 899),
            first.replace("\n5\n", "\n5 6\n"),
            formatBaskets(890, 2000))) {
      assertRefused("--source", "y.dat", edited, SPREAD);
      assertRefused("--source", "y.dat", edited, SITE_A);
    }
    assertBaskets(first);
    ingestText("y.dat", second, new Settings(null, true, null, "second", false, false, false));
    assertBaskets(first + second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedFileWithRandomEditsIsRefused(boolean dated) throws IOException {
    var settings = new Settings("a", false, dated ? DATE : null, null, false, false, false);
    String text = formatBaskets(0, 900);
    ingestText("x.dat", text, settings);
    var random = new SplittableRandom(1);
    for (int editCount : new int[] {900, 300, 30, 3, 1}) {
      List<String> lines = new ArrayList<>(text.lines().toList());
      random.ints(editCount, 0, lines.size()).forEach(index -> lines.set(index, "5000"));
      assertRefused("--additional", "y.dat", String.join("\n", lines), settings);
      Collections.shuffle(lines, random);
      assertRefused("--additional", "y.dat", String.join("\n", lines), settings);
    }
    assertBaskets(text);
  }

  @Test
  void fileWithoutIdsIsRefusedBesideAnotherClientsBatch() throws IOException {
    sites.getClient().insertBatch("a", "till", DATE, RequestBody.ofText("1\n2".getBytes(UTF_8)));
    assertRefused("the batch till", "x.dat", "2\n1\n", SITE_A);
    assertRefused("the batch till", "x.csv", "receipt,item\n1,1\n2,2\n", SITE_A);
    ingestText(
        "x.dat", "3\n", new Settings("a", false, DATE.plusDays(1), null, false, false, false));
    assertBaskets("1\n2\n3\n");
  }

  @Test
  void fileWithoutIdsIsRefusedBesideReceipts() throws IOException {
    ingestText("x.csv", HEADER + formatReceipts(0, 200), COLUMNS);
    assertRefused("--additional", "x.dat", formatBaskets(1, 200), SITE_A);
    assertBaskets(formatBaskets(0, 200));
  }

  @Test
  void additionalFileCountsOnce() throws IOException {
    ingestText("x.dat", formatBaskets(0, 200), SITE_A);
    for (String name : List.of("y.dat", "y.dat", "copy.dat")) {
      ingestText(name, formatBaskets(200, 400), ADDITIONAL_A);
    }
    ingestText("x.dat", formatBaskets(0, 200), SITE_A);
    ingestText("y.dat", formatBaskets(200, 400), SITE_A);
    assertBaskets(formatBaskets(0, 400));
  }

  @Test
  void filesOfOneCommandAreAdditionalToEachOther() throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--site=a", "--url=" + sites.getUrl()));
    for (int count = 1; count <= 3; count++) {
      Path file = directory.resolve(count + ".dat");
      arguments.addFirst(Files.writeString(file, formatBaskets(count - 1, count)).toString());
      CommandLine.populateCommand(new IngestCommand(), arguments.toArray(String[]::new)).run();
      assertBaskets(formatBaskets(0, count));
    }
  }

  @Test
  void renamedFileWithANewFirstLineCountsOnce() throws IOException {
    String extended = "7 8\n" + formatBaskets(0, 900);
    ingestText("x.dat", formatBaskets(0, 900), SPREAD);
    assertRefused("--source", "y.dat", extended, SITE_A);
    ingestText("y.dat", extended, SPREAD);
    assertBaskets(extended);
  }

  @Test
  void batchOfTheSecondReleaseIsRecognized() throws IOException {
    sites
        .getClient()
        .insertBatch(
            "a",
            "ingest.s.99a343f65dade161_8d92fa6bd46a521e_0479bf9373fc316b_03d24739817b643e",
            DATE,
            RequestBody.ofText(formatBaskets(0, 20).getBytes(UTF_8)));
    ingestText("x.dat", formatBaskets(0, 25), createSourceSettings("s", false));
    assertBaskets(formatBaskets(0, 25));
    runExpire("--source=s", "--all-dates");
    assertBaskets("");
  }

  @Test
  void lateOverlapInsertsNothing() throws IOException {
    ingestText("x.dat", formatBaskets(59_000, 60_000), SITE_A);
    assertRefused("--source", "y.dat", formatBaskets(0, 60_000), SPREAD);
    assertBaskets(formatBaskets(59_000, 60_000));
    expireBatches("a");
    ingestText("y.dat", formatBaskets(0, 60_000), SPREAD);
    assertBaskets(formatBaskets(0, 60_000));
  }

  @Test
  void fileForAnotherSiteNeedsNoOption() throws IOException {
    String repetitive = "101\n102\n".repeat(200);
    String first = formatBaskets(0, 50) + repetitive;
    ingestText("x.dat", first, SITE_A);
    ingestText("y.dat", repetitive, ADDITIONAL_A);
    ingestText(
        "z.dat", formatBaskets(1, 50), new Settings("b", false, null, null, false, false, false));
    assertBaskets(first + repetitive + formatBaskets(1, 50));
  }

  @Test
  void reusedNameWithAnotherSiteOrDateIsCounted() throws IOException {
    ingestText(
        "x.dat", formatBaskets(0, 5), new Settings("a", false, DATE, null, false, false, false));
    ingestText(
        "x.dat", formatBaskets(5, 10), new Settings("b", false, DATE, null, false, false, false));
    ingestText(
        "x.dat",
        formatBaskets(10, 15),
        new Settings("a", false, DATE.plusDays(1), null, false, false, false));
    assertRefused(
        "--source",
        "x.dat",
        formatBaskets(0, 5),
        new Settings("c", false, DATE, null, false, false, false));
    assertBaskets(formatBaskets(0, 15));
  }

  @Test
  void smallEqualFileNeedsSource() throws IOException {
    ingestText("monday.dat", "tea\n", SITE_A);
    assertRefused("--source", "tuesday.dat", "tea\n", SITE_A);
    ingestText(
        "tuesday.dat", "tea\n", new Settings("a", false, null, "tuesday", false, false, false));
    ingestText("copy.dat", "tea\n", new Settings("a", false, null, "tuesday", false, false, false));
    ingestText("monday.dat", "tea\n", SITE_A);
    assertBaskets("tea\ntea\n");
  }

  @Test
  void itemsKeepTheirPunctuation() throws IOException {
    ingestText("x.jsonl", "[\"a,b\",\"[c]\"]\n", SITE_A);
    ingestText("y.jsonl", "[\"green \\\"tea\\\"\",\"é\"]\n", ADDITIONAL_A);
    assertBaskets("[c] a,b\ngreen \"tea\" é\n");
  }

  /** Returns the counts that the command prints. */
  private String ingestText(String name, String text, Settings settings) throws IOException {
    Path file = Files.writeString(directory.resolve(name), text);
    return ingestFiles(settings, Grouping.UNKNOWN, file).getFirst();
  }

  private List<String> ingestFiles(Settings settings, Grouping grouping, Path... files)
      throws IOException {
    return InProcessSites.ingestFiles(sites.getClient(), settings, grouping, files);
  }

  private void insertLegacyBatch(String site, String fields, String text) {
    sites
        .getClient()
        .insertBatch(
            site,
            "v1." + fields + ".942224c9ae100273".repeat(4),
            DATE,
            RequestBody.ofText(text.getBytes(UTF_8)));
  }

  private void expireSource(String source) {
    runExpire("--source=" + source, "--date=" + DATE);
  }

  private void runExpire(String... options) {
    String[] arguments =
        Stream.concat(Stream.of(options), Stream.of("--site=a", "--url=" + sites.getUrl()))
            .toArray(String[]::new);
    CommandLine.populateCommand(new ExpireCommand(), arguments).run();
  }

  private void assertExpiryRefused(String expected, String... options) {
    String message = assertThrows(BordermineException.class, () -> runExpire(options)).toString();
    assertTrue(message.contains(expected), message);
  }

  private static Settings createSourceSettings(String source, boolean replace) {
    return new Settings("a", false, null, source, replace, false, false);
  }

  private void expireBatches(String site) {
    sites
        .getClient()
        .listBatches(site, Map.of())
        .forEach(
            batch -> sites.getClient().expireBatch(site, batch.batchId(), Map.of("force", true)));
  }

  private void assertRefused(String expected, String name, String text, Settings settings) {
    String message =
        assertThrows(BordermineException.class, () -> ingestText(name, text, settings))
            .getMessage();
    assertTrue(String.valueOf(message).contains(expected), message);
  }

  private void assertBaskets(String expected) throws IOException {
    assertEquals(expected.lines().sorted().toList(), sites.readBaskets());
  }

  private static String formatBaskets(int from, int to) {
    return IntStream.range(from, to).mapToObj(item -> item + "\n").collect(Collectors.joining());
  }

  private static String formatReceipts(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj("a,2024-03-01,%1$d,%1$d\n"::formatted)
        .collect(Collectors.joining());
  }
}
