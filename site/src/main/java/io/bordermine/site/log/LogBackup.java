package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.PartialDirectory;
import io.bordermine.site.log.files.CommitFile;
import io.bordermine.site.log.files.GenerationFiles;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Copies a log between directories. A backup has the format of the log, so this also restores. */
public final class LogBackup {
  /** The mark of the coordinators' last change, which has the settings. */
  public static final String MARK_FILE = "coordinator-change";

  /**
   * That mark in a backup or a restored directory. It may be of another cluster, so it is no echo.
   */
  public static final String BACKUP_MARK_FILE = "coordinator-change.backup";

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

  /** The last step before a verified copy takes its name. */
  private interface Finisher<T> {
    T finishCopy(LogStore store, BackupEnd end) throws IOException;
  }

  private LogBackup() {}

  /**
   * Copies and verifies the log in {@code source}, whose node may be running, and returns its last
   * position. {@code target} must not exist. It appears only when the copy is complete and durable,
   * and unless {@code check} throws for the copy's index.
   */
  public static SitePosition copyLog(
      String site, Path source, Path target, Consumer<LogIndex> check) throws IOException {
    return copyDirectory(
        site,
        source,
        target,
        (store, end) -> {
          LogIndex index = store.getIndex();
          check.accept(index);
          // A backup's tail counts as committed. The node may not have applied its last erasure
          // yet.
          index.advanceCommitted(RecordId.of(index.getTail()));
          if (index.findLastErasure() > 0) {
            store.runSweep(store.startSweep());
          }
          end.writeEnd();
          return index.getTail();
        });
  }

  /**
   * Like {@link #copyLog}, but refuses a {@code backup} that has lost its last records.
   *
   * @param acceptUnverifiedEnd whether to restore a backup that does not record its end, and so
   *     equals a complete earlier one if it has lost its last segments
   */
  public static Restored restoreLog(
      String site, Path backup, Path target, boolean acceptUnverifiedEnd) throws IOException {
    if (Files.isDirectory(backup) && listSegmentsAfter(backup, "").isEmpty()) {
      throw createNoLogError(backup);
    }
    return copyDirectory(
        site,
        backup,
        target,
        (store, end) -> {
          LogIndex index = store.getIndex();
          boolean recorded = end.isRecorded();
          if (!recorded) {
            // The directory of a restored node keeps the end of its backup.
            if (STATE_FILES.stream().noneMatch(name -> Files.exists(backup.resolve(name)))) {
              end.checkSegmentAbsent();
            }
            end.checkTrailingBytes();
            if (!acceptUnverifiedEnd) {
              throw createUnverifiedEndError(backup, index.getTail());
            }
          }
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
      Path mark = partial.getPath().resolve(BACKUP_MARK_FILE);
      if (!copyIfPresent(source.resolve(MARK_FILE), mark)) {
        copyIfPresent(source.resolve(BACKUP_MARK_FILE), mark);
      }
      if (Files.exists(mark)) {
        try (Disk.File file = disk.open(BACKUP_MARK_FILE)) {
          file.sync();
        }
      }
      copySegments(source, partial.getPath());
      T result;
      try (var store = new LogStore(disk, site, LogSettings.DEFAULT)) {
        verifyLog(store, source);
        result = finisher.finishCopy(store, new BackupEnd(disk, site, store.getIndex()));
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

  private static List<String> listSegmentsAfter(Path directory, String previous)
      throws IOException {
    return new FileDisk(directory)
        .listFiles().stream()
            .filter(name -> SegmentFiles.isSegmentName(name) && name.compareTo(previous) > 0)
            .toList();
  }

  private static void verifyLog(LogStore store, Path source) throws IOException {
    store.recoverIndex();
    LogIndex index = store.getIndex();
    List<Long> missing =
        index.getMissingPayloads().stream()
            .filter(
                insertSequence -> !index.isEmptiedAt(insertSequence, index.getTail().sequence()))
            .toList();
    boolean complete = index.isComplete() && !store.hasAmbiguousTail();
    if (!complete || !missing.isEmpty()) {
      long sequence = complete ? missing.getFirst() : index.getTail().sequence() + 1;
      throw new IOException(
          "record " + sequence + " of the log in " + source + " is corrupt or missing");
    }
  }
}
