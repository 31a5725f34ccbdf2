package io.bordermine.systemtests;

import static io.bordermine.systemtests.Commands.runBordermine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClusterFile;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void startsOnlyStoppedProcessesAndStopsAll() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=5", "--site-processes=2", "--aggregators=2");
        var client = cluster.createClient()) {
      ClusterFile file = ClusterFile.read(cluster.getClusterFile());
      assertEquals(5, file.processes().size());
      file.sites().forEach(site -> assertNotEquals(site.primary(), site.replica()));
      insertAndQuery(client, 1);

      Path coordinatorPidFile = Path.of(file.processes().getFirst().pidFile());
      String coordinatorPid = Files.readString(coordinatorPidFile);
      cluster.killProcess("sites-0");
      cluster.wipeDisk("sites-0");
      runBordermine("cluster", "start", "--data-dir", directory, "--sites=5").assertSuccess();
      assertEquals(coordinatorPid, Files.readString(coordinatorPidFile));
      insertAndQuery(client, 2);
      runBordermine("cluster", "start", "--data-dir", directory, "--sites=6")
          .assertFailure(2, "--sites is 6");

      // A stale pid file that names this JVM must not get it killed.
      cluster.killProcess("coordinator-0");
      Files.writeString(coordinatorPidFile, ProcessHandle.current().pid() + "\n");
      runBordermine("cluster", "stop", "--data-dir", directory).assertSuccess();
      for (ClusterFile.ProcessEntry process : file.processes()) {
        assertEquals(Optional.empty(), cluster.openCluster().findProcess(process.id()));
      }
    }
  }

  @Test
  void settingsCommandAndStartOptionsChangeTheStoredSettings() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--window-days=90")) {
      assertSettings(cluster, "90,\"timeZone\":\"UTC\",\"minDisclosedCount\":5}");
      assertSettings(
          cluster,
          "0,\"timeZone\":\"Europe/Berlin\",\"minDisclosedCount\":5}",
          "--window-days=0",
          "--time-zone=Europe/Berlin");
      runBordermine("cluster", "settings", "--cluster", directory, "--window-days=-1")
          .assertFailure(2, "windowDays");
      runBordermine("cluster", "settings", "--cluster", directory, "--time-zone=Mars")
          .assertFailure(2, "timeZone");
      runBordermine("cluster", "start", "--data-dir", directory, "--window-days=30")
          .assertSuccess();
      assertSettings(cluster, "30,\"timeZone\":\"Europe/Berlin\",\"minDisclosedCount\":5}");
    }
  }

  private static void assertSettings(
      ClusterFixture cluster, String expectedSuffix, String... options) throws Exception {
    Object[] arguments =
        Stream.concat(
                Stream.of("cluster", "settings", "--cluster=" + cluster.getClusterFile()),
                Stream.of(options))
            .toArray();

    assertEquals(
        "{\"windowDays\":" + expectedSuffix,
        runBordermine(arguments).assertSuccess().strip().replaceFirst("\"version\":\\d+,", ""));
  }

  @Test
  void refusesLockedAndForeignDirectoriesAndUsedPorts() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory.resolve("first"), "--sites=2")) {
      String id = "site-000-primary";
      String configuration = Files.readString(cluster.getClusterFile());
      runNode(configuration, id).assertFailure(1, ".pid is locked");
      runNode(configuration.replace(".pid", ".other"), id).assertFailure(1, "lock is locked");

      int usedPort = cluster.getUrl("coordinator-0").getPort();
      Path second = directory.resolve("second");
      runBordermine("cluster", "start", "--data-dir", second, "--sites=1", "--base-port", usedPort)
          .assertFailure(1, "cannot listen on");

      cluster.killProcess(id);
      String clusterId = cluster.openCluster().getConfiguration().clusterId();
      runNode(configuration.replace(clusterId, "other"), id).assertFailure(2, "of cluster other");
      cluster.killProcess("site-001-primary");
      cluster.restoreDisk(id, cluster.snapshotDisk("site-001-primary"));
      runNode(configuration, id).assertFailure(2, "belongs to [site-001]");
    }
  }

  /** Inserts batch number {@code batchCount} at every site and checks the exact answer. */
  static void insertAndQuery(BordermineClient client, int batchCount) {
    RequestBody baskets = RequestBody.ofText("a b\na b c\n".getBytes(UTF_8));
    client.getSites().forEach(site -> client.insertBatch(site, "b" + batchCount, null, baskets));
    QueryAnswer answer = client.runQuery(Map.of("minSupport", "75%", "timeoutMs", 60_000), _ -> {});
    assertTrue(answer.isExact());
    assertEquals(2L * batchCount * client.getSites().size(), answer.basketCount());
    assertEquals(3, answer.itemsetCount());
  }

  private Commands.Result runNode(String configuration, String processId) throws Exception {
    Path file = Files.writeString(directory.resolve("edited.json"), configuration);
    return runBordermine("node", "--cluster", file, "--id", processId);
  }
}
