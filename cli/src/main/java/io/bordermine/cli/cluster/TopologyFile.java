package io.bordermine.cli.cluster;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.node.process.JvmOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps {@code cluster.json} and the processes of a local cluster in step with a membership change.
 * For a deployment it only reads the file, which {@code cluster init} maintains.
 */
final class TopologyFile implements Closeable {
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final Closeable lock;
  private final ClusterConfiguration original;
  private ClusterConfiguration saved;

  /** Also those of former sites and of interrupted commands, whose ports stay reserved. */
  private final Map<String, ProcessConfiguration> knownProcesses = new HashMap<>();

  private final Map<String, SiteConfiguration> knownSites = new HashMap<>();
  private final Map<String, SiteConfiguration> sites = new LinkedHashMap<>();

  /** In a local cluster, excludes other commands until {@link #applyLocally} has saved the file. */
  TopologyFile(Path clusterFile) throws IOException {
    directory = clusterFile.toAbsolutePath().normalize().resolveSibling("");
    boolean local = ClusterConfiguration.readFile(clusterFile).caFile() == null;
    lock = local ? ConfigurationLock.acquireLock(directory) : () -> {};
    original = ClusterConfiguration.readForStart(clusterFile);
    saved = original;
    original.processes().forEach(process -> knownProcesses.put(process.id(), process));
    original.sites().forEach(site -> sites.put(site.id(), site));
    if (local) {
      FormerSites known = FormerSites.readWithCurrent(directory, original);
      known.processes().forEach(process -> knownProcesses.put(process.id(), process));
      known.sites().forEach(site -> knownSites.put(site.id(), site));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  boolean isLocal() {
    return original.caFile() == null;
  }

  /** Takes over the nodes of a member that the file lacks, with the ports that they have. */
  void recordMember(String site, Map<String, Integer> httpPortsByNode) {
    Set<String> configuredIds = collectProcessIds(original.sites());
    httpPortsByNode.forEach((id, port) -> {
      ProcessConfiguration known = knownProcesses.get(id);
      if (known == null || (!configuredIds.contains(id) && known.url().getPort() != port)) {
        knownProcesses.put(id, LocalLayout.createProcess(directory, id, Role.SITE, port));
      }
    });
    SiteConfiguration known = knownSites.get(site);
    knownSites.put(
        site,
        SiteConfiguration.fromProcessIds(
            site, List.copyOf(httpPortsByNode.keySet()), known == null ? null : known.link()));
  }

  /** Returns the processes of {@code site}. A new local site gets as many as the others have. */
  List<ProcessConfiguration> ensureSite(String site) {
    return sites.computeIfAbsent(site, this::createSite).getProcessIds().stream()
        .map(this::ensureProcess)
        .toList();
  }

  private SiteConfiguration createSite(String site) {
    requireLocal("site " + site);
    return knownSites.computeIfAbsent(
        site, _ -> SiteConfiguration.fromProcessIds(site, selectProcessIds(site), null));
  }

  /**
   * Releases before 0.4.0 wrote no {@link FormerSites}, but a retired site's nodes keep its log.
   */
  private List<String> selectProcessIds(String site) {
    List<String> formerIds =
        original.listProcesses(Role.SITE).stream()
            .filter(process ->
                Files.isDirectory(
                    SiteConfiguration.resolveLogDirectory(
                        directory.resolve(process.dataDirectory()), site)))
            .map(ProcessConfiguration::id)
            .toList();
    int nodeCount = original.sites().getFirst().getProcessIds().size();
    return Stream.concat(
            formerIds.stream(),
            IntStream.range(formerIds.size(), nodeCount)
                .mapToObj(index -> SiteConfiguration.formatProcessId(site, index)))
        .distinct()
        .toList();
  }

  private ProcessConfiguration ensureProcess(String id) {
    return knownProcesses.computeIfAbsent(
        id, _ -> LocalLayout.createProcess(directory, id, Role.SITE, findFreePorts()));
  }

  /** Returns the process {@code replacementId}: one of the site's own, or a new one. */
  ProcessConfiguration ensureReplacement(String site, String replacementId) {
    List<String> processIds = listNodeIds(site);
    SiteConfiguration member = knownSites.get(site);
    checkArgument(
        processIds.contains(replacementId)
            || (member != null && member.getProcessIds().contains(replacementId))
            || (isLocal() && !knownProcesses.containsKey(replacementId)),
        "--with is %s, expected one of the processes that cluster.json has for site %s: %s%s"
            .formatted(
                replacementId,
                site,
                processIds,
                isLocal()
                    ? ", or a new process id"
                    : ". For another host, update the host list and run 'cluster init' first"));
    return ensureProcess(replacementId);
  }

  boolean hasNode(String site, String id) {
    return listNodeIds(site).contains(id);
  }

  /**
   * Returns the only node of {@code site} that is not among {@code memberIds}. A node gets another
   * id if it moves to a packed host, or to a host that has had a process of the site before.
   */
  Optional<String> findSuccessor(String site, List<String> memberIds) {
    List<String> addedIds =
        listNodeIds(site).stream().filter(id -> !memberIds.contains(id)).toList();
    return addedIds.size() == 1 ? Optional.of(addedIds.getFirst()) : Optional.empty();
  }

  private List<String> listNodeIds(String site) {
    SiteConfiguration configured = sites.get(site);
    return configured == null ? List.of() : configured.getProcessIds();
  }

  /** Starts a node of {@code site} in a local cluster, because only a running one can join. */
  void launchNode(String site, String id) throws IOException, InterruptedException {
    SiteConfiguration configured = sites.get(site);
    if (!isLocal() || configured == null) {
      return;
    }
    List<String> ids =
        Stream.concat(configured.getProcessIds().stream(), Stream.of(id)).distinct().toList();
    sites.put(site, SiteConfiguration.fromProcessIds(site, ids, configured.link()));
    saveConfiguration();
    var cluster = new LocalCluster(directory);
    if (cluster.findProcess(id).isEmpty()) {
      cluster.launchProcess(id);
      cluster.waitForPidFile(id);
    }
  }

  /** Gives {@code site} the nodes and roles that were last passed to {@link #recordMember}. */
  void adoptMember(String site) {
    sites.put(site, Objects.requireNonNull(knownSites.get(site)));
  }

  void removeSite(String site) {
    sites.remove(site);
  }

  /**
   * Saves a local cluster and stops the processes without a site. Data is kept. Then starts those
   * of {@code processIds} that do not run {@code site}, which also completes an interrupted
   * command.
   */
  void applyLocally(String site, List<String> processIds) throws IOException, InterruptedException {
    if (!isLocal()) {
      return;
    }
    saveConfiguration();
    var cluster = new LocalCluster(directory);
    cluster.stopProcessesWithoutSite(processIds, site);
    lock.close();
    cluster.startProcesses(processIds, READINESS_TIMEOUT);
  }

  private void saveConfiguration() throws IOException, InterruptedException {
    Set<String> currentIds = collectProcessIds(sites.values());
    List<String> removedIds =
        collectProcessIds(saved.sites()).stream().filter(id -> !currentIds.contains(id)).toList();
    List<ProcessConfiguration> processes =
        Stream.concat(saved.processes().stream().map(ProcessConfiguration::id), currentIds.stream())
            .distinct()
            .filter(id -> !removedIds.contains(id))
            .map(this::ensureProcess)
            .toList();
    ClusterConfiguration updated = saved.withTopology(processes, List.copyOf(sites.values()));
    new LocalCluster(directory).stopProcesses(removedIds);
    FormerSites.recordRemovals(directory, saved, updated);
    JvmOptions.writeForLocalCluster(directory, updated);
    StrictJson.writeFile(directory.resolve(ClusterConfiguration.FILE_NAME), updated);
    saved = updated;
  }

  private static Set<String> collectProcessIds(Collection<SiteConfiguration> sites) {
    return sites.stream()
        .flatMap(site -> site.getProcessIds().stream())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private void requireLocal(String missing) {
    checkArgument(
        isLocal(),
        "cluster.json has no " + missing + "; update the host list and run 'cluster init' first");
  }

  private int findFreePorts() {
    int lastPort =
        knownProcesses.values().stream()
            .mapToInt(ProcessConfiguration::nodePort)
            .max()
            .orElseThrow();
    return LoopbackPorts.findFreeRange(lastPort + 1, ProcessConfiguration.PORT_COUNT);
  }
}
