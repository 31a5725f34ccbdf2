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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Assigns processes and ports to a host list. A process that stays on its host is unchanged. */
final class DeploymentLayout {
  private final int basePort;
  private final Path dataDirectory;
  private final Map<String, ProcessConfiguration> previous = new HashMap<>();
  private final Map<String, Integer> nextPorts = new HashMap<>();
  private final Map<String, ProcessConfiguration> processes = new LinkedHashMap<>();

  DeploymentLayout(List<ProcessConfiguration> previousProcesses, int basePort, Path dataDirectory) {
    this.basePort = basePort;
    this.dataDirectory = dataDirectory;
    for (ProcessConfiguration process : previousProcesses) {
      previous.put(process.id(), process);
      int nextPort = Math.max(process.url().getPort(), process.nodePort()) + 1;
      nextPorts.merge(process.url().getHost(), nextPort, Math::max);
    }
  }

  void addProcesses(Role role, List<String> hosts) {
    for (int index = 0; index < hosts.size(); index++) {
      addProcess(role + "-" + index, role, hosts.get(index));
    }
  }

  /** With {@code packed}, the site's nodes join one shared process on each host. */
  SiteConfiguration addSite(String site, List<String> hosts, boolean packed) {
    // One disk failure must not lose both copies. Loopback is for trials.
    Validation.checkUnique(
        "in site " + site + ", host", hosts.stream().filter(host -> !Loopback.isLoopback(host)));
    List<String> processIds = new ArrayList<>();
    for (String host : hosts) {
      String ownId = SiteConfiguration.formatProcessId(site, processIds.size());
      String id = packed ? "sites-" + host.replaceAll("[^a-z0-9-]", "_") : ownId;
      addProcess(id, Role.SITE, host);
      processIds.add(id);
    }
    return SiteConfiguration.fromProcessIds(site, processIds, null);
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
