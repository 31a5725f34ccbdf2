package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.log.StateFile;
import io.bordermine.site.replication.CopyState.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Recovers the log, persists assignments, and runs the role that the current one gives this node.
 */
final class RoleController {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Assigns no role, and precedes every real assignment. */
  private static final SiteAssignment UNKNOWN = SiteAssignment.newBuilder().setEpoch(-1).build();

  private final Copy copy;
  private final SiteSettings settings;
  private final WriteQueue writes;
  private final StateFile file;
  private volatile SiteAssignment stored = UNKNOWN;

  /** The assignment with the highest epoch that a coordinator has sent to this process. */
  private SiteAssignment announced = UNKNOWN;

  private long coordinatorEpoch = Long.MAX_VALUE;
  private long inquiryId;
  private Cancellable role = () -> {};
  private Phase phase = Phase.UPDATING_DISK;

  private enum Phase {
    UPDATING_DISK,
    AWAITING_COORDINATOR,
    RUNNING,
    CLOSED
  }

  RoleController(Copy copy, WriteQueue writes) {
    this.copy = copy;
    this.writes = writes;
    settings = copy.settings();
    file = new StateFile(copy.runtime().disk(), "assignment");
  }

  void startRecovery() {
    updateDisk(
        "recover the log",
        () -> {
          copy.store().recoverIndex();
          byte[] content = file.readContent();
          if (content == null) {
            return file.exists() ? UNKNOWN : settings.initialAssignment();
          }
          return SiteAssignment.parseFrom(content);
        });
  }

  SiteAssignment getAssignment() {
    return stored;
  }

  void announceAssignment(SiteAssignment assignment) {
    coordinatorEpoch = assignment.getEpoch();
    if (inquiryId != assignment.getInquiryId()) {
      inquiryId = assignment.getInquiryId();
      copy.state().notifyListeners();
    }
    if (inquiryId == 0 && supersedesAssignment(assignment, announced)) {
      announced = assignment;
      if (phase == Phase.AWAITING_COORDINATOR
          || (phase == Phase.RUNNING && supersedesAssignment(assignment, stored))) {
        selectRole();
      }
    }
  }

  void describeAssignment(CopyStatus.Builder status) {
    status.setIncomplete(stored.getMinSequence() > 0 && !containsMinRecord(stored));
    if (stored.getEpoch() > coordinatorEpoch) {
      status.setNewerAssignment(stored);
    }
    if (inquiryId != 0 && phase != Phase.UPDATING_DISK) {
      status.setInquiryId(inquiryId).setEpochConfirmed(announced.getEpoch() >= 0);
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
    stopRole();
  }

  private void selectRole() {
    stopRole();
    if (supersedesAssignment(announced, stored)) {
      persistAssignment(announced);
    } else if (announced.getEpoch() < 0) {
      // An old disk could otherwise pair with a node that has since been replaced.
      phase = Phase.AWAITING_COORDINATOR;
      copy.state().setProblem(Source.REPLICATION, "waiting for a coordinator to confirm the epoch");
    } else {
      phase = Phase.RUNNING;
      startRole();
    }
  }

  private void startRole() {

    // At epoch 0, the stored assignment comes from this node's own configuration.
    SiteAssignment confirmed = announced.getEpoch() == stored.getEpoch() ? announced : stored;
    Optional<NodeEndpoint> moved = findMovedEndpoint(confirmed);
    if (moved.isPresent()) {
      String problem =
          "the membership has node %s at %s:%d; replace-node moves it here"
              .formatted(moved.get().getId(), moved.get().getHost(), moved.get().getNodePort());
      copy.state().setProblem(Source.REPLICATION, problem);
    } else if (stored.getFrozen()) {
      copy.state().setProblem(Source.REPLICATION, "a copy is being replaced");
    } else if (settings.isLocal(stored.getReplica())) {
      role = new ReplicaRole(copy, stored);
    } else if (!settings.isLocal(stored.getPrimary())) {
      copy.state().setProblem(Source.REPLICATION, "spare");
      role = SpareRepair.startOnSpare(copy, stored.getPrimary());
    } else {
      role = new PrimaryRole(copy, writes, stored);
    }
  }

  /** Returns the copy that has this node's id and another address. */
  private Optional<NodeEndpoint> findMovedEndpoint(SiteAssignment assignment) {
    return Stream.of(assignment.getPrimary(), assignment.getReplica())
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
          if (joinsAsReplica) {
            prepareNewReplica(next);
          } else if (next.getFrozen() && keepsCopy) {
            copy.store().verifyPayloads();
          }
          file.writeContent(next.toByteArray());
          return next;
        });
  }

  /**
   * Keeps a log that is still complete, because it is the only other copy if the last replica never
   * caught up. Either way the generation becomes 0, so that the primary's records win.
   */
  private void prepareNewReplica(SiteAssignment next) throws IOException {
    if (next.getMinSequence() > 0
        && containsMinRecord(next)
        && copy.getIndex().getCommitted().sequence() <= next.getMaxSequence()) {
      copy.store().startGeneration(0);
    } else {
      copy.store().deleteRecords();
    }
  }

  private boolean containsMinRecord(SiteAssignment assignment) {
    return copy.getIndex()
        .containsRecord(new RecordId(assignment.getMinSequence(), assignment.getMinChainHash()));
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
              copy.state().setProblem(Source.REPLICATION, "cannot " + description + ": " + error);
              copy.runtime().loop().schedule(RETRY_INTERVAL, () -> updateDisk(description, task));
            });
  }
}
