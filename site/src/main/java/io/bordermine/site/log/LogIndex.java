package io.bordermine.site.log;

import io.bordermine.core.SitePosition;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The headers of all durable records, in memory. Methods are thread-safe and do no I/O. */
public final class LogIndex {
  /** The unbroken hash chain from sequence 1. */
  private final List<IndexEntry> chain = new ArrayList<>();

  /** Recovered records beyond a gap. They join the chain when the gap is filled. */
  private final Map<Long, IndexEntry> detached = new HashMap<>();

  private final Object2LongOpenHashMap<String> insertByBatchId = new Object2LongOpenHashMap<>();
  private final Long2LongOpenHashMap expiryByInsert = new Long2LongOpenHashMap();
  private final NavigableSet<RecordHeader> liveInsertsByDate =
      new TreeSet<>(
          Comparator.comparingInt(RecordHeader::epochDay)
              .thenComparingLong(RecordHeader::getSequence));
  private final NavigableSet<Long> missingPayloads = new TreeSet<>();
  private long liveBytes;
  private RecordId committed = RecordId.ORIGIN;

  LogIndex() {}

  /** Returns the position after the last record of the chain. */
  public synchronized SitePosition getTail() {
    return getPosition(chain.size());
  }

  public synchronized SitePosition getPosition(long sequence) {
    return sequence == 0 ? SitePosition.ORIGIN : getHeader(sequence).position();
  }

  public synchronized RecordHeader getHeader(long sequence) {
    return getEntry(sequence).header();
  }

  public synchronized boolean containsRecord(RecordId id) {
    return id.sequence() >= 0
        && id.sequence() <= chain.size()
        && getPosition(id.sequence()).chainHash() == id.chainHash();
  }

  /**
   * Returns the last record that is known to have been durable on both copies. After a restart it
   * may be older than the last acknowledgement, and after corruption the chain may lack it.
   */
  public synchronized RecordId getCommitted() {
    return committed;
  }

  /** Returns whether the chain reaches the committed record. */
  public synchronized boolean isComplete() {
    return containsRecord(committed);
  }

  /** Raises the committed record to {@code id} if the chain contains both. */
  public synchronized void advanceCommitted(RecordId id) {
    if (id.sequence() > committed.sequence() && isComplete() && containsRecord(id)) {
      committed = id;
    }
  }

  public synchronized @Nullable RecordHeader findInsert(String batchId) {
    long sequence = insertByBatchId.getLong(batchId);
    return sequence == 0 ? null : getHeader(sequence);
  }

  public synchronized @Nullable RecordHeader findExpiry(long insertSequence) {
    long sequence = expiryByInsert.get(insertSequence);
    return sequence == 0 ? null : getHeader(sequence);
  }

  public synchronized boolean isExpiredAt(long insertSequence, long sequence) {
    RecordHeader expiry = findExpiry(insertSequence);
    return expiry != null && expiry.getSequence() <= sequence;
  }

  /** Returns up to {@code limit} unexpired batches dated before {@code epochDay}, oldest first. */
  public synchronized List<String> findBatchIdsBefore(long epochDay, int limit) {
    return liveInsertsByDate.stream()
        .takeWhile(insert -> insert.epochDay() < epochDay)
        .limit(limit)
        .map(RecordHeader::batchId)
        .toList();
  }

  /** Returns the sequences of the unexpired inserts that have no intact payload. */
  public synchronized List<Long> getMissingPayloads() {
    return List.copyOf(missingPayloads);
  }

  public synchronized boolean hasPayload(long sequence) {
    return sequence >= 1 && sequence <= chain.size() && getEntry(sequence).hasPayload();
  }

  /** Returns the payload size of all unexpired batches. */
  public synchronized long getLiveBytes() {
    return liveBytes;
  }

  /** Drops the records above {@code sequence}. Their frames remain until they are superseded. */
  public synchronized void truncateChain(long sequence) {
    while (chain.size() > sequence) {
      IndexEntry entry = chain.removeLast();
      RecordHeader header = entry.header();
      if (header.isInsert()) {
        insertByBatchId.removeLong(header.batchId());
        removeLiveInsert(entry);
      } else {
        expiryByInsert.remove(header.insertSequence());
        addLiveInsert(getEntry(header.insertSequence()));
      }
    }
  }

  synchronized IndexEntry getEntry(long sequence) {
    return chain.get(Math.toIntExact(sequence - 1));
  }

  synchronized List<IndexEntry> getEntries() {
    return new ArrayList<>(chain);
  }

  /** Replaces the content with the result of a recovery. */
  synchronized void resetEntries(Map<Long, IndexEntry> entries, RecordId recoveredCommitted) {
    truncateChain(0);
    detached.clear();
    detached.putAll(entries);
    committed = recoveredCommitted;
    addEntries(List.of());
  }

  /** Adds entries that link to the chain. An entry with a new hash replaces the chain's suffix. */
  synchronized void addEntries(List<IndexEntry> entries) {
    for (IndexEntry entry : entries) {
      if (containsRecord(entry.header().getId())) {
        replaceEntry(getEntry(entry.getSequence()), entry);
      } else {
        truncateChain(entry.getSequence() - 1);
        extendChain(entry);
      }
    }
    IndexEntry next;
    while ((next = detached.get(chain.size() + 1L)) != null
        && containsRecord(next.header().getPreviousId())) {
      extendChain(next);
    }
  }

  /** Updates a record's location, unless it has changed since {@code expected} was read. */
  synchronized void replaceEntry(IndexEntry expected, IndexEntry replacement) {
    long sequence = expected.getSequence();
    if (sequence <= chain.size() && getEntry(sequence).hasSameFrame(expected)) {
      chain.set((int) sequence - 1, replacement);
      if (liveInsertsByDate.contains(expected.header())) {
        removeLiveInsert(expected);
        addLiveInsert(replacement);
      }
    }
  }

  private void extendChain(IndexEntry entry) {
    RecordHeader header = entry.header();
    chain.add(entry);
    detached.remove(header.getSequence());
    if (header.isInsert()) {
      insertByBatchId.put(header.batchId(), header.getSequence());
      addLiveInsert(entry);
    } else {
      expiryByInsert.put(header.insertSequence(), header.getSequence());
      removeLiveInsert(getEntry(header.insertSequence()));
    }
  }

  private void addLiveInsert(IndexEntry insert) {
    liveInsertsByDate.add(insert.header());
    liveBytes += insert.header().summary().payloadSize();
    if (!insert.hasPayload()) {
      missingPayloads.add(insert.getSequence());
    }
  }

  private void removeLiveInsert(IndexEntry insert) {
    liveInsertsByDate.remove(insert.header());
    liveBytes -= insert.header().summary().payloadSize();
    missingPayloads.remove(insert.getSequence());
  }
}
