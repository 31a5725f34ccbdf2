package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.FirstSettings;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CoordinatorRecord;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.files.StateFile;
import java.time.Duration;

/**
 * What this node stores for the coordinators: their last change, with the settings, and their last
 * leadership. The copies merge each other's record before they reconcile, so it survives whatever a
 * write survives. See journal/decisions/replicated-marks.md. Confined to the event loop unless a
 * method says otherwise.
 */
final class CoordinatorRecordStore {
  /** Covers several announcements, and the election of another leader. */
  private static final Duration CONFIRMATION_LIFETIME = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final String site;
  private final DiskQueue queue;
  private final StateFile backupMarkFile;
  private final StateFile followedMarkFile;
  private final CopyState state;
  private final ChangeMarkFile mark;
  private final LeadershipRecord leadership;
  private volatile SharedSettings initialSettings;

  /** The settings of the leader's last mark, for a node that has stored none, such as a spare. */
  private volatile SharedSettings assignedSettings = SharedSettings.getDefaultInstance();

  private SharedSettings announcedSettings = SharedSettings.getDefaultInstance();
  private long announcementUptimeMillis;
  private long confirmationUptimeMillis;
  private ChangeMark followedMark = ChangeMark.getDefaultInstance();

  private volatile boolean hasBackupSettings;

  /** Whether the log had records before this node had any settings but the configured ones. */
  private volatile boolean predatesSettings;

  private CoordinatorRecord peerRecord = CoordinatorRecord.getDefaultInstance();

  CoordinatorRecordStore(
      NodeRuntime runtime, SiteSettings settings, DiskQueue queue, CopyState state) {
    Disk disk = runtime.disk();
    loop = runtime.loop();
    confirmationUptimeMillis = loop.getUptimeMillis();
    site = settings.getSite();
    this.state = state;
    initialSettings = settings.initialSettings();
    backupMarkFile = new StateFile(disk, LogBackup.BACKUP_MARK_FILE);
    followedMarkFile = new StateFile(disk, LogBackup.FOLLOWED_MARK_FILE);
    this.queue = queue;
    mark = new ChangeMarkFile(disk, settings.sharedMemory(), queue, state::notifyListeners);
    leadership = new LeadershipRecord(disk, settings.sharedMemory(), queue, state::notifyListeners);
  }

  /** Runs in the disk queue, before the log's recovery. */
  void recoverRecord() {
    // Empty coordinators take their first settings from the sites, and a bundle may be years old.
    ChangeMark backupMark = ChangeMarkFile.readMark(backupMarkFile);
    hasBackupSettings = backupMark.hasSettings();
    if (hasBackupSettings) {
      initialSettings = backupMark.getSettings().toBuilder().clearVersion().build();
    }
    mark.recoverMark();
    leadership.recoverLeadership();
  }

  /**
   * Runs in the disk queue, after the recovery of a log with records.
   *
   * @param served whether this node has served them, and not only copied or restored them
   */
  void recordRecoveredLog(boolean served) {
    predatesSettings = (served || hasBackupSettings) && !mark.getMark().hasSettings();
  }

  /** Returns the coordinators' last known settings, or the configured ones. Thread-safe. */
  SharedSettings getSettings() {
    ChangeMark stored = mark.getMark();
    SharedSettings assigned = assignedSettings;
    if (stored.hasSettings()) {
      return stored.getSettings();
    }
    return assigned.getVersion() > 0 && !omitsConfiguration(assigned) ? assigned : initialSettings;
  }

  /** The leader adds the configuration that {@link #describeRecord} reports. */
  private boolean omitsConfiguration(SharedSettings settings) {
    return predatesSettings
        && !mark.getMark().hasSettings()
        && !FirstSettings.includeConfiguration(settings, initialSettings).equals(settings);
  }

  void recordAnnouncement(ActivePlans announcement) {
    boolean wasConfirmed = areSettingsConfirmed();
    // A leader of version 5 states no settings, and confirms the stored ones.
    announcedSettings = announcement.hasSettings() ? announcement.getSettings() : getSettings();
    announcementUptimeMillis = loop.getUptimeMillis();
    if (areSettingsConfirmed()) {
      confirmationUptimeMillis = announcementUptimeMillis;
      if (!wasConfirmed) {
        state.notifyListeners();
      }
    }
  }

  /** Returns whether the process has just started, or its settings are changing. */
  boolean isConfirmationPending() {
    return !areSettingsConfirmed()
        && loop.getUptimeMillis() - confirmationUptimeMillis < CONFIRMATION_LIFETIME.toMillis();
  }

  boolean areSettingsConfirmed() {
    return announcedSettings.getVersion() > 0
        && announcedSettings.equals(getSettings())
        && loop.getUptimeMillis() - announcementUptimeMillis < CONFIRMATION_LIFETIME.toMillis();
  }

  /** Thread-safe. */
  void requireMembership() {
    if (mark.getMark().getSiteRetired()) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "site %s is retired, so no answer would count the write; it takes writes again after `cluster add-site %1$s`"
              .formatted(site));
    }
  }

  /** Thread-safe. */
  int getFinalizedVersion() {
    return Math.max(assignedSettings.getClusterVersion(), getSettings().getClusterVersion());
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
    if (!omitsConfiguration(record.getLastChange().getSettings())) {
      mark.mergePeerMark(record.getLastChange());
    }
    leadership.mergePeerEcho(record.getLeadership());
    if (!record.equals(peerRecord)) {
      peerRecord = record;
      state.notifyListeners();
    }
  }

  /** Returns the durable mark. Thread-safe. */
  ChangeMark getMark() {
    return mark.getMark();
  }

  /** Keeps the mark of the copy that a spare follows, for a backup. It is no echo. */
  void storeFollowedMark(ChangeMark copyMark) {
    if (copyMark.hasSettings() && !copyMark.equals(followedMark)) {
      followedMark = copyMark;
      queue.submitAction(
          () -> followedMarkFile.writeContent(copyMark.toByteArray()),
          () -> {},
          _ -> followedMark = ChangeMark.getDefaultInstance());
    }
  }

  /** After a failed write, the leader sees the former echo and repeats {@code message}. */
  void applyLeaderMessage(SiteAssignment message) {
    assignedSettings = message.getLastChange().getSettings();
    if (message.getRememberLeadership()) {
      leadership.storeLeadership(message);
    }
    // An old disk lacks the site's last mark, which the leader would then replace unchecked.
    if (state.getPublished().committed() != null && !omitsConfiguration(assignedSettings)) {
      mark.storeLeaderMark(message);
    }
  }

  void describeRecord(CopyStatus.Builder status) {
    ChangeMark stored = mark.getMark();
    if (stored.getNumber() > 0) {
      status.setLastChange(stored);
    }
    if (!stored.hasSettings()) {
      status.setInitialSettings(initialSettings).setInitialSettingsInUse(predatesSettings);
    }
    leadership.describeLeadership(status);
    status.setPeerHasRecord(peerRecord.equals(getRecord()));
  }
}
