package io.bordermine.systemtests.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Membership changes on a local cluster of real processes. */
@Tag("slow")
class MembershipCommandsTest {
  @TempDir Path directory;

  private Commands.Result runCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("cluster");
    command.add("--cluster=" + directory);
    return Commands.runBordermine(command.toArray());
  }

  @Test
  void sitesAreAddedMovedAndRetiredUnderLoad() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1");
        var load = new BackgroundLoad(cluster)) {
      runCommand("retire-site", "site-000").assertFailure(2, "the last member");
      runCommand("add-site", "north").assertSuccess();
      load.history.allowAbsence("north", Long.MIN_VALUE, System.nanoTime());
      load.startWriter("north");
      load.waitForProgress("add-site");

      runCommand("replace-node", "north", "north-primary", "--with=north-new").assertSuccess();
      load.waitForProgress("replace-node");

      load.stopWriter("site-000");
      load.history.allowAbsence("site-000", System.nanoTime(), Long.MAX_VALUE);
      runCommand("retire-site", "site-000").assertSuccess();
      List<String> processIds = cluster.openCluster().listLocalProcessIds();
      assertEquals(List.of("coordinator-0", "north-replica", "north-new"), processIds);

      cluster.openCluster().stopProcesses(processIds);
      cluster.startProcesses();
      load.waitForProgress("restart");
      load.checkHistory();
      assertEquals(Set.of("north"), runQuery(cluster).cut().keySet());
      assertLinesMatch(
          Stream.of(
              "1\t.*created the cluster.*",
              "2\t.*north: added.*",
              "3\t.*replaced node north-primary by north-new.*",
              "4\t.*moved the copy of north-primary.*primary north-replica, replica north-new.*",
              "5\t.*site-000: retired.*"),
          runCommand("membership").assertSuccess().lines());
    }
  }

  @Test
  void spareReplacesKilledPrimaryUnderLoad() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(directory, "--sites=1", "--spares", "--aggregators=1");
        var load = new BackgroundLoad(cluster)) {
      load.waitForProgress("start");
      cluster.killProcess("site-000-primary");
      load.waitForProgress("primary killed");
      ClusterFixture.waitUntil(
          "the failover is logged",
          () ->
              runCommand("membership")
                  .assertSuccess()
                  .contains("moved the copy of site-000-primary"));
      cluster.startProcesses();
      load.waitForProgress("return of the replaced node");
      load.checkHistory();
    }
  }

  @Test
  void machineThatDoesNotReturnIsReplacedAsStatusSays() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--site-ids=north")) {
      insertBasket(cluster, "north", "first");
      cluster.killProcess("north-primary");
      cluster.killProcess("north-replica");
      cluster.launchProcess("north-replica");
      ClusterFixture.waitUntil(
          "status names the command",
          () ->
              Commands.runBordermine("status", "--cluster", directory)
                  .assertSuccess()
                  .contains("cluster replace-node north north-primary"));
      runCommand("replace-node", "north", "north-primary").assertFailure(2, "name a replacement");
      runCommand("replace-node", "north", "unknown", "--with=north-other")
          .assertFailure(2, "has no node");
      for (int attempt = 0; attempt < 2; attempt++) {
        runCommand("replace-node", "north", "north-primary", "--with=north-new").assertSuccess();
        assertEquals(
            List.of("coordinator-0", "north-replica", "north-new"),
            cluster.openCluster().listLocalProcessIds());
      }
      insertBasket(cluster, "north", "second");
      cluster.killProcess("north-replica");
      assertEquals(2, runQuery(cluster).basketCount());
    }
  }

  @Test
  void siteTakesWritesThroughARollingRestartWithoutACoordinator() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--site-ids=north", "--spares")) {
      cluster.killProcess("coordinator-0");
      for (String node : List.of("north-primary", "north-replica", "north-spare")) {
        cluster.killProcess(node);
        insertBasket(cluster, "north", "without-" + node);
        cluster.startProcesses(node);
      }
      cluster.startProcesses();
      assertEquals(3, runQuery(cluster).basketCount());
    }
  }

  @Test
  void siteRestoredToBeforeItsPublishedSequenceNeedsTheCommand() throws Exception {
    List<String> nodes = List.of("site-000-primary", "site-000-replica");
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1");
        BordermineClient client = cluster.createClient()) {
      RequestBody basket = RequestBody.ofText("tea jam".getBytes(StandardCharsets.UTF_8));
      client.insertBatch("site-000", "kept", null, basket);
      List<Path> backups =
          List.of(
              cluster.snapshotRunningDisk(nodes.get(0)), cluster.snapshotRunningDisk(nodes.get(1)));
      client.insertBatch("site-000", "lost", null, basket);
      assertEquals(2, runQuery(cluster).basketCount());

      cluster.openCluster().stopProcesses(nodes);
      for (int index = 0; index < nodes.size(); index++) {
        cluster.restoreDisk(nodes.get(index), backups.get(index));
        cluster.launchProcess(nodes.get(index));
      }
      var refusal =
          assertThrows(
              BordermineException.class,
              () -> client.runQuery(Map.of("minCount", 1, "timeoutMs", 5000), _ -> {}));
      assertEquals(List.of("site-000"), refusal.getSites());

      assertTrue(
          runCommand("restore-site", "site-000")
              .assertSuccess()
              .contains("discarding published sequence 2"));
      assertEquals(1, runQuery(cluster).basketCount());
      assertEquals(
          2,
          client
              .callCoordinator(ApiRequest.createGet("/v1/status", Map.of()))
              .at("/membership/joinedVersions/site-000")
              .asLong());
      assertEquals(2, client.insertBatch("site-000", "new", null, basket).sequence());
    }
  }

  @Test
  void slowChangeWithAnUnusedBodyGetsItsReply() throws Exception {
    List<String> nodes =
        List.of("site-000-primary", "site-000-replica", "site-001-primary", "site-001-replica");
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=2")) {
      // The leader notes once a second that it hears a node, and then waits for a node's echo.
      Thread.sleep(1500);
      for (String node : nodes) {
        cluster.pauseProcess(node);
      }
      URI url = cluster.getUrl("coordinator-0");
      try (var socket = new Socket(url.getHost(), url.getPort())) {
        socket.setSoTimeout(60_000);
        String header =
            "POST /v1/membership/sites/site-001/restore HTTP/1.1\r\nHost: %s\r\nContent-Length: 2\r\n\r\n"
                .formatted(url.getAuthority());
        for (String part : List.of(header + "{", "}")) {
          socket.getOutputStream().write(part.getBytes(StandardCharsets.UTF_8));
          Thread.sleep(500);
        }
        assertEquals(
            "HTTP/1.1", new String(socket.getInputStream().readNBytes(8), StandardCharsets.UTF_8));
      } finally {
        for (String node : nodes) {
          cluster.resumeProcess(node);
        }
      }
    }
  }

  @Test
  void oversizedUnusedBodyIsRefusedBeforeTheChange() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=2");
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI url = cluster.getUrl("coordinator-0").resolve("/v1/membership");
      HttpRequest read = HttpRequest.newBuilder(url).build();
      String expected = http.send(read, BodyHandlers.ofString()).body();
      for (String method : List.of("POST", "DELETE")) {
        String path = "/sites/site-001" + (method.equals("POST") ? "/restore" : "");
        HttpRequest change =
            HttpRequest.newBuilder(URI.create(url + path))
                .method(method, BodyPublishers.ofByteArray(new byte[(1 << 20) + 1]))
                .build();
        assertEquals(413, http.send(change, BodyHandlers.ofString()).statusCode());
        assertEquals(expected, http.send(read, BodyHandlers.ofString()).body());
      }
    }
  }

  @Test
  void movedClusterKeepsItsDataAndACopyIsRefused() throws Exception {
    Path original = directory.resolve("original");
    Path moved = directory.resolve("moved");
    try (var cluster = ClusterFixture.startCluster(original, "--sites=1")) {
      insertBasket(cluster, "site-000", "first");
      cluster.openCluster().stopProcesses(cluster.openCluster().listLocalProcessIds());
      Files.move(original, moved);
      try (var movedCluster = ClusterFixture.openDirectory(moved)) {
        Path formerData = Files.createDirectories(original.resolve("data/site-000-primary"));
        Commands.runBordermine("cluster", "start", "--data-dir", moved)
            .assertFailure(2, "exists too");
        for (String command : List.of("backup", "restore")) {
          Commands.runBordermine(
                  command, "--cluster", moved, "--id=site-000-primary", directory.resolve("backup"))
              .assertFailure(2, "exists too");
        }
        Files.delete(formerData);
        Commands.runBordermine("cluster", "start", "--data-dir", moved).assertSuccess();
        assertEquals(1, runQuery(movedCluster).basketCount());
        assertFalse(Files.readString(movedCluster.getClusterFile()).contains(original + "/"));
      }
    }
  }

  @Test
  void retirementOutlastsRestartsUntilTheSiteIsAddedAgain() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=2", "--site-processes=2");
        BordermineClient client = cluster.createClient()) {
      insertBasket(cluster, "site-001", "first");
      var retirement = new ApiRequest("DELETE", "/v1/membership/sites/site-001", null);
      client.callCoordinator(retirement);
      cluster.killProcess("coordinator-0");
      Path oldDisk = cluster.snapshotDisk("coordinator-0");
      cluster.startProcesses("coordinator-0");
      assertEquals(Set.of("site-000"), runQuery(cluster).cut().keySet());

      runCommand("add-site", "site-001").assertSuccess();
      cluster.killProcess("coordinator-0");
      cluster.restoreDisk("coordinator-0", oldDisk);
      cluster.startProcesses("coordinator-0");
      ClusterFixture.waitUntil(
          "the refusal",
          () ->
              client
                  .callCoordinator(ApiRequest.createGet("/v1/status"))
                  .path("warnings")
                  .toString()
                  .contains("queries are refused"));
      runCommand("confirm-cut").assertSuccess();
      runCommand("confirm-state").assertFailure(1, "no members: [site-001]");
      runCommand("confirm-state", "--accept-loss-of=site").assertFailure(2, "is none of [sites,");
      runCommand("add-site", "site-001").assertSuccess();
      runCommand("confirm-state").assertSuccess();
      assertEquals(1, runQuery(cluster).basketCount());
    }
  }

  @Test
  void packedSiteIsAddedAgainAfterARestartWithoutIt() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=2", "--site-processes=2")) {
      insertBasket(cluster, "site-000", "first");
      runCommand("retire-site", "site-000").assertSuccess();
      cluster.killProcess("sites-0");
      cluster.startProcesses();
      runCommand("add-site", "site-000").assertSuccess();
      insertBasket(cluster, "site-000", "second");
      assertEquals(2, runQuery(cluster).basketCount());
    }
  }

  @Test
  void packedSiteThatAnEarlierReleaseRetiredIsAddedAgain() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=2", "--site-processes=2")) {
      insertBasket(cluster, "site-001", "first");
      runCommand("retire-site", "site-001").assertSuccess();
      // Earlier releases did not write this file.
      Files.delete(directory.resolve("former-sites.json"));
      runCommand("add-site", "site-001").assertSuccess();
      insertBasket(cluster, "site-001", "second");
      assertEquals(2, runQuery(cluster).basketCount());
    }
  }

  @Test
  void concurrentAndRepeatedCommandsKeepTheFileAndTheProcessesComplete() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--site-ids=north")) {
      runConcurrently("add-site", "east", "west");
      // The state after an interrupt of the command.
      cluster.killProcess("east-primary");
      runCommand("add-site", "east").assertSuccess();
      insertBasket(cluster, "east", "first");
      insertBasket(cluster, "north", "first");

      runConcurrently("retire-site", "north", "west");
      assertEquals(
          List.of("coordinator-0", "east-primary", "east-replica"),
          cluster.openCluster().listLocalProcessIds());
      runCommand("add-site", "north").assertSuccess();
      insertBasket(cluster, "north", "second");
      assertEquals(3, runQuery(cluster).basketCount());
    }
  }

  private void runConcurrently(String command, String... sites) throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var results =
          Stream.of(sites).map(site -> executor.submit(() -> runCommand(command, site))).toList();
      for (var result : results) {
        result.get().assertSuccess();
      }
    }
  }

  private static void insertBasket(ClusterFixture cluster, String site, String batchId) {
    try (BordermineClient client = cluster.createClient()) {
      client.insertBatch(
          site, batchId, null, RequestBody.ofText("tea".getBytes(StandardCharsets.UTF_8)));
    }
  }

  private static QueryAnswer runQuery(ClusterFixture cluster) {
    try (BordermineClient client = cluster.createClient()) {
      return client.runQuery(
          Map.of("minCount", 1, "allowLag", "none", "timeoutMs", 60_000), _ -> {});
    }
  }
}
