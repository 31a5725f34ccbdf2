package io.bordermine.site.replication;

import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CoordinatorRecord;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.files.StateFile;

/**
 * What this node stores for the coordinators: their last change, with the settings, and their last
 * leadership. The copies merge each other's record before they reconcile, so it survives whatever a
 * write survives. See journal/decisions/replicated-marks.md. Confined to the event loop unless a
 * method says otherwise.
 */
final class CoordinatorRecordStore {
  private final StateFile backupMarkFile;
  private final CopyState state;
  private final ChangeMarkFile mark;
  private final LeadershipRecord leadership;
  private volatile SharedSettings initialSettings;

  /** The leader's cluster version, for a spare, which stores no mark. */
  private volatile int announcedVersion;

  private CoordinatorRecord peerRecord = CoordinatorRecord.getDefaultInstance();

  CoordinatorRecordStore(Disk disk, SiteSettings settings, DiskQueue queue, CopyState state) {
    this.state = state;
    initialSettings = settings.initialSettings();
    backupMarkFile = new StateFile(disk, LogBackup.BACKUP_MARK_FILE);
    mark = new ChangeMarkFile(disk, settings.sharedMemory(), queue, state::notifyListeners);
    leadership = new LeadershipRecord(disk, settings.sharedMemory(), queue, state::notifyListeners);
  }

  /** Runs in the disk queue, before the log's recovery. */
  void recoverRecord() {
    // Empty coordinators take their first settings from the sites, and a bundle may be years old.
    ChangeMark backupMark = ChangeMarkFile.readMark(backupMarkFile);
    if (backupMark.hasSettings()) {
      initialSettings = backupMark.getSettings().toBuilder().clearVersion().build();
    }
    mark.recoverMark();
    leadership.recoverLeadership();
  }

  /** Returns the coordinators' last known settings, or the configured ones. Thread-safe. */
  SharedSettings getSettings() {
    ChangeMark stored = mark.getMark();
    return stored.hasSettings() ? stored.getSettings() : initialSettings;
  }

  /** Thread-safe. */
  int getFinalizedVersion() {
    return Math.max(announcedVersion, getSettings().getClusterVersion());
  }

  /** Returns the durable record, for the other copy. */
  CoordinatorRecord getRecord() {
    return CoordinatorRecord.newBuilder()
        .setLastChange(mark.getMark())
        .setLeadership(leadership.getEcho())
        .build();
  }

  /** Must precede the disk task of the message that carried {@code record}. */
  void mergePeerRecord(CoordinatorRecord record) {
    mark.mergePeerMark(record.getLastChange());
    leadership.mergePeerEcho(record.getLeadership());
    if (!record.equals(peerRecord)) {
      peerRecord = record;
      state.notifyListeners();
    }
  }

  /** After a failed write, the leader sees the former echo and repeats {@code message}. */
  void applyLeaderMessage(SiteAssignment message) {
    announcedVersion = message.getLastChange().getSettings().getClusterVersion();
    if (message.getRememberLeadership()) {
      leadership.storeLeadership(message);
    }
    // An old disk lacks the site's last mark, which the leader would then replace unchecked.
    if (state.getPublished().committed() != null) {
      mark.storeLeaderMark(message);
    }
  }

  void describeRecord(CopyStatus.Builder status) {
    ChangeMark stored = mark.getMark();
    if (stored.getNumber() > 0) {
      status.setLastChange(stored);
    }
    if (!stored.hasSettings()) {
      status.setInitialSettings(initialSettings);
    }
    leadership.describeLeadership(status);
    status.setPeerHasRecord(peerRecord.equals(getRecord()));
  }
}
