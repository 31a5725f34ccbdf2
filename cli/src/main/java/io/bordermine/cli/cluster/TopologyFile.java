package io.bordermine.cli.cluster;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.node.process.JvmOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps {@code cluster.json} and the processes of a local cluster in step with a membership change.
 * For a deployment it only reads the file, which {@code cluster init} maintains.
 */
final class TopologyFile {
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final ClusterConfiguration original;
  private final Map<String, ProcessConfiguration> processes = new LinkedHashMap<>();
  private final Map<String, SiteConfiguration> sites = new LinkedHashMap<>();

  TopologyFile(Path clusterFile) {
    directory = clusterFile.toAbsolutePath().normalize().resolveSibling("");
    original = ClusterConfiguration.readFile(clusterFile);
    original.processes().forEach(process -> processes.put(process.id(), process));
    original.sites().forEach(site -> sites.put(site.id(), site));
  }

  private boolean isLocal() {
    return original.caFile() == null;
  }

  /** Returns the processes of {@code site}. A new local site gets as many as the others have. */
  List<ProcessConfiguration> ensureSite(String site) {
    return sites
        .computeIfAbsent(
            site,
            _ -> {
              requireLocal("site " + site);
              int nodeCount = original.sites().getFirst().getProcessIds().size();
              return SiteConfiguration.fromProcessIds(
                  site,
                  IntStream.range(0, nodeCount)
                      .mapToObj(index -> SiteConfiguration.formatProcessId(site, index))
                      .toList(),
                  null);
            })
        .getProcessIds()
        .stream()
        .map(this::ensureProcess)
        .toList();
  }

  private ProcessConfiguration ensureProcess(String id) {
    return processes.computeIfAbsent(
        id,
        _ -> {
          requireLocal("process " + id);
          return LocalLayout.createProcess(directory, id, Role.SITE, findFreePorts());
        });
  }

  /** Returns the process {@code replacementId}: one of the site's own, or a new one. */
  ProcessConfiguration ensureReplacement(String site, String replacementId) {
    checkArgument(
        !processes.containsKey(replacementId)
            || original.listHostedSiteIds(replacementId).contains(site),
        "--with is " + replacementId + ", which exists but is not configured for site " + site);
    return ensureProcess(replacementId);
  }

  void setSiteProcesses(String site, List<String> processIds) {
    sites.computeIfPresent(
        site, (_, current) -> SiteConfiguration.fromProcessIds(site, processIds, current.link()));
  }

  void removeSite(String site) {
    sites.remove(site);
  }

  /** Saves a local cluster, stops processes without a site and starts new ones. Data is kept. */
  void applyLocally() throws IOException, InterruptedException {
    if (!isLocal()) {
      return;
    }
    Set<String> previousIds = collectProcessIds(original.sites());
    Set<String> currentIds = collectProcessIds(sites.values());
    List<String> removedIds = previousIds.stream().filter(id -> !currentIds.contains(id)).toList();
    removedIds.forEach(processes::remove);
    ClusterConfiguration updated =
        original.withTopology(List.copyOf(processes.values()), List.copyOf(sites.values()));
    new LocalCluster(directory).stopProcesses(removedIds);
    JvmOptions.writeForLocalCluster(directory, updated);
    StrictJson.writeFile(directory.resolve(ClusterConfiguration.FILE_NAME), updated);
    new LocalCluster(directory)
        .startProcesses(
            currentIds.stream().filter(id -> !previousIds.contains(id)).toList(),
            READINESS_TIMEOUT);
  }

  private static Set<String> collectProcessIds(Collection<SiteConfiguration> sites) {
    return sites.stream()
        .flatMap(site -> site.getProcessIds().stream())
        .collect(Collectors.toSet());
  }

  private void requireLocal(String missing) {
    checkArgument(
        isLocal(),
        "cluster.json has no " + missing + "; update the host list and run 'cluster init' first");
  }

  private int findFreePorts() {
    int lastPort =
        processes.values().stream().mapToInt(ProcessConfiguration::nodePort).max().orElseThrow();
    return LoopbackPorts.findFreeRange(lastPort + 1, ProcessConfiguration.PORT_COUNT);
  }
}
