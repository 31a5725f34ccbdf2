package io.bordermine.coordinator.results;

import io.bordermine.core.result.CountSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/**
 * The stored rows of one {@link CountSnapshot}, by descending estimate. The result at a threshold
 * is a prefix, and a lower threshold appends only the rows that it adds. It does not refer to the
 * snapshot, whose arrays can then be collected.
 */
final class SortedSnapshot {
  private record Entry(RowBlock block, long highestEstimate, long lowestEstimate) {}

  private final BlockStorage storage;
  private final IncludedItems includedItems;
  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private volatile long storedMinEstimate = Long.MAX_VALUE;

  SortedSnapshot(BlockStorage storage, IncludedItems includedItems) {
    this.includedItems = includedItems;
    this.storage = storage;
  }

  String[] getItemNames() {
    return includedItems.getItemNames();
  }

  BlockStorage getStorage() {
    return storage;
  }

  /** Returns the rows of {@code snapshot} with an estimate of at least {@code minEstimate}. */
  List<RowBlock> selectRows(CountSnapshot snapshot, long minEstimate, Executor executor) {
    if (minEstimate < storedMinEstimate) {
      appendRows(snapshot, minEstimate, executor);
    }
    List<RowBlock> blocks = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.lowestEstimate() >= minEstimate) {
        blocks.add(entry.block());
      } else if (entry.highestEstimate() >= minEstimate) {
        long[] estimates = entry.block().readRows(getItemNames(), false).counts();
        blocks.add(
            entry
                .block()
                .slice(
                    0,
                    (int)
                        Arrays.stream(estimates)
                            .filter(estimate -> estimate >= minEstimate)
                            .count()));
      }
    }
    return blocks;
  }

  /** Stores the itemsets at the plan {@code indexes} in {@code target}. */
  List<RowBlock> storeItemsets(
      CountSnapshot snapshot, int[] indexes, BlockStorage target, Executor executor) {
    return RowBlock.storeRows(
        indexes.length,
        (from, to) ->
            includedItems.addToRows(
                snapshot.createTable(Arrays.copyOfRange(indexes, from, to), true)),
        target,
        executor);
  }

  private synchronized void appendRows(
      CountSnapshot snapshot, long minEstimate, Executor executor) {
    if (minEstimate >= storedMinEstimate) {
      return;
    }
    // The executor also limits how many sort buffers exist at once.
    int[] indexes =
        CompletableFuture.supplyAsync(
                () -> snapshot.selectIndexes(minEstimate, storedMinEstimate - 1), executor)
            .join();
    List<Entry> added = new ArrayList<>();
    int start = 0;
    for (RowBlock block : storeItemsets(snapshot, indexes, storage, executor)) {
      int end = start + block.getRowCount();
      added.add(
          new Entry(
              block, snapshot.getEstimate(indexes[start]), snapshot.getEstimate(indexes[end - 1])));
      start = end;
    }
    entries.addAll(added);
    storedMinEstimate = minEstimate;
  }
}
