package io.bordermine.site.partitions;

import io.bordermine.site.batch.BasketHashes;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The receipts of the latest confirmations of a {@link FenceHistory}, in about 4 MiB. */
final class ConfirmedReceipts {
  private static final int MAX_KEY_COUNT = 1 << 18;

  /** The heap of an entry without receipts, as a number of keys. */
  private static final int ENTRY_OVERHEAD = 10;

  private static final long VOID_HASH = 0;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long keyCount;

  /** The last version whose receipts are unknown. */
  private long unknownVersion;

  private record Entry(
      long version, DayRange range, long loadId, long[] keys, long[] itemHashes, long[] voidKeys) {
    int countKeys() {
      return ENTRY_OVERHEAD + keys.length + voidKeys.length;
    }
  }

  /** Records a confirmation that may concern any receipt. */
  void addUnknownReceipts(long version) {
    unknownVersion = version;
  }

  /** {@code hashes} is null for a request without ids. */
  void addReceipts(long version, DayRange range, long loadId, @Nullable BasketHashes hashes) {
    if (hashes == null) {
      return;
    }
    long[] keys = hashes.keys().keys();
    entries.add(
        new Entry(version, range, loadId, keys, hashes.itemHashes(), hashes.absentKeys().keys()));
    keyCount += entries.getLast().countKeys();
    while (keyCount > MAX_KEY_COUNT) {
      Entry oldest = entries.remove();
      keyCount -= oldest.countKeys();
      unknownVersion = Math.max(unknownVersion, oldest.version);
    }
  }

  /** Returns false if all confirmations since {@code fence} agree with the request's receipts. */
  boolean mayContradict(Fence fence, int epochDay, BasketHashes request) {
    if (unknownVersion > fence.version()) {
      return true;
    }
    Long2LongMap itemHashes = new Long2LongOpenHashMap();
    long[] keys = request.keys().keys();
    IntStream.range(0, keys.length)
        .filter(basket -> keys[basket] != BasketHashes.NO_ID)
        .forEach(basket -> itemHashes.put(keys[basket], request.itemHashes()[basket]));
    LongStream.of(request.absentKeys().keys()).forEach(key -> itemHashes.put(key, VOID_HASH));
    return entries.reversed().stream()
        .takeWhile(entry -> entry.version > fence.version())
        .filter(entry -> entry.loadId != fence.loadId() && entry.range.containsDay(epochDay))
        .anyMatch(entry ->
            IntStream.range(0, entry.keys.length)
                    .anyMatch(index ->
                        hasOtherItems(itemHashes, entry.keys[index], entry.itemHashes[index]))
                || LongStream.of(entry.voidKeys)
                    .anyMatch(key -> hasOtherItems(itemHashes, key, VOID_HASH)));
  }

  private static boolean hasOtherItems(Long2LongMap itemHashes, long key, long itemHash) {
    return itemHashes.getOrDefault(key, itemHash) != itemHash;
  }
}
