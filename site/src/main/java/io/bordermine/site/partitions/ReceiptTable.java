package io.bordermine.site.partitions;

import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.index.NativeHashTable;
import io.bordermine.site.log.wire.Origin;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The receipts, superseded versions and tombstones of one partition, by their keys. */
final class ReceiptTable {
  static final long ABSENT = NativeHashTable.ABSENT;

  // The values of a receipt. A version is the hash of its items, whose low bits are its padding and
  // its hour code.
  private static final int VERSION = 0;
  private static final int LOCATION = 1;
  private static final long PADDING_MASK = 0xFF;
  private static final long HOUR_MASK = 0x1F << Byte.SIZE;
  private static final long HASH_MASK = ~(PADDING_MASK | HOUR_MASK);

  /**
   * A location is a sequence above this many bits of basket index. A body has fewer than 2^24 lines
   * with JSON.
   */
  private static final int INDEX_BITS = 24;

  /** The keys whose void has removed a receipt. A receipt in the window overrides a tombstone. */
  final LongSet matchedTombstones = new LongOpenHashSet(0);

  /** The keys whose void has arrived before its sale. */
  final LongSet unmatchedTombstones = new LongOpenHashSet(0);

  /** A batch that has both receipts and baskets without ids. */
  @Nullable String mixedBatch;

  private final LogIndex index;

  /**
   * Releases before 0.6.0 stored several paddings of one key. Receipts of expired batches remain
   * until they are half of the table.
   */
  private final NativeHashTable receipts = new NativeHashTable(2, null);

  /** The versions that an unexpired batch has replaced or removed. */
  private final LongSet supersededVersions = new LongOpenHashSet();

  /** By insert sequence, the {@link ReceiptKeys#timeKinds} of the batches that have any. */
  private final Long2IntMap timeKinds = new Long2IntOpenHashMap(0);

  private long expiredCount;

  ReceiptTable(LogIndex index, long expectedCount) {
    this.index = index;
    receipts.reserveSlots(expectedCount);
  }

  void readBatches(LogStore store, Partition partition) throws IOException {
    for (long sequence : index.findLiveInserts(partition.epochDay, partition.epochDay)) {
      RecordHeader insert = index.getHeader(sequence);
      if (Partition.hasIds(insert) && !index.awaitsActivation(insert)) {
        BasketHashes hashes = store.requireHashes(sequence, partition.getIdFields(insert));
        if (index.isActive(insert)) {
          addBatch(insert, hashes, index.findAbsentBaskets(sequence, Integer.MAX_VALUE));
        }
        index.findCorrectedBaskets(sequence).stream()
            .forEach(
                basket -> addSuperseded(hashes.keys().keys()[basket], hashes.itemHashes()[basket]));
      }
      if (insert.fields().getOrigin() == Origin.ORIGIN_EARLIER_RELEASE
          && insert.summary().receipts().corrections().voidedCount() > 0
          && index.isActive(insert)) {
        addEarlierVoids(store, partition, insert);
      }
    }
  }

  /** Before 0.5.0, a void left no tombstone: it is a removal without a new version. */
  private void addEarlierVoids(LogStore store, Partition partition, RecordHeader insert)
      throws IOException {
    LongSet replacedKeys = new LongOpenHashSet(readKeys(store, partition, insert.getSequence()));
    for (Revision revision : index.getRevisionsBy(insert)) {
      if (!index.isExpiredAt(revision.insertSequence(), Long.MAX_VALUE)) {
        long[] keys = readKeys(store, partition, revision.insertSequence());
        revision
            .basketIndexes()
            .intStream()
            .mapToLong(basket -> keys[basket])
            .filter(key -> !replacedKeys.contains(key))
            .forEach(matchedTombstones::add);
      }
    }
  }

  private long[] readKeys(LogStore store, Partition partition, long sequence) throws IOException {
    return store
        .requireHashes(sequence, partition.getIdFields(index.getHeader(sequence)))
        .keys()
        .keys();
  }

  void addBatch(RecordHeader insert, BasketHashes hashes, BitSet absentBaskets) {
    long[] keys = hashes.keys().keys();
    for (int basket = absentBaskets.nextClearBit(0);
        basket < keys.length;
        basket = absentBaskets.nextClearBit(basket + 1)) {
      if (keys[basket] == BasketHashes.NO_ID) {
        mixedBatch = insert.batchId();
      } else {
        long slot = receipts.addSlot(keys[basket]);
        long itemHash = hashes.itemHashes()[basket] & HASH_MASK;
        receipts.setValue(
            slot,
            VERSION,
            itemHash
                | (long) hashes.getHourCode(basket) << Byte.SIZE
                | hashes.keys().getPadding(basket));
        receipts.setValue(slot, LOCATION, createLocation(insert.getSequence(), basket));
      }
    }
    if (hashes.keys().timeKinds() != 0) {
      timeKinds.put(insert.getSequence(), hashes.keys().timeKinds());
    }
    long[] absentKeys = hashes.absentKeys().keys();
    int matchedEnd = absentKeys.length - insert.fields().getUnmatchedTombstoneCount();
    for (int absent = absentKeys.length - Partition.countTombstones(insert.fields());
        absent < absentKeys.length;
        absent++) {
      (absent < matchedEnd ? matchedTombstones : unmatchedTombstones).add(absentKeys[absent]);
    }
  }

  /** Records the expiry of a batch with ids, and returns whether the table must be read again. */
  boolean addExpiry(RecordHeader insert) {
    timeKinds.remove(insert.getSequence());
    expiredCount += insert.summary().getStoredCount();
    return expiredCount > receipts.size() / 2
        || insert.batchId().equals(mixedBatch)
        || Partition.countTombstones(insert.fields()) > 0
        || !insert.summary().receipts().revisions().isEmpty()
        || !index.getRevisions(insert.getSequence()).isEmpty();
  }

  int getTimeKinds() {
    return timeKinds.values().intStream().reduce(0, (first, second) -> first | second);
  }

  /** See {@link NativeHashTable#findCandidates}. */
  boolean[] findCandidates(long[] keys) {
    return receipts.findCandidates(keys);
  }

  /**
   * Returns the slot of a receipt in the window, or {@link #ABSENT}. One with the same {@code
   * padding} has precedence, and then one with the same items.
   */
  long findReceipt(long key, int padding, long itemHash) {
    long equalSlot = ABSENT;
    long earliestSlot = ABSENT;
    for (long slot = receipts.findSlot(key);
        slot != ABSENT;
        slot = receipts.findNextSlot(key, slot)) {
      if (index.isExpiredAt(getInsertSequence(getLocation(slot)), Long.MAX_VALUE)) {
        continue;
      }
      if (hasPadding(slot, padding)) {
        return slot;
      }
      equalSlot = hasItems(slot, itemHash) ? slot : equalSlot;
      // The order of slots depends on the table's history, which the two copies do not share.
      earliestSlot =
          earliestSlot == ABSENT || getLocation(slot) < getLocation(earliestSlot)
              ? slot
              : earliestSlot;
    }
    return equalSlot == ABSENT ? earliestSlot : equalSlot;
  }

  boolean hasPadding(long slot, int padding) {
    return (receipts.getValue(slot, VERSION) & PADDING_MASK) == padding;
  }

  boolean hasItems(long slot, long itemHash) {
    return ((receipts.getValue(slot, VERSION) ^ itemHash) & HASH_MASK) == 0;
  }

  /** Returns whether {@code hourCode} states an hour that the receipt does not have. */
  boolean lacksHour(long slot, int hourCode) {
    return hourCode != 0 && (receipts.getValue(slot, VERSION) & HOUR_MASK) >> Byte.SIZE != hourCode;
  }

  long getLocation(long slot) {
    return receipts.getValue(slot, LOCATION);
  }

  static long createLocation(long insertSequence, int basketIndex) {
    return insertSequence << INDEX_BITS | basketIndex;
  }

  static long getInsertSequence(long location) {
    return location >>> INDEX_BITS;
  }

  static int getBasketIndex(long location) {
    return (int) location & ((1 << INDEX_BITS) - 1);
  }

  boolean isSuperseded(long key, long itemHash) {
    return !supersededVersions.isEmpty() && supersededVersions.contains(hashVersion(key, itemHash));
  }

  /** Supersedes the receipt of {@code key} that is stored at {@code location}. */
  void removeReceipt(long key, long location) {
    long slot = receipts.findSlot(key);
    while (getLocation(slot) != location) {
      slot = receipts.findNextSlot(key, slot);
    }
    addSuperseded(key, receipts.getValue(slot, VERSION));
    receipts.removeSlot(slot);
  }

  private void addSuperseded(long key, long itemHash) {
    supersededVersions.add(hashVersion(key, itemHash));
  }

  private static long hashVersion(long key, long itemHash) {
    return BasketHashes.hashReceipt(key, itemHash & HASH_MASK);
  }

  long getReceiptCount() {
    return receipts.size();
  }

  long getByteSize() {
    return receipts.getByteSize();
  }

  void release() {
    receipts.release();
  }
}
