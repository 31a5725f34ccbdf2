package io.bordermine.coordinator.results;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.bordermine.core.ItemsetTable;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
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

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final int ESTIMATED_TEXT_BYTES_PER_ROW = 128;

  /** A part is useful only while its cut is current. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private record Key(ResultRows block, boolean zstd) {}

  private final AsyncCache<Key, byte[]> parts;

  /** As many as the executors have run tasks at once. */
  private final Queue<ZstdPartCompressor> idleCompressors = new ConcurrentLinkedQueue<>();

  public SharedNdjsonWriter(long cacheBytes) {
    parts =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .weigher((Key _, byte[] part) -> part.length + ENTRY_OVERHEAD_BYTES)
            .expireAfterAccess(IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .buildAsync();
  }

  /** Estimates the heap that an uncompressed download holds while its client does not read. */
  public static long estimateTextBytes(ResultRows rows) {
    return ESTIMATED_TEXT_BYTES_PER_ROW
        * Math.min(rows.getRowCount(), (long) Pipeline.WINDOW_SIZE * RowBlock.MAX_ROW_COUNT);
  }

  /** With {@code zstd}, the output is one Zstandard frame: common clients fail on several. */
  public void writeRows(ResultRows rows, boolean zstd, Executor executor, OutputStream output)
      throws IOException {
    IntFunction<CompletableFuture<byte[]>> starter =
        index -> {
          ResultRows block = rows.withBlocks(List.of(rows.blocks().get(index)));
          return parts.get(
              new Key(block, zstd),
              (_, _) ->
                  CompletableFuture.supplyAsync(
                      () -> encodePart(block.iterator().next(), zstd), executor));
        };
    if (zstd) {
      ZstdPartCompressor.writeFrameStart(output);
    }
    for (byte[] part : Pipeline.runInOrder(rows.blocks().size(), starter)) {
      output.write(part);
    }
    if (zstd) {
      ZstdPartCompressor.writeFrameEnd(output);
    }
  }

  private byte[] encodePart(ItemsetTable table, boolean zstd) {
    // NDJSON has no support column, so the basket count is not used.
    ResultColumns columns = ResultColumns.ofItemsets(table, 0, null);
    try {
      if (!zstd) {
        var text =
            new ByteArrayOutputStream(ESTIMATED_TEXT_BYTES_PER_ROW / 2 * table.getRowCount());
        OutputFormat.NDJSON.write(columns, text);
        return text.toByteArray();
      }
      ZstdPartCompressor compressor = idleCompressors.poll();
      compressor = compressor == null ? new ZstdPartCompressor() : compressor;
      OutputFormat.NDJSON.write(columns, compressor);
      byte[] part = compressor.finishPart();
      idleCompressors.add(compressor);
      return part;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
