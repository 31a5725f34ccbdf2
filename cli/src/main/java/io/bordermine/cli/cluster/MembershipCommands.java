package io.bordermine.cli.cluster;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.node.configuration.ProcessConfiguration;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that show and change the membership of a running cluster. */
final class MembershipCommands {
  private MembershipCommands() {}

  private static void printChange(JsonNode change) {
    System.out.printf(
        "%d\t%s\t%s%n",
        change.path("version").asLong(),
        change.path("time").asString(),
        change.path("description").asString());
  }

  private static Map<String, Object> describeNode(ProcessConfiguration process) {
    return Map.of("id", process.id(), "url", process.url(), "nodePort", process.nodePort());
  }

  @Command(name = "membership", description = "Prints the log of membership changes.")
  static final class Show implements Runnable {
    @Mixin private ConnectionOptions connection;

    @Option(names = "--json", description = "Print JSON, with the current nodes of each site.")
    private boolean json;

    @Override
    public void run() {
      JsonNode membership = connection.callCoordinator(ApiRequest.createGet("/v1/membership"));
      if (json) {
        System.out.println(membership);
      } else {
        membership.path("changes").forEach(MembershipCommands::printChange);
      }
    }
  }

  /** The coordinators validate and log a change before any local process is stopped. */
  abstract static class SiteCommand implements Callable<Integer> {
    @Mixin ConnectionOptions connection;

    @Parameters(index = "0", paramLabel = "SITE", description = "The site id.")
    String site;

    /** Sends a change, prints the site's last log line and returns the membership. */
    JsonNode sendChange(String method, String pathSuffix, @Nullable Map<String, ?> body) {
      String target = "/v1/membership/sites/" + ApiRequest.encodeComponent(site) + pathSuffix;
      JsonNode membership =
          connection.callCoordinator(
              new ApiRequest(method, target, body == null ? null : RequestBody.ofJson(body)));
      JsonNode changes = membership.path("changes");
      printChange(
          changes
              .valueStream()
              .filter(change -> change.path("site").asString().equals(site))
              .reduce(changes.path(0), (_, later) -> later));
      return membership;
    }

    /** An interrupted command may have changed the membership, but not the file. */
    void fetchMembers(TopologyFile topology) {
      if (topology.isLocal()) {
        recordMembers(topology, fetchMembership());
      }
    }

    JsonNode fetchMembership() {
      return connection.callCoordinator(ApiRequest.createGet("/v1/membership"));
    }

    /** Gives the site in a local cluster's file the nodes that it has in {@code membership}. */
    void adoptMember(TopologyFile topology, JsonNode membership) {
      if (topology.isLocal()) {
        recordMembers(topology, membership);
        topology.adoptMember(site);
      }
    }

    private static void recordMembers(TopologyFile topology, JsonNode membership) {
      for (JsonNode member : membership.path("sites")) {
        Map<String, Integer> httpPorts = new LinkedHashMap<>();
        for (JsonNode node : member.findParents("id")) {
          httpPorts.put(
              node.path("id").asString(), URI.create(node.path("url").asString()).getPort());
        }
        topology.recordMember(member.path("site").asString(), httpPorts);
      }
    }
  }

  @Command(
      name = "add-site",
      description =
          "Adds a site to all later answers, or new spares to a site. In a local cluster it also starts the site's processes.")
  static final class AddSite extends SiteCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var topology = new TopologyFile(connection.getClusterPath())) {
        fetchMembers(topology);
        List<ProcessConfiguration> processes = topology.ensureSite(site);
        var nodes = processes.stream().map(MembershipCommands::describeNode).toList();
        adoptMember(topology, sendChange("PUT", "", Map.of("nodes", nodes)));
        topology.applyLocally(site, processes.stream().map(ProcessConfiguration::id).toList());
      }
      return 0;
    }
  }

  @Command(
      name = "retire-site",
      description =
          "Removes a site from all later answers and keeps its data. In a local cluster it also stops the site's processes.")
  static final class RetireSite extends SiteCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var topology = new TopologyFile(connection.getClusterPath())) {
        sendChange("DELETE", "", null);
        if (!topology.isLocal()) {
          System.err.println(
              "To revoke the site's credentials, remove it from the host list, run `cluster init`, and copy the coordinators' bundles.");
        }
        topology.removeSite(site);
        topology.applyLocally(site, List.of());
      }
      return 0;
    }
  }

  @Command(
      name = "replace-node",
      description =
          "Moves a running copy of a site to another node, or replaces a node that is lost.")
  static final class ReplaceNode extends SiteCommand {
    @Parameters(index = "1", paramLabel = "NODE", description = "The process id to replace.")
    private String nodeId;

    @Option(
        names = "--with",
        paramLabel = "ID",
        description =
            "A spare, a new process id in a local cluster, or NODE for whatever has taken its place in cluster.json. Default: a running spare.")
    private @Nullable String replacementId;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var topology = new TopologyFile(connection.getClusterPath())) {
        fetchMembers(topology);
        Map<String, Object> body = new HashMap<>(Map.of("node", nodeId));
        String successorId = selectReplacement(topology);
        // The client repeats a failed request, by which time the copy may have stopped.
        if (!nodeId.equals(replacementId) && isRunningCopy()) {
          body.put("handoverOnly", true);
        }
        if (successorId != null) {
          body.put("replacement", describeNode(topology.ensureReplacement(site, successorId)));
          topology.launchNode(site, successorId);
        }
        JsonNode membership;
        try {
          membership = sendChange("POST", "/replace", body);
        } catch (BordermineException refusal) {
          if (successorId != null
              && topology.isLocal()
              && refusal.getCode() == ErrorCode.INVALID_ARGUMENT) {
            // Stops the new process, unless the site has it by now.
            adoptMember(topology, fetchMembership());
            topology.applyLocally(site, List.of());
          }
          throw refusal;
        }
        if (successorId == null && listNodeIds(membership).contains(nodeId)) {
          System.err.printf("Node %s has been replaced, and stays a spare of %s.%n", nodeId, site);
        }
        adoptMember(topology, membership);
        topology.applyLocally(site, Stream.ofNullable(successorId).toList());
      }
      return 0;
    }

    private boolean isRunningCopy() {
      return streamMember(fetchMembership())
          .flatMap(member -> member.path("runningCopies").valueStream())
          .anyMatch(id -> id.asString().equals(nodeId));
    }

    private @Nullable String selectReplacement(TopologyFile topology) {
      if (!nodeId.equals(replacementId) || topology.hasNode(site, nodeId)) {
        return replacementId;
      }
      List<String> memberIds = listNodeIds(fetchMembership());
      // Without the node, the command is a repeat.
      return memberIds.contains(nodeId)
          ? topology.findSuccessor(site, memberIds).orElse(nodeId)
          : null;
    }

    private Stream<JsonNode> streamMember(JsonNode membership) {
      return membership
          .path("sites")
          .valueStream()
          .filter(member -> member.path("site").asString().equals(site));
    }

    private List<String> listNodeIds(JsonNode membership) {
      return streamMember(membership)
          .flatMap(member -> member.findParents("id").stream())
          .map(node -> node.path("id").asString())
          .toList();
    }
  }

  @Command(
      name = "restore-site",
      description =
          "Accepts a site that was restored to before its published sequence, as a new member. Its later operations disappear from answers.")
  static final class RestoreSite extends SiteCommand {
    @Override
    public Integer call() {
      // The client repeats a request whose reply is lost, and that must start no second history.
      Map<String, Long> body =
          connection
              .callCoordinator(ApiRequest.createGet("/v1/membership"))
              .path("sites")
              .valueStream()
              .filter(member -> member.path("site").asString().equals(site))
              .findAny()
              .map(member -> Map.of("joinedVersion", member.path("joinedVersion").asLong()))
              .orElse(Map.of());
      sendChange("POST", "/restore", body);
      return 0;
    }
  }

  @Command(
      name = "confirm-cut",
      description =
          "States that no coordinator's disk was lost, restored or outdated, so that restarted coordinators answer before every site has reported. If that is false, a cut can go backwards.")
  static final class ConfirmCut implements Runnable {
    @Mixin private ConnectionOptions connection;

    @Option(
        names = "--former-disks-deleted",
        description =
            "Also state that no former host keeps a coordinator's data directory. Needed if too few sites run to reveal such a directory as outdated.")
    private boolean formerDisksDeleted;

    @Option(
        names = "--accept-lower-cut",
        paramLabel = "SITE",
        split = ",",
        description =
            "If the disks are known to be old or empty: accept that answers lack baskets of these absent sites, which earlier answers had.")
    private List<String> lowerSites = List.of();

    @Override
    public void run() {
      Map<String, Object> body = new HashMap<>(Map.of("formerDisksDeleted", formerDisksDeleted));
      // A coordinator of release 0.5.0 refuses the field.
      if (!lowerSites.isEmpty()) {
        body.put("acceptLowerCut", lowerSites);
      }
      connection.callCoordinator(
          new ApiRequest("POST", "/v1/membership/confirm-cut", RequestBody.ofJson(body)));
      System.out.println("The stored cut is confirmed.");
    }
  }

  @Command(
      name = "confirm-state",
      description =
          "Ends the refusal or the warning after the coordinators have lost changes. It fails, and names them, while parts of their state differ from the lost one.")
  static final class ConfirmState implements Runnable {
    @Mixin private ConnectionOptions connection;

    @Option(
        names = "--accept-loss-of",
        paramLabel = "PART",
        split = ",",
        description =
            "Accept the lost changes of: sites, replaced-machines, settings, catalog, site-groups, saved-results.")
    private List<String> lostParts = List.of();

    @Override
    public void run() {
      try (BordermineClient client = connection.createClient()) {
        // This finds the leader. A follower of release 0.5.0 redirects only the paths that it has.
        var _ = client.callCoordinator(ApiRequest.createGet("/v1/status"));
        var _ =
            client.callCoordinator(
                ApiRequest.createPost(
                    "/v1/membership/confirm-state", Map.of("acceptLossOf", lostParts)));
      }
      System.out.println("The coordinators' state is confirmed.");
    }
  }
}
