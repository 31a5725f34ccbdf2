package io.bordermine.cli.workload;

import static io.bordermine.cli.workload.ScenarioOptions.checkMinimum;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClusterFile;
import io.bordermine.core.Validation;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.replay.FaultSites;
import io.bordermine.workload.replay.LocalSites;
import io.bordermine.workload.replay.RemoteSites;
import io.bordermine.workload.replay.Replay;
import io.bordermine.workload.replay.ReplayReport;
import io.bordermine.workload.replay.ReportText;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.SiteGroup;
import io.bordermine.workload.replay.SiteWorker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a workload against a cluster. The exit status is 1 after a violation, 3 after a failed
 * query.
 */
@Command(
    name = "replay",
    description = "Runs a seeded workload against a cluster, times it and checks the answers.")
public final class ReplayCommand implements Callable<Integer> {
  enum Role {
    ALL,
    LOAD,
    SITES,
    ANALYSTS
  }

  /**
   * A sample needs the whole results of only this many analysts, and keeping them costs the
   * analysts' machine CPU.
   */
  private static final int RETAINING_ANALYSTS = 4;

  private final long startNanos = System.nanoTime();

  @Mixin private ConnectionOptions connection;
  @Mixin private ScenarioOptions scenarioOptions;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description =
          "all (default), or one part of a replay on several machines: load, sites or analysts.")
  private Role role = Role.ALL;

  @Option(
      names = "--site-indexes",
      paramLabel = "I",
      split = ",",
      description =
          "Sites of the roles load and sites. Default: those whose primary is on this machine.")
  private List<Integer> siteIndexes = new ArrayList<>();

  @Option(
      names = "--exchange",
      paramLabel = "URL",
      description = "http://HOST:PORT, where the role analysts listens for the role sites.")
  private @Nullable URI exchangeUrl;

  @Option(
      names = "--exchange-timeout",
      paramLabel = "SECONDS",
      description = "How long those roles wait for each other. Default: 600.")
  private int exchangeTimeoutSeconds = 600;

  @Option(
      names = "--checked-queries",
      paramLabel = "N",
      description = "Queries that the role analysts has recounted. Default: 6.")
  private int checkedQueryCount = 6;

  @Option(
      names = "--bundle",
      paramLabel = "DIR",
      description = "The bundle of this machine's processes. Default: the directory of --cluster.")
  private @Nullable Path bundleDirectory;

  @Option(
      names = "--node-launcher",
      paramLabel = "FILE",
      description = "The bin/bordermine that restarts nodes after a fault. Default: this build.")
  private @Nullable Path nodeLauncher;

  @Option(
      names = "--print-fault-sites",
      description = "Only print, as JSON, the sites that need processes of their own.")
  private boolean printFaultSites;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  private @Nullable Path jsonFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = scenarioOptions.createScenario();
    if (printFaultSites) {
      System.out.println(
          JsonMapper.shared().writeValueAsString(FaultSites.selectSites(scenario.siteCount())));
      return 0;
    }
    Duration timeout = Duration.ofSeconds(exchangeTimeoutSeconds);
    try (BordermineClient client = connection.createClient()) {
      switch (role) {
        case ALL -> {
          return runReplay(
              scenario,
              new LocalSites(
                  scenario,
                  client,
                  IntStream.range(0, scenario.siteCount()).boxed().toList(),
                  getProcesses()));
        }
        case ANALYSTS -> {
          var address =
              new InetSocketAddress(getExchangeUrl().getHost(), getExchangeUrl().getPort());
          try (var sites =
              new RemoteSites(
                  scenario,
                  connection.readClusterFile().processes().stream()
                      .filter(process -> process.role().equals("coordinator"))
                      .map(ClusterFile.ProcessEntry::id)
                      .toList(),
                  address,
                  checkMinimum("--checked-queries", checkedQueryCount, 0),
                  timeout)) {
            return runReplay(scenario, sites);
          }
        }
        case LOAD -> new LocalSites(scenario, client, selectSiteIndexes()).loadHistory();
        case SITES -> {
          try (var worker = new SiteWorker(getExchangeUrl(), timeout)) {
            worker.runSites(client, selectSiteIndexes(), getProcesses());
          }
        }
      }
    }
    printProgress("finished " + selectSiteIndexes().size() + " sites");
    return 0;
  }

  private int runReplay(Scenario scenario, SiteGroup sites)
      throws IOException, InterruptedException {
    ClusterFile cluster = connection.readClusterFile();
    List<String> expectedSites =
        IntStream.range(0, scenario.siteCount()).mapToObj(Chain::formatSiteId).toList();
    if (!cluster.getSiteUrls().keySet().equals(Set.copyOf(expectedSites))) {
      throw Validation.createError(
          "the workload needs the sites site-000 to %s, but the cluster has %d sites; pass --sites or --scale"
              .formatted(expectedSites.getLast(), cluster.sites().size()));
    }
    scenario.listFaultSites().forEach(site -> checkOwnProcesses(cluster.getSiteUrls(), site));
    if (jsonFile != null) {
      // An invalid path must fail before the run, not after it.
      Files.writeString(jsonFile, "");
    }
    boolean injectFaults = role == Role.ALL && scenario.workload() == Scenario.Workload.FAULTS;
    ReplayReport report;
    try (var replay =
            new Replay(
                scenario,
                sites,
                cluster,
                connection.getSettings(),
                role == Role.ALL ? 1 : Math.max(1, scenario.analystCount() / RETAINING_ANALYSTS),
                this::printProgress);
        BordermineClient client = connection.createClient()) {
      report =
          replay.runScenario(
              injectFaults ? new LocalFaults(openLocalCluster(), client).listFaults() : List.of());
    }
    System.out.print(ReportText.formatReport(report));
    if (jsonFile != null) {
      JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(jsonFile, report);
    }
    if (!report.violations().isEmpty()) {
      return 1;
    }
    return report.errors().isEmpty() ? 0 : 3;
  }

  private List<Integer> selectSiteIndexes() {
    if (!siteIndexes.isEmpty()) {
      return siteIndexes;
    }
    List<String> localIds = openLocalCluster().listLocalProcessIds();
    return connection.readClusterFile().sites().stream()
        .filter(site -> localIds.contains(site.primary()))
        .map(site -> Chain.parseSiteId(site.id()))
        .toList();
  }

  private LocalCluster openLocalCluster() {
    return new LocalCluster(getProcesses().directory());
  }

  private LocalProcesses getProcesses() {
    return new LocalProcesses(
        Objects.requireNonNullElse(
            bundleDirectory, connection.getClusterPath().resolveSibling(".")),
        nodeLauncher);
  }

  private static void checkOwnProcesses(Map<String, List<URI>> siteUrls, String site) {
    siteUrls.forEach((other, urls) ->
        Validation.checkArgument(
            other.equals(site)
                || Collections.disjoint(urls, siteUrls.getOrDefault(site, List.of())),
            "the workload stops %s, which shares a process with %s; see --print-fault-sites and --no-faults"
                .formatted(site, other)));
  }

  private URI getExchangeUrl() {
    if (exchangeUrl == null
        || !"http".equals(exchangeUrl.getScheme())
        || exchangeUrl.getPort() < 0) {
      throw Validation.createError(
          "--exchange must have the form http://HOST:PORT, but is " + exchangeUrl);
    }
    return exchangeUrl;
  }

  private void printProgress(String message) {
    System.err.printf(
        "[%s, %6.1f s] %s%n",
        Instant.now().truncatedTo(ChronoUnit.MILLIS),
        (System.nanoTime() - startNanos) / 1e9,
        message);
  }
}
