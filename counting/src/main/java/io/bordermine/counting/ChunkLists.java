package io.bordermine.counting;

import static io.bordermine.counting.Primitives.SHORT_COPY_LENGTH;

import java.util.Arrays;

/**
 * Buckets of 16-bit values, each a linked list of chunks in one array. The chunks of a released
 * bucket are reused first, while they are still cached.
 */
final class ChunkLists {
  /** Ends a list of chunks. */
  static final int NO_CHUNK = 0;

  private static final int MIN_CHUNK_SIZE = 4 * SHORT_COPY_LENGTH;
  private static final int MAX_CHUNK_SIZE = 4096;
  private static final int VALUES_PER_CACHE_LINE = 32;
  private static final SpareArray SPARE_ARRAY = new SpareArray();

  /** A power of two. */
  final int chunkSize;

  /** The offset after each bucket's last value. The last value of a chunk stays unused. */
  final int[] bucketEnds;

  // Volatile, because one thread may grow these arrays while another reads a completed bucket.
  volatile short[] values;
  private volatile int[] nextChunks;
  private volatile int[] chunkEnds;

  private final int chunkShift;
  private final int[] firstChunks;
  private int chunkCount = 1;
  private int freeChunk = NO_CHUNK;

  /** Reserves memory for {@code expectedSize} values in {@code usedBucketCount} of the buckets. */
  ChunkLists(int bucketCount, int usedBucketCount, int expectedSize) {
    chunkSize =
        Math.clamp(
            Integer.highestOneBit(expectedSize / usedBucketCount / 2),
            MIN_CHUNK_SIZE,
            MAX_CHUNK_SIZE);
    chunkShift = Integer.numberOfTrailingZeros(chunkSize);
    firstChunks = new int[bucketCount];
    bucketEnds = new int[bucketCount];
    Arrays.fill(bucketEnds, chunkSize - 1);
    int capacity =
        2
            + expectedSize / (chunkSize - SHORT_COPY_LENGTH)
            + Math.min(usedBucketCount * 2 / 3, expectedSize);
    values = SPARE_ARRAY.acquireArray((capacity + 1) * chunkSize);
    nextChunks = new int[capacity];
    chunkEnds = new int[capacity];
  }

  /**
   * Appends {@code length} undefined values with room for whole vectors, and returns their offset.
   */
  int appendRange(int bucket, int length) {
    if ((bucketEnds[bucket] & (chunkSize - 1)) + (length | (SHORT_COPY_LENGTH - 1)) >= chunkSize) {
      appendChunk(bucket);
    }
    bucketEnds[bucket] += length;
    return bucketEnds[bucket] - length;
  }

  private void appendChunk(int bucket) {
    int chunk = allocateChunk();
    int previous = bucketEnds[bucket] >> chunkShift;
    if (previous == NO_CHUNK) {
      firstChunks[bucket] = chunk;
    } else {
      nextChunks[previous] = chunk;
      chunkEnds[previous] = bucketEnds[bucket];
    }
    bucketEnds[bucket] = getChunkStart(chunk);
  }

  private int allocateChunk() {
    int chunk = freeChunk;
    if (chunk != NO_CHUNK) {
      freeChunk = nextChunks[chunk];
      nextChunks[chunk] = NO_CHUNK;
      return chunk;
    }
    if (chunkCount == nextChunks.length) {
      int capacity = chunkCount + Math.ceilDiv(chunkCount, 4);
      nextChunks = Arrays.copyOf(nextChunks, capacity);
      chunkEnds = Arrays.copyOf(chunkEnds, capacity);
      values = Arrays.copyOf(values, Math.multiplyExact(capacity + 1, chunkSize));
    }
    return chunkCount++;
  }

  /** Empties a bucket and frees its chunks. */
  void releaseBucket(int bucket) {
    if (firstChunks[bucket] != NO_CHUNK) {
      nextChunks[bucketEnds[bucket] >> chunkShift] = freeChunk;
      freeChunk = firstChunks[bucket];
      firstChunks[bucket] = NO_CHUNK;
      bucketEnds[bucket] = chunkSize - 1;
    }
  }

  /**
   * Sums a value of each cache line, which overlaps more misses than the loops that use the values.
   */
  int prefetchBucket(int bucket) {
    short[] array = values;
    int sum = 0;
    for (int chunk = firstChunks[bucket]; chunk != NO_CHUNK; chunk = nextChunks[chunk]) {
      int end = getChunkEnd(bucket, chunk);
      for (int offset = getChunkStart(chunk); offset < end; offset += VALUES_PER_CACHE_LINE) {
        sum += array[offset];
      }
    }
    return sum;
  }

  /** Ends the use of all buckets. */
  void releaseValues() {
    SPARE_ARRAY.releaseArray(values);
    values = new short[0];
  }

  int getFirstChunk(int bucket) {
    return firstChunks[bucket];
  }

  int getNextChunk(int chunk) {
    return nextChunks[chunk];
  }

  int getChunkStart(int chunk) {
    return chunk << chunkShift;
  }

  int getChunkEnd(int bucket, int chunk) {
    return nextChunks[chunk] == NO_CHUNK ? bucketEnds[bucket] : chunkEnds[chunk];
  }
}
