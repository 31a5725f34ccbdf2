package io.bordermine.coordinator.state.membership;

import static io.bordermine.protocol.wire.CopyHealth.CONNECTING;
import static io.bordermine.protocol.wire.CopyHealth.DISK_FAILED;
import static io.bordermine.protocol.wire.CopyHealth.FROZEN;
import static io.bordermine.protocol.wire.CopyHealth.PEER_SILENT;
import static io.bordermine.protocol.wire.CopyHealth.PEER_UNREACHABLE;
import static io.bordermine.protocol.wire.CopyHealth.SPARE;

import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import java.util.List;
import java.util.Optional;

/** Finds a copy that stops a site's writes, and a spare with which they can resume. */
record FailureDetector(SiteNodes nodes, SiteReports reports) {
  /** One heartbeat interval and a half. A wrong replacement by a current spare costs little. */
  private static final long SUSPECT_SILENCE_MILLIS = 3_000;

  /** Longer than a restart, which is faster than copying the whole log. */
  private static final long DEAD_SILENCE_MILLIS = 15_000;

  /** The two nodes that should hold the copies, and a description of the node that should not. */
  record Failure(NodeEndpoint survivor, NodeEndpoint spare, String description) {}

  Optional<Failure> findFailure() {
    return findFailure(nodes.primary(), nodes.replica())
        .or(() -> findFailure(nodes.replica(), nodes.primary()));
  }

  /** Returns whether a failure may be found within seconds. */
  boolean suspectsFailure() {
    return !listUsableSpares().isEmpty()
        && (reports.hasHealth(nodes.primary(), PEER_SILENT)
            || reports.hasHealth(nodes.replica(), PEER_SILENT));
  }

  /** The report may be of an earlier epoch, because such a node cannot store the current one. */
  private boolean hasFailedDisk(NodeEndpoint node) {
    return reports.isLive(node)
        && reports.findReport(node).orElseThrow().getHealth() == DISK_FAILED;
  }

  /** Returns the running spares whose disks work. */
  List<NodeEndpoint> listUsableSpares() {
    return nodes.spares().stream().filter(spare -> reports.hasHealth(spare, SPARE)).toList();
  }

  private Optional<Failure> findFailure(NodeEndpoint survivor, NodeEndpoint peer) {
    if (nodes.spares().isEmpty()
        || !reports.isIntact(survivor)
        || !reports.hasCurrentReport(survivor, CopyStatus::getDiskWritable)
        || reports.hasHealth(survivor, DISK_FAILED)) {
      return Optional.empty();
    }
    return listUsableSpares().stream()
        .flatMap(spare ->
            describeFailure(survivor, peer, spare)
                .map(description -> new Failure(survivor, spare, description))
                .stream())
        .findFirst();
  }

  private Optional<String> describeFailure(
      NodeEndpoint survivor, NodeEndpoint peer, NodeEndpoint spare) {
    String followedNode = reports.findReport(spare).orElseThrow().getFollowedNode();
    long maxSilenceMillis =
        followedNode.equals(survivor.getId()) ? SUSPECT_SILENCE_MILLIS : DEAD_SILENCE_MILLIS;
    // If the survivor still hears its peer, that has only lost its uplink.
    if (reports.getSilenceMillis(peer) >= maxSilenceMillis
        && reports.hasHealth(survivor, PEER_SILENT, PEER_UNREACHABLE, FROZEN)) {
      return Optional.of("silent node " + peer.getId());
    }
    // The cases below need a spare that has caught up, or two broken nodes would alternate forever.
    if (hasFailedDisk(peer) && !followedNode.isEmpty()) {
      return Optional.of("node " + peer.getId() + ", whose disk fails writes");
    }
    if (followedNode.equals(survivor.getId())
        && reports.hasHealth(survivor, PEER_UNREACHABLE)
        && reports.hasHealth(peer, CONNECTING, PEER_SILENT, PEER_UNREACHABLE)
        && reports.isIntact(peer)) {
      return Optional.of(
          "node " + peer.getId() + ", which node " + survivor.getId() + " cannot reach");
    }
    return Optional.empty();
  }
}
