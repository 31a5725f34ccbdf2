package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.core.Threshold;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.workload.replay.GeneratedBatches;
import io.bordermine.workload.replay.QuerySample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of a run. The exit status is 1 after a wrong count. */
@Command(name = "drive", description = "Loads what the real sites lack, and runs phases in order.")
final class PhaseDriver implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT")
  private Path directory = Path.of("");

  @Parameters(
      index = "1..*",
      paramLabel = "PHASE",
      description = "See benchmarks/README.md. Without one, only load and settle.")
  private List<String> phaseTexts = new ArrayList<>();

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--baskets", description = "Of all presented sites. Default: ${DEFAULT-VALUE}.")
  private long basketCount = 4_500_000_000L;

  @Option(names = "--lowest-support", description = "Default: 0.005%%.")
  private String lowestSupport = "0.005%";

  @Option(names = "--query-timeout", description = "In seconds. Default: ${DEFAULT-VALUE}.")
  private int queryTimeoutSeconds = 30;

  @Option(
      names = "--settle",
      description = "First wait until the tiers are unchanged for this many seconds. Default: 0.")
  private double settleSeconds;

  @Option(
      names = "--automatic-expiry",
      paramLabel = "ZONE",
      description = "The phase expiry waits for midnight in the cluster's time zone.")
  private @Nullable ZoneId timeZone;

  @Option(names = "--ndjson", description = "Download NDJSON with zstd, not the default format.")
  private boolean ndjson;

  @Option(names = "--check", description = "Afterwards recount a sample of each phase's results.")
  private boolean check;

  @Override
  public Integer call() throws IOException {
    List<Phase> phases = phaseTexts.stream().map(Phase::parseText).toList();
    Path file = ClusterConfiguration.resolveFile(directory);
    Topology topology = Topology.fromCluster(ClusterConfiguration.readFile(file));
    ClusterFile cluster = ClusterFile.read(file);
    ClientSettings anonymous = ClientSettings.fromClusterFile(cluster);
    var settings =
        new ClientSettings(
            anonymous.queryUrls(),
            anonymous.siteUrls(),
            Files.readString(directory.resolve("tokens", "administrator.token")).strip(),
            anonymous.caFile(),
            anonymous.retryTimeout());
    var scenarios =
        new Scenarios(
            topology,
            seed,
            basketCount,
            Threshold.parseSupport(lowestSupport).fraction(),
            queryTimeoutSeconds,
            timeZone == null ? null : LocalDate.now(timeZone).plusDays(1).atStartOfDay(timeZone));
    try (var client = new BordermineClient(settings)) {
      var batches = new GeneratedBatches(scenarios.createForRealSites());
      var writers = new RealSiteWriters(scenarios, batches, client);
      var addedSite = new AddedSite(topology, client);
      // It leaves before count-ahead, so that it has to count every tier when it is added.
      if (addedSite.isMember()) {
        writers.loadAddedSite();
        addedSite.retireMember();
      }
      writers.loadHistory();
      if (phases.isEmpty() && settleSeconds == 0) {
        return 0;
      }
      List<QuerySample> samples = new ArrayList<>();
      try (var runner = new PhaseRunner(scenarios, cluster, settings, writers, ndjson)) {
        runner.prepareCluster(settleSeconds);
        phases.forEach(phase -> samples.addAll(runner.runPhase(phase)));
      }
      return !check || new WeightedRecount(topology, batches, client).checkSamples(samples) ? 0 : 1;
    }
  }
}
