package io.bordermine.coordinator.results;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.bordermine.core.ItemsetTable;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * Writes rows as NDJSON, encoding their blocks in parallel. Downloads at one cut share the encoded
 * blocks, whatever their thresholds.
 */
public final class SharedNdjsonWriter {
  private static final int ZSTD_LEVEL = 1;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final int ESTIMATED_TEXT_BYTES_PER_ROW = 128;

  private record Key(ResultRows block, boolean zstd) {}

  private final FutureCache<Key, byte[]> frames;

  /** As many as the executors have run tasks at once. */
  private final Queue<Compressor> idleCompressors = new ConcurrentLinkedQueue<>();

  public SharedNdjsonWriter(long cacheBytes) {
    frames = new FutureCache<>(cacheBytes, frame -> (long) frame.length + ENTRY_OVERHEAD_BYTES);
  }

  /** Estimates the heap that an uncompressed download holds while its client does not read. */
  public static long estimateTextBytes(ResultRows rows) {
    return ESTIMATED_TEXT_BYTES_PER_ROW
        * Math.min(rows.getRowCount(), (long) Pipeline.WINDOW_SIZE * RowBlock.MAX_ROW_COUNT);
  }

  /** With {@code zstd}, each block is one Zstandard frame. */
  public void writeRows(ResultRows rows, boolean zstd, Executor executor, OutputStream output)
      throws IOException {
    IntFunction<CompletableFuture<byte[]>> starter =
        index -> {
          ResultRows block = rows.withBlocks(List.of(rows.blocks().get(index)));
          return frames.getValue(
              new Key(block, zstd), () -> encodeFrame(block.iterator().next(), zstd), executor);
        };
    for (byte[] frame : Pipeline.runInOrder(rows.blocks().size(), starter)) {
      output.write(frame);
    }
  }

  public void evictUnused(Duration idleTimeout) {
    frames.evictUnused(idleTimeout);
  }

  private byte[] encodeFrame(ItemsetTable table, boolean zstd) {
    Compressor compressor = Objects.requireNonNullElseGet(idleCompressors.poll(), Compressor::new);
    try {
      // NDJSON has no support column, so the basket count is not used.
      OutputFormat.NDJSON.write(ResultColumns.ofItemsets(table, 0, null), compressor);
      return zstd ? compressor.compressContent() : compressor.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      compressor.reset();
      idleCompressors.add(compressor);
    }
  }

  /** Buffers and a native context, which are costly to create for each frame. */
  private static final class Compressor extends ByteArrayOutputStream {
    private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    private byte[] frame = {};

    byte[] compressContent() {
      if (frame.length < Zstd.compressBound(count)) {
        frame = new byte[(int) Zstd.compressBound(buf.length)];
      }
      return Arrays.copyOf(frame, context.compressByteArray(frame, 0, frame.length, buf, 0, count));
    }
  }
}
