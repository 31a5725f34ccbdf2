package io.bordermine.coordinator.state;

import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.NodeEndpoint;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of one site report, and which reassignment that permits. A copy is replaced only
 * while the other one serves at the current epoch, because only that proves that it holds every
 * acknowledged operation. This survivor becomes the primary.
 *
 * @param leadershipMillis how long this coordinator has led, which is the silence of a node that it
 *     has never heard
 */
record SiteObservation(SiteRecord record, List<NodeStatus> reports, long leadershipMillis) {
  /** Longer than a restart, and short enough for writes to resume within 30 s. */
  private static final long DEAD_SILENCE_MILLIS = 15_000;

  private static final long LIVE_SILENCE_MILLIS = 5_000;

  record Reassignment(SiteObservation observation, SiteNodes nodes, String reason) {}

  long getHighestEpoch() {
    return reports.stream()
        .mapToLong(NodeStatus::epoch)
        .reduce(record.getAssignment().getEpoch(), Math::max);
  }

  long getCommittedSequence() {
    return reports.stream()
        .filter(this::isServing)
        .mapToLong(NodeStatus::sequence)
        .reduce(record.getAssignment().getMinSequence(), Math::max);
  }

  Optional<Reassignment> planAutomaticChange() {
    SiteNodes nodes = SiteNodes.fromRecord(record);
    List<NodeEndpoint> serving = nodes.listNodes().stream().filter(this::isServing).toList();
    // A single coordinator forgets replacements when it loses its disk.
    boolean outdated = getHighestEpoch() > record.getAssignment().getEpoch();
    if (outdated && serving.size() == 2) {
      return createReassignment(
          nodes.assignCopies(serving.get(0), serving.get(1)),
          "adopted the copies that serve at epoch " + getHighestEpoch());
    }
    // A survivor without a problem still replicates: its peer has only lost its uplink.
    if (serving.size() != 1 || findReport(serving.getFirst()).orElseThrow().problem().isEmpty()) {
      return Optional.empty();
    }
    NodeEndpoint survivor = serving.getFirst();
    if (outdated) {
      return nodes.listNodes().stream()
          .filter(node ->
              leadershipMillis >= DEAD_SILENCE_MILLIS && !node.equals(survivor) && isLive(node))
          .findFirst()
          .flatMap(node ->
              createReassignment(
                  nodes.assignCopies(survivor, node),
                  "adopted the copy that serves at epoch " + getHighestEpoch()));
    }
    return nodes
        .findPeer(survivor.getId())
        .filter(this::isDead)
        .flatMap(dead ->
            findLiveSpare()
                .flatMap(spare ->
                    createReassignment(
                        nodes.assignCopies(survivor, spare),
                        "automatically replaced silent node " + dead.getId())));
  }

  /** Plans an operator's replacement of {@code nodeId}; empty if it has already been made. */
  Optional<Reassignment> planReplacement(String nodeId, @Nullable NodeEndpoint requested) {
    SiteNodes nodes = SiteNodes.fromRecord(record);
    Optional<NodeEndpoint> peer = nodes.findPeer(nodeId);
    boolean known = requested != null && nodes.listNodes().contains(requested);
    boolean sameId = requested != null && requested.getId().equals(nodeId);
    if (known && (sameId || (peer.isEmpty() && !nodes.spares().contains(requested)))) {
      return Optional.empty();
    }
    MembershipEditor.checkArgument(
        nodes.findNode(nodeId).isPresent(), "site " + nodes.site() + " has no node " + nodeId);
    if (requested == null && peer.isEmpty()) {
      return Optional.empty();
    }
    NodeEndpoint replacement =
        requested != null
            ? requested
            : findLiveSpare()
                .orElseThrow(() ->
                    new BordermineException(
                        ErrorCode.INVALID_ARGUMENT,
                        "site " + nodes.site() + " has no running spare; name a replacement"));
    String reason =
        "replaced node " + nodeId + " by " + replacement.getId() + " at " + replacement.getUrl();
    boolean isSpare = peer.isPresent() && nodes.spares().contains(replacement);
    MembershipEditor.checkArgument(
        sameId || isSpare || nodes.findNode(replacement.getId()).isEmpty(),
        "site " + nodes.site() + " already has a node " + replacement.getId());
    SiteNodes changed = isSpare ? nodes : nodes.substituteNode(nodeId, replacement);
    if (sameId || peer.isEmpty()) {
      // No role changes, so the node recovers as after any restart.
      return createReassignment(changed, reason);
    }
    if (!isServing(peer.get())) {
      throw new BordermineException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "node "
              + nodeId
              + " may hold the only complete copy, because node "
              + peer.get().getId()
              + " is not serving",
          List.of(nodes.site()));
    }
    return createReassignment(changed.assignCopies(peer.get(), replacement), reason);
  }

  private Optional<Reassignment> createReassignment(SiteNodes nodes, String reason) {
    return Optional.of(new Reassignment(this, nodes, reason));
  }

  private Optional<NodeEndpoint> findLiveSpare() {
    return record.getSparesList().stream().filter(this::isLive).findFirst();
  }

  private boolean isServing(NodeEndpoint node) {
    return findReport(node).filter(this::isServing).isPresent();
  }

  private boolean isServing(NodeStatus report) {
    return report.serving() && report.epoch() == getHighestEpoch();
  }

  private boolean isLive(NodeEndpoint node) {
    return findReport(node)
        .filter(report -> report.silenceMillis() < LIVE_SILENCE_MILLIS)
        .isPresent();
  }

  private boolean isDead(NodeEndpoint node) {
    return findReport(node).map(NodeStatus::silenceMillis).orElse(leadershipMillis)
        >= DEAD_SILENCE_MILLIS;
  }

  private Optional<NodeStatus> findReport(NodeEndpoint node) {
    return reports.stream().filter(report -> report.node().equals(node.getId())).findFirst();
  }
}
