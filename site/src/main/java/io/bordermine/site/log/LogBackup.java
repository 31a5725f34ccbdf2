package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;

/** Copies a log between directories. A backup has the format of the log, so this also restores. */
public final class LogBackup {
  private LogBackup() {}

  /**
   * Copies and verifies the log in {@code source}, whose node may be running, and returns its last
   * position. {@code target} must not exist, and appears only when the copy is complete and
   * durable.
   */
  public static SitePosition copyLog(String site, Path source, Path target) throws IOException {
    return copyLog(site, source, target, _ -> {});
  }

  /** Copies a log, unless {@code check} throws for the index of the verified copy. */
  public static SitePosition copyLog(
      String site, Path source, Path target, Consumer<LogIndex> check) throws IOException {
    checkDirectories(source, target);
    Path parent = target.toAbsolutePath().resolveSibling("");
    Disk parentDisk = new FileDisk(parent);
    Path temporary = Files.createTempDirectory(parent, ".partial-");
    Disk disk = new FileDisk(temporary);
    try {
      copySegments(source, temporary);
      SitePosition tail = verifyLog(site, disk, source, check);
      Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
      parentDisk.syncDirectory();
      return tail;
    } finally {
      if (Files.exists(temporary)) {
        for (String name : disk.listFiles()) {
          disk.delete(name);
        }
        Files.delete(temporary);
      }
    }
  }

  /** Throws unless {@code source} holds a log and {@code target} does not exist. */
  public static void checkDirectories(Path source, Path target) throws IOException {
    if (!Files.isDirectory(source) || listSegmentsAfter(source, "").isEmpty()) {
      throw new BordermineException(ErrorCode.NOT_FOUND, source + " holds no log");
    }
    if (Files.exists(target)) {
      throw Validation.createError(target + " already exists");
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

  private static SitePosition verifyLog(
      String site, Disk disk, Path source, Consumer<LogIndex> check) throws IOException {
    try (LogStore store = new LogStore(disk, site, LogSettings.DEFAULT)) {
      store.recoverIndex();
      LogIndex index = store.getIndex();
      List<Long> missing = index.getMissingPayloads();
      if (!index.isComplete() || !missing.isEmpty()) {
        long sequence = index.isComplete() ? missing.getFirst() : index.getTail().sequence() + 1;
        throw new IOException("record " + sequence + " of the log in " + source + " is corrupt");
      }
      check.accept(index);
      return index.getTail();
    }
  }
}
