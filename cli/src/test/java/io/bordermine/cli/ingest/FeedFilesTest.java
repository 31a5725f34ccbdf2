package io.bordermine.cli.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Followed files that grow, have unusual names, or meet a failure that is not theirs. */
class FeedFilesTest extends FeedFixture {
  private static final String ROWS = HEADER + "a,2024-03-01,1,tea\n";

  @Test
  void fileThatGrowsAfterItsMoveIsLoadedAgain() throws IOException {
    assertLoadsGrownFile();
  }

  @Test
  void fileThatGrowsAfterItWasCopiedToAnotherFileSystemIsLoadedAgain() throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(
        Files.isWritable(memory)
            && !Files.getFileStore(memory).equals(Files.getFileStore(directory)));
    Path done = Files.createTempDirectory(memory, "bordermine-test");
    try {
      Files.createSymbolicLink(directory.resolve("in/done"), done);
      assertLoadsGrownFile();
    } finally {
      PathUtils.deleteDirectory(done);
    }
  }

  private void assertLoadsGrownFile() throws IOException {
    addFile("sales.csv", ROWS + "a,2024-03-01,2,tea\n");
    try (Writer producer = Files.newBufferedWriter(directory.resolve("in/sales.csv"), APPEND)) {
      try (DirectoryFeed feed = openFeed(" --replace")) {
        addFile("correction.csv", HEADER + "a,2024-03-01,1,jam\n");
        loadFiles(feed);
      }
      producer.write("a,2024-03-01,2,oat\na,2024-03-01,3,rye\n");
    }
    try (DirectoryFeed feed = openFeed(" --replace")) {
      runPass(feed, 0);
      assertContains("sales.csv: done", loadFiles(feed));
      assertEquals("", loadFiles(feed) + loadFiles(feed));
    }
    assertBaskets("jam\noat tea\nrye");
    assertEquals(5, Files.readAllLines(directory.resolve("in/done/sales.csv")).size());
  }

  @Test
  void fileWithoutIdsThatGrowsAfterItsMoveIsRejected() throws IOException {
    try (DirectoryFeed feed = openFeed(DATED + " --source=till")) {
      addFile("sales.dat", "1 2\n");
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/sales.dat"), "3 4\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.dat: rejected", loadFiles(feed));
    }
    assertBaskets("1 2");
  }

  @Test
  void fileThatTakesTheNameOfADeletedOneIsLoadedOnce() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("sales.csv", ROWS);
      loadFiles(feed);
      Files.delete(directory.resolve("in/done/sales.csv"));
      addFile("sales.csv", HEADER + "a,2024-03-01,2,jam\n");
      loadFiles(feed);
      assertEquals("", loadFiles(feed) + loadFiles(feed) + loadFiles(feed));
    }
  }

  @Test
  void partialCopyOfAnEarlierReleaseIsNotLoaded() throws IOException {
    addFile("sales.dat", "1 2\n3 4\n", 1);
    UUID id =
        UUID.nameUUIDFromBytes(
            "sales.dat\n8\n1970-01-01T00:00:01Z".getBytes(StandardCharsets.UTF_8));
    writeFile("in/.bordermine/" + id, "1 2\n");
    writeFile(
        "in/.bordermine/" + id + ".json",
        "{\"name\": \"sales.dat\", \"loadedSites\": [], \"refusal\": null}");
    try (DirectoryFeed feed = openFeed(DATED + " --source=till")) {
      loadFiles(feed);
      loadFiles(feed);
    }
    assertBaskets("1 2\n3 4");
  }

  @Test
  void namesOfTheGreatestLengthMoveTwice() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      for (int round = 0; round < 2; round++) {
        addFile("x".repeat(251) + ".csv", HEADER + "unknown,2024-03-01,1,tea\n");
        addFile("y." + "y".repeat(249) + ".csv", ROWS);
        loadFiles(feed);
      }
    }
    assertEquals(4, listFiles("rejected").size());
    assertEquals(2, listFiles("in/done").size());
  }

  @Test
  void namesThatAreNotUtf8KeepTheirBytesAndAreDifferentSources() throws IOException {
    List<String> names = List.of("M%FCller%20+.dat", "M%F6ller%20+.dat");
    for (String name : names) {
      Files.writeString(Path.of(URI.create(directory.toUri() + "in/" + name)), "1 2\n");
    }
    try (DirectoryFeed feed = openFeed(DATED + " --source=till")) {
      loadFiles(feed);
    }
    assertBaskets("1 2\n1 2");
    for (String name : names) {
      assertTrue(Files.exists(Path.of(URI.create(directory.toUri() + "in/done/" + name))), name);
    }
  }

  @Test
  void fileWaitsAndTheOthersLoadWhileItsProgressCannotBeStored() throws IOException {
    addFile("first.csv", ROWS);
    // A directory in place of the temporary file fails as a full disk does.
    Path obstacle = Files.createDirectories(directory.resolve("in/.bordermine/keys.tmp"));
    addFile("empty.csv", HEADER);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      String log = loadFiles(feed);
      assertContains("first.csv: waiting", log);
      assertContains("empty.csv: done", log);
      assertEquals("", runPass(feed, 0));
      Files.delete(obstacle);
      assertContains("first.csv: done", runPass(feed, 1));
    }
    assertBaskets("tea");
  }

  /** A file system may give the second file the inode of the first. */
  @ParameterizedTest
  @ValueSource(strings = {HEADER, ROWS})
  void fileOfAnotherProgramInTheDoneDirectoryIsNotLoaded(String firstContent) throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      // The state directory and its lock may be created within one tick of the kernel's clock.
      Path state = directory.resolve("in/.bordermine");
      Files.setLastModifiedTime(state, (FileTime) Files.getAttribute(state, "creationTime"));
      addFile("sales.csv", firstContent);
      loadFiles(feed);
      Files.delete(directory.resolve("in/done/sales.csv"));
      writeFile("in/done/sales.csv", ROWS + "a,2024-03-01,2,jam\n");
      assertEquals("", loadFiles(feed) + loadFiles(feed));
    }
    assertEquals(firstContent.equals(ROWS) ? List.of("tea") : List.of(), sites.readBaskets());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --replace"})
  void pauseInsideAQuantityVoidsNothing(String options) throws IOException {
    try (DirectoryFeed feed = openFeed(options)) {
      addFile(
          "sales.csv",
          "site,date,receipt,item,quantity\na,2024-03-01,1,tea,1\na,2024-03-01,2,ham,0");
      assertContains("1 voids without a receipt", loadFiles(feed));
      Files.writeString(directory.resolve("in/done/sales.csv"), ".75\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.csv: done, 1 baskets inserted", loadFiles(feed));
    }
    assertBaskets("tea\nham");
  }

  @Test
  void rejectedFileThatGrowsIsLoadedAgain() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("sales.csv", ROWS + "a,2024-0");
      assertContains("sales.csv: rejected", loadFiles(feed));
      Files.writeString(directory.resolve("rejected/sales.csv"), "3-01,2,jam\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertEquals(List.of(), listFiles("rejected"));
    assertBaskets("tea\njam");
  }

  @Test
  void touchedFileIsLoadedAgainOnlyOnceItGrows() throws IOException {
    Path done = directory.resolve("in/done/sales.csv");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", ROWS);
      loadFiles(feed);
      writeFile("manual.csv", HEADER + "a,2024-03-01,1,jam\n");
      runCommand("ingest manual.csv --replace");
      Files.setLastModifiedTime(done, FileTime.fromMillis(5000));
      assertEquals("", runPass(feed, 30) + loadFiles(feed) + loadFiles(feed));
      assertBaskets("jam");
      Files.writeString(done, "a,2024-03-01,2,oat\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.csv: done, 1 baskets inserted", loadFiles(feed));
    }
  }

  @Test
  void appendedCorrectionOfANewerFileIsReportedAfterEachGrowth() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("open.csv", HEADER + "a,2024-03-01,9,rye\n");
      addFile("export.csv", ROWS);
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/open.csv"), "a,2024-03-01,1,jam\n", APPEND);
      runPass(feed, 30);
      assertContains("1 receipts stay as", loadFiles(feed));
      Files.writeString(directory.resolve("rejected/open.csv"), "a,2024-03-01,8,oat\n", APPEND);
      runPass(feed, 30);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
    assertBaskets("rye\ntea\noat");
  }

  @Test
  void grownFileIsDoneIfAnotherHasVoidedItsReceipt() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", QUANTITY_HEADER + "a,2024-03-01,1,tea,1\n");
      addFile("voids.csv", QUANTITY_HEADER + "a,2024-03-01,1,tea,0\n");
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/sales.csv"), "a,2024-03-01,2,oat,1\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertBaskets("oat");
  }

  @Test
  void pauseInsideAnIdIsReportedInSpiteOfTheOption() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace --complete-last-line")) {
      addFile("paused.csv", "site,date,item,receipt\na,2024-03-01,jam,1");
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/paused.csv"), "2\n", APPEND);
      runPass(feed, 30);
      assertContains("ended inside an id", loadFiles(feed));
    }
    assertEquals(List.of("paused.csv", "paused.csv.error.txt"), listFiles("rejected"));
  }

  /** The rows end where the producer pauses. */
  static Stream<Arguments> listPauses() {
    String time = " --time-column=time --day-start=04:00 --time-zone=UTC";
    return Stream.of(
        arguments("site,date,item,receipt~a,2024-03-01,rye,7~a,2024-03-01,jam,1", "2", ""),
        arguments("site,date,item,receipt~a,2024-03-01,rye,11~a,2024-03-01,jam,13", "00", ""),
        arguments("site,item,receipt,date~a,rye,7,2024-03-01~a,jam,1,2024-03-1", "2", ""),
        arguments("site,item,receipt,date~a,rye,7,3/13/2024~a,jam,1,3/13/20", "24", ""),
        arguments(
            "site,item,receipt,time~a,rye,7,2024-03-01 1:00 PM~a,jam,1,2024-03-01 2:00",
            " PM",
            time),
        arguments("site,item,receipt,time~a,jam,1,2024-03-01 2:00", " PM", time),
        arguments("site,item,receipt,time~a,jam,1,2024-03-01 05:00", "+03:00", time));
  }

  @ParameterizedTest
  @MethodSource("listPauses")
  void growthTakesBackWhatATruncatedKeyHasAdded(String rows, String rest, String options)
      throws IOException {
    assertGrowthTakesBackLastLine(rows, rest, options);
  }

  @ParameterizedTest
  @MethodSource("listPauses")
  void growthTakesBackWhatATruncatedUpsertHasAdded(String rows, String rest, String options)
      throws IOException {
    assertGrowthTakesBackLastLine(rows, rest, options + " --replace");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          site,date,receipt,item~a,2024-03-01,1,ja | m | ' --replace'
          site,date,receipt,item,status~a,2024-03-01,7,rye,OK~a,2024-03-01,1,jam,VO | ID | ' --where=status!=VOID'
          """)
  void growthTakesBackAnyOtherTruncatedCell(String rows, String rest, String options)
      throws IOException {
    assertGrowthTakesBackLastLine(rows, rest, options);
  }

  private void assertGrowthTakesBackLastLine(String rows, String rest, String options)
      throws IOException {
    String text = rows.replace('~', '\n');
    try (DirectoryFeed feed = openFeed(options)) {
      addFile("paused.csv", text);
      assertContains("paused.csv: done", loadFiles(feed));
    }
    Files.writeString(directory.resolve("in/done/paused.csv"), rest + "\n", APPEND);
    try (DirectoryFeed feed = openFeed(options)) {
      runPass(feed, 0);
      assertContains("paused.csv: done", loadFiles(feed));
    }
    assertHasOnlyFile(text + rest, options);
  }

  /** Equal keys and tags show in a dry run that changes nothing. */
  private void assertHasOnlyFile(String text, String options) throws IOException {
    writeFile("complete.csv", text + "\n");
    int basketCount = sites.readBaskets().size();
    assertOutput(
        " 0 baskets inserted, %d already present".formatted(basketCount),
        "ingest complete.csv --dry-run --replace" + options.replace(" --replace", ""));
  }

  @ParameterizedTest
  @MethodSource("listPauses")
  void pauseInsideAKeyChangesNoOtherReceipt(String rows, String rest, String options)
      throws IOException {
    String text = rows.replace('~', '\n');
    try (DirectoryFeed feed = openFeed(" --replace" + options)) {
      addFile("first.csv", text.replace("jam", "tea") + "\n");
      addFile("paused.csv", text);
      assertContains("paused.csv: rejected", loadFiles(feed));
      assertContains(
          "--complete-last-line",
          Files.readString(directory.resolve("rejected/paused.csv.error.txt")));
      List<String> baskets = new ArrayList<>(sites.readBaskets());
      assertEquals(rows.contains("rye") ? List.of("rye", "tea") : List.of("tea"), baskets);
      Files.writeString(directory.resolve("rejected/paused.csv"), rest + "\n", APPEND);
      runPass(feed, 30);
      assertContains("paused.csv: done, 1 baskets inserted", loadFiles(feed));
      baskets.add("jam");
      assertBaskets(String.join("\n", baskets));
    }
  }

  @Test
  void pauseInsideTheNameOfASiteReplacesNothing() throws IOException {
    writeClusterFile(List.of(sites.getUrl()), "a", "ab");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("first.csv", ROWS);
      addFile("paused.csv", "date,receipt,item,site\n2024-03-01,1,jam,a");
      assertContains("paused.csv: rejected", loadFiles(feed));
    }
    assertBaskets("tea");
  }

  @Test
  void growthTakesBackAReceiptFromASiteThatTheFileNoLongerHas() throws IOException {
    writeClusterFile(List.of(sites.getUrl()), "a", "ab");
    try (DirectoryFeed feed = openFeed("")) {
      addFile("paused.csv", "date,receipt,item,site\n2024-03-01,1,jam,a");
      loadFiles(feed);
      assertBaskets("jam");
      Files.writeString(directory.resolve("in/done/paused.csv"), "b\n", APPEND);
      runPass(feed, 30);
      // No node has the site ab.
      assertContains("paused.csv: waiting", loadFiles(feed));
    }
    assertEquals(List.of(), sites.readBaskets());
  }

  /** Each part of the text is loaded before the next is written. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          site,date,item,receipt~@jam,1#2~#@jam,1~                                         | jam~jam
          site,date,receipt,item,quantity~@2,fig,1~#@2,fig,-1~#@2,fig,1~                   | fig
          site,date,receipt,item,price~@1,tea,2.5#0~                                       | tea
          """)
  void grownFileHasOnlyItsLastVersionOfEachReceipt(String parts, String baskets)
      throws IOException {
    List<String> texts =
        List.of(parts.replace('~', '\n').replace("@", "a,2024-03-01,").split("#", -1));
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", texts.getFirst());
      loadFiles(feed);
      for (String text : texts.subList(1, texts.size())) {
        assertContains("sales.csv: done", growFile(feed, text));
      }
    }
    assertBaskets(baskets.replace('~', '\n'));
  }

  private String growFile(DirectoryFeed feed, String text) throws IOException {
    Files.writeString(directory.resolve("in/done/sales.csv"), text, APPEND);
    runPass(feed, 30);
    return loadFiles(feed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\na,2024-03-01,2,oat\n"})
  void refusedGrowthRemovesNothing(String rest) throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("sales.csv", ROWS + "a,2024-03-01,2,rye");
      addFile("other.csv", HEADER + "a,2024-03-01,9,jam\n");
      loadFiles(feed);
      assertContains("sales.csv: rejected", growFile(feed, rest + "a,2024-03-01,9,fig\n"));
    }
    assertBaskets("tea\nrye\njam");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --replace"})
  void growthLeavesACorrectionOfACompleteLastLine(String options) throws IOException {
    try (DirectoryFeed feed = openFeed(options)) {
      addFile("sales.csv", HEADER + "a,2024-03-01,2,rye");
      loadFiles(feed);
      writeFile("manual.csv", HEADER + "a,2024-03-01,2,jam\n");
      runCommand("ingest manual.csv --replace");
      assertContains("sales.csv: done", growFile(feed, "\na,2024-03-01,3,oat\n"));
    }
    assertBaskets("jam\noat");
  }

  @Test
  void growthRepeatsNoVoidAndRestoresNoExpiredDate() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", QUANTITY_HEADER + "a,2024-03-01,1,tea,1\na,2024-03-01,9,jam,0");
      loadFiles(feed);
      runCommand("expire --date=2024-03-01");
      writeFile("manual.csv", HEADER + "a,2024-03-01,9,rye\n");
      runCommand("ingest manual.csv");
      assertContains("sales.csv: done", growFile(feed, "\na,2024-03-02,2,oat,1\n"));
    }
    assertBaskets("rye\noat");
  }

  @ParameterizedTest
  @ValueSource(strings = {"jam", "rye"})
  void idTruncatedToAnEarlierIdOfItsFileReplacesNothing(String currentItem) throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", "site,date,item,receipt\na,2024-03-01,jam,1\na,2024-03-01,oat,11\n");
      loadFiles(feed);
      writeFile("manual.csv", HEADER + "a,2024-03-01,1," + currentItem + "\n");
      runCommand("ingest manual.csv --replace");
      assertContains("sales.csv: rejected", growFile(feed, "a,2024-03-01,tea,1"));
      assertBaskets(currentItem + "\noat");
      Files.writeString(directory.resolve("rejected/sales.csv"), "2\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertBaskets(currentItem + "\noat\ntea");
  }

  @ParameterizedTest
  @CsvSource({"'', expire --date=2024-03-01", "' --replace', ingest manual.csv --replace"})
  void longerFileWritesALastReceiptThatTheSiteNoLongerHas(String options, String command)
      throws IOException {
    String text = "site,date,receipt,item,price\na,2024-03-01,1,jam,2.50\na,2024-03-01,2,tea,1";
    writeFile("manual.csv", HEADER + "a,2024-03-01,2,rye\n");
    try (DirectoryFeed feed = openFeed(options)) {
      addFile("sales.csv", text);
      loadFiles(feed);
      runCommand(command);
      addFile("sales.csv", text + ".99");
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\ntea");
  }

  @Test
  void fileThatIsMovedBackAfterAnExpiryIsLoadedWhole() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("first.csv", ROWS, 20);
      loadFiles(feed);
      addFile(
          "sales.csv", HEADER + "a,2024-03-01,1,jam\na,2024-03-01,2,oat\na,2024-03-01,3,rye", 10);
      assertContains("sales.csv: rejected", loadFiles(feed));
      runPass(feed, 30);
      runCommand("expire --date=2024-03-01");
      Files.move(directory.resolve("rejected/sales.csv"), directory.resolve("in/sales.csv"));
      Files.delete(directory.resolve("rejected/sales.csv.error.txt"));
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\noat\nrye");
  }

  @Test
  void transferThatIsInterruptedTwiceAtOneByteAddsNoReceipt() throws IOException {
    String text = "site,date,item,receipt\na,2024-03-01,jam,1";
    try (DirectoryFeed feed = openFeed(" --replace")) {
      for (String version : List.of(text, text, text + "2\n")) {
        addFile("sales.csv", version);
        loadFiles(feed);
      }
    }
    assertHasOnlyFile(text + "2", "");
  }

  @Test
  void shorterSecondTransferKeepsNoTruncatedReceipt() throws IOException {
    String start = "site,date,item,receipt\na,2024-03-01,jam,1";
    String text = start + "2\na,2024-03-01,tea,3";
    try (DirectoryFeed feed = openFeed(" --replace")) {
      for (String version : List.of(text, start, text + "4\n")) {
        addFile("sales.csv", version);
        assertContains("sales.csv: done", loadFiles(feed));
      }
    }
    assertBaskets("jam\ntea\ntea");
    abort("known bug W1026: the truncated id of the first transfer stays a receipt");
  }

  @Test
  void growthWithoutReplaceTakesBackATruncatedItem() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("sales.csv", HEADER + "a,2024-03-01,1,te");
      loadFiles(feed);
      assertContains("sales.csv: rejected", growFile(feed, "a\n"));
    }
    assertBaskets("te");
    abort("known bug W1024: the check refuses the grown file before the truncated line is expired");
  }

  @Test
  void truncatedReturnVoidsNoStoredSale() throws IOException {
    writeFile("manual.csv", ROWS);
    runCommand("ingest manual.csv");
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", QUANTITY_HEADER + "a,2024-03-01,2,jam,1\na,2024-03-01,1,tea,-0");
      assertContains("sales.csv: rejected", loadFiles(feed));
      Files.writeString(directory.resolve("rejected/sales.csv"), ".75\n", APPEND);
      runPass(feed, 30);
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertBaskets("tea\njam");
  }

  @Test
  void codesWithAndWithoutAHyphenAreNoReturns() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile(
          "sales.csv",
          "site,date,receipt,item,Cost Center\na,2024-03-01,1,jam,CC-100\na,2024-03-01,2,tea,CC200\n");
      assertContains("sales.csv: rejected", loadFiles(feed));
    }
    assertContains(
        "may be a return", Files.readString(directory.resolve("rejected/sales.csv.error.txt")));
    abort("known bug O1028: CC-100 beside CC200 is taken for a negative number");
  }

  @Test
  void truncatedIdVoidsNothing() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("paused.csv", "site,date,item,quantity,receipt\na,2024-03-01,jam,0,1");
      assertContains("paused.csv: rejected", loadFiles(feed));
      addFile("sales.csv", ROWS);
      loadFiles(feed);
    }
    assertBaskets("tea");
  }

  @ParameterizedTest
  @ValueSource(strings = {"jam", "tea"})
  void growthLeavesTheRealReceiptOfATruncatedId(String item) throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("paused.csv", "site,date,item,receipt\na,2024-03-01,jam,1");
      addFile("real.csv", HEADER + "a,2024-03-01,1," + item + "\n");
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/paused.csv"), "2\n", APPEND);
      runPass(feed, 30);
      assertContains("paused.csv: done", loadFiles(feed));
    }
    assertBaskets("jam\n" + item);
  }

  @Test
  void truncatedIdHidesNoReceiptOfAnOlderFile() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace --synchronized-clocks")) {
      addFile("paused.csv", "site,date,item,receipt\na,2024-03-01,jam,1", 20);
      loadFiles(feed);
      addFile("older.csv", ROWS, 10);
      assertContains("1 receipts stay as", loadFiles(feed));
    }
  }

  @Test
  void repeatedTransferTakesBackTheLastLineOfTheInterruptedOne() throws IOException {
    String text = "site,date,item,receipt\na,2024-03-01,jam,1";
    try (DirectoryFeed feed = openFeed("")) {
      addFile("sales.csv", text);
      loadFiles(feed);
      addFile("sales.csv", text + "2\n");
      loadFiles(feed);
    }
    assertHasOnlyFile(text + "2", "");
  }

  @Test
  void fileWithoutIdsThatEndsInsideADateIsRefused() throws IOException {
    try (DirectoryFeed feed = openFeed(" --source=till --item-separator=;")) {
      addFile("paused.csv", "site,items,date\na,jam;tea,2024-03-1");
      assertContains("paused.csv: rejected", loadFiles(feed));
    }
    assertContains(
        "--complete-last-line",
        Files.readString(directory.resolve("rejected/paused.csv.error.txt")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          site,date,receipt,item~a,2024-03-01,1,jam       | --replace
          date,receipt,item,site~2024-03-01,1,jam,a       | --replace
          site,receipt,item,date~a,1,jam,2024-03-01       | --replace
          site,receipt,item,date~a,1,jam,2024-03-12       | --replace
          site,receipt,item,date~a,1,jam,20240301         | --replace
          site,receipt,item,date~a,1,jam,3/13/24          | --date-order=mdy
          site,receipt,item,date~a,1,jam,3/13/2024        | --replace
          site,receipt,item,time~a,1,jam,2024-03-01 10:00:00.5~a,1,jam,2024-03-01 10:00:01 | --time-column=time
          site,date,item,receipt~a,2024-03-01,jam,1~a,2024-03-01,jam,1 | --replace
          site,date,item,receipt~a,2024-03-01,jam,"1"     | --replace
          site,date,item,receipt~a,2024-03-01,jam,1~Total | --footer-rows=1
          site,date,item,receipt~a,2024-03-01,jam,1       | --complete-last-line
          site,date,item,receipt~a,2024-03-01,jam,1       | --min-file-age-seconds=0
          """)
  void completeFileNeedsNoFinalLineBreak(String rows, String options) throws IOException {
    try (DirectoryFeed feed = openFeed(" " + options)) {
      addFile("sales.csv", rows.replace('~', '\n'));
      assertContains("sales.csv: done", runPass(feed, 0) + runPass(feed, 30));
    }
    assertBaskets("jam");
    try (DirectoryFeed feed =
        openFeed(" --replace " + options.replace("--replace", "--parallelism=1"))) {
      addFile("correction.csv", rows.replace('~', '\n').replace("jam", "tea"));
      assertContains("correction.csv: done", runPass(feed, 0) + runPass(feed, 30));
    }
    assertBaskets("tea");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          site,date,item,receipt~a,2024-03-01,%s,  | 4711 4711
          site,date,item,receipt~a,2024-03-01,%s,  | 9 10 11 12
          site,date,item,receipt~a,2024-03-01,%s,  | f3a9 07bc 5d10 a2e4
          site,date,item,receipt~a,2024-03-01,%s,  | 98 99 10
          site,date,item,receipt~a,2024-03-01,%s,  | 20 21 299 30
          date,receipt,item,site~2024-03-01,%s,jam, | a a a
          date,receipt,item,site~2024-03-01,%s,jam, | b a a a
          site,receipt,item,date~a,%s,jam,          | 2024/3/1 2024/3/1 2024/3/1
          site,receipt,item,date~a,%s,jam,          | 2024-03-01T10:14:59 2024-03-01T10:15
          """)
  void newReceiptNeedsNoFinalLineBreakAfterAnyKey(String template, String lastCells)
      throws IOException {
    writeClusterFile(List.of(sites.getUrl()), "a", "ab", "b");
    int headerEnd = template.indexOf('~');
    var text = new StringBuilder(template.substring(0, headerEnd));
    for (String cell : lastCells.split(" ", -1)) {
      text.append("\n" + template.substring(headerEnd + 1).formatted("x" + text.length()) + cell);
    }
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("sales.csv", text.toString());
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertHasOnlyFile(text.toString(), "");
  }

  @Test
  void codeThatStartsLikeACurrencyIsNoReturn() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("sales.csv", "site,date,receipt,item,Price Zone\na,2024-03-01,1,jam,FR-01\n");
      assertContains("sales.csv: done", loadFiles(feed));
    }
    assertBaskets("jam");
  }

  @Test
  void grownFileDoesNotOwnTheKeysOfAnotherWithEqualTimes() throws IOException {
    try (DirectoryFeed feed = openFeed(" --replace")) {
      addFile("first.csv", ROWS, 1);
      addFile("second.csv", HEADER + "a,2024-03-01,2,jam\n", 1);
      loadFiles(feed);
      Files.writeString(directory.resolve("in/done/first.csv"), "a,2024-03-01,3,oat\n", APPEND);
      runPass(feed, 30);
      assertContains("first.csv: done", loadFiles(feed));
    }
  }
}
