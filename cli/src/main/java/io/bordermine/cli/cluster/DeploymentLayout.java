package io.bordermine.cli.cluster;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.security.Loopback;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Assigns processes and ports to a host list. A host keeps its process, and thus its data
 * directory, at whichever index it is listed. A new host takes the id of a host that has left.
 */
final class DeploymentLayout {
  private final int basePort;
  private final Path dataDirectory;
  private final Map<String, ProcessConfiguration> previous = new LinkedHashMap<>();
  private final Map<String, SiteConfiguration> previousSites = new HashMap<>();
  private final Map<String, Integer> nextPorts = new HashMap<>();
  private final Map<String, ProcessConfiguration> processes = new LinkedHashMap<>();

  DeploymentLayout(
      List<ProcessConfiguration> knownProcesses,
      List<SiteConfiguration> knownSites,
      int basePort,
      Path dataDirectory) {
    this.basePort = basePort;
    this.dataDirectory = dataDirectory;
    knownSites.forEach(site -> previousSites.put(site.id(), site));
    for (ProcessConfiguration process : knownProcesses) {
      previous.put(process.id(), process);
      int nextPort = Math.max(process.url().getPort(), process.nodePort()) + 1;
      nextPorts.merge(process.url().getHost(), nextPort, Math::max);
    }
  }

  void addProcesses(Role role, List<String> hosts) {
    List<String> previousIds =
        previous.keySet().stream().filter(id -> getPrevious(id).role() == role).toList();
    assignHosts(previousIds, hosts, index -> role + "-" + index)
        .forEach((id, host) -> addProcess(id, role, host));
  }

  /** With {@code packNewSite}, the nodes of a new site join one shared process on each host. */
  SiteConfiguration addSite(String site, List<String> hosts, boolean packNewSite) {
    // One disk failure must not lose both copies. Loopback is for trials.
    Validation.checkUnique(
        "in site " + site + ", host", hosts.stream().filter(host -> !Loopback.isLoopback(host)));
    SiteConfiguration existing = previousSites.get(site);
    List<String> previousIds = existing == null ? List.of() : existing.getProcessIds();
    // Changing the packing of an existing site would give both copies an empty data directory.
    boolean packed =
        existing == null
            ? packNewSite
            : existing.primary().equals(formatPackedId(getPreviousHost(existing.primary())));
    List<String> processIds = new ArrayList<>();
    assignHosts(previousIds, hosts, index -> SiteConfiguration.formatProcessId(site, index))
        .forEach((ownId, host) -> {
          String id = packed ? formatPackedId(host) : ownId;
          addProcess(id, Role.SITE, host);
          processIds.add(id);
        });
    return SiteConfiguration.fromProcessIds(site, processIds, null);
  }

  /** Returns the host of each process id, in the order of {@code previousIds} and then new ids. */
  private Map<String, String> assignHosts(
      List<String> previousIds, List<String> hosts, IntFunction<String> formatId) {
    Deque<String> newHosts = new ArrayDeque<>(hosts);
    Set<String> keptIds = new HashSet<>();
    for (String id : previousIds) {
      if (newHosts.remove(getPreviousHost(id))) {
        keptIds.add(id);
      }
    }
    Map<String, String> hostsById = new LinkedHashMap<>();
    for (String id : previousIds) {
      if (keptIds.contains(id)) {
        hostsById.put(id, getPreviousHost(id));
      } else if (!newHosts.isEmpty()) {
        hostsById.put(id, newHosts.remove());
      }
    }
    for (int index = 0; !newHosts.isEmpty(); index++) {
      hostsById.computeIfAbsent(formatId.apply(index), _ -> newHosts.remove());
    }
    return hostsById;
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

  private void addProcess(String id, Role role, String host) {
    ProcessConfiguration existing = previous.get(id);
    if (existing != null && existing.url().getHost().equals(host)) {
      processes.put(id, existing);
    } else if (!processes.containsKey(id)) {
      int port = nextPorts.getOrDefault(host, basePort);
      nextPorts.put(host, port + ProcessConfiguration.PORT_COUNT);
      processes.put(
          id,
          new ProcessConfiguration(
              id,
              role,
              URI.create("https://" + host + ":" + port),
              port + 1,
              // On the host itself, its name may resolve to loopback or to a NAT gateway.
              Loopback.isLoopback(host) ? null : "0.0.0.0",
              dataDirectory.resolve(id).toString(),
              dataDirectory.resolve(id + ".pid").toString()));
    }
  }
}
