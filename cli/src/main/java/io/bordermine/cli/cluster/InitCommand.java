package io.bordermine.cli.cluster;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code cluster init}. */
@Command(
    name = "init",
    description =
        "Writes a bundle of configuration and credentials for each host. Run it again with a"
            + " changed host list to add sites or replace hosts; what leaves the list is revoked.")
final class InitCommand implements Callable<Integer> {
  private static final int MAX_SITES_WITHOUT_AGGREGATORS = 2000;
  private static final int SITES_PER_AGGREGATOR = 500;

  @Mixin private SettingsOptions settingsOptions;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      required = true,
      description = "Lines of " + HostList.SYNTAX + ".")
  private Path hostsFile;

  @Option(
      names = "--deployment-dir",
      paramLabel = "DIR",
      required = true,
      description = "The output directory. It holds the authority's key; keep it private.")
  private Path deploymentDirectory;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "The data directory on each host, absolute or relative to its bundle."
              + " Default: "
              + DeploymentLayout.DEFAULT_DATA_DIRECTORY
              + ".")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--select-data-dir",
      paramLabel = "DIR",
      description =
          "The parent of the directory to use, if a returning host had another one than the process that it takes over.")
  private @Nullable Path selectedParent;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      defaultValue = "7400",
      description = "The first port on each host. Default: ${DEFAULT-VALUE}.")
  private int basePort;

  @Option(names = "--pack", description = "Run the new site nodes of a host in one process.")
  private boolean pack;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    HostList hosts = HostList.readFile(hostsFile);
    ClusterConfiguration cluster;
    try (var _ = ConfigurationLock.acquireLock(deploymentDirectory)) {
      HostHistory history =
          Files.exists(deploymentDirectory.resolve(ClusterConfiguration.FILE_NAME))
              ? HostHistory.readFile(deploymentDirectory)
              : HostHistory.createEmpty();
      cluster = createConfiguration(hosts, history);
      Deployment.writeDirectory(deploymentDirectory, cluster);
      history.writeFile(deploymentDirectory);
    }
    System.err.printf(
        "Configured %d processes for %d sites. Copy each bundle in %s to its host.%n",
        cluster.processes().size(), cluster.sites().size(), deploymentDirectory.resolve("hosts"));
    if (hosts.coordinators().size() == 1) {
      System.err.println(
          "A chain should run three coordinators. A single one loses the catalog, site groups and saved results with its disk, and waits for every site after a reboot.");
    }
    if (hosts.aggregators().isEmpty() && hosts.sites().size() > MAX_SITES_WITHOUT_AGGREGATORS) {
      System.err.printf(
          "With %d sites, the leader spends a core on their connections. Add %d aggregators to the hosts file.%n",
          hosts.sites().size(), Math.ceilDiv(hosts.sites().size(), SITES_PER_AGGREGATOR));
    }
    return 0;
  }

  private ClusterConfiguration createConfiguration(HostList hosts, HostHistory history) {
    Optional<ClusterConfiguration> previous =
        Optional.of(deploymentDirectory.resolve(ClusterConfiguration.FILE_NAME))
            .filter(Files::exists)
            .map(ClusterConfiguration::readFile);
    Optional<FormerSites> known =
        previous.map(cluster -> FormerSites.readWithCurrent(deploymentDirectory, cluster));
    var layout =
        new DeploymentLayout(
            known.map(FormerSites::processes).orElse(List.of()),
            known.map(FormerSites::sites).orElse(List.of()),
            history,
            basePort,
            dataDirectory,
            selectedParent);
    layout.addProcesses(Role.COORDINATOR, hosts.coordinators());
    layout.addProcesses(Role.AGGREGATOR, hosts.aggregators());
    Set<String> allSiteHosts =
        hosts.sites().values().stream().flatMap(List::stream).collect(Collectors.toSet());
    hosts.sites().forEach((id, siteHosts) -> layout.reserveSuccessors(id, siteHosts, allSiteHosts));
    List<SiteConfiguration> sites = new ArrayList<>();
    hosts.sites().forEach((id, siteHosts) -> sites.add(layout.addSite(id, siteHosts, pack)));
    ClusterSettings settings =
        settingsOptions.applyTo(
            previous.map(ClusterConfiguration::settings).orElse(ClusterSettings.DEFAULT));
    if (previous.isPresent()
        && !previous.get().settings().toSharedSettings().equals(settings.toSharedSettings())) {
      System.err.println(SettingsCommand.CHANGE_HINT);
    }
    return previous
        .map(cluster -> cluster.withTopology(layout.listProcesses(), sites).withSettings(settings))
        .orElseGet(() ->
            ClusterConfiguration.create(
                UUID.randomUUID().toString(),
                Deployment.CREDENTIALS_DIRECTORY + "/" + Credentials.AUTHORITY_FILE,
                settings,
                layout.listProcesses(),
                sites));
  }
}
