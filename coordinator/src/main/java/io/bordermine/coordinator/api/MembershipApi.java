package io.bordermine.coordinator.api;

import static io.bordermine.core.Validation.checkIdentifier;

import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Serves {@code /v1/membership}. Every reply is the membership after the request, with its log.
 *
 * @param isConfigured tests a site id and a node id against the configuration that this coordinator
 *     would start from after the loss of its disk
 */
public record MembershipApi(
    MembershipService membership,
    LeaderRouter router,
    BiPredicate<String, String> isConfigured,
    RetirementRecord retirements) {
  private static final int MAX_UNUSED_BODY_BYTES = 1 << 20;
  private static final String SITE_PATH = "/v1/membership/sites/{site}";

  /** Stores outside the coordinator's state which of the configured sites are retired. */
  public interface RetirementRecord {
    void setRetired(String site, boolean retired) throws IOException;
  }

  private record MembershipJson(long version, List<SiteJson> sites, List<ChangeJson> changes) {}

  private record SiteJson(
      String site,
      long joinedVersion,
      long epoch,
      NodeJson primary,
      NodeJson replica,
      List<NodeJson> spares) {}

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
    routes.put(SITE_PATH, Access.ADMINISTRATOR, createHandler(this::addSite));
    routes.delete(SITE_PATH, Access.ADMINISTRATOR, createBodilessHandler(this::retireSite));
    routes.post(SITE_PATH + "/replace", Access.ADMINISTRATOR, createHandler(this::replaceNode));
    routes.post(
        SITE_PATH + "/restore",
        Access.ADMINISTRATOR,
        createBodilessHandler(context -> membership.restoreSite(getSite(context))));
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
              snapshot.sites().stream().map(MembershipApi::describeSite).toList(),
              snapshot.events().stream().map(MembershipApi::describeChange).toList()));
    });
  }

  private CompletableFuture<MembershipService.Snapshot> confirmCut(Context context)
      throws IOException {
    if (context.contentLength() <= 0 && context.header("Transfer-Encoding") == null) {
      return membership.confirmCut(false);
    }
    RequestParameters parameters = RequestParameters.readBody(context);
    boolean formerDisksDeleted = parameters.getBoolean("formerDisksDeleted");
    parameters.rejectUnknownNames();
    return membership.confirmCut(formerDisksDeleted);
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
    var site =
        new SiteNodes(getSite(context), nodes.get(0), nodes.get(1), nodes.subList(2, nodes.size()));
    // A member must never be recorded as retired, so the two changes have opposite orders.
    synchronized (retirements) {
      membership.checkAddition(site);
      retirements.setRetired(site.site(), false);
      return awaitChange(membership.addSite(site));
    }
  }

  private CompletableFuture<MembershipService.Snapshot> retireSite(Context context)
      throws IOException {
    String site = getSite(context);
    synchronized (retirements) {
      var result = awaitChange(membership.retireSite(site));
      retirements.setRetired(site, true);
      return result;
    }
  }

  /** Waits even if the client disconnects, and throws if {@code change} fails. */
  private static <T> CompletableFuture<T> awaitChange(CompletableFuture<T> change) {
    change.join();
    return change;
  }

  private CompletableFuture<MembershipService.Snapshot> replaceNode(Context context)
      throws IOException {
    RequestParameters parameters = RequestParameters.readBody(context);
    String node = checkIdentifier("node", parameters.findText("node").orElse(""));
    NodeEndpoint replacement =
        parameters.findField("replacement").map(json -> readNode("replacement", json)).orElse(null);
    parameters.rejectUnknownNames();
    if (replacement != null) {
      requireConfigured(getSite(context), replacement);
    }
    return membership.replaceNode(getSite(context), node, replacement);
  }

  private void requireConfigured(String site, NodeEndpoint node) {
    if (!isConfigured.test(site, node.getId())) {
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

  private static SiteJson describeSite(SiteRecord site) {
    SiteAssignment assignment = site.getAssignment();
    return new SiteJson(
        assignment.getSite(),
        site.getJoinedVersion(),
        assignment.getEpoch(),
        describeNode(assignment.getPrimary()),
        describeNode(assignment.getReplica()),
        site.getSparesList().stream().map(MembershipApi::describeNode).toList());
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
