package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state log of a single coordinator: a file with a snapshot and the publications after it.
 * Sites can restore a lost publication but not membership or catalog, so those are written as
 * snapshots, to two files.
 */
final class LocalStateLog implements StateLog {
  static final String LOG_FILE = "cluster-state";
  static final String BACKUP_FILE = "cluster-state.backup";
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalStateLog.class);
  private static final long MIN_COMPACTION_BYTES = 4 << 20;

  private final NodeRuntime runtime;
  private final String id;
  private volatile ClusterState state = ClusterState.EMPTY;
  private long endOffset;
  // Zero while the file's tail is unknown: after a start or a failed write.
  private long compactionOffset;

  LocalStateLog(NodeRuntime runtime, String id) throws IOException {
    this.runtime = runtime;
    this.id = id;
    List<String> files = runtime.disk().listFiles();
    for (String name : List.of(LOG_FILE, BACKUP_FILE)) {
      if (files.contains(name) && !state.isInitialized()) {
        replayFile(name);
      }
    }
  }

  private void replayFile(String name) throws IOException {
    try (Disk.File file = runtime.disk().open(name)) {
      long offset = 0;
      for (var payload = Frames.readFrame(file, 0);
          payload.isPresent();
          payload = Frames.readFrame(file, offset)) {
        state = state.applyChange(StateChange.parseFrom(payload.get()));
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
  }

  @Override
  public void start(RoleListener listener) {
    // A single coordinator cannot tell a current disk from an old or a replaced one.
    runtime.loop().execute(() -> listener.onLeading(1, true));
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public CompletableFuture<Void> appendChange(StateChange change) {
    boolean irreplaceable = change.getEventsCount() > 0 || change.hasCatalog();
    if (!irreplaceable && change.getPositionsCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return Tasks.runAsync(
        runtime.diskExecutor(),
        () -> {
          ClusterState next = state.applyChange(change);
          try {
            if (irreplaceable || endOffset >= compactionOffset) {
              writeSnapshot(next.toSnapshot().toByteArray());
            } else {
              appendFrame(Frames.encodeFrame(change.toByteArray()));
            }
          } catch (IOException e) {
            compactionOffset = 0;
            throw e;
          }
          state = next;
        });
  }

  private void writeSnapshot(byte[] snapshot) throws IOException {
    Frames.replaceFile(runtime.disk(), BACKUP_FILE, snapshot);
    Frames.replaceFile(runtime.disk(), LOG_FILE, snapshot);
    endOffset = (long) Frames.HEADER_BYTES + snapshot.length;
    compactionOffset = Math.max(MIN_COMPACTION_BYTES, 16 * endOffset);
  }

  private void appendFrame(byte[] frame) throws IOException {
    try (Disk.File file = runtime.disk().open(LOG_FILE)) {
      file.write(endOffset, ByteBuffer.wrap(frame));
      file.sync();
    }
    endOffset += frame.length;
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
