package io.bordermine.site.log.index;

import io.bordermine.site.log.format.RecordHeader;
import java.util.BitSet;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The insert sequences of the unexpired batches by date, as bitmaps. Not thread-safe. */
final class LiveBatches {
  private static final int BLOCK_SEQUENCES = 1024;

  private final NavigableMap<Block, BitSet> bitmaps =
      new TreeMap<>(
          Comparator.comparingLong(Block::epochDay).thenComparingLong(Block::firstSequence));

  private record Block(long epochDay, long firstSequence) {}

  void setLive(RecordHeader insert, boolean live) {
    if (Erasures.isErasure(insert)) {
      return;
    }
    int bit = (int) (insert.getSequence() % BLOCK_SEQUENCES);
    var block = new Block(insert.epochDay(), insert.getSequence() - bit);
    BitSet bitmap = bitmaps.computeIfAbsent(block, _ -> new BitSet());
    bitmap.set(bit, live);
    if (bitmap.isEmpty()) {
      bitmaps.remove(block);
    }
  }

  int[] findDays(long firstDay, long lastDay) {
    return bitmaps.tailMap(new Block(firstDay, 0)).keySet().stream()
        .mapToInt(block -> (int) block.epochDay)
        .takeWhile(day -> day <= lastDay)
        .distinct()
        .toArray();
  }

  /** Returns the last date before {@code epochDay} that has a batch, or {@link Long#MIN_VALUE}. */
  long findPreviousDay(long epochDay) {
    Block block = bitmaps.lowerKey(new Block(epochDay, 0));
    return block == null ? Long.MIN_VALUE : block.epochDay;
  }

  /** Returns up to {@code limit} sequences of an inclusive range of days, by date and sequence. */
  long[] findSequences(long firstDay, long lastDay, int limit) {
    return bitmaps.tailMap(new Block(firstDay, 0)).entrySet().stream()
        .takeWhile(entry -> entry.getKey().epochDay <= lastDay)
        .flatMapToLong(
            entry -> entry.getValue().stream().mapToLong(bit -> entry.getKey().firstSequence + bit))
        .limit(limit)
        .toArray();
  }
}
