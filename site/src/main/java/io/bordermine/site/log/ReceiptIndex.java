package io.bordermine.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.PackedNames;
import io.bordermine.site.log.ReceiptSummary.Removal;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the receipts of a new batch that are in the window. A receipt's identity includes its date,
 * so only the dates that are being written are indexed; any other is read from the log when it is
 * needed. Confined to the primary's disk queue.
 */
public final class ReceiptIndex {
  /** At up to 16 bytes each, their indexes fit the 8 MiB of a record header. */
  private static final int MAX_REPLACED_COUNT = 500_000;

  private static final long MAX_CACHED_BYTES = 32 << 20;

  /** Writes to two dates alternate around midnight. */
  private static final int MIN_CACHED_DATES = 2;

  private static final Duration IDLE_TIMEOUT = Duration.ofHours(2);

  private static final Duration BULK_DATE_INTERVAL = Duration.ofMinutes(1);

  /** Starts the id of each batch that the {@code ingest} of release 0.1.0 wrote. */
  private static final String LEGACY_FILE_PREFIX = "v1.";

  // The values of a receipt in its table.
  private static final int ITEM_HASH = 0;
  private static final int INSERT_SEQUENCE = 1;

  private final LogStore store;
  private final LogIndex index;

  /** By epoch day, least recently used first. */
  private final LinkedHashMap<Integer, DateIndex> dates = new LinkedHashMap<>();

  /** The last record that the tables reflect; null within a group, and after one has failed. */
  private @Nullable SitePosition indexedPosition;

  private volatile long offHeapBytes;

  private static final class DateIndex {
    /** By id hash. Receipts of expired batches remain until they are half of the table. */
    final NativeHashTable receipts = new NativeHashTable(2);

    final LongSet legacyContentHashes = new LongOpenHashSet();
    long expiredCount;
    long loadMillis;
    long lastUseMillis;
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
      List.copyOf(dates.keySet()).forEach(this::evictDate);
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
   * the baskets that it replaces. Earlier records of the group must not be expiries, and with
   * {@code replace} there must be none.
   *
   * @throws BordermineException if a receipt has other items and {@code replace} is false
   */
  public EncodedBatch resolveBatch(
      EncodedBatch request, int epochDay, boolean replace, long timeMillis) throws IOException {
    BasketHashes hashes = request.hashes();
    if (hashes == null) {
      return request;
    }
    DateIndex date = loadDate(epochDay, timeMillis);
    date.lastUseMillis = timeMillis;
    BitSet skipped = findRepeatedReceipts(request, hashes);
    int basketCount = request.summary().basketCount();
    if (date.legacyContentHashes.contains(request.summary().contentHash())) {
      skipped.set(0, basketCount);
    }
    BitSet changed = new BitSet();
    Map<Long, LongSet> changedIdsByInsert = new TreeMap<>();
    for (int basket = 0; basket < basketCount; basket++) {
      long idHash = hashes.idHashes()[basket];
      long slot = date.receipts.findSlot(idHash);
      if (slot == NativeHashTable.ABSENT || skipped.get(basket)) {
        continue;
      }
      long sequence = date.receipts.getValue(slot, INSERT_SEQUENCE);
      if (index.isExpiredAt(sequence, Long.MAX_VALUE)) {
        continue;
      }
      if (date.receipts.getValue(slot, ITEM_HASH) == hashes.itemHashes()[basket]) {
        skipped.set(basket);
      } else {
        changed.set(basket);
        changedIdsByInsert.computeIfAbsent(sequence, _ -> new LongOpenHashSet()).add(idHash);
      }
    }
    if (!changed.isEmpty() && !replace) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          ("%d receipts of %s, the first with id '%s', conflict with receipts in the window that have other"
                  + " items; to correct those, pass replace=true (ingest --replace) with all items of each receipt")
              .formatted(
                  changed.cardinality(),
                  LocalDate.ofEpochDay(epochDay),
                  readId(request, changed.nextSetBit(0))));
    }
    if (changed.cardinality() > MAX_REPLACED_COUNT) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the batch replaces %d receipts, but the limit is %d; split it"
              .formatted(changed.cardinality(), MAX_REPLACED_COUNT));
    }
    return reviseBatch(request, skipped, findRemovals(changedIdsByInsert));
  }

  /** Adds the next record of the group, with the hashes of its stored baskets if they have ids. */
  public void addRecord(RecordHeader header, @Nullable BasketHashes hashes) {
    DateIndex date = dates.get(header.epochDay());
    if (hashes != null) {
      addReceipts(requireNonNull(date), header.getSequence(), hashes);
    } else if (!header.isInsert() && date != null) {
      date.expiredCount += header.summary().basketCount();
      if (date.expiredCount > date.receipts.size() / 2 || isLegacyFile(header)) {
        evictDate(header.epochDay());
      }
    }
  }

  /** Returns the baskets that repeat an earlier receipt of the same request. */
  private static BitSet findRepeatedReceipts(EncodedBatch request, BasketHashes hashes)
      throws IOException {
    BitSet repeated = new BitSet();
    var firstBaskets = new Long2IntOpenHashMap(hashes.idHashes().length, Hash.FAST_LOAD_FACTOR);
    firstBaskets.defaultReturnValue(-1);
    for (int basket = 0; basket < hashes.idHashes().length; basket++) {
      long idHash = hashes.idHashes()[basket];
      int first = idHash == BasketHashes.NO_ID ? -1 : firstBaskets.putIfAbsent(idHash, basket);
      if (first < 0) {
        continue;
      }
      if (hashes.itemHashes()[first] != hashes.itemHashes()[basket]) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            "baskets %d and %d of the batch have the id '%s' but other items"
                .formatted(first + 1, basket + 1, readId(request, basket)));
      }
      repeated.set(basket);
    }
    return repeated;
  }

  private static String readId(EncodedBatch request, int basket) throws IOException {
    PackedNames ids = requireNonNull(BatchCodec.decodeBatch(request.payload()).ids());
    return new String(ids.selectNames(new int[] {basket}).getBytes(), UTF_8);
  }

  private List<Removal> findRemovals(Map<Long, LongSet> idHashesByInsert) throws IOException {
    List<Removal> removals = new ArrayList<>();
    for (Map.Entry<Long, LongSet> insert : idHashesByInsert.entrySet()) {
      long[] idHashes = readHashes(insert.getKey(), 0).idHashes();
      IntStream baskets =
          IntStream.range(0, idHashes.length)
              .filter(basket -> insert.getValue().contains(idHashes[basket]));
      removals.add(new Removal(insert.getKey(), IntArrayList.toList(baskets)));
    }
    return removals;
  }

  private static EncodedBatch reviseBatch(
      EncodedBatch request, BitSet skipped, List<Removal> removals) throws IOException {
    EncodedBatch stored =
        skipped.isEmpty()
            ? request
            : EncodedBatch.of(BatchCodec.decodeBatch(request.payload()).removeBaskets(skipped));
    var summary =
        new BatchSummary(
            stored.summary().basketCount(),
            request.summary().contentHash(),
            stored.summary().payloadSize(),
            stored.summary().payloadCrc(),
            new ReceiptSummary(
                request.summary().receipts().hash(), skipped.cardinality(), removals));
    return new EncodedBatch(summary, stored.payload(), stored.hashes());
  }

  private DateIndex loadDate(int epochDay, long timeMillis) throws IOException {
    DateIndex date = dates.get(epochDay);
    if (date == null) {
      date = new DateIndex();
      date.loadMillis = timeMillis;
      date.receipts.reserveSlots(predictReceiptCount(timeMillis));
      for (long sequence : index.findLiveInserts(epochDay, epochDay)) {
        RecordHeader insert = index.getHeader(sequence);
        if (insert.summary().receipts().hasIds()) {
          addReceipts(date, sequence, readHashes(sequence, Integer.MAX_VALUE));
        } else if (isLegacyFile(insert)) {
          date.legacyContentHashes.add(insert.summary().contentHash());
        }
      }
    }
    dates.putLast(epochDay, date);
    return date;
  }

  /** A bulk load fills a date at once, like the previous one. A live date's table grows all day. */
  private long predictReceiptCount(long timeMillis) {
    DateIndex previous = dates.isEmpty() ? null : dates.lastEntry().getValue();
    return previous != null && timeMillis - previous.loadMillis < BULK_DATE_INTERVAL.toMillis()
        ? previous.receipts.size()
        : 0;
  }

  private static boolean isLegacyFile(RecordHeader header) {
    return header.batchId().startsWith(LEGACY_FILE_PREFIX);
  }

  private BasketHashes readHashes(long insertSequence, int revisionCount) throws IOException {
    BatchContent content = store.readContent(insertSequence, revisionCount);
    if (content == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "receipts of this date cannot be checked until the corrupt batch at sequence %d is repaired or expired"
              .formatted(insertSequence));
    }
    return BasketHashes.of(content);
  }

  private static void addReceipts(DateIndex date, long insertSequence, BasketHashes hashes) {
    for (int basket = 0; basket < hashes.idHashes().length; basket++) {
      long idHash = hashes.idHashes()[basket];
      if (idHash != BasketHashes.NO_ID) {
        long slot = date.receipts.findSlot(idHash);
        slot = slot == NativeHashTable.ABSENT ? date.receipts.addSlot(idHash) : slot;
        date.receipts.setValue(slot, ITEM_HASH, hashes.itemHashes()[basket]);
        date.receipts.setValue(slot, INSERT_SEQUENCE, insertSequence);
      }
    }
  }

  private void evictDate(int epochDay) {
    requireNonNull(dates.remove(epochDay)).receipts.release();
  }
}
