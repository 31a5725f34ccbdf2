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
 * Writes rows as NDJSON with one Zstandard frame for each block. Downloads at one cut share the
 * frames, whatever their thresholds.
 */
public final class ZstdNdjsonWriter {
  private static final int ZSTD_LEVEL = 1;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final FutureCache<ResultRows, byte[]> frames;

  /** As many as the executors have run tasks at once. */
  private final Queue<Compressor> idleCompressors = new ConcurrentLinkedQueue<>();

  public ZstdNdjsonWriter(long cacheBytes) {
    frames = new FutureCache<>(cacheBytes, frame -> (long) frame.length + ENTRY_OVERHEAD_BYTES);
  }

  public void writeRows(ResultRows rows, Executor executor, OutputStream output)
      throws IOException {
    IntFunction<CompletableFuture<byte[]>> starter =
        index -> {
          ResultRows block = rows.withBlocks(List.of(rows.blocks().get(index)));
          return frames.getValue(block, () -> encodeFrame(block.iterator().next()), executor);
        };
    for (byte[] frame : Pipeline.runInOrder(rows.blocks().size(), starter)) {
      output.write(frame);
    }
  }

  public void evictUnused(Duration idleTimeout) {
    frames.evictUnused(idleTimeout);
  }

  private byte[] encodeFrame(ItemsetTable table) {
    Compressor compressor = Objects.requireNonNullElseGet(idleCompressors.poll(), Compressor::new);
    try {
      // NDJSON has no support column, so the basket count is not used.
      OutputFormat.NDJSON.write(ResultColumns.ofItemsets(table, 0, null), compressor);
      return compressor.compressContent();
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
