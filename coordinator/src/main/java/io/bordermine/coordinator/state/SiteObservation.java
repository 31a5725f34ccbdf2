package io.bordermine.coordinator.state;

import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of one site report, and which reassignment that permits.
 *
 * <p>A replacement takes two epochs. The first is <em>frozen</em>: the copies stop replicating. A
 * survivor that still serves in it holds every acknowledged operation, and no more can follow. The
 * second makes it the primary of a new replica, with its sequence as the minimum for both.
 *
 * @param leadershipMillis how long this coordinator has led, which is the silence of a node that it
 *     has never heard
 */
record SiteObservation(
    SiteRecord record, List<NodeStatus> reports, boolean epochVerified, long leadershipMillis) {
  /** Longer than a restart, and short enough for writes to resume within 30 s. */
  private static final long DEAD_SILENCE_MILLIS = 15_000;

  private static final long LIVE_SILENCE_MILLIS = 5_000;

  /** A change of a site from {@code observed} to {@code next}, with its log line. */
  record Reassignment(SiteRecord observed, SiteRecord next, String reason) {}

  Optional<Reassignment> planAutomaticChange() {
    if (isRecordOutdated()) {
      return planAdoption();
    }
    if (!epochVerified) {
      return Optional.empty();
    }
    return planEndOfFreeze().or(this::planReplacementOfDeadCopy).or(this::planRollback);
  }

  /** Returns whether the site is frozen and an automatic change is about to end that. */
  boolean isReplacementInProgress() {
    return epochVerified
        && record.hasPending()
        && isLive(record.getPending().getAssignment().getPrimary());
  }

  /** Plans an operator's replacement of {@code nodeId}; empty if it has already been made. */
  Optional<Reassignment> planReplacement(String nodeId, @Nullable NodeEndpoint requested) {
    SiteNodes nodes = getNodes();
    Optional<NodeEndpoint> peer = nodes.findPeer(nodeId);
    boolean known = requested != null && nodes.listNodes().contains(requested);
    boolean sameId = requested != null && requested.getId().equals(nodeId);
    if (known && (sameId || (peer.isEmpty() && !nodes.spares().contains(requested)))) {
      return Optional.empty();
    }
    Validation.checkArgument(
        nodes.findNode(nodeId).isPresent(), "site " + nodes.site() + " has no node " + nodeId);
    if (requested == null && peer.isEmpty()) {
      return Optional.empty();
    }
    NodeEndpoint replacement =
        requested != null
            ? requested
            : findLiveSpare()
                .orElseThrow(() ->
                    Validation.createError(
                        "site " + nodes.site() + " has no running spare; name a replacement"));
    String summary =
        "node " + nodeId + " by " + replacement.getId() + " at " + replacement.getUrl();
    boolean isSpare = peer.isPresent() && nodes.spares().contains(replacement);
    Validation.checkArgument(
        sameId || isSpare || nodes.findNode(replacement.getId()).isEmpty(),
        "site " + nodes.site() + " already has a node " + replacement.getId());
    SiteNodes changed = isSpare ? nodes : nodes.substituteNode(nodeId, replacement);
    if (sameId || peer.isEmpty()) {
      requireConfirmedEpoch(peer.map(List::of).orElse(listCopies()));
      // No role changes, so the node recovers as after any restart.
      return createReassignment(createNextEpoch(changed), "replaced " + summary);
    }
    if (!isIntact(peer.get())) {
      throw new BordermineException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "node %s may hold the only complete copy, because node %s is not serving or has corrupt batches"
              .formatted(nodeId, peer.get().getId()),
          List.of(nodes.site()));
    }
    return planFreeze(changed.assignCopies(peer.get(), replacement), "replacing " + summary);
  }

  /** An epoch that continued an outdated record could let a former copy overwrite the log. */
  void requireConfirmedEpoch(List<NodeEndpoint> nodes) {
    if (isRecordOutdated() || !nodes.stream().allMatch(node -> hasCurrentReport(node, _ -> true))) {
      throw new BordermineException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "nodes %s must be running at epoch %d"
              .formatted(nodes.stream().map(NodeEndpoint::getId).toList(), getEpoch()),
          List.of(getNodes().site()));
    }
  }

  private boolean isRecordOutdated() {
    return reports.stream().anyMatch(report -> report.epoch() > getEpoch());
  }

  /** A single coordinator forgets replacements when it loses its disk, but the site does not. */
  private Optional<Reassignment> planAdoption() {
    return reports.stream()
        .map(node -> node.report().getNewerAssignment())
        .filter(newer -> newer.getSite().equals(getNodes().site()) && newer.getEpoch() > getEpoch())
        .max(Comparator.comparingLong(SiteAssignment::getEpoch))
        .flatMap(newer ->
            createReassignment(
                createNextEpoch(getNodes().assignCopies(newer.getPrimary(), newer.getReplica()))
                    .setAssignment(newer),
                "adopted the assignment that the site reports"));
  }

  private Optional<Reassignment> planReplacementOfDeadCopy() {
    SiteNodes nodes = getNodes();
    NodeEndpoint survivor = isIntact(nodes.primary()) ? nodes.primary() : nodes.replica();
    NodeEndpoint peer = nodes.findPeer(survivor.getId()).orElseThrow();
    // A survivor without a problem still replicates: its peer has only lost its uplink.
    if (!isIntact(survivor)
        || hasCurrentReport(survivor, report -> report.problem().isEmpty())
        || findReport(peer).map(NodeStatus::silenceMillis).orElse(leadershipMillis)
            < DEAD_SILENCE_MILLIS) {
      return Optional.empty();
    }
    return findLiveSpare()
        .flatMap(spare ->
            planFreeze(
                nodes.assignCopies(survivor, spare),
                "automatically replacing silent node " + peer.getId()));
  }

  private Optional<Reassignment> planFreeze(SiteNodes target, String reason) {
    SiteRecord.Builder next = createNextEpoch(getNodes()).setPending(createNextEpoch(target));
    next.getAssignmentBuilder().setFrozen(true);
    return createReassignment(next, reason);
  }

  private Optional<Reassignment> planEndOfFreeze() {
    if (!record.getAssignment().getFrozen()) {
      return Optional.empty();
    }
    SiteNodes nodes = getNodes();
    SiteNodes target = SiteNodes.fromRecord(record.getPending());
    if (record.hasPending() && isIntact(target.primary())) {
      NodeStatus survivor = findReport(target.primary()).orElseThrow();
      SiteRecord.Builder next = createNextEpoch(target);
      next.getAssignmentBuilder()
          .setMinSequence(survivor.sequence())
          .setMinChainHash(survivor.report().getCommitted().getChainHash())
          .setMaxSequence(survivor.report().getLoggedSequence());
      return createReassignment(next, "assigned the replacement");
    }
    // The survivor has restarted or is corrupt, or a coordinator's disk lost the pending change.
    List<NodeEndpoint> awaited = record.hasPending() ? List.of(target.primary()) : listCopies();
    return awaited.stream().allMatch(node -> hasCurrentReport(node, _ -> true))
        ? createReassignment(createNextEpoch(nodes), "cancelled the replacement")
        : Optional.empty();
  }

  /** If the survivor loses its disk before the new replica has caught up, no write has followed. */
  private Optional<Reassignment> planRollback() {
    SiteAssignment assignment = record.getAssignment();
    if (!listCopies().stream()
        .allMatch(node -> hasCurrentReport(node, status -> status.report().getIncomplete()))) {
      return Optional.empty();
    }
    return record.getSparesList().stream()
        .filter(node -> hasCurrentReport(node, report -> !report.report().getIncomplete()))
        .findFirst()
        .flatMap(node ->
            createReassignment(
                createNextEpoch(getNodes().assignCopies(node, assignment.getReplica())),
                "returned to the replaced node, because both copies lack sequence "
                    + assignment.getMinSequence()));
  }

  private SiteRecord.Builder createNextEpoch(SiteNodes nodes) {
    SiteRecord.Builder next = nodes.toRecord(record.getJoinedVersion(), getEpoch() + 1).toBuilder();
    SiteAssignment current = record.getAssignment();
    next.getAssignmentBuilder()
        .setMinSequence(current.getMinSequence())
        .setMinChainHash(current.getMinChainHash())
        .setMaxSequence(current.getMaxSequence());
    return next;
  }

  private Optional<Reassignment> createReassignment(SiteRecord.Builder next, String reason) {
    return Optional.of(new Reassignment(record, next.build(), reason));
  }

  private long getEpoch() {
    return record.getAssignment().getEpoch();
  }

  private SiteNodes getNodes() {
    return SiteNodes.fromRecord(record);
  }

  List<NodeEndpoint> listCopies() {
    return List.of(record.getAssignment().getPrimary(), record.getAssignment().getReplica());
  }

  private Optional<NodeEndpoint> findLiveSpare() {
    return record.getSparesList().stream().filter(this::isLive).findFirst();
  }

  private boolean isIntact(NodeEndpoint node) {
    return hasCurrentReport(node, report -> report.serving() && !report.report().getCorrupt());
  }

  private boolean hasCurrentReport(NodeEndpoint node, Predicate<NodeStatus> condition) {
    return isLive(node)
        && findReport(node)
            .filter(report -> report.epoch() == getEpoch())
            .filter(condition)
            .isPresent();
  }

  private boolean isLive(NodeEndpoint node) {
    return findReport(node)
        .filter(report -> report.silenceMillis() < LIVE_SILENCE_MILLIS)
        .isPresent();
  }

  private Optional<NodeStatus> findReport(NodeEndpoint node) {
    return reports.stream().filter(report -> report.node().equals(node.getId())).findFirst();
  }
}
