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
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes rows as NDJSON, encoding their blocks in parallel. Downloads at one cut share the encoded
 * blocks, whatever their thresholds.
 */
public final class SharedNdjsonWriter {

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** The text of a row without its names, and the limit of a compressed row. */
  private static final int BYTES_PER_ROW = 128;

  /** The limit of a block's text allows for this many names of the mean length in each row. */
  private static final int NAMES_PER_ROW = 4;

  private static final int NAME_SAMPLE_COUNT = 256;

  /** A block above its limit is compressed in slices of this many rows, as the client reads. */
  private static final int SLICE_ROW_COUNT = 256;

  /** Stands for a block above its limit, which is not encoded ahead of the client. */
  private static final byte[] OVERSIZED_PART = {};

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

  public long getCachedBytes() {
    return parts.synchronous().policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** Returns the most heap that an uncompressed download holds while its client does not read. */
  public static long estimateTextBytes(ResultRows rows) {
    return computeTextBytesPerRow(rows.itemNames())
        * Math.min(rows.getRowCount(), (long) Pipeline.WINDOW_SIZE * RowBlock.MAX_ROW_COUNT);
  }

  private static long computeTextBytesPerRow(String[] itemNames) {
    int sampleCount = Math.min(NAME_SAMPLE_COUNT, itemNames.length);
    double meanLength =
        IntStream.range(0, sampleCount)
            .map(sample -> itemNames[sample * (itemNames.length / sampleCount)].length())
            .average()
            .orElse(0);
    return BYTES_PER_ROW + (long) (NAMES_PER_ROW * meanLength);
  }

  /** With {@code zstd}, the output is one Zstandard frame: common clients fail on several. */
  public void writeRows(ResultRows rows, boolean zstd, Executor executor, OutputStream output)
      throws IOException {
    long maxBytesPerRow = zstd ? BYTES_PER_ROW : computeTextBytesPerRow(rows.itemNames());
    IntFunction<CompletableFuture<byte[]>> starter =
        index -> {
          ResultRows block = rows.withBlocks(List.of(rows.blocks().get(index)));
          return parts.get(
              new Key(block, zstd),
              (_, _) ->
                  CompletableFuture.supplyAsync(
                      () ->
                          encodePart(
                              block.iterator().next(), zstd, maxBytesPerRow * block.getRowCount()),
                      executor));
        };
    if (zstd) {
      ZstdPartCompressor.writeFrameStart(output);
    }
    Iterator<RowBlock> blocks = rows.blocks().iterator();
    for (byte[] part : Pipeline.runInOrder(rows.blocks().size(), starter)) {
      RowBlock block = blocks.next();
      if (part.length > 0) {
        output.write(part);
      } else {
        streamBlock(rows.withBlocks(List.of(block)).iterator().next(), zstd, output);
      }
    }
    if (zstd) {
      ZstdPartCompressor.writeFrameEnd(output);
    }
  }

  private void streamBlock(ItemsetTable table, boolean zstd, OutputStream output)
      throws IOException {
    if (!zstd) {
      OutputFormat.NDJSON.write(ResultColumns.ofItemsets(table, 0, null), output);
      return;
    }
    for (int from = 0; from < table.getRowCount(); from += SLICE_ROW_COUNT) {
      int to = Math.min(table.getRowCount(), from + SLICE_ROW_COUNT);
      output.write(encodePart(Tables.sliceRows(table, from, to), true, Long.MAX_VALUE));
    }
  }

  /** Returns {@link #OVERSIZED_PART} if the part has more than {@code maxBytes}. */
  private byte[] encodePart(ItemsetTable table, boolean zstd, long maxBytes) {
    // NDJSON has no support column, so the basket count is not used.
    ResultColumns columns = ResultColumns.ofItemsets(table, 0, null);
    try {
      if (!zstd) {
        var text = new LimitedBuffer(BYTES_PER_ROW / 2 * table.getRowCount(), maxBytes);
        OutputFormat.NDJSON.write(columns, text);
        return text.isOversized ? OVERSIZED_PART : text.toByteArray();
      }
      ZstdPartCompressor compressor = idleCompressors.poll();
      compressor = compressor == null ? new ZstdPartCompressor() : compressor;
      OutputFormat.NDJSON.write(columns, compressor);
      byte[] part = compressor.finishPart();
      idleCompressors.add(compressor);
      return part.length > maxBytes ? OVERSIZED_PART : part;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Discards the arrays that would take it above {@code maxBytes}. */
  private static final class LimitedBuffer extends ByteArrayOutputStream {
    private final long maxBytes;
    private boolean isOversized;

    LimitedBuffer(int initialBytes, long maxBytes) {
      super(initialBytes);
      this.maxBytes = maxBytes;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      isOversized |= (long) count + length > maxBytes;
      if (!isOversized) {
        super.write(bytes, offset, length);
      }
    }
  }
}
