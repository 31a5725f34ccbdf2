package io.bordermine.site.replication;

import io.bordermine.runtime.Cancellable;
import io.bordermine.site.Assignment;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.replication.CopyState.Source;
import java.time.Duration;

/**
 * Recovers the log, persists assignments, and runs the role that the current one gives this node.
 */
final class RoleController {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Copy copy;
  private final SiteSettings settings;
  private final WriteQueue writes;
  private final AssignmentFile file;
  private volatile Assignment stored = AssignmentFile.UNKNOWN;

  /** The assignment with the highest epoch that a coordinator has sent to this process. */
  private Assignment announced = AssignmentFile.UNKNOWN;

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
    file = new AssignmentFile(copy.runtime().disk());
  }

  void startRecovery() {
    updateDisk(
        "recover the log",
        () -> {
          copy.store().recoverIndex();
          return file.readAssignment(settings.getInitialAssignment());
        });
  }

  Assignment getAssignment() {
    return stored;
  }

  void announceAssignment(Assignment assignment) {
    if (assignment.epoch() > announced.epoch()) {
      announced = assignment;
      if (phase == Phase.AWAITING_COORDINATOR
          || (phase == Phase.RUNNING && assignment.epoch() > stored.epoch())) {
        selectRole();
      }
    }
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
    if (announced.epoch() > stored.epoch()) {
      persistAssignment(announced);
    } else if (announced.epoch() < 0 && (settings.hasSpare() || stored.epoch() < 0)) {
      // An old disk could otherwise pair with a node that has since been replaced.
      phase = Phase.AWAITING_COORDINATOR;
      copy.state().setProblem(Source.REPLICATION, "waiting for a coordinator to confirm the epoch");
    } else {
      phase = Phase.RUNNING;
      startRole();
    }
  }

  private void startRole() {
    SiteSettings.Node replica = settings.findNode(stored.replicaNode());
    if (stored.replicaNode().equals(settings.node())) {
      role = new ReplicaRole(copy, stored);
    } else if (!stored.primaryNode().equals(settings.node())) {
      copy.state().setProblem(Source.REPLICATION, "spare");
    } else if (replica == null) {
      copy.state()
          .setProblem(
              Source.REPLICATION,
              "replica " + stored.replicaNode() + " is not in the configuration");
    } else {
      role = new PrimaryRole(copy, writes, stored.epoch(), replica);
    }
  }

  private void persistAssignment(Assignment next) {
    String node = settings.node();
    boolean isReplica = next.replicaNode().equals(node);
    // A former primary may hold records that never committed, and a replica's log would win.
    boolean joinsAsReplica = isReplica && settings.hasSpare() && !stored.replicaNode().equals(node);
    boolean keepsCopy = next.primaryNode().equals(node) || (isReplica && !joinsAsReplica);
    if (!keepsCopy || next.epoch() != stored.epoch() + 1) {
      copy.state().setReconciled(false);
    }
    updateDisk(
        "persist epoch " + next.epoch(),
        () -> {
          if (joinsAsReplica) {
            copy.store().deleteRecords();
          }
          file.writeAssignment(next);
          return next;
        });
  }

  private void updateDisk(String description, DiskQueue.Task<Assignment> task) {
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
                copy.state().startEpoch(Math.max(0, assignment.epoch()));
                selectRole();
              }
            },
            error -> {
              copy.state().setProblem(Source.REPLICATION, "cannot " + description + ": " + error);
              copy.runtime().loop().schedule(RETRY_INTERVAL, () -> updateDisk(description, task));
            });
  }
}
