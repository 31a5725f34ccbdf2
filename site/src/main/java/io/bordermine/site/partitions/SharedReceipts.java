package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.RecordFieldsOrBuilder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Keeps an expiry from removing a receipt that another unexpired batch has also brought. */
record SharedReceipts(PartitionLog log) {
  private static final int MAX_NAMED_BATCHES = 20;

  /**
   * Throws if another live or retained batch, other than an {@code ignored} one, has skipped a
   * receipt of {@code insert} or has had it replaced, or if a batch that must be compared is
   * corrupt.
   */
  void checkExpiry(RecordHeader insert, Predicate<RecordHeader> ignored) throws IOException {
    LogIndex index = log.index;
    if (index.countRemainingBaskets(insert) == 0) {
      return;
    }
    if (!insert.summary().receipts().hasIds()) {
      checkOverwrittenBatches(insert, ignored);
      return;
    }
    List<RecordHeader> candidates =
        streamStoredSequences(insert.epochDay())
            .filter(sequence -> sequence != insert.getSequence() && !log.isEndedByGroup(sequence))
            .mapToObj(index::getHeader)
            .filter(other -> index.countRemainingBaskets(other) < other.summary().getRequestCount())
            .filter(other -> other.summary().receipts().hasIds() && !index.awaitsActivation(other))
            .filter(ignored.negate())
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    Partition partition = getPartition(insert.epochDay());
    BasketHashes hashes = requireHashes(insert, partition);
    LongSet keys = new LongOpenHashSet(hashes.keys().keys());
    index.findAbsentBaskets(insert.getSequence(), Integer.MAX_VALUE).stream()
        .forEach(basket -> keys.remove(hashes.keys().keys()[basket]));
    keys.remove(BasketHashes.NO_ID);
    List<String> batchIds = new ArrayList<>();
    for (RecordHeader other : candidates) {
      if (hasSubmitted(other, insert, keys, partition)) {
        batchIds.add(other.batchId());
      }
    }
    if (!batchIds.isEmpty()) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          ("batch %s holds receipts that %d unexpired batches have also brought: %s; expire those"
                  + " first or together with it, or remove the receipts regardless with force=true"
                  + " (expire --force)")
              .formatted(
                  insert.batchId(),
                  batchIds.size(),
                  batchIds.stream().limit(MAX_NAMED_BATCHES).collect(Collectors.joining(", "))));
    }
  }

  /** Without ids, a file that has overwritten a date may hold any basket that it has removed. */
  private void checkOverwrittenBatches(RecordHeader insert, Predicate<RecordHeader> ignored) {
    if (!insert.fields().getOverwrite() || insert.fields().getOrigin() != Origin.ORIGIN_LOAD) {
      return;
    }
    streamStoredSequences(insert.epochDay())
        .filter(sequence -> !log.isEndedByGroup(sequence))
        .mapToObj(log.index::getHeader)
        .filter(other -> other.summary().getStoredCount() > 0 && !ignored.test(other))
        .filter(other -> log.index.isOutdatedAt(other, Long.MAX_VALUE))
        .findFirst()
        .ifPresent(other -> {
          throw log.createConflict(
              insert.epochDay(),
              ("was overwritten by batch %s, whose expiry would not restore the baskets of batch %s; load the right"
                      + " input with --replace-dates, or remove the baskets regardless with force=true (expire --force)")
                  .formatted(insert.batchId(), other.batchId()));
        });
  }

  /**
   * Returns whether a load that changes nothing must be stored, so that its receipts and voids
   * outlast other batches. It need not be if earlier loads of its source have brought each one.
   * Without a source, only an earlier request with the same content stands for it.
   */
  boolean needsRecord(int epochDay, RecordFieldsOrBuilder fields, InsertOutcome outcome)
      throws IOException {
    return lacksSkippedIds(epochDay, fields, outcome) || lacksTombstones(epochDay, fields, outcome);
  }

  private boolean lacksTombstones(int epochDay, RecordFieldsOrBuilder fields, InsertOutcome outcome)
      throws IOException {
    LongSet keys = LongOpenHashSet.toSet(outcome.streamRepeatedVoidKeys());
    if (keys.isEmpty() || fields.getNamed()) {
      return !keys.isEmpty();
    }
    log.flushRecords();
    BatchSummary request = outcome.request.summary();
    List<RecordHeader> ownBatches =
        log.streamBatches(DayRange.of(epochDay))
            .filter(batch -> Partition.countTombstones(batch.fields()) > 0)
            .filter(batch -> log.index.isActive(batch) && isLoadOf(batch, fields.getSource()))
            .filter(batch ->
                !fields.getSource().isEmpty()
                    || batch.summary().contentHash() == request.contentHash())
            .toList();
    Partition partition = log.getPartition(epochDay);
    for (RecordHeader batch : ownBatches.reversed()) {
      if (!keys.isEmpty()) {
        BasketHashes hashes = requireHashes(batch, partition);
        Arrays.stream(hashes.absentKeys().keys())
            .skip(countSkippedIds(batch, hashes))
            .forEach(keys::remove);
      }
    }
    return !keys.isEmpty();
  }

  /** {@link #checkExpiry} finds only the ids that a batch has stored. */
  private boolean lacksSkippedIds(int epochDay, RecordFieldsOrBuilder fields, InsertOutcome outcome)
      throws IOException {
    if (outcome.skipped.isEmpty() || fields.getNamed()) {
      return !outcome.skipped.isEmpty();
    }
    // An earlier write of the group may have stored the receipts.
    log.flushRecords();
    List<RecordHeader> batches =
        log.streamBatches(DayRange.of(epochDay))
            .filter(
                batch -> batch.summary().receipts().hasIds() && !log.index.awaitsActivation(batch))
            .toList();
    List<RecordHeader> ownBatches =
        batches.stream().filter(batch -> isLoadOf(batch, fields.getSource())).toList();
    BatchSummary request = outcome.request.summary();
    boolean isCovered = ownBatches.size() == batches.size() && outcome.voidedCount == 0;
    if (fields.getSource().isEmpty()) {
      ownBatches =
          ownBatches.stream()
              .filter(batch -> batch.summary().contentHash() == request.contentHash())
              .toList();
      // Unequal hashes may still be other spellings of the same ids.
      isCovered = ownBatches.stream().anyMatch(batch -> request.hasSameContent(batch.summary()));
    }
    if (isCovered) {
      return false;
    }
    Partition partition = log.getPartition(epochDay);
    LongSet keys = new LongOpenHashSet(requireNonNull(outcome.request.hashes()).keys().keys());
    for (RecordHeader batch : ownBatches.reversed()) {
      if (!keys.isEmpty()) {
        streamSubmittedKeys(batch, requireHashes(batch, partition)).forEach(keys::remove);
      }
    }
    return !keys.isEmpty();
  }

  private static boolean isLoadOf(RecordHeader batch, String source) {
    return EarlierBatchIds.getSource(batch).equals(source)
        && !batch.fields().getNamed()
        && (batch.fields().getOrigin() == Origin.ORIGIN_LOAD || !source.isEmpty());
  }

  private LongStream streamStoredSequences(int epochDay) {
    return LongStream.concat(
        LongStream.of(log.index.findRetainedInserts(epochDay, epochDay, Integer.MAX_VALUE)),
        LongStream.of(log.index.findLiveInserts(epochDay, epochDay)));
  }

  /** The adoption that names the id fields of a retained batch is retained too. */
  private Partition getPartition(int epochDay) {
    return log.index.findRetainedInserts(epochDay, epochDay, 1).length == 0
        ? log.getApproximatePartition(epochDay)
        : new Partition(epochDay, streamStoredSequences(epochDay), log.index);
  }

  private BasketHashes requireHashes(RecordHeader insert, Partition partition) throws IOException {
    BasketHashes hashes = log.store.readHashes(insert.getSequence(), partition.getIdFields(insert));
    if (hashes == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          ("shared receipts cannot be checked until the corrupt batch %s is repaired from the other"
                  + " copy; force=true (expire --force) expires a batch without that check")
              .formatted(insert.batchId()));
    }
    return hashes;
  }

  private boolean hasSubmitted(
      RecordHeader other, RecordHeader owner, LongSet keys, Partition partition)
      throws IOException {
    BasketHashes hashes = requireHashes(other, partition);
    // Format version 2 stored only the number of skipped receipts.
    boolean hasUnknownIds =
        countSkippedIds(other, hashes) < other.summary().receipts().skippedCount();
    return (hasUnknownIds && other.getFirstSequence() > owner.getFirstSequence())
        || streamSubmittedKeys(other, hashes).anyMatch(keys::contains);
  }

  private static LongStream streamSubmittedKeys(RecordHeader insert, BasketHashes hashes) {
    return LongStream.concat(
        Arrays.stream(hashes.keys().keys()),
        Arrays.stream(hashes.absentKeys().keys(), 0, countSkippedIds(insert, hashes)));
  }

  private static int countSkippedIds(RecordHeader insert, BasketHashes hashes) {
    return hashes.absentKeys().keys().length - Partition.countTombstones(insert.fields());
  }
}
