package io.bordermine.systemtests.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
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
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Membership changes on a local cluster of real processes. */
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
              "3\t.*replacing node north-primary by north-new.*",
              "4\t.*primary north-replica, replica north-new.*",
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
      assertTrue(
          runCommand("membership")
              .assertSuccess()
              .contains("automatically replacing silent node site-000-primary"));
      cluster.startProcesses();
      load.waitForProgress("return of the replaced node");
      load.checkHistory();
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

  private static QueryAnswer runQuery(ClusterFixture cluster) {
    try (BordermineClient client = cluster.createClient()) {
      return client.runQuery(
          Map.of("minCount", 1, "allowLag", "none", "timeoutMs", 60_000), _ -> {});
    }
  }
}
