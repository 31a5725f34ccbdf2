package io.bordermine.coordinator.state.documents;

import io.bordermine.coordinator.state.io.SerialQueue;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.leadership.LeaderTerm;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.NodeRuntime;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The immutable attachments of documents, in files outside the state log. Thread-safe. */
public final class AttachmentStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttachmentStore.class);
  private static final Duration MIN_COPY_TIMEOUT = Duration.ofMinutes(1);

  /** About 1 Mbit/s. */
  private static final Duration COPY_TIMEOUT_PER_CHUNK = Duration.ofSeconds(8);

  /** Leaves the rest of the disk to the reply log, spilled results and the state. */
  private static final int DISK_SHARE_DIVISOR = 4;

  private final NodeRuntime runtime;
  private final ValueFiles files;
  private final PeerValues peers;
  private final SerialQueue writer;

  public AttachmentStore(NodeRuntime runtime, ValueFiles files, PeerValues peers) {
    this.runtime = runtime;
    this.files = files;
    this.peers = peers;
    writer = new SerialQueue(runtime.diskExecutor());
  }

  /** Completes when a majority of the coordinators has synced {@code content}. */
  CompletableFuture<Void> saveAttachment(LeaderTerm term, String key, InputStream content) {
    var chunkCount = new AtomicLong();

    Tasks.IoTask<byte[]> readChunk =
        () -> {
          byte[] chunk = content.readNBytes(ValueFiles.CHUNK_BYTES);
          checkSpace(
              files.countOtherBytes(key)
                  + chunkCount.getAndIncrement() * ValueFiles.CHUNK_BYTES
                  + chunk.length);
          return chunk;
        };
    return submitWrite(
            () -> {
              try {
                files.writeValue(files.createHeader(key, term.getTerm()), readChunk);
              } catch (IOException e) {
                throw new BordermineException(
                    ErrorCode.UNAVAILABLE, "the rows cannot be written: " + e.getMessage());
              }
            })
        .thenCompose(_ ->
            Tasks.waitUntil(
                runtime.loop(),
                // A file that a peer could not read has left the index.
                () -> peers.isOnMajority(key) || term.hasEnded() || !files.containsKey(key),
                COPY_TIMEOUT_PER_CHUNK.multipliedBy(chunkCount.get()).plus(MIN_COPY_TIMEOUT)))
        .thenRun(() -> {
          if (!peers.isOnMajority(key)) {
            throw new BordermineException(
                ErrorCode.UNAVAILABLE, "no other coordinator has copied attachment " + key);
          }
        });
  }

  private void checkSpace(long byteCount) {
    long maxBytes = runtime.disk().getCapacityBytes() / DISK_SHARE_DIVISOR;
    if (byteCount > maxBytes) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "saved results would exceed %d bytes, a quarter of the coordinator's disk; delete some"
              .formatted(maxBytes));
    }
  }

  CompletableFuture<List<String>> listKeys() {
    return CompletableFuture.supplyAsync(files::listKeys, runtime.diskExecutor());
  }

  CompletableFuture<Void> deleteAttachment(LeaderTerm term, String key) {
    return submitWrite(() -> files.deleteValue(files.createHeader(key, term.getTerm())));
  }

  private CompletableFuture<Void> submitWrite(Tasks.IoAction write) {
    return writer.submitOperation(() -> Tasks.runAsync(Runnable::run, write));
  }

  /** Returns whether this disk lacks an attachment that a peer may still have. Does not block. */
  boolean isAwaitingCopy(String key) {
    return !files.containsKey(key) && !peers.isAbsentOnAllPeers(key);
  }

  CompletableFuture<InputStream> openAttachment(String key, String documentName) {
    return CompletableFuture.completedFuture(key)
        .thenComposeAsync(peers::fetchIfAbsent, runtime.diskExecutor())
        .thenCompose(_ ->
            Tasks.supplyAsync(runtime.diskExecutor(), () -> new ChunkStream(key, documentName)));
  }

  private final class ChunkStream extends InputStream {
    private final String key;
    private final String documentName;
    private ValueFiles.ChunkReader reader;
    private InputStream chunk = nullInputStream();
    private long nextChunkIndex;

    ChunkStream(String key, String documentName) throws IOException {
      this.key = key;
      this.documentName = documentName;
      reader = openReader();
    }

    private ValueFiles.ChunkReader openReader() throws IOException {
      files.reindexValue(key);
      return files.openValue(key).orElseThrow(this::createLossError);
    }

    private BordermineException createLossError() {
      return new BordermineException(
          ErrorCode.UNAVAILABLE,
          "no reachable coordinator has an intact file of %s; if all of them run, restore it from a backup, or delete it"
              .formatted(documentName));
    }

    private byte[] readChunk() throws IOException {
      try {
        return reader.readChunk();
      } catch (IOException e) {
        // The reader has discarded a damaged file, so that a peer's replaces it.
        LOGGER.warn("Cannot read the file of {}: {}", documentName, e.getMessage());
        reader.close();
        peers.fetchIfAbsent(key).join();
        reader = openReader();
        reader.seekChunk(nextChunkIndex);
        try {
          return reader.readChunk();
        } catch (IOException _) {
          throw createLossError();
        }
      }
    }

    private InputStream getUnreadChunk() throws IOException {
      if (chunk.available() == 0) {
        chunk = new ByteArrayInputStream(readChunk());
        nextChunkIndex++;
      }
      return chunk;
    }

    @Override
    public int read() throws IOException {
      return getUnreadChunk().read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      return length == 0 ? 0 : getUnreadChunk().read(target, offset, length);
    }

    /** Reads none of the whole chunks that it skips, and may pass the end. */
    @Override
    public long skip(long byteCount) throws IOException {
      long chunkCount =
          chunk.available() == 0 ? Math.max(0, byteCount) / ValueFiles.CHUNK_BYTES : 0;
      if (chunkCount == 0) {
        return getUnreadChunk().skip(byteCount);
      }
      nextChunkIndex += chunkCount;
      reader.seekChunk(nextChunkIndex);
      return chunkCount * ValueFiles.CHUNK_BYTES;
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }
}
