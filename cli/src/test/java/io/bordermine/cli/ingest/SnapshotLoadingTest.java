package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest} of input without ids: snapshots, sources and batch ids. */
final class SnapshotLoadingTest extends CommandFixture {
  @ParameterizedTest
  @ValueSource(ints = {3, 120_000})
  void renamedAndShuffledFileCountsOnce(int basketCount) throws IOException {
    writeFile("x.dat", formatBaskets(0, basketCount));
    writeFile("y.dat", formatBaskets(2, basketCount) + "1\n0\n");
    assertOutput(basketCount + " baskets inserted, 0 already present", "ingest x.dat" + DATED);
    assertUnchanged("0 baskets inserted, " + basketCount + " already", "ingest y.dat" + DATED);
    assertBaskets(formatBaskets(0, basketCount));
  }

  @ParameterizedTest
  @CsvSource({"0, 305", "1, 301", "0, 299", "300, 600"})
  void otherContentOfALoadedDateIsRefused(int from, int to) {
    writeFile("x.dat", formatBaskets(0, 300));
    runCommand("ingest x.dat" + DATED);
    writeFile("x.dat", formatBaskets(from, to));
    assertRefused("site a, 2024-03-01 has 300 baskets that differ", "ingest x.dat" + DATED);
  }

  @Test
  void equalBasketsCountAtAnotherSiteButNeedAdditionalOnAnotherDate() throws IOException {
    writeFile("x.dat", "tea\n".repeat(100));
    runCommand("ingest x.dat" + DATED);
    runCommand("ingest x.dat" + DATED.replace("=a", "=b"));
    String nextDate = "ingest x.dat" + DATED.replace("03-01", "03-02");
    for (String option : List.of("", " --source=again", " --batch-id=again", " --replace-dates")) {
      assertRefused("--additional", nextDate + option);
    }
    runCommand(nextDate + " --additional");
    assertUnchanged("100 already present", nextDate);
    assertBaskets("tea\n".repeat(300));
  }

  @Test
  void equalDatesOfOneInputAreRefusedBeforeAnyWrite() {
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(0, 20));
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(0, 20));
    assertRefused("--additional", "ingest days/ --site=a" + FIMI);
  }

  @Test
  void sourceOfSeveralDatesIsRefusedUnderOneDate() {
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(0, 10));
    writeFile("days/date=2024-03-03/x.dat", formatBaskets(10, 20));
    writeFile("all.dat", formatBaskets(0, 20));
    runCommand("ingest days/ --source=week --site=a" + FIMI);
    assertRefused("in source week", "ingest days/ --source=again --site=a" + FIMI);
    assertRefused("in source week", "ingest all.dat" + DATED);
  }

  @Test
  void filesOfADirectoryAreOneSnapshotHoweverTheyAreNamed() throws IOException {
    writeFile("day/1.dat", formatBaskets(0, 200));
    writeFile("day/2.dat", formatBaskets(200, 400));
    writeFile("all.dat", formatBaskets(200, 400) + formatBaskets(0, 200));
    runCommand("ingest day/" + DATED);
    assertUnchanged("400 already present", "ingest day/2.dat day/1.dat" + DATED);
    assertUnchanged("400 already present", "ingest all.dat" + DATED);
    assertRefused("--source NAME", "ingest day/2.dat" + DATED);
    assertRefused("--source NAME", "ingest day/2.dat --additional" + DATED);
    assertUnchanged("400 already present", "ingest day/1.dat day/2.dat --additional" + DATED);
    assertBaskets(formatBaskets(0, 400));
  }

  @ParameterizedTest
  @ValueSource(strings = {"day/1.dat day/./1.dat", "day/ day/1.dat"})
  void fileThatIsNamedTwiceIsRefused(String paths) {
    writeFile("day/1.dat", formatBaskets(0, 5));
    assertRefused("named twice", "ingest " + paths + DATED);
  }

  @Test
  void growingDirectoryOfDatesAddsItsNewDates() throws IOException {
    writeFile("days/date=2024-03-01/x.dat", formatBaskets(0, 5));
    runCommand("ingest days/ --site=a" + FIMI);
    writeFile("days/date=2024-03-02/x.dat", formatBaskets(5, 9));
    assertOutput("4 baskets inserted, 5 already present", "ingest days/ --site=a" + FIMI);
    assertBaskets(formatBaskets(0, 9));
  }

  @Test
  void sourceAddsItsFilesOnce() throws IOException {
    writeFile("1.dat", formatBaskets(0, 5));
    writeFile("2.dat", formatBaskets(5, 60_000));
    writeFile("3.dat", formatBaskets(0, 2));
    runCommand("ingest 1.dat" + DATED);
    assertOutput("59997 baskets inserted", "ingest 2.dat 3.dat --source=till" + DATED);
    assertUnchanged("59997 already present", "ingest 3.dat 2.dat --source=till" + DATED);
    assertRefused("its sources include [till]", "ingest 2.dat 3.dat" + DATED);
    assertRefused("remove all dates of that source", "ingest 2.dat --source=till" + DATED);
    assertRefused("till", "ingest 2.dat 3.dat --source=till" + DATED.replace("03-01", "03-02"));
    assertBaskets(formatBaskets(0, 60_000) + formatBaskets(0, 2));
  }

  @Test
  void fileWithoutIdsIsRefusedBesideReceiptsOrATillsBatch() {
    writeFile("x.dat", formatBaskets(0, 5));
    insertReceipts("receipts", DATE, new Receipt("1", List.of("1")));
    sites.getClient().insertBatch("b", "till", DATE, RequestBody.ofText("1".getBytes(UTF_8)));
    assertRefused("--source NAME", "ingest x.dat" + DATED);
    assertRefused("--source NAME", "ingest x.dat" + DATED.replace("=a", "=b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "7"})
  void separateTablesKeepReceiptsWithOneId(String item) throws IOException {
    writeFile("1.csv", HEADER + formatReceipts(0, 2));
    writeFile("2.csv", HEADER + "a,2024-03-01,0," + item + "\na,2024-03-01,1,1\n");
    for (String options : List.of("", "", " --replace-dates --date=2024-03-01", "")) {
      runCommand("ingest 1.csv 2.csv --separate-tables" + options);
      assertBaskets("0\n1\n1\n" + item);
    }
  }

  @Test
  void separateTablesShareANamedSource() throws IOException {
    writeFile("tills/1.csv", HEADER + formatReceipts(0, 2));
    writeFile("tills/2.csv", HEADER + formatReceipts(1, 3));
    runCommand("ingest tills/ --separate-tables --source=tills");
    assertUnchanged("4 already present", "ingest tills/ --separate-tables --source=tills");
    assertBaskets("0\n1\n1\n2");
    runCommand("expire --source=tills");
    assertBaskets("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --batch-id=one"})
  void itemsKeepTheirPunctuation(String option) throws IOException {
    writeFile("x.jsonl", "[\"a,b\",\"[c]\",\"\\\"d\\\\\"]\n");
    writeFile("y.jsonl", "[\"green \\\"tea\\\"\",\"é\"]\n");
    writeFile("z.jsonl", "[\"e\"]\n");
    String command = "ingest x.jsonl y.jsonl z.jsonl --site=a" + option;
    runCommand(command);
    assertUnchanged("3 already present", command);
    assertBaskets("\"d\\ [c] a,b\ngreen \"tea\" é\ne");
  }

  @Test
  void batchIdIsTheKeyOfItsInput() throws IOException {
    writeFile("x.dat", formatBaskets(0, 5));
    writeFile("y.dat", formatBaskets(5, 7));
    assertOutput("5 baskets inserted", "ingest x.dat --batch-id=first" + DATED);
    assertUnchanged(
        "0 baskets inserted, 5 already present", "ingest x.dat --batch-id=first" + DATED);
    assertRefused("first", "ingest y.dat --batch-id=first" + DATED);
    runCommand("ingest y.dat --batch-id=second" + DATED);
    assertBaskets(formatBaskets(0, 7));
  }

  @Test
  void repeatOfAnExpiredBatchIsNotReportedAsPresent() {
    writeFile("x.dat", formatBaskets(0, 5));
    runCommand("ingest x.dat --batch-id=till" + DATED);
    runCommand("expire --site=a till");
    assertUnchanged("0 already present, 5 skipped", "ingest x.dat --batch-id=till" + DATED);
  }

  @Test
  void undatedFileIsRefusedWithAWindowOrBesideDates() throws Exception {
    writeFile("x.dat", formatBaskets(0, 5));
    runCommand("ingest x.dat" + DATED);
    assertRefused("--date", "ingest x.dat --site=a" + FIMI);
    restartWithWindow();
    assertRefused("--date", "ingest x.dat --site=a" + FIMI);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --source=day", " --replace-dates"})
  void interruptedLoadIsInvisibleAndItsRerunCountsOnce(String option) throws IOException {
    writeFile("x.dat", formatBaskets(0, 120_000));
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      proxy.setFailingRequests(ErrorCode.UNAVAILABLE, request -> request.contains("parts="));
      connectTo(proxy.getUrl());
      assertFails("UNAVAILABLE", "ingest x.dat" + DATED + option);
    }
    assertEquals("a: failed after 0 baskets inserted, 0 already present\n", lastOutput);
    assertBaskets("");
    connectTo(sites.getUrl());
    assertOutput("120000 baskets inserted", "ingest x.dat" + DATED + option);
    assertBaskets(formatBaskets(0, 120_000));
  }

  @ParameterizedTest
  @CsvSource({"300, 1", "60000, 1", "60000, 2"})
  void loadThatAnEqualOneOvertakesCountsOnce(int basketCount, int writeNumber) throws IOException {
    writeFile("x.dat", formatBaskets(0, basketCount));
    writeFile("copy.dat", formatBaskets(0, basketCount));
    runWithInterveningWrite(
        "ingest x.dat" + DATED, writeNumber, () -> runCommand("ingest copy.dat" + DATED));
    assertContains("0 baskets inserted, " + basketCount + " already present", lastOutput);
    assertBaskets(formatBaskets(0, basketCount));
  }

  @Test
  void loadThatAnotherOvertakesIsRefused() throws IOException {
    writeFile("x.dat", formatBaskets(0, 300));
    writeFile("y.dat", formatBaskets(0, 400));
    var failure =
        assertThrows(
            BordermineException.class,
            () ->
                runWithInterveningWrite(
                    "ingest y.dat" + DATED, 1, () -> runCommand("ingest x.dat" + DATED)));
    assertEquals(ErrorCode.BATCH_CONFLICT, failure.getCode());
    assertBaskets(formatBaskets(0, 300));
  }
}
