package io.bordermine.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.runtime.Release;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.membership.BackgroundLoad;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster to {@link NextRelease} and back, under a load in which no request may fail.
 */
@Tag("slow")
final class RollingUpgradeTest {
  private static final String CURRENT = System.getProperty("java.class.path");
  private static final List<String> PROCESS_IDS =
      List.of(
          "sites-0",
          "coordinator-0",
          "aggregator-0",
          "sites-1",
          "coordinator-1",
          "aggregator-1",
          "sites-2",
          "coordinator-2");

  private final String next;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BackgroundLoad load;
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  RollingUpgradeTest(@TempDir Path buildDirectory, @TempDir Path directory) throws Exception {
    next = NextRelease.compileBuild(buildDirectory);
    cluster =
        ClusterFixture.startCluster(
            directory,
            "--sites=2",
            "--spares",
            "--site-processes=3",
            "--coordinators=3",
            "--aggregators=2");
    load = new BackgroundLoad(cluster);
    load.waitForProgress("the start");
  }

  @Test
  void upgradeRollbackAndFinalizationLoseNoRequest() throws Exception {
    cluster.runCommand("cluster", "finalize-upgrade").assertSuccess();
    measureRestarts("upgrade", PROCESS_IDS, next);
    assertTrue(cluster.runCommand("status").assertSuccess().contains("finalize-upgrade"));
    assertTrue(readMetrics("sites-0").contains("bordermine_build_info{version=\"next\"} 1"));
    assertTrue(cluster.readLog("sites-0").contains(NextRelease.LOG_LINE));
    measureRestarts("rollback", PROCESS_IDS.reversed(), CURRENT);
    assertEquals(0, countEpochFilesOfNextVersion());

    measureRestarts("half of the second upgrade", PROCESS_IDS.subList(0, 4), next);
    String status = cluster.runCommand("status").assertSuccess();
    assertTrue(
        status.contains("next on 4 nodes: aggregator-0, coordinator-0, sites-0, sites-1"), status);
    cluster
        .runCommand("cluster", "finalize-upgrade", "--ignore-offline")
        .assertFailure(
            1, "upgrade them first: aggregator-1, coordinator-1, coordinator-2, sites-2");
    injectFaults();

    measureRestarts(
        "rest of the second upgrade",
        List.of("coordinator-1", "aggregator-1", "coordinator-2"),
        next);
    cluster.killProcess("sites-2");
    ClusterFixture.waitUntil(
        "the stopped node prevents the finalization",
        () ->
            cluster.runCommand("cluster", "finalize-upgrade").stderr().contains("return: sites-2"));
    assertEquals(0, countEpochFilesOfNextVersion());
    cluster.runCommand("cluster", "finalize-upgrade", "--ignore-offline").assertSuccess();
    cluster.runCommand("cluster", "finalize-upgrade").assertSuccess();
    assertPreviousReleaseIsRefused();

    assertEquals(6, countEpochFilesOfNextVersion());
    assertFalse(cluster.runCommand("status").assertSuccess().contains("finalize-upgrade"));
    load.checkHistory();
  }

  /** Each process has peers of the other release. */
  private void injectFaults() throws Exception {
    for (String id : List.of("sites-0", "sites-2", "coordinator-0", "coordinator-2")) {
      String classPath = id.endsWith("0") ? next : CURRENT;
      cluster.pauseProcess(id);
      load.waitForProgress("a pause of " + id);
      cluster.killProcess(id);
      cluster.wipeDisk(id);
      startProcess(id, classPath);
    }
  }

  private void assertPreviousReleaseIsRefused() throws Exception {
    for (String id : List.of("sites-0", "sites-1", "coordinator-0")) {
      ClusterFixture.waitUntil(
          id + " has the next cluster version",
          () -> readMetrics(id).contains("bordermine_cluster_version " + NextRelease.VERSION));
    }
    // This disk does not know of the finalization, and the aggregators accept its release.
    assertExits("sites-2");
    startProcess("sites-2", next);
    for (String id : List.of("coordinator-0", "sites-0")) {
      cluster.killProcess(id);
      assertExits(id);
      startProcess(id, next);
    }
  }

  private void assertExits(String id) throws Exception {
    Process process = cluster.openCluster().launchProcess(id, CURRENT);
    assertTrue(process.waitFor(Duration.ofMinutes(1)), id + " still runs");
    assertEquals(2, process.exitValue());
    assertTrue(
        cluster.readLog(id).contains("was finalized, but release " + Release.CURRENT.name()));
  }

  /** Follows docs/operations.md, and prints the longest requests. */
  private void measureRestarts(String description, List<String> ids, String classPath)
      throws Exception {
    long startNanos = System.nanoTime();
    for (String id : ids) {
      cluster.openCluster().stopProcesses(List.of(id));
      startProcess(id, classPath);
    }
    System.out.println(description + ": " + load.describeRequestsSince(startNanos));
  }

  private void startProcess(String id, String classPath) throws Exception {
    LocalCluster processes = cluster.openCluster();
    Process process = processes.launchProcess(id, classPath);
    ClusterFixture.waitUntil(
        id + " is ready",
        () -> {
          assertTrue(process.isAlive(), id + " has exited");
          try {
            return sendGet(id, "/health/ready").statusCode() == 200;
          } catch (IOException notListening) {
            return false;
          }
        });
    load.waitForProgress("the start of " + id);
  }

  private long countEpochFilesOfNextVersion() throws IOException {
    long count = 0;
    for (String id : List.of("sites-0", "sites-1", "sites-2")) {
      for (String site : List.of("site-000", "site-001")) {
        Path file = cluster.getDataDirectory(id).resolve("sites", site, "epoch-1");
        count += Files.readString(file, ISO_8859_1).contains(NextRelease.FIELD) ? 1 : 0;
      }
    }
    return count;
  }

  private String readMetrics(String id) throws IOException, InterruptedException {
    return sendGet(id, "/metrics").body();
  }

  private HttpResponse<String> sendGet(String id, String path)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(cluster.getUrl(id).resolve(path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
