package io.bordermine.systemtests.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three coordinator processes. */
@Tag("slow")
class CoordinatorGroupTest {
  private static final List<String> COORDINATORS =
      List.of("coordinator-0", "coordinator-1", "coordinator-2");

  @TempDir Path directory;

  private static String findLeader(ClusterFixture cluster) {
    try (BordermineClient client = cluster.createClient()) {
      return client
          .callCoordinator(ApiRequest.createGet("/v1/status", Map.of()))
          .path("coordinator")
          .asString();
    }
  }

  @Test
  void queriesSucceedThroughCoordinatorFaultsAndRollingRestart() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=3", "--site-processes=2", "--coordinators=3");
        var load = new BackgroundLoad(cluster)) {
      load.waitForProgress("start");
      String killed = findLeader(cluster);
      cluster.killProcess(killed);
      load.waitForProgress("leader killed");
      Path oldDisk = cluster.snapshotDisk(killed);
      cluster.wipeDisk(killed);
      cluster.startProcesses();

      String paused = findLeader(cluster);
      cluster.pauseProcess(paused);
      load.waitForProgress("leader paused");
      cluster.resumeProcess(paused);
      load.waitForProgress("leader resumed");

      for (String coordinator : COORDINATORS) {
        cluster.killProcess(coordinator);
      }
      cluster.restoreDisk(killed, oldDisk);
      cluster.startProcesses();
      load.waitForProgress("restart of all coordinators, one with an old disk");

      for (String processId : cluster.openCluster().listLocalProcessIds()) {
        cluster.openCluster().stopProcesses(List.of(processId));
        cluster.startProcesses(processId);
        load.waitForProgress("restart of " + processId);
      }
      load.checkHistory();
    }
  }

  @Test
  void resultAtAFrozenLeaderExpiresSoThatItsQueryIsRepeated() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=1", "--site-processes=2", "--coordinators=3");
        BordermineClient client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(20))) {
      client.insertBatch("site-000", "first", null, RequestBody.ofText("tea\n".getBytes(UTF_8)));
      String resultId = client.runQuery(Map.of("minCount", 1), _ -> {}).resultId();
      cluster.pauseProcess(findLeader(cluster));
      assertEquals(
          ErrorCode.RESULT_EXPIRED,
          assertThrows(BordermineException.class, () -> client.readResult(resultId)).getCode());
      assertEquals(
          1,
          client
              .runQueryAndDownload(
                  Map.of("minCount", 1), _ -> {}, answer -> client.readResult(answer.resultId()))
              .getRowCount());
    }
  }

  /**
   * Going on could lose a confirmed change; see
   * journal/bugs/coordinators/o11-two-restarted-coordinators.md.
   */
  @Test
  void twoRestartedCoordinatorsNameTheThirdAndAnswerOnceItRuns() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=1", "--site-processes=2", "--coordinators=3");
        BordermineClient client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(30))) {
      client.insertBatch("site-000", "first", null, RequestBody.ofText("tea\n".getBytes(UTF_8)));
      cluster.killProcess(COORDINATORS.getLast());
      client.runQuery(Map.of("minCount", 1), _ -> {});
      List<String> survivors = COORDINATORS.subList(0, 2);
      for (String coordinator : survivors) {
        cluster.killProcess(coordinator);
      }
      for (String coordinator : survivors) {
        cluster.launchProcess(coordinator);
      }
      var error =
          assertThrows(
              BordermineException.class, () -> client.runQuery(Map.of("minCount", 1), _ -> {}));
      assertTrue(
          error.toString().contains("waits for coordinators [" + COORDINATORS.getLast()),
          error::toString);
      cluster.startProcesses(COORDINATORS.getLast());
      assertEquals(1, client.runQuery(Map.of("minCount", 1), _ -> {}).basketCount());
    }
  }

  @Test
  void administratorAddsSiteToDeploymentWithTls() throws Exception {
    String hosts = "coordinator 127.0.0.1 127.0.0.1 127.0.0.1\nsite north 127.0.0.1 127.0.0.1\n";
    try (var cluster = ClusterFixture.startDeployment(directory, hosts)) {
      runAs("administrator", "cluster", "add-site", "south")
          .assertFailure(2, "run 'cluster init' first");
      String oldBundle = Files.readString(cluster.getClusterFile());
      Path hostsFile =
          Files.writeString(
              directory.resolve("hosts.txt"), hosts + "site south 127.0.0.1 127.0.0.1");
      Commands.runBordermine(
              "cluster",
              "init",
              "--hosts=" + hostsFile,
              "--deployment-dir=" + directory,
              "--data-dir=data")
          .assertSuccess();
      cluster.launchProcess("south-primary");
      cluster.launchProcess("south-replica");

      runAs("analyst", "cluster", "add-site", "south").assertFailure(1, "administrator");
      String newBundle = Files.readString(cluster.getClusterFile());
      Files.writeString(cluster.getClusterFile(), oldBundle);
      runAs("administrator", "cluster", "add-site", "south")
          .assertFailure(2, "copy its new bundle");
      Files.writeString(cluster.getClusterFile(), newBundle);
      runAs("administrator", "cluster", "add-site", "south").assertSuccess();
      // The nodes become ready only with their first assignment.
      cluster.startProcesses();
      cluster.killProcess(COORDINATORS.getFirst());

      assertTrue(
          runAs("analyst", "cluster", "membership").assertSuccess().contains("south: added"));
      assertTrue(runAs("analyst", "status", "--json").assertSuccess().contains("south"));
    }
  }

  private Commands.Result runAs(String role, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--cluster=" + directory);
    command.add("--token-file=" + directory.resolve("tokens", role + ".token"));
    return Commands.runBordermine(command.toArray());
  }
}
