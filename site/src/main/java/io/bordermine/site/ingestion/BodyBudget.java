package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.MemoryAccount;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The memory for the request bodies of one process. A body reserves it as its bytes arrive, and
 * loses it to another if it has stalled when the budget is exhausted. Thread-safe.
 */
final class BodyBudget {
  /** An upload has stalled if one chunk takes longer than this. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int CHUNK_BYTES = 16 << 10;

  private final LongSupplier nanoTime;

  /** The buffers that wait for a chunk, the one that has waited longest first. */
  private final Set<Buffer> waiting = new LinkedHashSet<>();

  private final MemoryAccount.Budget memory;
  private long freeBytes;

  /** The other users of {@code account} leave room for the bodies, which cannot wait. */
  BodyBudget(long byteCount, MemoryAccount account, LongSupplier nanoTime) {
    freeBytes = byteCount;
    memory = account.createBudget(byteCount);
    this.nanoTime = nanoTime;
  }

  static BordermineException createOverloadedError() {
    return new BordermineException(
        ErrorCode.OVERLOADED, "other batches use the memory budget for request bodies");
  }

  Buffer openBuffer() {
    return new Buffer();
  }

  private synchronized void startChunk(Buffer buffer, int byteCount) {
    long now = nanoTime.getAsLong();
    while (freeBytes < byteCount) {
      Buffer oldest = waiting.isEmpty() ? null : waiting.iterator().next();
      if (oldest == null || now - oldest.chunkStartNanos < STALL_TIMEOUT.toNanos()) {
        throw createOverloadedError();
      }
      waiting.remove(oldest);
      // Its thread still holds the chunk that it is reading.
      releaseBytes(oldest, oldest.chunks.size() * CHUNK_BYTES);
      oldest.chunks.clear();
    }
    freeBytes -= byteCount;
    memory.addUsedBytes(byteCount);
    buffer.reservedBytes += byteCount;
    buffer.chunkStartNanos = now;
    waiting.add(buffer);
  }

  private synchronized void finishChunk(Buffer buffer, byte[] chunk) {
    if (!waiting.remove(buffer)) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "the upload took over %d s for %d bytes while other batches needed its memory"
              .formatted(STALL_TIMEOUT.toSeconds(), chunk.length));
    }
    buffer.chunks.add(chunk);
  }

  private synchronized void closeBuffer(Buffer buffer) {
    waiting.remove(buffer);
    releaseBytes(buffer, buffer.reservedBytes);
  }

  private void releaseBytes(Buffer buffer, int byteCount) {
    buffer.reservedBytes -= byteCount;
    freeBytes += byteCount;
    memory.addUsedBytes(-byteCount);
  }

  /** The reservation of one body. */
  final class Buffer implements AutoCloseable {
    private final List<byte[]> chunks = new ArrayList<>();
    private int reservedBytes;
    private long chunkStartNanos;

    /** Reads to the end of {@code stream}, or {@code maxBytes}. Call it once. */
    byte[] readBytes(InputStream stream, int maxBytes) throws IOException {
      int size = 0;
      while (size == chunks.size() * CHUNK_BYTES && size < maxBytes) {
        int length = Math.min(CHUNK_BYTES, maxBytes - size);
        startChunk(this, length);
        byte[] chunk = new byte[length];
        size += stream.readNBytes(chunk, 0, length);
        finishChunk(this, chunk);
      }
      byte[] bytes = new byte[size];
      for (int offset = 0; offset < size; offset += CHUNK_BYTES) {
        System.arraycopy(
            chunks.get(offset / CHUNK_BYTES),
            0,
            bytes,
            offset,
            Math.min(CHUNK_BYTES, size - offset));
      }
      chunks.clear();
      return bytes;
    }

    @Override
    public void close() {
      closeBuffer(this);
    }
  }
}
