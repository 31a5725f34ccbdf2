package io.bordermine.cli.ingest;

import java.util.List;

/** Identifies a multiset of baskets by their number and the sum of their hashes. */
record ContentSum(long basketCount, long hash) {
  static final ContentSum EMPTY = new ContentSum(0, 0);

  static ContentSum of(SpooledInput input, Partition partition) {
    return new ContentSum(
        partition.size(),
        input.sumColumn(SpooledInput.CONTENT_HASH, partition.start(), partition.end()));
  }

  static ContentSum of(List<StoredBatch> batches) {
    return new ContentSum(
        StoredBatch.countBaskets(batches),
        batches.stream().mapToLong(batch -> batch.getHash(SpooledInput.CONTENT_HASH)).sum());
  }

  ContentSum add(ContentSum other) {
    return new ContentSum(basketCount + other.basketCount, hash + other.hash);
  }

  ContentSum subtract(ContentSum other) {
    return new ContentSum(basketCount - other.basketCount, hash - other.hash);
  }
}
