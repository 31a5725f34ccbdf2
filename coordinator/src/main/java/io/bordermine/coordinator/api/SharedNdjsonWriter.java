package io.bordermine.coordinator.api;

import com.github.luben.zstd.Zstd;
import io.bordermine.core.ItemsetTable;
import io.bordermine.export.ResultColumns;
import io.bordermine.export.RowEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole results as NDJSON. Concurrent downloads of one table share its encoded blocks, and
 * other threads encode the next blocks while one is being sent.
 */
final class SharedNdjsonWriter {
  private static final int BLOCK_ROW_COUNT = 4096;
  private static final int PREFETCH_BLOCK_COUNT = 8;

  private static final int ZSTD_LEVEL = 1;

  private record Key(ItemsetTable table, boolean zstd) {}

  private final ResourceLimit memory;
  private final Map<Key, EncodedTable> activeTables = new HashMap<>();

  SharedNdjsonWriter(long memoryBudgetBytes) {
    memory = new ResourceLimit(memoryBudgetBytes, "bytes of encoded results");
  }

  /** With {@code zstd}, each block is one Zstandard frame. */
  void writeTable(ItemsetTable table, long basketCount, boolean zstd, OutputStream output)
      throws IOException {
    Key key = new Key(table, zstd);
    EncodedTable encoded;
    synchronized (activeTables) {
      encoded =
          activeTables.computeIfAbsent(
              key, _ -> new EncodedTable(ResultColumns.ofItemsets(table, basketCount, null), zstd));
      encoded.readerCount++;
    }
    try {
      encoded.writeBlocks(output);
    } finally {
      synchronized (activeTables) {
        if (--encoded.readerCount == 0) {
          activeTables.remove(key);
          encoded.releaseMemory();
        }
      }
    }
  }

  private final class EncodedTable {
    private final RowEncoder encoder;
    private final boolean zstd;
    private final int rowCount;
    private final Block[] blocks;
    private final ResourceLimit.Reservation reservation = memory.createReservation();
    private long cachedBytes;
    private volatile boolean caching = true;
    private int readerCount;

    EncodedTable(ResultColumns columns, boolean zstd) {
      this.zstd = zstd;
      encoder = RowEncoder.forNdjson(columns);
      rowCount = columns.getRowCount();
      blocks = new Block[Math.ceilDiv(rowCount, BLOCK_ROW_COUNT)];
      Arrays.setAll(blocks, index -> new Block(index * BLOCK_ROW_COUNT));
    }

    void writeBlocks(OutputStream output) throws IOException {
      for (int index = 0; index < blocks.length; index++) {
        int prefetchEnd = Math.min(blocks.length, index + 1 + PREFETCH_BLOCK_COUNT);
        for (int next = index + 1; caching && next < prefetchEnd; next++) {
          if (!blocks[next].prefetched.getAndSet(true)) {
            ForkJoinPool.commonPool().execute(blocks[next]::getBytes);
          }
        }
        output.write(blocks[index].getBytes());
      }
    }

    /** Once the budget is exhausted, each reader encodes the remaining blocks itself. */
    private synchronized boolean tryReserve(int byteCount) {
      cachedBytes += byteCount;
      caching = caching && reservation.tryResize(cachedBytes);
      return caching;
    }

    synchronized void releaseMemory() {
      caching = false;
      reservation.close();
    }

    private final class Block {
      private final int firstRow;
      private final AtomicBoolean prefetched = new AtomicBoolean();
      private byte @Nullable [] cached;

      Block(int firstRow) {
        this.firstRow = firstRow;
      }

      /** The first caller encodes, so a reader never waits for a task that has not started. */
      synchronized byte[] getBytes() {
        if (cached != null) {
          return cached;
        }
        byte[] bytes = encoder.encodeRows(firstRow, Math.min(rowCount, firstRow + BLOCK_ROW_COUNT));
        if (zstd) {
          bytes = Zstd.compress(bytes, ZSTD_LEVEL);
        }
        if (tryReserve(bytes.length)) {
          cached = bytes;
        }
        return bytes;
      }
    }
  }
}
