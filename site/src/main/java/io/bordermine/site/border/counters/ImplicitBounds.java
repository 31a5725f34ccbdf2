package io.bordermine.site.border.counters;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Upper bounds on the counts of the candidates that are not explicit.
 *
 * <p>Each was at most the watermark at the last recount. A one-row count-min sketch accumulates its
 * increases since then, except those that a large update omits and adds to the watermark. So
 * watermark plus cell bounds its count. A candidate whose bound comes halfway from the watermark to
 * the quota becomes a <em>suspect</em>, with a bound of its own that also falls with expiries. See
 * journal/decisions/border-maintenance.md.
 */
public final class ImplicitBounds {
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private static final int UNKNOWN = -1;
  private static final int PREFETCH_COUNT = 128;

  /** Keeps the compiler from removing the reads of a prefetch. */
  int prefetchSum;

  private int watermark;

  /** Bounds every implicit candidate that is not a suspect. */
  private int commonBound;

  /** 0 until the first update. */
  private int cellCount;

  private PagedCounters sketch = new PagedCounters();
  private Long2IntOpenHashMap suspects = new Long2IntOpenHashMap();
  private int cachedMaxSuspectBound = UNKNOWN;

  /** How many candidates have become suspects that an empty sketch would have absorbed. */
  private long overflowCount;

  /** The part of the watermark that updates have added since the last recount or restart. */
  private int omittedIncrease;

  /** Returns the watermark. While it is 0, every implicit candidate has a count of 0. */
  public int getWatermark() {
    return watermark;
  }

  /** Covers further candidates, whose counts are at most {@code newWatermark}. */
  void raiseWatermark(int newWatermark) {
    watermark = Math.max(watermark, newWatermark);
    commonBound = Math.max(commonBound, watermark);
  }

  /** Sets the size of the sketch, or multiplies it if {@code minCellCount} is twice as large. */
  public void reserveCells(int minCellCount) {
    if (cellCount == 0) {
      cellCount = minCellCount;
    }
    int factor = minCellCount / cellCount;
    if (factor > 1) {
      // A key's new cell, divided by the factor, is its old one.
      PagedCounters split = new PagedCounters();
      sketch.visitCountsAbove(
          0,
          0,
          (cell, count) -> {
            for (int part = 0; part < factor; part++) {
              split.add((int) cell * factor + part, count);
            }
          });
      sketch = split;
      cellCount *= factor;
    }
  }

  /** Records changes of the counts of implicit candidates. */
  void addDifferences(SparseVector differences, long quota) {
    long[] keys = differences.keys();
    for (int start = 0; start < keys.length; start += PREFETCH_COUNT) {
      int end = Math.min(keys.length, start + PREFETCH_COUNT);
      // Without the branches of the second loop, the cache misses overlap.
      for (int index = start; index < end; index++) {
        prefetchSum += sketch.get(computeCell(keys[index]));
      }
      for (int index = start; index < end; index++) {
        addDifference(keys[index], (int) differences.values()[index], quota);
      }
    }
  }

  private int computeCell(long key) {
    long hash = key * HASH_MULTIPLIER;
    return (int) Math.unsignedMultiplyHigh((hash ^ (hash >>> 32)) * HASH_MULTIPLIER, cellCount);
  }

  /** Records a change of the count of an implicit candidate. */
  void addDifference(long key, int difference, long quota) {
    cachedMaxSuspectBound = UNKNOWN;
    if (!suspects.isEmpty() && suspects.containsKey(key)) {
      suspects.addTo(key, difference);
    } else if (difference > 0 && commonBound != Integer.MAX_VALUE) {
      int cell = computeCell(key);
      int bound = watermark + sketch.get(cell) + difference;
      if (2L * bound <= watermark + quota) {
        sketch.add(cell, difference);
        commonBound = Math.max(commonBound, bound);
      } else {
        suspects.put(key, bound);
        overflowCount += 2L * (watermark + difference) <= watermark + quota ? 1 : 0;
      }
    }
  }

  /** Records that the count of any implicit candidate may have risen by up to {@code increase}. */
  public void raiseAllBounds(int increase) {
    if (increase > 0 && commonBound != Integer.MAX_VALUE) {
      omittedIncrease += increase;
      watermark += increase;
      commonBound += increase;
      suspects.long2IntEntrySet().forEach(entry -> entry.setValue(entry.getIntValue() + increase));
      cachedMaxSuspectBound = UNKNOWN;
    }
  }

  public void limitSuspects(long maxSuspectCount) {
    if (suspects.size() > maxSuspectCount) {
      discardBounds();
    }
  }

  /** Forces a recount. */
  void discardBounds() {
    commonBound = Integer.MAX_VALUE;
    suspects = new Long2IntOpenHashMap();
  }

  public int getCommonBound() {
    return commonBound;
  }

  public int findMaxSuspectBound() {
    if (cachedMaxSuspectBound == UNKNOWN) {
      cachedMaxSuspectBound = suspects.values().intStream().max().orElse(0);
    }
    return cachedMaxSuspectBound;
  }

  /**
   * Returns whether too little is left of the margin that a recount would leave below the quota.
   * Omissions may raise the common bound by five eighths of it, so that the bounds survive the
   * expiry of a sixth of the window. Once the quota has fallen, the watermark may take half of it,
   * and the common bound seven eighths.
   *
   * @param peakQuota the highest quota since the last recount
   */
  public boolean isMarginExhausted(long quota, long peakQuota) {
    long peakMargin = peakQuota - Math.max(peakQuota / 2, watermark - omittedIncrease);
    long margin = peakMargin * quota / Math.max(1, peakQuota);
    return watermark > 0
        && (8 * (peakQuota - commonBound) < 3 * peakMargin
            || 2 * (quota - watermark) < margin
            || 8 * (quota - commonBound) < margin);
  }

  public long getOverflowCount() {
    return overflowCount;
  }

  public LongStream streamSuspectsAbove(long bound) {
    return suspects.long2IntEntrySet().stream()
        .filter(entry -> entry.getIntValue() > bound)
        .mapToLong(Long2IntMap.Entry::getLongKey);
  }

  /** Returns the items of the suspects by their parent. */
  public Int2ObjectMap<IntArrayList> groupSuspects() {
    Int2ObjectMap<IntArrayList> items = new Int2ObjectOpenHashMap<>();
    suspects
        .keySet()
        .forEach((long key) ->
            items
                .computeIfAbsent(Plan.getKeyParent(key), _ -> new IntArrayList())
                .add(Plan.getKeyItem(key)));
    return items;
  }

  /**
   * Suspects above three quarters of the way from the watermark to the quota are <em>urgent</em>.
   * Most others result from collisions in the sketch. Those are spread over all items, so counting
   * them would cost as much as a recount.
   */
  public long getUrgentBound(long quota) {
    return (watermark + 3 * quota) / 4;
  }

  /** A scan waits for seven eighths of the way, so that it serves many urgent suspects. */
  public long getScanBound(long quota) {
    return (watermark + 7 * quota) / 8;
  }

  /** Removes a key that is now tracked, explicit or known to be at most the watermark. */
  public void removeSuspect(long key) {
    if (!suspects.isEmpty()) {
      suspects.remove(key);
      cachedMaxSuspectBound = UNKNOWN;
    }
  }

  /** Does the same for all keys that match {@code condition}. */
  public void removeSuspects(LongPredicate condition) {
    suspects.keySet().removeIf(condition);
    cachedMaxSuspectBound = UNKNOWN;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(watermark);
    output.writeInt(commonBound);
    output.writeInt(cellCount);
    output.writeLong(overflowCount);
    sketch.writeTo(output);
    output.writeInt(suspects.size());
    for (long key : suspects.keySet().longStream().sorted().toArray()) {
      output.writeLong(key);
      output.writeInt(suspects.get(key));
    }
  }

  static ImplicitBounds readFrom(DataInput input) throws IOException {
    ImplicitBounds bounds = new ImplicitBounds();
    bounds.watermark = input.readInt();
    bounds.commonBound = input.readInt();
    bounds.cellCount = input.readInt();
    bounds.overflowCount = input.readLong();
    bounds.sketch = PagedCounters.readFrom(input);
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      bounds.suspects.put(input.readLong(), input.readInt());
    }
    return bounds;
  }

  ImplicitBounds copy() {
    ImplicitBounds copy = new ImplicitBounds();
    copy.watermark = watermark;
    copy.omittedIncrease = omittedIncrease;
    copy.commonBound = commonBound;
    copy.cellCount = cellCount;
    copy.sketch = sketch.copy();
    copy.suspects = suspects.clone();
    copy.overflowCount = overflowCount;
    return copy;
  }

  long getByteSize() {
    return sketch.getByteSize() + 24L * suspects.size();
  }
}
