package io.bordermine.cli.cluster;

import static io.bordermine.core.Validation.checkArgument;
import static io.bordermine.core.Validation.checkRange;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.workload.generator.Chain;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The options that determine the processes of a local cluster. */
final class LocalLayout {
  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "A new cluster needs this or --site-ids.")
  private int siteCount;

  @Option(
      names = "--site-ids",
      paramLabel = "ID",
      split = ",",
      description = "The sites' ids, such as the values of a store column. Default: site-000, ...")
  private List<String> siteIds = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      defaultValue = "7400",
      description = "The first port; each process uses two. Default: ${DEFAULT-VALUE}.")
  private int basePort;

  @Option(
      names = "--coordinators",
      paramLabel = "1|3",
      defaultValue = "1",
      description = "Default: ${DEFAULT-VALUE}.")
  private int coordinatorCount;

  @Option(names = "--aggregators", paramLabel = "A", description = "Default: 0.")
  private int aggregatorCount;

  @Option(
      names = "--site-processes",
      paramLabel = "K",
      description = "Pack the site nodes into K processes. Default: one process for each.")
  private @Nullable Integer siteProcessCount;

  @Option(names = "--spares", description = "Give each site a spare node.")
  private boolean spares;

  @Option(
      names = "--limit-links",
      description = "Emulate site uplinks of 50, 10 and 2 Mbit/s, for measurements.")
  private boolean limitLinks;

  ClusterConfiguration createConfiguration(Path directory) {
    int nodesPerSite = spares ? 3 : 2;
    if (!siteIds.isEmpty()) {
      checkArgument(siteCount == 0, "pass only one of --sites and --site-ids");
      siteCount = siteIds.size();
    }
    checkArgument(siteCount != 0, directory + " has no cluster; pass --sites N to create one");
    checkRange("--sites", siteCount, 1, 100_000);
    checkRange("--coordinators", coordinatorCount, 1, 3);
    checkRange("--aggregators", aggregatorCount, 0, 10_000);
    if (siteProcessCount != null) {
      checkRange("--site-processes", siteProcessCount, nodesPerSite, 10_000);
    }
    Map<String, Role> roles = new LinkedHashMap<>();
    IntStream.range(0, coordinatorCount)
        .forEach(index -> roles.put("coordinator-" + index, Role.COORDINATOR));
    IntStream.range(0, aggregatorCount)
        .forEach(index -> roles.put("aggregator-" + index, Role.AGGREGATOR));
    List<SiteConfiguration> sites =
        IntStream.range(0, siteCount).mapToObj(index -> createSite(index, nodesPerSite)).toList();
    sites.forEach(site -> site.getProcessIds().forEach(id -> roles.put(id, Role.SITE)));
    checkRange(
        "--base-port", basePort, 1, 65536L - ProcessConfiguration.PORT_COUNT * (long) roles.size());
    List<ProcessConfiguration> processes = new ArrayList<>();
    roles.forEach((id, role) -> {
      int port = basePort + ProcessConfiguration.PORT_COUNT * processes.size();
      processes.add(createProcess(directory, id, role, port));
    });
    return ClusterConfiguration.create(
        UUID.randomUUID().toString(), null, ClusterSettings.DEFAULT, processes, sites);
  }

  /** Fails if an option on the command line contradicts an existing cluster. */
  static void checkOptions(ParseResult commandLine, ClusterConfiguration cluster) {
    Map<String, Object> actualValues =
        Map.of(
            "--sites", cluster.sites().size(),
            "--site-ids", cluster.sites().stream().map(SiteConfiguration::id).toList(),
            "--base-port", cluster.queryUrls().getFirst().getPort(),
            "--coordinators", cluster.queryUrls().size(),
            "--aggregators", cluster.listProcesses(Role.AGGREGATOR).size(),
            "--site-processes", cluster.listProcesses(Role.SITE).size(),
            "--spares", cluster.sites().stream().anyMatch(site -> !site.spares().isEmpty()),
            "--limit-links", cluster.sites().stream().anyMatch(site -> site.link() != null));
    int nodeCount = cluster.sites().stream().mapToInt(site -> site.getProcessIds().size()).sum();
    actualValues.forEach((option, actual) -> {
      Object requested = commandLine.matchedOptionValue(option, actual);
      if (option.equals("--site-processes")) {
        // A process without a node is never created.
        requested = Math.min((Integer) requested, nodeCount);
      }
      checkArgument(
          requested.equals(actual),
          "%s is %s, but the cluster in --data-dir has %s".formatted(option, requested, actual));
    });
  }

  static ProcessConfiguration createProcess(Path directory, String id, Role role, int port) {
    return new ProcessConfiguration(
            id, role, URI.create("http://127.0.0.1:" + port), port + 1, null, "", "")
        .withLocalPaths(directory);
  }

  private SiteConfiguration createSite(int siteIndex, int nodesPerSite) {
    String site = siteIds.isEmpty() ? Chain.formatSiteId(siteIndex) : siteIds.get(siteIndex);
    List<String> processIds = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < nodesPerSite; nodeIndex++) {
      if (siteProcessCount == null) {
        processIds.add(SiteConfiguration.formatProcessId(site, nodeIndex));
      } else {
        // Primaries do most of the work, so every process gets an equal number of them.
        int offset = nodeIndex * siteProcessCount / nodesPerSite;
        processIds.add("sites-" + (siteIndex + offset) % siteProcessCount);
      }
    }
    return SiteConfiguration.fromProcessIds(
        site, processIds, limitLinks ? selectLink(siteIndex) : null);
  }

  /** A quarter of the sites get 10 Mbit/s, and one in 32 gets 2 Mbit/s. */
  private static LinkLimit selectLink(int siteIndex) {
    if (siteIndex % 32 == 3) {
      return new LinkLimit(120, 2);
    }
    return siteIndex % 4 == 1 ? new LinkLimit(60, 10) : new LinkLimit(30, 50);
  }
}
