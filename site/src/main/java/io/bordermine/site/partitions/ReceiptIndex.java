package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.RecordHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The receipt tables of the partitions that are being written. Any other is read from the log when
 * it is needed.
 */
final class ReceiptIndex {
  private static final long MAX_CACHED_BYTES = 32 << 20;

  /** Writes to two dates alternate around midnight. */
  private static final int MIN_CACHED_DATES = 2;

  private static final Duration IDLE_TIMEOUT = Duration.ofHours(2);
  private static final Duration BULK_DATE_INTERVAL = Duration.ofMinutes(1);

  private final LogStore store;

  /** By epoch day, least recently used first. */
  private final LinkedHashMap<Integer, DateIndex> dates = new LinkedHashMap<>();

  private volatile long offHeapBytes;

  private static final class DateIndex {
    final ReceiptTable table;
    final long loadMillis;
    long lastUseMillis;

    DateIndex(ReceiptTable table, long loadMillis) {
      this.table = table;
      this.loadMillis = loadMillis;
    }
  }

  ReceiptIndex(LogStore store) {
    this.store = store;
  }

  /** Returns the size of the tables. Any thread may call it. */
  long getOffHeapBytes() {
    return offHeapBytes;
  }

  /** The group must have no expiry, and no receipts of the date unless its table is cached. */
  ReceiptTable getTable(Partition partition, long timeMillis) throws IOException {
    DateIndex date = dates.get(partition.epochDay);
    if (date == null) {
      var table = new ReceiptTable(store.getIndex(), predictReceiptCount(timeMillis));
      try {
        table.readBatches(store, partition);
      } catch (IOException | BordermineException e) {
        table.release();
        throw e;
      }
      date = new DateIndex(table, timeMillis);
    }
    date.lastUseMillis = timeMillis;
    dates.putLast(partition.epochDay, date);
    return date.table;
  }

  /** Adds the next record of the group, with the hashes of its payload if that has ids. */
  void addInsert(RecordHeader insert, @Nullable BasketHashes hashes) {
    DateIndex date = dates.get(insert.epochDay());
    if (date != null && hashes != null && !insert.summary().receipts().isStaged()) {
      date.table.addBatch(insert, hashes, new BitSet());
    }
  }

  /** Adds the next record of the group, which expires {@code insert}. */
  void addExpiry(RecordHeader insert) {
    DateIndex date = dates.get(insert.epochDay());
    if (date != null && (!Partition.hasIds(insert) || date.table.addExpiry(insert))) {
      evictDate(insert.epochDay());
    }
  }

  /** Call it between groups, when all records are in the log and a date can be read again. */
  void evictUnusedDates(long timeMillis) {
    long byteCount = 0;
    for (DateIndex date : dates.values()) {
      byteCount += date.table.getByteSize();
    }
    while (!dates.isEmpty()) {
      Map.Entry<Integer, DateIndex> eldest = dates.firstEntry();
      boolean idle =
          Math.abs(timeMillis - eldest.getValue().lastUseMillis) > IDLE_TIMEOUT.toMillis();
      if (!idle && (byteCount <= MAX_CACHED_BYTES || dates.size() <= MIN_CACHED_DATES)) {
        break;
      }
      byteCount -= eldest.getValue().table.getByteSize();
      evictDate(eldest.getKey());
    }
    offHeapBytes = byteCount;
  }

  void evictAllDates() {
    List.copyOf(dates.keySet()).forEach(this::evictDate);
  }

  /** A bulk load fills a date at once, like the previous one. A live date's table grows all day. */
  private long predictReceiptCount(long timeMillis) {
    DateIndex previous = dates.isEmpty() ? null : dates.lastEntry().getValue();
    return previous != null && timeMillis - previous.loadMillis < BULK_DATE_INTERVAL.toMillis()
        ? previous.table.getReceiptCount()
        : 0;
  }

  void evictDate(int epochDay) {
    DateIndex date = dates.remove(epochDay);
    if (date != null) {
      date.table.release();
    }
  }
}
