package io.bordermine.node;

import io.bordermine.coordinator.engine.MiningEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.storage.LogReplicator;
import io.bordermine.coordinator.engine.storage.ReplyLog;
import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The running components of a coordinator. */
public record CoordinatorServices(
    CoordinatorStore store,
    MiningEngine engine,
    MembershipService membership,
    SettingsService settings) {
  public static CoordinatorServices start(NodeContext context) throws IOException {
    CoordinatorStore store = openStore(context);
    store.setFoundingSites(context.cluster().foundingSites());
    NodeRuntime runtime =
        store.getDiskMonitor().monitorRuntime(context.platform().createRuntime("engine"));
    String host = context.cluster().createEndpoint(context.processId()).getHost();
    if (listPeers(context).stream().allMatch(peer -> peer.getHost().equals(host))) {
      long machineId = context.platform().getMachineId();
      // An unknown machine of a deployment may be another at each start, which needs the full
      // fence.
      boolean mayHaveMoved = machineId == 0 && context.cluster().caFile() != null;
      store.setMachineId(mayHaveMoved ? runtime.random().nextLong() | 1 : machineId);
    }
    var sharedSettings =
        new SettingsService(store, context.cluster().settings().toSharedSettings());
    sharedSettings.start();
    boolean hasTokens = context.cluster().caFile() != null;
    EngineSettings settings =
        context
            .tuning()
            .engine()
            .withMinDisclosedCount(
                () -> hasTokens ? sharedSettings.getSettings().getMinDisclosedCount() : 1);
    var log = new ReplyLog(runtime, settings.tuning().logSegmentBytes(), context.metrics());
    var replicator =
        new LogReplicator(
            runtime, log, context.processId(), listPeers(context), store::getLeaderId);
    var engine = new MiningEngine(runtime, settings, store, replicator, context.metrics());
    engine.start();
    new ClusterMetrics(engine, runtime.loop(), context.metrics()).start(store);
    var membership = new MembershipService(store, engine, engine);
    membership.start();
    return new CoordinatorServices(store, engine, membership, sharedSettings);
  }

  /** Returns an empty string once the coordinator has caught up. */
  public String getNotReadyReason() {
    return store.findProblem().or(engine::findProblem).orElse("");
  }

  /** Returns what the leader's status reports about its stored state. */
  public List<String> listWarnings() {
    return Stream.of(
            store.findLossWarning(),
            engine.describeUncertainty(),
            settings.findWarning(),
            settings.findUpgradeWarning())
        .flatMap(Optional::stream)
        .toList();
  }

  private static List<NodeEndpoint> listPeers(NodeContext context) {
    return context.cluster().listProcesses(Role.COORDINATOR).stream()
        .map(ProcessConfiguration::id)
        .filter(peerId -> !peerId.equals(context.processId()))
        .map(context.cluster()::createEndpoint)
        .toList();
  }

  private static CoordinatorStore openStore(NodeContext context) throws IOException {
    ClusterConfiguration cluster = context.cluster();
    List<SiteNodes> initialSites = cluster.sites().stream().map(cluster::createSiteNodes).toList();
    NodeRuntime runtime = context.platform().createRuntime("state");
    String id = context.processId();
    List<NodeEndpoint> peers = listPeers(context);
    return peers.isEmpty()
        ? CoordinatorStore.openSingle(
            runtime, id, initialSites, context.platform().openSharedMemory(id).orElse(null))
        : context.platform().openReplicatedStore(runtime, id, peers, initialSites);
  }
}
