package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.wire.RecordFields;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What one request skips and changes, while it is being compared with the log. */
final class InsertOutcome {
  /** Below the 8 MiB of a record header. */
  private static final int MAX_HEADER_BYTES = 8_000_000;

  final EncodedBatch request;

  /** The fields that order the request's keys. */
  final IdFields idFields;

  /** The indexes of the baskets that are not stored. */
  final BitSet skipped = new BitSet();

  final List<Revision> revisions = new ArrayList<>();

  // The new tombstones, as indexes of the request's receipts without items.
  final IntList matchedVoids = new IntArrayList();
  final IntList unmatchedVoids = new IntArrayList();

  // The voids that another batch has a tombstone for. That batch may expire first.
  final IntList repeatedMatchedVoids = new IntArrayList();
  final IntList repeatedUnmatchedVoids = new IntArrayList();

  int outdatedCount;
  int voidedCount;
  int unmatchedCount;

  private final boolean staged;

  InsertOutcome(EncodedBatch request, IdFields idFields, boolean staged) {
    this.request = request;
    this.idFields = idFields;
    this.staged = staged;
  }

  /** Skips the baskets that repeat an earlier receipt of the request. */
  void skipRepeatedReceipts() throws IOException {
    BasketHashes hashes = request.hashes();
    if (hashes == null) {
      return;
    }
    long[] ids = hashes.keys().keys();
    var firstBaskets = new Long2IntOpenHashMap(ids.length, Hash.FAST_LOAD_FACTOR);
    firstBaskets.defaultReturnValue(-1);
    for (int basket = 0; basket < ids.length; basket++) {
      int first =
          ids[basket] == BasketHashes.NO_ID ? -1 : firstBaskets.putIfAbsent(ids[basket], basket);
      if (first < 0) {
        continue;
      }
      if (hashes.itemHashes()[first] != hashes.itemHashes()[basket]) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            "baskets %d and %d of the batch have the id '%s', in any padding, but other items, values or tags"
                .formatted(first + 1, basket + 1, request.readId(basket)));
      }
      skipped.set(basket);
    }
    for (long id : hashes.absentKeys().keys()) {
      if (firstBaskets.containsKey(id)) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            "the batch has the id '%s' both with and without items"
                .formatted(request.readId(firstBaskets.get(id))));
      }
    }
  }

  /** Throws if an id has a time that the site cannot compare with other spellings. */
  void checkTimeIds() throws IOException {
    BasketHashes hashes = request.hashes();
    int index = hashes == null ? -1 : hashes.findInvalidTime();
    if (index >= 0) {
      throw Validation.createError(
          ("the id '%s' has a :time field that is no ISO 8601 date or time, such as 2026-03-02T10:41:00+01:00;"
                  + " convert it, or name the field without :time to compare it as text")
              .formatted(request.readId(index)));
    }
  }

  boolean changesNothing() {
    return countStoredBaskets() == 0 && revisions.isEmpty() && unmatchedVoids.isEmpty();
  }

  LongStream streamRepeatedVoidKeys() {
    return IntStream.concat(repeatedMatchedVoids.intStream(), repeatedUnmatchedVoids.intStream())
        .mapToLong(index -> requireNonNull(request.hashes()).absentKeys().keys()[index]);
  }

  private int countStoredBaskets() {
    return request.summary().basketCount() - skipped.cardinality();
  }

  void checkSize() {
    if (revisions.stream().mapToLong(revision -> revision.getEncodedSize(true)).sum()
        > MAX_HEADER_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the batch changes %d baskets in %d batches, which exceeds a record of %d bytes; split it"
              .formatted(
                  revisions.stream().mapToLong(Revision::basketCount).sum(),
                  revisions.size(),
                  MAX_HEADER_BYTES));
    }
  }

  RecordFields completeFields(RecordFields.Builder fields) {
    return fields
        .setMatchedTombstoneCount(matchedVoids.size() + repeatedMatchedVoids.size())
        .setUnmatchedTombstoneCount(unmatchedVoids.size() + repeatedUnmatchedVoids.size())
        .setVoidedCount(voidedCount)
        .setUnmatchedCount(unmatchedCount)
        .build();
  }

  /** Returns what the log stores for the request. */
  EncodedBatch createBatch() throws IOException {
    int[] tombstones =
        Stream.of(matchedVoids, repeatedMatchedVoids, unmatchedVoids, repeatedUnmatchedVoids)
            .flatMapToInt(IntList::intStream)
            .toArray();
    EncodedBatch stored = request.skipBaskets(skipped, tombstones, idFields);
    return new EncodedBatch(createSummary(stored), stored.payload(), stored.hashes());
  }

  /** Returns the summary of the record whose payload is that of {@code stored}. */
  BatchSummary createSummary(EncodedBatch stored) {
    ReceiptSummary receipts = request.summary().receipts();
    var corrections =
        new ReceiptSummary.Corrections(
            receipts.corrections().emptyHash(),
            matchedVoids.size(),
            outdatedCount,
            staged ? countStoredBaskets() : ReceiptSummary.Corrections.NOT_STAGED);
    return new BatchSummary(
        staged ? 0 : countStoredBaskets(),
        request.summary().contentHash(),
        stored.summary().payloadSize(),
        stored.summary().payloadCrc(),
        new ReceiptSummary(receipts.hash(), skipped.cardinality(), revisions, corrections));
  }
}
