package io.bordermine.coordinator.state.log;

import io.bordermine.coordinator.state.io.Attachments;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state log of a single coordinator: a file with a snapshot and the publications after it.
 * Sites can restore a lost publication but not membership or documents, so those are written as
 * snapshots, to two files.
 */
public final class LocalStateLog implements StateLog {
  public static final String LOG_FILE = "cluster-state";
  public static final String BACKUP_FILE = "cluster-state.backup";
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalStateLog.class);
  private static final long MIN_COMPACTION_BYTES = 4 << 20;

  private final NodeRuntime runtime;
  private final String id;
  private final DiskWitness witness;
  private volatile ClusterState state = ClusterState.EMPTY;
  private long revision;
  private long endOffset;
  // Zero while the file's tail is unknown: after a start or a failed write.
  private long compactionOffset;
  // A file may have an irreplaceable change that the state lacks: after a start or a failed write.
  private volatile boolean undecided;

  public LocalStateLog(NodeRuntime runtime, String id, @Nullable Disk memory) throws IOException {
    this.runtime = runtime;
    this.id = id;
    List<String> files =
        Stream.of(LOG_FILE, BACKUP_FILE).filter(runtime.disk().listFiles()::contains).toList();
    boolean replayed = false;
    for (String name : files) {
      replayed = replayed || replayFile(name);
    }
    undecided = replayed;
    if (!replayed && (!files.isEmpty() || Attachments.existOn(runtime.disk()))) {
      throw new IOException(
          ("both %s and %s in state/ of the data directory of %s are corrupt, unreadable or missing."
                  + " Repair the disk, or start the coordinator with an empty data directory and"
                  + " restore its backup")
              .formatted(LOG_FILE, BACKUP_FILE, id));
    }
    long runId = memory == null ? 0 : runtime.random().nextLong();
    witness = new DiskWitness(runtime.disk(), memory, runId, getLogEnd());
  }

  private RaftPosition getLogEnd() {
    return LogPositions.createPosition(1, 1, revision);
  }

  /** Returns whether the file starts with an intact snapshot. */
  private boolean replayFile(String name) throws IOException {
    long offset = 0;
    try (Disk.File file = runtime.disk().open(name)) {
      for (var payload = readFrame(name, file, 0);
          payload.isPresent();
          payload = readFrame(name, file, offset)) {
        StateChange change = StateChange.parseFrom(payload.get());
        state = state.applyChange(change);
        revision = change.getRevision();
        offset += Frames.HEADER_BYTES + payload.get().length;
      }
      if (offset < file.size()) {
        LOGGER.warn(
            "File {} of {} bytes is incomplete or corrupt from offset {}",
            name,
            file.size(),
            offset);
      }
      // What was read may exist only in the page cache.
      file.sync();
    }
    runtime.disk().syncDirectory();
    return offset > 0;
  }

  /** The other file has the snapshot, and the sites have the publications. */
  private static Optional<byte[]> readFrame(String name, Disk.File file, long offset)
      throws IOException {
    try {
      return Frames.readFrame(file, offset);
    } catch (Frames.UnsupportedFormatException e) {
      throw e;
    } catch (IOException e) {
      LOGGER.warn("Cannot read file {} at offset {}: {}", name, offset, e.toString());
      return Optional.empty();
    }
  }

  @Override
  public void start(RoleListener listener) {
    runtime.loop().execute(() -> listener.onLeading(1, witness.getProof(false)));
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public CompletableFuture<Void> appendChange(StateChange change) {
    boolean irreplaceable =
        change.getEventsCount() > 0
            || change.getDocuments().getSavedCount() + change.getDocuments().getDeletedNamesCount()
                > 0
            || change.hasSettings();
    if (!irreplaceable
        && !change.hasDocuments()
        && !change.hasPossiblyIncomplete()
        && change.getPositionsCount()
                + change.getUncertainSitesCount()
                + change.getConfirmedSitesCount()
                + change.getLeadershipIdsCount()
            == 0) {
      // A full disk must not fail a request that changes nothing.

      return undecided
          ? writeChange(change, undecided).handle((_, _) -> true).thenAccept(_ -> {})
          : CompletableFuture.completedFuture(null);
    }
    return writeChange(change, irreplaceable);
  }

  private CompletableFuture<Void> writeChange(StateChange change, boolean irreplaceable) {
    return Tasks.runAsync(
        runtime.diskExecutor(),
        () -> {
          ClusterState next = state.applyChange(change);
          revision++;
          try {
            if (irreplaceable || endOffset >= compactionOffset) {
              writeSnapshot(encodeWithRevision(next.toSnapshot()));
            } else {
              appendFrame(encodeWithRevision(change));
            }
            witness.recordProgress(getLogEnd());
          } catch (IOException e) {
            compactionOffset = 0;
            if (irreplaceable) {
              undecided = true;
            }
            throw e;
          }
          state = next;
          undecided = false;
        });
  }

  @Override
  public boolean hasUndecidedChange() {
    return undecided;
  }

  private void writeSnapshot(byte[] snapshot) throws IOException {
    Frames.replaceFile(runtime.disk(), BACKUP_FILE, snapshot);
    Frames.replaceFile(runtime.disk(), LOG_FILE, snapshot);
    endOffset = (long) Frames.HEADER_BYTES + snapshot.length;
    compactionOffset = Math.max(MIN_COMPACTION_BYTES, 16 * endOffset);
  }

  private byte[] encodeWithRevision(StateChange change) {
    return change.toBuilder().setRevision(revision).build().toByteArray();
  }

  private void appendFrame(byte[] payload) throws IOException {
    try (Disk.File file = runtime.disk().open(LOG_FILE)) {
      endOffset = Frames.writeFrame(file, endOffset, payload);
      file.sync();
    }
  }

  @Override
  public Optional<String> getLeaderId() {
    return Optional.of(id);
  }

  @Override
  public Optional<String> findProblem() {
    return Optional.empty();
  }

  @Override
  public void close() {}
}
