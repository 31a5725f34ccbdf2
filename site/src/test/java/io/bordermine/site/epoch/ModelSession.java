package io.bordermine.site.epoch;

import static io.bordermine.site.epoch.ModelSite.isPrefix;

import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.site.epoch.ModelMachine.Disk;
import java.util.List;
import java.util.stream.Stream;

/** One connection of a pair. It reconciles and writes in the steps of the real roles. */
final class ModelSession {
  private static final int TIMEOUT_TICKS = 10;

  private final ModelSite site;
  private final ModelProcess primary;
  private final ModelProcess replica;
  private boolean opened;
  private long reconciledEpochId;

  /** The ticks since the running exchange began, or -1. */
  private int waitedTicks = -1;

  ModelSession(ModelSite site, ModelProcess primary, ModelProcess replica) {
    this.site = site;
    this.primary = primary;
    this.replica = replica;
  }

  boolean hasTimedOut() {
    return waitedTicks >= 0 && ++waitedTicks > TIMEOUT_TICKS;
  }

  void startExchange() {
    if (waitedTicks >= 0) {
      return;
    }
    waitedTicks = 0;
    SiteEpoch epoch = primary.activeRole.epoch();
    if (!opened) {
      site.send(primary, replica, () -> acceptConnection(epoch));
    } else if (reconciledEpochId != epoch.getId()) {
      storeGeneration(epoch);
    } else {
      primary.runOnDisk(this::appendRecord);
    }
  }

  private void appendRecord() {
    List<Integer> log =
        Stream.concat(primary.machine.disk.log().stream(), Stream.of(site.createId())).toList();
    primary.machine.writeLog(log, 0);
    if (primary.session == this) {
      copyLog(
          log,
          () -> {
            site.acknowledgeLog(log);
            waitedTicks = -1;
          });
    }
  }

  private void acceptConnection(SiteEpoch epoch) {
    if (replica.activeRole.role() == SiteRole.REPLICA
        && replica.activeRole.epoch().getId() == epoch.getId()) {
      replica.session = this;
      replica.runOnDisk(() -> {
        Disk disk = replica.machine.disk;
        sendReply(() -> mergeLogs(disk));
      });
    }
  }

  private void mergeLogs(Disk other) {
    opened = true;
    Disk own = primary.machine.disk;
    boolean keepsLog =
        isPrefix(other.log(), own.log())
            || (other.generation() < own.generation()
                && isPrefix(other.getCommittedLog(), own.log())
                && !isPrefix(own.log(), other.log()));
    if (!keepsLog) {
      if (!isPrefix(own.getCommittedLog(), other.log())) {
        throw new ModelSite.Violation("two committed histories: " + own.log() + ", " + other.log());
      }
      primary.machine.writeLog(other.log(), primary.commitsFenced ? 0 : other.log().size());
    }
    copyLog(primary.machine.disk.log(), () -> storeGeneration(primary.activeRole.epoch()));
  }

  private void copyLog(List<Integer> log, Runnable onCommitted) {
    sendRequest(() -> {
      replica.machine.writeLog(log, replica.commitsFenced ? 0 : log.size());
      sendReply(() -> {
        primary.machine.writeLog(log, log.size());
        onCommitted.run();
      });
    });
  }

  private void storeGeneration(SiteEpoch epoch) {
    long minGeneration =
        Math.max(Epochs.getMinGeneration(epoch), primary.machine.disk.generation());
    sendRequest(() -> {
      long generation = Math.max(minGeneration, replica.machine.disk.generation()) + 1;
      replica.machine.writeGeneration(generation);
      sendReply(() -> {
        primary.machine.writeGeneration(generation);
        if (primary.session != this) {
          return;
        }
        reconciledEpochId = epoch.getId();
        recordRecovery(epoch);
        primary.epochs.onReconciled(epoch.getId(), generation);
        sendRequest(() -> {
          if (replica.session == this) {
            replica.epochs.onReconciled(epoch.getId(), generation);
          }
          sendReply(() -> waitedTicks = -1);
        });
      });
    });
  }

  private void recordRecovery(SiteEpoch epoch) {
    for (ModelProcess copy : List.of(primary, replica)) {
      copy.machine.hasBeenInPair = true;
      if (copy.machine.process == copy) {
        site.damaged.remove(copy.machine);
      }
    }
    site.damaged.removeIf(
        machine -> machine.destroyed && !epoch.getMembersList().contains(machine.member));
  }

  private void sendRequest(Runnable step) {
    sendStep(primary, replica, step);
  }

  private void sendReply(Runnable step) {
    sendStep(replica, primary, step);
  }

  /** A step that has blocked still writes after its session has ended, but sends nothing. */
  private void sendStep(ModelProcess source, ModelProcess target, Runnable step) {
    if (source.session != this) {
      return;
    }
    site.send(
        source,
        target,
        () -> {
          if (target.session == this) {
            target.runOnDisk(step);
          }
        });
  }
}
