package io.bordermine.node.process;

import io.bordermine.coordinator.api.QueryApi;
import io.bordermine.coordinator.api.administration.MembershipApi;
import io.bordermine.coordinator.api.administration.SettingsApi;
import io.bordermine.coordinator.api.administration.SiteTokenApi;
import io.bordermine.coordinator.api.administration.UpgradeApi;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.results.DeliveryWarmUp;
import io.bordermine.node.AggregatorServices;
import io.bordermine.node.CoordinatorServices;
import io.bordermine.node.NodeContext;
import io.bordermine.node.SiteServices;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.warmup.LeaderWarmUp;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.Routes;
import io.bordermine.site.ingestion.SiteRoutes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the running components of a role give to the HTTP server.
 *
 * @param notReadyReason returns an empty string once the process has caught up
 * @param finalizedVersion returns the last cluster version that the role has heard of, or 0
 */
record RoleEndpoints(
    Consumer<Routes> routes, Supplier<String> notReadyReason, IntSupplier finalizedVersion) {
  static RoleEndpoints startCoordinator(
      NodeContext context,
      Path clusterFile,
      Path dataDirectory,
      TcpNetwork network,
      @Nullable Credentials credentials)
      throws IOException {
    var services = CoordinatorServices.start(context);
    Map<String, URI> urlsById =
        context.cluster().listProcesses(Role.COORDINATOR).stream()
            .collect(Collectors.toMap(ProcessConfiguration::id, ProcessConfiguration::url));
    var router =
        new LeaderRouter(
            context.processId(),
            urlsById,
            services.store()::getLeaderId,
            services.store()::isPeerSilent,
            services.store()::findProblem);
    var queries =
        new QueryApi(
            services.engine(),
            services.store().getDocuments(),
            router,
            dataDirectory,
            QueryApi.Limits.createDefault(),
            context.metrics());
    Supplier<List<UpgradeApi.NodeRelease>> processSource =
        () -> listReleases(context.cluster(), network);
    queries.getAuditLog().reportFailures(services.store().getDiskMonitor());
    queries.setSettings(services.settings());
    queries.setProcessSource(processSource);
    queries.setWarningSource(() -> listWarnings(context.cluster(), network, services));
    queries.setNodeProblemSource(network.getClockHints()::findDescription);
    // Not at once, because a restarted coordinator first has to catch up.
    DeliveryWarmUp.startAfter(Duration.ofSeconds(20));
    if (urlsById.size() > 1) {
      LeaderWarmUp.startUnless(
          () -> services.store().getLeaderId().equals(Optional.of(context.processId())),
          dataDirectory.resolve("warm-up"));
    }
    var membership =
        new MembershipApi(
            services.membership(),
            router,
            site -> readConfiguredNodes(clusterFile, site),
            // The nodes of a local cluster start from this file, so it cannot lack one.
            context.cluster().caFile() != null);
    return new RoleEndpoints(
        routes -> {
          queries.registerRoutes(routes);
          membership.registerRoutes(routes);
          new SettingsApi(services.settings(), router).registerRoutes(routes);
          new UpgradeApi(services.engine(), services.settings(), router, processSource)
              .registerRoutes(routes);
          new SiteTokenApi(credentials, network, services.settings(), router)
              .registerRoutes(routes);
        },
        services::getNotReadyReason,
        services.settings()::getClusterVersion);
  }

  private static List<UpgradeApi.NodeRelease> listReleases(
      ClusterConfiguration cluster, TcpNetwork network) {
    return cluster.processes().stream()
        .filter(process -> process.role() != Role.SITE)
        .map(process -> new UpgradeApi.NodeRelease(process.id(), network.findRelease(process.id())))
        .toList();
  }

  private static List<String> listWarnings(
      ClusterConfiguration cluster, TcpNetwork network, CoordinatorServices services) {
    List<String> warnings = new ArrayList<>(services.listWarnings());
    network.getProtocolMismatches().findDescription().ifPresent(warnings::add);
    for (ProcessConfiguration process : cluster.processes()) {
      network
          .getClockHints()
          .findDescription(process.id())
          .ifPresent(problem -> warnings.add(process.id() + " cannot connect: " + problem));
    }
    return warnings;
  }

  static RoleEndpoints startAggregator(NodeContext context) throws IOException {
    AggregatorServices.start(context);
    return new RoleEndpoints(_ -> {}, () -> "", () -> 0);
  }

  static RoleEndpoints startSites(NodeContext context) throws IOException {
    var services = SiteServices.start(context);
    var routes = new SiteRoutes(services.shared().getDictionary(), services.shared().memory);
    services.nodes().forEach(node -> routes.addSite(node.getIngestion(), node::getLoadedSequence));
    return new RoleEndpoints(
        routes::registerRoutes, services::getNotReadyReason, services::getFinalizedVersion);
  }

  private static List<NodeEndpoint> readConfiguredNodes(Path clusterFile, String site) {
    ClusterConfiguration cluster = ClusterConfiguration.readFile(clusterFile);
    return cluster.sites().stream()
        .filter(configured -> configured.id().equals(site))
        .flatMap(configured -> cluster.createSiteNodes(configured).listNodes().stream())
        .toList();
  }
}
