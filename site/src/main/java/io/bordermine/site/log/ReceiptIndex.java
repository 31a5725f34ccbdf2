package io.bordermine.site.log;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.SitePosition;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the receipts of a new batch that are in the window. A receipt's identity includes its date,
 * so only the dates that are being written are indexed; any other is read from the log when it is
 * needed. Confined to the primary's disk queue.
 */
public final class ReceiptIndex {

  private static final long MAX_CACHED_BYTES = 32 << 20;

  /** Writes to two dates alternate around midnight. */
  private static final int MIN_CACHED_DATES = 2;

  private static final Duration IDLE_TIMEOUT = Duration.ofHours(2);

  private static final Duration BULK_DATE_INTERVAL = Duration.ofMinutes(1);

  private final LogStore store;
  private final LogIndex index;

  /** By epoch day, least recently used first. */
  private final LinkedHashMap<Integer, DateIndex> dates = new LinkedHashMap<>();

  /** The last record that the tables reflect; null within a group, and after one has failed. */
  private @Nullable SitePosition indexedPosition;

  private volatile long offHeapBytes;

  private static final class DateIndex {
    final DateReceipts receipts;
    long loadMillis;
    long lastUseMillis;

    DateIndex(DateReceipts receipts) {
      this.receipts = receipts;
    }
  }

  public ReceiptIndex(LogStore store) {
    this.store = store;
    index = store.getIndex();
  }

  /** Returns the size of the tables. Any thread may call it. */
  public long getOffHeapBytes() {
    return offHeapBytes;
  }

  /** Starts a group of records after {@code tail}, which is the end of the log. */
  public void startGroup(SitePosition tail) {
    // An append has failed, or a reconciliation has changed the log.
    if (!tail.equals(indexedPosition)) {
      evictAllDates();
    }
    indexedPosition = null;
  }

  /** Ends a group whose records are in the log, so that dates can be evicted and read again. */
  public void finishGroup(SitePosition tail, long timeMillis) {
    indexedPosition = tail;
    long byteCount = 0;
    for (DateIndex date : dates.values()) {
      byteCount += date.receipts.getByteSize();
    }
    while (!dates.isEmpty()) {
      Map.Entry<Integer, DateIndex> eldest = dates.firstEntry();
      boolean idle =
          Math.abs(timeMillis - eldest.getValue().lastUseMillis) > IDLE_TIMEOUT.toMillis();
      if (!idle && (byteCount <= MAX_CACHED_BYTES || dates.size() <= MIN_CACHED_DATES)) {
        break;
      }
      byteCount -= eldest.getValue().receipts.getByteSize();
      evictDate(eldest.getKey());
    }
    offHeapBytes = byteCount;
  }

  /**
   * Returns what the log stores for {@code request}: its baskets without the skipped receipts, and
   * its revisions of other batches. Earlier records of the group must be inserts with ids, and
   * there must be none unless the mode is {@code ADD}. The caller must append the result.
   *
   * @throws BordermineException if the request conflicts with the window
   */
  public EncodedBatch resolveBatch(
      String batchId, EncodedBatch request, int epochDay, InsertOptions options, long timeMillis)
      throws IOException {
    var outcome = new InsertOutcome(request);
    boolean staged = options.mode() == InsertOptions.Mode.STAGE;
    if (options.mode() == InsertOptions.Mode.REPLACE_DATES) {
      new DateReplacement(store, batchId)
          .addRevisions(request, epochDay, options.partCount(), outcome);
      evictAllDates();
    } else if (request.hashes() != null && !staged) {
      DateIndex date = loadDate(epochDay, timeMillis);
      date.lastUseMillis = timeMillis;
      date.receipts.compareRequest(request, options, outcome);
    }
    return request.applyOutcome(outcome, staged);
  }

  /** Adds the next record of the group, with the hashes of its stored baskets if they have ids. */
  public void addInsert(RecordHeader insert, @Nullable BasketHashes hashes) {
    DateIndex date = dates.get(insert.epochDay());
    if (date != null && !insert.summary().receipts().isStaged()) {
      date.receipts.addInsert(insert, hashes);
    }
  }

  /** Adds the next record of the group, which expires {@code insert}. */
  public void addExpiry(RecordHeader insert) {
    DateIndex date = dates.get(insert.epochDay());
    if (!insert.summary().receipts().revisions().isEmpty()) {
      evictAllDates();
    } else if (date != null && date.receipts.addExpiry(insert)) {
      evictDate(insert.epochDay());
    }
  }

  /** Adds the next record of the group, which moves the receipts of a batch. */
  public void addRelocation(RecordHeader insert) {
    if (dates.containsKey(insert.epochDay())) {
      evictDate(insert.epochDay());
    }
  }

  private DateIndex loadDate(int epochDay, long timeMillis) throws IOException {
    DateIndex date = dates.get(epochDay);
    if (date == null) {
      date = new DateIndex(new DateReceipts(index, epochDay, predictReceiptCount(timeMillis)));
      date.loadMillis = timeMillis;
      try {
        date.receipts.loadBatches(store);
      } catch (IOException | BordermineException e) {
        date.receipts.release();
        throw e;
      }
    }
    dates.putLast(epochDay, date);
    return date;
  }

  /** A bulk load fills a date at once, like the previous one. A live date's table grows all day. */
  private long predictReceiptCount(long timeMillis) {
    DateIndex previous = dates.isEmpty() ? null : dates.lastEntry().getValue();
    return previous != null && timeMillis - previous.loadMillis < BULK_DATE_INTERVAL.toMillis()
        ? previous.receipts.getReceiptCount()
        : 0;
  }

  private void evictAllDates() {
    List.copyOf(dates.keySet()).forEach(this::evictDate);
  }

  private void evictDate(int epochDay) {
    requireNonNull(dates.remove(epochDay)).receipts.release();
  }
}
