package io.bordermine.systemtests.simulation;

import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/**
 * The base of scripted tests. It checks each test's whole history against the oracle at the end.
 */
@SuppressWarnings("NullAway.Init")
abstract class SimulatedClusterTest {
  SimulatedCluster cluster;
  RecordingClient client;
  long seed = 1;

  void startCluster(int siteCount) {
    startCluster(SimulatedCluster.Shape.createFlat(siteCount));
  }

  void startCluster(SimulatedCluster.Shape shape) {
    cluster = new SimulatedCluster(seed, shape);
    client = new RecordingClient(cluster);
  }

  /** Returns one basket of {@code itemCount} items. */
  static String createBundle(int itemCount) {
    return IntStream.range(0, itemCount)
        .mapToObj(item -> "i" + item)
        .collect(Collectors.joining(" "));
  }

  void runSeconds(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }

  void insertAtEverySite(String baskets) {
    IntStream.range(0, cluster.sites.size()).forEach(site -> client.insertBatch(site, baskets));
  }

  @AfterEach
  void checkHistory() {
    new FaultInjector(cluster).healAll();
    cluster.waitUntilHealthy();
    client.checkHistory();
  }
}
