package io.bordermine.cli.node;

import io.bordermine.cli.configuration.ClusterConfiguration;
import io.bordermine.cli.configuration.ClusterSettings;
import io.bordermine.cli.configuration.ProcessConfiguration;
import io.bordermine.cli.configuration.Role;
import io.bordermine.cli.configuration.SiteConfiguration;
import io.bordermine.coordinator.aggregation.Aggregator;
import io.bordermine.coordinator.api.LeaderRouter;
import io.bordermine.coordinator.api.MembershipApi;
import io.bordermine.coordinator.api.QueryApi;
import io.bordermine.coordinator.engine.EngineSettings;
import io.bordermine.coordinator.engine.MiningEngine;
import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.RaftSettings;
import io.bordermine.coordinator.state.SiteNodes;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Starts the components of a coordinator or an aggregator. */
final class CoordinatorWiring {
  private CoordinatorWiring() {}

  static RoleServices startCoordinator(NodeContext context) throws IOException {
    CoordinatorStore store = openStore(context);
    ClusterSettings settings = context.cluster().settings();
    var runtime = context.createRuntime("engine");
    var engine =
        new MiningEngine(
            runtime,
            EngineSettings.create(
                settings.countAhead(),
                settings.maxResultItemsets(),
                Objects.requireNonNullElse(settings.alpha(), EngineSettings.DEFAULT_ALPHA)),
            store,
            context.metrics());
    engine.start();
    new ClusterMetrics(engine, runtime.loop(), context.metrics()).start();
    Map<String, URI> urlsById =
        context.cluster().listProcesses(Role.COORDINATOR).stream()
            .collect(Collectors.toMap(ProcessConfiguration::id, ProcessConfiguration::url));
    var router = new LeaderRouter(context.processId(), urlsById, store::getLeaderId);
    var membership = new MembershipService(store, engine);
    membership.start();
    var queries =
        new QueryApi(
            engine,
            store,
            router,
            context.dataDirectory().resolve("results"),
            QueryApi.Limits.createDefault(),
            context.metrics());
    return new RoleServices(
        routes -> {
          queries.registerRoutes(routes);
          new MembershipApi(membership, router, (site, node) -> isConfigured(context, site, node))
              .registerRoutes(routes);
        },
        () -> store.findProblem().or(engine::findProblem).orElse(""));
  }

  /** An aggregator stores nothing, so it has nothing to catch up on. */
  static RoleServices startAggregator(NodeContext context) throws IOException {
    var parents = new Uplink.Parents(context.listAddresses(Role.COORDINATOR, Uplink.SERVICE), true);
    new Aggregator(context.createRuntime("aggregator"), parents).start();
    return new RoleServices(_ -> {}, () -> "");
  }

  private static CoordinatorStore openStore(NodeContext context) throws IOException {
    List<SiteNodes> initialSites =
        context.cluster().sites().stream().map(site -> createSiteNodes(context, site)).toList();
    NodeRuntime runtime = context.createRuntime("state");
    String id = context.processId();
    List<NodeEndpoint> peers =
        context.cluster().listProcesses(Role.COORDINATOR).stream()
            .map(ProcessConfiguration::id)
            .filter(peerId -> !peerId.equals(id))
            .map(context::createEndpoint)
            .toList();
    return peers.isEmpty()
        ? CoordinatorStore.openSingle(runtime, id, initialSites)
        : CoordinatorStore.openReplicated(
            runtime,
            new RaftSettings(id, peers, context.dataDirectory().resolve("raft")),
            initialSites);
  }

  /** The nodes of a local cluster start from the coordinator's own file, so it cannot lack one. */
  private static boolean isConfigured(NodeContext context, String site, String node) {
    return context.cluster().caFile() == null
        || ClusterConfiguration.readFile(context.clusterFile())
            .listHostedSiteIds(node)
            .contains(site);
  }

  private static SiteNodes createSiteNodes(NodeContext context, SiteConfiguration site) {
    return new SiteNodes(
        site.id(),
        context.createEndpoint(site.primary()),
        context.createEndpoint(site.replica()),
        site.spares().stream().map(context::createEndpoint).toList());
  }
}
