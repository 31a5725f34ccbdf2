package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.jspecify.annotations.Nullable;

/**
 * The files of Ratis. They are verified before each start, because Ratis takes a failed read for
 * the end of the log, and synced here, because it syncs no directory. Thread-safe.
 */
final class RaftDirectory {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?([0-9]{1,18})(?:-([0-9]{1,18}))?");

  private final Path root;
  private final Path logDirectory;
  private final Path snapshotDirectory;

  /** Exists from a start with an empty log until the coordinator has caught up. */
  private final Path emptyStartMarker;

  private final AtomicInteger pendingSyncCount = new AtomicInteger();
  private volatile boolean logLost;
  private volatile Listing syncedListing = new Listing(List.of(), 0);

  /** A truncation can create a segment again under its name, but only for another last term. */
  private record Listing(List<Path> files, long lastEntryTerm) {}

  /** {@code endIndex} is null for the segment that is being written. */
  private record Segment(Path path, long startIndex, @Nullable Long endIndex) {}

  /** A log that is corrupt, unreadable or incomplete. None of its entries has been deleted. */
  static final class DamagedLogException extends IOException {
    private final transient @Nullable RaftPosition logEnd;

    DamagedLogException(String message, @Nullable TermIndex lastEntry) {
      super(message);
      logEnd =
          lastEntry == null
              ? null
              : LogPositions.createPosition(0, lastEntry.getTerm(), lastEntry.getIndex());
    }

    /** Returns the last entry that the log had; empty if that is unknown. */
    Optional<RaftPosition> findLogEnd() {
      return Optional.ofNullable(logEnd);
    }
  }

  RaftDirectory(RaftSettings settings) {
    root = settings.directory().toAbsolutePath();
    logDirectory = settings.getLogDirectory().toAbsolutePath();
    snapshotDirectory = logDirectory.resolveSibling("sm");
    emptyStartMarker = root.resolve("empty-start");
  }

  /** Returns whether a server has started in this directory. */
  boolean exists() throws IOException {
    return !listFiles(logDirectory).isEmpty() || !listFiles(snapshotDirectory).isEmpty();
  }

  /**
   * Verifies all files, repairs what loses no entry, and syncs them. No server may be running.
   *
   * @return the index of the snapshot that the server must load, or -1
   */
  long prepareFiles() throws IOException {
    FileDisk.createDirectories(logDirectory);
    FileDisk.createDirectories(snapshotDirectory);
    List<Path> snapshots =
        listFiles(snapshotDirectory).stream()
            .filter(file -> matchName(SimpleStateMachineStorage.SNAPSHOT_REGEX, file).matches())
            .sorted(Comparator.comparing(RaftDirectory::getSnapshotEntry))
            .toList();
    List<Path> intactSnapshots = new ArrayList<>();
    for (Path snapshot : snapshots) {
      if (isSnapshotIntact(snapshot)) {
        intactSnapshots.add(snapshot);
      }
    }
    long snapshotIndex = getLastSnapshotEntry(intactSnapshots).getIndex();
    List<Segment> segments = listSegments();
    List<Segment> neededSegments =
        segments.stream()
            .filter(segment -> segment.endIndex == null || segment.endIndex > snapshotIndex)
            .toList();
    verifySegments(neededSegments, snapshotIndex, getLastSnapshotEntry(snapshots));

    for (Path snapshot : snapshots) {
      if (intactSnapshots.contains(snapshot)) {
        syncFile(snapshot);
        RaftStateMachine.writeDigest(snapshot);
      } else {
        Files.delete(snapshot);
      }
    }
    syncAncestors(snapshotDirectory);
    for (Segment segment : segments) {
      if (!neededSegments.contains(segment)) {
        Files.delete(segment.path);
      } else if (segment.endIndex == null) {
        rewriteSegment(segment);
      }
    }
    if (snapshots.isEmpty() && listSegments().isEmpty()) {
      FileDisk.replaceFile(emptyStartMarker, "");
    }
    logLost = Files.exists(emptyStartMarker);
    // The stored copy of the group has no checksum, and the group never changes.
    Files.deleteIfExists(logDirectory.resolve("raft-meta.conf"));
    // Ratis empties this file when a write of it fails, and deletes the snapshots if it is absent.
    // The gate makes a lost term harmless.
    Path termFile = logDirectory.resolve("raft-meta");
    if (!RaftNode.isTermFileValid(termFile)) {
      RaftNode.writeTerm(termFile, 0);
    }
    syncAncestors(logDirectory);
    return snapshotIndex;
  }

  private static boolean isSnapshotIntact(Path snapshot) throws IOException {
    try (Disk.File file = openFile(snapshot)) {
      return Frames.readFrame(file, 0).isPresent();
    } catch (Frames.UnsupportedFormatException | AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      // It is deleted only if the log has all of its entries.
      return false;
    }
  }

  /** Checks that {@code segments} have every entry after {@code snapshotIndex}. */
  private void verifySegments(List<Segment> segments, long snapshotIndex, TermIndex lastSnapshot)
      throws IOException {
    List<String> problems = new ArrayList<>();
    TermIndex logEnd = lastSnapshot;
    long nextIndex = snapshotIndex + 1;
    for (Segment segment : segments) {
      SegmentScan scan = SegmentScan.scanSegment(readSegment(segment), segment.startIndex);
      boolean first = segment.equals(segments.getFirst());
      if (first ? segment.startIndex > nextIndex : segment.startIndex != nextIndex) {
        problems.add(
            "%s follows no intact snapshot or segment that ends at index %d"
                .formatted(segment.path, segment.startIndex - 1));
      }
      nextIndex = scan.nextIndex();
      boolean complete =
          segment.endIndex == null
              ? segment.equals(segments.getLast())
              : nextIndex == segment.endIndex + 1;
      TermIndex lastEntry = scan.lastEntry();
      if (scan.corrupt() || !complete) {
        problems.add("%s is corrupt at offset %d".formatted(segment.path, scan.prefixBytes()));
        if (lastEntry == null
            || (segment.endIndex != null && lastEntry.getIndex() != segment.endIndex)) {
          logEnd = null;
          continue;
        }
      }
      if (lastEntry != null) {
        logEnd = lastEntry.compareTo(lastSnapshot) > 0 ? lastEntry : lastSnapshot;
      }
    }
    if (Math.max(snapshotIndex, nextIndex - 1) < lastSnapshot.getIndex()) {
      problems.add("the last snapshot in " + snapshotDirectory + " is corrupt or unreadable");
    }
    if (!problems.isEmpty()) {
      throw new DamagedLogException(problems.getFirst(), logEnd);
    }
  }

  private static byte[] readSegment(Segment segment) throws IOException {
    try {
      return Files.readAllBytes(segment.path);
    } catch (AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedLogException(segment.path + " is unreadable: " + e.getMessage(), null);
    }
  }

  /** Drops a torn tail. After a failed sync, only writing the entries again makes them durable. */
  private void rewriteSegment(Segment segment) throws IOException {
    byte[] bytes = Files.readAllBytes(segment.path);
    SegmentScan scan = SegmentScan.scanSegment(bytes, segment.startIndex);
    if (scan.corrupt()) {
      throw new IOException(segment.path + " has changed since its verification");
    }
    if (scan.lastEntry() == null) {
      Files.delete(segment.path);
      return;
    }
    Disk disk = new FileDisk(logDirectory);
    try (Disk.File file = disk.open("segment.tmp")) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(bytes, 0, scan.prefixBytes()));
      file.sync();
    }
    disk.rename("segment.tmp", segment.path.getFileName().toString());
  }

  /** Returns whether the log started empty, and may still lack what this disk acknowledged. */
  boolean isLogLost() {
    return logLost;
  }

  void recordCatchUp() throws IOException {
    if (logLost) {
      Files.deleteIfExists(emptyStartMarker);
      new FileDisk(root).syncDirectory();
      logLost = false;
    }
  }

  /** Makes the names of new segments durable. Must precede the acknowledgement of their entries. */
  void syncSegmentNames(long lastEntryTerm) throws IOException {
    var listing = new Listing(listFiles(logDirectory), lastEntryTerm);
    if (!listing.equals(syncedListing)) {
      pendingSyncCount.incrementAndGet();
      try {
        new FileDisk(logDirectory).syncDirectory();
      } finally {
        pendingSyncCount.decrementAndGet();
      }
      syncedListing = listing;
    }
  }

  boolean isSyncing() {
    return pendingSyncCount.get() > 0;
  }

  /** Makes a snapshot from the leader durable. Must precede its acknowledgement. */
  void syncSnapshots() throws IOException {
    for (Path file : listFiles(snapshotDirectory)) {
      syncFile(file);
    }
    syncAncestors(snapshotDirectory);
  }

  /** Renames the directory to {@code raft.REASON-ID}, which nothing deletes, and returns that. */
  Path quarantineFiles(String reason, long id) throws IOException {
    Path target = root.resolveSibling("%s.%s-%x".formatted(root.getFileName(), reason, id));
    FileDisk.createDirectories(root);
    return Files.move(root, target);
  }

  private void syncAncestors(Path directory) throws IOException {
    new FileDisk(directory).syncDirectory();
    if (directory.startsWith(root)) {
      syncAncestors(directory.resolveSibling(""));
    }
  }

  private static void syncFile(Path path) throws IOException {
    try (Disk.File file = openFile(path)) {
      file.sync();
    }
  }

  private static Disk.File openFile(Path path) throws IOException {
    return new FileDisk(path.resolveSibling("")).open(path.getFileName().toString());
  }

  private List<Segment> listSegments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : listFiles(logDirectory)) {
      Matcher name = matchName(SEGMENT_NAME, file);
      if (name.matches()) {
        Long endIndex = name.group(2) == null ? null : Long.valueOf(name.group(2));
        segments.add(new Segment(file, Long.parseLong(name.group(1)), endIndex));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex));
    return segments;
  }

  private static Matcher matchName(Pattern pattern, Path file) {
    return pattern.matcher(file.getFileName().toString());
  }

  private static TermIndex getSnapshotEntry(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }

  private static TermIndex getLastSnapshotEntry(List<Path> snapshots) {
    return snapshots.isEmpty() ? TermIndex.INITIAL_VALUE : getSnapshotEntry(snapshots.getLast());
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
