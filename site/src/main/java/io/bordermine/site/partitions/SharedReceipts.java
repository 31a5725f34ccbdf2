package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.RecordHeader;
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
   * Throws if another batch, other than an {@code ignored} one, has skipped a receipt of {@code
   * insert} or has had it replaced, or if a batch that must be compared is corrupt.
   */
  void checkExpiry(RecordHeader insert, Predicate<RecordHeader> ignored) throws IOException {
    LogIndex index = log.index;
    if (!insert.summary().receipts().hasIds() || index.countRemainingBaskets(insert) == 0) {
      return;
    }
    List<RecordHeader> candidates =
        Arrays.stream(index.findLiveInserts(insert.epochDay(), insert.epochDay()))
            .filter(sequence -> sequence != insert.getSequence())
            .mapToObj(index::getHeader)
            .filter(other -> index.countRemainingBaskets(other) < other.summary().getRequestCount())
            .filter(other -> other.summary().receipts().hasIds() && !index.awaitsActivation(other))
            .filter(ignored.negate())
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    BasketHashes hashes = requireHashes(insert);
    LongSet keys = new LongOpenHashSet(hashes.keys().keys());
    index.findAbsentBaskets(insert.getSequence(), Integer.MAX_VALUE).stream()
        .forEach(basket -> keys.remove(hashes.keys().keys()[basket]));
    keys.remove(BasketHashes.NO_ID);
    List<String> batchIds = new ArrayList<>();
    for (RecordHeader other : candidates) {
      if (hasBrought(other, insert, keys)) {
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

  private BasketHashes requireHashes(RecordHeader insert) throws IOException {
    BasketHashes hashes =
        log.store.readHashes(
            insert.getSequence(),
            log.getApproximatePartition(insert.epochDay()).getIdFields(insert));
    if (hashes == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          ("shared receipts cannot be checked until the corrupt batch %s is repaired from the other"
                  + " copy; force=true (expire --force) expires a batch without that check")
              .formatted(insert.batchId()));
    }
    return hashes;
  }

  private boolean hasBrought(RecordHeader other, RecordHeader owner, LongSet keys)
      throws IOException {
    BasketHashes hashes = requireHashes(other);
    long[] absentKeys = hashes.absentKeys().keys();
    int skippedIdCount = absentKeys.length - Partition.countTombstones(other.fields());
    // Format version 2 stored only the number of skipped receipts.
    boolean hasUnknownIds = skippedIdCount < other.summary().receipts().skippedCount();
    return (hasUnknownIds && other.getFirstSequence() > owner.getFirstSequence())
        || LongStream.concat(
                Arrays.stream(hashes.keys().keys()), Arrays.stream(absentKeys, 0, skippedIdCount))
            .anyMatch(keys::contains);
  }
}
