package io.bordermine.coordinator.api.administration;

import static io.bordermine.core.Validation.checkIdentifier;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SitePair;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.server.Access;
import io.bordermine.server.Routes;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Serves {@code /v1/membership}. Every reply is the membership after the request, with its log.
 *
 * @param configuredNodes returns a site's nodes in the configuration that this coordinator would
 *     start from after the loss of its disk
 * @param requiresConfiguration whether a command may only name those nodes
 */
public record MembershipApi(
    MembershipService membership,
    LeaderRouter router,
    Function<String, List<NodeEndpoint>> configuredNodes,
    boolean requiresConfiguration) {
  private static final int MAX_UNUSED_BODY_BYTES = 1 << 20;
  private static final String SITE_PATH = "/v1/membership/sites/{site}";

  private record MembershipJson(long version, List<SiteJson> sites, List<ChangeJson> changes) {}

  private record SiteJson(
      String site,
      long joinedVersion,
      long epoch,
      NodeJson primary,
      NodeJson replica,
      List<NodeJson> spares,
      List<String> runningCopies) {}

  private record NodeJson(String id, String url, int nodePort) {}

  private record ChangeJson(
      long version, String time, String type, String site, String description) {}

  private interface Operation {
    CompletableFuture<MembershipService.Snapshot> start(Context context) throws IOException;
  }

  public void registerRoutes(Routes routes) {
    routes.get(
        "/v1/membership", Access.ANALYST, createBodilessHandler(_ -> membership.readMembership()));
    routes.post(
        "/v1/membership/confirm-cut", Access.ADMINISTRATOR, createHandler(this::confirmCut));
    routes.post(
        "/v1/membership/confirm-state", Access.ADMINISTRATOR, createHandler(this::confirmState));
    routes.put(SITE_PATH, Access.ADMINISTRATOR, createHandler(this::addSite));
    routes.delete(
        SITE_PATH,
        Access.ADMINISTRATOR,
        createBodilessHandler(context -> membership.retireSite(getSite(context))));
    routes.post(SITE_PATH + "/replace", Access.ADMINISTRATOR, createHandler(this::replaceNode));
    routes.post(SITE_PATH + "/restore", Access.ADMINISTRATOR, createHandler(this::restoreSite));
  }

  /** An unread body would pass for a pipelined request, and the client would repeat the change. */
  private Handler createBodilessHandler(Operation operation) {
    return createHandler(context -> {
      byte[] body =
          ClientConnection.of(context)
              .readBytes(context.req().getInputStream(), MAX_UNUSED_BODY_BYTES + 1);
      if (body.length > MAX_UNUSED_BODY_BYTES) {
        throw new BordermineException(
            ErrorCode.LIMIT_EXCEEDED,
            "the request body exceeds the limit of " + MAX_UNUSED_BODY_BYTES + " bytes");
      }
      return operation.start(context);
    });
  }

  private Handler createHandler(Operation operation) {
    return router.requireLeader(context -> {
      CompletableFuture<MembershipService.Snapshot> result = operation.start(context);
      MembershipService.Snapshot snapshot = ClientConnection.of(context).awaitResult(result);
      context.json(
          new MembershipJson(
              snapshot.version(),
              snapshot.sites().stream().map(site -> describeSite(site, snapshot)).toList(),
              snapshot.events().stream().map(MembershipApi::describeChange).toList()));
    });
  }

  private CompletableFuture<MembershipService.Snapshot> confirmCut(Context context)
      throws IOException {
    RequestParameters parameters = RequestParameters.readOptionalBody(context);
    boolean formerDisksDeleted = parameters.getBoolean("formerDisksDeleted");
    Set<String> lowerSites = Set.copyOf(parameters.getStrings("acceptLowerCut"));
    parameters.rejectUnknownNames();
    return membership.confirmCut(formerDisksDeleted, lowerSites);
  }

  private CompletableFuture<MembershipService.Snapshot> confirmState(Context context)
      throws IOException {
    RequestParameters parameters = RequestParameters.readOptionalBody(context);
    List<StatePart> lostParts =
        parameters.getStrings("acceptLossOf").stream().map(StatePart::parseName).toList();
    parameters.rejectUnknownNames();
    return membership.confirmState(Set.copyOf(lostParts));
  }

  private CompletableFuture<MembershipService.Snapshot> addSite(Context context)
      throws IOException {
    RequestParameters parameters = RequestParameters.readBody(context);
    List<NodeEndpoint> nodes = new ArrayList<>();
    for (JsonNode node : parameters.getRequiredArray("nodes")) {
      nodes.add(readNode("nodes[" + nodes.size() + "]", node));
    }
    parameters.rejectUnknownNames();
    Validation.checkRange("the length of nodes", nodes.size(), 2, 16);
    nodes.forEach(node -> requireConfigured(getSite(context), node));
    return membership.addSite(SiteNodes.fromList(getSite(context), nodes));
  }

  private CompletableFuture<MembershipService.Snapshot> restoreSite(Context context)
      throws IOException {
    RequestParameters parameters = RequestParameters.readOptionalBody(context);
    long joinedVersion = parameters.findLong("joinedVersion", 1, Long.MAX_VALUE).orElse(0L);
    parameters.rejectUnknownNames();
    return membership.restoreSite(
        getSite(context), configuredNodes.apply(getSite(context)), joinedVersion);
  }

  private CompletableFuture<MembershipService.Snapshot> replaceNode(Context context)
      throws IOException {
    RequestParameters parameters = RequestParameters.readBody(context);
    String node = checkIdentifier("node", parameters.findText("node").orElse(""));
    NodeEndpoint replacement =
        parameters.findField("replacement").map(json -> readNode("replacement", json)).orElse(null);
    boolean handoverOnly = parameters.getBoolean("handoverOnly");
    parameters.rejectUnknownNames();
    if (replacement != null) {
      requireConfigured(getSite(context), replacement);
    }
    return membership.replaceNode(getSite(context), node, replacement, handoverOnly);
  }

  private void requireConfigured(String site, NodeEndpoint node) {
    if (requiresConfiguration
        && configuredNodes.apply(site).stream()
            .noneMatch(known -> known.getId().equals(node.getId()))) {
      throw Validation.createError(
          "the coordinator's cluster.json has no node %s of site %s; copy its new bundle first"
              .formatted(node.getId(), site));
    }
  }

  private static NodeEndpoint readNode(String name, JsonNode json) {
    RequestParameters fields = new RequestParameters(name, json);
    String id = checkIdentifier(name + ".id", fields.findText("id").orElse(""));
    String url = fields.findText("url").orElse("");
    long nodePort =
        fields
            .findLong("nodePort", 1, 65535)
            .orElseThrow(() -> Validation.createError(name + ".nodePort is required"));
    fields.rejectUnknownNames();
    return NodeEndpoint.newBuilder()
        .setId(id)
        .setUrl(url)
        .setHost(parseHost(name + ".url", url))
        .setNodePort((int) nodePort)
        .build();
  }

  private static String parseHost(String name, String text) {
    try {
      URI url = new URI(text);
      if (text.matches("https?://" + Pattern.quote(url.getHost() + ":" + url.getPort()))
          && url.getPort() > 0) {
        return url.getHost().replaceAll("[\\[\\]]", "");
      }
    } catch (URISyntaxException malformed) {
      // Reported below.
    }
    throw Validation.createError(name + " must have the form http(s)://HOST:PORT");
  }

  private static String getSite(Context context) {
    return checkIdentifier("site", context.pathParam("site"));
  }

  private static SiteJson describeSite(SiteRecord site, MembershipService.Snapshot snapshot) {
    SitePair pair = site.getPair();
    return new SiteJson(
        pair.getSite(),
        site.getJoinedVersion(),
        pair.getEpoch(),
        describeNode(pair.getPrimary()),
        describeNode(pair.getReplica()),
        site.getSparesList().stream().map(MembershipApi::describeNode).toList(),
        snapshot.runningCopies().getOrDefault(pair.getSite(), List.of()));
  }

  private static NodeJson describeNode(NodeEndpoint node) {
    return new NodeJson(node.getId(), node.getUrl(), node.getNodePort());
  }

  private static ChangeJson describeChange(MembershipEvent event) {
    return new ChangeJson(
        event.getVersion(),
        Instant.ofEpochMilli(event.getTimeMillis()).toString(),
        event.getType(),
        event.getSite(),
        event.getDescription());
  }
}
