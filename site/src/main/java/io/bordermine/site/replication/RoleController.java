package io.bordermine.site.replication;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.wire.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Recovers the log, persists assignments, and runs the role that the current one gives this node.
 */
final class RoleController {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FIRST_LEADERSHIP_REPORT_DURATION = Duration.ofHours(1);

  private final Copy copy;
  private final SiteSettings settings;
  private final WriteQueue writes;
  private final AssignmentFile file;
  private final NodeSurvey survey;
  private final ProcessIds processIds;
  private final Optional<CommitWitness> witness;
  private Cancellable surveyListener = () -> {};
  private volatile SiteAssignment stored = AssignmentFile.UNKNOWN;

  /** The assignment with the highest epoch that has been confirmed to this process. */
  private volatile SiteAssignment announced = AssignmentFile.UNKNOWN;

  /** The highest published position that came with the epoch of {@link #announced}. */
  private volatile RecordId publishedRecord = RecordId.ORIGIN;

  /** The nodes that came with the epoch of {@link #announced}; empty if they are unknown. */
  private volatile List<NodeEndpoint> memberNodes = List.of();

  private long coordinatorEpoch = Long.MAX_VALUE;
  private long inquiryId;
  private volatile boolean startedEmpty;
  private volatile boolean logRecovered;
  private long firstLeadershipId;
  private Cancellable role = () -> {};
  private Phase phase = Phase.UPDATING_DISK;

  private enum Phase {
    UPDATING_DISK,
    AWAITING_CONFIRMATION,
    RUNNING,
    CLOSED
  }

  RoleController(Copy copy, WriteQueue writes) {
    this.copy = copy;
    this.writes = writes;
    settings = copy.settings();
    processIds = new ProcessIds(copy.runtime().loop());
    file = new AssignmentFile(copy.runtime().disk());
    witness =
        Optional.ofNullable(settings.sharedMemory()).map(memory -> new CommitWitness(copy, memory));
    survey = new NodeSurvey(copy.runtime().network(), copy.runtime().loop(), settings.getSite());
  }

  void startRecovery() {
    witness.ifPresent(present -> copy.state().addListener(present::recordCommit));
    surveyListener = survey.answerRequests(this::createReport);
    updateDisk(
        "recover the log",
        () -> {
          copy.coordinatorRecord().recoverRecord();
          copy.store().recoverIndex();
          if (copy.store().hasNeverReconciled()) {
            // This disk has never accepted a write, so its records were copied or restored.
            copy.getIndex().advanceCommitted(RecordId.of(copy.getIndex().getTail()));
          }
          startedEmpty = !hasHistory();
          if (witness.isPresent()) {
            witness.get().requireLastRecord();
          }
          logRecovered = true;
          return file.readAssignment(settings.initialAssignment());
        });
  }

  /** Returns the latest assignment, even if the disk has not stored it. Any thread may call it. */
  SiteAssignment getAssignment() {
    return announced.getEpoch() > Math.max(0, stored.getEpoch()) ? announced : stored;
  }

  /** Handles a coordinator's message, which may be a delayed one from a former leader. */
  void announceAssignment(SiteAssignment message) {
    coordinatorEpoch = message.getEpoch();
    copy.coordinatorRecord().applyLeaderMessage(message);
    if (inquiryId != message.getInquiryId()) {
      inquiryId = message.getInquiryId();
      copy.state().notifyListeners();
    }
    if (inquiryId == 0) {
      if (announced.getEpoch() < 0) {
        firstLeadershipId = message.getLeadershipId();
        copy.runtime()
            .loop()
            .schedule(FIRST_LEADERSHIP_REPORT_DURATION, () -> firstLeadershipId = 0);
      }
      adoptAssignment(message);
    }
  }

  private void adoptAssignment(SiteAssignment message) {
    // A restore starts an epoch and discards the published position of the earlier ones.
    RecordId published = RecordId.of(Positions.decode(message.getPublished()));
    if (message.getEpoch() > announced.getEpoch()
        || (message.getEpoch() == announced.getEpoch()
            && published.sequence() > publishedRecord.sequence())) {
      publishedRecord = published;
    }
    SiteAssignment assignment =
        message.toBuilder()
            .clearPublished()
            .clearLeadershipId()
            .clearRememberLeadership()
            .clearCoordinatorMachineId()
            .clearFormerDisksFenced()
            .clearMemberNodes()
            .clearLastChange()
            .clearCheckedChanges()
            .build();
    boolean wasMoved = isMoved();
    if (message.getEpoch() >= announced.getEpoch()) {
      memberNodes = message.getMemberNodesList();
      copy.state()
          .setProblem(
              CopyState.Source.MEMBERSHIP,
              isMember()
                  ? ""
                  : "the membership does not have this node; add-site adds it as a spare");
    }
    if (supersedesAssignment(assignment, announced)) {
      announced = assignment;
      if (settings.isSpareIn(getAssignment())) {
        copy.state().setReconciled(false);
      }
      if (phase == Phase.AWAITING_CONFIRMATION
          || (phase == Phase.RUNNING && supersedesAssignment(assignment, stored))) {
        selectRole();
      }
    } else if (phase == Phase.RUNNING && wasMoved != isMoved()) {
      selectRole();
    }
  }

  /** Returns whether this node has no copy, and may take one over. Any thread may call it. */
  boolean isSpare() {
    // An empty or old disk may not know that this node has been given a copy.
    return announced.getEpoch() >= 0
        && settings.isSpareIn(getAssignment())
        && isMember()
        && !isMoved();
  }

  private boolean isMember() {
    List<NodeEndpoint> nodes = memberNodes;
    return nodes.isEmpty()
        || nodes.stream().anyMatch(node -> node.getId().equals(settings.node().getId()));
  }

  private boolean isMoved() {
    return findMovedEndpoint(getConfirmedAssignment()).isPresent();
  }

  private RecordId getPublishedRecord() {
    return announced.getEpoch() == stored.getEpoch() ? publishedRecord : RecordId.ORIGIN;
  }

  /** At epoch 0, the stored assignment comes from this node's own configuration. */
  private SiteAssignment getConfirmedAssignment() {
    return announced.getEpoch() >= stored.getEpoch() ? announced : stored;
  }

  /** Returns no state while the stored epoch is unknown, because the node cannot deny any. */
  private Optional<NodeReport> createReport() {
    if (stored.getEpoch() < 0) {
      return Optional.of(NodeReport.newBuilder().setRecoveringNode(settings.node().getId()).build())
          .filter(_ -> copy.state().getHealth() != CopyHealth.DISK_FAILED);
    }
    if (isMoved()) {
      // The other nodes would take the report for that of the node's current host.
      return Optional.empty();
    }
    RecordId committed = copy.getIndex().getCommitted();
    return Optional.of(
        NodeReport.newBuilder()
            .setNode(settings.node().getId())
            .setAssignment(getConfirmedAssignment().toBuilder().addAllMemberNodes(memberNodes))
            .setServing(phase == Phase.RUNNING && copy.isServing())
            .setHealth(copy.state().getHealth())
            .setCommittedSequence(committed.sequence())
            .setCommittedHash(committed.chainHash())
            .setHistoryEpoch(copy.getHistoryEpoch())
            .build());
  }

  private boolean hasHistory() {
    return copy.store().getGeneration() > 0 || copy.getIndex().getTail().sequence() > 0;
  }

  void describeAssignment(CopyStatus.Builder status) {
    status.setAddress(NodeAddresses.formatAddress(settings.node()));
    status.setIncomplete(!copy.getIndex().containsRecord(Reconciler.getMinRecord(stored)));
    status.setFirstLeadershipId(startedEmpty ? firstLeadershipId : 0);
    status.setSpareCount(Math.max(0, memberNodes.size() - 2));
    copy.coordinatorRecord().describeRecord(status);
    processIds.describeProcesses(status);
    if (!status.hasCommitted()
        && phase != Phase.UPDATING_DISK
        && hasHistory()
        && copy.getIndex().isComplete()) {
      status.setStoredSequence(copy.getIndex().getCommitted().sequence());
    }
    if (!status.hasCommitted() && logRecovered) {
      status.setKnownSequence(copy.getIndex().getCommitted().sequence());
      status.setRequiredEpoch(copy.spareRecords().getMaxHistoryEpoch());
      status.putAllRequiredSequences(copy.spareRecords().getRequiredSequences(stored));
    }
    if (stored.getEpoch() > coordinatorEpoch) {
      status.setNewerAssignment(stored);
    }
    if (inquiryId != 0 && phase != Phase.UPDATING_DISK) {
      status.setInquiryId(inquiryId).setEpochConfirmed(announced.getEpoch() >= 0);
      if (memberNodes.size() > 2) {
        memberNodes.forEach(node -> status.addMemberNodeIds(node.getId()));
      }
    }
  }

  /**
   * A single coordinator with an old disk may assign an epoch twice. The later assignment holds.
   */
  private static boolean supersedesAssignment(SiteAssignment next, SiteAssignment current) {
    return next.getEpoch() > current.getEpoch()
        || (next.getEpoch() > 0 && next.getEpoch() == current.getEpoch() && !next.equals(current));
  }

  /** Ends replication until the next epoch. */
  void stopRole() {
    Cancellable stopped = role;
    role = () -> {};
    stopped.cancel();
  }

  void close() {
    phase = Phase.CLOSED;
    surveyListener.cancel();
    stopRole();
  }

  private void selectRole() {
    stopRole();
    if (supersedesAssignment(announced, stored) || contradictsConfiguredRoles()) {
      persistAssignment(announced);
    } else if (announced.getEpoch() < 0) {
      // An old disk could otherwise pair with a node that has since been replaced.
      phase = Phase.AWAITING_CONFIRMATION;
      role = new EpochConfirmation(copy, survey, stored, this::adoptAssignment);
    } else {
      phase = Phase.RUNNING;
      startRole();
    }
  }

  /** A changed {@code cluster.json} must not give a copy to another node without a new epoch. */
  private boolean contradictsConfiguredRoles() {
    return announced.getEpoch() == 0
        && stored.getEpoch() == 0
        && !(announced.getPrimary().getId().equals(stored.getPrimary().getId())
            && announced.getReplica().getId().equals(stored.getReplica().getId()));
  }

  private void startRole() {
    Optional<NodeEndpoint> moved = findMovedEndpoint(getConfirmedAssignment());
    if (moved.isPresent()) {
      String problem =
          "the membership has node %s at %s:%d; replace-node moves it here"
              .formatted(moved.get().getId(), moved.get().getHost(), moved.get().getNodePort());
      copy.state().setStage(CopyHealth.STOPPED, problem);
    } else if (settings.isSpareIn(stored)) {
      role = new LogFollower(copy, stored, this::getPublishedRecord);
    } else {
      copy.spareRecords().setRequested(false);
      List<Cancellable> parts =
          List.of(new LogFeed(copy, stored, this::restartReconciliation), startReplication());
      role = () -> parts.forEach(Cancellable::cancel);
    }
  }

  private void restartReconciliation() {
    if (phase == Phase.RUNNING && copy.isServing()) {
      copy.state().setReconciled(false);
      selectRole();
    }
  }

  private Cancellable startReplication() {
    if (stored.getFrozen()) {
      copy.state().setStage(CopyHealth.FROZEN, "a copy is being replaced");
      return () -> {};
    }
    if (settings.isLocal(stored.getReplica())) {
      return new ReplicaRole(copy, processIds, stored);
    }
    var spares = new SpareSurvey(copy, survey, stored);
    var primary =
        new PrimaryRole(
            copy, processIds, writes, stored, this::getPublishedRecord, spares::isComplete);
    return () -> List.of(spares, primary).forEach(Cancellable::cancel);
  }

  /** Returns the copy or spare that has this node's id and another address. */
  private Optional<NodeEndpoint> findMovedEndpoint(SiteAssignment assignment) {
    return (settings.isSpareIn(assignment)
            ? memberNodes.stream()
            : Stream.of(assignment.getPrimary(), assignment.getReplica()))
        .filter(node -> node.getId().equals(settings.node().getId()) && !settings.isLocal(node))
        .findAny();
  }

  private void persistAssignment(SiteAssignment next) {
    String node = settings.node().getId();
    boolean isReplica = next.getReplica().getId().equals(node);
    boolean joinsAsReplica = isReplica && !stored.getReplica().getId().equals(node);
    boolean keepsCopy = next.getPrimary().getId().equals(node) || (isReplica && !joinsAsReplica);
    if (!keepsCopy
        || findMovedEndpoint(next).isPresent()
        || next.getEpoch() != stored.getEpoch() + 1) {
      copy.state().setReconciled(false);
    }
    updateDisk(
        "persist epoch " + next.getEpoch(),
        () -> {
          if (next.getFrozen() && keepsCopy) {
            copy.store().verifyPayloads();
          }
          file.writeAssignment(next);
          return next;
        });
  }

  private void updateDisk(String description, DiskQueue.Task<SiteAssignment> task) {
    if (phase == Phase.CLOSED) {
      return;
    }
    phase = Phase.UPDATING_DISK;
    copy.queue()
        .submitTask(
            task,
            assignment -> {
              if (phase != Phase.CLOSED) {
                stored = assignment;
                copy.state().startEpoch(Math.max(0, assignment.getEpoch()));
                selectRole();
              }
            },
            error -> {
              copy.state().setStage(CopyHealth.DISK_FAILED, "cannot " + description + ": " + error);
              copy.runtime().loop().schedule(RETRY_INTERVAL, () -> updateDisk(description, task));
            });
  }
}
