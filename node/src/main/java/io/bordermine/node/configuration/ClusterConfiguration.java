package io.bordermine.node.configuration;

import static io.bordermine.core.Validation.checkArgument;
import static io.bordermine.core.Validation.checkUnique;

import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.core.Validation;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.security.Loopback;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param caFile the authority's certificate, which enables TLS; the credentials of the processes
 *     are in the same directory
 * @param foundingSites the sites that the cluster was created with; empty if they are unknown
 */
public record ClusterConfiguration(
    int formatVersion,
    String clusterId,
    List<URI> queryUrls,
    @Nullable String caFile,
    ClusterSettings settings,
    List<ProcessConfiguration> processes,
    List<SiteConfiguration> sites,
    List<String> foundingSites) {
  public static final String FILE_NAME = "cluster.json";
  private static final int FORMAT_VERSION = 1;

  public ClusterConfiguration {
    Validation.checkRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
    Validation.checkIdentifier("clusterId", clusterId);
    checkProcesses(processes, caFile != null);
    checkSites(processes, sites);
    checkArgument(
        queryUrls.equals(listQueryUrls(processes)),
        "queryUrls is " + queryUrls + ", expected " + listQueryUrls(processes));
  }

  /** Returns the configuration of a new cluster. */
  public static ClusterConfiguration create(
      String clusterId,
      @Nullable String caFile,
      ClusterSettings settings,
      List<ProcessConfiguration> processes,
      List<SiteConfiguration> sites) {
    return new ClusterConfiguration(
        FORMAT_VERSION,
        clusterId,
        listQueryUrls(processes),
        caFile,
        settings,
        processes,
        sites,
        sites.stream().map(SiteConfiguration::id).toList());
  }

  /** Reads {@code file}. The paths of a local cluster follow a move of its directory. */
  public static ClusterConfiguration readFile(Path file) {
    return inspectDirectory(file).relocateProcesses();
  }

  /** Like {@link #readFile}, but fails if it is unknown which of two directories has the data. */
  public static ClusterConfiguration readForStart(Path file) {
    DirectoryMove move = inspectDirectory(file);
    move.requireOneLocation();
    return move.relocateProcesses();
  }

  private static DirectoryMove inspectDirectory(Path file) {
    return new DirectoryMove(
        file.toAbsolutePath().normalize().resolveSibling(""),
        StrictJson.readFile(file, ClusterConfiguration.class));
  }

  public ClusterConfiguration withTopology(
      List<ProcessConfiguration> newProcesses, List<SiteConfiguration> newSites) {
    return new ClusterConfiguration(
        formatVersion,
        clusterId,
        listQueryUrls(newProcesses),
        caFile,
        settings,
        newProcesses,
        newSites,
        foundingSites);
  }

  public ClusterConfiguration withSettings(ClusterSettings newSettings) {
    return new ClusterConfiguration(
        formatVersion, clusterId, queryUrls, caFile, newSettings, processes, sites, foundingSites);
  }

  /** Returns the cluster file for a value of {@code --cluster}, which may be its directory. */
  public static Path resolveFile(Path path) {
    return Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
  }

  public ProcessConfiguration getProcess(String id) {
    return processes.stream()
        .filter(process -> process.id().equals(id))
        .findFirst()
        .orElseThrow(() ->
            Validation.createError(
                "%s has no process with id %s; its processes include %s"
                    .formatted(
                        FILE_NAME,
                        id,
                        processes.stream().map(ProcessConfiguration::id).limit(5).toList())));
  }

  public List<Address> listUplinkAddresses(Role role) {
    return listProcesses(role).stream()
        .map(peer -> new Address(peer.getHost(), peer.nodePort(), Uplink.SERVICE))
        .toList();
  }

  public List<ProcessConfiguration> listProcesses(Role role) {
    return filterByRole(processes, role).toList();
  }

  /** Returns the sites that have a copy or a spare in {@code processId}. */
  public List<SiteConfiguration> listHostedSites(String processId) {
    return sites.stream().filter(site -> site.getProcessIds().contains(processId)).toList();
  }

  public List<String> listHostedSiteIds(String processId) {
    return listHostedSites(processId).stream().map(SiteConfiguration::id).toList();
  }

  public NodeEndpoint createEndpoint(String id) {
    ProcessConfiguration process = getProcess(id);
    return NodeEndpoint.newBuilder()
        .setId(id)
        .setHost(process.getHost())
        .setNodePort(process.nodePort())
        .setUrl(process.url().toString())
        .build();
  }

  public SiteNodes createSiteNodes(SiteConfiguration site) {
    return new SiteNodes(
        site.id(),
        createEndpoint(site.primary()),
        createEndpoint(site.replica()),
        site.spares().stream().map(this::createEndpoint).toList());
  }

  private static Stream<ProcessConfiguration> filterByRole(
      List<ProcessConfiguration> processes, Role role) {
    return processes.stream().filter(process -> process.role() == role);
  }

  private static List<URI> listQueryUrls(List<ProcessConfiguration> processes) {
    return filterByRole(processes, Role.COORDINATOR).map(ProcessConfiguration::url).toList();
  }

  private static void checkProcesses(List<ProcessConfiguration> processes, boolean tls) {
    checkUnique("process id", processes.stream().map(ProcessConfiguration::id));
    checkUnique(
        "address",
        processes.stream()
            .flatMap(process ->
                Stream.of(process.url().getPort(), process.nodePort())
                    .map(port -> process.url().getHost() + ":" + port)));
    long coordinatorCount = filterByRole(processes, Role.COORDINATOR).count();
    checkArgument(
        coordinatorCount == 1 || coordinatorCount == 3,
        "the number of coordinators is " + coordinatorCount + ", expected 1 or 3");
    for (ProcessConfiguration process : processes) {
      checkArgument(
          process.url().getScheme().equals(tls ? "https" : "http"),
          "url of %s is %s, expected https with caFile and http without it"
              .formatted(process.id(), process.url()));
      if (!tls) {
        Loopback.requireLoopback(process.url().getHost());
        Loopback.requireLoopback(process.getBindHost());
      }
    }
  }

  private static void checkSites(
      List<ProcessConfiguration> processes, List<SiteConfiguration> sites) {
    checkUnique("site id", sites.stream().map(SiteConfiguration::id));
    Set<String> siteProcessIds =
        filterByRole(processes, Role.SITE)
            .map(ProcessConfiguration::id)
            .collect(Collectors.toSet());
    for (SiteConfiguration site : sites) {
      checkUnique("in site " + site.id() + ", process", site.getProcessIds().stream());
      for (String id : site.getProcessIds()) {
        checkArgument(
            siteProcessIds.contains(id),
            "site " + site.id() + " names " + id + ", which is not a process with role site");
      }
    }
  }
}
