package io.bordermine.cli.ingest;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes an edited copy of an input without receipt ids. A <em>run</em> is {@link #RUN_LENGTH}
 * consecutive, distinct baskets, which independent inputs do not share.
 */
record RunSamples(SpooledInput input) {
  static final int RUN_LENGTH = 8;

  /**
   * Returns the hashes of the first, a middle and the last run from {@code start} to before {@code
   * end}.
   */
  List<Long> sampleRuns(int start, int end) {
    int limit = end - RUN_LENGTH + 1;
    return List.of(
            IntStream.range(start, limit),
            IntStream.range(start + (end - start) / 2, limit),
            IntStream.range(start, limit).map(index -> limit - 1 - (index - start)))
        .stream()
        .flatMapToInt(starts -> starts.filter(this::isRun).findFirst().stream())
        .mapToObj(this::hashRun)
        .toList();
  }

  /**
   * Returns a batch with a sampled run that starts at a basket of {@code partition} outside {@code
   * present}.
   */
  Optional<StoredBatch> findOverlap(
      List<StoredBatch> batches, Partition partition, BitSet present) {
    Optional<StoredBatch> overlap =
        findRun(
            batches.stream().filter(batch -> !batch.legacy()), partition, present, this::hashRun);
    return overlap.or(() ->
        findRun(
            batches.stream().filter(StoredBatch::legacy),
            partition,
            present,
            new LegacyRunHasher(input)::hashRun));
  }

  private static Optional<StoredBatch> findRun(
      Stream<StoredBatch> batches, Partition partition, BitSet present, IntToLongFunction hasher) {
    Long2ObjectMap<StoredBatch> batchesByRun = new Long2ObjectOpenHashMap<>();
    batches.forEach(
        batch -> batch.runHashes().forEach(hash -> batchesByRun.put((long) hash, batch)));
    return IntStream.rangeClosed(
            partition.start(), batchesByRun.isEmpty() ? -1 : partition.end() - RUN_LENGTH)
        .filter(start -> !present.get(start))
        .mapToLong(hasher)
        .filter(batchesByRun::containsKey)
        .mapToObj(batchesByRun::get)
        .findFirst();
  }

  private boolean isRun(int start) {
    for (int index = start + 1; index < start + RUN_LENGTH; index++) {
      for (int earlier = start; earlier < index; earlier++) {
        if (getBasketHash(earlier) == getBasketHash(index)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Batch ids store this hash, so it must not change. */
  private long hashRun(int start) {
    long hash = 0;
    for (int index = start; index < start + RUN_LENGTH; index++) {
      hash = 31 * hash + getBasketHash(index);
    }
    return hash;
  }

  private long getBasketHash(int index) {
    return input.getCell(SpooledInput.CONTENT_HASH, index);
  }
}
