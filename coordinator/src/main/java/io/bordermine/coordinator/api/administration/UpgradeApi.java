package io.bordermine.coordinator.api.administration;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Release;
import io.bordermine.server.Access;
import io.bordermine.server.Routes;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Serves {@code POST /v1/upgrade/finalize}.
 *
 * @param processSource lists the coordinators and the aggregators
 */
public record UpgradeApi(
    QueryEngine engine,
    SettingsService settings,
    LeaderRouter router,
    Supplier<List<NodeRelease>> processSource) {
  private static final int MAX_NAMED_NODE_COUNT = 10;

  /** {@code release} is empty while the node is not connected. */
  public record NodeRelease(String node, Optional<Release> release) {}

  private record ReplyJson(String version, int clusterVersion) {}

  public void registerRoutes(Routes routes) {
    routes.post(
        "/v1/upgrade/finalize", Access.ADMINISTRATOR, router.requireLeader(this::handleFinalize));
  }

  private void handleFinalize(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readOptionalBody(context);
    boolean ignoresOffline = parameters.getBoolean("ignoreOffline");
    parameters.rejectUnknownNames();
    ClientConnection client = ClientConnection.of(context);
    client.awaitResult(settings.readSettings());
    List<NodeRelease> nodes = listNodes(client.awaitResult(engine.getStatus()));
    int version =
        nodes.stream()
            .flatMap(node -> node.release.stream())
            .mapToInt(Release::version)
            .reduce(Release.CURRENT.version(), Math::max);
    if (settings.getClusterVersion() < version) {
      requireUpgradedNodes(nodes, version, ignoresOffline);
      client.awaitResult(settings.changeSettings(next -> next.setClusterVersion(version)));
    }
    context.json(new ReplyJson(Release.CURRENT.name(), settings.getClusterVersion()));
  }

  private List<NodeRelease> listNodes(EngineStatus status) {
    List<NodeRelease> nodes = new ArrayList<>(processSource.get());
    for (EngineStatus.SiteStatus site : status.sites()) {
      for (NodeEndpoint listed : site.directive().getNodesList()) {
        nodes.add(
            new NodeRelease(
                listed.getId(),
                site.copies().stream()
                    .filter(copy ->
                        copy.connected() && !copy.replaced() && copy.node().equals(listed.getId()))
                    .map(copy -> getRelease(copy.report()))
                    .findFirst()));
      }
    }
    // The finalization would lock these out, and the site may be added again.
    status
        .retiredCopies()
        .forEach(copy -> nodes.add(new NodeRelease(copy.getNode(), Optional.of(getRelease(copy)))));
    return nodes;
  }

  private static Release getRelease(CopyStatus copy) {
    return new Release(copy.getRelease(), copy.getMaxVersion());
  }

  private static void requireUpgradedNodes(
      List<NodeRelease> nodes, int version, boolean ignoresOffline) {
    Set<String> earlierIds = new TreeSet<>();
    Set<String> offlineIds = new TreeSet<>();
    for (NodeRelease node : nodes) {
      if (node.release.isEmpty()) {
        offlineIds.add(node.node);
      } else if (node.release.get().version() < version) {
        earlierIds.add(node.node);
      }
    }
    if (!earlierIds.isEmpty()) {
      throw createRefusal("run an earlier release; upgrade them first", earlierIds);
    }
    if (!offlineIds.isEmpty() && !ignoresOffline) {
      throw createRefusal(
          "are not connected; start them, or pass --ignore-offline (ignoreOffline) and upgrade them before they return",
          offlineIds);
    }
  }

  private static BordermineException createRefusal(String problem, Collection<String> nodeIds) {
    return new BordermineException(
        ErrorCode.PRECONDITION_FAILED,
        "%d nodes %s: %s%s"
            .formatted(
                nodeIds.size(),
                problem,
                nodeIds.stream().limit(MAX_NAMED_NODE_COUNT).collect(Collectors.joining(", ")),
                nodeIds.size() > MAX_NAMED_NODE_COUNT ? ", ..." : ""));
  }
}
