package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
import tools.jackson.databind.json.JsonMapper;

/** Runs whole commands with several files, beside other commands, and after earlier releases. */
@Timeout(120)
final class IngestCommandTest {
  private static final LocalDate DATE = LocalDate.of(2024, 3, 1);
  private static final String HEADER = "site,date,receipt,item\n";
  private static final String DATED = "--site=a --date=2024-03-01 --input-format=fimi";
  private static final String EARLIER_ID = "ingest.old.0123456789abcdef";

  @TempDir Path directory;
  private InProcessSites sites;
  private Path clusterFile;
  private int retrySeconds = 1;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a", "b", "c");
    clusterFile = writeClusterFile("cluster.json", sites.getUrl(), "a", "b", "c");
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  @Test
  void replaceDatesKeepsAllFilesInOneSequence() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + formatReceipts(5, 17));
    writeFile("3.csv", HEADER + formatReceipts(90, 95));
    runIngest("3.csv");
    assertContains(
        "17 baskets inserted, 5 already present, 5 removed",
        runIngest("1.csv 2.csv --replace-dates"));
    assertBaskets(formatBaskets(0, 17));
    assertEquals(
        1,
        sites.getClient().readLog("a", 2).stream()
            .filter(entry -> entry.basketCount() > 0)
            .count());
  }

  @Test
  void filesWithoutIdsAreRecognizedAfterTheyHaveReplacedADate() throws IOException {
    writeFile("1.dat", formatBaskets(0, 150));
    writeFile("2.dat", formatBaskets(150, 300));
    writeFile("copy.dat", formatBaskets(0, 150));
    runIngest("1.dat 2.dat copy.dat --replace-dates " + DATED);
    assertContains("0 baskets inserted, 150 already present", runIngest("2.dat " + DATED));
    assertBaskets(formatBaskets(0, 300));
  }

  @Test
  void replaceReportsTheReceiptsThatAllFilesLack() throws IOException {
    writeFile("0.csv", HEADER + formatReceipts(0, 20));
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + formatReceipts(5, 17));
    runIngest("0.csv");
    assertContains("lacks 3 receipts", runIngest("1.csv 2.csv --replace"));
  }

  @Test
  void expiryRefusesTwoLoadsOfWhichOneHasEveryDate() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    runIngest("x.csv --source=night");
    writeFile("x.csv", HEADER + formatReceipts(5, 6) + "a,2024-03-02,1,6\n");
    runIngest("x.csv --source=night");
    assertRefused("--all-dates", () -> runExpire("--source=night"));
    assertBaskets(formatBaskets(0, 7));
  }

  @Test
  void expiryWaitsForASiteThatMayHoldAnotherLoad() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    runIngest("x.csv --source=night");
    writeClusterFile("cluster.json", sites.getUrl(), "a", "absent");
    assertRefused("site absent", () -> runExpire("--source=night"));
    assertBaskets(formatBaskets(0, 5));
  }

  @Test
  void replacedBasketsAreSkippedOnlyWhileTheReplacementIsUnexpired() throws IOException {
    writeFile("right.dat", formatBaskets(0, 300));
    writeFile("wrong.dat", formatBaskets(300, 450));
    runIngest("right.dat " + DATED);
    runIngest("wrong.dat --replace-dates --source=wrong " + DATED);
    assertContains("0 already present, 300 skipped", runIngest("right.dat " + DATED));
    runExpire("--source=wrong");
    runIngest("right.dat " + DATED);
    assertBaskets(formatBaskets(0, 300));
  }

  @Test
  void newSourceInsertsBasketsThatAReplacementHasRemoved() throws IOException {
    writeFile("1.dat", formatBaskets(0, 200));
    writeFile("2.dat", formatBaskets(200, 400));
    runIngest("2.dat " + DATED);
    runIngest("1.dat --replace-dates " + DATED);
    runIngest("2.dat --source=second " + DATED);
    assertBaskets(formatBaskets(0, 400));
  }

  @Test
  void basketsOfReplacedReceiptsAreNotPresent() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 200));
    writeFile("wrong.csv", HEADER + formatReceipts(500, 501));
    writeFile("x.dat", formatBaskets(0, 200));
    runIngest("x.csv");
    runIngest("wrong.csv --replace-dates --source=wrong");
    runExpire("--source=wrong");
    runIngest("x.dat " + DATED);
    assertBaskets(formatBaskets(0, 200));
  }

  @Test
  void repeatOfAnExpiredBatchIsNotReportedAsPresent() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    runIngest("x.dat --batch-id=till " + DATED);
    runExpire("--site=a till");
    assertContains("0 already present, 5 skipped", runIngest("x.dat --batch-id=till " + DATED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "7"})
  void separateTablesKeepReceiptsWithOneId(String item) throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 2));
    writeFile("2.csv", HEADER + "a,2024-03-01,0," + item + "\na,2024-03-01,1,1\n");
    for (String options : List.of("", "", " --replace-dates")) {
      runIngest("1.csv 2.csv --separate-tables" + options);
      assertBaskets("0\n1\n1\n" + item);
    }
  }

  @Test
  void badRowOrRefusalInALaterFileInsertsNothing() throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 10));
    writeFile("2.csv", HEADER + "z,2024-03-01,20,1\n");
    assertRefused("not a site", () -> runIngest("1.csv 2.csv"));
    writeFile("1.dat", formatBaskets(0, 5));
    writeFile("2.dat", formatBaskets(5, 10));
    runIngest("2.dat " + DATED);
    writeFile("2.dat", formatBaskets(6, 10));
    assertRefused("differs", () -> runIngest("1.dat 2.dat " + DATED));
    assertBaskets(formatBaskets(5, 10));
  }

  @Test
  void siteOptionDoesNotMergeTheStoresOfSeveralFiles() throws IOException {
    writeFile("1.csv", HEADER + "17,2024-03-01,1,1\n");
    writeFile("2.csv", HEADER + "18,2024-03-01,1,1\n");
    assertRefused("--where", () -> runIngest("1.csv 2.csv --site=a"));
    assertBaskets("");
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 400})
  void loadThatAnotherHasOvertakenIsComparedAgain(int basketCount) throws IOException {
    writeFile("1.dat", formatBaskets(0, 300));
    writeFile("2.dat", formatBaskets(0, basketCount));
    String output = runOvertaken("2.dat " + DATED, 1, "1.dat " + DATED);
    assertContains((basketCount - 300) + " baskets inserted, 300 already present", output);
    assertBaskets(formatBaskets(0, basketCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void overlappingSpreadLoadsCountOnce(int writeNumber) throws IOException {
    writeFile("1.dat", formatBaskets(0, 600));
    writeFile("2.dat", formatBaskets(0, 900));
    String options = " --spread --input-format=fimi --parallelism=1";
    try {
      runOvertaken("1.dat" + options, writeNumber, "2.dat" + options);
    } catch (BordermineException e) {
      // The longer file has continued this source, of which the first is now a shortened version.
      assertContains("the input differs from the source 1.dat", e.toString());
    }
    assertBaskets(formatBaskets(0, 900));
  }

  @Test
  void interruptedSpreadLoadIsFoundInALongerFile() throws IOException {
    writeFile("1.dat", formatBaskets(0, 600));
    writeFile("2.dat", formatBaskets(0, 900));
    runIngest("1.dat --spread --source=first --input-format=fimi");
    runExpire("--source=first --site=a");
    runExpire("--source=first --site=c");
    runIngest("2.dat --spread --additional --input-format=fimi");
    assertBaskets(formatBaskets(0, 900));
  }

  @Test
  void concurrentLoadOfAnotherDateIsNotRefused() throws IOException {
    writeFile("1.dat", formatBaskets(0, 5));
    writeFile("2.dat", formatBaskets(5, 10));
    runOvertaken("1.dat " + DATED, 1, "2.dat " + DATED.replace("03-01", "03-02"));
    assertBaskets(formatBaskets(0, 10));
  }

  @Test
  void datedInputNeedsNoUndatedLookup() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      proxy.setUnavailablePaths(path -> path.endsWith("/receipts/lookup"));
      runCommand(
          new IngestCommand(), "x.csv", writeClusterFile("proxy.json", proxy.getUrl(), "a", "b"));
    }
    assertBaskets(formatBaskets(0, 5));
  }

  @Test
  void uploadWaitsForAReplyOfThePrimary() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      runCommand(
          new IngestCommand(), "x.csv", writeClusterFile("proxy.json", proxy.getUrl(), "a", "b"));
      assertEquals(
          List.of("POST", "PUT"),
          proxy.getMethods().stream().filter(method -> !method.equals("GET")).toList());
    }
  }

  @Test
  void tokenOfOneSiteDoesNotHideTheOthersFromTheSiteColumn() throws IOException {
    writeFile("x.csv", HEADER + "b,2024-03-01,1,1\n");
    writeFile("a.token", "token");
    assertRefused("--site is a", () -> runIngest("x.csv --site=a --token-file a.token"));
    assertBaskets("");
  }

  @Test
  void partitionedDirectoryThatAnEarlierReleaseLoadedWithoutDatesIsRefused() throws IOException {
    sites
        .getClient()
        .insertBatch(
            "a",
            EARLIER_ID,
            DATE.plusDays(9),
            RequestBody.ofText(formatBaskets(0, 5).getBytes(UTF_8)));
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(0, 5));
    assertRefused("expire --source old", () -> runIngest("days/ --site=a --input-format=fimi"));
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(5, 9));
    assertRefused(
        "expire --source old", () -> runIngest("days/ --site=a --input-format=fimi --source=old"));
    runIngest("days/date=2024-03-02/x.dat --site=a --input-format=fimi --date=2024-03-02");
    assertBaskets(formatBaskets(0, 9));
  }

  @Test
  @Timeout(30)
  void otherClientsBatchWithAPrefixOfIngestDoesNotOutdateEveryPlan() throws IOException {
    sites
        .getClient()
        .insertBatch("a", "v1.till", DATE.plusDays(1), RequestBody.ofText("9".getBytes(UTF_8)));
    writeFile("x.dat", "1\n");
    runIngest("x.dat " + DATED);
    assertBaskets("1\n9");
  }

  @Test
  void renamedDirectoryWithAnEarlierPartitionIsRefusedAfterUpgrade() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 200).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(9), body);
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(200, 230));
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(0, 90));
    writeFile("days/date=2024-03-03/x.dat", formatBaskets(90, 200));
    assertRefused("expire --source old", () -> runIngest("days/ --site=a --input-format=fimi"));
    assertBaskets(formatBaskets(0, 200));
  }

  @Test
  void spreadReceiptsStayAtTheirSiteAfterASiteIsAdded() throws IOException {
    writeClusterFile("cluster.json", sites.getUrl(), "a", "b");
    writeFile("x.csv", HEADER + formatReceipts(0, 300));
    runIngest("x.csv --spread");
    writeClusterFile("cluster.json", sites.getUrl(), "a", "b", "c");
    writeFile("x.csv", HEADER + formatReceipts(0, 301).replace(",7,7\n", ",7,1000\n"));
    assertContains(
        "1 baskets inserted, 299 already present, 1 replaced",
        runIngest("x.csv --spread --replace"));
    assertBaskets(formatBaskets(0, 7) + formatBaskets(8, 301) + "1000");
  }

  @Test
  void undatedReceiptsAreRecognizedOnALaterDay() throws IOException {
    writeFile("x.csv", formatUndatedReceipts(100, 200));
    runIngest("x.csv --site=a --date=2024-03-01");
    writeFile("x.csv", formatUndatedReceipts(100, 200).replace("150,150", "150,9"));
    assertRefused("--date 2024-03-01 --replace", () -> runIngest("x.csv --site=a --replace"));
    writeFile("x.csv", formatUndatedReceipts(110, 201));
    assertContains("1 baskets inserted, 90 already present", runIngest("x.csv --site=a"));
    writeFile("x.csv", formatUndatedReceipts(110, 201).replace("200,200", "200,9"));
    runIngest("x.csv --site=a --replace");
    assertBaskets(formatBaskets(100, 200) + "9");
  }

  @Test
  void additionalRecognizesTheFilesOfADirectory() throws IOException {
    writeFile("day/1.dat", formatBaskets(0, 200));
    writeFile("day/2.dat", formatBaskets(200, 400));
    writeFile("day/3.dat", formatBaskets(400, 405));
    runIngest("day/ " + DATED);
    runIngest("day/2.dat --additional " + DATED);
    runIngest("day/3.dat day/2.dat day/1.dat --additional " + DATED);
    assertRefused("same baskets", () -> runIngest("day/3.dat --additional " + DATED));
    assertBaskets(formatBaskets(0, 405));
  }

  @Test
  void additionalRecognizesAShuffledConcatenation() throws IOException {
    for (int index = 0; index < 3; index++) {
      writeFile(index + ".dat", formatBaskets(200 * index, 200 * index + 200));
    }
    runIngest("0.dat 1.dat 2.dat " + DATED);
    writeFile(
        "all.dat",
        (formatBaskets(0, 200) + formatBaskets(400, 600))
            .lines()
            .sorted()
            .collect(Collectors.joining("\n")));
    runIngest("all.dat --additional " + DATED);
    assertBaskets(formatBaskets(0, 600));
  }

  @Test
  void idsThatAnEarlierReleaseHasNotNormalizedAreRefused() throws IOException {
    insertReceipts(EARLIER_ID, List.of(new Receipt("10\u00A0001", List.of("green\u00A0tea"))));
    writeFile("x.csv", HEADER + "a,2024-03-01,10\u00A0001,green\u00A0tea\na,2024-03-01,2,jam\n");
    assertRefused("invisible characters", () -> runIngest("x.csv --replace"));
    runIngest("x.csv --replace-dates");
    runIngest("x.csv");
    assertBaskets("green tea\njam");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,2024-03-02,%1$d,%1$d\n", "a,2024-03-01,T%1$d,%1$d\n"})
  void fileFromWhichAnEarlierReleaseReadOtherDatesOrIdsIsRefused(String row) throws IOException {
    insertReceipts(
        EARLIER_ID,
        IntStream.range(0, 100).mapToObj(id -> new Receipt("" + id, List.of("" + id))).toList());
    writeFile(
        "x.csv",
        HEADER + IntStream.range(0, 100).mapToObj(row::formatted).collect(Collectors.joining()));
    assertRefused("expire --source old", () -> runIngest("x.csv"));
    assertBaskets(formatBaskets(0, 100));
  }

  @Test
  void editedFileFromWhichAnEarlierReleaseReadOtherIdsIsRefused() throws IOException {
    insertReceipts(
        EARLIER_ID,
        IntStream.range(0, 100)
            .mapToObj(id -> new Receipt("till-" + id, List.of("" + id)))
            .toList());
    writeFile("x.csv", HEADER + formatReceipts(1, 100));
    assertRefused("expire --source old", () -> runIngest("x.csv"));
    assertRefused("expire --source old", () -> runIngest("x.csv --source=old"));
    assertBaskets(formatBaskets(0, 100));
    assertContains("99 baskets inserted", runIngest("x.csv --additional"));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 210})
  void fileThatTheFirstReleaseLoadedWithoutItsDatesIsRefused(int receiptCount) throws IOException {
    sites
        .getClient()
        .insertBatch(
            "a",
            "v1.old.1.site.x.x.0.0000000000000000",
            DATE.plusDays(9),
            RequestBody.ofText(formatBaskets(0, 200).getBytes(UTF_8)));
    writeFile("x.csv", HEADER + formatReceipts(0, receiptCount));
    assertRefused("expire --source old", () -> runIngest("x.csv --source=old"));
    assertBaskets(formatBaskets(0, 200));
  }

  @ParameterizedTest
  @ValueSource(strings = {"5,5\n", "5,6\n", "5,7\n"})
  void undatedReceiptWhoseIdHasOtherItemsOnOneOfSeveralDatesIsRefused(String row)
      throws IOException {
    writeFile("earlier.csv", "receipt,item\n5,5\n");
    writeFile("today.csv", "receipt,item\n5,6\n");
    writeFile("correction.csv", "receipt,item\n" + row);
    runIngest("today.csv --site=a");
    runIngest("earlier.csv --site=a --date=2024-03-01");
    assertRefused("pass --date", () -> runIngest("correction.csv --site=a --replace"));
    assertRefused("pass --date", () -> runIngest("correction.csv --site=a"));
    assertBaskets("5\n6");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void separateTablesShareANamedSource(int firstId) throws IOException {
    writeFile("tills/1.csv", HEADER + formatReceipts(0, 2));
    writeFile("tills/2.csv", HEADER + formatReceipts(firstId, firstId + 2));
    for (int round = 0; round < 2; round++) {
      runIngest("tills/ --separate-tables --source=tills");
      assertBaskets(formatBaskets(0, 2) + formatBaskets(firstId, firstId + 2));
    }
    runExpire("--source=tills");
    assertBaskets("");
  }

  @Test
  void separateFilesOfANamedSourceCanGrowButNotChange() throws IOException {
    String command = "tills/ --separate-tables --source=tills " + DATED;
    writeFile("tills/1.dat", formatBaskets(0, 2));
    writeFile("tills/2.dat", formatBaskets(0, 2));
    runIngest(command);
    writeFile("tills/1.dat", formatBaskets(0, 3));
    runIngest(command);
    writeFile("tills/2.dat", formatBaskets(1, 3));
    assertRefused("differs", () -> runIngest(command));
    assertBaskets(formatBaskets(0, 2) + formatBaskets(0, 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"day/", "day/1.dat day/2.dat --replace-dates"})
  void editedFileBesideAnUnchangedFileOfItsSourceIsRefused(String firstLoad) throws IOException {
    writeFile("day/1.dat", formatBaskets(0, 200));
    writeFile("day/2.dat", formatBaskets(200, 500));
    writeFile("3.dat", formatBaskets(500, 505));
    runIngest(firstLoad + " " + DATED);
    writeFile("day/2.dat", formatBaskets(200, 500).replace("350\n", "9\n"));
    assertRefused("may repeat", () -> runIngest("day/1.dat day/2.dat " + DATED));
    writeFile("day/2.dat", formatBaskets(200, 500));
    runIngest("3.dat day/1.dat day/2.dat " + DATED);
    assertBaskets(formatBaskets(0, 505));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void separateTablesAreRecognizedAfterTheyHaveReplacedADate(int firstId) throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 200));
    writeFile("2.csv", HEADER + formatReceipts(firstId, 200));
    runIngest("1.csv 2.csv --separate-tables --replace-dates");
    runIngest("1.csv 2.csv --separate-tables");
    assertBaskets(formatBaskets(0, 200) + formatBaskets(firstId, 200));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void rotatedSeparateTablesCountOnce(int firstId) throws IOException {
    List<String> tables = List.of(formatReceipts(0, 200), formatReceipts(firstId, 200));
    for (int till = 0; till < 2; till++) {
      writeFile("tills/%d.csv".formatted(till), HEADER + tables.get(till));
    }
    runIngest("tills/ --separate-tables");
    for (int till = 0; till < 2; till++) {
      writeFile("tills/%d-old.csv".formatted(till), HEADER + tables.get(till));
      writeFile("tills/%d.csv".formatted(till), HEADER + "a,2024-03-02,1,900\n");
    }
    runIngest("tills/ --separate-tables");
    assertBaskets(formatBaskets(0, 200) + formatBaskets(firstId, 200) + "900\n900");
  }

  @Test
  void partitionOfADirectoryThatAnEarlierReleaseLoadedIsRefused() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 400).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(9), body);
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(180, 400));
    assertRefused(
        "without their dates",
        () -> runIngest("days/date=2024-03-02/ --site=a --input-format=fimi"));
    writeFile("days/date=2024-03-03/x.dat", formatBaskets(400, 405));
    runIngest("days/date=2024-03-03/ --site=a --input-format=fimi --additional");
    assertBaskets(formatBaskets(0, 405));
  }

  @ParameterizedTest
  @ValueSource(strings = {"year=2024/month=03/day=01", "dt=20240301", "dt=2024-03-01"})
  void dayOfADirectoryThatAnEarlierReleaseLoadedWithoutDatesIsRefused(String partition)
      throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 400).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(9), body);
    writeFile(partition + "/x.dat", formatBaskets(180, 400));
    assertRefused("without their dates", () -> runIngest(partition + "/x.dat " + DATED));
    assertBaskets(formatBaskets(0, 400));
    writeFile(partition + "/new.dat", formatBaskets(400, 405));
    runIngest(partition + "/new.dat --additional " + DATED);
    assertContains("5 already present", runIngest(partition + "/new.dat " + DATED));
    assertBaskets(formatBaskets(0, 405));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 9})
  void loadedPartitionIsRefusedWithItsDateAsAnOption(int arrivalDelayDays) throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 400).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(arrivalDelayDays), body);
    writeFile("date=2024-03-01/x.dat", formatBaskets(180, 400));
    assertRefused("at least 220 baskets", () -> runIngest("date=2024-03-01/x.dat " + DATED));
    assertBaskets(formatBaskets(0, 400));
    assertContains(
        "220 baskets inserted", runIngest("date=2024-03-01/x.dat --source=new " + DATED));
  }

  /** Expected to fail: new sales can have the same few baskets, and give the same requests. */
  @Test
  void tinyPartOfAnUndatedLoadIsRefusedWithItsDate() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 400).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(9), body);
    writeFile("x.dat", formatBaskets(180, 183));
    runIngest("x.dat " + DATED);
    assertBaskets(formatBaskets(0, 400) + formatBaskets(180, 183));
    abort("known bug W7: 3 baskets count twice");
  }

  @Test
  void nextDayOfADirectoryIsAcceptedAfterUpgrade() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 5).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.minusDays(1), body);
    sites.getClient().insertBatch("b", EARLIER_ID, DATE.plusDays(1), body);
    writeFile("year=2024/month=03/day=01/x.dat", formatBaskets(5, 9));
    runIngest("year=2024/month=03/day=01/x.dat " + DATED);
    assertBaskets(formatBaskets(0, 5) + formatBaskets(0, 9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--date=2024-03-01", "--date-column=year,month,day"})
  void dayOfReceiptsThatAnEarlierReleaseLoadedWithoutDatesIsRefused(String option)
      throws IOException {
    insertEarlierReceipts(DATE.plusDays(9), 0, 400);
    writeFile("year=2024/month=03/day=01/x.csv", formatUndatedReceipts(180, 400));
    assertRefused(
        "without their dates", () -> runIngest("year=2024/month=03/day=01/ --site=a " + option));
    assertBaskets(formatBaskets(0, 400));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void editedFileThatAnEarlierReleaseLoadedWithoutDatesIsRefused(int arrivalDelayDays)
      throws IOException {
    insertEarlierReceipts(DATE, 0, 20);
    insertEarlierReceipts(DATE.plusDays(arrivalDelayDays), 20, 30);
    writeFile("x.csv", HEADER + formatReceipts(1, 90).replace(",25,25", ",25,900"));
    assertRefused("without their dates", () -> runIngest("x.csv"));
    assertBaskets(formatBaskets(0, 30));
    assertContains("70 baskets inserted", runIngest("x.csv --additional"));
  }

  @Test
  void receiptsAtHour24ThatAnEarlierReleaseDatedADayEarlierAreRefused() throws IOException {
    insertEarlierReceipts(DATE, 0, 20);
    insertEarlierReceipts(DATE.minusDays(1), 20, 25);
    writeFile(
        "x.csv",
        HEADER + formatReceipts(1, 20) + formatReceipts(20, 30).replace("-01,", "-01 24:00,"));
    assertRefused("24:00", () -> runIngest("x.csv --day-start=04:00"));
    assertBaskets(formatBaskets(0, 25));
    writeFile("y.csv", HEADER + formatReceipts(25, 30).replace("-01,", "-01 24:00,"));
    assertContains("5 baskets inserted", runIngest("y.csv --day-start=04:00"));
  }

  @Test
  void nextDayWithEqualReceiptsIsAcceptedAfterUpgrade() throws IOException {
    insertEarlierReceipts(DATE.minusDays(1), 0, 30);
    writeFile("x.csv", HEADER + formatReceipts(0, 30));
    assertContains("30 baskets inserted", runIngest("x.csv"));
  }

  @Test
  void lateReceiptsWithTheNumbersOfALaterDateAreAcceptedAfterUpgrade() throws IOException {
    insertEarlierReceipts(DATE.plusDays(1), 0, 30);
    writeFile("x.csv", "receipt,item\n1,1\n2,900\n3,901\n");
    runIngest("x.csv --site=a --date=2024-03-01");
    assertBaskets(formatBaskets(0, 30) + "1\n900\n901");
  }

  @Test
  void renamedAndEditedFileThatTheFirstReleaseLoadedWithoutItsDatesIsRefused() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 200).getBytes(UTF_8));
    sites
        .getClient()
        .insertBatch("a", "v1.old.1.site.x.x.0.0000000000000000", DATE.plusDays(9), body);
    writeFile("x.csv", HEADER + formatReceipts(1, 200));
    assertRefused("expire --source old", () -> runIngest("x.csv"));
    assertBaskets(formatBaskets(0, 200));
  }

  @Test
  void idsThatAnEarlierReleaseStoredWithDirectionMarksAreRefused() throws IOException {
    insertReceipts(EARLIER_ID, List.of(new Receipt("\u202A1\u202C", List.of("1"))));
    writeFile("x.csv", HEADER + formatReceipts(1, 3));
    assertRefused("invisible characters", () -> runIngest("x.csv"));
    assertBaskets("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"receipt,item\n2,%s\n", "[\"%s\"]\n", "{\"items\":[\"%s\"]}\n", "%s\n"})
  void itemStoredWithDirectionMarksStaysOneItem(String template) throws IOException {
    String item = "\u202A4011\u202C";
    insertReceipts(
        EARLIER_ID, List.of(new Receipt("0", List.of("tea")), new Receipt("1", List.of(item))));
    writeFile("date=2024-03-02/x.txt", template.formatted(item));
    String command =
        "date=2024-03-02/x.txt --site=a" + (template.startsWith("%") ? " --input-format=fimi" : "");
    assertRefused("--item-formatting keep", () -> runIngest(command));
    assertBaskets("tea\n" + item);
    runIngest(command + " --item-formatting=KEEP");
    assertBaskets(item + "\ntea\n" + item);
    runIngest(command + " --item-formatting=REMOVE --replace-dates");
    assertBaskets(item + "\ntea\n4011");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idsInAnotherFormattingAreRefused(boolean keepsFirst) throws IOException {
    writeFile("x.csv", HEADER + "a," + DATE + ",\u202D1\u202C,egg\n");
    runIngest("x.csv --item-formatting=" + (keepsFirst ? "KEEP" : "REMOVE"));
    String command = "x.csv --item-formatting=" + (keepsFirst ? "REMOVE" : "KEEP");
    assertRefused("invisible characters", () -> runIngest(command));
    assertBaskets("egg");
    runIngest(command + " --replace-dates");
    assertBaskets("egg");
  }

  @Test
  void idThatAnotherClientStoredWithControlCharactersIsRefused() throws IOException {
    insertReceipts("frame", List.of(new Receipt("\u00021\u0003", List.of("egg"))));
    writeFile("x.csv", HEADER + "a," + DATE + ",\u00021\u0003,egg\n");
    assertRefused("invisible characters", () -> runIngest("x.csv --item-formatting=KEEP"));
    assertBaskets("egg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --replace", " --site=a --batch-id=single"})
  void plainIdAfterAnotherClientsMarkedIdIsRefused(String options) throws IOException {
    insertReceipts("frame", List.of(new Receipt("\u202D1\u202C", List.of("egg"))));
    writeFile("x.csv", HEADER + "a," + DATE + ",1,egg\n");
    assertRefused("invisible characters", () -> runIngest("x.csv" + options));
    assertBaskets("egg");
    writeFile("x.csv", HEADER + "a," + DATE + ",2,ham\n");
    runIngest("x.csv" + options);
    assertBaskets("egg\nham");
  }

  @Test
  void undatedSingleBatchIsComparedWithTheMarkedIdsOfItsArrivalDate() throws IOException {
    insertReceipts("frame", List.of(new Receipt("1", List.of("ham"))));
    writeFile("x.csv", "receipt,item\n\u202D1\u202C,egg\n");
    runIngest("x.csv --site=a --batch-id=kept --item-formatting=KEEP");
    writeFile("x.csv", "receipt,item\n1,egg\n");
    assertRefused("invisible characters", () -> runIngest("x.csv --site=a --batch-id=plain"));
    assertBaskets("egg\nham");
  }

  @Test
  void nightlyFileWithADateColumnIsAcceptedAfterUpgrade() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 5).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.minusDays(1), body);
    writeFile("export.jsonl", formatDatedBaskets(5, 9));
    runIngest("export.jsonl --site=a --source=old");
    assertBaskets(formatBaskets(0, 9));
  }

  @Test
  void undatedCopyBesideItsDatedFileCountsOnce() throws IOException {
    writeFile("dated.csv", HEADER + formatReceipts(0, 5));
    writeFile("undated.csv", formatUndatedReceipts(3, 7).replace("4,4", "4,9"));
    assertRefused("pass --date", () -> runIngest("undated.csv dated.csv --site=a"));
    writeFile("undated.csv", formatUndatedReceipts(3, 7));
    for (int round = 0; round < 2; round++) {
      runIngest("undated.csv dated.csv --site=a");
      assertBaskets(formatBaskets(0, 7));
    }
  }

  @Test
  void undatedCopyWithoutIdsBeforeItsDatedFileCountsOnce() throws IOException {
    writeFile("undated.jsonl", formatBaskets(0, 150).replaceAll("\\d+", "[\"$0\"]"));
    writeFile("dated.jsonl", formatDatedBaskets(0, 150));
    runIngest("undated.jsonl dated.jsonl --site=a");
    assertBaskets(formatBaskets(0, 150));
  }

  @Test
  void fileThatWasRemovedTwiceIsSkipped() throws IOException {
    writeFile("day.dat", formatBaskets(0, 20));
    writeFile("final.dat", formatBaskets(20, 35));
    runIngest("day.dat " + DATED);
    runIngest("day.dat --replace-dates " + DATED);
    runIngest("final.dat --replace-dates " + DATED);
    assertContains("20 skipped", runIngest("day.dat --additional " + DATED));
    assertBaskets(formatBaskets(20, 35));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --additional"})
  void renamedDirectoryOfSmallFilesIsRecognized(String option) throws IOException {
    writeFiles("day", 6, 50);
    runIngest("day/ " + DATED);
    writeFiles("renamed", 7, 50);
    assertContains(
        "50 baskets inserted, 300 already present", runIngest("renamed/ " + DATED + option));
    assertBaskets(formatBaskets(0, 350));
  }

  @Test
  void directoryOfSmallFilesIsRefusedWithAnotherDate() throws IOException {
    writeFiles("day", 6, 50);
    runIngest("day/ " + DATED);
    writeFiles("day", 7, 50);
    assertRefused("with another --site", () -> runIngest("day/ " + DATED.replace("-01", "-02")));
    assertBaskets(formatBaskets(0, 300));
  }

  @ParameterizedTest
  @ValueSource(strings = {"day/early/000.dat day/early/001.dat", "day/early/"})
  void newFileOfADirectoryDoesNotJoinTheSourceOfALoadedFile(String firstLoad) throws IOException {
    writeFiles("day/early", 2, 150);
    String firstOutput = runIngest(firstLoad + " " + DATED);
    writeFile("day/late.dat", formatBaskets(300, 500));
    for (int round = 0; round < 2; round++) {
      String output = runIngest("day/ " + DATED);
      assertContains("(source day-", output);
      assertContains("other baskets are in ", output);
    }
    runIngest(firstLoad + " day/late.dat " + DATED);
    assertBaskets(formatBaskets(0, 500));
    expirePrintedSources(firstOutput);
    assertBaskets(formatBaskets(300, 500));
  }

  @Test
  void appendedFileOfADirectoryContinuesItsSource() throws IOException {
    writeFile("day/1.jsonl", formatDatedBaskets(0, 150));
    String firstOutput = runIngest("day/1.jsonl --site=a");
    writeFile(
        "day/1.jsonl",
        formatDatedBaskets(0, 155) + formatDatedBaskets(155, 160).replace("03-01", "03-02"));
    writeFile("day/2.jsonl", formatDatedBaskets(160, 170));
    runIngest("day/ --site=a");
    runIngest("day/1.jsonl --site=a --additional");
    runIngest("day/ --site=a");
    assertBaskets(formatBaskets(0, 170));
    expirePrintedSources(firstOutput);
    assertBaskets(formatBaskets(160, 170));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 150})
  void twoSourcesDoNotMatchTheSameBasketsOfADirectory(int basketCount) throws IOException {
    writeFile("day/1.dat", formatBaskets(0, 150));
    runIngest("day/1.dat " + DATED);
    writeFile("day/2.dat", formatBaskets(0, basketCount));
    runIngest("day/ " + DATED);
    writeFile("day/3.dat", "900\n");
    runIngest("day/ " + DATED);
    assertBaskets(formatBaskets(0, 150) + formatBaskets(0, basketCount) + "900");
  }

  @ParameterizedTest
  @ValueSource(strings = {"day/early/1.dat", "day/early/"})
  void additionalRefusesADirectoryWithAnEditedFileOfAnotherSource(String firstLoad)
      throws IOException {
    writeFile("day/early/1.dat", formatBaskets(0, 150));
    runIngest(firstLoad + " " + DATED);
    writeFile("day/2.dat", formatBaskets(150, 300));
    runIngest("day/ " + DATED);
    writeFile("day/early/1.dat", formatBaskets(1, 150));
    assertRefused("differs from", () -> runIngest("day/ --additional " + DATED));
    assertBaskets(formatBaskets(0, 300));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60})
  void interleavedSmallFilesCountOnce(int basketCount) throws IOException {
    int fileCount = 120 / basketCount;
    writeFiles("day", fileCount, basketCount);
    runIngest("day/ " + DATED);
    for (int index = 0; index < fileCount; index++) {
      writeFile("day/%03d_next.dat".formatted(index), formatBaskets(120 + index, 121 + index));
    }
    assertRefused("with another --site", () -> runIngest("day/ " + DATED.replace("-01", "-02")));
    Files.move(directory.resolve("day"), directory.resolve("renamed"));
    runIngest("renamed/ --additional " + DATED);
    assertBaskets(formatBaskets(0, 120 + fileCount));
  }

  @Test
  void directoryWithOneSmallFileOfALoadedDirectoryIsRefused() throws IOException {
    writeFiles("day", 3, 60);
    runIngest("day/ " + DATED);
    writeFile("other/1.dat", formatBaskets(900, 930));
    writeFile("other/2.dat", formatBaskets(60, 120));
    assertRefused("same baskets", () -> runIngest("other/ --additional " + DATED));
    assertRefused("with another --site", () -> runIngest("other/ " + DATED.replace("-01", "-02")));
    runIngest("other/1.dat --additional " + DATED);
    assertBaskets(formatBaskets(0, 180) + formatBaskets(900, 930));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void filesOfOneBatchAreRecognizedBesideANewFile(int fileCount) throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 50 * fileCount).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE, body);
    writeFiles("day", fileCount + 1, 50);
    List<String> files =
        new ArrayList<>(
            IntStream.rangeClosed(0, fileCount).mapToObj("day/%03d.dat"::formatted).toList());
    files.add(1, files.removeLast());
    for (String option : List.of(" --additional ", " --additional ", " ")) {
      runIngest(String.join(" ", files) + option + DATED);
      assertBaskets(formatBaskets(0, 50 * fileCount + 50));
    }
  }

  @Test
  void filesOfOneSmallBatchAreRefusedBesideANewFile() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 60).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE, body);
    writeFiles("day", 3, 30);
    assertRefused(
        "same baskets",
        () -> runIngest("day/000.dat day/001.dat day/002.dat --additional " + DATED));
    assertBaskets(formatBaskets(0, 60));
  }

  @Test
  void appendedBasketsDoNotJoinTheSourceOfALaterFile() throws IOException {
    writeFiles("day", 2, 150);
    runIngest("day/000.dat day/001.dat " + DATED);
    writeFile("day/000.dat", formatBaskets(0, 150) + formatBaskets(300, 380));
    runIngest("day/ " + DATED);
    runIngest("day/000.dat --additional " + DATED);
    assertBaskets(formatBaskets(0, 380));
  }

  @Test
  void removedFilesOfADirectoryDoNotReturnWithANewFile() throws IOException {
    writeFiles("day", 3, 150);
    runIngest("day/ " + DATED);
    runIngest("day/000.dat --replace-dates " + DATED);
    writeFiles("day", 4, 150);
    assertRefused("001.dat has the same baskets", () -> runIngest("day/ " + DATED));
    runIngest("day/000.dat day/003.dat " + DATED);
    assertBaskets(formatBaskets(0, 150) + formatBaskets(450, 600));
  }

  @Test
  void loadedFileIsRefusedBelowADateDirectory() throws IOException {
    writeFile("x.dat", formatBaskets(0, 150));
    runIngest("x.dat --site=a --input-format=fimi");
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(150, 160));
    runIngest("days/ --site=a --input-format=fimi");
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(0, 150));
    assertRefused("the input repeats", () -> runIngest("days/ --site=a --input-format=fimi"));
    assertBaskets(formatBaskets(0, 160));
  }

  @Test
  void replacementOfDatesThatAnEarlierReleaseHasIgnoredIsRefused() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 300).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(9), body);
    for (int day = 1; day <= 3; day++) {
      writeFile(
          "days/date=2024-03-0%d/x.dat".formatted(day), formatBaskets(150 * day - 150, 150 * day));
    }
    String arguments = "days/ --site=a --input-format=fimi";
    assertRefused("--date-column none", () -> runIngest(arguments));
    assertRefused("expire --source old", () -> runIngest(arguments + " --replace-dates"));
    assertBaskets(formatBaskets(0, 300));
    runIngest(arguments + " --date-column=none --source=old");
    assertBaskets(formatBaskets(0, 450));
    runExpire("--source=old --all-dates");
    runIngest(arguments + " --replace-dates");
    assertBaskets(formatBaskets(0, 450));
  }

  @Test
  void tinyFileOfALoadedDirectoryCountsOnce() throws IOException {
    writeFiles("day", 12, 10);
    runIngest("day/ " + DATED);
    writeFile("other/1.dat", formatBaskets(900, 930));
    writeFile("other/2.dat", formatBaskets(10, 20));
    assertRefused("at least 10 baskets", () -> runIngest("other/ --additional " + DATED));
    runIngest("other/1.dat --additional " + DATED);
    assertBaskets(formatBaskets(0, 120) + formatBaskets(900, 930));
  }

  /** Expected to fail: new sales can have the same few baskets, and give the same requests. */
  @Test
  void repeatOfFewerThanEightBasketsCountsOnce() throws IOException {
    writeFiles("day", 40, 3);
    runIngest("day/ " + DATED);
    writeFile("other/1.dat", formatBaskets(900, 930));
    writeFile("other/2.dat", formatBaskets(3, 6));
    runIngest("other/ --additional " + DATED);
    assertBaskets(formatBaskets(0, 120) + formatBaskets(900, 930) + formatBaskets(3, 6));
    abort("known bug W54: 3 baskets count twice");
  }

  @Test
  void manyInterleavedFilesOfOneBatchCountOnce() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 500).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE, body);
    writeFiles("day", 20, 50);
    String files =
        IntStream.range(0, 10)
            .mapToObj(index -> "day/%03d.dat day/%03d.dat".formatted(index, index + 10))
            .collect(Collectors.joining(" "));
    assertRefused("000.dat: the input repeats", () -> runIngest(files + " --additional " + DATED));
    assertBaskets(formatBaskets(0, 500));
    runIngest(files.replaceAll("day/00\\d.dat ", "") + " --additional " + DATED);
    assertBaskets(formatBaskets(0, 1000));
  }

  @Test
  void replacementByAPartOfAnEarlierBatchIsRefused() throws IOException {
    var body = RequestBody.ofText(formatBaskets(0, 400).getBytes(UTF_8));
    sites.getClient().insertBatch("a", EARLIER_ID, DATE.plusDays(9), body);
    writeFile("date=2024-03-01/x.dat", formatBaskets(180, 400));
    assertRefused(
        "expire --source old", () -> runIngest("date=2024-03-01/x.dat --replace-dates " + DATED));
    writeFile("x.csv", HEADER + formatReceipts(180, 400));
    assertRefused("expire --source old", () -> runIngest("x.csv --replace-dates"));
    assertBaskets(formatBaskets(0, 400));
  }

  @Test
  void appendedConcatenationOfTwoSourcesCountsOnce() throws IOException {
    writeFile("day/a.dat", formatBaskets(0, 150));
    runIngest("day/a.dat " + DATED);
    writeFile("day/b.dat", formatBaskets(150, 200));
    runIngest("day/ " + DATED);
    writeFile("all.dat", formatBaskets(0, 210));
    runIngest("all.dat --additional " + DATED);
    runIngest("all.dat " + DATED);
    assertBaskets(formatBaskets(0, 210));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --additional"})
  void directoryThatGainsASmallFileUnderEachNameCountsOnce(String option) throws IOException {
    writeFiles("name0", 2, 150);
    runIngest("name0/ " + DATED);
    for (int round = 1; round <= 3; round++) {
      Files.move(directory.resolve("name" + (round - 1)), directory.resolve("name" + round));
      int start = 260 + 40 * round;
      if (round > 1) {
        writeFile("name%d/new%d.dat".formatted(round, round - 1), formatBaskets(start - 40, start));
      }
      writeFile("name%1$d/new%1$d.dat".formatted(round), formatBaskets(start, start + 15));
      runIngest("name" + round + "/ " + DATED + option);
      assertBaskets(formatBaskets(0, start + 15));
    }
  }

  @Test
  void oneTableWhoseFirstFileChangesCountsOnce() throws IOException {
    writeFiles("day", 6, 40);
    String files = "day/004.dat day/005.dat";
    for (int index = 3; index >= 0; index--) {
      files = "day/%03d.dat %s".formatted(index, files);
      runIngest(files + " --one-table " + DATED);
      assertBaskets(formatBaskets(40 * index, 240));
    }
  }

  @Test
  void appendedBasketThatEqualsATinySourceIsInserted() throws IOException {
    writeFile("x.dat", formatBaskets(0, 150));
    writeFile("tiny.dat", "150\n");
    runIngest("x.dat tiny.dat " + DATED);
    writeFile("x.dat", formatBaskets(0, 160));
    runIngest("x.dat tiny.dat " + DATED);
    assertBaskets(formatBaskets(0, 160) + "150");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --additional"})
  void appendedFilesOfAReplacementCountOnceBesideANewFile(String option) throws IOException {
    writeFiles("day", 2, 60);
    runIngest("day/000.dat day/001.dat --replace-dates " + DATED);
    writeFile("day/000.dat", formatBaskets(0, 60) + formatBaskets(120, 150));
    writeFile("day/001.dat", formatBaskets(60, 120) + formatBaskets(150, 160));
    writeFile("new.dat", formatBaskets(160, 220));
    for (int round = 0; round < 2; round++) {
      runIngest("day/001.dat new.dat day/000.dat " + DATED + option);
      assertBaskets(formatBaskets(0, 220));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"day/000.dat day/", "day/001.dat day/", "day/ day/001.dat"})
  void fileBesideItsDirectoryCanBeRepeated(String files) throws IOException {
    writeFiles("day", 3, 150);
    for (int round = 0; round < 2; round++) {
      runIngest(files + " " + DATED);
      assertBaskets(formatBaskets(0, 450));
    }
  }

  @Test
  void undatedReceiptsOfTheFirstReleaseCanBeAppendedToOnTheSameDay() throws IOException {
    var body = RequestBody.ofText(formatBaskets(100, 300).getBytes(UTF_8));
    sites.getClient().insertBatch("a", "v1.old.1.site.x.x.0.0000000000000000", null, body);
    for (int end : List.of(310, 320)) {
      writeFile("x.csv", formatUndatedReceipts(100, end));
      assertContains("10 baskets inserted", runIngest("x.csv --site=a"));
      assertBaskets(formatBaskets(100, end));
    }
  }

  @Test
  void lateReceiptIsAcceptedIfItsFileAlsoHasItOnTheLaterDate() throws IOException {
    insertEarlierReceipts(DATE.plusDays(1), 0, 30);
    writeFile(
        "x.csv", HEADER + formatReceipts(0, 30).replace("03-01", "03-02") + formatReceipts(5, 6));
    assertContains("1 baskets inserted, 30 already present", runIngest("x.csv"));
  }

  @Test
  void lateReceiptIsAcceptedBesideAnEarlierRunWithSeveralDates() throws IOException {
    for (int day = 0; day < 3; day++) {
      var body = RequestBody.ofReceipts(List.of(new Receipt("" + day, List.of("" + day))));
      sites
          .getClient()
          .insertBatch("a", "ingest.old.1234abcd0000000" + day, DATE.plusDays(day), body);
    }
    writeFile("x.csv", HEADER + formatReceipts(1, 2));
    assertContains("1 baskets inserted", runIngest("x.csv"));
  }

  @Test
  void replacementByAFileThatWasLoadedUndatedIsRefused() throws IOException {
    String options = " --site=a --input-format=fimi";
    writeFile("x.dat", formatBaskets(0, 150));
    runIngest("x.dat" + options);
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(0, 150));
    assertRefused("expire --source x.dat", () -> runIngest("days/ --replace-dates" + options));
    assertRefused("expire --source x.dat", () -> runIngest("x.dat --replace-dates " + DATED));
    assertBaskets(formatBaskets(0, 150));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --replace-dates"})
  void datedPartOfAnUndatedLoadIsRefused(String option) throws IOException {
    writeFile("all.csv", formatUndatedReceipts(100, 400));
    runIngest("all.csv --site=a");
    writeFile("x.dat", formatBaskets(150, 170));
    writeFile("x.csv", HEADER + formatReceipts(150, 170));
    assertRefused("at least 18 baskets", () -> runIngest("x.dat " + DATED + option));
    assertRefused("at least 18 baskets", () -> runIngest("x.csv" + option));
    assertBaskets(formatBaskets(100, 400));
  }

  @Test
  void replacementMovesAFileOnlyTogetherWithItsFormerDate() throws IOException {
    String options = " --site=a --input-format=fimi --replace-dates";
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(0, 150));
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(150, 300));
    runIngest("days/" + options);
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(150, 300));
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(0, 150));
    assertRefused("the input repeats", () -> runIngest("days/date=2024-03-01/" + options));
    runIngest("days/date=2024-03-01/ days/date=2024-03-02/" + options);
    assertBaskets(formatBaskets(0, 300));
  }

  @Test
  void repeatAtTheBoundaryOfTwoLookupsIsRefused() throws IOException {
    writeFile("x.dat", formatBaskets(500_000, 500_200) + formatBaskets(49_995, 50_005));
    runIngest("x.dat " + DATED);
    writeFile("y.dat", formatBaskets(0, 200_100));
    assertRefused("at least 9 baskets", () -> runIngest("y.dat --additional " + DATED));
  }

  @Test
  void replacementsOfTwoDatesMayHaveTheSameFewBaskets() throws IOException {
    writeFile("x.dat", formatBaskets(0, 3));
    runIngest("x.dat --replace-dates " + DATED);
    runIngest("x.dat --replace-dates " + DATED.replace("-01", "-02"));
    assertBaskets(formatBaskets(0, 3).repeat(2));
  }

  @Test
  void scatteredEqualBasketsOfSmallFilesAreNoRepeat() throws IOException {
    writeFiles("monday", 110, 1);
    runIngest("monday/ " + DATED);
    for (int index = 0; index < 110; index++) {
      writeFile("tuesday/%03d.dat".formatted(index), index + "\n900\n");
    }
    assertContains("220 baskets inserted", runIngest("tuesday/ " + DATED.replace("-01", "-02")));
  }

  @Test
  void loadedPrefixWithASmallFirstBatchCountsOnceBesideItsAppendedVersion() throws IOException {
    for (int basketCount : List.of(80, 280)) {
      writeFile("live.dat", formatBaskets(0, basketCount));
      runIngest("live.dat " + DATED);
    }
    writeFile("final.dat", formatBaskets(0, 400));
    runIngest("live.dat final.dat " + DATED);
    assertBaskets(formatBaskets(0, 400));
  }

  @Test
  void shuffledPrefixIsRefusedBesideItsAppendedVersion() throws IOException {
    writeFile("live.dat", formatBaskets(0, 140));
    runIngest("live.dat " + DATED);
    writeFile("live.dat", formatBaskets(0, 280));
    runIngest("live.dat " + DATED);
    String shuffled = formatBaskets(70, 280) + formatBaskets(0, 70);
    writeFile("live.dat", shuffled);
    writeFile("final.dat", shuffled + formatBaskets(280, 400));
    assertRefused("may repeat", () -> runIngest("live.dat final.dat " + DATED));
    assertBaskets(formatBaskets(0, 280));
  }

  @Test
  void directoryOfRemovedFilesIsSkippedOrWithANewFileRefused() throws IOException {
    writeFiles("day", 2, 200);
    writeFile("final.dat", formatBaskets(900, 910));
    runIngest("day/000.dat day/001.dat " + DATED);
    runIngest("final.dat --replace-dates " + DATED);
    assertContains("400 skipped", runIngest("day/ --additional " + DATED));
    writeFiles("day", 3, 200);
    assertRefused("has the same baskets", () -> runIngest("day/ --additional " + DATED));
    assertBaskets(formatBaskets(900, 910));
  }

  @Test
  void fileOfARemovedReplacementIsSkippedIfItsSitesHaveEnoughBasketsTogether() throws IOException {
    writeTwoSiteFile("1.jsonl", 0);
    writeTwoSiteFile("2.jsonl", 150);
    writeTwoSiteFile("final.jsonl", 300);
    runIngest("1.jsonl 2.jsonl --replace-dates");
    runIngest("final.jsonl --replace-dates");
    assertContains("150 skipped", runIngest("1.jsonl --additional"));
    assertBaskets(formatBaskets(300, 450));
  }

  @Test
  void smallFileOfAPartlyRemovedReplacementIsRefused() throws IOException {
    writeTwoSiteFile("1.jsonl", 0);
    writeTwoSiteFile("2.jsonl", 150);
    writeFile("final.dat", formatBaskets(300, 310));
    runIngest("1.jsonl 2.jsonl --replace-dates");
    runIngest("final.dat --replace-dates " + DATED);
    assertRefused("has the same baskets", () -> runIngest("1.jsonl --additional"));
    assertBaskets(formatBaskets(75, 150) + formatBaskets(225, 310));
  }

  @Test
  void fileThatWasRemovedFromOneDateIsInsertedAtAnother() throws IOException {
    writeFile("day.dat", formatBaskets(0, 150));
    writeFile("final.dat", formatBaskets(150, 160));
    runIngest("day.dat " + DATED);
    runIngest("final.dat --replace-dates " + DATED);
    runIngest("day.dat " + DATED.replace("-01", "-02"));
    assertBaskets(formatBaskets(0, 160));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200})
  void appendedFileOfAReplacementIsAccepted(int basketCount) throws IOException {
    writeFiles("day", 2, basketCount);
    String arguments = "day/000.dat day/001.dat " + DATED;
    String output = runIngest(arguments + " --replace-dates");
    String sourceReference = output.substring(output.indexOf("(source "));
    for (int end : List.of(450, 500)) {
      writeFile("day/000.dat", formatBaskets(0, basketCount) + formatBaskets(400, end));
      assertContains(
          "50 baskets inserted, %d already present %s"
              .formatted(basketCount + end - 450, sourceReference),
          runIngest(arguments));
      assertBaskets(formatBaskets(0, 2 * basketCount) + formatBaskets(400, end));
    }
    writeFile("day/001.dat", formatBaskets(basketCount + 1, 2 * basketCount));
    assertThrows(BordermineException.class, () -> runIngest(arguments));
    assertBaskets(formatBaskets(0, 2 * basketCount) + formatBaskets(400, 500));
  }

  @Test
  void separateTablesWithSmallDatesAreAcceptedAfterTheirReplacement() throws IOException {
    for (int till = 0; till < 2; till++) {
      String rows = formatReceipts(till, till + 40);
      writeFile(
          till + ".csv",
          HEADER + rows + rows.replace("03-01", "03-02") + rows.replace("03-01", "03-03"));
    }
    runIngest("0.csv 1.csv --separate-tables --replace-dates");
    assertContains(
        "0 baskets inserted, 120 already present", runIngest("0.csv 1.csv --separate-tables"));
    assertBaskets((formatBaskets(0, 40) + formatBaskets(1, 41)).repeat(3));
  }

  @Test
  void additionalRecognizesAFileOfADirectoryWithADateColumn() throws IOException {
    writeFile("day/1.jsonl", formatDatedBaskets(0, 150));
    writeFile("day/2.jsonl", formatDatedBaskets(150, 320));
    runIngest("day/ --site=a");
    runIngest("day/2.jsonl --site=a --additional");
    assertBaskets(formatBaskets(0, 320));
  }

  @Test
  void loadedFileIsFoundAtAnyPositionOfADirectory() throws IOException {
    writeFile("day/1.dat", formatBaskets(0, 70));
    writeFile("day/2.dat", formatBaskets(70, 220));
    runIngest("day/2.dat " + DATED);
    assertContains("70 baskets inserted, 150 already present", runIngest("day/ " + DATED));
    assertBaskets(formatBaskets(0, 220));
  }

  @Test
  void additionalRefusesADirectoryWithASmallLoadedFile() throws IOException {
    writeFile("day/1.dat", formatBaskets(0, 60));
    writeFile("day/2.dat", formatBaskets(60, 130));
    runIngest("day/2.dat " + DATED);
    assertRefused("same baskets", () -> runIngest("day/ --additional " + DATED));
    runIngest("day/1.dat day/2.dat " + DATED);
    assertBaskets(formatBaskets(0, 130));
  }

  @ParameterizedTest
  @ValueSource(strings = {"long.dat", "short.dat", "long.dat short.dat", "short.dat long.dat"})
  void fileThatIsAPrefixOfAnotherCountsOnce(String firstLoad) throws IOException {
    writeFile("long.dat", formatBaskets(0, 300));
    writeFile("short.dat", formatBaskets(0, 200));
    runIngest(firstLoad + " " + DATED);
    for (int round = 0; round < 2; round++) {
      runIngest("long.dat short.dat " + DATED);
      assertBaskets(formatBaskets(0, 300));
    }
  }

  @Test
  void emptyFileClearsTheSiteAndDateOfItsOptions() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    writeFile("empty.dat", "");
    runIngest("x.dat " + DATED);
    runIngest("x.dat empty.dat --replace-dates " + DATED);
    assertBaskets(formatBaskets(0, 5));
    assertContains("5 removed", runIngest("empty.dat --replace-dates " + DATED));
    assertBaskets("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--replace-dates", "--replace"})
  void sourceWithManyLoadsExpiresWithItsCorrection(String option) throws IOException {
    String source = " --source=" + "export".repeat(10);
    for (int count = 1; count <= 30; count++) {
      writeFile("x.csv", HEADER + formatReceipts(0, count));
      runIngest("x.csv" + source);
    }
    writeFile("x.csv", HEADER + formatReceipts(0, 30).replace(",0,0", ",0,900"));
    runIngest("x.csv " + option + source);
    runExpire("--date=2024-03-01" + source);
    assertBaskets("");
  }

  @Test
  void expiryDoesNotIgnoreASourceWhoseNameExtendsItsOwn() throws IOException {
    writeFile("x.csv", HEADER + formatReceipts(0, 5));
    runIngest("x.csv --source=night");
    runIngest("x.csv --source=night.late");
    assertRefused("night.late", () -> runExpire("--source=night"));
    assertBaskets(formatBaskets(0, 5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/sites/c/", "/v1/sites/c/batches/"})
  void outdatedSiteIsPlannedAgainWhileAnotherIsDown(String unavailablePath) throws IOException {
    writeFile("other.dat", formatBaskets(0, 5));
    writeFile(
        "x.jsonl",
        formatDatedBaskets(5, 10).replace("{", "{\"site\":\"a\",")
            + formatDatedBaskets(10, 15).replace("{", "{\"site\":\"c\","));
    retrySeconds = 60;
    try (var proxy =
        new InterceptingProxy(sites.getUrl(), 1, () -> runIngest("other.dat " + DATED))) {
      proxy.setUnavailablePaths(path ->
          path.startsWith(unavailablePath)
              && sites.getClient().listBatches("a", Map.of()).size() < 2);
      runCommand(
          new IngestCommand(),
          "x.jsonl --additional",
          writeClusterFile("proxy.json", proxy.getUrl(), "a", "b", "c"));
    }
    assertBaskets(formatBaskets(0, 15));
  }

  /** Expected to fail; see docs/known-issues.md. */
  @Test
  void spreadLoadReachesTheOtherSitesWhileOneIsDown() throws IOException {
    writeFile("x.dat", formatBaskets(0, 30));
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      proxy.setUnavailablePaths(path -> path.startsWith("/v1/sites/c/"));
      Path cluster = writeClusterFile("proxy.json", proxy.getUrl(), "a", "b", "c");
      assertEquals(
          ErrorCode.UNAVAILABLE,
          assertThrows(
                  BordermineException.class,
                  () ->
                      runCommand(new IngestCommand(), "x.dat --spread --date=2024-03-01", cluster))
              .getCode());
    }
    assertEquals(List.of(), sites.readBaskets(), "O26 no longer shows: update the README");
    abort("known bug O26: the running sites got no basket");
  }

  @Test
  void spreadLoadInsertsItsOtherDatesIfTheLastIsOutsideTheWindow() throws Exception {
    sites.close();
    sites = new InProcessSites(directory.resolve("window"), 36_000, "a", "b", "c");
    writeClusterFile("cluster.json", sites.getUrl(), "a", "b", "c");
    writeFile(
        "x.jsonl", formatDatedBaskets(0, 9) + formatDatedBaskets(9, 10).replace("2024", "2099"));
    assertRefused("date 2099-03-01 is outside", () -> runIngest("x.jsonl --spread"));
    assertBaskets(formatBaskets(0, 9));
  }

  /** Runs {@code first}, and all of {@code second} just before its write {@code writeNumber}. */
  private String runOvertaken(String first, int writeNumber, String second) throws IOException {
    try (var proxy = new InterceptingProxy(sites.getUrl(), writeNumber, () -> runIngest(second))) {
      String output =
          runCommand(
              new IngestCommand(),
              first,
              writeClusterFile("proxy.json", proxy.getUrl(), "a", "b", "c"));
      assertTrue(proxy.hasRunTask());
      return output;
    }
  }

  private String runIngest(String arguments) {
    return runCommand(new IngestCommand(), arguments, clusterFile);
  }

  private void runExpire(String arguments) {
    runCommand(new ExpireCommand(), arguments, clusterFile);
  }

  private void expirePrintedSources(String output) {
    output
        .lines()
        .forEach(line ->
            runExpire(line.replaceAll(".*\\(source (.*?)\\).*", "--source=$1 --all-dates")));
  }

  /** Returns the standard output. A word with a dot or a slash is a file. */
  private String runCommand(Runnable command, String arguments, Path cluster) {
    String[] words =
        Stream.concat(
                Arrays.stream(arguments.split(" ", -1))
                    .map(word ->
                        word.matches("[^-].*[./].*") ? directory.resolve(word).toString() : word),
                Stream.of("--cluster=" + cluster, "--retry-seconds=" + retrySeconds))
            .toArray(String[]::new);
    PrintStream original = System.out;
    var output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      CommandLine.populateCommand(command, words).run();
    } finally {
      System.setOut(original);
    }
    return output.toString(UTF_8);
  }

  private Path writeClusterFile(String name, URI url, String... siteIds) throws IOException {
    List<Object> entries = new ArrayList<>();
    for (String site : siteIds) {
      entries.add(Map.of("id", site, "primary", "host", "replica", "host"));
    }
    Map<String, Object> cluster =
        Map.of(
            "queryUrls",
            List.of(url),
            "processes",
            List.of(Map.of("id", "host", "url", url)),
            "sites",
            entries);
    return writeFile(name, JsonMapper.shared().writeValueAsString(cluster));
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text);
  }

  /** Writes files of {@code basketCount} baskets each, which are numbered from 0 across them. */
  private void writeFiles(String directoryName, int fileCount, int basketCount) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      writeFile(
          "%s/%03d.dat".formatted(directoryName, index),
          formatBaskets(index * basketCount, (index + 1) * basketCount));
    }
  }

  /** Writes 75 dated baskets for site a, and the next 75 for site b. */
  private void writeTwoSiteFile(String name, int from) throws IOException {
    writeFile(
        name,
        formatDatedBaskets(from, from + 75).replace("{", "{\"site\":\"a\",")
            + formatDatedBaskets(from + 75, from + 150).replace("{", "{\"site\":\"b\","));
  }

  private void insertReceipts(String batchId, List<Receipt> receipts) {
    sites.getClient().insertBatch("a", batchId, DATE, RequestBody.ofReceipts(receipts));
  }

  /** Stores the receipts of {@link #formatReceipts} under {@code date}, as release 0.3.0 did. */
  private void insertEarlierReceipts(LocalDate date, int from, int to) {
    List<Receipt> receipts =
        IntStream.range(from, to).mapToObj(id -> new Receipt("" + id, List.of("" + id))).toList();
    sites
        .getClient()
        .insertBatch(
            "a", "ingest.old.%016x".formatted(from), date, RequestBody.ofReceipts(receipts));
  }

  private static void assertRefused(String expected, Runnable command) {
    assertContains(expected, assertThrows(BordermineException.class, command::run).toString());
  }

  private static void assertContains(String expected, String text) {
    assertTrue(text.contains(expected), text);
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

  private static String formatDatedBaskets(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj("{\"date\":\"2024-03-01\",\"items\":[\"%d\"]}\n"::formatted)
        .collect(Collectors.joining());
  }

  private static String formatUndatedReceipts(int from, int to) {
    return "receipt,item\n" + formatReceipts(from, to).replace("a,2024-03-01,", "");
  }
}
