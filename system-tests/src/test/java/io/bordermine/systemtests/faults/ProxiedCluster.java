package io.bordermine.systemtests.faults;

import static org.junit.jupiter.api.Assertions.fail;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.faults.LinkProxy.Direction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A local cluster in which each process has its own cluster.json, whose peers are proxies. */
final class ProxiedCluster implements AutoCloseable {
  final ClusterFixture fixture;
  final HttpApi api;
  final LinkProxy proxy = new LinkProxy();

  /** Runs {@code cluster start} with {@code options}, and restarts each process behind proxies. */
  ProxiedCluster(Path directory, Object... options) throws Exception {
    fixture = ClusterFixture.startCluster(directory, options);
    api = new HttpApi(fixture.getClusterFile());
    List<String> siteNodes = api.listProcesses("site");
    for (String id : api.listProcesses()) {
      fixture.killProcess(id);
      JsonNode configuration = HttpApi.JSON.readTree(fixture.getClusterFile());
      for (JsonNode peer : configuration.get("processes")) {
        String peerId = peer.get("id").asString();
        // Nothing connects into a site, and the membership needs the real addresses of its nodes.
        boolean entersSite = siteNodes.contains(peerId) && !siteNodes.contains(id);
        if (!peerId.equals(id) && !entersSite) {
          int port = proxy.openLink(new Direction(id, peerId), peer.get("nodePort").asInt());
          ((ObjectNode) peer).put("nodePort", port);
        }
      }
      // The processes restart too often to repay the optimizing compiler.
      Files.writeString(
          directory.resolve("jvm", id + ".options"),
          "-XX:TieredStopAtLevel=1\n",
          StandardOpenOption.APPEND);
      Path bundle = Files.createDirectories(getBundleDirectory(id));
      HttpApi.JSON.writeValue(bundle.resolve("cluster.json"), configuration);
      for (String shared : List.of("jvm", "logs")) {
        Files.createSymbolicLink(bundle.resolve(shared), directory.resolve(shared));
      }
    }
    launchProcesses(api.listProcesses());
    waitUntilReady();
  }

  /** Starts stopped processes and waits for their pid files. */
  void launchProcesses(List<String> processIds) throws Exception {
    for (String id : processIds) {
      new LocalCluster(getBundleDirectory(id)).launchProcess(id);
    }
    for (String id : processIds) {
      ClusterFixture.waitUntil(
          id + " runs", () -> fixture.openCluster().findProcess(id).isPresent());
    }
  }

  /** Waits until every process is ready, and fails if one has exited. */
  void waitUntilReady() throws Exception {
    for (String id : api.listProcesses()) {
      ClusterFixture.waitUntil(
          id + " is ready",
          () -> {
            for (String processId : api.listProcesses()) {
              getPid(processId);
            }
            return api.getReadinessStatus(id) == 200;
          });
    }
  }

  /** Fails if the process has exited. */
  long getPid(String processId) throws IOException {
    var process = fixture.openCluster().findProcess(processId);
    if (process.isEmpty()) {
      fail(processId + " has exited:\n" + fixture.readLog(processId));
    }
    return process.orElseThrow().pid();
  }

  @Override
  public void close() throws IOException {
    try (proxy) {
      fixture.close();
    }
  }

  private Path getBundleDirectory(String processId) {
    return fixture.getClusterFile().resolveSibling("bundles").resolve(processId);
  }
}
