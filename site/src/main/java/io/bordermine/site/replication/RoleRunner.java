package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.runtime.Cancellable;
import io.bordermine.site.epoch.EpochState.ActiveRole;
import io.bordermine.site.log.HistoryFile;
import io.bordermine.site.log.format.RecordId;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the primary, the replica or the follower that the node's active role asks for. */
final class RoleRunner {
  private final Copy copy;
  private final HistoryFile history;
  private final WriteQueue writes;
  private final Listener listener;
  private final Supplier<RecordId> knownRecord;
  private volatile ActiveRole activeRole = ActiveRole.NONE;
  private @Nullable PairRole pairRole;

  /** A follower, or a copy's feed for followers. */
  private Cancellable following = () -> {};

  /** The roles' view of the epochs, on the event loop. */
  interface Listener {
    /** Both copies have stored the generation of the epoch. It may be called repeatedly. */
    void onReconciled(long epochId);

    /** The log lacks a committed record, or may. */
    void onLogInvalid();

    boolean permitsFollower(SiteMember member);
  }

  /** One side of the replication between two processes. */
  interface PairRole extends Cancellable {
    /** Continues in a later epoch of the same two processes, without failing a write. */
    void startEpoch(SiteEpoch epoch);
  }

  /** {@code knownRecord} must be in a reconciled log, and is read by the disk queue. */
  RoleRunner(
      Copy copy,
      HistoryFile history,
      WriteQueue writes,
      Listener listener,
      Supplier<RecordId> knownRecord) {
    this.copy = copy;
    this.history = history;
    this.writes = writes;
    this.listener = listener;
    this.knownRecord = knownRecord;
  }

  /** Any thread may call it. */
  ActiveRole getActiveRole() {
    return activeRole;
  }

  /**
   * {@code stored} is this node's epoch. A pair's role changes only through {@link
   * ActiveRole#NONE}.
   */
  void applyActiveRole(ActiveRole next, SiteEpoch stored) {
    if (next.role() == activeRole.role() && next.epoch().getId() == activeRole.epoch().getId()) {
      return;
    }
    following.cancel();
    following = () -> {};
    if (pairRole != null && next.role() != activeRole.role()) {
      pairRole.cancel();
      pairRole = null;
    }
    activeRole = next;
    SiteEpoch epoch = next.epoch();
    if (next.role() == SiteRole.NO_ROLE) {
      copy.state().setStage(CopyHealth.STARTING, "the site is starting an epoch");
    } else if (next.role() == SiteRole.FOLLOWER) {
      following = new LogFollower(copy, history, epoch, stored, knownRecord);
    } else {
      following = new LogFeed(copy, epoch, listener);
      startPairRole(epoch);
    }
  }

  private void startPairRole(SiteEpoch epoch) {
    if (pairRole != null) {
      pairRole.startEpoch(epoch);
      return;
    }
    copy.spareRecords().setRequested(false);
    pairRole =
        activeRole.role() == SiteRole.PRIMARY
            ? new PrimaryRole(copy, writes, epoch, knownRecord, listener)
            : new ReplicaRole(copy, history, epoch, knownRecord, listener);
  }
}
