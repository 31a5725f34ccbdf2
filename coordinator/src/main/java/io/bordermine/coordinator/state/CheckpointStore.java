package io.bordermine.coordinator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.wire.ValueHeader;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asynchronous access to the checkpoint files. It occupies only a few disk threads, so that the
 * state log finds a free one. Thread-safe.
 */
final class CheckpointStore {
  /** The file in which release 0.1.0 kept the single checkpoint. */
  private static final String LEGACY_FILE = "checkpoint";

  /** Hundreds of syncs a second would delay those of the state log. */
  static final int MAX_UNSYNCED_BYTES = 64 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);
  private static final int READER_COUNT = 3;

  private final EventLoop loop;
  private final Disk disk;
  private final ValueFiles files;
  private final ValueReplicator replicator;
  private final SerialQueue writer;
  private final List<SerialQueue> readers;

  /** The unfinished writes by key, in the order of their last calls. */
  private final SequencedMap<String, PendingWrite> writes = new LinkedHashMap<>();

  /** {@code value} is empty for a deletion. */
  private record PendingWrite(
      String key, Optional<byte[]> value, long term, CompletableFuture<Void> result) {}

  CheckpointStore(NodeRuntime runtime, ValueFiles files, ValueReplicator replicator) {
    this.loop = runtime.loop();
    this.disk = runtime.disk();
    this.files = files;
    this.replicator = replicator;
    writer = new SerialQueue(runtime.diskExecutor());
    readers =
        Stream.generate(() -> new SerialQueue(runtime.diskExecutor())).limit(READER_COUNT).toList();
  }

  /** Stores or deletes a value. It replaces a queued write of the key, which shares its result. */
  synchronized CompletableFuture<Void> writeValue(String key, Optional<byte[]> value, long term) {
    var write = new PendingWrite(key, value, term, new CompletableFuture<>());
    PendingWrite replaced = writes.putLast(key, write);
    if (replaced != null) {
      Tasks.forwardResult(write.result, replaced.result);
    }
    var _ = writer.submitOperation(this::executeFirstWrite);
    return write.result.copy();
  }

  private CompletableFuture<Void> executeFirstWrite() {
    PendingWrite write;
    synchronized (this) {
      if (writes.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      write = writes.sequencedValues().getFirst();
    }
    CompletableFuture<Void> result = Tasks.runAsync(Runnable::run, () -> executeWrite(write));
    synchronized (this) {
      writes.remove(write.key, write);
    }
    Tasks.forwardResult(result, write.result);
    return result;
  }

  private void executeWrite(PendingWrite write) throws IOException {
    ValueHeader header = files.createHeader(write.key, write.term);
    if (write.value.isPresent()) {
      var input = new ByteArrayInputStream(write.value.get());
      files.writeValue(header, () -> input.readNBytes(ValueFiles.CHUNK_BYTES));
    } else {
      files.deleteValue(header);
    }
  }

  CompletableFuture<Void> flushWrites() {
    return writer
        .submitOperation(() -> CompletableFuture.completedFuture(files.getChangeCount()))
        .thenCompose(changeCount ->
            Tasks.waitUntil(loop, () -> replicator.havePeersCopied(changeCount), FLUSH_TIMEOUT))
        .thenAccept(_ -> {});
  }

  /** Lists the keys after all earlier writes. */
  CompletableFuture<List<String>> listKeys() {
    return writer.submitOperation(() -> CompletableFuture.completedFuture(replicator.listKeys()));
  }

  synchronized CompletableFuture<Optional<byte[]>> loadValue(String key) {
    PendingWrite write = writes.get(key);
    if (write != null) {
      return CompletableFuture.completedFuture(write.value);
    }
    return readers
        .get(Math.floorMod(key.hashCode(), READER_COUNT))
        // The first attempt discards a corrupt file, so the second fetches a peer's.
        .submitOperation(() ->
            fetchValue(key)
                .exceptionallyCompose(failure -> {
                  LOGGER.warn("Cannot read checkpoint \"{}\": {}", key, failure.getMessage());
                  return fetchValue(key);
                }))
        .exceptionally(_ -> Optional.empty());
  }

  private CompletableFuture<Optional<byte[]>> fetchValue(String key) {
    return replicator
        .fetchIfAbsent(key)
        .thenCompose(_ -> Tasks.supplyAsync(Runnable::run, () -> readValue(key)));
  }

  private Optional<byte[]> readValue(String key) throws IOException {
    Optional<ValueFiles.ChunkReader> value = files.openValue(key);
    if (value.isEmpty()) {
      return Optional.empty();
    }
    try (ValueFiles.ChunkReader reader = value.get()) {
      ByteString content = ByteString.EMPTY;
      for (byte[] chunk = reader.readChunk(); chunk.length > 0; chunk = reader.readChunk()) {
        content = content.concat(UnsafeByteOperations.unsafeWrap(chunk));
      }
      return Optional.of(content.toByteArray());
    }
  }

  CompletableFuture<Optional<byte[]>> loadLegacyFile() {
    return readers
        .getFirst()
        .submitOperation(() -> Tasks.supplyAsync(Runnable::run, this::readLegacyFile))
        .exceptionally(_ -> Optional.empty());
  }

  private Optional<byte[]> readLegacyFile() throws IOException {
    if (!disk.listFiles().contains(LEGACY_FILE)) {
      return Optional.empty();
    }
    try (Disk.File file = disk.open(LEGACY_FILE)) {
      return Frames.readFrame(file, 0);
    }
  }
}
