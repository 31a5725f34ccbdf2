package io.bordermine.systemtests.loading;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.Load;
import io.bordermine.client.PartitionInput;
import io.bordermine.client.RequestBody;
import io.bordermine.client.SiteLoader;
import io.bordermine.core.BordermineException;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.PortRange;
import io.bordermine.systemtests.loading.drivers.Launcher;
import io.bordermine.systemtests.loading.model.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster of real processes whose sites the concurrent scenarios divide among themselves. */
final class LoadingCluster implements AutoCloseable {
  /** Their counts determine the baskets of a window. */
  static final List<List<String>> ITEMSETS =
      IntStream.range(1, 1 << CommandGenerator.ITEMS.size())
          .mapToObj(mask ->
              CommandGenerator.ITEMS.stream()
                  .filter(item -> (mask >> CommandGenerator.ITEMS.indexOf(item) & 1) == 1)
                  .toList())
          .toList();

  private static final List<String> SITE_PROCESSES = List.of("sites-0", "sites-1", "sites-2");
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final ClusterFixture fixture;
  private final PortRange ports = PortRange.reservePorts();

  /** Odd during a fault. */
  private final AtomicInteger faultVersion = new AtomicInteger();

  private @Nullable BordermineClient client;

  LoadingCluster(Path directory) throws IOException {
    this.directory = directory;
    fixture = ClusterFixture.openDirectory(directory);
  }

  /** Starts {@code sites}, of which those of {@link ReleaseSites} have their release's log. */
  void startSites(List<String> sites) throws Exception {
    for (String process : SITE_PROCESSES) {
      ReleaseSites.extractLogs(directory.resolve("data", process, "sites"));
    }
    List<String> arguments =
        List.of(
            "cluster",
            "start",
            "--data-dir=" + directory,
            "--site-ids=" + String.join(",", sites),
            "--spares",
            "--site-processes=" + SITE_PROCESSES.size(),
            "--timeout=" + TIMEOUT.toSeconds(),
            "--base-port=" + ports.getBasePort());
    Launcher.runProcess(arguments).assertSuccess();
    client = fixture.createClient();
  }

  /** Writes a {@code cluster.json} that has only {@code sites}, into a new directory. */
  Path createClusterFile(List<String> sites) throws IOException {
    JsonNode cluster = JsonMapper.shared().readTree(fixture.getClusterFile());
    cluster.withArray("sites").removeIf(site -> !sites.contains(site.get("id").asString()));
    Path file = Files.createTempDirectory(directory, "scenario").resolve("cluster.json");
    return Files.writeString(file, cluster.toString());
  }

  /** Returns each site's number of baskets and its counts of {@link #ITEMSETS}. */
  Map<String, List<Long>> countItemsets(List<String> sites, Selection selection) {
    Map<String, Object> scope = selection.createScope(sites);
    JsonNode reply =
        getClient()
            .callCoordinator(
                ApiRequest.createPost("/v1/counts", Map.of("itemsets", ITEMSETS, "scope", scope)));
    Map<String, List<Long>> counts = new TreeMap<>();
    for (String site : sites) {
      counts.put(
          site,
          Stream.concat(
                  Stream.of(reply.get("siteBasketCounts")),
                  reply.get("itemsets").valueStream().map(row -> row.get("siteCounts")))
              .map(siteCounts -> siteCounts.path(site).asLong(0))
              .toList());
    }
    return counts;
  }

  /**
   * Kills the site process {@code index}, and starts it again. With {@code awaitsFailover} it stays
   * down until spares have replaced its copies, which {@code site} shows by taking a write.
   */
  void restartProcess(int index, boolean awaitsFailover, String site) throws Exception {
    String process = SITE_PROCESSES.get(index % SITE_PROCESSES.size());
    faultVersion.incrementAndGet();
    fixture.killProcess(process);
    if (awaitsFailover) {
      getClient()
          .insertBatch(site, "failover-" + faultVersion, null, RequestBody.ofText(new byte[0]));
    }
    fixture.startProcesses(process);
    faultVersion.incrementAndGet();
  }

  /** Makes {@code firstDate} the first of the window, and waits until {@code sites} apply that. */
  void changeWindow(LocalDate firstDate, LocalDate probeDate, List<String> sites) throws Exception {
    long dayCount = ChronoUnit.DAYS.between(firstDate, LocalDate.now(ZoneOffset.UTC));
    runClusterCommand("settings", "--window-days=" + dayCount);
    boolean excludesProbe = probeDate.isBefore(firstDate);
    for (String site : sites) {
      SiteLoader loader = getClient().getLoader(site);
      ClusterFixture.waitUntil(
          site + " applies the window",
          () ->
              excludesProbe
                  ? isRefused(site, probeDate, "window")
                      && loader.listPartitions(probeDate, probeDate).isEmpty()
                  : !isRefused(site, probeDate, "accepts"));
    }
  }

  void reinsertRetained(List<String> sites) {
    sites.forEach(site -> getClient().getRetainedBatches(site).reinsertBatches(Map.of()));
  }

  /** Retires or adds {@code sites}, and waits until they know of it. */
  void setRetired(List<String> sites, boolean retired) throws Exception {
    for (String site : sites) {
      runClusterCommand(retired ? "retire-site" : "add-site", site);
      ClusterFixture.waitUntil(
          site + " knows of its membership",
          () -> isRefused(site, CommandGenerator.DATES.getLast(), "retired") == retired);
    }
  }

  private boolean isRefused(String site, LocalDate date, String messagePart) {
    try {
      getClient()
          .withRetryTimeout(Duration.ofSeconds(1))
          .getLoader(site)
          .checkLoad(Load.of(Load.Operation.APPEND), List.of(new PartitionInput(date, 0)));
      return false;
    } catch (BordermineException e) {
      return String.valueOf(e.getMessage()).contains(messagePart);
    }
  }

  private void runClusterCommand(String name, String argument) throws Exception {
    Launcher.runProcess(List.of("cluster", name, argument, "--cluster=" + directory))
        .assertSuccess();
  }

  private BordermineClient getClient() {
    return Objects.requireNonNull(client).withRetryTimeout(TIMEOUT);
  }

  int getFaultVersion() {
    return faultVersion.get();
  }

  @Override
  public void close() throws IOException {
    try (ports;
        var _ = client) {
      fixture.close();
    }
  }
}
