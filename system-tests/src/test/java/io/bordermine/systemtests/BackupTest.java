package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class BackupTest {
  private static final String SITE = "site-000";
  private static final String PRIMARY = "site-000-primary";
  private static final String REPLICA = "site-000-replica";
  private static final RequestBody TWO_BASKETS = RequestBody.ofText("1 2\n1\n".getBytes(UTF_8));

  @Test
  void siteRestoredToBeforeItsPublishedSequenceNeedsTheOperator(@TempDir Path directory)
      throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      String clusterOption = "--cluster=" + cluster.getClusterFile();
      Path backup = directory.resolve("backup");
      client.insertBatch(SITE, "saved", null, TWO_BASKETS);
      assertEquals(
          "site-000: sequence 1, 2 baskets, in " + backup,
          Commands.runBordermine("backup", clusterOption, "--id", REPLICA, backup)
              .assertSuccess()
              .strip());
      client.insertBatch(SITE, "lost", null, TWO_BASKETS);
      assertEquals(4, client.runQuery(Map.of("minCount", 1), _ -> {}).basketCount());

      Object[] restore = {"restore", clusterOption, "--id", PRIMARY, backup};
      Commands.runBordermine(restore).assertFailure(2, "already exists");
      for (String processId : List.of(PRIMARY, REPLICA)) {
        cluster.killProcess(processId);
        cluster.wipeDisk(processId);
      }
      Commands.runBordermine(restore).assertSuccess();
      cluster.launchProcess(PRIMARY);
      cluster.launchProcess(REPLICA);
      ClusterFixture.waitUntil(
          "the site reports its missing sequence",
          () -> {
            Map<String, ?> query = Map.of("minCount", 1, "timeoutMs", 500);
            ErrorCode code =
                assertThrows(BordermineException.class, () -> client.runQuery(query, _ -> {}))
                    .getCode();
            assertTrue(
                code == ErrorCode.SITE_UNREACHABLE || code == ErrorCode.TIMEOUT, code.name());
            return (cluster.readLog(PRIMARY) + cluster.readLog(REPLICA))
                .contains("lacks published sequence 2");
          });

      Commands.runBordermine("cluster", "restore-site", clusterOption, SITE).assertSuccess();
      assertEquals(2, client.runQuery(Map.of("minCount", 1), _ -> {}).basketCount());
      assertTrue(client.insertBatch(SITE, "saved", null, TWO_BASKETS).duplicate());
      assertFalse(client.insertBatch(SITE, "lost", null, TWO_BASKETS).duplicate());
    }
  }

  @Test
  void backupOfAReplacedNodeIsCurrentOrFails(@TempDir Path directory) throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(directory, "--sites=1", "--spares", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      Path target = directory.resolve("backup");
      Object[] backup = {
        "backup", "--cluster=" + cluster.getClusterFile(), "--id", REPLICA, target
      };
      client.insertBatch(SITE, "first", null, TWO_BASKETS);
      cluster.killProcess(REPLICA);
      client.insertBatch(SITE, "second", null, TWO_BASKETS);
      Commands.runBordermine(backup).assertFailure(1, "lacks committed sequence 2");
      assertFalse(Files.exists(target));

      cluster.startProcesses(REPLICA);
      client.insertBatch(SITE, "third", null, TWO_BASKETS);
      String output = Commands.runBordermine(backup).assertSuccess();
      assertTrue(output.contains("sequence 3,"), output);

      for (String processId : List.of(REPLICA, PRIMARY, "site-000-spare")) {
        cluster.killProcess(processId);
      }
      Files.move(target, directory.resolve("earlier-backup"));
      Commands.runBordermine(backup).assertFailure(1, "is a spare");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfAnOldDiskFailsWhileNoCopyServes(boolean replicaRuns, @TempDir Path directory)
      throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      client.insertBatch(SITE, "first", null, TWO_BASKETS);
      Path oldDisk = cluster.snapshotRunningDisk(REPLICA);
      client.insertBatch(SITE, "second", null, TWO_BASKETS);
      client.insertBatch(SITE, "third", null, TWO_BASKETS);
      for (String processId : List.of("coordinator-0", PRIMARY, REPLICA)) {
        cluster.killProcess(processId);
      }
      cluster.restoreDisk(REPLICA, oldDisk);
      int logLength = cluster.readLog(PRIMARY).length();
      cluster.launchProcess(PRIMARY);
      ClusterFixture.waitUntil(
          "the primary has read its log",
          () -> cluster.readLog(PRIMARY).indexOf("waiting for node " + REPLICA, logLength) >= 0);
      if (replicaRuns) {
        int replicaLogLength = cluster.readLog(REPLICA).length();
        cluster.launchProcess(REPLICA);
        ClusterFixture.waitUntil(
            "the replica has read its log",
            () -> cluster.readLog(REPLICA).indexOf("waiting for ", replicaLogLength) >= 0);
      }
      Commands.runBordermine(
              "backup",
              "--cluster=" + cluster.getClusterFile(),
              "--id",
              REPLICA,
              directory.resolve("backup"))
          .assertFailure(1, "lacks committed sequence");
    }
  }

  @Test
  void backupOfAStoppedSiteNeedsItsOption(@TempDir Path directory) throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      client.insertBatch(SITE, "first", null, TWO_BASKETS);
      cluster.killProcess(PRIMARY);
      cluster.killProcess(REPLICA);
      String target = directory.resolve("backup").toString();
      cluster.runCommand("backup", "--id=" + REPLICA, target).assertFailure(1, "after sequence 1");
      assertFalse(Files.exists(Path.of(target)));
      String output =
          cluster
              .runCommand("backup", "--id=" + REPLICA, "--accept-unconfirmed", target)
              .assertSuccess();
      assertTrue(output.contains("sequence 1,"), output);
    }
  }

  @Test
  void documentsReturnAfterEveryCoordinatorLosesItsDisk(@TempDir Path directory) throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=1", "--coordinators=3", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      client.insertBatch(SITE, "first", null, TWO_BASKETS);
      var item = Map.of("code", "1", "levels", Map.of("aisle", "dairy"));
      client.callCoordinator(
          new ApiRequest("PUT", "/v1/catalog", RequestBody.ofJson(Map.of("items", List.of(item)))));
      client.getSiteGroups().putEntry("north", Map.of("sites", List.of(SITE)));
      String resultId = client.runQuery(Map.of("minCount", 1), _ -> {}).resultId();
      client.saveResult("copy", resultId, false);
      String savedId =
          client
              .saveResult("week 1", resultId, false, Map.of("type", "rules"))
              .path("resultId")
              .asString();
      Supplier<List<String>> readDocuments =
          () ->
              Stream.of("catalog", "site-groups", "saved-results", "results/" + savedId)
                  .map(path ->
                      client.callCoordinator(
                          ApiRequest.createGet("/v1/" + path),
                          body -> new String(body.readAllBytes(), UTF_8)))
                  .toList();
      List<String> expected = readDocuments.get();
      String clusterOption = "--cluster=" + cluster.getClusterFile();
      Path backup = directory.resolve("backup");
      Commands.runBordermine("backup", clusterOption, "--id=coordinator-0", backup).assertSuccess();

      for (int index = 0; index < 3; index++) {
        cluster.killProcess("coordinator-" + index);
        cluster.wipeDisk("coordinator-" + index);
      }
      cluster.startProcesses();
      client.getSiteGroups().putEntry("north", Map.of("sites", List.of(SITE)));
      cluster
          .runCommand("backup", "--id=coordinator-0", directory.resolve("empty").toString())
          .assertFailure(1, "could be incomplete");
      cluster.runCommand("cluster", "confirm-state").assertFailure(1, "the catalog; ");
      Object[] restore = {"restore", clusterOption, "--id=coordinator-1", backup};
      assertEquals(
          "coordinators: restored the catalog, 1 site groups and 2 saved results",
          Commands.runBordermine(restore).assertSuccess().strip());
      assertEquals(expected, readDocuments.get());
      cluster.runCommand("cluster", "confirm-state").assertSuccess();

      client.saveResult("week 1", savedId, true, Map.of("kind", "closed"));
      Commands.runBordermine(restore).assertSuccess();
      assertNotEquals(expected, readDocuments.get());
      Commands.runBordermine("restore", clusterOption, "--id=coordinator-1", "--replace", backup)
          .assertSuccess();
      assertEquals(expected, readDocuments.get());

      Path file = backup.resolve("1.zip");
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
      Commands.runBordermine(restore).assertFailure(2, "1.zip is corrupt");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settingsSurviveTheLossOfEveryDisk(boolean restoresSite, @TempDir Path directory)
      throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--window-days=3");
        BordermineClient client = cluster.createClient()) {
      String clusterOption = "--cluster=" + cluster.getClusterFile();
      String node = SITE + "-primary";
      Commands.runBordermine(
              "cluster", "settings", clusterOption, "--window-days=30", "--min-disclosed-count=20")
          .assertSuccess();
      client.insertBatch(
          SITE,
          "old",
          LocalDate.now(ZoneOffset.UTC).minusDays(10),
          RequestBody.ofText("tea".getBytes(UTF_8)));
      String id = restoresSite ? node : "coordinator-0";
      Path backup = directory.resolve("backup");
      Commands.runBordermine("backup", clusterOption, "--id=" + id, backup).assertSuccess();
      Commands.runBordermine("cluster", "stop", "--data-dir", directory).assertSuccess();
      for (String processId : cluster.openCluster().listLocalProcessIds()) {
        cluster.wipeDisk(processId);
        deleteSharedMemory(cluster, processId);
      }
      if (!restoresSite) {
        cluster.startProcesses();
      }
      Commands.runBordermine("restore", clusterOption, "--id=" + id, backup).assertSuccess();
      cluster.startProcesses();

      JsonNode settings = client.callCoordinator(ApiRequest.createGet("/v1/settings"));
      assertEquals(30, settings.path("windowDays").asInt());
      assertEquals(20, settings.path("minDisclosedCount").asInt());
    }
  }

  /** Deletes what a reboot of the machine would. */
  private static void deleteSharedMemory(ClusterFixture cluster, String processId)
      throws IOException {
    String identity =
        cluster.openCluster().getConfiguration().clusterId()
            + "/"
            + cluster.getDataDirectory(processId).resolve("sites").resolve(SITE);
    Path memory =
        Path.of("/dev/shm", "bordermine-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
    if (Files.isDirectory(memory)) {
      try (Stream<Path> files = Files.list(memory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
