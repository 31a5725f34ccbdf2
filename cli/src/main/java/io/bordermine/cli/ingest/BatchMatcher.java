package io.bordermine.cli.ingest;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds stored batches in an input by one of their hashes, which are sums over baskets. */
record BatchMatcher(SpooledInput input, int hashColumn) {
  /** The batches that were found, and their baskets. */
  record Match(BitSet baskets, List<StoredBatch> batches) {}

  /**
   * Returns whether {@code batches} hold exactly the baskets of {@code partition}, in any order.
   */
  boolean equalsPartition(List<StoredBatch> batches, Partition partition) {
    return StoredBatch.countBaskets(batches) == partition.size()
        && batches.stream().mapToLong(batch -> batch.getHash(hashColumn)).sum()
            == input.sumColumn(hashColumn, partition.start(), partition.end());
  }

  /**
   * Finds each batch as consecutive baskets that start after another match, with a file or at a
   * multiple of {@code stride}. Basket indexes count from the start of {@code partition}.
   */
  Match findBatches(List<StoredBatch> batches, Partition partition, int stride) {
    BitSet baskets = new BitSet();
    if (equalsPartition(batches, partition)) {
      baskets.set(0, partition.size());
      return new Match(baskets, batches);
    }
    Long2ObjectMap<List<StoredBatch>> remaining = new Long2ObjectOpenHashMap<>();
    batches.forEach(batch ->
        remaining.computeIfAbsent(batch.getHash(hashColumn), _ -> new ArrayList<>()).add(batch));
    int[] sizes = batches.stream().mapToInt(StoredBatch::size).distinct().sorted().toArray();
    List<StoredBatch> found = new ArrayList<>();
    for (int offset = 0, fileEndOffset = 0;
        offset < partition.size() && found.size() < batches.size(); ) {
      int start = partition.start() + offset;
      StoredBatch batch = removeLongestMatch(remaining, sizes, start, partition.end());
      if (batch != null) {
        found.add(batch);
        baskets.set(offset, offset + batch.size());
        offset += batch.size();
      } else {
        if (fileEndOffset <= offset) {
          fileEndOffset = input.findFileEnd(start, partition.end()) - partition.start();
        }
        offset += Math.min(stride - offset % stride, fileEndOffset - offset);
      }
    }
    return new Match(baskets, found);
  }

  /**
   * Like {@link #findBatches}, but searches only the baskets of the input that are not {@code
   * excluded}. A batch starts after those, after another match or with a file.
   */
  Match findAdjacentBatches(List<StoredBatch> batches, Partition partition, BitSet excluded) {
    var result = new Match(new BitSet(), new ArrayList<>());
    List<StoredBatch> remaining = new ArrayList<>(batches);
    for (int start = excluded.nextClearBit(partition.start());
        start < partition.end() && !remaining.isEmpty(); ) {
      int nextExcluded = excluded.nextSetBit(start);
      int end = nextExcluded < 0 ? partition.end() : Math.min(nextExcluded, partition.end());
      Match match =
          findBatches(
              remaining,
              new Partition(partition.site(), partition.date(), start, end),
              end - start);
      int gapOffset = start - partition.start();
      match.baskets().stream().forEach(offset -> result.baskets().set(gapOffset + offset));
      result.batches().addAll(match.batches());
      List.copyOf(match.batches()).forEach(remaining::remove);
      start = excluded.nextClearBit(end);
    }
    return result;
  }

  /** Returns the batch that starts at {@code start}, if any. */
  private @Nullable StoredBatch removeLongestMatch(
      Long2ObjectMap<List<StoredBatch>> remaining, int[] sizes, long start, long end) {
    for (int index = sizes.length - 1; index >= 0; index--) {
      if (sizes[index] <= end - start) {
        List<StoredBatch> equal =
            remaining.get(input.sumColumn(hashColumn, start, start + sizes[index]));
        if (equal != null && !equal.isEmpty()) {
          return equal.removeLast();
        }
      }
    }
    return null;
  }
}
