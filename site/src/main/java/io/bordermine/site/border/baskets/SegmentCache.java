package io.bordermine.site.border.baskets;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.border.resources.RefusalException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unexpired batches of one log as off-heap segments. Others are read from the log by the thread
 * that needs them. Thread-safe.
 *
 * <p>A <em>group</em> is a fixed range of sequences. Once the log has passed it, its small batches
 * share one segment, so that memory and scan time follow the baskets and not the requests.
 */
public final class SegmentCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCache.class);

  private final CommittedLog log;
  private final ItemDictionary dictionary;

  /** Both the number of sequences in a group and the size from which a batch is not merged. */
  private final int groupSize;

  private final Long2ObjectMap<Segment> segments = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<MergedBatches> groups = new Long2ObjectOpenHashMap<>();
  private final BatchSet liveBatches = new BatchSet();

  /** Batches that may be cached although they have expired. */
  private BatchSet evictableBatches = new BatchSet();

  /** Expired batches that stay cached, because counts have yet to subtract them. */
  private BatchSet heldBatches = new BatchSet();

  private boolean holdsExpiredBatches;
  private BatchSet missingBatches = new BatchSet();
  private long completeGroupCount;
  private long byteSize;
  private boolean closed;

  /** Batch {@code keys[i]} has the baskets from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private record MergedBatches(Segment segment, long[] keys, int[] offsets) {}

  public SegmentCache(CommittedLog log, ItemDictionary dictionary, int smallBatchBaskets) {
    this.log = log;
    this.dictionary = dictionary;
    this.groupSize = smallBatchBaskets;
  }

  synchronized BatchSet copyLiveBatches() {
    BatchSet copy = new BatchSet();
    copy.addAll(liveBatches);
    return copy;
  }

  /** Takes effect in the next {@link #updateLiveBatches}. */
  public synchronized void setHoldsExpiredBatches(boolean holds) {
    holdsExpiredBatches = holds;
  }

  /** Follows the log to {@code sequence}, and frees the batches that are outside its window. */
  public synchronized void updateLiveBatches(BatchSet added, BatchSet removed, long sequence) {
    liveBatches.removeAll(removed);
    liveBatches.addAll(added);
    missingBatches.addAll(added);
    missingBatches.removeAll(removed);
    if (sequence / groupSize > completeGroupCount) {
      streamLiveKeys(completeGroupCount).forEach(missingBatches::add);
      completeGroupCount = sequence / groupSize;
    }
    // A move between two revisions of a batch reads only their difference, from the log.
    BatchSet inserts = new BatchSet();
    added.streamKeys().map(CommittedLog::getInsertSequence).forEach(inserts::add);
    removed
        .streamKeys()
        .forEach(key ->
            (inserts.contains(CommittedLog.getInsertSequence(key)) ? evictableBatches : heldBatches)
                .add(key));
    if (holdsExpiredBatches) {
      evictableBatches.removeAll(heldBatches);
    } else {
      evictableBatches.addAll(heldBatches);
      heldBatches = new BatchSet();
    }
    evictableBatches
        .streamKeys()
        .filter(key -> !liveBatches.contains(key))
        .forEach(this::evictSegment);
    evictableBatches
        .streamKeys()
        .map(key -> key / groupSize)
        .distinct()
        .forEach(this::evictSparseGroup);
    evictableBatches = new BatchSet();
  }

  /** Returns the batches that have become due for loading or merging since the last call. */
  public synchronized long[] takeMissingBatches() {
    long[] keys = missingBatches.streamKeys().toArray();
    missingBatches = new BatchSet();
    return keys;
  }

  /** Applies {@code reader} to the baskets of the ascending {@code keys}, about in that order. */
  public <T> T readBatches(long[] keys, ScanContext context, Function<List<Segment>, T> reader) {
    @Nullable Segment[] retained = new Segment[keys.length];
    boolean[] merged = new boolean[keys.length];
    int[] starts =
        IntStream.rangeClosed(0, keys.length)
            .filter(index ->
                index == 0
                    || index == keys.length
                    || keys[index] / groupSize != keys[index - 1] / groupSize)
            .toArray();
    try {
      context.runLoop(
          starts.length - 1,
          () -> keys,
          (_, run) -> {
            Segment segment = retainMerged(keys, starts[run], starts[run + 1], merged);
            if (segment != null) {
              int index = starts[run];
              while (!merged[index]) {
                index++;
              }
              retained[index] = segment;
            }
          });
      int[] remaining = IntStream.range(0, keys.length).filter(index -> !merged[index]).toArray();
      context.runLoop(
          remaining.length,
          () -> keys,
          (_, index) -> retained[remaining[index]] = retainSegment(keys[remaining[index]]));
      return reader.apply(Arrays.stream(retained).filter(Objects::nonNull).toList());
    } finally {
      Arrays.stream(retained).filter(Objects::nonNull).forEach(Segment::release);
    }
  }

  /**
   * Returns a new segment of the baskets that revision {@code key} has and {@code otherKey} lacks.
   */
  Segment readDifference(long key, long otherKey) {
    return Segment.encode(readBatch(key, _ -> log.readBatchDifference(key, otherKey)), dictionary);
  }

  BasketBatch readUncached(long key) {
    return readBatch(key, log::readBatch);
  }

  public synchronized long getByteSize() {
    return byteSize;
  }

  public synchronized void close() {
    closed = true;
    evictAll();
  }

  synchronized void evictAll() {
    segments.values().forEach(this::releaseCached);
    groups.values().forEach(group -> releaseCached(group.segment));
    segments.clear();
    groups.clear();
  }

  /** Returns the merged baskets of one group's {@code keys}, if any, and marks those keys. */
  private @Nullable Segment retainMerged(long[] keys, int start, int end, boolean[] merged) {
    long groupIndex = keys[start] / groupSize;
    MergedBatches group = retainGroup(groupIndex);
    if (group == null) {
      long[] liveKeys = listMergeableKeys(groupIndex);
      if (liveKeys.length == 0
          || Arrays.stream(liveKeys)
              .anyMatch(key -> Arrays.binarySearch(keys, start, end, key) < 0)) {
        return null;
      }
      group =
          mergeBatches(
              Arrays.stream(liveKeys)
                  .filter(key -> log.getOperation(key).basketCount() < groupSize)
                  .toArray());
      cacheGroup(groupIndex, group);
    }
    try {
      BitSet baskets = new BitSet();
      for (int index = start; index < end; index++) {
        int member = Arrays.binarySearch(group.keys, keys[index]);
        merged[index] = member >= 0;
        if (member >= 0) {
          baskets.set(group.offsets[member], group.offsets[member + 1]);
        }
      }
      if (baskets.isEmpty()) {
        return null;
      }
      if (baskets.cardinality() < group.segment.getBasketCount()) {
        return group.segment.copyBaskets(baskets, dictionary);
      }
      group.segment.retain();
      return group.segment;
    } finally {
      group.segment.release();
    }
  }

  private MergedBatches mergeBatches(long[] keys) {
    List<Segment> parts = new ArrayList<>();
    int[] offsets = new int[keys.length + 1];
    try {
      for (int index = 0; index < keys.length; index++) {
        parts.add(retainSegment(keys[index]));
        offsets[index + 1] = offsets[index] + parts.getLast().getBasketCount();
      }
      Segment merged = Segment.merge(parts, dictionary);
      return merged == null ? mergeBatches(new long[0]) : new MergedBatches(merged, keys, offsets);
    } finally {
      parts.forEach(Segment::release);
    }
  }

  private synchronized long[] listMergeableKeys(long groupIndex) {
    return groupIndex < completeGroupCount ? streamLiveKeys(groupIndex).toArray() : new long[0];
  }

  private LongStream streamLiveKeys(long groupIndex) {
    return LongStream.range(groupIndex * groupSize, (groupIndex + 1) * groupSize)
        .filter(liveBatches::contains);
  }

  private synchronized @Nullable MergedBatches retainGroup(long groupIndex) {
    MergedBatches group = groups.get(groupIndex);
    if (group != null) {
      group.segment.retain();
    }
    return group;
  }

  private synchronized void cacheGroup(long groupIndex, MergedBatches group) {
    if (!closed && groups.putIfAbsent(groupIndex, group) == null) {
      group.segment.retain();
      byteSize += group.segment.getByteSize();
      Arrays.stream(group.keys).forEach(this::evictSegment);
      evictableBatches.add(groupIndex * groupSize);
    }
  }

  /** Frees a merged segment once half of its batches have expired. The others are merged again. */
  private void evictSparseGroup(long groupIndex) {
    MergedBatches group = groups.get(groupIndex);
    if (group != null && isSparse(group, groupIndex)) {
      releaseCached(groups.remove(groupIndex).segment);
      streamLiveKeys(groupIndex).forEach(missingBatches::add);
    }
  }

  /** A group without small batches stays, or each commit would read all such groups again. */
  private boolean isSparse(MergedBatches group, long groupIndex) {
    return group.keys.length == 0
        ? streamLiveKeys(groupIndex).findAny().isEmpty()
        : 2 * Arrays.stream(group.keys).filter(liveBatches::contains).count() <= group.keys.length;
  }

  private void evictSegment(long key) {
    Segment segment = segments.remove(key);
    if (segment != null) {
      releaseCached(segment);
    }
  }

  private void releaseCached(Segment segment) {
    byteSize -= segment.getByteSize();
    segment.release();
  }

  private Segment retainSegment(long key) {
    Segment cached = retainCachedSegment(key);
    if (cached != null) {
      return cached;
    }
    Segment segment = Segment.encode(readBatch(key, log::readBatch), dictionary);
    cacheSegment(key, segment);
    return segment;
  }

  private synchronized @Nullable Segment retainCachedSegment(long key) {
    Segment segment = segments.get(key);
    if (segment != null) {
      segment.retain();
    }
    return segment;
  }

  private synchronized void cacheSegment(long key, Segment segment) {
    if (!closed && segments.putIfAbsent(key, segment) == null) {
      segment.retain();
      byteSize += segment.getByteSize();
      evictableBatches.add(key);
    }
  }

  private interface BatchReader {
    @Nullable BasketBatch readBatch(long key) throws IOException;
  }

  private static BasketBatch readBatch(long key, BatchReader reader) {
    long sequence = CommittedLog.getInsertSequence(key);
    BasketBatch batch;
    try {
      batch = reader.readBatch(key);
    } catch (IOException e) {
      LOGGER.warn("Cannot read the batch of sequence {}: {}", sequence, e.toString());
      throw new RefusalException(
          RefusalReason.UNAVAILABLE, "cannot read the batch of sequence " + sequence);
    }
    if (batch == null) {
      throw RefusalException.forReclaimedSequence(sequence);
    }
    return batch;
  }
}
