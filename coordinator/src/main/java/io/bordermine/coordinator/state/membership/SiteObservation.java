package io.bordermine.coordinator.state.membership;

import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of one site report, and which reassignment that permits.
 *
 * <p>A replacement takes two epochs. The first is <em>frozen</em>: the copies stop replicating. A
 * survivor that still serves in it holds every acknowledged operation, and no more can follow. The
 * second makes it the primary of a new replica, with its sequence as the minimum for both.
 *
 * @param latest the highest position that this coordinator knows to be committed
 * @param committedEpoch the highest epoch of a reported commit, which the nodes may have lost
 */
public record SiteObservation(
    SiteRecord record,
    SiteReports reports,
    boolean epochVerified,
    SitePosition latest,
    long committedEpoch) {
  /** Exceeds the epochs that a coordinator's old disk lacks. A replacement takes two. */
  private static final long UNVERIFIED_EPOCH_INCREMENT = 10_000;

  /** A change of a site from {@code observed} to {@code next}, with its log line. */
  public record Reassignment(SiteRecord observed, SiteRecord next, String reason) {}

  public Optional<Reassignment> planAutomaticChange() {
    if (isRecordOutdated()) {
      return planAdoption();
    }
    if (!epochVerified) {
      return Optional.empty();
    }
    return planEndOfFreeze().or(this::planReplacementOfFailedCopy).or(this::planRollback);
  }

  /** Returns whether the site is frozen and an automatic change is about to end that. */
  public boolean isReplacementInProgress() {
    return epochVerified
        && record.hasPending()
        && reports.isLive(record.getPending().getAssignment().getPrimary());
  }

  /** Returns whether an automatic change is likely within seconds. */
  public boolean expectsChange() {
    return isReplacementInProgress() || createDetector().suspectsFailure();
  }

  /**
   * Plans an operator's replacement of {@code nodeId}; empty if it has already been made.
   *
   * @param events the membership log, which tells a repeated command from a new one
   */
  public Optional<Reassignment> planReplacement(
      String nodeId, @Nullable NodeEndpoint requested, List<MembershipEvent> events) {
    SiteNodes nodes = getNodes();
    Optional<NodeEndpoint> peer = nodes.findPeer(nodeId);
    boolean known = requested != null && nodes.listNodes().contains(requested);
    boolean sameId = requested != null && requested.getId().equals(nodeId);
    if (known && (sameId || (peer.isEmpty() && !nodes.spares().contains(requested)))) {
      return Optional.empty();
    }
    boolean replaced = wasReplaced(nodeId, events);
    if (replaced && (known || requested == null) && nodes.findNode(nodeId).isEmpty()) {
      return Optional.empty();
    }
    Validation.checkArgument(
        nodes.findNode(nodeId).isPresent(), "site " + nodes.site() + " has no node " + nodeId);
    if (requested == null && peer.isEmpty()) {
      return planSpareRemoval(nodes.findNode(nodeId).orElseThrow(), replaced);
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
    if (sameId && peer.isPresent()) {
      return planMove(changed, replacement, peer.get(), "replaced " + summary);
    }
    if (peer.isEmpty()) {
      requireConfirmedEpoch(listCopies(), _ -> false);
      NodeEndpoint spare = nodes.findNode(nodeId).orElseThrow();
      // Starting the spare on its new host states what is left of its disk, as on the old host.
      if (!sameId || !reports.isLiveAtOtherAddress(spare)) {
        requireLogsWithoutSpare(spare);
      }
      // No role changes. A moved node, or one that has not started, may bring the spare's disk.
      return createReassignment(
          !sameId && hasReportedLog(replacement) && isOnlyUnverifiedSpare(spare)
              ? skipUnverifiedEpochs(changed)
              : createNextEpoch(changed),
          "replaced " + summary);
    }
    if (isSpare && !reports.isLive(replacement)) {
      throw createRefusal(
          "spare %s is not running, and writes would pause until it is"
              .formatted(replacement.getId()));
    }
    SiteNodes target = changed.assignCopies(peer.get(), replacement);
    if (reports.isIntact(peer.get())) {
      return planFreeze(target, "replacing " + summary);
    }
    requireLostCopy(nodes.findNode(nodeId).orElseThrow(), peer.get());
    // No freeze is needed, because a survivor that has not reconciled acknowledges nothing.
    SiteRecord.Builder next = createNextEpoch(target);
    if (!epochVerified) {
      // The verification of the epoch would wait for the lost node even as a spare.
      next.clearSpares()
          .addAllSpares(
              target.spares().stream().filter(node -> !node.getId().equals(nodeId)).toList());
    }
    if (latest.sequence() > record.getAssignment().getMinSequence()) {
      setMinRecord(next, latest);
    }
    next.getAssignmentBuilder().setAcceptedLossEpoch(getEpoch() + 1);
    return createReassignment(next, "replaced lost " + summary);
  }

  /**
   * Matches the log lines of this class and of {@link FailureDetector}, except those of a move. A
   * line from before the node's last addition concerns an earlier node with its id.
   */
  private boolean wasReplaced(String nodeId, List<MembershipEvent> events) {
    String id = Pattern.quote(nodeId);
    var replacement = Pattern.compile(" node %1$s(,| (?!by %1$s ))".formatted(id));
    var addition = Pattern.compile("(?<! node %1$s) by %1$s at | spare %1$s[, ]".formatted(id));
    boolean present = getNodes().findNode(nodeId).isPresent();
    boolean replaced = false;
    for (MembershipEvent event : events) {
      String line = event.getDescription();
      if (!event.getSite().equals(record.getAssignment().getSite())) {
        continue;
      }
      if (replacement.matcher(line).find()) {
        replaced = true;
      } else if (present && (event.getType().equals("add") || addition.matcher(line).find())) {
        replaced = false;
      }
    }
    return replaced;
  }

  /** No role changes, so {@code moved} recovers as after any restart: some node needs a log. */
  private Optional<Reassignment> planMove(
      SiteNodes changed, NodeEndpoint moved, NodeEndpoint peer, String reason) {
    CopyStatus peerReport = requireConfirmedEpoch(List.of(peer), _ -> true).getFirst();
    SiteRecord.Builder next = createNextEpoch(changed);
    if (!hasLog(peerReport)
        && Stream.concat(Stream.of(moved), changed.spares().stream())
            .noneMatch(node -> reports.hasCurrentReport(node, SiteObservation::hasLog))) {
      boolean lossAccepted =
          getEpoch() > 0
              && record.getAssignment().getAcceptedLossEpoch() == getEpoch()
              && latest.sequence() == 0;
      if (!lossAccepted) {
        throw createRefusal(
            ("the former host of node %s may hold the only copy, because node %s has an empty disk."
                    + " Start one of them with that data directory or a restored backup; to accept"
                    + " an empty site, start both and run restore-site first")
                .formatted(moved.getId(), peer.getId()));
      }
      // The other copy may have to move too.
      next.getAssignmentBuilder().setAcceptedLossEpoch(getEpoch() + 1);
    }
    return createReassignment(next, reason);
  }

  private static boolean hasLog(CopyStatus report) {
    return report.hasCommitted() || report.hasStoredSequence() || report.getLoggedSequence() > 0;
  }

  /**
   * Plans the removal of a spare that an operator declares lost. For a {@code replaced} copy, the
   * command is a repeat, unless the site waits for that node.
   */
  private Optional<Reassignment> planSpareRemoval(NodeEndpoint spare, boolean replaced) {
    boolean silent = reports.getSilenceMillis(spare) >= SiteReports.LIVE_SILENCE_MILLIS;
    boolean needsRestore =
        listCopies().stream()
            .allMatch(node ->
                reports.hasCurrentReport(
                    node,
                    report ->
                        report.getIncomplete() || report.getLoggedSequence() < latest.sequence()));
    boolean needsDeclaration = !listCopies().stream().allMatch(reports::isLive);
    // Replies raise `latest` before the heartbeats of serving copies show it.
    boolean siteWaits =
        listCopies().stream().noneMatch(reports::isIntact) && (needsRestore || needsDeclaration);
    if (replaced && !(silent && (siteWaits || !epochVerified))) {
      return Optional.empty();
    }
    if (!silent) {
      throw createRefusal(
          "spare %s was heard in the last 5 s; stop it to remove it, or name a replacement"
              .formatted(spare.getId()));
    }
    requireLogsWithoutSpare(spare);
    SiteRecord.Builder next =
        record.toBuilder()
            .clearSpares()
            .addAllSpares(
                record.getSparesList().stream().filter(node -> !node.equals(spare)).toList());
    return createReassignment(
        isOnlyUnverifiedSpare(spare)
            ? skipUnverifiedEpochs(SiteNodes.fromRecord(next.build()))
            : next,
        "removed lost node " + spare.getId() + " from the spares");
  }

  /** Throws if an empty copy may have forgotten an epoch that only the silent {@code spare} has. */
  private void requireLogsWithoutSpare(NodeEndpoint spare) {
    if (!epochVerified
        && !reports.isLive(spare)
        && !requireConfirmedEpoch(listCopies(), _ -> false).stream()
            .allMatch(SiteObservation::hasLog)) {
      throw createRefusal(
          ("spare %s may hold the only copy of a later epoch, because a copy has an empty disk."
                  + " Start it, with an empty data directory if its disk is lost; on a new host, then move it under its id."
                  + " Or restore a backup on both copies")
              .formatted(spare.getId()));
    }
  }

  /** While another spare is silent, the verification must still be able to find its later epoch. */
  private boolean isOnlyUnverifiedSpare(NodeEndpoint spare) {
    return !epochVerified
        && !reports.isLive(spare)
        && record.getSparesList().stream()
            .allMatch(node -> node.equals(spare) || hasReportedLog(node));
  }

  /**
   * A removed spare may be a copy in an epoch that no other node knows, so the site continues above
   * it and abandons its log. A loss that a {@code remaining} node can see still needs a restore.
   */
  private SiteRecord.Builder skipUnverifiedEpochs(SiteNodes remaining) {
    long epoch = getEpoch() + UNVERIFIED_EPOCH_INCREMENT;
    SiteRecord.Builder next = createNextEpoch(remaining);
    next.getAssignmentBuilder().setEpoch(epoch);
    List<CopyStatus> statuses =
        remaining.listNodes().stream().flatMap(node -> reports.findReport(node).stream()).toList();
    long knownSequence =
        statuses.stream()
            .mapToLong(CopyStatus::getKnownSequence)
            .reduce(latest.sequence(), Math::max);
    if (statuses.stream().allMatch(SiteObservation::lacksNoRecord)
        && listCopies().stream()
            .anyMatch(node ->
                reports.hasCurrentReport(
                    node, report -> report.getLoggedSequence() >= knownSequence))) {
      next.getAssignmentBuilder().setAcceptedLossEpoch(epoch);
    }
    return next;
  }

  /** A node that has not read its log yet cannot tell. */
  private static boolean lacksNoRecord(CopyStatus report) {
    return report.hasCommitted()
        || (report.hasKnownSequence() && report.getRequiredSequencesCount() == 0);
  }

  private BordermineException createRefusal(String message) {
    return new BordermineException(
        ErrorCode.REPLICA_UNAVAILABLE, message, List.of(getNodes().site()));
  }

  /**
   * Throws unless an operator may declare the copy on {@code lost} lost while {@code survivor} does
   * not serve. Nothing can prove that a restarted survivor's disk is current, so this is never
   * automatic; see journal/decisions/copy-replacement.md.
   */
  private void requireLostCopy(NodeEndpoint lost, NodeEndpoint survivor) {
    long knownSequence =
        reports.nodes().stream()
            .filter(status -> status.epoch() == getEpoch())
            .mapToLong(status -> Math.max(status.sequence(), status.report().getKnownSequence()))
            .reduce(latest.sequence(), Math::max);
    String cause;
    if (!reports.hasCurrentReport(survivor, _ -> true) || isRecordOutdated()) {
      cause = "is not running at epoch " + getEpoch();
    } else if (reports.hasCurrentReport(survivor, CopyStatus::getCorrupt)) {
      cause = "has corrupt batches";
    } else if (!epochVerified && !record.getSparesList().stream().allMatch(reports::isLive)) {
      cause = "cannot rule out a later epoch unless all spares run";
    } else if (!record.getSparesList().stream().allMatch(this::hasReportedLog)) {
      cause =
          "may be behind a spare that has not reported its log (replace-node removes a lost one)";
    } else if (!reports.hasCurrentReport(
        survivor,
        report ->
            report.hasStoredSequence()
                && !report.getIncomplete()
                && lacksNoRecord(report)
                && report.getLoggedSequence() >= knownSequence)) {
      cause = "has an empty, old or damaged disk";
    } else if (reports.getSilenceMillis(lost) < SiteReports.LIVE_SILENCE_MILLIS) {
      cause =
          "has restarted, and the two may yet reconcile; if they do not, stop the node and repeat the command after 5 s";
    } else {
      return;
    }
    throw createRefusal(
        ("node %s may hold the only complete copy, because node %s %s. Start both nodes,"
                + " with an empty data directory where a disk is lost")
            .formatted(lost.getId(), survivor.getId(), cause));
  }

  /** The last report of a silent spare may be outdated: it copies records without a coordinator. */
  private boolean hasReportedLog(NodeEndpoint node) {
    return reports.isLive(node)
        && reports.findReport(node).filter(CopyStatus::hasKnownSequence).isPresent();
  }

  /**
   * Returns the current reports of {@code nodes}, or throws. An epoch that continued an outdated
   * record could let a former copy overwrite the log.
   */
  private List<CopyStatus> requireConfirmedEpoch(
      List<NodeEndpoint> nodes, Predicate<CopyStatus> acceptOtherAddress) {
    List<CopyStatus> found =
        nodes.stream()
            .flatMap(node -> reports.findRunningHost(node, acceptOtherAddress).stream())
            .toList();
    if (isRecordOutdated() || found.size() < nodes.size()) {
      // No node is told the epoch before it is verified, and a restored or empty disk lacks it.
      boolean awaitsVerification =
          !epochVerified && !isRecordOutdated() && nodes.stream().allMatch(reports::isLive);
      for (NodeEndpoint spare : record.getSparesList()) {
        if (awaitsVerification && !reports.isLive(spare)) {
          throw createRefusal(
              ("the copies cannot be given epoch %d, because spare %s has not reported its epoch."
                      + " Start it, with an empty data directory if its disk is lost")
                  .formatted(getEpoch(), spare.getId()));
        }
      }
      throw createRefusal(
          "nodes %s must be running at epoch %d"
              .formatted(nodes.stream().map(NodeEndpoint::getId).toList(), getEpoch()));
    }
    return found;
  }

  /** Returns the epoch of a restore, which must abandon every record that a node waits for. */
  public long computeRestoreEpoch() {
    return 1
        + reports.nodes().stream()
            .mapToLong(status -> status.report().getRequiredEpoch())
            .reduce(Math.max(getEpoch(), committedEpoch), Math::max);
  }

  /** Throws unless all nodes run, and no spare holds records that the copies lack. */
  public void requireRestorable() {
    // At another address, a node with a log may be a former host, and an empty one is a new host.
    List<CopyStatus> copies = requireConfirmedEpoch(listCopies(), report -> !hasLog(report));
    long sequence = copies.stream().mapToLong(CopyStatus::getLoggedSequence).min().orElseThrow();
    for (NodeEndpoint spare : record.getSparesList()) {
      long spareSequence = reports.findReport(spare).map(CopyStatus::getKnownSequence).orElse(0L);
      // A log that is no longer than the copies' may still have other records.
      if (spareSequence <= sequence
          && copies.stream()
              .anyMatch(copy ->
                  copy.getRequiredSequencesOrDefault(spare.getId(), Long.MAX_VALUE)
                      <= spareSequence)) {
        throw createRefusal(
            ("spare %s holds other committed records than the copies, up to sequence %d. Restore"
                    + " its log on both copies; to give those records up, start it with an empty"
                    + " data directory, or stop it and run replace-node")
                .formatted(spare.getId(), spareSequence));
      }
      if (spareSequence > sequence || !hasReportedLog(spare)) {
        throw createRefusal(
            ("the copies end at sequence %d, but spare %s %s. Start it, so that they fetch its"
                    + " records; to give those up, start it with an empty data directory, or stop it and run replace-node")
                .formatted(
                    sequence,
                    spare.getId(),
                    spareSequence > sequence
                        ? "holds sequence " + spareSequence
                        : "has not reported its log"));
      }
    }
  }

  private boolean isRecordOutdated() {
    return reports.nodes().stream().anyMatch(report -> report.epoch() > getEpoch());
  }

  /** A single coordinator forgets replacements when it loses its disk, but the site does not. */
  private Optional<Reassignment> planAdoption() {
    return reports.nodes().stream()
        .map(node -> node.report().getNewerAssignment())
        .filter(newer -> newer.getSite().equals(getNodes().site()) && newer.getEpoch() > getEpoch())
        .max(Comparator.comparingLong(SiteAssignment::getEpoch))
        .flatMap(newer ->
            createReassignment(
                createNextEpoch(getNodes().assignCopies(newer.getPrimary(), newer.getReplica()))
                    .setAssignment(newer),
                "adopted the assignment that the site reports"));
  }

  private Optional<Reassignment> planReplacementOfFailedCopy() {
    return createDetector()
        .findFailure()
        .flatMap(failure ->
            planFreeze(
                getNodes().assignCopies(failure.survivor(), failure.spare()),
                "automatically replacing " + failure.description()));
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
    NodeEndpoint survivor = target.primary();
    if (record.hasPending() && reports.isIntact(survivor)) {
      CopyStatus report = reports.findReport(survivor).orElseThrow();
      SitePosition committed = Positions.decode(report.getCommitted());
      SiteRecord.Builder next = createNextEpoch(target);
      // A replica may have served a record that its primary does not know to be committed.
      setMinRecord(
          next,
          latest.sequence() <= report.getLoggedSequence()
              ? SitePosition.max(committed, latest)
              : committed);
      return createReassignment(next, "assigned the replacement");
    }
    // The survivor has restarted or is corrupt, or a coordinator's disk lost the pending change.
    List<NodeEndpoint> awaited = record.hasPending() ? List.of(survivor) : listCopies();
    return awaited.stream().allMatch(node -> reports.hasCurrentReport(node, _ -> true))
        ? createReassignment(createNextEpoch(nodes), "cancelled the replacement")
        : Optional.empty();
  }

  private static void setMinRecord(SiteRecord.Builder next, SitePosition position) {
    next.getAssignmentBuilder()
        .setMinSequence(position.sequence())
        .setMinChainHash(position.chainHash());
  }

  /**
   * Copies that reach each other fetch what they lack from a spare. Otherwise that spare becomes
   * the primary. Its report may predate a wipe, so it displaces only an empty log.
   */
  private Optional<Reassignment> planRollback() {
    SiteAssignment assignment = record.getAssignment();
    if (!reports.hasCurrentReport(
            assignment.getPrimary(),
            report ->
                report.getHealth() == CopyHealth.PEER_UNREACHABLE
                    && report.getLoggedSequence() == 0)
        || !listCopies().stream()
            .allMatch(node -> reports.hasCurrentReport(node, CopyStatus::getIncomplete))) {
      return Optional.empty();
    }
    // No copy serves, so a report that a spare follows one is outdated, and may predate its wipe.
    return record.getSparesList().stream()
        .filter(node ->
            reports.hasCurrentReport(
                node, report -> !report.getIncomplete() && report.getFollowedNode().isEmpty()))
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
        .setAcceptedLossEpoch(current.getAcceptedLossEpoch());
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

  private List<NodeEndpoint> listCopies() {
    return List.of(record.getAssignment().getPrimary(), record.getAssignment().getReplica());
  }

  private Optional<NodeEndpoint> findLiveSpare() {
    return Stream.concat(
            createDetector().listUsableSpares().stream(), record.getSparesList().stream())
        .filter(reports::isLive)
        .findFirst();
  }

  private FailureDetector createDetector() {
    return new FailureDetector(getNodes(), reports);
  }
}
