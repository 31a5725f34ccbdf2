package io.bordermine.site.log;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The receipts of one date that are in the window. Confined to the primary's disk queue. */
final class DateReceipts {
  // The values of a receipt in the table.
  private static final int ITEM_HASH = 0;
  private static final int LOCATION = 1;

  /**
   * A location is a sequence above this many bits of basket index. A body has fewer than 2^24 lines
   * with JSON.
   */
  private static final int INDEX_BITS = 24;

  private final LogIndex index;
  private final LocalDate date;

  /** By id hash. Receipts of expired batches remain until they are half of the table. */
  private final NativeHashTable receipts = new NativeHashTable(2, null);

  /** The receipt hashes of the versions that an unexpired batch has replaced or removed. */
  private final LongSet outdatedReceipts = new LongOpenHashSet();

  /** The latest id hash that differs from each normalized one. Null while there is none. */
  private @Nullable NativeHashTable unnormalizedIds;

  private @Nullable String batchWithoutIds;
  private long expiredCount;

  DateReceipts(LogIndex index, int epochDay, long expectedCount) {
    this.index = index;
    date = LocalDate.ofEpochDay(epochDay);
    receipts.reserveSlots(expectedCount);
  }

  void loadBatches(LogStore store) throws IOException {
    for (long sequence : index.findLiveInserts(date.toEpochDay(), date.toEpochDay())) {
      RecordHeader insert = index.getHeader(sequence);
      if (insert.summary().receipts().hasIds() && !index.awaitsActivation(insert)) {
        BasketHashes hashes = store.requireHashes(sequence);
        addReceipts(insert, hashes, index.findAbsentBaskets(sequence, Integer.MAX_VALUE));
        index.findCorrectedBaskets(sequence).stream()
            .forEach(basket -> outdatedReceipts.add(hashes.getReceiptHash(basket)));
      } else if (index.countRemainingBaskets(insert) > 0) {
        batchWithoutIds = insert.batchId();
      }
    }
  }

  /**
   * Completes {@code outcome} for {@code request}, and removes the receipts that it replaces from
   * this table, so the request must then be appended.
   */
  void compareRequest(EncodedBatch request, InsertOptions options, InsertOutcome outcome)
      throws IOException {
    BasketHashes hashes = requireNonNull(request.hashes());
    boolean replace = options.mode() == InsertOptions.Mode.REPLACE_RECEIPTS;
    int basketCount = hashes.idHashes().length;
    boolean hasUnknownReceipt = false;
    // The index of each receipt with other items, by id hash.
    Long2IntMap changed = new Long2IntLinkedOpenHashMap();
    boolean[] candidates = receipts.findCandidates(hashes.idHashes());
    for (int basket = 0; basket < basketCount; basket++) {
      long idHash = hashes.idHashes()[basket];
      if (idHash == BasketHashes.NO_ID || outcome.skipped.get(basket)) {
        continue;
      }
      long slot = candidates[basket] ? findLiveSlot(idHash) : NativeHashTable.ABSENT;
      if (slot != NativeHashTable.ABSENT
          && receipts.getValue(slot, ITEM_HASH) == hashes.itemHashes()[basket]) {
        outcome.skipped.set(basket);
      } else if (!replace
          && !outdatedReceipts.isEmpty()
          && outdatedReceipts.contains(hashes.getReceiptHash(basket))) {
        outcome.skipped.set(basket);
        outcome.outdatedCount++;
      } else if (slot == NativeHashTable.ABSENT) {
        if (options.checkIdSpellings() && hasOtherSpelling(hashes.normalizedIdHashes()[basket])) {
          throw createSpellingError(request.readId(basket));
        }
        hasUnknownReceipt = true;
      } else {
        changed.put(idHash, basket);
      }
    }
    int replacedCount = changed.size();
    for (int empty = 0; empty < hashes.absentIdHashes().length; empty++) {
      long idHash = hashes.absentIdHashes()[empty];
      if (findLiveSlot(idHash) == NativeHashTable.ABSENT) {
        hasUnknownReceipt |= replace;
      } else {
        changed.put(idHash, basketCount + empty);
      }
    }
    outcome.voidedCount = changed.size() - replacedCount;
    if (hasUnknownReceipt && batchWithoutIds != null && !options.additional()) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          ("batch %s of %s has no receipt ids for some or all baskets, so it may hold these receipts; if it does not, pass"
                  + " additional=true (ingest --additional); to make them the date's whole content,"
                  + " pass replaceDates=true (ingest --replace-dates)")
              .formatted(batchWithoutIds, date));
    }
    if (!changed.isEmpty()) {
      if (!replace) {
        throw createConflictError(request, changed);
      }
      removeReceipts(changed.keySet(), outcome);
    }
  }

  void addInsert(RecordHeader insert, @Nullable BasketHashes hashes) {
    if (hashes != null) {
      addReceipts(insert, hashes, new BitSet());
    } else if (insert.summary().basketCount() > 0) {
      batchWithoutIds = insert.batchId();
    }
  }

  /** Records the expiry of {@code insert}, and returns whether the date must be read again. */
  boolean addExpiry(RecordHeader insert) {
    expiredCount += insert.summary().getStoredCount();
    return expiredCount > receipts.size() / 2
        || !insert.summary().receipts().hasIds()
        || insert.batchId().equals(batchWithoutIds)
        || !index.getRevisions(insert.getSequence()).isEmpty();
  }

  long getReceiptCount() {
    return receipts.size();
  }

  long getByteSize() {
    return receipts.getByteSize() + (unnormalizedIds == null ? 0 : unnormalizedIds.getByteSize());
  }

  void release() {
    receipts.release();
    if (unnormalizedIds != null) {
      unnormalizedIds.release();
    }
  }

  /** Returns whether the window has an id with the {@code normalizedHash} of a new receipt. */
  private boolean hasOtherSpelling(long normalizedHash) {
    if (normalizedHash == BasketHashes.NO_ID) {
      return false;
    }
    if (findLiveSlot(normalizedHash) != NativeHashTable.ABSENT) {
      return true;
    }
    if (unnormalizedIds == null) {
      return false;
    }
    long slot = unnormalizedIds.findSlot(normalizedHash);
    return slot != NativeHashTable.ABSENT
        && findLiveSlot(unnormalizedIds.getValue(slot, 0)) != NativeHashTable.ABSENT;
  }

  private BordermineException createSpellingError(String id) {
    return new BordermineException(
        ErrorCode.BATCH_CONFLICT,
        ("the window has a receipt of %s whose id differs from '%s' only in invisible characters;"
                + " load both inputs with one --item-formatting (item_formatting), or replace the date")
            .formatted(date, id));
  }

  private long findLiveSlot(long idHash) {
    long slot = receipts.findSlot(idHash);
    return slot == NativeHashTable.ABSENT
            || index.isExpiredAt(getInsertSequence(slot), Long.MAX_VALUE)
        ? NativeHashTable.ABSENT
        : slot;
  }

  private long getInsertSequence(long slot) {
    return receipts.getValue(slot, LOCATION) >>> INDEX_BITS;
  }

  /** Advises no replacement that could undo a correction. */
  private BordermineException createConflictError(EncodedBatch request, Long2IntMap changed)
      throws IOException {
    String remedy =
        "to correct those, pass replace=true (ingest --replace) with all items of each receipt."
            + " That removes the stored ones, so give other receipts that reuse their ids another date";
    for (long sequence :
        changed
            .keySet()
            .longStream()
            .map(idHash -> getInsertSequence(receipts.findSlot(idHash)))
            .distinct()
            .toArray()) {
      RecordHeader owner =
          sequence <= index.getTail().sequence() ? index.getHeader(sequence) : null;
      if (owner != null
          && (owner.summary().receipts().isStaged()
              || !owner.summary().receipts().revisions().isEmpty())) {
        remedy =
            "batch %s is a correction of those, which an older export must not undo; send only a newer one as a correction"
                .formatted(owner.batchId());
      }
    }
    return new BordermineException(
        ErrorCode.BATCH_CONFLICT,
        "%d receipts of %s, the first with id '%s', conflict with receipts in the window that have other items; %s"
            .formatted(
                changed.size(),
                date,
                request.readId(changed.values().iterator().nextInt()),
                remedy));
  }

  private void removeReceipts(LongSet idHashes, InsertOutcome outcome) {
    Map<Long, IntList> indexesByInsert = new TreeMap<>();
    idHashes
        .longStream()
        .map(idHash -> receipts.getValue(receipts.findSlot(idHash), LOCATION))
        .sorted()
        .forEach(location ->
            indexesByInsert
                .computeIfAbsent(location >>> INDEX_BITS, _ -> new IntArrayList())
                .add((int) location & ((1 << INDEX_BITS) - 1)));
    indexesByInsert.forEach(
        (sequence, indexes) -> outcome.revisions.add(Revision.createRemoval(sequence, indexes)));
    outcome.checkSize();
    idHashes.forEach((long idHash) -> {
      long slot = receipts.findSlot(idHash);
      outdatedReceipts.add(BasketHashes.hashReceipt(idHash, receipts.getValue(slot, ITEM_HASH)));
      receipts.removeSlot(slot);
    });
  }

  private void addReceipts(RecordHeader insert, BasketHashes hashes, BitSet absentBaskets) {
    for (int basket = 0; basket < hashes.itemHashes().length; basket++) {
      if (absentBaskets.get(basket)) {
        continue;
      }
      long idHash = hashes.idHashes().length == 0 ? BasketHashes.NO_ID : hashes.idHashes()[basket];
      if (idHash == BasketHashes.NO_ID) {
        batchWithoutIds = insert.batchId();
      } else {
        long slot = receipts.findOrAddSlot(idHash);
        receipts.setValue(slot, ITEM_HASH, hashes.itemHashes()[basket]);
        receipts.setValue(slot, LOCATION, insert.getSequence() << INDEX_BITS | basket);
        long normalizedHash = hashes.normalizedIdHashes()[basket];
        if (normalizedHash != idHash && normalizedHash != BasketHashes.NO_ID) {
          if (unnormalizedIds == null) {
            unnormalizedIds = new NativeHashTable(1, null);
          }
          unnormalizedIds.setValue(unnormalizedIds.findOrAddSlot(normalizedHash), 0, idHash);
        }
      }
    }
  }
}
