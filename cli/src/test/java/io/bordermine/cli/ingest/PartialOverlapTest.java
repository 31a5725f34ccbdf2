package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.client.BatchEntry;
import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

/** Loads inputs that share only some baskets with stored batches. */
@Timeout(120)
final class PartialOverlapTest {
  private static final String FIMI = " --input-format=fimi";
  private static final String DATED = FIMI + " --site=a --date=2024-03-01";
  private static final String REPLACE_NEXT_DATE =
      FIMI + " --site=a --date=2024-03-02 --replace-dates";

  @TempDir Path directory;
  private InProcessSites sites;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a", "b");
    writeClusterFile(sites.getUrl());
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  @Test
  void newFileThatStartsWithATinyBatchKeepsItsOwnSource() throws IOException {
    writeFile("day/a.dat", formatBaskets(0, 150));
    writeFile("day/b.dat", formatBaskets(200, 201));
    runIngest("day/" + DATED);
    writeFile("new.dat", formatBaskets(200, 300));
    runIngest("day/a.dat new.dat --additional" + DATED);
    assertEquals(251, sites.readBaskets().size());
    assertEquals(
        List.of(100),
        sites.getClient().listBatches("a", Map.of("prefix", "ingest.new.dat")).stream()
            .map(BatchEntry::requestCount)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"day/1.dat orders.dat", "day/1.dat", "day/"})
  void appendedBasketsThatEqualAnotherSourceAreNotSkipped(String files) throws IOException {
    writeFile("orders.dat", formatBaskets(500, 530));
    writeFile("day/1.dat", formatBaskets(0, 150));
    writeFile("day/2.dat", formatBaskets(600, 650));
    runIngest("orders.dat" + DATED);
    runIngest(files + " --additional" + DATED);
    List<String> expected = sites.readBaskets();
    writeFile("day/1.dat", formatBaskets(0, 150) + formatBaskets(500, 560));
    assertRefused("source orders.dat", files + " --additional" + DATED);
    assertEquals(expected, sites.readBaskets());
  }

  @ParameterizedTest
  @CsvSource({
    "tills/day/,tills/day/1.dat",
    "tills/,tills/day/1.dat",
    "tills/.,tills/day/1.dat",
    "tills/day/1.dat,tills/"
  })
  void appendedBasketsAreNotSkippedUnderAnotherPathOfTheFile(String firstPath, String secondPath)
      throws IOException {
    writeFile("tills/day/1.dat", formatBaskets(0, 150));
    writeFile("orders.dat", formatBaskets(500, 530));
    runIngest(firstPath + DATED);
    runIngest("orders.dat --additional" + DATED);
    writeFile("tills/day/1.dat", formatBaskets(0, 150) + formatBaskets(500, 560));
    assertRefused("source orders.dat", secondPath + DATED);
    assertEquals(180, sites.readBaskets().size());
  }

  @Test
  void replacementIsNotLookedUpOnTheDatesOfADatedEarlierRun() throws IOException {
    insertEarlierDays(20, false, (day, id) -> 100 * day + id);
    int requestCount = countReplacementRequests(10, (day, id) -> 10_000 + 100 * day + id);
    assertTrue(requestCount < 50, requestCount + " requests");
    assertEquals(600, sites.readBaskets().size());
  }

  @Test
  void replacedReceiptsAreNotLookedUpOnTheDatesOfEarlierNightlyRuns() throws IOException {
    insertEarlierDays(20, true, (day, id) -> 100 * day + id);
    int requestCount = countReplacementRequests(10, (day, id) -> id == 5 ? 0 : 100 * day + id);
    assertTrue(requestCount < 50, requestCount + " requests");
    assertEquals(600, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementMayRepeatTheStandingOrdersOfAnEarlierRelease(boolean nightly) throws IOException {
    IntBinaryOperator items = (day, id) -> id < 12 ? id : 100 * day + id;
    insertEarlierDays(2, nightly, items);
    replaceDays(1, items);
    assertEquals(60, sites.readBaskets().size());
  }

  @Test
  void replacementIsRefusedIfAnEarlierReleaseStoredReusedIdsADayLate() throws IOException {
    insertEarlierDays(4, true, (day, id) -> 100 * (day - 1) + id);
    var error =
        assertThrows(BordermineException.class, () -> replaceDays(1, (day, id) -> 100 * day + id));
    assertTrue(error.toString().contains("source old"), error.toString());
    assertEquals(120, sites.readBaskets().size());
  }

  /** Expected to fail: each nightly run may have been undated. */
  @Test
  void replacementOfMostItemsOfEarlierNightlyRunsNeedsFewLookups() throws IOException {
    insertEarlierDays(20, true, (day, id) -> 100 * day + id);
    int requestCount = countReplacementRequests(10, (day, id) -> 10_000 + 100 * day + id);
    assertTrue(requestCount >= 100, requestCount + " requests");
    abort("known bug O91: one lookup for each pair of dates");
  }

  /** Expected to fail: an edited copy under a wrong date has the same baskets. */
  @Test
  void replacementMayConsistMostlyOfStandingOrders() throws IOException {
    writeFile("1.dat", formatBaskets(0, 250));
    runIngest("1.dat" + DATED);
    writeFile("2.dat", formatBaskets(0, 150) + formatBaskets(1000, 1100));
    assertRefused("source 1.dat", "2.dat" + REPLACE_NEXT_DATE);
    runIngest("2.dat --source=second" + REPLACE_NEXT_DATE);
    assertEquals(500, sites.readBaskets().size());
    abort("known bug O91: the replacement needs a new --source");
  }

  /** Expected to fail: the earlier release's batch may be an undated load of the day before. */
  @ParameterizedTest
  @CsvSource({"day.dat --input-format=fimi,2024-03-01", "day.csv,2024-02-29", "day.csv,2024-03-01"})
  void changedDateMayRepeatTheStandingOrdersOfAnEarlierRelease(String input, LocalDate date)
      throws IOException {
    insertEarlierDays(2, true, (day, id) -> id < 12 ? id : 100 * day + id);
    writeFile("day.dat", formatBaskets(0, 30));
    writeFile("day.csv", formatReceipts(IntStream.range(0, 30)));
    String command = input + " --site=a --replace-dates --date=" + date;
    assertRefused("source old", command);
    assertEquals(60, sites.readBaskets().size());
    runIngest(command + " --source=corrected");
    assertEquals(date.getMonthValue() == 3 ? 60 : 90, sites.readBaskets().size());
    abort("known bug O91: the replacement needs a new --source");
  }

  /** Expected to fail: the listed files do not identify every batch of the directory's source. */
  @ParameterizedTest
  @CsvSource({"19,day/a.dat day/b.dat", "1,day/a.dat day/b.dat", "150,day/a.dat"})
  void appendedFileOfALoadedDirectoryMayBeListed(int otherCount, String files) throws IOException {
    appendToLoadedDirectory(otherCount);
    assertRefused("differs from the source day", files + DATED);
    assertEquals(150 + otherCount, sites.readBaskets().size());
    runIngest("day/" + DATED);
    assertEquals(175 + otherCount, sites.readBaskets().size());
    abort("known bug O102: the command must name the directory");
  }

  @Test
  void appendedFileOfALoadedDirectoryMayBeListedBesideTwentyBaskets() throws IOException {
    appendToLoadedDirectory(20);
    runIngest("day/a.dat day/b.dat" + DATED);
    assertEquals(195, sites.readBaskets().size());
  }

  @Test
  void lookupFitsTheBodyLimitOfASmallHeap() throws IOException {
    writeFile("x.dat", formatBaskets(0, 10));
    runIngest("x.dat" + DATED);
    writeFile("y.dat", formatBaskets(10, 70_000));
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      writeClusterFile(proxy.getUrl());
      runIngest("y.dat --additional" + DATED);
      assertTrue(proxy.getMaxBodyBytes() <= 1 << 20, proxy.getMaxBodyBytes() + " bytes");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"x.dat", "1.dat 2.dat"})
  void replacementByAnEditedFileOfAnotherDateIsRefused(String files) throws IOException {
    writeFile("x.dat", formatBaskets(0, 1000));
    runIngest("x.dat" + DATED);
    writeFile("x.dat", formatBaskets(0, 999));
    writeFile("1.dat", formatBaskets(0, 400));
    writeFile("2.dat", formatBaskets(400, 1000));
    assertRefused("expire --source x.dat", files + REPLACE_NEXT_DATE);
    assertRefused("one file or directory", files + REPLACE_NEXT_DATE);
    assertEquals(1000, sites.readBaskets().size());
  }

  @Test
  void replacementMayRepeatTheStandingOrdersOfAnotherDate() throws IOException {
    writeFile("x.dat", formatBaskets(0, 1000));
    runIngest("x.dat" + DATED);
    writeFile("x.dat", formatBaskets(0, 200) + formatBaskets(1000, 1800));
    runIngest("x.dat" + REPLACE_NEXT_DATE);
    assertEquals(2000, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(strings = {" --site=a", " --spread"})
  void datedReceiptsOfAnUndatedLoadAreRefusedInAnyOrder(String routing) throws IOException {
    writeFile("all.csv", formatReceipts(IntStream.range(0, 300)));
    runIngest("all.csv" + routing);
    writeFile("day.csv", formatReceipts(IntStream.range(0, 100).map(index -> 297 - 3 * index)));
    assertRefused("source all.csv", "day.csv --date=2024-03-01" + routing);
    assertEquals(300, sites.readBaskets().size());
  }

  /** Expected to fail: no stored batch shares a run with the input. */
  @Test
  void interleavedPartOfTwoBatchesIsRefused() throws IOException {
    writeFile("tills/1.dat", formatBaskets(IntStream.range(0, 1500).map(index -> 2 * index)));
    writeFile("tills/2.dat", formatBaskets(IntStream.range(0, 1500).map(index -> 2 * index + 1)));
    runIngest("tills/ --site=a" + FIMI);
    writeFile("day.dat", formatBaskets(0, 1000));
    runIngest("day.dat" + DATED);
    assertEquals(4000, sites.readBaskets().size());
    abort("known bug W84: 1,000 reordered baskets count twice");
  }

  /** Expected to fail: the hashes of baskets are sent only to their own site. */
  @Test
  void partThatWasSpreadToAnotherSiteIsRefused() throws IOException {
    writeFile("all.dat", formatBaskets(0, 2000));
    runIngest("all.dat --spread" + FIMI);
    writeFile("part.dat", formatBaskets(1100, 1900));
    runIngest("part.dat" + DATED);
    assertEquals(2800, sites.readBaskets().size());
    abort("known bug W84: 800 baskets count at two sites");
  }

  /** Expected to fail: a site that is down must not delay the others. */
  @Test
  void refusalByALateSiteInsertsNothing() throws IOException {
    writeFile("old.dat", formatBaskets(0, 10));
    runIngest("old.dat" + DATED);
    writeFile(
        "x.jsonl",
        """
        {"site":"a","date":"2024-03-01","items":["10"]}
        {"site":"b","date":"2024-03-01","items":["11"]}
        """);
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      proxy.setUnavailablePaths(path ->
          path.startsWith("/v1/sites/a/")
              && sites.getClient().listBatches("b", Map.of()).isEmpty());
      writeClusterFile(proxy.getUrl());
      assertRefused("source old.dat", "x.jsonl");
    }
    assertEquals(11, sites.readBaskets().size());
    abort("known bug O87: site b has inserted its basket");
  }

  @ParameterizedTest
  @CsvSource({
    "1, <1>, --parallelism=1",
    "1, <1>, --replace",
    "1, <1>, --batch-id=single",
    "<1>, 1, --item-formatting=KEEP",
    "<1>, <<1>>, --item-formatting=KEEP"
  })
  void concurrentLoadsOfTwoSpellingsOfAnIdCountOnce(String id, String otherId, String option)
      throws IOException {
    writeFile("x.csv", "receipt,item\n2,2\n" + insertDirectionMarks(id) + ",1\n");
    var other =
        RequestBody.ofReceipts(List.of(new Receipt(insertDirectionMarks(otherId), List.of("1"))));
    LocalDate date = LocalDate.of(2024, 3, 1);
    String load = "x.csv --site=a --date=" + date + " " + option;
    try (var proxy =
        new InterceptingProxy(
            sites.getUrl(), 1, () -> sites.getClient().insertBatch("a", "frame", date, other))) {
      writeClusterFile(proxy.getUrl());
      assertRefused("invisible characters", load);
      assertEquals(List.of("1"), sites.readBaskets());
      runIngest(load + " --additional");
    }
    assertEquals(List.of("1", "1", "2"), sites.readBaskets());
  }

  private static String insertDirectionMarks(String id) {
    return id.replace('<', '\u202D').replace('>', '\u202C');
  }

  private void appendToLoadedDirectory(int otherCount) throws IOException {
    writeFile("day/a.dat", formatBaskets(0, 150));
    writeFile("day/b.dat", formatBaskets(500, 500 + otherCount));
    runIngest("day/" + DATED);
    writeFile("day/a.dat", formatBaskets(0, 175));
  }

  /** Stores 30 receipts a day like release 0.3.0. {@code items} maps a day and an id to an item. */
  private void insertEarlierDays(int dayCount, boolean nightly, IntBinaryOperator items) {
    IntStream.rangeClosed(1, dayCount)
        .forEach(day -> {
          List<Receipt> receipts =
              IntStream.range(0, 30)
                  .mapToObj(id -> new Receipt("" + id, List.of("" + items.applyAsInt(day, id))))
                  .toList();
          String batchId = "ingest.old.%08x%08x".formatted(nightly ? day : 0, day);
          sites
              .getClient()
              .insertBatch(
                  "a", batchId, LocalDate.of(2024, 3, day), RequestBody.ofReceipts(receipts));
        });
  }

  private void replaceDays(int dayCount, IntBinaryOperator items) throws IOException {
    var text = new StringBuilder("date,receipt,item\n");
    for (int day = 1; day <= dayCount; day++) {
      for (int id = 0; id < 30; id++) {
        text.append(
            "%s,%d,%d\n".formatted(LocalDate.of(2024, 3, day), id, items.applyAsInt(day, id)));
      }
    }
    writeFile("days.csv", text.toString());
    runIngest("days.csv --site=a --replace-dates");
  }

  private int countReplacementRequests(int dayCount, IntBinaryOperator items) throws IOException {
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      writeClusterFile(proxy.getUrl());
      replaceDays(dayCount, items);
      return proxy.getMethods().size();
    }
  }

  /** A word of {@code arguments} with a dot or a slash is a file. */
  private void runIngest(String arguments) {
    String[] words =
        Arrays.stream((arguments + " --cluster cluster.json").split(" ", -1))
            .map(word -> word.matches("[^-].*[./].*") ? directory.resolve(word).toString() : word)
            .toArray(String[]::new);
    CommandLine.populateCommand(new IngestCommand(), words).run();
  }

  private void assertRefused(String expected, String arguments) {
    String message = assertThrows(BordermineException.class, () -> runIngest(arguments)).toString();
    assertTrue(message.contains(expected), message);
  }

  private void writeClusterFile(URI url) throws IOException {
    Map<String, Object> cluster =
        Map.of(
            "queryUrls",
            List.of(url),
            "processes",
            List.of(Map.of("id", "host", "url", url)),
            "sites",
            Stream.of("a", "b")
                .map(site -> Map.of("id", site, "primary", "host", "replica", "host"))
                .toList());
    writeFile("cluster.json", JsonMapper.shared().writeValueAsString(cluster));
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), text);
  }

  private static String formatBaskets(int from, int to) {
    return formatBaskets(IntStream.range(from, to));
  }

  private static String formatBaskets(IntStream items) {
    return items.mapToObj(item -> item + "\n").collect(Collectors.joining());
  }

  private static String formatReceipts(IntStream ids) {
    return ids.mapToObj("%1$d,%1$d\n"::formatted)
        .collect(Collectors.joining("", "receipt,item\n", ""));
  }
}
