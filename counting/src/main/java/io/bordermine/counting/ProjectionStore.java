package io.bordermine.counting;

import static io.bordermine.counting.ChunkLists.NO_CHUNK;
import static io.bordermine.counting.Primitives.SHORT_COPY_LENGTH;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A bucket of prefixes for each rank, for one partition of a scan's baskets.
 *
 * <p>A sorted basket starts in the bucket of its highest rank. <em>Forwarding</em> a bucket adds
 * each prefix, without its last item, to the bucket of that item. Once all higher ranks are
 * forwarded, a bucket is the projection of its rank. Each basket is in about one bucket at a time,
 * so the store stays as small as the baskets.
 *
 * <p>A prefix is a <em>record</em> of 16-bit values: its item count, then each rank plus {@link
 * #RANK_BIAS}. Adjacent rare ranks share a <em>group</em> bucket until the scan reaches them, so
 * that few buckets receive writes and their chunks can be large. There, each record is followed by
 * its rank. See journal/decisions/counting-kernel.md.
 */
final class ProjectionStore {
  /** The largest item count of a record. Larger values are ranks. */
  static final int RANK_BIAS = 255;

  private static final Primitives PRIMITIVES = Primitives.getInstance();
  private static final int MAX_RECORD_RANK = 0xFFFF - RANK_BIAS;
  private static final int MIN_GROUPED_RANK = 1024;

  /** The number of groups from one power of two to the next, which makes their sizes similar. */
  private static final int GROUPS_PER_DOUBLING = 256;

  /** The bucket of the added baskets. No item has this rank. */
  private static final int WHOLE_BASKET = 0;

  /** The bucket that receives each rank's records: the rank itself, or a group after the ranks. */
  private final int[] targetBuckets;

  private final ChunkLists buckets;

  /** The baskets whose length or ranks are too large for a record. They are never copied. */
  private final Projection overflow = new Projection();

  /** Each rank's prefixes in {@link #overflow}, with the start above the length. */
  private final @Nullable LongArrayList[] overflowRanges;

  /** The lowest rank whose bucket is complete. */
  private volatile int completedRank;

  /** Keeps the compiler from removing the reads of a prefetch. */
  int prefetchSum;

  /** Guards every modification once threads share the store. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Queue<Integer> finishedRanks = new ConcurrentLinkedQueue<>();

  /** Creates an empty store, which grows beyond {@code expectedEntryCount} if it must. */
  ProjectionStore(int rankCount, int expectedEntryCount) {
    completedRank = rankCount;
    overflowRanges = new LongArrayList[rankCount];
    targetBuckets = new int[rankCount];
    int groupCount = 0;
    for (int rank = 0, groupEnd = MIN_GROUPED_RANK; rank < rankCount; rank++) {
      if (rank == groupEnd) {
        groupCount++;
        groupEnd += Integer.highestOneBit(rank) / GROUPS_PER_DOUBLING;
      }
      targetBuckets[rank] = groupCount == 0 ? rank : rankCount + groupCount - 1;
    }
    buckets =
        new ChunkLists(
            rankCount + groupCount,
            Math.min(rankCount, MIN_GROUPED_RANK) + groupCount,
            expectedEntryCount);
  }

  /** Adds the {@code length} entries of a sorted basket, of which the first is its separator. */
  void addBasket(int[] entries, int start, int length) {
    if (fitsRecord(entries[start + length - 1], length)) {
      addRecord(WHOLE_BASKET, entries, start, length);
    } else {
      addOverflowRange(WHOLE_BASKET, overflow.size, length);
      overflow.appendEntries(entries, start, length);
    }
  }

  private boolean fitsRecord(int maxRank, int length) {
    return length < Math.min(buckets.chunkSize - 1, RANK_BIAS) && maxRank <= MAX_RECORD_RANK;
  }

  private void addRecord(int rank, int[] entries, int start, int length) {
    if (length > 1) {
      int offset = reserveRecord(rank, length);
      short[] values = buckets.values;
      PRIMITIVES.encodeRanks(entries, start, values, offset, length);
      values[offset] = (short) (length - 1);
      values[offset + length] = (short) (rank + RANK_BIAS);
    }
  }

  private int reserveRecord(int rank, int length) {
    return buckets.appendRange(targetBuckets[rank], length + getSuffixLength(targetBuckets[rank]));
  }

  /** Returns 1 for a group and 0 for a rank. */
  private int getSuffixLength(int bucket) {
    return (targetBuckets.length - 1 - bucket) >>> 31;
  }

  private void addOverflowRange(int rank, int start, int length) {
    LongArrayList ranges = overflowRanges[rank];
    if (ranges == null) {
      ranges = new LongArrayList();
      overflowRanges[rank] = ranges;
    }
    if (length > 1) {
      ranges.add((long) start << 32 | length);
    }
  }

  /** Moves the added whole baskets to the buckets of their highest ranks. */
  void distributeBaskets() {
    forwardRecords(WHOLE_BASKET);
    forwardOverflow(WHOLE_BASKET);
    releaseRank(WHOLE_BASKET);
  }

  void advanceIfUnlocked(int lowestRank) {
    if (completedRank > lowestRank && !lock.isLocked()) {
      advanceTo(lowestRank);
    }
  }

  /** See {@link ChunkLists#prefetchBucket}. */
  int prefetchRank(int rank) {
    return buckets.prefetchBucket(rank);
  }

  /** Permits the reuse of a completed bucket's memory. */
  void finishRank(int rank) {
    finishedRanks.add(rank);
  }

  /** Completes the buckets from {@code lowestRank} up. Thread-safe. */
  void advanceTo(int lowestRank) {
    if (completedRank <= lowestRank) {
      return;
    }
    lock.lock();
    try {
      for (Integer rank; (rank = finishedRanks.poll()) != null; ) {
        releaseRank(rank);
      }
      for (int rank = completedRank - 1; rank >= lowestRank; rank--) {
        if (targetBuckets[rank] != rank) {
          splitGroup(rank);
        }
        prefetchSum += buckets.prefetchBucket(rank);
        forwardRecords(rank);
        forwardOverflow(rank);
        completedRank = rank;
      }
    } finally {
      lock.unlock();
    }
  }

  /** Frees the large array for the next scan or a young collection, even if this is promoted. */
  void discardBuckets() {
    buckets.releaseValues();
  }

  private void releaseRank(int rank) {
    overflowRanges[rank] = null;
    buckets.releaseBucket(rank);
  }

  private void splitGroup(int highestRank) {
    int group = targetBuckets[highestRank];
    for (int rank = highestRank; targetBuckets[rank] == group; rank--) {
      targetBuckets[rank] = rank;
    }
    prefetchSum += buckets.prefetchBucket(group);
    forwardRecords(group);
    buckets.releaseBucket(group);
  }

  private void forwardRecords(int bucket) {
    int suffixLength = getSuffixLength(bucket);
    for (int chunk = buckets.getFirstChunk(bucket);
        chunk != NO_CHUNK;
        chunk = buckets.getNextChunk(chunk)) {
      int end = buckets.getChunkEnd(bucket, chunk);
      int start = buckets.getChunkStart(chunk);
      while ((start = forwardShortRecords(start, end, suffixLength)) < end) {
        start = forwardRecord(start, suffixLength);
      }
    }
  }

  /**
   * The fast path of {@link #forwardRecord}. A call in this loop would spill its registers. Returns
   * {@code end}, or the start of the first record that is long or needs a new chunk.
   */
  private int forwardShortRecords(int firstStart, int end, int suffixLength) {
    short[] values = buckets.values;
    int[] ends = buckets.bucketEnds;
    int offsetMask = buckets.chunkSize - 1;
    int start = firstStart;
    while (start < end) {
      int length = values[start] + suffixLength;
      int bucket = targetBuckets[(values[start + length] & 0xFFFF) - RANK_BIAS];
      int offset = ends[bucket];
      if (length >= SHORT_COPY_LENGTH || (~offset & offsetMask) < SHORT_COPY_LENGTH) {
        break;
      }
      PRIMITIVES.copyRecord(values, start, offset, length + 1);
      values[offset] = (short) (length - 1);
      // The next record overwrites one without items.
      ends[bucket] = offset + ((length + getSuffixLength(bucket)) & ((1 - length) >> 31));
      start += length + 1;
    }
    return start;
  }

  /** Returns the start of the next record. */
  private int forwardRecord(int start, int suffixLength) {
    int length = buckets.values[start] + suffixLength;
    if (length > 1) {
      int offset = reserveRecord((buckets.values[start + length] & 0xFFFF) - RANK_BIAS, length);
      short[] values = buckets.values;
      System.arraycopy(values, start, values, offset, length + 1);
      values[offset] = (short) (length - 1);
    }
    return start + length + 1;
  }

  private void forwardOverflow(int rank) {
    LongArrayList ranges = overflowRanges[rank];
    for (int index = 0; ranges != null && index < ranges.size(); index++) {
      int start = (int) (ranges.getLong(index) >>> 32);
      int length = (int) ranges.getLong(index) - 1;
      int lastRank = overflow.entries[start + length];
      if (fitsRecord(lastRank, length)) {
        addRecord(lastRank, overflow.entries, start, length);
      } else {
        addOverflowRange(lastRank, start, length);
      }
    }
  }

  int getFirstChunk(int rank) {
    return buckets.getFirstChunk(rank);
  }

  /** Appends the entries of a chunk of {@code rank} to {@code target}. Returns the next chunk. */
  int readChunk(int rank, int chunk, Projection target) {
    int start = buckets.getChunkStart(chunk);
    int size = buckets.getChunkEnd(rank, chunk) - start;
    target.reserveCapacity(size);
    PRIMITIVES.decodeRecords(buckets.values, start, target.entries, target.size, size);
    target.size += size;
    return buckets.getNextChunk(chunk);
  }

  /** Appends a rank's overflow prefix at {@code index} to {@code target}, if it exists. */
  boolean readOverflow(int rank, int index, Projection target) {
    LongArrayList ranges = overflowRanges[rank];
    if (ranges == null || index == ranges.size()) {
      return false;
    }
    long range = ranges.getLong(index);
    target.appendEntries(overflow.entries, (int) (range >>> 32), (int) range);
    return true;
  }
}
