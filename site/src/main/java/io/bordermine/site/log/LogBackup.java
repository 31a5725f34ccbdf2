package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.PartialDirectory;
import io.bordermine.site.log.files.CommitFile;
import io.bordermine.site.log.files.GenerationFiles;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Copies a log between directories. A backup has the format of the log, so this also restores. */
public final class LogBackup {
  /** The mark of the coordinators' last change, which has the settings. */
  public static final String MARK_FILE = "coordinator-change";

  /**
   * That mark in a backup or a restored directory. It may be of another cluster, so it is no echo.
   */
  public static final String BACKUP_MARK_FILE = "coordinator-change.backup";

  /** That mark as a spare has last received it from a copy. */
  public static final String FOLLOWED_MARK_FILE = "coordinator-change.followed";

  /** The files that know of a committed record which the segments may have lost. */
  private static final List<String> STATE_FILES =
      Stream.concat(GenerationFiles.NAMES.stream(), Stream.of(CommitFile.NAME)).toList();

  /**
   * A restored log.
   *
   * @param endVerified false if the backup does not record its end, so it may lack its last
   *     segments
   */
  public record Restored(SitePosition tail, boolean endVerified) {}

  /** What a backup or a restore refuses, unless the operator accepts it. */
  public enum Defect {
    /** The backup does not record its end, so it may have lost its last segments. */
    UNVERIFIED_END,
    /** The running nodes do not show that the log has every acknowledged operation. */
    UNCONFIRMED_LOG,
    /** A corrupt batch has no basket in the window, but writes to its date need its receipts. */
    CORRUPT_OVERWRITTEN_BATCH
  }

  /** The last step before a verified copy takes its name. */
  private interface Finisher<T> {
    T finishCopy(Disk disk, LogStore store) throws IOException;
  }

  private LogBackup() {}

  /**
   * Copies and verifies the committed records in {@code source}, whose node may be running, and
   * returns their last position. {@code target} must not exist. It appears only when the copy is
   * complete and durable.
   *
   * @param confirmLog throws to refuse the copy's index, or advances its committed record and
   *     returns whether no later record was acknowledged before this call
   */
  public static SitePosition copyLog(
      String site, Path source, Path target, Set<Defect> accepted, Predicate<LogIndex> confirmLog)
      throws IOException {
    return copyDirectory(
        site,
        source,
        target,
        (disk, store) -> {
          LogIndex index = store.getIndex();
          var commitFile = new CommitFile(disk);
          if (!confirmLog.test(index)
              && commitFile.decodeRecord(commitFile.readBytes(false)) == null) {
            // Nothing else shows whether the last write was acknowledged.
            index.advanceCommitted(RecordId.of(index.getTail()));
          }
          var end = new BackupEnd(disk, site, index);
          end.removeUncommittedRecords();
          verifyPayloads(index, source, accepted);
          // The node may not have applied its last erasure yet.
          if (index.findLastErasure() > 0) {
            store.runSweep(store.startSweep());
          }
          end.writeEnd();
          return index.getTail();
        });
  }

  /** Like {@link #copyLog}, but refuses a {@code backup} that has lost its last records. */
  public static Restored restoreLog(String site, Path backup, Path target, Set<Defect> accepted)
      throws IOException {
    if (Files.isDirectory(backup) && listSegmentsAfter(backup, "").isEmpty()) {
      throw createNoLogError(backup);
    }
    return copyDirectory(
        site,
        backup,
        target,
        (disk, store) -> {
          LogIndex index = store.getIndex();
          verifyPayloads(index, backup, accepted);
          var end = new BackupEnd(disk, site, index);
          boolean recorded = end.isRecorded();
          if (!recorded) {
            // The directory of a restored node keeps the end of its backup.
            if (STATE_FILES.stream().noneMatch(name -> Files.exists(backup.resolve(name)))) {
              end.checkSegmentAbsent();
            }
            end.checkTrailingBytes();
            if (!accepted.contains(Defect.UNVERIFIED_END)) {
              throw createUnverifiedEndError(backup, index.getTail());
            }
          }
          new HistoryFile(disk).markRestored();
          return new Restored(index.getTail(), recorded);
        });
  }

  /** Throws unless {@code source} is the directory of a log and {@code target} does not exist. */
  public static void checkDirectories(Path source, Path target) throws IOException {
    // A copy that has reconciled but has had no write holds only state files.
    if (!Files.isDirectory(source)
        || new FileDisk(source)
            .listFiles().stream()
                .noneMatch(
                    name -> SegmentFiles.isSegmentName(name) || STATE_FILES.contains(name))) {
      throw createNoLogError(source);
    }
    if (Files.exists(target)) {
      throw Validation.createError(target + " already exists");
    }
  }

  private static BordermineException createUnverifiedEndError(Path backup, SitePosition tail) {
    return Validation.createError(
        ("%s does not record its end, like a data directory or a backup of a release before 0.4.0, so"
                + " it may lack records after sequence %d; compare that with the output of `backup`,"
                + " and pass --accept-unverified-end to restore it")
            .formatted(backup, tail.sequence()));
  }

  private static BordermineException createNoLogError(Path directory) {
    return new BordermineException(ErrorCode.NOT_FOUND, directory + " holds no log");
  }

  private static <T> T copyDirectory(String site, Path source, Path target, Finisher<T> finisher)
      throws IOException {
    checkDirectories(source, target);
    try (var partial = new PartialDirectory(target)) {
      Disk disk = new FileDisk(partial.getPath());
      // Before the segments, so that these hold every record that the state files name.
      for (String name : STATE_FILES) {
        copyIfPresent(source.resolve(name), partial.getPath().resolve(name));
      }
      copyLastMark(source, partial.getPath());
      copySegments(source, partial.getPath());
      T result;
      try (var store = new LogStore(disk, site, LogSettings.DEFAULT)) {
        store.recoverIndex();
        if (!store.getIndex().isComplete() || store.hasAmbiguousTail()) {
          throw createCorruptionError(store.getIndex().getTail().sequence() + 1, source);
        }
        result = finisher.finishCopy(disk, store);
      }
      for (String name : STATE_FILES) {
        disk.delete(name);
      }
      disk.syncDirectory();
      partial.moveToTarget();
      return result;
    }
  }

  /**
   * Compaction moves records only to higher segment numbers, so an ascending copy misses none. A
   * segment that has a successor before it is copied takes no more appends.
   */
  private static void copySegments(Path source, Path target) throws IOException {
    List<String> remaining = listSegmentsAfter(source, "");
    while (!remaining.isEmpty()) {
      String name = remaining.getFirst();
      boolean copied = copyIfPresent(source.resolve(name), target.resolve(name));
      remaining = copied && remaining.size() == 1 ? List.of() : listSegmentsAfter(source, name);
    }
  }

  private static boolean copyIfPresent(Path source, Path target) throws IOException {
    try {
      Files.copy(source, target);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** A node that has been both a copy and a spare has two marks of its own history. */
  private static void copyLastMark(Path source, Path target) throws IOException {
    var backupMark = new StateFile(new FileDisk(target), BACKUP_MARK_FILE);
    ChangeMark last = ChangeMark.getDefaultInstance();
    for (String name : List.of(MARK_FILE, FOLLOWED_MARK_FILE, BACKUP_MARK_FILE)) {
      if ((last.getNumber() == 0 || !name.equals(BACKUP_MARK_FILE))
          && copyIfPresent(source.resolve(name), target.resolve(BACKUP_MARK_FILE))) {
        byte[] content = backupMark.readContent();
        ChangeMark mark = ChangeMark.parseFrom(content == null ? new byte[0] : content);
        last = mark.getNumber() > last.getNumber() ? mark : last;
        Files.delete(target.resolve(BACKUP_MARK_FILE));
      }
    }
    if (last.getNumber() > 0) {
      backupMark.writeContent(last.toByteArray());
    }
  }

  private static List<String> listSegmentsAfter(Path directory, String previous)
      throws IOException {
    return new FileDisk(directory)
        .listFiles().stream()
            .filter(name -> SegmentFiles.isSegmentName(name) && name.compareTo(previous) > 0)
            .toList();
  }

  private static void verifyPayloads(LogIndex index, Path source, Set<Defect> accepted)
      throws IOException {
    List<Long> missing = index.getMissingPayloads();
    for (long sequence : missing) {
      if (!index.isEmptiedAt(sequence, index.getTail().sequence())) {
        throw createCorruptionError(sequence, source);
      }
    }
    if (!missing.isEmpty() && !accepted.contains(Defect.CORRUPT_OVERWRITTEN_BATCH)) {
      throw new IOException(
          ("the overwritten batches at sequences %s of the log in %s are corrupt. No count needs"
                  + " them, but a site with this log refuses erasures and receipts of their dates"
                  + " until they expire. Use another node or backup, or pass"
                  + " --accept-corrupt-overwritten-batches")
              .formatted(missing, source));
    }
  }

  private static IOException createCorruptionError(long sequence, Path source) {
    return new IOException(
        "record " + sequence + " of the log in " + source + " is corrupt or missing");
  }
}
