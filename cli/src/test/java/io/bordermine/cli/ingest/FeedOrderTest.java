package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No followed file undoes a newer one. */
class FeedOrderTest extends FeedFixture {
  private static final String EXPORT = HEADER + "a,2024-03-01,1,tea\na,2024-03-01,2,tea\n";
  private static final String OVERLONG_LINE = HEADER + "unknown,".repeat(10_000);
  private static final String CORRECTION = HEADER + "a,2024-03-01,1,jam\n";

  /** The same times and arrivals can be those of an export, and its correction by a slow clock. */
  @ParameterizedTest
  @CsvSource({"'', rejected", "' --synchronized-clocks', done"})
  void olderFileThatArrivesWhileANewerOneWaitsUndoesNothing(String options, String status)
      throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace" + options)) {
      addFile("newer.csv", CORRECTION, 20);
      runPass(feed, 0);
      addFile("export.csv", EXPORT, 10);
      runPass(feed, 2);
      String log = runPass(feed, 28) + runPass(feed, 2);
      assertContains("newer.csv: done", log);
      assertContains("export.csv: " + status, log);
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void olderFileThatKeepsChangingDelaysTheOthersOnce() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("new.csv", CORRECTION, 100);
      for (int second = 0; second <= 60; second += 20) {
        addFile("growing.csv", EXPORT, second);
        runPass(feed, 20);
      }
    }
    assertBaskets("jam");
  }

  @Test
  void lateFileReplacesOnlyTheReceiptsThatNoNewerFileHas() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("first.csv", HEADER + "a,2024-03-01,2,rye\n", 5);
      addFile("correction.csv", CORRECTION + "b,2024-03-01,2,oat\na,2024-03-02,2,oat\n", 20);
      loadFiles(feed);
    }
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT, 10);
      assertContains(
          "rejected, 0 baskets inserted, 0 already present, 1 replaced, 1 skipped as corrected",
          loadFiles(feed));
      assertContains(
          "1 receipts stay as",
          Files.readString(directory.resolve("rejected/export.csv.error.txt")));
    }
    assertBaskets("jam\ntea\noat\noat");
  }

  @Test
  void lateFileInsertsTheReceiptsOfANewerFileThatHaveExpired() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("correction.csv", CORRECTION + "a,2024-03-01,2,jam\n", 20);
      loadFiles(feed);
      runCommand("expire --date=2024-03-01");
      writeFile("manual.csv", CORRECTION);
      runCommand("ingest manual.csv");
      addFile("export.csv", EXPORT, 10);
      loadFiles(feed);
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void fileThatWaitsForTheDayRuleOfOneSiteUndoesNothingAtAnother() throws Exception {
    String header = "site,receipt,time,item\n";
    writeFile("first.csv", header + "a,1,2024-03-01 12:00,rye\n");
    runCommand("ingest first.csv --time-column=time --day-start=04:00 --time-zone=UTC");
    addFile(
        "export.csv",
        header + "a,5,2024-03-02 23:59,egg\na,5,2024-03-03 00:01,oat\nb,1,2024-03-02 12:00,tea\n");
    addFile("correction.csv", header + "b,1,2024-03-02 12:00,jam\n");
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setFailingRequests(ErrorCode.UNAVAILABLE, request -> request.contains("/sites/a/"));
      try (DirectoryFeed feed = openFeed(" --replace --time-column=time")) {
        assertContains("export.csv: waiting", loadFiles(feed));
        proxy.setFailingRequests(ErrorCode.UNAVAILABLE, _ -> false);
        runUntilDone(feed, 2);
      }
    }
    assertBaskets("rye\negg oat\njam");
  }

  @Test
  void rejectedFileThatIsMovedBackSkipsTheSitesThatHaveIt() throws IOException {
    addFile("export.csv", EXPORT + "b,2024-03-01,1,oat\n");
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setFailingRequests(
          ErrorCode.BATCH_CONFLICT, request -> request.startsWith("PUT /v1/sites/b/"));
      try (DirectoryFeed feed = openFeed(" --replace")) {
        assertContains("export.csv: rejected", loadFiles(feed));
      }
    }
    connectTo(sites.getUrl());
    writeFile("manual.csv", CORRECTION);
    runCommand("ingest manual.csv --replace");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      runPass(feed, 0);
      Files.move(directory.resolve("rejected/export.csv"), directory.resolve("in/export.csv"));
      assertContains("export.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\ntea\noat");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAppliesOnlyTheBatchesThatHaveNotCommitted(boolean isCommitted) throws Exception {
    writeFile("first.csv", EXPORT.replace("tea", "rye"));
    runCommand("ingest first.csv");
    addFile("export.csv", EXPORT);
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setDelayedRequests(InterceptingProxy::isWrite);
      try (DirectoryFeed feed = openFeed(" --replace")) {
        assertContains("export.csv: waiting", loadFiles(feed));
      }
      if (isCommitted) {
        assertEquals(200, proxy.deliverDelayedRequests().getFirst());
      }
    }
    connectTo(sites.getUrl());
    writeFile("manual.csv", CORRECTION);
    runCommand("ingest manual.csv --replace");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      assertContains("export.csv: done", loadFiles(feed));
    }
    assertBaskets(isCommitted ? "jam\ntea" : "tea\ntea");
  }

  @Test
  void olderFileUndoesNoWriteWhoseReplyWasLost() throws Exception {
    addFile("correction.csv", CORRECTION, 20);
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setDelayedRequests(InterceptingProxy::isWrite);
      try (DirectoryFeed feed = openFeed(" --replace")) {
        assertContains("correction.csv: waiting", loadFiles(feed));
      }
      assertEquals(200, proxy.deliverDelayedRequests().getFirst());
    }
    connectTo(sites.getUrl());
    addFile("export.csv", EXPORT, 10);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      runPass(feed, 0);
      Files.writeString(directory.resolve("in/correction.csv"), "a,2024-03-01,3,oat\n", APPEND);
      assertContains("export.csv: rejected", runPass(feed, 30));
      assertContains("correction.csv: done", runPass(feed, 30));
    }
    assertBaskets("jam\ntea\noat");
  }

  /** The site stores no batch for a file whose receipts it has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void growthUndoesNoCorrectionOfAnotherWriter(boolean isPresent) throws IOException {
    if (isPresent) {
      writeFile("first.csv", EXPORT);
      runCommand("ingest first.csv");
    }
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT);
      loadFiles(feed);
      writeFile("manual.csv", CORRECTION);
      runCommand("ingest manual.csv --replace");
      Files.writeString(directory.resolve("in/done/export.csv"), "a,2024-03-01,2,oat\n", APPEND);
      runPass(feed, 30);
      assertContains("export.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\noat tea");
  }

  @Test
  void rejectedFileKeepsItsPositionWhenItIsEdited() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT + "unknown,2024-03-01,3,oat\n");
      addFile("correction.csv", CORRECTION);
      loadFiles(feed);
      Files.delete(directory.resolve("rejected/export.csv"));
      addFile("export.csv", EXPORT);
      loadFiles(feed);
      assertBaskets("jam\ntea");
      // The next file of that name is a new one.
      addFile("export.csv", HEADER + "a,2024-03-01,1,rye\n");
      loadFiles(feed);
    }
    assertBaskets("rye\ntea");
  }

  @Test
  void fileFromBeforeTheHistoryReplacesNothing() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("correction.csv", CORRECTION, 20);
      loadFiles(feed);
    }
    advanceStateAge(8);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      runPass(feed, 0);
      assertEquals(List.of("horizon", "lock"), listFiles("in/.bordermine"));
      addFile("export.csv", EXPORT, 10);
      addFile("other.csv", HEADER + "a,2024-03-01,3,oat\n", 11);
      assertContains("older than one that was loaded over a week ago", loadFiles(feed));
    }
    assertBaskets("jam\noat");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Corrections\n"})
  void newFileWithTheNameOfADeletedRejectedOneHasItsOwnTime(String title) throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("correction.csv", title + HEADER + "unknown,2024-03-01,3,oat\n");
      loadFiles(feed);
      deleteRejectedFile("correction.csv");
      addFile("export.csv", EXPORT);
      loadFiles(feed);
      addFile("correction.csv", title + CORRECTION);
      assertContains("correction.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairAfterAWeekUndoesNoCorrection(boolean isRemovedFirst) throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT + "unknown,2024-03-01,3,oat\n");
      loadFiles(feed);
    }
    advanceStateAge(8);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("correction.csv", CORRECTION);
      loadFiles(feed);
      deleteRejectedFile("export.csv");
      if (isRemovedFirst) {
        loadFiles(feed);
      }
      addFile("export.csv", EXPORT);
      runPass(feed, 30);
      assertContains("1 receipts stay as", runPass(feed, 30));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void timeInTheFutureOrdersOnlyAmongSuchTimes() throws IOException {
    long futureSecond = Instant.now().getEpochSecond() + 3600;
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT, futureSecond);
      loadFiles(feed);
      addFile("older.csv", HEADER + "a,2024-03-01,2,rye\n", futureSecond - 1);
      assertContains("older.csv: rejected", loadFiles(feed));
      addFile("correction.csv", CORRECTION);
      Files.setLastModifiedTime(
          directory.resolve("in/correction.csv"), FileTime.from(Instant.now()));
      assertContains("correction.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  /** One clock gives the same times and arrivals to a correction and a late export. */
  @Test
  void fileWhoseClockIsLessFarAheadIsReportedUntilItIsLoadedManually() throws IOException {
    long nowSecond = Instant.now().getEpochSecond();
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT, nowSecond + 86_400);
      loadFiles(feed);
      addFile("correction.csv", CORRECTION, nowSecond + 3600);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("tea\ntea");
    runCommand("ingest rejected/correction.csv --replace");
    assertBaskets("jam\ntea");
  }

  static Stream<Arguments> listRepairs() {
    String unknownSite = EXPORT.replace("\na,", "\nunknown,");
    String badLine = EXPORT + "unknown,2024-03-01,3,oat\n";
    return Stream.of(
        arguments(unknownSite, "export.csv", true),
        arguments(unknownSite.replace(',', ';').toUpperCase(Locale.ROOT), "export.csv", true),
        arguments(unknownSite, "export (copy).csv", false),
        arguments(EXPORT.replace("\na,2024-03-01", "\nunknown,1 March"), "repaired.csv", false),
        arguments(HEADER + "unknown,2024-03-01,R-001,tea\n", "repaired.csv", true),
        arguments(
            "{\"id\": 1, \"items\": [\"t\\u0065a\"], \"site\": \"z\"}\n", "repaired.csv", true),
        arguments(OVERLONG_LINE, "repaired.csv", true),
        arguments(badLine, "export.csv", false),
        arguments(badLine, "export.csv", true),
        arguments(badLine, "repaired.csv", true));
  }

  @ParameterizedTest
  @MethodSource("listRepairs")
  void repairInACopyUndoesNoCorrection(String refused, String name, boolean isRemoved)
      throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", refused);
      assertContains("export.csv: rejected", loadFiles(feed));
      if (isRemoved) {
        deleteRejectedFile("export.csv");
        loadFiles(feed);
      }
    }
    advanceStateAge(30);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("correction.csv", CORRECTION);
      assertContains("correction.csv: done", loadFiles(feed));
      addFile(name, EXPORT);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void correctionThatResemblesARejectedFileIsNotUndoneByItsRepair() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT + "unknown,2024-03-01,3,oat\n");
      addFile("correction.csv", EXPORT + "a,2024-03-01,3,jam\n");
      assertContains("correction.csv: done", loadFiles(feed));
      addFile("repaired.csv", EXPORT + "a,2024-03-01,3,oat\n");
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("tea\ntea\njam");
  }

  /** It may be a new file, so a later time than that of the rejected one does not suffice. */
  @ParameterizedTest
  @CsvSource({"20, rejected, tea", "40, done, jam"})
  void onlyAFileAfterItsOwnTimeReplacesAPossibleRepair(int epochSecond, String status, String item)
      throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT + "unknown,2024-03-01,3,oat\n", 10);
      loadFiles(feed);
      addFile("second.csv", EXPORT, 30);
      assertContains("second.csv: done", loadFiles(feed));
    }
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("late.csv", CORRECTION, epochSecond);
      assertContains("late.csv: " + status, loadFiles(feed));
    }
    assertBaskets(item + "\ntea");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionIsNotUndoneByAnExportThatWaitsForAnOutage(boolean isAppended) throws Exception {
    String firstRow = (isAppended ? "a" : "unknown") + ",2024-03-01,3,oat\n";
    String rows = "a,2024-03-01,4,oat\na,2024-03-01,5,oat\n";
    String correctedRow = "a,2024-03-01,1,jam\n";
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      try (DirectoryFeed feed = openFeed(" --replace")) {
        addFile("first.csv", HEADER + rows + firstRow);
        loadFiles(feed);
        proxy.setFailingRequests(ErrorCode.UNAVAILABLE, _ -> true);
        addFile("export.csv", EXPORT);
        assertContains("export.csv: waiting", loadFiles(feed));
        if (isAppended) {
          Files.writeString(directory.resolve("in/done/first.csv"), correctedRow, APPEND);
          runPass(feed, 30);
        } else {
          addFile("second.csv", HEADER + rows + correctedRow);
        }
        assertContains(": waiting", loadFiles(feed));
      }
      proxy.setFailingRequests(ErrorCode.UNAVAILABLE, _ -> false);
      try (DirectoryFeed feed = openFeed(" --replace")) {
        String log = loadFiles(feed);
        assertContains("export.csv: done", log);
        assertContains(isAppended ? "1 receipts stay as" : "second.csv: done", log);
      }
    }
    assertBaskets(isAppended ? "oat\noat\noat\ntea\ntea" : "oat\noat\njam\ntea");
  }

  @Test
  void secondReExportOfARejectedFileApplies() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("first.csv", EXPORT + "unknown,2024-03-01,3,oat\n");
      addFile("second.csv", EXPORT + "a,2024-03-01,3,oat\n");
      assertContains("second.csv: done", loadFiles(feed));
      addFile("third.csv", EXPORT + "a,2024-03-01,3,jam\n");
      assertContains("third.csv: done", loadFiles(feed));
    }
    assertBaskets("tea\ntea\njam");
  }

  @Test
  void lateFileUndoesNoAppendedCorrection() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("corrections.csv", HEADER + "a,2024-03-01,3,oat\n", 10);
      loadFiles(feed);
      Files.writeString(
          directory.resolve("in/done/corrections.csv"), "a,2024-03-01,1,jam\n", APPEND);
      runPass(feed, 30);
      assertContains("corrections.csv: done", loadFiles(feed));
      addFile("export.csv", EXPORT, 20);
      assertContains("1 receipts stay as", loadFiles(feed));
      // The first version had this receipt, so the late file is certainly newer.
      addFile("other.csv", HEADER + "a,2024-03-01,3,rye\n", 21);
      assertContains("other.csv: done", loadFiles(feed));
    }
    assertBaskets("rye\njam\ntea");
  }

  @Test
  void rejectedFileThatIsMovedBackUndoesNoCorrectionThatResemblesIt() throws IOException {
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      try (DirectoryFeed feed = openFeed(" --replace")) {
        proxy.setFailingRequests(ErrorCode.LIMIT_EXCEEDED, InterceptingProxy::isWrite);
        addFile("export.csv", EXPORT);
        assertContains("export.csv: rejected", loadFiles(feed));
        proxy.setFailingRequests(ErrorCode.LIMIT_EXCEEDED, _ -> false);
        addFile("correction.csv", EXPORT.replace("tea", "jam"));
        assertContains("correction.csv: done", loadFiles(feed));
        Files.move(directory.resolve("rejected/export.csv"), directory.resolve("in/export.csv"));
        assertContains("export.csv: done", loadFiles(feed));
      }
    }
    assertBaskets("jam\njam");
  }

  @Test
  void pauseInsideAQuantityOfARepairVoidsNothing() throws IOException {
    String rows = QUANTITY_HEADER + "a,2024-03-01,1,tea,1\na,2024-03-01,2,tea,1\n";
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", rows + "unknown,2024-03-01,3,ham,0.75\n");
      assertContains("export.csv: rejected", loadFiles(feed));
      addFile("repaired.csv", rows + "a,2024-03-01,3,ham,0");
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/repaired.csv"), ".75\n", APPEND);
      runPass(feed, 30);
      assertContains("repaired.csv: done", loadFiles(feed));
    }
    assertBaskets("tea\ntea\nham");
  }

  @Test
  void compressedRepairWithFurtherRowsUndoesNoCorrection() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT.replace("\na,2024-03-01", "\nunknown,1 March"));
      addFile("correction.csv", CORRECTION);
      assertContains("export.csv: rejected", loadFiles(feed));
      try (var output =
          new GZIPOutputStream(Files.newOutputStream(directory.resolve("in/new.gz")))) {
        String rows = "a,2024-03-01,3,oat\na,2024-03-01,4,oat\na,2024-03-01,5,oat\n";
        output.write((EXPORT + rows).getBytes(UTF_8));
      }
      assertContains("it may be a copy of an earlier, rejected file", loadFiles(feed));
    }
    assertBaskets("jam\ntea\noat\noat\noat");
  }

  @Test
  void copyOfAFileThatASiteHasRefusedUndoesNoCorrection() throws IOException {
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      try (DirectoryFeed feed = openFeed(" --replace")) {
        proxy.setFailingRequests(ErrorCode.LIMIT_EXCEEDED, InterceptingProxy::isWrite);
        addFile("export.csv", EXPORT);
        assertContains("export.csv: rejected", loadFiles(feed));
        proxy.setFailingRequests(ErrorCode.LIMIT_EXCEEDED, _ -> false);
        addFile("first.csv", EXPORT.replace("tea", "rye"));
        addFile("second.csv", CORRECTION);
        assertContains("second.csv: done", loadFiles(feed));
        addFile("copy.csv", EXPORT);
        assertContains("2 receipts stay as", loadFiles(feed));
      }
    }
    assertBaskets("jam\nrye");
  }

  @Test
  void repairUndoesNoCorrectionWhoseKeysAreDeleted() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", EXPORT + "unknown,2024-03-01,3,oat\n");
      addFile("correction.csv", CORRECTION);
      loadFiles(feed);
    }
    advanceStateAge(8);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      runPass(feed, 0);
      addFile("repaired.csv", EXPORT);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void repairHidesNoLateCorrection() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace --synchronized-clocks")) {
      addFile("export.csv", EXPORT + "unknown,2024-03-01,3,oat\n", 10);
      addFile("repaired.csv", EXPORT, 30);
      assertContains("repaired.csv: done", loadFiles(feed));
      addFile("correction.csv", CORRECTION, 20);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PK\3\4\0\0", "\0\1\2\0thumbnails"})
  void strayBinaryFileStopsNoCorrection(String content) throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("stray.db", content);
      addFile("export.csv", EXPORT);
      addFile("correction.csv", CORRECTION);
      assertContains("correction.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void fileInAnotherEncodingHasOnlyItsOwnReceipts() throws IOException {
    String export = EXPORT.replace("tea", "cr\u00E8me");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      Files.write(directory.resolve("in/latin.csv"), export.getBytes(ISO_8859_1));
      Files.setLastModifiedTime(directory.resolve("in/latin.csv"), FileTime.fromMillis(0));
      addFile("export.csv", EXPORT);
      addFile("correction.csv", CORRECTION);
      assertContains("correction.csv: done", loadFiles(feed));
      addFile("converted.csv", export);
      assertContains("2 receipts stay as", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void convertedCopyWithoutAsciiLettersUndoesNoCorrection() throws IOException {
    String export = EXPORT.replace("tea", "чай");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      Files.write(
          directory.resolve("in/export.csv"), export.getBytes(Charset.forName("windows-1251")));
      Files.setLastModifiedTime(directory.resolve("in/export.csv"), FileTime.fromMillis(0));
      assertContains("export.csv: rejected", loadFiles(feed));
      addFile("correction.csv", CORRECTION);
      assertContains("correction.csv: done", loadFiles(feed));
      addFile("converted.csv", export);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("jam\nчай");
  }

  @Test
  void convertedWorkbookUndoesNoCorrection() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.xlsx", "PK\3\4\0\0" + EXPORT);
      addFile("correction.csv", CORRECTION);
      assertContains("export.xlsx: rejected", loadFiles(feed));
      addFile("converted.csv", EXPORT);
      loadFiles(feed);
    }
    assertBaskets("tea\ntea");
    abort("known bug L776: the text of a rejected workbook counts as a new file");
  }

  @Test
  void unreadableFileStopsNoCorrectionOfALaterDate() throws IOException {
    String date = LocalDate.now(ZoneOffset.UTC).plusDays(2).toString();
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("table.csv", OVERLONG_LINE);
      addFile("export.csv", EXPORT.replace("2024-03-01", date));
      addFile("correction.csv", CORRECTION.replace("2024-03-01", date));
      assertContains("correction.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void cumulativeExportsAfterARejectedOneAreNoRepairs() throws IOException {
    String rows = "a,2024-03-01,3,oat\na,2024-03-01,4,oat\na,2024-03-01,5,oat\na,2024-03-01,6,";
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("first.csv", EXPORT + "unknown,2024-03-01,3,oat\n");
      addFile("second.csv", EXPORT + rows + "rye\n");
      addFile("third.csv", EXPORT + rows + "jam\n");
      assertContains("third.csv: done", loadFiles(feed));
    }
    assertBaskets("tea\ntea\noat\noat\noat\njam");
  }

  @Test
  void correctionOfALateFileIsNoRepairOfIt() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("newer.csv", CORRECTION, 20);
      runPass(feed, 0);
      addFile("late.csv", EXPORT, 10);
      assertContains("late.csv: rejected", loadFiles(feed));
      addFile("newest.csv", EXPORT.replace("tea", "rye"), 30);
      assertContains("newest.csv: done", loadFiles(feed));
    }
    assertBaskets("rye\nrye");
  }

  @Test
  void slowClockIsReportedIfBothFilesArriveWhileTheCommandIsStopped() throws Exception {
    addFile("export.csv", EXPORT, 20);
    Thread.sleep(1100);
    addFile("correction.csv", CORRECTION, 10);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      String log = loadFiles(feed);
      assertContains("export.csv: done", log);
      assertContains("1 receipts stay as", log);
    }
    runCommand("ingest rejected/correction.csv --replace");
    assertBaskets("jam\ntea");
  }

  @Test
  void fileThatIsOvertakenUndoesNoCorrectionOfASlowClock() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("export.csv", HEADER + "a,2024-03-01,1,tea\na,2024-0", 20);
      assertContains("export.csv: rejected", loadFiles(feed));
      addFile("correction.csv", CORRECTION, 10);
      assertContains("correction.csv: done", loadFiles(feed));
      Files.writeString(directory.resolve("rejected/export.csv"), "3-01,2,tea\n", APPEND);
      runPass(feed, 30);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }
}
