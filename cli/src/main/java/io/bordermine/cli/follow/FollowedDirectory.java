package io.bordermine.cli.follow;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.follow.FileOrder.Origin;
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
  /** In the message of a rejected file that needs a decision, but no repair. */
  public static final String LOADED_NOTICE = "the other receipts of the file are loaded";

  /** Hidden files, and those that a transfer renames once they are complete. */
  private static final String SKIPPED_NAME =
      "(?s)[._].*|.*\\.(?i:tmp|part|partial|filepart|crdownload)";

  /** How long a loaded file is watched for further writes of its producer. */
  private static final Duration WATCH_DURATION = Duration.ofDays(1);

  /** How long a repair is recognized after its file has left the rejected directory. */
  private static final Duration REPAIR_DURATION = Duration.ofDays(366);

  /** Files that appear closer together, as in one {@code mv}, arrive at the same time. */
  private static final Duration ARRIVAL_RESOLUTION = Duration.ofSeconds(1);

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
  private Map<FileVersion, Arrival> arrivals = Map.of();
  private OptionalLong lastReviewNanos = OptionalLong.empty();

  /** When this process first saw a version, by the monotonic clock and by the wall clock. */
  private record Arrival(long nanos, FileOrder order) {}

  FollowedDirectory(
      Path directory,
      Path doneDirectory,
      Path rejectedDirectory,
      Duration minAge,
      boolean hasSynchronizedClocks)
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
    receipts = new ReceiptHistory(stateDirectory, hasSynchronizedClocks);
    // A minimum age of 0 states that files appear complete.
    moves =
        new FileMoves(
            this.directory,
            this.doneDirectory,
            this.rejectedDirectory,
            stateDirectory,
            progressFiles,
            !minAge.isZero(),
            new HashMap<>());
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /**
   * Returns the files that this process has seen unchanged for the minimum age, in the order of
   * their arrival, and then of their times. Another machine's clock may have set those.
   */
  public List<FileVersion> listReadyFiles(long nowNanos) throws IOException {
    List<FileVersion> files = listFiles();
    updateArrivals(files, nowNanos);
    long reviewIntervalNanos = Math.max(minAge.toNanos(), MIN_REVIEW_INTERVAL.toNanos());
    if (lastReviewNanos.isEmpty()
        || nowNanos - lastReviewNanos.getAsLong() >= reviewIntervalNanos) {
      lastReviewNanos = OptionalLong.of(nowNanos);
      reviewProgress(files);
    }
    Comparator<FileOrder> loadOrder =
        Comparator.comparing(FileOrder::arrivalTime)
            .thenComparing(FileOrder::getTime)
            .thenComparing(FileOrder::modifiedTime);
    return files.stream()
        .filter(file -> nowNanos - getArrival(file).nanos >= minAge.toNanos())
        .map(file -> Map.entry(file, getOrder(file).findLatestOrder()))
        .sorted(
            Map.Entry.<FileVersion, FileOrder>comparingByValue(loadOrder)
                .thenComparing(entry -> entry.getKey().name().bytes()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * One listing may find files that have arrived hours apart, while the command was stopped or
   * busy. Their status change times order them, since no producer can set those.
   */
  private void updateArrivals(List<FileVersion> files, long nowNanos) {
    Map<FileVersion, Arrival> seen = new HashMap<>();
    List<Map.Entry<FileVersion, Instant>> changeTimes = new ArrayList<>();
    for (FileVersion file : files) {
      if (arrivals.containsKey(file)) {
        seen.put(file, getArrival(file));
      } else {
        changeTimes.add(Map.entry(file, file.readChangeTime()));
      }
    }
    changeTimes.sort(Map.Entry.comparingByValue());
    Instant arrivalTime = Instant.now();
    Instant lastChangeTime = Instant.MIN;
    for (Map.Entry<FileVersion, Instant> entry : changeTimes) {
      if (entry.getValue().isAfter(lastChangeTime.plus(ARRIVAL_RESOLUTION))) {
        arrivalTime = arrivalTime.plusNanos(1);
      }
      lastChangeTime = entry.getValue();
      var order = FileOrder.of(entry.getKey().modifiedTime().toInstant(), arrivalTime);
      seen.put(entry.getKey(), new Arrival(nowNanos, order));
    }
    arrivals = seen;
  }

  private Arrival getArrival(FileVersion file) {
    return requireNonNull(arrivals.get(file));
  }

  /**
   * Returns the position of a listed file. It is stored before the first attempt, so that neither a
   * restart nor a wait changes it.
   */
  public FileOrder resolveOrder(FileVersion file) throws IOException {
    String id = file.computeId();
    Progress progress = progressFiles.findProgress(id);
    FileOrder order = progress == null ? null : progress.order();
    if (order != null && (!requireNonNull(progress).isMoved() || progress.refusal() != null)) {
      return order;
    }
    var fingerprint = FileFingerprint.readFingerprint(file, directory);
    Map<String, FileOrder> earlierOrders = findEarlierVersions(file);
    order =
        earlierOrders.values().stream()
            .min(Comparator.comparing(FileOrder::getTime))
            .map(inherited -> inherited.withOwnOrder(getArrival(file).order))
            .orElse(getArrival(file).order);
    Set<Long> voidKeys = new HashSet<>();
    for (String earlierId : earlierOrders.keySet()) {
      Progress earlier = requireNonNull(progressFiles.findProgress(earlierId));
      // The file has grown from that version, and is no repair of it.
      if (earlier.state() == State.RETURNED || earlier.stagingPath() == null) {
        voidKeys.addAll(getVoidKeys(earlierId));
      }
    }
    Map<String, String> batchIds = findTruncatedBatchIds(file);
    if (progress != null && progress.isMoved()) {
      // The same version is delivered again.
      moves.forgetFile(id, progress);
    }
    progressFiles.writeProgress(
        id,
        Progress.of(file.name(), order, fingerprint, batchIds)
            .withOutcome(getLoadedSites(file), null, voidKeys));
    return order;
  }

  /**
   * Returns by id the positions of the versions that {@code file} continues or succeeds by name. It
   * succeeds no rejected file that was removed before its arrival.
   */
  private Map<String, FileOrder> findEarlierVersions(FileVersion file) throws IOException {
    Map<String, FileOrder> orders = new HashMap<>();
    for (Map.Entry<String, Progress> entry : progressFiles.listProgress().entrySet()) {
      Progress earlier = entry.getValue();
      FileOrder order = earlier.order();
      FileFingerprint fingerprint = earlier.fingerprint();
      if (order == null
          || fingerprint == null
          || !earlier.hasName(file.name())
          || entry.getKey().equals(file.computeId())) {
        continue;
      }
      if (earlier.state() == State.RETURNED
          || (earlier.stagingPath() == null && fingerprint.isPrefixOf(file.path()))) {
        orders.put(entry.getKey(), order.inheritAs(Origin.BEFORE_GROWTH));
      } else if (earlier.refusal() != null
          && earlier.isMoved()
          && !moves.isStillRejected(earlier)
          && earlier.state() != State.REMOVED) {
        orders.put(entry.getKey(), order.inheritAs(Origin.REJECTED_FILE));
      }
    }
    return orders;
  }

  /**
   * Returns the batches of the last line of an earlier version. A repeated transfer is another file
   * with the same start.
   */
  private Map<String, String> findTruncatedBatchIds(FileVersion file) throws IOException {
    Progress earlier =
        progressFiles.listProgress().values().stream()
            .filter(
                other -> other.hasName(file.name()) && !other.getUnterminatedBatchIds().isEmpty())
            .max(
                Comparator.comparing(
                    other -> requireNonNull(other.order()).findLatestOrder().arrivalTime()))
            .orElse(null);
    FileFingerprint start = earlier == null ? null : earlier.fingerprint();
    return start != null && start.hasEqualStart(file.path())
        ? requireNonNull(earlier).getUnterminatedBatchIds()
        : Map.of();
  }

  /** Returns by site the batches of last lines that a longer version may show to be truncated. */
  public Map<String, String> getUnterminatedBatchIds(FileVersion file) {
    return requireProgress(file).getUnterminatedBatchIds();
  }

  public void writeUnterminatedBatchIds(FileVersion file, Map<String, String> batchIds)
      throws IOException {
    Progress progress = requireProgress(file);
    if (!batchIds.equals(progress.getUnterminatedBatchIds())) {
      progressFiles.writeProgress(
          file.computeId(),
          Progress.of(
                  file.name(),
                  requireNonNull(progress.order()),
                  requireNonNull(progress.fingerprint()),
                  Map.copyOf(batchIds))
              .withOutcome(progress.loadedSites(), null, getVoidKeys(file.computeId())));
    }
  }

  /** Returns the other files from which the receipts of {@code file} may have been copied. */
  public List<RejectedFile> listRejectedFiles(FileVersion file) throws IOException {
    Instant arrivalTime = getOrder(file).findLatestOrder().arrivalTime();
    Map<String, RejectedFile> files = new HashMap<>();
    progressFiles
        .listProgress()
        .forEach((id, other) -> {
          FileOrder order = other.order();
          if (order != null
              && other.refusal() != null
              && !other.refusal().contains(LOADED_NOTICE)
              && !order.arrivalTime().isAfter(arrivalTime)) {
            files.put(
                id,
                new RejectedFile(other.resolveName(), order, progressFiles.getRejectedText(id)));
          }
        });
    files.remove(file.computeId());
    if (!files.isEmpty()) {
      files.keySet().removeAll(findEarlierVersions(file).keySet());
    }
    return List.copyOf(files.values());
  }

  public RejectedText getRejectedText(FileVersion file) {
    return progressFiles.getRejectedText(file.computeId());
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
              .map(file -> getOrder(file).getTime())
              .min(Comparator.naturalOrder())
              .orElse(Instant.MAX));
    } catch (IOException e) {
      warnOnce("cannot delete the keys of old files: " + e);
    }
  }

  /** Returns the stored position of a listed file, or else that of its arrival. */
  private FileOrder getOrder(FileVersion file) {
    Progress progress = progressFiles.findProgress(file.computeId());
    FileOrder stored = progress == null ? null : progress.order();
    return stored == null ? getArrival(file).order : stored;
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
      boolean hasChanged = moves.hasChanged(id, progress);
      if (hasChanged && moves.hasGrown(id, progress)) {
        warnOnce(progress.name() + " has changed since its move, and is loaded again");
        moves.returnFile(id, progress);
      } else if (hasChanged && isDone) {
        warnOnce(
            "%s in %s was replaced or rewritten after its load; to load its new content, move it to %s"
                .formatted(progress.target(), doneDirectory, directory));
        moves.forgetFile(id, progress);
      } else if (listedIds.contains(id)
          || moves.isStillRejected(progress)
          || (!isDone && progress.isMoved() && moves.hasSuccessor(progress))) {
        return;
      } else if (progress.refusal() != null
          && (progress.state() == State.RENAMED || progress.state() == State.COPIED)) {
        progressFiles.writeProgress(id, progress.asMoved(State.REMOVED));
      } else if (progressFiles.isOlderThan(
          id,
          isDone
              ? WATCH_DURATION
              : progress.state() == State.REMOVED ? REPAIR_DURATION : ReceiptHistory.RETENTION)) {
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

  /** Returns whether this version has been moved back from the rejected directory. */
  public boolean isRejected(FileVersion file) {
    return requireProgress(file).refusal() != null;
  }

  public void writeLoadedSites(FileVersion file, Set<String> sites) throws IOException {
    progressFiles.writeProgress(file.computeId(), createProgress(file, sites, null));
  }

  private Progress createProgress(FileVersion file, Set<String> sites, @Nullable String refusal) {
    return requireProgress(file).withOutcome(sites, refusal, getVoidKeys(file.computeId()));
  }

  /** {@link #resolveOrder} has stored it. */
  private Progress requireProgress(FileVersion file) {
    return requireNonNull(progressFiles.findProgress(file.computeId()));
  }

  /** Stores {@code keys}, and returns them with those of the file's earlier versions. */
  public Set<Long> addVoidKeys(FileVersion file, Set<Long> keys) throws IOException {
    Set<Long> allKeys = new HashSet<>(getVoidKeys(file.computeId()));
    if (allKeys.addAll(keys)) {
      progressFiles.writeProgress(
          file.computeId(), requireProgress(file).withOutcome(getLoadedSites(file), null, allKeys));
    }
    return allKeys;
  }

  private Set<Long> getVoidKeys(String id) {
    Progress progress = progressFiles.findProgress(id);
    Set<Long> keys = progress == null ? null : progress.voidKeys();
    return keys == null ? Set.of() : keys;
  }

  /**
   * Moves the file to the done directory or, with a {@code refusal}, to the rejected one. A version
   * that its producer has changed or replaced meanwhile stays.
   */
  public void moveFile(FileVersion file, Set<String> loadedSites, @Nullable String refusal)
      throws IOException {
    String id = file.computeId();
    var progress = createProgress(file, loadedSites, refusal);
    if (!file.isCurrent()) {
      return;
    }
    Set<String> earlierIds = findEarlierVersions(file).keySet();
    if (!moves.startMove(file, progress)) {
      return;
    }
    for (String earlierId : earlierIds) {
      progressFiles.deleteProgress(earlierId);
    }
    reviewFile(id, Set.of());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
