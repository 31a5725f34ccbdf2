package io.bordermine.cli.follow;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.follow.ProgressFiles.Progress;
import io.bordermine.cli.follow.ProgressFiles.State;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.runtime.system.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of a followed directory, and how far each has been loaded. Every step survives a kill;
 * see journal/decisions/following-a-directory.md.
 */
public final class FollowedDirectory implements Closeable {
  /** Hidden files, and those that a transfer renames once they are complete. */
  private static final String SKIPPED_NAME =
      "(?s)[._].*|.*\\.(?i:tmp|part|partial|filepart|crdownload)";

  /** How long a loaded file is watched for further writes of its producer. */
  private static final Duration WATCH_DURATION = Duration.ofDays(1);

  private static final Duration MIN_REVIEW_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final Path doneDirectory;
  private final Path rejectedDirectory;
  private final Duration minAge;
  private final FileChannel lock;
  private final ProgressFiles progressFiles;
  private final FileMoves moves;
  private final ReceiptHistory receipts;
  private final Set<String> printedWarnings = new HashSet<>();
  private Map<FileVersion, Long> firstSeenNanos = Map.of();
  private OptionalLong lastReviewNanos = OptionalLong.empty();

  /** By name, the id of a rejected or returned file, whose order time its next version keeps. */
  private final Map<FileName, String> earlierIds = new HashMap<>();

  FollowedDirectory(Path directory, Path doneDirectory, Path rejectedDirectory, Duration minAge)
      throws IOException {
    this.directory = directory.toRealPath();
    this.doneDirectory = Files.createDirectories(doneDirectory).toRealPath();
    this.rejectedDirectory = Files.createDirectories(rejectedDirectory).toRealPath();
    this.minAge = minAge;
    Validation.checkArgument(
        !this.directory.startsWith(this.doneDirectory)
            && !this.directory.startsWith(this.rejectedDirectory)
            && !this.doneDirectory.equals(this.rejectedDirectory),
        "--done-directory and --rejected-directory must differ, and must not contain " + directory);
    TableFiles.checkNotVersioned(directory);
    Path stateDirectory = this.directory.resolve(".bordermine");
    FileDisk.createDirectories(stateDirectory);
    lock =
        FileChannel.open(
            stateDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw Validation.createError("another command follows " + directory);
    }
    progressFiles = new ProgressFiles(stateDirectory);
    receipts = new ReceiptHistory(stateDirectory);
    // A minimum age of 0 states that files appear complete.
    moves =
        new FileMoves(
            this.directory,
            this.doneDirectory,
            this.rejectedDirectory,
            stateDirectory,
            progressFiles,
            !minAge.isZero());
    progressFiles
        .listProgress()
        .forEach((id, progress) -> {
          if (progress.refusal() != null || progress.state() == State.RETURNED) {
            earlierIds.put(progress.resolveName(), id);
          }
        });
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /**
   * Returns the files that this process has seen unchanged for the minimum age, the oldest first.
   * Their times decide only that order, because another machine's clock may have set them.
   */
  public List<FileVersion> listReadyFiles(long nowNanos) throws IOException {
    List<FileVersion> files = listFiles();
    long reviewIntervalNanos = Math.max(minAge.toNanos(), MIN_REVIEW_INTERVAL.toNanos());
    if (lastReviewNanos.isEmpty()
        || nowNanos - lastReviewNanos.getAsLong() >= reviewIntervalNanos) {
      lastReviewNanos = OptionalLong.of(nowNanos);
      reviewProgress(files);
    }
    Map<FileVersion, Long> seen = new HashMap<>();
    files.forEach(file -> seen.put(file, firstSeenNanos.getOrDefault(file, nowNanos)));
    firstSeenNanos = seen;
    Map<FileVersion, Instant> orderTimes = new HashMap<>();
    files.forEach(file -> orderTimes.put(file, getOrderTime(file)));
    files.sort(
        Comparator.comparing((FileVersion file) -> requireNonNull(orderTimes.get(file)))
            .thenComparing(file -> file.name().bytes()));
    List<FileVersion> ready = new ArrayList<>();
    boolean hasYoungFile = false;
    for (FileVersion file : files) {
      long ageNanos = nowNanos - requireNonNull(seen.get(file));
      hasYoungFile |= ageNanos < minAge.toNanos();
      // An older file that keeps changing must not stop the others.
      if (ageNanos >= (hasYoungFile ? 2 : 1) * minAge.toNanos()) {
        ready.add(file);
      }
    }
    return ready;
  }

  /**
   * Returns the time that decides which of two files is newer. It is the modification time, but a
   * file keeps its first one when it grows after its move, or is edited after its refusal.
   */
  public Instant getOrderTime(FileVersion file) {
    Progress progress = progressFiles.findProgress(file.computeId());
    String earlierId = earlierIds.get(file.name());
    if (progress == null && earlierId != null) {
      Progress earlier = progressFiles.findProgress(earlierId);
      progress = earlier == null || moves.isStillRejected(earlier) ? null : earlier;
    }
    Instant orderTime = progress == null ? null : progress.orderTime();
    return orderTime == null ? file.modifiedTime().toInstant() : orderTime;
  }

  public ReceiptHistory getReceiptHistory() {
    return receipts;
  }

  /** Completes interrupted moves, finds changed files, and deletes the state that is too old. */
  private void reviewProgress(List<FileVersion> files) {
    Set<String> listedIds = files.stream().map(FileVersion::computeId).collect(Collectors.toSet());
    progressFiles.listProgress().keySet().forEach(id -> reviewFile(id, listedIds));
    try {
      receipts.deleteOldKeys(
          files.stream()
              .map(this::getOrderTime)
              .min(Comparator.naturalOrder())
              .orElse(Instant.MAX));
    } catch (IOException e) {
      warnOnce("cannot delete the keys of old files: " + e);
    }
  }

  private void reviewFile(String id, Set<String> listedIds) {
    try {
      moves.completeMove(id);
      Progress progress = progressFiles.findProgress(id);
      if (progress == null) {
        return;
      }
      boolean isDone =
          progress.isMoved() && progress.refusal() == null && progress.state() != State.RETURNED;
      if (moves.hasChanged(id, progress)) {
        warnOnce(progress.name() + " has changed since its move, and is loaded again");
        if (moves.returnFile(id, progress)) {
          earlierIds.put(progress.resolveName(), id);
        }
      } else if (progressFiles.isOlderThan(id, isDone ? WATCH_DURATION : ReceiptHistory.RETENTION)
          && !listedIds.contains(id)
          && !moves.isStillRejected(progress)) {
        moves.forgetFile(id, progress);
      }
    } catch (IOException e) {
      warnOnce("cannot move a file out of " + directory + ", and will try again: " + e);
    }
  }

  private List<FileVersion> listFiles() throws IOException {
    List<FileVersion> entries = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return path.equals(directory) || isFollowed(path)
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            if (isSkipped(path)) {
              return FileVisitResult.CONTINUE;
            }
            if (attributes.isRegularFile()) {
              entries.add(FileVersion.of(FileName.of(directory, path), path, attributes));
            } else {
              warnOnce(path + " is no regular file, and is not loaded");
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            if (path.equals(directory)) {
              throw failure;
            } else if (!(failure instanceof NoSuchFileException)) {
              warnOnce("cannot read " + path + ": " + failure);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return entries;
  }

  private boolean isFollowed(Path subdirectory) {
    if (isSkipped(subdirectory)
        || subdirectory.equals(doneDirectory)
        || subdirectory.equals(rejectedDirectory)) {
      return false;
    }
    try {
      TableFiles.checkNotVersioned(subdirectory);
      return true;
    } catch (BordermineException e) {
      warnOnce(String.valueOf(e.getMessage()));
      return false;
    }
  }

  private static boolean isSkipped(Path path) {
    return path.getFileName().toString().matches(SKIPPED_NAME);
  }

  public void warnOnce(String warning) {
    if (printedWarnings.add(warning)) {
      System.err.println("warning: " + warning);
    }
  }

  /** Returns the sites that must not get the file again, since it could undo a later correction. */
  public Set<String> getLoadedSites(FileVersion file) {
    Progress progress = progressFiles.findProgress(file.computeId());
    return progress == null ? Set.of() : progress.loadedSites();
  }

  public void writeLoadedSites(FileVersion file, Set<String> sites) throws IOException {
    progressFiles.writeProgress(
        file.computeId(), Progress.of(file.name(), getOrderTime(file), sites, null));
  }

  /**
   * Moves the file to the done directory or, with a {@code refusal}, to the rejected one. A version
   * that its producer has changed or replaced meanwhile stays.
   */
  public void moveFile(FileVersion file, Set<String> loadedSites, @Nullable String refusal)
      throws IOException {
    String id = file.computeId();
    var progress = Progress.of(file.name(), getOrderTime(file), loadedSites, refusal);
    if (!file.isCurrent() || !moves.startMove(file, progress)) {
      return;
    }
    String earlierId = earlierIds.remove(file.name());
    if (refusal != null) {
      earlierIds.put(file.name(), id);
    }
    if (earlierId != null && !earlierId.equals(id)) {
      progressFiles.deleteProgress(earlierId);
    }
    reviewFile(id, Set.of());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
