package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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

/** Runs commands whose first listing would lack a site's latest writes. */
@Timeout(120)
final class OutdatedListingTest {
  private static final String LOAD = "ingest baskets.dat --date=2024-03-01";

  @TempDir Path directory;
  private InProcessSites sites;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a", "b");
    writeClusterFile("direct", sites.getUrl(), sites.getUrl());
    writeBaskets("baskets.dat", 0);
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  @Test
  void commandsIgnoreTheListingOfAReplacedPrimary() throws Exception {
    try (var replaced = new InProcessSites(directory.resolve("replaced"), "a", "b")) {
      writeClusterFile("failover", replaced.getUrl(), sites.getUrl());
      runCommand("failover", LOAD + " --site=a --source=monday");
      List.of("a", "b").forEach(replaced::stopReplica);
      runCommand("failover", LOAD + " --site=a --source=monday");
      assertEquals(200, sites.readBaskets().size());
      runCommand("failover", LOAD + " --site=a --source=tuesday");
      runCommand("failover", "expire --source=monday --source=tuesday");
      runCommand("failover", LOAD + " --site=b");
      assertEquals(200, sites.readBaskets().size());
    }
  }

  @Test
  void siteWithoutItsReplicaStillRevealsALoadToAnotherSite() {
    runCommand("direct", LOAD + " --site=a");
    sites.stopReplica("a");
    assertRefused("direct", LOAD + " --site=b");
  }

  @ParameterizedTest
  @CsvSource({
    "receipts.csv --site=a --date=2024-03-01, receipts.csv --site=a",
    "receipts.csv --site=a --date=2024-03-01 --replace, receipts.csv --site=a",
    "receipts.csv --site=a --date=2024-03-01, baskets.dat --site=a",
    "receipts.csv --site=a --date=2024-03-01, receipts.csv --spread --date=2024-03-01",
    "days.csv --site=a, receipts.csv --site=a",
    "days.csv --site=a --replace-dates, days.csv --spread",
    "days.csv --site=a --replace-dates, receipts.csv --site=a",
    "receipts.csv --site=a --date=2024-03-01 --replace-dates --batch-id=fix, receipts.csv --site=a",
    "baskets.dat --site=a --date=2024-03-01 --replace-dates --batch-id=fix, baskets.dat --site=a",
    "receipts.csv --site=a --date=2024-03-01 --replace-dates --batch-id=fix, receipts.csv --spread --date=2024-03-01",
    "receipts.csv --site=a --date=2024-03-01 --replace-dates, receipts.csv --site=a",
    "baskets.dat --site=a --date=2024-03-01 --replace-dates, baskets.dat --site=a",
    "baskets.dat --site=a --date=2024-03-01 --replace-dates, baskets.dat --site=a --date=2024-02-01"
  })
  void loadIsRefusedIfACopyOvertakesIt(String arguments, String otherArguments) throws IOException {
    writeBaskets("receipts.csv", 0);
    writeDays();
    try (var proxy =
        new InterceptingProxy(
            sites.getUrl(), 1, () -> runCommand("direct", "ingest " + otherArguments))) {
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      assertRefused("proxied", "ingest --parallelism=1 " + arguments);
    }
    assertEquals(200, sites.readBaskets().size());
    assertTrue(sites.getClient().listBatches("a", Map.of()).stream().noneMatch(BatchEntry::staged));
  }

  @ParameterizedTest
  @CsvSource({
    "ingest.old.0000000100000000, --replace-dates, false",
    "ingest.old.0000000100000000, --replace-dates, true",
    "ingest.old.0000000100000000, --parallelism=1, false",
    "ingest.old.0000000100000000, --parallelism=1, true",
    "ingest.old.0000000100000000_0123456789abcdef, --parallelism=1, false",
    "v1.old.1.site.x.x.0.0123456789abcdef, --parallelism=1, false"
  })
  void loadIsRefusedIfAnEarlierReleaseOvertakesIt(String batchId, String option, boolean reversed)
      throws IOException {
    writeBaskets("receipts.csv", 0);
    try (var proxy =
        new InterceptingProxy(sites.getUrl(), 1, () -> insertUndatedReceipts(batchId, reversed))) {
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      assertRefused("proxied", "ingest receipts.csv --site=a --date=2024-03-01 " + option);
    }
    assertEquals(200, sites.readBaskets().size());
  }

  /** Expected to fail: no condition covers other clients' batches, or those of --batch-id. */
  @Test
  void everyConcurrentUndatedCopyIsRecognized() throws IOException {
    writeBaskets("receipts.csv", 0);
    try (var proxy =
        new InterceptingProxy(sites.getUrl(), 1, () -> insertUndatedReceipts("frame", false))) {
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      runCommand("proxied", "ingest receipts.csv --site=a --date=2024-03-01");
    }
    assertEquals(400, sites.readBaskets().size());
    abort("known bug W92: 200 receipts count twice");
  }

  /** Expected to fail: the condition of the other load covers only the batch ids of ingest. */
  @ParameterizedTest
  @ValueSource(strings = {"--site=a", "--spread --date=2024-03-01"})
  void loadIsRefusedIfAReplacementWithABatchIdOvertakesIt(String options) throws IOException {
    writeBaskets("receipts.csv", 0);
    String replacement =
        "ingest receipts.csv --site=a --date=2024-03-01 --replace-dates --batch-id=fix";
    try (var proxy =
        new InterceptingProxy(sites.getUrl(), 1, () -> runCommand("direct", replacement))) {
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      runCommand("proxied", "ingest receipts.csv --parallelism=1 " + options);
    }
    assertTrue(sites.readBaskets().size() > 200);
    abort("known bug W103: receipts count twice");
  }

  @Test
  void replacementWithABatchIdSucceedsAfterAnUnrelatedConcurrentLoad() throws IOException {
    writeBaskets("other.dat", 1000);
    try (var proxy =
        new InterceptingProxy(
            sites.getUrl(), 1, () -> runCommand("direct", "ingest other.dat --site=a"))) {
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      runCommand("proxied", LOAD + " --site=a --replace-dates --batch-id=fix");
      assertEquals(2, Collections.frequency(proxy.getMethods(), "PUT"));
    }
    assertEquals(400, sites.readBaskets().size());
  }

  @ParameterizedTest
  @CsvSource({"--date=2024-03-02 --site=a", "--date=2024-03-01 --site=b"})
  void directoryWithALoadedFileOfThreeDistinctBasketsIsRefused(String target) throws IOException {
    Path day = Files.createDirectory(directory.resolve("day.d"));
    Files.writeString(day.resolve("kiosk.dat"), "1\n2\n3\n".repeat(100));
    Files.write(
        day.resolve("shop.dat"),
        IntStream.range(10, 410)
            .mapToObj(item -> (item * 37 % 101 + 10) + " 500" + " 501".repeat(item % 2))
            .toList());
    runCommand("direct", "ingest day.d/kiosk.dat --date=2024-03-01 --site=a");
    assertRefused("direct", "ingest day.d --replace-dates " + target);
    assertEquals(300, sites.readBaskets().size());
  }

  @ParameterizedTest
  @CsvSource({
    "receipts.csv --spread, receipts.csv --site=a",
    "receipts.csv --spread, receipts.csv --site=a --batch-id=fix",
    "receipts.csv --spread, edited.csv --site=b",
    "baskets.dat --spread, baskets.dat --site=a",
    "baskets.dat --site=a, baskets.dat --site=b",
    "baskets.dat --site=a, baskets.dat --site=b --batch-id=fix",
    "receipts.csv --site=a, baskets.dat --site=b",
    "stores.jsonl, stores.jsonl --site=a --site-column=none",
    "single.csv --spread, single.csv --site=a",
    "single.csv --spread, single.csv --site=b"
  })
  void replacementIsRefusedIfAnotherSiteKeepsItsBaskets(String load, String replacement)
      throws IOException {
    writeBaskets("receipts.csv", 0);
    writeBaskets("edited.csv", 1);
    writeStores();
    Files.writeString(directory.resolve("single.csv"), "receipt,item\n1,milk\n");
    runCommand("direct", "ingest --date=2024-03-01 " + load);
    List<String> expectedBaskets = sites.readBaskets();
    assertRefused("direct", "ingest --date=2024-03-01 --replace-dates " + replacement);
    assertEquals(expectedBaskets, sites.readBaskets());
  }

  @ParameterizedTest
  @CsvSource({"--spread, --site=a", "--site=a, --spread"})
  void refusalOfOtherRoutingAdvisesNoReplacement(String firstOption, String secondOption)
      throws IOException {
    writeDays();
    String load = "ingest days.csv --source=days ";
    runCommand("direct", load + firstOption);
    String message = assertRefused("direct", load + secondOption);
    assertFalse(message.contains("--replace-dates"), message);
    runCommand("direct", "expire --source=days");
    runCommand("direct", load + secondOption);
    assertEquals(200, sites.readBaskets().size());
  }

  /** Expected to fail: a site's token is not presented to other sites, so they are not listed. */
  @ParameterizedTest
  @ValueSource(strings = {"--replace-dates", "--parallelism=1"})
  void loadWithASiteTokenIsRefusedIfAnotherSiteKeepsItsBaskets(String option) throws IOException {
    Files.writeString(directory.resolve("site.token"), "token");
    runCommand("direct", LOAD + " --site=a");
    runCommand("direct", LOAD + " --site=b --token-file site.token " + option);
    assertEquals(400, sites.readBaskets().size());
    abort("known bug W109: 200 baskets count twice");
  }

  @Test
  void replacementAtEverySiteReplacesASpreadLoad() throws IOException {
    writeStores();
    runCommand("direct", "ingest stores.jsonl --date=2024-03-01 --spread");
    runCommand("direct", "ingest stores.jsonl --date=2024-03-01 --replace-dates");
    assertEquals(200, sites.readBaskets().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sitesReplaceTheirDatesWithOneFileName(boolean otherSiteIsDown) throws IOException {
    runCommand("direct", LOAD + " --site=b --replace-dates");
    writeBaskets("baskets.dat", 1000);
    writeBaskets("receipts.csv", 2000);
    runCommand("direct", "ingest receipts.csv --date=2024-03-02 --spread");
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, () -> {})) {
      proxy.setUnavailablePaths(path -> otherSiteIsDown && path.startsWith("/v1/sites/b/"));
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      runCommand("proxied", LOAD + " --site=a --replace-dates");
      assertRefused("proxied", "ingest receipts.csv --date=2024-03-02 --site=a --replace-dates");
    }
    assertEquals(600, sites.readBaskets().size());
  }

  @Test
  void knownBugUniformBasketsOfAnotherSiteAreNoCopy() throws IOException {
    Files.writeString(directory.resolve("first.dat"), "1\n".repeat(120));
    Files.writeString(directory.resolve("second.dat"), "1\n".repeat(150));
    runCommand("direct", "ingest first.dat --date=2024-03-01 --site=a --replace-dates");
    String load = "ingest second.dat --date=2024-03-02 --site=b --replace-dates";
    assertRefused("direct", load);
    runCommand("direct", load + " --source=other");
    abort("known bug O109: a replacement of unrelated baskets is refused");
  }

  @Test
  void knownBugSingleBasketsOfTwoSitesAreNoCopy() throws IOException {
    Path file = directory.resolve("baskets.dat");
    Files.writeString(file, "1\n");
    runCommand("direct", LOAD + " --site=a --replace-dates");
    Files.writeString(file, "2\n");
    runCommand("direct", LOAD + " --site=b --replace-dates");
    Files.writeString(file, "2\n1\n");
    assertRefused("direct", LOAD + " --site=b --replace-dates");
    runCommand("direct", LOAD + " --site=b --replace-dates --source=other");
    abort("known bug O109: a replacement of unrelated baskets is refused");
  }

  @Test
  void siteWithoutItsReplicaStillRevealsAReplacementAtAnotherSite() {
    runCommand("direct", LOAD + " --site=a");
    sites.stopReplica("a");
    assertRefused("direct", LOAD + " --site=b --replace-dates");
  }

  @ParameterizedTest
  @ValueSource(strings = {"baskets.dat", "receipts.csv --additional"})
  void onlyTheFirstPlanWaitsForASiteWithoutACurrentListing(String input) throws IOException {
    writeBaskets("receipts.csv", 0);
    writeBaskets("trial.csv", 1000);
    writeBaskets("till.csv", 2000);
    runCommand("direct", "ingest trial.csv --spread --date=2024-01-01");
    var listingCount = new AtomicInteger();
    Runnable otherLoad =
        () -> {
          runCommand("direct", "ingest till.csv --site=a --date=2024-02-01");
          listingCount.set(0);
        };
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, otherLoad)) {
      proxy.setUnavailablePaths(path ->
          path.startsWith("/v1/sites/b/")
              && path.contains("current=true")
              && listingCount.incrementAndGet() > 0);
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      runCommand("proxied", "ingest --site=a --date=2024-03-01 " + input);
      assertEquals(2, Collections.frequency(proxy.getMethods(), "PUT"));
    }
    assertEquals(0, listingCount.get());
    assertEquals(600, sites.readBaskets().size());
  }

  /** A repeated write means that the site has refused its condition. */
  @ParameterizedTest
  @CsvSource({
    "days.csv, --date=2024-02-01, 50",
    "days.csv, --additional, 51",
    "days.csv --replace-dates, --date=2024-02-01, 50",
    "days.csv --replace-dates, --additional, 51",
    "baskets.dat --date=2024-03-01 --replace-dates, --date=2024-02-01, 2"
  })
  void loadFinishesBesideOtherBaskets(String arguments, String otherOption, int expectedWriteCount)
      throws IOException {
    writeBaskets("80000000-till.csv", 1000);
    writeDays();
    Runnable otherLoad =
        () -> runCommand("direct", "ingest 80000000-till.csv --site=a " + otherOption);
    try (var proxy = new InterceptingProxy(sites.getUrl(), 1, otherLoad)) {
      writeClusterFile("proxied", proxy.getUrl(), proxy.getUrl());
      runCommand("proxied", "ingest --site=a --parallelism=1 " + arguments);
      assertEquals(expectedWriteCount, Collections.frequency(proxy.getMethods(), "PUT"));
    }
    assertEquals(400, sites.readBaskets().size());
  }

  /** Inserts the receipts 0 to 199 at site a. */
  private void insertUndatedReceipts(String batchId, boolean reversed) {
    List<Receipt> receipts =
        IntStream.range(0, 200).mapToObj(id -> new Receipt("" + id, List.of("" + id))).toList();
    RequestBody body = RequestBody.ofReceipts(reversed ? receipts.reversed() : receipts);
    sites.getClient().insertBatch("a", batchId, null, body);
  }

  /** Writes 200 baskets without ids, whose sites alternate. */
  private void writeStores() throws IOException {
    Files.writeString(
        directory.resolve("stores.jsonl"),
        IntStream.range(0, 200)
            .mapToObj(item ->
                "{\"site\":\"%s\",\"items\":[\"%d\"]}\n".formatted(item % 2 == 0 ? "a" : "b", item))
            .collect(Collectors.joining()));
  }

  /** Writes the receipts 0 to 199. Each of the 50 dates has too few to be recognized by itself. */
  private void writeDays() throws IOException {
    Files.writeString(
        directory.resolve("days.csv"),
        IntStream.range(0, 200)
            .mapToObj(id -> "%s,%d,%2$d\n".formatted(LocalDate.of(2024, 3, 1).plusDays(id / 4), id))
            .collect(Collectors.joining("", "date,receipt,item\n", "")));
  }

  /** A word of {@code arguments} with a dot is a file. */
  private void runCommand(String clusterName, String arguments) {
    String[] words =
        Arrays.stream((arguments + " --cluster " + clusterName + ".json").split(" ", -1))
            .skip(1)
            .map(word -> word.contains(".") ? directory.resolve(word).toString() : word)
            .toArray(String[]::new);
    Runnable command = arguments.startsWith("ingest") ? new IngestCommand() : new ExpireCommand();
    CommandLine.populateCommand(command, words).run();
  }

  private String assertRefused(String clusterName, String arguments) {
    String message =
        assertThrows(BordermineException.class, () -> runCommand(clusterName, arguments))
            .toString();
    assertTrue(message.contains("bordermine expire --source"), message);
    return message;
  }

  private void writeClusterFile(String name, URI primaryUrl, URI replicaUrl) {
    JsonMapper.shared()
        .writeValue(
            directory.resolve(name + ".json"),
            Map.of(
                "queryUrls",
                List.of(primaryUrl),
                "processes",
                List.of(Map.of("id", "p", "url", primaryUrl), Map.of("id", "r", "url", replicaUrl)),
                "sites",
                Stream.of("a", "b")
                    .map(site -> Map.of("id", site, "primary", "p", "replica", "r"))
                    .toList()));
  }

  /** Writes 200 baskets, which have ids in a CSV file. */
  private void writeBaskets(String name, int firstItem) throws IOException {
    boolean hasIds = name.endsWith(".csv");
    Files.writeString(
        directory.resolve(name),
        IntStream.range(firstItem, firstItem + 200)
            .mapToObj(item -> (hasIds ? item + "," : "") + item + "\n")
            .collect(Collectors.joining("", hasIds ? "receipt,item\n" : "", "")));
  }
}
