package io.bordermine.cli.cluster;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.security.Loopback;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns processes and ports to a host list. A host keeps its process, and thus its data
 * directory, at whichever index it is listed, and gets it back when it returns. New hosts take the
 * ids of the hosts that have left, in the order in which those were listed.
 */
final class DeploymentLayout {
  static final String DEFAULT_DATA_DIRECTORY = "/var/lib/bordermine";

  private final int basePort;
  private final @Nullable Path dataDirectory;
  private final @Nullable Path selectedParent;
  private final HostHistory history;
  private final Map<String, ProcessConfiguration> successors = new HashMap<>();
  private final Map<String, ProcessConfiguration> previous = new LinkedHashMap<>();
  private final Map<String, SiteConfiguration> previousSites = new HashMap<>();
  private final Map<String, Integer> nextPorts = new HashMap<>();
  private final Map<String, ProcessConfiguration> processes = new LinkedHashMap<>();

  DeploymentLayout(
      List<ProcessConfiguration> knownProcesses,
      List<SiteConfiguration> knownSites,
      HostHistory history,
      int basePort,
      @Nullable Path dataDirectory,
      @Nullable Path selectedParent) {
    this.selectedParent = selectedParent;
    this.basePort = basePort;
    this.dataDirectory = dataDirectory;
    this.history = history;
    knownSites.forEach(site -> previousSites.put(site.id(), site));
    knownProcesses.forEach(process -> previous.put(process.id(), process));
    for (var reserved : List.of(knownProcesses, history.listAllProcesses())) {
      for (ProcessConfiguration process : reserved) {
        int nextPort = Math.max(process.url().getPort(), process.nodePort()) + 1;
        nextPorts.merge(process.url().getHost(), nextPort, Math::max);
      }
    }
  }

  void addProcesses(Role role, List<String> hosts) {
    List<String> previousIds =
        previous.keySet().stream().filter(id -> getPrevious(id).role() == role).toList();
    addLine(role.toString(), role, previousIds, hosts, index -> role + "-" + index, false);
  }

  /**
   * Creates the packed processes that take over from a departed host of {@code site}. Another line
   * that names their host earlier would otherwise give them a new directory.
   */
  void reserveSuccessors(String site, List<String> hosts, Set<String> allSiteHosts) {
    SiteConfiguration existing = previousSites.get(site);
    if (existing == null || !isPacked(existing)) {
      return;
    }
    List<ProcessConfiguration> current =
        existing.getProcessIds().stream().map(this::getPrevious).toList();
    List<ProcessConfiguration> known = history.listProcesses("site " + site, current);
    List<String> ids =
        assignIds(
            hosts,
            known.stream().filter(current::contains).toList(),
            List.of(),
            index -> SiteConfiguration.formatProcessId(site, index));
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      if (existing.getProcessIds().contains(ids.get(index))
          && !allSiteHosts.contains(getPreviousHost(ids.get(index)))) {
        String id = formatPackedId(host);
        successors.put(
            id, createProcess(id, Role.SITE, host, known, getPrevious(ids.get(index)), true));
      }
    }
  }

  private boolean isPacked(SiteConfiguration site) {
    return site.primary().equals(formatPackedId(getPreviousHost(site.primary())));
  }

  /** With {@code packNewSite}, the nodes of a new site join one shared process on each host. */
  SiteConfiguration addSite(String site, List<String> hosts, boolean packNewSite) {
    // One disk failure must not lose both copies. Loopback is for trials.
    Validation.checkUnique(
        "in site " + site + ", host", hosts.stream().filter(host -> !Loopback.isLoopback(host)));
    SiteConfiguration existing = previousSites.get(site);
    List<String> previousIds = existing == null ? List.of() : existing.getProcessIds();
    // Changing the packing of an existing site would give both copies an empty data directory.
    boolean packed = existing == null ? packNewSite : isPacked(existing);
    IntFunction<String> formatId = index -> SiteConfiguration.formatProcessId(site, index);
    return SiteConfiguration.fromProcessIds(
        site, addLine("site " + site, Role.SITE, previousIds, hosts, formatId, packed), null);
  }

  /** Returns the ids of the line's processes, in the order of {@code previousIds}, then new ids. */
  private List<String> addLine(
      String line,
      Role role,
      List<String> previousIds,
      List<String> hosts,
      IntFunction<String> formatId,
      boolean packed) {
    List<ProcessConfiguration> current = previousIds.stream().map(this::getPrevious).toList();
    List<ProcessConfiguration> known = history.listProcesses(line, current);
    List<ProcessConfiguration> listed = known.stream().filter(current::contains).toList();
    // A packed id names its host, so a returning host needs no former id.
    List<String> ids = assignIds(hosts, listed, packed ? List.of() : known, formatId);
    List<ProcessConfiguration> assigned = new ArrayList<>();
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      String id = ids.get(index);
      ProcessConfiguration replaced = previousIds.contains(id) ? getPrevious(id) : null;
      assigned.add(
          createProcess(packed ? formatPackedId(host) : id, role, host, known, replaced, !packed));
    }
    history.recordLine(line, assigned, known);
    List<ProcessConfiguration> ordered =
        Stream.concat(previousIds.stream().filter(ids::contains), ids.stream())
            .distinct()
            .map(id -> assigned.get(ids.indexOf(id)))
            .toList();
    ordered.forEach(process -> processes.put(process.id(), process));
    return ordered.stream().map(ProcessConfiguration::id).toList();
  }

  /** Returns one id for each of {@code hosts}. {@code listed} is the line in its previous order. */
  private static List<String> assignIds(
      List<String> hosts,
      List<ProcessConfiguration> listed,
      List<ProcessConfiguration> former,
      IntFunction<String> formatId) {
    Map<String, Integer> indexesById = new HashMap<>();
    List<Integer> unassigned = new ArrayList<>(IntStream.range(0, hosts.size()).boxed().toList());
    for (ProcessConfiguration process : Stream.concat(listed.stream(), former.stream()).toList()) {
      unassigned.removeIf(index ->
          hosts.get(index).equals(process.url().getHost())
              && indexesById.putIfAbsent(process.id(), index) == null);
    }
    Iterator<String> candidates =
        Stream.concat(
                listed.stream().map(ProcessConfiguration::id),
                IntStream.range(0, hosts.size()).mapToObj(formatId))
            .iterator();
    while (!unassigned.isEmpty()) {
      indexesById.computeIfAbsent(candidates.next(), _ -> unassigned.removeFirst());
    }
    return indexesById.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private ProcessConfiguration getPrevious(String id) {
    return Objects.requireNonNull(previous.get(id));
  }

  private String getPreviousHost(String id) {
    return getPrevious(id).url().getHost();
  }

  private static String formatPackedId(String host) {
    return "sites-" + host.replaceAll("[^a-z0-9-]", "_");
  }

  List<ProcessConfiguration> listProcesses() {
    return List.copyOf(processes.values());
  }

  /**
   * Returns the process that {@code id} has or once had on {@code host}, or else a new one.
   *
   * @param mayBeRenamed whether {@code host} may be a new name of the machine of {@code replaced}
   */
  private ProcessConfiguration createProcess(
      String id,
      Role role,
      String host,
      List<ProcessConfiguration> known,
      @Nullable ProcessConfiguration replaced,
      boolean mayBeRenamed) {
    ProcessConfiguration current =
        findProcess(Stream.of(processes.get(id), successors.get(id), previous.get(id)), id, host);
    if (current != null) {
      return current;
    }
    ProcessConfiguration former = findProcess(known.stream(), id, host);
    Path directory = selectDirectory(id, host, replaced, former, mayBeRenamed);
    if (former != null && directory.equals(Path.of(former.dataDirectory()))) {
      return former;
    }
    String pidFile =
        replaced != null && replaced.id().equals(id)
            ? replaced.pidFile()
            : directory.resolveSibling(id + ".pid").toString();
    if (former != null) {
      return new ProcessConfiguration(
          id,
          role,
          former.url(),
          former.nodePort(),
          former.listenHost(),
          directory.toString(),
          pidFile);
    }
    int port = nextPorts.getOrDefault(host, basePort);
    nextPorts.put(host, port + ProcessConfiguration.PORT_COUNT);
    return new ProcessConfiguration(
        id,
        role,
        URI.create("https://" + host + ":" + port),
        port + 1,
        // On the host itself, its name may resolve to loopback or to a NAT gateway.
        Loopback.isLoopback(host) ? null : "0.0.0.0",
        directory.toString(),
        pidFile);
  }

  private static @Nullable ProcessConfiguration findProcess(
      Stream<ProcessConfiguration> candidates, String id, String host) {
    return candidates
        .filter(Objects::nonNull)
        .filter(process -> process.id().equals(id) && process.url().getHost().equals(host))
        .findFirst()
        .orElse(null);
  }

  /**
   * The host may be a renamed machine, whose disk has the directory of {@code replaced}, or a
   * returning one, whose disk has that of {@code former}.
   */
  private Path selectDirectory(
      String id,
      String host,
      @Nullable ProcessConfiguration replaced,
      @Nullable ProcessConfiguration former,
      boolean mayBeRenamed) {
    if (replaced == null) {
      return former != null
          ? Path.of(former.dataDirectory())
          : Objects.requireNonNullElse(dataDirectory, Path.of(DEFAULT_DATA_DIRECTORY)).resolve(id);
    }
    Path directory = Path.of(replaced.dataDirectory());
    // A packed id changes with its host, but a member is known by its directory.
    Path inherited =
        replaced.id().equals(id) || (mayBeRenamed && former == null)
            ? directory
            : directory.resolveSibling(
                former == null ? Path.of(id) : Path.of(former.dataDirectory()).getFileName());
    Path earlier = former == null ? inherited : Path.of(former.dataDirectory());
    if (former != null && earlier.normalize().equals(inherited.normalize())) {
      return earlier;
    }
    if (former != null) {
      // --data-dir cannot decide, because an operator may pass the same value to every run.
      return Stream.of(inherited, earlier)
          .filter(candidate -> selectedParent != null && hasParent(candidate, selectedParent))
          .findFirst()
          .orElseThrow(() ->
              Validation.createError(
                  ("host %s takes over %s, whose dataDirectory is %s, but had %s before;"
                          + " pass --select-data-dir with the parent of the one to use")
                      .formatted(host, replaced.id(), directory, earlier)));
    }
    Validation.checkArgument(
        dataDirectory == null || hasParent(inherited, dataDirectory),
        ("host %s takes over %s, whose dataDirectory %s is not directly in --data-dir %s. Omit"
                + " --data-dir to keep that directory. To change it, then edit dataDirectory and"
                + " pidFile in cluster.json and run 'cluster init' again")
            .formatted(host, replaced.id(), directory, dataDirectory));
    return inherited;
  }

  private static boolean hasParent(Path directory, Path parent) {
    return directory.resolve("..").normalize().equals(parent.normalize());
  }
}
