package io.bordermine.site.log.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.SitePosition;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.Checksums;
import io.bordermine.site.log.format.LogBase;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.wire.Transition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The headers of all durable records, off the heap. Methods are thread-safe. Only those that change
 * the index, or that read an old record which the page cache has evicted, can wait for the disk.
 */
public final class LogIndex {
  /**
   * The unbroken hash chain from {@link #base} to {@link #tail}, and recovered records beyond a
   * gap, which join the chain when the gap is filled.
   */
  private EntryTable entries;

  private final Disk disk;
  private NativeHashTable insertsByBatchId;
  private LiveBatches liveBatches = new LiveBatches();
  private RetainedBatches retainedBatches = new RetainedBatches();

  private RevisionTable revisions;
  private final Erasures erasures = new Erasures();

  private final NavigableSet<Long> missingPayloads = new TreeSet<>();
  private long liveBytes;
  private LogBase base = LogBase.ORIGIN;
  private SitePosition tail = SitePosition.ORIGIN;
  private RecordId committed = RecordId.ORIGIN;

  /** Large tables are mapped from temporary files of {@code disk}. */
  public LogIndex(Disk disk) {
    this.disk = disk;
    entries = new EntryTable(disk);
    revisions = new RevisionTable(disk);
    insertsByBatchId = new NativeHashTable(1, disk);
  }

  /** Returns the position after the last record of the chain. */
  public synchronized SitePosition getTail() {
    return tail;
  }

  public synchronized SitePosition getPosition(long sequence) {
    return sequence == base.getSequence() ? base.position() : getHeader(sequence).position();
  }

  public synchronized RecordHeader getHeader(long sequence) {
    return getEntry(sequence).header();
  }

  /** Returns nothing for a record that has been dropped or truncated meanwhile. */
  public synchronized Optional<RecordHeader> findHeader(long sequence) {
    return isInChain(sequence) ? Optional.of(getHeader(sequence)) : Optional.empty();
  }

  public Erasures getErasures() {
    return erasures;
  }

  /** Returns the sequence of the last committed erasure, or 0. */
  public synchronized long findLastErasure() {
    return erasures.findLastSequence(committed.sequence());
  }

  public synchronized LogBase getBase() {
    return base;
  }

  /** A record below the base can no longer be compared, and counts as contained. */
  public synchronized boolean containsRecord(RecordId id) {
    return (id.sequence() >= 0 && id.sequence() < base.getSequence())
        || id.equals(RecordId.of(base.position()))
        || (isInChain(id.sequence()) && entries.getChainHash(id.sequence()) == id.chainHash());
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

  /** Returns the last insert of an id: the other copy may have dropped an earlier one. */
  public @Nullable RecordHeader findInsert(String batchId) {
    return findInsertAt(batchId, Long.MAX_VALUE);
  }

  /** Like {@link #findInsert}, but ignores the records after {@code sequence}. */
  public synchronized @Nullable RecordHeader findInsertAt(String batchId, long sequence) {
    RecordHeader last = null;
    long hash = hashBatchId(batchId);
    for (long slot = insertsByBatchId.findSlot(hash);
        slot != NativeHashTable.ABSENT;
        slot = insertsByBatchId.findNextSlot(hash, slot)) {
      RecordHeader insert = getHeader(insertsByBatchId.getValue(slot, 0));
      if (insert.batchId().equals(batchId)
          && insert.getSequence() <= sequence
          && (last == null || insert.getSequence() > last.getSequence())) {
        last = insert;
      }
    }
    return last;
  }

  /** Returns the record that has expired or relocated an insert. */
  public synchronized @Nullable RecordHeader findExpiry(long insertSequence) {
    long sequence = getExpirySequence(insertSequence);
    return sequence == 0 ? null : getHeader(sequence);
  }

  public synchronized boolean isExpiredAt(long insertSequence, long sequence) {
    long expirySequence = getExpirySequence(insertSequence);
    return insertSequence <= base.getSequence()
        || (expirySequence != 0 && expirySequence <= sequence);
  }

  /** Returns up to {@code limit} retained inserts of an inclusive range of days, oldest first. */
  public synchronized long[] findRetainedInserts(long firstDay, long lastDay, int limit) {
    return retainedBatches.findSequences(firstDay, lastDay, limit);
  }

  public synchronized boolean hasRetainedBatches() {
    return !retainedBatches.isEmpty();
  }

  public synchronized List<RetainedDate> listRetainedDates() {
    return retainedBatches.listDates();
  }

  /**
   * Returns the record that has retained an insert, while that is neither reinserted nor purged.
   */
  public synchronized @Nullable RecordHeader findRetention(long insertSequence) {
    long link = isInChain(insertSequence) ? entries.getExpirySequence(insertSequence) : 0;
    return link < 0 ? getHeader(-link) : null;
  }

  /**
   * Returns the record that took an insert out of the window, if it is outside at {@code sequence}.
   */
  public synchronized @Nullable RecordHeader findRemovalAt(long insertSequence, long sequence) {
    RecordHeader expiry = findExpiry(insertSequence);
    RecordHeader removal = expiry == null ? findRetention(insertSequence) : resolvePurge(expiry);
    return removal != null && removal.getSequence() <= sequence ? removal : null;
  }

  /** A purge changes nothing for clients, so it stands for the automatic expiry before it. */
  public RecordHeader resolvePurge(RecordHeader record) {
    return record.getTransition() == Transition.TRANSITION_PURGE
        ? getHeader(record.fields().getRetainSequence())
        : record;
  }

  /**
   * Returns the {@code rank}th latest date that has a live or retained batch, or {@link
   * Long#MIN_VALUE} if there are fewer.
   */
  public synchronized long findLatestDay(long rank) {
    long day = RecordHeader.UNDATED;
    for (long count = 0; count < rank && day != Long.MIN_VALUE; count++) {
      day = Math.max(liveBatches.findPreviousDay(day), retainedBatches.findPreviousDay(day));
    }
    return day;
  }

  /**
   * Returns the insert sequences of the batches of an inclusive range of epoch days that are
   * neither expired nor retained, oldest first.
   */
  public long[] findLiveInserts(long firstDay, long lastDay) {
    return findLiveInserts(firstDay, lastDay, Integer.MAX_VALUE);
  }

  public synchronized long[] findLiveInserts(long firstDay, long lastDay, int limit) {
    return liveBatches.findSequences(firstDay, lastDay, limit);
  }

  public synchronized boolean hasCommittedBaskets(int epochDay) {
    long sequence = committed.sequence();
    return LongStream.of(findLiveInserts(epochDay, epochDay))
        .anyMatch(insert ->
            insert <= sequence && countRemainingBasketsAt(getHeader(insert), sequence) > 0);
  }

  /** Returns the last day before {@code epochDay} with a live batch, or {@link Long#MIN_VALUE}. */
  synchronized long findPreviousLiveDay(long epochDay) {
    return liveBatches.findPreviousDay(epochDay);
  }

  /** Returns the epoch days of an inclusive range that have unexpired batches, in order. */
  public synchronized int[] findLiveDays(long firstDay, long lastDay) {
    return liveBatches.findDays(firstDay, lastDay);
  }

  /** Like {@link #findLiveInserts}, but ignores the records after {@code sequence}. */
  public synchronized long[] findLiveInsertsAt(long firstDay, long lastDay, long sequence) {
    // The first later record of a batch tells whether it was live or retained.
    Map<Long, Boolean> wasLive = new HashMap<>();
    for (long later = tail.sequence(); later > sequence; later--) {
      RecordHeader header = getHeader(later);
      long changed = header.isInsert() ? header.getEndedSequence() : header.insertSequence();
      if (isInChain(changed)) {
        wasLive.put(changed, header.fields().getRetainSequence() == 0);
      }
    }
    // The bitmaps supply the order by date, and the lock hides this change from other threads.
    wasLive.forEach((insert, live) -> liveBatches.setLive(getHeader(insert), live));
    long[] sequences = findLiveInserts(firstDay, lastDay);
    wasLive.forEach((insert, _) ->
        liveBatches.setLive(getHeader(insert), entries.getExpirySequence(insert) == 0));
    return Arrays.stream(sequences).filter(insert -> insert <= sequence).toArray();
  }

  /** Returns the revisions that {@code header} makes to batches above the base. */
  public synchronized List<Revision> getRevisionsBy(RecordHeader header) {
    List<Revision> made = header.summary().receipts().revisions();
    return made.isEmpty()
        ? made
        : made.stream().filter(revision -> isInChain(revision.insertSequence())).toList();
  }

  /** Returns the revisions that later inserts have made to a batch, in log order. */
  public synchronized List<Revision> getRevisions(long insertSequence) {
    return List.copyOf(getRevisionMap(insertSequence).values());
  }

  /** Returns the number of revisions of a batch before {@code sequence}. */
  public synchronized int countRevisionsBefore(long insertSequence, long sequence) {
    return revisions.countRevisionsBefore(insertSequence, sequence);
  }

  /** Returns the number of baskets that {@code insert} has in the window until it expires. */
  public int countRemainingBaskets(RecordHeader insert) {
    return countRemainingBasketsAt(insert, Long.MAX_VALUE);
  }

  /** Like {@link #countRemainingBaskets}, but ignores the records after {@code sequence}. */
  public synchronized int countRemainingBasketsAt(RecordHeader insert, long sequence) {
    int count = insert.summary().basketCount();
    for (Revision revision :
        getRevisionMap(insert.getSequence()).headMap(sequence, true).values()) {
      count +=
          revision.kind() == Revision.Kind.ACTIVATE
              ? revision.basketCount()
              : -revision.basketCount();
    }
    return count;
  }

  /** Returns whether revisions up to {@code sequence} have removed all baskets of a batch. */
  public synchronized boolean isEmptiedAt(long insertSequence, long sequence) {
    return isInChain(insertSequence)
        && countRevisionsBefore(insertSequence, sequence + 1) > 0
        && countRemainingBasketsAt(getHeader(insertSequence), sequence) == 0;
  }

  /** Returns whether {@code insert} is staged and has not been activated. */
  public boolean awaitsActivation(RecordHeader insert) {
    return awaitsActivationAt(insert, Long.MAX_VALUE);
  }

  /** Like {@link #awaitsActivation}, but ignores the records after {@code sequence}. */
  public synchronized boolean awaitsActivationAt(RecordHeader insert, long sequence) {
    return insert.summary().receipts().isStaged()
        && getRevisionMap(insert.getSequence()).floorKey(sequence) == null;
  }

  /** Returns false for a batch that is still staged, or whose date has since been replaced. */
  public synchronized boolean isActive(RecordHeader insert) {
    Map.Entry<Long, Revision> last = getRevisionMap(insert.getSequence()).lastEntry();
    return last == null
        ? !insert.summary().receipts().isStaged()
        : last.getValue().kind() != Revision.Kind.CLEAR;
  }

  /**
   * Returns the payload's baskets that are outside the window after {@code revisionCount}
   * revisions.
   */
  public synchronized BitSet findAbsentBaskets(long insertSequence, int revisionCount) {
    BitSet absent = new BitSet();
    if (isInChain(insertSequence)) {
      BatchSummary summary = getHeader(insertSequence).summary();
      absent.set(summary.basketCount(), summary.getStoredCount());
      getRevisionMap(insertSequence).values().stream()
          .limit(revisionCount)
          .forEach(revision -> revision.applyTo(absent, summary.getStoredCount()));
    }
    return absent;
  }

  /** Returns the number of baskets that {@code revisionCount} revisions leave of a batch. */
  public synchronized int countBaskets(long insertSequence, int revisionCount) {
    BatchSummary summary = getHeader(insertSequence).summary();
    return revisionCount == 0
        ? summary.basketCount()
        : summary.getStoredCount() - findAbsentBaskets(insertSequence, revisionCount).cardinality();
  }

  /** Returns the payload's baskets that an unexpired batch has taken out of the window. */
  public synchronized BitSet findCorrectedBaskets(long insertSequence) {
    BitSet corrected = new BitSet();
    RecordHeader insert = getHeader(insertSequence);
    getRevisionMap(insertSequence)
        .forEach((sequence, revision) -> {
          boolean holds =
              revision.kind() == Revision.Kind.CLEAR
                  ? hasLiveReplacement(sequence, insert.epochDay(), Long.MAX_VALUE)
                  : getExpirySequence(sequence) == 0;
          if (holds) {
            revision.applyTo(corrected, insert.summary().getStoredCount());
          }
        });
    return corrected;
  }

  /**
   * Returns whether, at {@code sequence}, an unexpired replacement of its date has cleared a batch.
   */
  public synchronized boolean isOutdatedAt(RecordHeader insert, long sequence) {
    return getRevisionMap(insert.getSequence()).headMap(sequence, true).entrySet().stream()
        .anyMatch(revision ->
            revision.getValue().kind() == Revision.Kind.CLEAR
                && hasLiveReplacement(revision.getKey(), insert.epochDay(), sequence));
  }

  /**
   * Returns whether an insert is unexpired and intact, and no correction depends on its sequence.
   */
  public synchronized boolean isRelocatable(long insertSequence) {
    return hasPayload(insertSequence)
        && entries.getExpirySequence(insertSequence) == 0
        && getRevisionMap(insertSequence).entrySet().stream()
            .allMatch(revision ->
                revision.getValue().kind() == Revision.Kind.ACTIVATE
                    && !correctsLiveBatch(getHeader(revision.getKey())))
        && !correctsLiveBatch(getHeader(insertSequence));
  }

  private boolean correctsLiveBatch(RecordHeader insert) {
    return getRevisionsBy(insert).stream()
        .anyMatch(revision ->
            revision.kind() != Revision.Kind.ACTIVATE
                && getExpirySequence(revision.insertSequence()) == 0);
  }

  /**
   * Returns whether a replacement of dates, or one that has replaced it in turn, still has an
   * unexpired batch of {@code epochDay}.
   */
  private boolean hasLiveReplacement(long replacementSequence, int epochDay, long lastSequence) {
    for (long replacement = replacementSequence; replacement != 0; ) {
      long[] parts = findParts(getHeader(replacement), epochDay);
      if (LongStream.of(parts).anyMatch(part -> !isExpiredAt(part, lastSequence))) {
        return true;
      }
      replacement =
          LongStream.of(parts)
              .mapToObj(part -> getRevisionMap(part).floorEntry(lastSequence))
              .filter(last -> last != null && last.getValue().kind() == Revision.Kind.CLEAR)
              .mapToLong(Map.Entry::getKey)
              .findFirst()
              .orElse(0);
    }
    return false;
  }

  private long[] findParts(RecordHeader replacement, int epochDay) {
    LongStream parts =
        getRevisionsBy(replacement).stream()
            .filter(revision -> revision.kind() == Revision.Kind.ACTIVATE)
            .mapToLong(Revision::insertSequence);
    return LongStream.concat(LongStream.of(replacement.getSequence()), parts)
        .filter(sequence -> getHeader(sequence).epochDay() == epochDay)
        .toArray();
  }

  private NavigableMap<Long, Revision> getRevisionMap(long insertSequence) {
    return revisions.getRevisions(insertSequence);
  }

  /** Returns the size of the tables that are not mapped from files. */
  public synchronized long getOffHeapBytes() {
    return streamBlocks()
        .filter(block -> !block.isMapped())
        .mapToLong(NativeBlock::getByteSize)
        .sum();
  }

  public synchronized long getMappedBytes() {
    return streamBlocks().filter(NativeBlock::isMapped).mapToLong(NativeBlock::getByteSize).sum();
  }

  /** Leaves the mapped tables to the page cache, after a pass over many records. */
  public void unloadMappedBlocks() {
    List<NativeBlock> blocks;
    synchronized (this) {
      blocks = streamBlocks().filter(NativeBlock::isMapped).toList();
    }
    for (NativeBlock block : blocks) {
      synchronized (this) {
        if (block.getMemory().scope().isAlive()) {
          block.getMemory().unload();
        }
      }
    }
  }

  private Stream<NativeBlock> streamBlocks() {
    return Stream.concat(
        entries.streamBlocks(), Stream.of(insertsByBatchId.getBlock(), revisions.getBlock()));
  }

  /** Returns the sequences of the unexpired inserts that have no intact payload. */
  public synchronized List<Long> getMissingPayloads() {
    return List.copyOf(missingPayloads);
  }

  public synchronized boolean hasPayload(long sequence) {
    return isInChain(sequence) && getEntry(sequence).hasPayload();
  }

  /** Returns the payload size of all unexpired batches. */
  public synchronized long getLiveBytes() {
    return liveBytes;
  }

  /** Drops the records above {@code sequence}. Their frames remain until they are superseded. */
  public synchronized void truncateChain(long sequence) {
    while (tail.sequence() > sequence) {
      IndexEntry entry = getEntry(tail.sequence());
      RecordHeader header = entry.header();
      if (header.isInsert()) {
        removeInsert(header);
        setLive(entry, false);
        for (Revision revision : getRevisionsBy(header)) {
          revisions.removeRevision(header.getSequence(), revision);
        }
      }
      if (isInChain(header.getEndedSequence())) {
        entries.setExpirySequence(header.getEndedSequence(), 0);
        revisions.markUnexpired(header.getEndedSequence());
        setLive(getEntry(header.getEndedSequence()), true);
      }
      applyTransition(header, /* undo= */ true);
      entries.removeEntry(tail.sequence());
      tail = getPosition(tail.sequence() - 1);
    }
  }

  public synchronized IndexEntry getEntry(long sequence) {
    return entries.getEntry(sequence);
  }

  /** Returns the entry of {@code sequence}, or null if the chain lacks it. */
  public synchronized @Nullable IndexEntry findEntry(long sequence) {
    return isInChain(sequence) ? entries.getEntry(sequence) : null;
  }

  /** Also finds a record beyond a gap, or a truncated one, whose frame may no longer exist. */
  public synchronized @Nullable IndexEntry findLastLocation(RecordHeader header) {
    return entries.findLastLocation(header);
  }

  /** Replaces the content with the result of a recovery. */
  public synchronized void resetEntries(
      EntryTable recovered, RecordId recoveredCommitted, LogBase recoveredBase) {
    entries.releasePagesBefore(Long.MAX_VALUE);
    entries = recovered;
    committed = recoveredCommitted;
    restartChain(recoveredBase);
  }

  public synchronized void adoptBase(LogBase newBase) {
    truncateChain(newBase.getSequence());
    restartChain(newBase);
  }

  /** Drops the record after the base, whose batch {@code expiry} has expired. */
  public synchronized void dropFirstRecord(RecordHeader expiry) {
    RecordHeader first = getHeader(base.getSequence() + 1);
    if (first.isInsert()) {
      removeInsert(first);
    }
    RecordId lastExpiry =
        expiry.getSequence() > base.lastExpiry().sequence() ? expiry.getId() : base.lastExpiry();
    long latestMillis = Math.max(base.timeMillis(), first.stamp().timeMillis());
    base = new LogBase(first.position(), latestMillis, lastExpiry);
    entries.removeFirstEntry(first.getSequence());
  }

  private void restartChain(LogBase newBase) {
    entries.releasePagesBefore(newBase.getSequence() + 1);
    insertsByBatchId.release();
    insertsByBatchId = new NativeHashTable(1, disk);
    liveBatches = new LiveBatches();
    retainedBatches = new RetainedBatches();
    erasures.clear();
    revisions.release();
    revisions = new RevisionTable(disk);
    missingPayloads.clear();
    liveBytes = 0;
    base = newBase;
    tail = base.position();
    if (base.lastExpiry().sequence() > committed.sequence()) {
      committed = base.lastExpiry();
    }
    addEntries(List.of());
  }

  /** Adds entries that link to the chain. An entry with a new hash replaces the chain's suffix. */
  public synchronized void addEntries(List<IndexEntry> additions) {
    for (IndexEntry entry : additions) {
      if (entry.getSequence() <= base.getSequence()) {
        continue;
      }
      if (containsRecord(entry.header().getId())) {
        replaceEntry(getEntry(entry.getSequence()), entry);
      } else {
        truncateChain(entry.getSequence() - 1);
        entries.putEntry(entry);
        extendChain(entry);
      }
    }
    while (entries.containsEntry(tail.sequence() + 1)) {
      IndexEntry next = getEntry(tail.sequence() + 1);
      if (next.header().previousHash() != tail.chainHash()) {
        break;
      }
      extendChain(next);
    }
  }

  /** Updates a record's location, unless it has changed since {@code expected} was read. */
  public synchronized void replaceEntry(IndexEntry expected, IndexEntry replacement) {
    IndexEntry current = findEntry(expected.getSequence());
    if (current != null && current.hasSameFrame(expected)) {
      entries.setLocation(replacement);
      if (current.header().isInsert() && findExpiry(current.getSequence()) == null) {
        setLive(current, false);
        setLive(replacement, true);
      }
    }
  }

  private long getExpirySequence(long insertSequence) {
    return isInChain(insertSequence) ? Math.max(0, entries.getExpirySequence(insertSequence)) : 0;
  }

  private boolean isInChain(long sequence) {
    return sequence > base.getSequence() && sequence <= tail.sequence();
  }

  private void extendChain(IndexEntry entry) {
    RecordHeader header = entry.header();
    tail = header.position();
    applyTransition(header, /* undo= */ false);
    if (header.isInsert()) {
      long slot = insertsByBatchId.addSlot(hashBatchId(header.batchId()));
      insertsByBatchId.setValue(slot, 0, header.getSequence());
      setLive(entry, true);
      for (Revision revision : getRevisionsBy(header)) {
        revisions.addRevision(header.getSequence(), revision);
      }
    }
    if (isInChain(header.getEndedSequence())) {
      entries.setExpirySequence(header.getEndedSequence(), header.getSequence());
      revisions.markExpired(header.getEndedSequence());
      setLive(getEntry(header.getEndedSequence()), false);
    }
  }

  /** Applies or undoes a record. The entry of a retained batch links to its record, negated. */
  private void applyTransition(RecordHeader header, boolean undo) {
    if (header.getTransition() == Transition.TRANSITION_NONE) {
      return;
    }
    boolean retains = header.getTransition() == Transition.TRANSITION_RETAIN;
    if (isInChain(header.insertSequence())) {
      IndexEntry insert = getEntry(header.insertSequence());
      RecordHeader retain = retains ? header : getHeader(header.fields().getRetainSequence());
      boolean retained = retains != undo;
      setLive(insert, false);
      entries.setExpirySequence(insert.getSequence(), retained ? -retain.getSequence() : 0);
      retainedBatches.setRetained(insert.header(), retain, retained);
      setLive(insert, true);
    }
  }

  private void removeInsert(RecordHeader insert) {
    long hash = hashBatchId(insert.batchId());
    long slot = insertsByBatchId.findSlot(hash);
    while (insertsByBatchId.getValue(slot, 0) != insert.getSequence()) {
      slot = insertsByBatchId.findNextSlot(hash, slot);
    }
    insertsByBatchId.removeSlot(slot);
    revisions.removeBatch(insert.getSequence());
  }

  /** A retained batch is not live, but its payload is repaired like that of a live one. */
  private void setLive(IndexEntry insert, boolean live) {
    if (entries.getExpirySequence(insert.getSequence()) >= 0) {
      liveBatches.setLive(insert.header(), live);
      liveBytes += (live ? 1L : -1L) * insert.header().summary().payloadSize();
    }
    if (Erasures.isErasure(insert.header())) {
      erasures.setLive(insert.header(), live);
    }
    if (live && !insert.hasPayload()) {
      missingPayloads.add(insert.getSequence());
    } else {
      missingPayloads.remove(insert.getSequence());
    }
  }

  private static long hashBatchId(String batchId) {
    return Checksums.computeHash(batchId.getBytes(UTF_8)) | Long.MIN_VALUE;
  }
}
