package io.bordermine.cli.ingest;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;

/** Finds stored batches in an input by one of their hashes, which are sums over baskets. */
record BatchMatcher(SpooledInput input, int hashColumn) {
  /** The baskets that were found, and whether every batch was. */
  record Match(BitSet baskets, boolean complete) {}

  /**
   * Returns whether {@code batches} hold exactly the baskets of {@code partition}, in any order.
   */
  boolean equalsPartition(List<StoredBatch> batches, Partition partition) {
    return StoredBatch.countBaskets(batches) == partition.size()
        && batches.stream().mapToLong(batch -> batch.getHash(hashColumn)).sum()
            == input.sumColumn(hashColumn, partition.start(), partition.end());
  }

  /**
   * Finds each batch as consecutive baskets that start after another match or at a multiple of
   * {@code stride}. Basket indexes count from the start of {@code partition}.
   */
  Match findBatches(List<StoredBatch> batches, Partition partition, int stride) {
    BitSet baskets = new BitSet();
    if (equalsPartition(batches, partition)) {
      baskets.set(0, partition.size());
      return new Match(baskets, true);
    }
    Long2IntOpenHashMap countsByHash = new Long2IntOpenHashMap();
    batches.forEach(batch -> countsByHash.addTo(batch.getHash(hashColumn), 1));
    int[] sizes = batches.stream().mapToInt(StoredBatch::size).distinct().sorted().toArray();
    int remainingCount = batches.size();
    for (int offset = 0; offset < partition.size() && remainingCount > 0; ) {
      int size =
          removeLongestMatch(countsByHash, sizes, partition.start() + offset, partition.end());
      baskets.set(offset, offset + size);
      remainingCount -= size == 0 ? 0 : 1;
      offset += size == 0 ? stride - offset % stride : size;
    }
    return new Match(baskets, remainingCount == 0);
  }

  /** Returns the size of the batch that starts at {@code start}, or 0. */
  private int removeLongestMatch(
      Long2IntOpenHashMap countsByHash, int[] sizes, long start, long end) {
    for (int index = sizes.length - 1; index >= 0; index--) {
      if (sizes[index] <= end - start) {
        long hash = input.sumColumn(hashColumn, start, start + sizes[index]);
        if (countsByHash.get(hash) > 0) {
          countsByHash.addTo(hash, -1);
          return sizes[index];
        }
      }
    }
    return 0;
  }
}
