package io.bordermine.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import io.bordermine.systemtests.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Starts the current code on the files that each earlier release left when it was killed. */
@Tag("slow")
final class UpgradeTest {
  private static final String SITE = "site-000";
  private static final List<String> SITE_PROCESSES = List.of("sites-0", "sites-1", "sites-2");
  private static final RequestBody BATCH =
      RequestBody.ofText("4001 4002\n4003 Müsli\n".getBytes(UTF_8));
  private static final Map<String, ?> QUERY = Map.of("minCount", 5, "allowLag", "none");

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void singleCoordinatorSitesAndBackupOpenWhole(String release) throws Exception {
    ReleaseArchive.extractArchive(release + "/single.zip", directory);
    try (var _ = reserveStoredPorts(12_800);
        var cluster = ClusterFixture.openDirectory(directory);
        BordermineClient client = cluster.createClient()) {
      cluster.launchProcess("coordinator-0");
      assertMembershipUnchanged(client);
      // No site runs yet, so this cut can only come from the coordinator's disk.
      JsonNode status = fetchJson(client, "/v1/status");
      assertEquals(readExpectedCut().size(), status.get("sites").size());
      for (JsonNode site : status.get("sites")) {
        String name = site.get("site").asString();
        assertTrue(status.get("cut").get(name).isNull(), status::toString);
        assertTrue(
            site.get("blockingReason")
                .asString()
                .endsWith("has stored sequence " + readExpectedCut().get(name)),
            status::toString);
      }

      cluster.startProcesses();
      assertAnswerUnchanged(client);
      assertIngestRefused("adopt --from-date", "receipts.csv", "--source=receipts");
      if (!release.equals("0.1.0")) {
        assertDocumentsUnchanged(client);
      }
      assertRepeatedWritesAreDuplicates(client);
      assertAnswerUnchanged(client);

      for (String processId : SITE_PROCESSES) {
        cluster.killProcess(processId);
        Files.move(
            cluster.getDataDirectory(processId).resolve("sites", SITE),
            directory.resolve("lost-" + processId));
      }
      runCommand(
          "restore",
          "--id=sites-1",
          "--site=" + SITE,
          "--accept-unverified-end=" + (release.compareTo("0.4.0") < 0),
          directory.resolve("backup"));
      cluster.startProcesses();
      assertAnswerUnchanged(client);
      assertNextWriteSurvivesRestart(cluster, client);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption(String release) throws Exception {
    ReleaseArchive.extractArchive(release + "/single.zip", directory);
    String site = "--site=" + SITE;
    try (var _ = reserveStoredPorts(12_800);
        var cluster = ClusterFixture.openDirectory(directory);
        BordermineClient client = cluster.createClient()) {
      cluster.startProcesses();
      assertIngestRefused("adopt --from-date", "receipts.csv");
      assertIngestRefused("adopt --from-date", "receipts.csv", "--spread");
      assertIngestRefused(
          "adopt --from-date", "receipts.csv", "--replace-dates", "--date=2024-03-04");
      assertIngestRefused("adopt --from-date", "batch.dat", site, "--date=2024-03-06");
      assertIngestRefused(SITE, "batch.dat", site);
      assertAnswerUnchanged(client);

      runCommand("adopt", "--from-date=2024-03-05");
      assertIngestRefused("adopt --from-date", "receipts.csv");
      assertIngestSkipped(2, "batch.dat", site, "--date=2024-03-06");
      assertIngestSkipped(2, "batch.dat", site, "--date=2024-03-05", "--batch-id=live");
      assertIngestRefused("differ", "batch.dat", site, "--date=2024-03-05");

      runCommand("adopt", "--from-date=2024-03-04");
      if (release.equals("0.1.0")) {
        // That release stored no ids.
        assertIngestRefused(SITE, "receipts.csv");
        assertIngestRefused(SITE, "receipts.csv", "--source=receipts");
      } else {
        assertIngestSkipped(600, "receipts.csv");
        assertIngestSkipped(600, "receipts.csv", "--source=receipts");
        assertIngestSkipped(2, "corrected.csv", site, "--replace");
      }
      assertIngestRefused(SITE, "receipts.csv", "--spread");
      assertItemsetsUnchanged();

      runCommand(
          "ingest", directory.resolve("receipts.csv"), "--replace-dates", "--date=2024-03-04");
      for (String processId : SITE_PROCESSES) {
        cluster.killProcess(processId);
      }
      cluster.startProcesses();
      assertIngestSkipped(600, "receipts.csv");
      assertIngestSkipped(2, "batch.dat", site, "--date=2024-03-06");
      assertItemsetsUnchanged();
    }
  }

  /** Sites are upgraded first, so until then no coordinator speaks their protocol. */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void sitesTakeWritesBeforeTheCoordinatorIsUpgraded(String release) throws Exception {
    ReleaseArchive.extractArchive(release + "/single.zip", directory);
    try (var _ = reserveStoredPorts(12_800);
        var cluster = ClusterFixture.openDirectory(directory);
        BordermineClient client = cluster.createClient()) {
      long sequence = readExpectedCut().get(SITE).asLong();
      for (int startCount = 1; startCount <= 2; startCount++) {
        cluster.openCluster().stopProcesses(SITE_PROCESSES);
        cluster.startProcesses(SITE_PROCESSES.toArray(String[]::new));
        assertEquals(
            sequence + startCount,
            client.insertBatch(SITE, "new-" + startCount, null, BATCH).sequence());
      }
      cluster.startProcesses();
      QueryAnswer answer = client.runQuery(QUERY, _ -> {});
      assertEquals(
          readExpectedJson("answer.json").get("basketCount").asLong() + 4, answer.basketCount());
    }
  }

  /** A site that is still on the release is unreachable, and the release stored no vector of it. */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void queriesConvergeUntilTheLastSiteIsUpgraded(String release) throws Exception {
    ReleaseArchive.extractArchive(release + "/single.zip", directory);
    Path clusterFile = directory.resolve("cluster.json");
    String configuration = Files.readString(clusterFile);
    try (var _ = reserveStoredPorts(12_800);
        var cluster = ClusterFixture.openDirectory(directory);
        BordermineClient client = cluster.createClient()) {
      cluster.launchProcess("coordinator-0");
      assertMembershipUnchanged(client);
      // The first start has changed the log, which must still be known as the release's.
      cluster.killProcess("coordinator-0");
      cluster.launchProcess("coordinator-0");
      assertMembershipUnchanged(client);
      if (release.compareTo("0.3.0") >= 0) {
        runCommand("cluster", "confirm-cut", "--former-disks-deleted");
      } else {
        runCommand("cluster", "confirm-cut");
      }
      JsonNode withoutSite = JsonMapper.shared().readTree(configuration);
      withoutSite.withArray("sites").remove(1);
      Files.writeString(clusterFile, withoutSite.toString());
      for (String processId : SITE_PROCESSES) {
        cluster.launchProcess(processId);
      }
      ClusterFixture.waitUntil(
          SITE + " is reachable",
          () -> !runUntilConverged(client, 100_000).unreachableSites().contains(SITE));
      for (int minCount : List.of(100_000, 5_000)) {
        QueryAnswer answer = runUntilConverged(client, minCount);
        assertTrue(answer.converged());
        assertEquals(List.of("site-001"), answer.unreachableSites());
      }

      for (String processId : SITE_PROCESSES) {
        cluster.killProcess(processId);
      }
      Files.writeString(clusterFile, configuration);
      cluster.startProcesses();
      assertAnswerUnchanged(client);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void raftStateRetiredSiteAndCredentialsOpenWhole(String release) throws Exception {
    ReleaseArchive.extractArchive(release + "/replicated.zip", directory);
    ReleaseArchive.renewValidity(directory);
    try (var _ = reserveStoredPorts(12_900);
        var cluster = ClusterFixture.openDirectory(directory.resolve("hosts/127.0.0.1"));
        BordermineClient administrator = createClient("administrator");
        BordermineClient analyst = createClient("analyst");
        BordermineClient writer = createClient("ingestion-" + SITE);
        BordermineClient revoked = createClient("revoked")) {
      for (String coordinator : List.of("coordinator-0", "coordinator-1", "coordinator-2")) {
        cluster.launchProcess(coordinator);
      }
      // The site starts its next epoch as soon as it runs.
      assertMembershipUnchanged(analyst);
      cluster.startProcesses(
          "coordinator-0",
          "coordinator-1",
          "coordinator-2",
          "site-000-primary",
          "site-000-replica");
      assertEquals(
          ErrorCode.UNAUTHENTICATED,
          assertThrows(BordermineException.class, () -> fetchJson(revoked, "/v1/status"))
              .getCode());
      assertRepeatedWritesAreDuplicates(writer);

      // Release 0.1.0 did not store the published position of a retired site.
      runCommand("cluster", "add-site", "site-001");
      List<QueryAnswer> answers = new ArrayList<>();
      try {
        analyst.runQuery(
            Map.of("minCount", 5, "allowLag", "unreachable", "timeoutMs", 3000), answers::add);
      } catch (BordermineException refusal) {
        assertTrue(refusal.toString().contains("site-001"), refusal::toString);
      }
      answers.forEach(answer -> assertEquals(readExpectedCut(), convertCut(answer)));

      cluster.startProcesses();
      assertAnswerUnchanged(analyst);
      if (!release.equals("0.1.0")) {
        assertDocumentsUnchanged(analyst);
      }
      assertNextWriteSurvivesRestart(cluster, administrator);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void backupOfTheCoordinatorsIsRestoredWhole(String release) throws Exception {
    ReleaseArchive.extractArchive(release + "/single.zip", directory);
    try (var _ = reserveStoredPorts(12_800);
        var cluster = ClusterFixture.openDirectory(directory);
        BordermineClient client = cluster.createClient()) {
      Files.move(cluster.getDataDirectory("coordinator-0"), directory.resolve("lost"));
      cluster.startProcesses();
      runCommand("restore", "--id=coordinator-0", directory.resolve("coordinator-backup"));
      // The marks of those releases have no checksums.
      runCommand(
          "cluster",
          "confirm-state",
          "--accept-loss-of=sites,settings,catalog,site-groups,saved-results");
      assertDocumentsUnchanged(client);
      assertAnswerUnchanged(client);
    }
  }

  private void assertDocumentsUnchanged(BordermineClient client) throws IOException {
    assertEquals(readExpectedJson("group.json"), fetchJson(client, "/v1/site-groups/north"));
    ObjectNode expected = readExpectedJson("saved.json").asObject();
    // This field depends on the token of the request.
    expected.remove("editable");
    JsonNode actual = fetchJson(client, "/v1/saved-results/week");
    expected.propertyNames().forEach(name -> assertEquals(expected.get(name), actual.get(name)));
    assertEquals(
        Files.readString(directory.resolve("expected/saved.csv")),
        client.downloadResult(
            expected.get("resultId").asString(),
            Map.of("format", "csv"),
            body -> new String(body.readAllBytes(), UTF_8)));
  }

  private static QueryAnswer runUntilConverged(BordermineClient client, int minCount) {
    return client.runQuery(
        Map.of("minCount", minCount, "stopWhenConverged", true, "timeoutMs", 30_000), _ -> {});
  }

  private void assertMembershipUnchanged(BordermineClient client) {
    JsonNode expected = readExpectedJson("membership.json");
    JsonNode actual = fetchJson(client, "/v1/membership");
    // This field comes from heartbeats instead of the stored state, and earlier releases lack it.
    actual.get("sites").forEach(site -> ((ObjectNode) site).remove("runningCopies"));
    expected.propertyNames().forEach(name -> assertEquals(expected.get(name), actual.get(name)));
  }

  /** The item names in the output come from the catalog. */
  private void assertAnswerUnchanged(BordermineClient client) throws Exception {
    assertEquals(
        readExpectedCut(),
        convertCut(
            client.runQuery(QUERY, answer -> assertEquals(readExpectedCut(), convertCut(answer)))));
    assertItemsetsUnchanged();
  }

  private void assertItemsetsUnchanged() throws Exception {
    Path output = directory.resolve("itemsets.csv");
    runCommand("query", "--min-count=5", "--names", "--output", output);
    assertEquals(
        Files.readAllLines(directory.resolve("expected/itemsets.csv")).stream().sorted().toList(),
        Files.readAllLines(output).stream().sorted().toList());
  }

  private static void assertRepeatedWritesAreDuplicates(BordermineClient client) {
    assertTrue(client.insertBatch(SITE, "live", LocalDate.of(2024, 3, 5), BATCH).duplicate());
    assertTrue(client.expireBatch(SITE, "expired").duplicate());
  }

  private void assertNextWriteSurvivesRestart(ClusterFixture cluster, BordermineClient client)
      throws Exception {
    long sequence = readExpectedCut().get(SITE).asLong();
    assertEquals(sequence + 1, client.insertBatch(SITE, "new", null, BATCH).sequence());
    WriteReply expiry = client.expireBatch(SITE, "large");
    for (String processId : cluster.openCluster().listLocalProcessIds()) {
      cluster.killProcess(processId);
    }
    cluster.startProcesses();
    QueryAnswer answer = client.runQuery(QUERY, _ -> {});
    assertEquals(sequence + 2, answer.cut().get(SITE));
    assertEquals(
        readExpectedJson("answer.json").get("basketCount").asLong() + 2 - expiry.basketCount(),
        answer.basketCount());
  }

  /** The stored membership fixes the ports, so concurrent runs of this test take turns. */
  private static PortRange reserveStoredPorts(int reservationPort) throws Exception {
    List<PortRange> ranges = new ArrayList<>();
    ClusterFixture.waitUntil(
        "the ports from " + reservationPort + " are free",
        () -> {
          try {
            return ranges.add(PortRange.reserveRange(reservationPort));
          } catch (IOException inUse) {
            return false;
          }
        });
    return ranges.getFirst();
  }

  private void assertIngestRefused(String messagePart, String fileName, String... options)
      throws Exception {
    runIngest(fileName, options).assertFailure(2, messagePart);
  }

  private void assertIngestSkipped(int basketCount, String fileName, String... options)
      throws Exception {
    String output = runIngest(fileName, options).assertSuccess();
    assertTrue(
        output.endsWith(": 0 baskets inserted, %d already present\n".formatted(basketCount)),
        output);
  }

  private Commands.Result runIngest(String fileName, String... options) throws Exception {
    List<Object> command = new ArrayList<>(List.of("ingest", directory.resolve(fileName)));
    command.addAll(List.of(options));
    return runOnCluster(command);
  }

  private void runCommand(Object... arguments) throws Exception {
    runOnCluster(List.of(arguments)).assertSuccess();
  }

  private Commands.Result runOnCluster(List<Object> arguments) throws Exception {
    List<Object> command = new ArrayList<>(arguments);
    command.add("--cluster=" + directory.resolve("cluster.json"));
    if (Files.exists(getTokenFile("administrator"))) {
      command.add("--token-file=" + getTokenFile("administrator"));
    }
    return Commands.runBordermine(command.toArray());
  }

  private BordermineClient createClient(String tokenName) throws IOException {
    var settings =
        ClientSettings.fromClusterFile(ClusterFile.read(directory.resolve("cluster.json")));
    return new BordermineClient(
        new ClientSettings(
            settings.queryUrls(),
            settings.siteUrls(),
            Files.readString(getTokenFile(tokenName)).strip(),
            settings.caFile(),
            settings.retryTimeout()));
  }

  private Path getTokenFile(String name) {
    return directory.resolve("tokens", name + ".token");
  }

  private static JsonNode fetchJson(BordermineClient client, String path) {
    return client.callCoordinator(ApiRequest.createGet(path));
  }

  private static JsonNode convertCut(QueryAnswer answer) {
    return JsonMapper.shared().readTree(JsonMapper.shared().writeValueAsString(answer.cut()));
  }

  private JsonNode readExpectedCut() {
    return readExpectedJson("answer.json").get("cut");
  }

  private JsonNode readExpectedJson(String name) {
    return JsonMapper.shared().readTree(directory.resolve("expected", name));
  }
}
