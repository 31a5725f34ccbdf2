package io.bordermine.counting;

import static io.bordermine.counting.Primitives.SHORT_COPY_LENGTH;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bucket of prefixes for each rank, for one partition of a scan's baskets.
 *
 * <p>A sorted basket starts in the bucket of its highest rank. Once all higher ranks have
 * {@linkplain #forwardBucket forwarded} their prefixes, a bucket is the projection of its rank.
 *
 * <p>A bucket is a linked list of chunks. Released chunks are reused while they are still cached,
 * so the store stays as small as the baskets. A chunk has a <em>record</em> of 16-bit values for
 * each prefix: its item count, then each rank plus {@link #RANK_BIAS}. See
 * journal/counting-kernel.md.
 */
final class ProjectionStore implements PrefixSink {
  /** Ends a list of chunks. */
  static final int NO_CHUNK = 0;

  /** The largest item count of a record. Larger values are ranks. */
  static final int RANK_BIAS = 255;

  private static final Primitives PRIMITIVES = Primitives.getInstance();
  private static final int MAX_RECORD_RANK = 0xFFFF - RANK_BIAS;
  private static final int MIN_CHUNK_SIZE = 2 * SHORT_COPY_LENGTH;
  private static final int MAX_CHUNK_SIZE = 1024;

  private final int chunkSize;
  private final int chunkShift;
  private final int[] firstChunks;

  /** The offset after each bucket's last record. The last value of a chunk stays unused. */
  private final int[] bucketEnds;

  private short[] records;
  private int[] nextChunks;

  /** The offset after the last record of each chunk that has a successor. */
  private int[] chunkEnds;

  private int chunkCount = 1;
  private int freeChunk = NO_CHUNK;

  /** The baskets whose length or ranks are too large for a record. They are never copied. */
  private final Projection overflow = new Projection();

  /** Each bucket's prefixes in {@link #overflow}, with the start above the length. */
  private final @Nullable LongArrayList[] overflowRanges;

  private final boolean forwarding;
  private final int @Nullable [] projectionSizes;
  private int entryCount;

  /**
   * Creates an empty store, which grows beyond {@code expectedEntryCount} if it must.
   *
   * @param forwarding false if each prefix is added to its bucket directly
   * @param parallel whether buckets are forwarded in ranges, which needs their sizes in advance
   */
  ProjectionStore(int rankCount, int expectedEntryCount, boolean forwarding, boolean parallel) {
    this.forwarding = forwarding;
    projectionSizes = forwarding && parallel ? new int[rankCount] : null;
    chunkSize =
        Math.clamp(
            Integer.highestOneBit(expectedEntryCount / rankCount / 2),
            MIN_CHUNK_SIZE,
            MAX_CHUNK_SIZE);
    chunkShift = Integer.numberOfTrailingZeros(chunkSize);
    firstChunks = new int[rankCount];
    bucketEnds = new int[rankCount];
    Arrays.fill(bucketEnds, chunkSize - 1);
    overflowRanges = new LongArrayList[rankCount];
    int reserve = expectedEntryCount / (parallel || !forwarding ? Scan.RANGE_DIVISOR : 32);
    int capacity =
        2
            + (expectedEntryCount + reserve) / (chunkSize - SHORT_COPY_LENGTH)
            + Math.min(rankCount * 2 / 3, expectedEntryCount / 4);
    records = new short[(capacity + 1) * chunkSize];
    nextChunks = new int[capacity];
    chunkEnds = new int[capacity];
  }

  @Override
  public void addPrefix(int rank, int[] entries, int start, int length) {
    entryCount += length;
    for (int index = 2; projectionSizes != null && index < length; index++) {
      projectionSizes[entries[start + index]] += index;
    }
    if (fitsRecord(entries, start, length)) {
      addRecord(rank, entries, start, length);
    } else {
      addOverflowRange(rank, overflow.size, length);
      overflow.appendEntries(entries, start, length);
    }
  }

  private boolean fitsRecord(int[] entries, int start, int length) {
    return length < Math.min(chunkSize, RANK_BIAS)
        && entries[start + length - 1] <= MAX_RECORD_RANK;
  }

  private void addRecord(int rank, int[] entries, int start, int length) {
    if (length > 1) {

      if (!hasCapacity(bucketEnds[rank], length, chunkSize - 1)) {
        appendChunk(rank);
      }
      PRIMITIVES.encodeRanks(entries, start, records, bucketEnds[rank], length);
      records[bucketEnds[rank]] = (short) (length - 1);
      bucketEnds[rank] += length;
    }
  }

  private void addOverflowRange(int rank, int start, int length) {

    LongArrayList ranges = overflowRanges[rank];
    if (ranges == null) {
      ranges = new LongArrayList();
      overflowRanges[rank] = ranges;
    }
    ranges.add((long) start << 32 | length);
  }

  /** Returns whether a copy of whole vectors to {@code offset} stays within its chunk. */
  private static boolean hasCapacity(int offset, int length, int offsetMask) {
    return (offset & offsetMask) + (length | (SHORT_COPY_LENGTH - 1)) < offsetMask;
  }

  /** Adds each prefix of a bucket, without its last item, to the bucket of that item. */
  void forwardBucket(int rank) {
    if (!forwarding) {
      return;
    }
    for (int chunk = firstChunks[rank]; chunk != NO_CHUNK; chunk = nextChunks[chunk]) {
      int end = getChunkEnd(rank, chunk);
      for (int start = chunk << chunkShift; (start = forwardRecords(start, end)) < end; ) {
        start = forwardRecord(start);
      }
    }
    LongArrayList ranges = overflowRanges[rank];
    for (int index = 0; ranges != null && index < ranges.size(); index++) {
      int start = (int) (ranges.getLong(index) >>> 32);
      int length = (int) ranges.getLong(index) - 1;
      int lastRank = overflow.entries[start + length];
      if (fitsRecord(overflow.entries, start, length)) {
        addRecord(lastRank, overflow.entries, start, length);
      } else {
        addOverflowRange(lastRank, start, length);
      }
    }
  }

  /** Returns {@code end}, or the start of the first record that is long or needs a new chunk. */
  private int forwardRecords(int firstStart, int end) {
    short[] values = records;
    int[] ends = bucketEnds;
    int offsetMask = chunkSize - 1;
    int start = firstStart;
    while (start < end) {
      int length = values[start];
      int rank = (values[start + length] & 0xFFFF) - RANK_BIAS;
      int offset = ends[rank];
      if (length > SHORT_COPY_LENGTH || (offset & offsetMask) + SHORT_COPY_LENGTH > offsetMask) {
        break;
      }
      PRIMITIVES.copyRecord(values, start, offset);
      // The next record overwrites one without items.
      ends[rank] = offset + (length & ((1 - length) >> 31));
      start += length + 1;
    }
    return start;
  }

  /** Returns the start of the next record. */
  private int forwardRecord(int start) {
    int length = records[start];
    int rank = (records[start + length] & 0xFFFF) - RANK_BIAS;
    if (!hasCapacity(bucketEnds[rank], length, chunkSize - 1)) {
      appendChunk(rank);
    }
    if (length > 1) {
      System.arraycopy(records, start, records, bucketEnds[rank], length);
      records[bucketEnds[rank]]--;
      bucketEnds[rank] += length;
    }
    return start + length + 1;
  }

  private void appendChunk(int rank) {
    int chunk = freeChunk;
    if (chunk != NO_CHUNK) {
      freeChunk = nextChunks[chunk];
      nextChunks[chunk] = NO_CHUNK;
    } else {
      if (chunkCount == nextChunks.length) {
        growArrays();
      }
      chunk = chunkCount++;
    }
    int previous = bucketEnds[rank] >> chunkShift;
    if (previous == NO_CHUNK) {
      firstChunks[rank] = chunk;
    } else {
      nextChunks[previous] = chunk;
      chunkEnds[previous] = bucketEnds[rank];
    }
    bucketEnds[rank] = chunk << chunkShift;
  }

  private void growArrays() {
    int capacity = chunkCount + chunkCount / 2;
    nextChunks = Arrays.copyOf(nextChunks, capacity);
    chunkEnds = Arrays.copyOf(chunkEnds, capacity);
    records = Arrays.copyOf(records, Math.multiplyExact(capacity + 1, chunkSize));
  }

  /** Empties a bucket and frees its chunks. */
  void releaseBucket(int rank) {
    overflowRanges[rank] = null;
    if (firstChunks[rank] != NO_CHUNK) {
      nextChunks[bucketEnds[rank] >> chunkShift] = freeChunk;
      freeChunk = firstChunks[rank];
      firstChunks[rank] = NO_CHUNK;
      bucketEnds[rank] = chunkSize - 1;
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns how many entries forwarding adds to a bucket of a parallel store in all. */
  int getForwardedSize(int rank) {
    return projectionSizes == null ? 0 : projectionSizes[rank];
  }

  int getFirstChunk(int rank) {
    return firstChunks[rank];
  }

  private int getChunkEnd(int rank, int chunk) {
    return nextChunks[chunk] == NO_CHUNK ? bucketEnds[rank] : chunkEnds[chunk];
  }

  /** Appends the entries of a chunk of {@code rank} to {@code target}. Returns the next chunk. */
  int readChunk(int rank, int chunk, Projection target) {
    int start = chunk << chunkShift;
    int size = getChunkEnd(rank, chunk) - start;
    target.reserveCapacity(size);
    PRIMITIVES.decodeRecords(records, start, target.entries, target.size, size);
    target.size += size;
    return nextChunks[chunk];
  }

  /** Appends a bucket's overflow prefix at {@code index} to {@code target}, if it exists. */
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
