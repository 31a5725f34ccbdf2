package io.bordermine.coordinator.results;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of one {@link CountSnapshot}, by descending estimate. The result at a threshold
 * is a prefix, and a lower threshold appends only the rows that it adds. It refers only weakly to
 * the snapshot, whose arrays can then be collected. Once it has a {@link PackedSnapshot}, rows are
 * stored only when they are read, and may be discarded again.
 */
final class SortedSnapshot {
  final long snapshotId;
  private final WeakReference<CountSnapshot> original;
  private final BlockStorage rowStorage;
  private final BlockStorage countStorage;
  private final IncludedItems includedItems;
  private final ReentrantLock writeLock = new ReentrantLock();
  private volatile StoredRows stored = StoredRows.NONE;
  private volatile @Nullable PackedSnapshot packed;

  /** No result has a row with a lower estimate. The store's lock guards it. */
  private long lowestEstimate = Long.MAX_VALUE;

  /** All rows with at least {@code minEstimate}. */
  private record StoredRows(List<RowBlock> blocks, int rowCount, long minEstimate) {
    static final StoredRows NONE = new StoredRows(List.of(), 0, Long.MAX_VALUE);
  }

  /**
   * The first {@code rowCount} rows, which are those with at least {@code minEstimate}.
   *
   * @param extraIndexes the plan indexes of the result's rows after this prefix
   */
  record Prefix(SortedSnapshot snapshot, int rowCount, long minEstimate, IntList extraIndexes) {
    /** Returns null if only the stored rows remain. */
    @Nullable ItemsetListing findListing(boolean exact, PackedSnapshot.@Nullable Reader reader) {
      CountSnapshot counts = reader == null ? snapshot.original.get() : reader.getSnapshot();
      return counts == null
          ? null
          : new ItemsetListing(counts, minEstimate, extraIndexes.toIntArray(), exact);
    }

    /** Returns the blocks of the first {@code limit} rows, and stores them if necessary. */
    List<RowBlock> readBlocks(int limit, Executor executor) {
      int neededCount = Math.min(rowCount, limit);
      StoredRows rows = snapshot.stored;
      if (rows.rowCount() < neededCount) {
        try (var reader = requireNonNull(snapshot.packed).openReader()) {
          CountSnapshot counts = reader.getSnapshot();
          // A sample can mislead. Each miss, and each later page, at least doubles the stored rows.
          for (long rank = neededCount; rows.rowCount() < neededCount; rank *= 2) {
            long estimate =
                rank >= rowCount / 4 ? minEstimate : counts.findEstimateOfRank((int) rank);
            rows = snapshot.appendRows(counts, Math.max(minEstimate, estimate), executor);
          }
        }
      }
      return RowBlock.sliceBlocks(rows.blocks(), 0, neededCount);
    }
  }

  SortedSnapshot(
      CountSnapshot snapshot,
      BlockStorage rowStorage,
      BlockStorage countStorage,
      IncludedItems includedItems) {
    snapshotId = snapshot.getId();
    original = new WeakReference<>(snapshot);
    this.rowStorage = rowStorage;
    this.countStorage = countStorage;
    this.includedItems = includedItems;
  }

  String[] getItemNames() {
    return includedItems.getItemNames();
  }

  List<BlockStorage> getStorages() {
    return List.of(rowStorage, countStorage);
  }

  /** Returns how many of the first {@code rowCount} rows would take additional space. */
  int countUnstoredRows(int rowCount) {
    return packed != null ? 0 : Math.max(0, rowCount - stored.rowCount());
  }

  @Nullable PackedSnapshot getPacked() {
    return packed;
  }

  /** From now on, rows are stored when they are read. {@link #addListing} must follow. */
  void deferRows(CountSnapshot snapshot, long[] base) {
    packed = new PackedSnapshot(snapshot, base, countStorage);
  }

  /** Returns a task that the caller must run, if the rows are deferred and some are not packed. */
  @Nullable Runnable addListing(ItemsetListing listing) {
    lowestEstimate = Math.min(lowestEstimate, listing.minEstimate());
    for (int index : listing.extraIndexes()) {
      lowestEstimate = Math.min(lowestEstimate, listing.snapshot().getEstimate(index));
    }
    PackedSnapshot current = packed;
    return current == null ? null : current.addBand(listing.snapshot(), lowestEstimate);
  }

  /** Stores the rows with at least {@code minEstimate}, unless they can be stored later. */
  void retainRows(CountSnapshot snapshot, long minEstimate, Executor executor) {
    if (packed == null && minEstimate < stored.minEstimate()) {
      appendRows(snapshot, minEstimate, executor);
    }
  }

  /** Frees the rows unless more are being stored. No request may be reading them. */
  void discardRows() {
    if (packed != null && writeLock.tryLock()) {
      try {
        stored = StoredRows.NONE;
        rowStorage.deleteBlocks();
      } finally {
        writeLock.unlock();
      }
    }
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

  /** Leaves the items to the reader, because a packed snapshot has its plan anyway. */
  private List<RowBlock> storeIndexes(CountSnapshot snapshot, int[] indexes, Executor executor) {
    var source = new PlanIndexBlocks(rowStorage, snapshot.getPlan(), includedItems);
    RowBlock.RowSource rows =
        (from, to) -> {
          int[] slice = Arrays.copyOfRange(indexes, from, to);
          long[] counts = snapshot.gatherEstimates(slice);
          int[] offsets = IntStream.rangeClosed(0, slice.length).toArray();
          return new ItemsetTable(
              getItemNames(), offsets, slice, counts, snapshot.gatherBounds(slice, counts));
        };
    return RowBlock.storeRows(indexes.length, rows, rowStorage, executor).stream()
        .map(block -> new RowBlock(source, block.blockIndex(), block.fromRow(), block.toRow()))
        .toList();
  }

  private StoredRows appendRows(CountSnapshot snapshot, long minEstimate, Executor executor) {
    writeLock.lock();
    try {
      StoredRows earlier = stored;
      if (minEstimate < earlier.minEstimate()) {
        // The executor also limits how many sort buffers exist at once.
        int[] indexes =
            CompletableFuture.supplyAsync(
                    () -> snapshot.selectIndexes(minEstimate, earlier.minEstimate() - 1), executor)
                .join();
        List<RowBlock> blocks = new ArrayList<>(earlier.blocks());
        blocks.addAll(
            packed == null
                ? storeItemsets(snapshot, indexes, rowStorage, executor)
                : storeIndexes(snapshot, indexes, executor));
        stored = new StoredRows(blocks, earlier.rowCount() + indexes.length, minEstimate);
      }
      return stored;
    } finally {
      writeLock.unlock();
    }
  }
}
