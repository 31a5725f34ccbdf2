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
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A local cluster in which each process has its own cluster.json, whose peers are proxies. The
 * address that a site node announces is unreachable for the other processes, as behind NAT, so no
 * connection bypasses the proxies.
 */
final class ProxiedCluster implements AutoCloseable {
  private static final String BIND_HOST = "127.0.0.1";

  /** Resolves to {@link #BIND_HOST} in the test, and to {@link #UNBOUND_HOST} in the processes. */
  private static final String ANNOUNCED_HOST = "localhost";

  private static final String UNBOUND_HOST = "127.0.0.2";

  final ClusterFixture fixture;
  final HttpApi api;
  final LinkProxy proxy = new LinkProxy();

  /**
   * Takes the layout of {@code cluster start} with {@code options}, and starts it behind proxies.
   */
  ProxiedCluster(Path directory, Object... options) throws Exception {
    fixture = ClusterFixture.startCluster(directory, options);
    var configuration = (ObjectNode) HttpApi.JSON.readTree(fixture.getClusterFile());
    // A new cluster, because the location of cluster.json is part of a local member's id.
    configuration.put("clusterId", UUID.randomUUID().toString());
    for (JsonNode process : configuration.get("processes")) {
      fixture.killProcess(process.get("id").asString());
      fixture.wipeDisk(process.get("id").asString());
      if (isSiteNode(process)) {
        String url = process.get("url").asString().replace(BIND_HOST, ANNOUNCED_HOST);
        ((ObjectNode) process).put("url", url).put("listenHost", BIND_HOST);
      }
    }
    HttpApi.JSON.writeValue(fixture.getClusterFile(), configuration);
    api = new HttpApi(fixture.getClusterFile());
    Files.writeString(directory.resolve("hosts"), UNBOUND_HOST + " " + ANNOUNCED_HOST + "\n");
    for (JsonNode process : configuration.get("processes")) {
      writeBundle(directory, process, configuration.deepCopy());
    }
    launchProcesses(api.listProcesses());
    waitUntilReady();
  }

  private void writeBundle(Path directory, JsonNode process, JsonNode configuration)
      throws IOException {
    String id = process.get("id").asString();
    for (JsonNode peer : configuration.get("processes")) {
      String peerId = peer.get("id").asString();
      // Nothing connects into a site, and the membership needs the addresses that its nodes
      // announce.
      boolean entersSite = isSiteNode(peer) && !isSiteNode(process);
      if (!peerId.equals(id) && !entersSite) {
        int port = proxy.openLink(new Direction(id, peerId), peer.get("nodePort").asInt());
        String url = peer.get("url").asString().replace(ANNOUNCED_HOST, BIND_HOST);
        ((ObjectNode) peer).put("url", url).put("nodePort", port);
      }
    }
    // The processes restart too often to repay the optimizing compiler.
    Files.writeString(
        directory.resolve("jvm", id + ".options"),
        "-XX:TieredStopAtLevel=1\n\"-Djdk.net.hosts.file=" + directory.resolve("hosts") + "\"\n",
        StandardOpenOption.APPEND);
    Path bundle = Files.createDirectories(getBundleDirectory(id));
    HttpApi.JSON.writeValue(bundle.resolve("cluster.json"), configuration);
    for (String shared : List.of("jvm", "logs")) {
      Files.createSymbolicLink(bundle.resolve(shared), directory.resolve(shared));
    }
  }

  private static boolean isSiteNode(JsonNode process) {
    return process.get("role").asString().equals("site");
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
