package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

/** Loads receipts beside batches whose date may be the day of their arrival. */
@Timeout(120)
final class ArrivalDateTest {
  @TempDir Path directory;
  private InProcessSites sites;
  private LocalDate today;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a");
    writeClusterFile(directory, sites.getUrl());
    today = sites.getClient().findReceipts("a", null, RequestBody.ofText(new byte[0])).today();
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 40})
  void correctionDoesNotOverwriteThePreviousDay(int receiptCount) throws IOException {
    insertEarlierBatch("first", -1, createReceipts(1, 32));
    insertEarlierBatch("second", 0, createReceipts(2, receiptCount));
    List<Receipt> corrected = new ArrayList<>(createReceipts(2, receiptCount));
    corrected.set(0, new Receipt("0", List.of("corrected")));
    assertRefused("source second", corrected.reversed(), formatDateOption(-1), "--replace");
  }

  @Test
  void refusalOfReusedIdsNamesTheDayOfArrival() throws IOException {
    for (int day = 1; day <= 2; day++) {
      insertEarlierBatch("day" + day, -day, createReceipts(day, 30));
      assertRefused("--date " + today, createReceipts(3, 32));
    }
    runIngest("day.csv", createReceipts(3, 32), formatDateOption(0), "--replace");
    assertEquals(92, sites.readBaskets().size());
    String message = assertRefused("without --replace", createReceipts(4, 32));
    assertFalse(message.contains("--date " + today), message);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void conflictWithThePreviousNightInsertsNothing(int receiptCount) throws IOException {
    insertEarlierBatch("first", -1, createReceipts(1, receiptCount));
    assertRefused("another date", createReceipts(2, receiptCount + 2), formatDateOption(-1));
  }

  @Test
  void conflictOfTwoUndatedNightsOnOneDayInsertsNothing() throws IOException {
    runIngest("day.csv", createReceipts(1, 30));
    assertRefused("another date", createReceipts(2, 34));
    runIngest("day.csv", createReceipts(2, 34), formatDateOption(1));
    assertEquals(64, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void receiptsOfSmallUndatedBatchesAreRefused(int otherBatchSize) throws IOException {
    List<Receipt> receipts = createReceipts(1, 60);
    for (int index = 0; index < 12; index += 2) {
      insertBatch("till-" + index, 0, receipts.subList(index, index + 2));
    }
    insertBatch("other", 0, createOverlappingReceipts(0, 2, otherBatchSize));
    assertRefused("till-0", receipts, formatDateOption(-1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void datedReloadOfACorrectedUndatedLoadIsRefused(boolean datedCorrection) throws IOException {
    runIngest("wrong.csv", createReceipts(1, 30));
    List<Receipt> corrected = createReceipts(2, 30);
    String dateOption = datedCorrection ? formatDateOption(0) : "--date-column=none";
    runIngest("corrected.csv", corrected, "--replace", dateOption);
    assertRefused("--source corrected.csv", corrected, formatDateOption(-1));
    assertRefused("--source corrected.csv", corrected, formatDateOption(-1), "--replace-dates");
  }

  @Test
  void datedReloadOfACorrectedLoadOfAnEarlierReleaseIsRefused() throws IOException {
    insertEarlierBatch("wrong", -1, createReceipts(1, 30));
    runIngest("corrected.csv", createReceipts(2, 30), formatDateOption(-1), "--replace");
    assertRefused("--source corrected.csv", createReceipts(2, 30), formatDateOption(-2));
  }

  @Test
  void datedReloadOfAnUndatedBatchOfAnotherClientIsRefused() throws IOException {
    List<Receipt> receipts = createReceipts(1, 30);
    insertBatch("frame", 0, receipts);
    assertRefused("expire --site a frame", receipts.reversed(), formatDateOption(-1));
    assertRefused("expire --site a frame", receipts, formatDateOption(-1), "--replace-dates");
    runIngest("day.csv", receipts, formatDateOption(-1), "--additional");
    runIngest("copy.csv", receipts, formatDateOption(-1));
    runIngest("copy.csv", receipts, formatDateOption(-1), "--replace-dates");
    assertEquals(60, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ingest.unrelated.80000000-0000000000000001", "ingest.unrelated.0000000100000000"})
  void refusalDoesNotAdviseExpiringAnUnrelatedSource(String unrelatedId) throws IOException {
    List<Receipt> receipts = createReceipts(1, 30);
    insertBatch(unrelatedId, 0, createReceipts(2, 60).subList(30, 60));
    insertBatch("frame", 0, receipts);
    String message = assertRefused("expire --site a frame", receipts, formatDateOption(-1));
    assertFalse(message.contains("unrelated"), message);
    message = assertRefused("batch frame", receipts.reversed(), formatDateOption(-1));
    assertFalse(message.contains("--source unrelated"), message);
  }

  @Test
  void replacementWithABatchIdIsComparedWithOtherDates() throws IOException {
    List<Receipt> receipts = createReceipts(1, 30);
    runIngest("undated.csv", receipts);
    assertRefused(
        "source undated.csv", receipts, formatDateOption(-1), "--replace-dates", "--batch-id=fix");
  }

  @Test
  void repeatedReplacementWithABatchIdIsADuplicate() throws IOException {
    List<Receipt> receipts = createReceipts(1, 30);
    runIngest("day.csv", receipts, formatDateOption(-1), "--replace-dates", "--batch-id=fix");
    insertBatch("ingest.copy.80000000-0000000000000001", 0, receipts);
    runIngest("day.csv", receipts, formatDateOption(-1), "--replace-dates", "--batch-id=fix");
    assertEquals(60, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionOfEveryReceiptIsNotLookedUpOnEveryLaterDate(boolean earlierRelease)
      throws IOException {
    for (int day = 1; day <= 40; day++) {
      if (earlierRelease) {
        insertEarlierBatch("day" + day, -day, createReceipts(day, 30));
      } else {
        insertBatch("till" + day, -day, createReceipts(day, 30));
      }
    }
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      writeClusterFile(directory, proxy.getUrl());
      runIngest("day.csv", createReceipts(50, 30), formatDateOption(-40), "--replace");
      assertTrue(proxy.getMethods().size() < 20, proxy.getMethods().toString());
    }
    assertEquals(1200, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void standingOrdersDoNotRefuseABackfill(int otherBatchSize) throws IOException {
    insertBatch("till", -10, createOverlappingReceipts(8, 1, 30));
    insertBatch("other", -10, createOverlappingReceipts(0, 2, otherBatchSize));
    runIngest("first.csv", createOverlappingReceipts(8, 3, 30), formatDateOption(-11));
    runIngest(
        "second.csv", createOverlappingReceipts(8, 4, 8), formatDateOption(-12), "--replace-dates");
    assertEquals(92 + otherBatchSize, sites.readBaskets().size());
  }

  @ParameterizedTest
  @CsvSource({
    "frame, 19, 100",
    "frame, 100, 19",
    "ingest.frame.80000000-0000000000000001, 100, 100",
    "ingest.frame.0000000100000000, 100, 100"
  })
  void partialReloadOfUndatedReceiptsIsRefused(
      String batchId, int storedOnlyCount, int inputOnlyCount) throws IOException {
    insertBatch(batchId, 0, createOverlappingReceipts(20, 1, storedOnlyCount));
    insertBatch("other", 0, createOverlappingReceipts(0, 2, 100));
    List<Receipt> receipts = createOverlappingReceipts(20, 3, inputOnlyCount).reversed();
    assertRefused("frame", receipts, formatDateOption(-1));
    assertRefused("frame", receipts, formatDateOption(-1), "--replace-dates");
  }

  /** Expected to fail: a lookup names no batch, so the matches may be most of the small one. */
  @Test
  void standingOrdersBesideASmallBatchDoNotRefuseABackfill() throws IOException {
    insertBatch("till", -10, createOverlappingReceipts(8, 1, 30));
    insertBatch("other", -10, createOverlappingReceipts(0, 2, 15));
    assertRefused("batch till", createOverlappingReceipts(8, 3, 30), formatDateOption(-11));
    abort("known bug O108: a dated backfill is refused");
  }

  /** Expected to fail: standing orders in a dated batch give the same replies. */
  @Test
  void reloadOfHalfOfAnUndatedBatchOfAnotherClientIsRefused() throws IOException {
    insertBatch("frame", 0, createOverlappingReceipts(20, 1, 20));
    runIngest("day.csv", createOverlappingReceipts(20, 2, 20), formatDateOption(-1));
    assertEquals(80, sites.readBaskets().size());
    abort("known bug W92: 20 receipts count twice");
  }

  /** Expected to fail: the batch id does not show that Python 0.3.0 wrote it with day_start. */
  @Test
  void receiptsThatPythonStoredOneDayEarlyAreRefused() throws IOException {
    insertBatch("frame." + today.minusDays(2), -2, createReceipts(1, 30));
    Path file = directory.resolve("dated.csv");
    Files.writeString(
        file,
        createReceipts(1, 30).stream()
            .map(receipt ->
                "%s,%s,%s\n"
                    .formatted(today.minusDays(1), receipt.id(), receipt.items().getFirst()))
            .collect(Collectors.joining("", "date,receipt,item\n", "")));
    runIngest(file, "--day-start=04:00");
    assertEquals(60, sites.readBaskets().size());
    abort("known bug W94: 30 receipts count twice");
  }

  /** Expected to fail: a batch whose id has its date is taken for dated. */
  @Test
  void undatedBatchWithTheRunDateInItsIdIsCompared() throws IOException {
    insertBatch("nightly." + today, 0, createReceipts(1, 30));
    runIngest("day.csv", createReceipts(1, 30), formatDateOption(-1));
    assertEquals(60, sites.readBaskets().size());
    abort("known bug W92: 30 receipts count twice");
  }

  /**
   * Expected to fail: {@code --batch-id} compares other dates only with {@code --replace-dates}.
   */
  @Test
  void datedReloadWithABatchIdIsComparedWithOtherDates() throws IOException {
    runIngest("day.csv", createReceipts(1, 30));
    runIngest("day.csv", createReceipts(1, 30), formatDateOption(-1), "--batch-id=reload");
    assertEquals(60, sites.readBaskets().size());
    abort("known bug W92: 30 receipts count twice");
  }

  /** Expected to fail: a correction of every receipt gives the same requests. */
  @ParameterizedTest
  @ValueSource(strings = {"--replace", "--replace-dates"})
  void replacementWithNewSalesKeepsThePreviousNight(String option) throws IOException {
    insertEarlierBatch("first", -1, createReceipts(1, 30));
    runIngest("day.csv", createReceipts(2, 30), formatDateOption(-1), option);
    assertEquals(30, sites.readBaskets().size());
    assertFalse(sites.readBaskets().contains("item1000"));
    abort("known bug L49: the 30 receipts of the previous night are removed");
  }

  /** Expected to fail: only {@link OverlapCheck#MAX_UNCERTAIN_DATES} later dates are asked. */
  @Test
  void undatedBatchOfAnotherClientIsFoundAfterManyUncertainDates() throws IOException {
    for (int day = 0; day <= OverlapCheck.MAX_UNCERTAIN_DATES; day++) {
      insertBatch("till" + day, -day, createReceipts(day, 30));
    }
    int storedCount = sites.readBaskets().size();
    runIngest(
        "day.csv", createReceipts(0, 30), formatDateOption(-OverlapCheck.MAX_UNCERTAIN_DATES - 1));
    assertEquals(storedCount + 30, sites.readBaskets().size());
    abort("known bug W92: 30 receipts count twice");
  }

  /** The ids restart on each day, and no two baskets are equal. */
  private static List<Receipt> createReceipts(int day, int receiptCount) {
    return IntStream.range(0, receiptCount)
        .mapToObj(id -> new Receipt("" + id, List.of("item" + (1000 * day + id))))
        .toList();
  }

  /** The first {@code sharedCount} receipts are equal on every day. The others have unique ids. */
  private static List<Receipt> createOverlappingReceipts(
      int sharedCount, int day, int uniqueCount) {
    return IntStream.range(0, sharedCount + uniqueCount)
        .map(index -> index < sharedCount ? index : 1000 * day + index)
        .mapToObj(id -> new Receipt("" + id, List.of("item" + id)))
        .toList();
  }

  /** Uses a batch id of release 0.3.0. */
  private void insertEarlierBatch(String source, int dayOffset, List<Receipt> receipts) {
    insertBatch("ingest.%s.%08x00000000".formatted(source, dayOffset), dayOffset, receipts);
  }

  private void insertBatch(String batchId, int dayOffset, List<Receipt> receipts) {
    sites
        .getClient()
        .insertBatch("a", batchId, today.plusDays(dayOffset), RequestBody.ofReceipts(receipts));
  }

  private String formatDateOption(int dayOffset) {
    return "--date=" + today.plusDays(dayOffset);
  }

  private void runIngest(String fileName, List<Receipt> receipts, String... options)
      throws IOException {
    Path file = directory.resolve(fileName);
    Files.writeString(
        file,
        receipts.stream()
            .map(receipt -> receipt.id() + "," + String.join("", receipt.items()) + "\n")
            .collect(Collectors.joining("", "receipt,item\n", "")));
    runIngest(file, options);
  }

  private void runIngest(Path file, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(file.toString(), "--site=a", "--cluster=" + directory.resolve("cluster.json")));
    CommandLine.populateCommand(new IngestCommand(), arguments.toArray(String[]::new)).run();
  }

  /** Also asserts that the window is unchanged. Returns the message. */
  private String assertRefused(String expected, List<Receipt> receipts, String... options)
      throws IOException {
    List<String> expectedBaskets = sites.readBaskets();
    String message =
        assertThrows(BordermineException.class, () -> runIngest("day.csv", receipts, options))
            .toString();
    assertTrue(expectedBaskets.equals(sites.readBaskets()), "the window has changed: " + message);
    assertTrue(message.contains(expected), message);
    return message;
  }

  static Path writeClusterFile(Path directory, URI url) throws IOException {
    Map<String, Object> cluster =
        Map.of(
            "queryUrls", List.of(url),
            "processes", List.of(Map.of("id", "host", "url", url)),
            "sites", List.of(Map.of("id", "a", "primary", "host", "replica", "host")));
    return Files.writeString(
        directory.resolve("cluster.json"), JsonMapper.shared().writeValueAsString(cluster));
  }
}
