package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Erasure;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.Transition;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log as a group of writes sees it: its partitions and receipts, which are read on demand and
 * then follow the records that the group adds.
 */
final class PartitionLog {
  final String site;
  final LogStore store;
  final LogIndex index;
  final ReceiptIndex receipts;

  private final Map<Integer, Partition> partitions = new HashMap<>();

  /** The group's records, which the index lacks until they are durable. */
  private final List<LogRecord> records = new ArrayList<>();

  private final LongSet expiredSequences = new LongOpenHashSet();
  private SitePosition tail = SitePosition.ORIGIN;
  private RecordHeader.Stamp stamp = new RecordHeader.Stamp(0, 0);

  /** Whether the tables reflect the log up to {@link #tail}; false within a group. */
  private boolean current;

  PartitionLog(String site, LogStore store) {
    this.site = site;
    this.store = store;
    index = store.getIndex();
    receipts = new ReceiptIndex(store);
  }

  void startGroup(SitePosition logTail) {
    // An append has failed, or a reconciliation has changed the log.
    if (!current || !logTail.equals(tail)) {
      partitions.clear();
      receipts.evictAllDates();
    }
    current = false;
    tail = logTail;
    records.clear();
    expiredSequences.clear();
  }

  /** Makes the group's records durable. */
  void finishGroup() throws IOException {
    store.appendRecords(records);
    records.forEach(record -> evictChangedPartitions(record.header()));
    records.clear();
    receipts.evictUnusedDates(stamp.timeMillis());
    current = true;
  }

  /** Makes the records so far durable, so that the rest of the group finds them in the index. */
  void flushRecords() throws IOException {
    finishGroup();
    startGroup(tail);
  }

  /** Sets the stamp of the next write's records. */
  void setStamp(RecordHeader.Stamp newStamp) {
    stamp = newStamp;
  }

  long getTimeMillis() {
    return stamp.timeMillis();
  }

  /** Returns the sequence of the last record, those of the group included. */
  long getSequence() {
    return tail.sequence();
  }

  Partition getPartition(int epochDay) {
    Partition partition = getApproximatePartition(epochDay);
    return partition.isApproximate() ? readPartition(epochDay) : partition;
  }

  /**
   * Suffices for a till's write without {@code idFields} or {@code additional}; see {@link
   * Partition#removeBatch}.
   */
  Partition getApproximatePartition(int epochDay) {
    Partition partition = partitions.get(epochDay);
    return partition == null ? readPartition(epochDay) : partition;
  }

  /** Returns the partitions of {@code range} that have batches, by date. */
  List<Partition> listPartitions(DayRange range) {
    return IntStream.concat(
            IntStream.of(index.findLiveDays(range.firstDay(), range.lastDay())),
            records.stream().mapToInt(record -> record.header().epochDay()))
        .filter(range::containsDay)
        .sorted()
        .distinct()
        .mapToObj(this::getPartition)
        .toList();
  }

  /** Returns the unexpired batches of {@code range} before the group, by date and sequence. */
  Stream<RecordHeader> streamBatches(DayRange range) {
    return LongStream.of(index.findLiveInserts(range.firstDay(), range.lastDay()))
        .mapToObj(index::getHeader);
  }

  /** Also true for a retained batch. */
  boolean isExpired(RecordHeader insert) {
    return expiredSequences.contains(insert.getSequence())
        || index.isExpiredAt(insert.getSequence(), Long.MAX_VALUE)
        || index.findRetention(insert.getSequence()) != null;
  }

  /** Returns whether the group has expired or purged the batch of {@code insertSequence}. */
  boolean isEndedByGroup(long insertSequence) {
    return expiredSequences.contains(insertSequence);
  }

  RecordHeader addInsert(String batchId, int epochDay, EncodedBatch batch, RecordFields fields) {
    var insert = RecordHeader.createInsert(tail, stamp, batchId, epochDay, batch.summary(), fields);
    addRecord(insert, batch.payload());
    Partition partition = partitions.get(epochDay);
    if (rebuildsPartition(insert)) {
      receipts.evictAllDates();
    } else {
      receipts.addInsert(insert, batch.hashes());
      if (partition != null) {
        partition.addInsert(insert);
      }
    }
    return insert;
  }

  /** Adds an empty batch that stores {@code fields} for as long as its date is in the window. */
  RecordHeader addMarker(String purpose, int epochDay, RecordFields fields, boolean staged)
      throws IOException {
    return addInsert(
        createBatchId(purpose, epochDay),
        epochDay,
        new InsertOutcome(createEmptyBatch(), IdFields.UNSTATED, staged).createBatch(),
        fields);
  }

  /** The group must have no other record, and must be flushed before it reads the date again. */
  void addErasure(int epochDay, Erasure erasure, List<Revision> removals) {
    EncodedBatch empty = createEmptyBatch();
    int removedCount = removals.stream().mapToInt(Revision::basketCount).sum();
    var corrections =
        new ReceiptSummary.Corrections(0, removedCount, 0, ReceiptSummary.Corrections.NOT_STAGED);
    var summary =
        new BatchSummary(
            0,
            0,
            empty.summary().payloadSize(),
            empty.summary().payloadCrc(),
            new ReceiptSummary(0, 0, removals, corrections));
    addInsert(
        createBatchId("erasure", epochDay),
        epochDay,
        new EncodedBatch(summary, empty.payload(), null),
        RecordFields.newBuilder().setOrigin(Origin.ORIGIN_ERASURE).setErasure(erasure).build());
  }

  private static EncodedBatch createEmptyBatch() {
    return EncodedBatch.of(new BasketBatch(new String[0], new int[1], new int[0]));
  }

  private String createBatchId(String purpose, int epochDay) {
    return "%s-%016x.%s".formatted(purpose, stamp.nonce(), DayRange.formatDay(epochDay));
  }

  RecordHeader addExpiry(RecordHeader insert) {
    RecordHeader expiry = insert.createExpiry(tail, stamp, index.countRemainingBaskets(insert));
    addRecord(expiry, null);
    expiredSequences.add(insert.getSequence());
    receipts.addExpiry(insert);
    return expiry;
  }

  /** The group must have no earlier record of the batch, and must not read its date afterwards. */
  void addTransition(RecordHeader insert, Transition transition) {
    RecordHeader retain = index.findRetention(insert.getSequence());
    RecordFields fields =
        RecordFields.newBuilder()
            .setTransition(transition)
            .setRetainSequence(retain == null ? 0 : retain.getSequence())
            .build();
    int basketCount =
        transition == Transition.TRANSITION_PURGE ? 0 : index.countRemainingBaskets(insert);
    addRecord(insert.createTransition(tail, stamp, basketCount, fields), null);
    if (transition == Transition.TRANSITION_PURGE) {
      expiredSequences.add(insert.getSequence());
    }
  }

  /** Returns a refusal that starts with the site and the date. */
  BordermineException createConflict(int epochDay, String predicate) {
    return new BordermineException(
        ErrorCode.BATCH_CONFLICT,
        "site %s, %s %s".formatted(site, DayRange.formatDay(epochDay), predicate));
  }

  private void addRecord(RecordHeader header, byte @Nullable [] payload) {
    records.add(new LogRecord(header, payload));
    tail = header.position();
  }

  private Partition readPartition(int epochDay) {
    var partition =
        new Partition(epochDay, LongStream.of(index.findLiveInserts(epochDay, epochDay)), index);
    for (LogRecord record : records) {
      if (record.header().isInsert() && record.header().epochDay() == epochDay) {
        partition.addInsert(record.header());
      }
    }
    if (partition.batchCount > 0) {
      partitions.put(epochDay, partition);
    }
    return partition;
  }

  /** No other write shares a group with such an insert, so the eviction can wait for its end. */
  private static boolean rebuildsPartition(RecordHeader insert) {
    ReceiptSummary summary = insert.summary().receipts();
    Origin origin = insert.fields().getOrigin();
    return summary.relocation() != null
        || origin == Origin.ORIGIN_ERASURE
        || origin == Origin.ORIGIN_ADOPTION
        || origin == Origin.ORIGIN_ADOPTION_BOUNDARY
        || summary.revisions().stream()
            .anyMatch(revision -> revision.kind() != Revision.Kind.REMOVE);
  }

  private void evictChangedPartitions(RecordHeader record) {
    if (record.getTransition() != Transition.TRANSITION_NONE) {
      partitions.remove(record.epochDay());
      receipts.evictDate(record.epochDay());
    } else if (!record.isInsert()) {
      Partition partition = partitions.get(record.epochDay());
      if (partition != null && !partition.removeBatch(record)) {
        partitions.remove(record.epochDay());
      }
    } else if (rebuildsPartition(record)) {
      partitions.remove(record.epochDay());
      for (Revision revision : index.getRevisionsBy(record)) {
        partitions.remove(index.getHeader(revision.insertSequence()).epochDay());
      }
    }
  }
}
