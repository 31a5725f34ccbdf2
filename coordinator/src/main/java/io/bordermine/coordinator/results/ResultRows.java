package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.core.result.SnapshotTree;
import io.bordermine.core.result.Widening;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A list of rows, with the changes that apply when they are read. Equal lists read alike.
 *
 * @param prefix if not null, precedes {@code storedBlocks}, and may not be stored yet
 */
public record ResultRows(
    String[] itemNames,
    SortedSnapshot.@Nullable Prefix prefix,
    List<RowBlock> storedBlocks,
    boolean exact,
    Widening widening,
    Disclosure disclosure)
    implements Iterable<ItemsetTable> {

  public int getRowCount() {
    return (prefix == null ? 0 : prefix.rowCount())
        + storedBlocks.stream().mapToInt(RowBlock::getRowCount).sum();
  }

  /** Exact rows need no mask, because their threshold was checked. */
  public ResultRows maskBounds(Disclosure mask) {
    return exact ? this : new ResultRows(itemNames, prefix, storedBlocks, false, widening, mask);
  }

  /** Stores, on {@code executor}, the rows up to the end of the page that are not stored yet. */
  public ResultRows getPage(int offset, int limit, Executor executor) {
    List<RowBlock> blocks = new ArrayList<>();
    if (prefix != null && limit > 0) {
      blocks.addAll(
          prefix.readBlocks(Math.clamp((long) offset + limit, 0, Integer.MAX_VALUE), executor));
    }
    blocks.addAll(storedBlocks);
    return withBlocks(RowBlock.sliceBlocks(blocks, offset, limit));
  }

  /** Returns all blocks. This thread stores those that {@link #getPage} has not stored. */
  List<RowBlock> blocks() {
    return prefix == null
        ? storedBlocks
        : getPage(0, Integer.MAX_VALUE, Runnable::run).storedBlocks;
  }

  ResultRows withBlocks(List<RowBlock> newBlocks) {
    return new ResultRows(itemNames, null, newBlocks, exact, widening, disclosure);
  }

  /** Reads the rows in blocks, none of which is empty. */
  @Override
  public Iterator<ItemsetTable> iterator() {
    return blocks().stream()
        .map(block -> block.readRows(itemNames, !exact))
        .map(this::adjustCounts)
        .iterator();
  }

  private ItemsetTable adjustCounts(ItemsetTable table) {
    return exact ? table : disclosure.maskTable(widening.widenTable(table));
  }

  /** Waits for the memory to read the packed snapshot, if there is one. */
  PackedSnapshot.@Nullable Reader openReader() {
    PackedSnapshot packed = prefix == null ? null : prefix.snapshot().getPacked();
    return packed == null ? null : packed.openReader();
  }

  /** Returns the tree of all rows, if they can still be read from their snapshot. */
  @Nullable ItemsetTree findSnapshotTree(
      long unlistedUpperBound, PackedSnapshot.@Nullable Reader reader) {
    ItemsetListing listing = prefix == null ? null : prefix.findListing(exact, reader);
    return listing == null
        ? null
        : new SnapshotTree(listing, unlistedUpperBound, this::adjustCounts);
  }

  /** Reads {@code rows} in the given order, and decodes only the blocks that have one. */
  public ItemsetTable gatherRows(int[] rows) {
    int[] sorted = Arrays.stream(rows).sorted().toArray();
    List<ItemsetTable> parts = new ArrayList<>();
    int index = 0;
    int start = 0;
    for (RowBlock block : blocks()) {
      IntArrayList blockRows = new IntArrayList();
      while (index < sorted.length && sorted[index] < start + block.getRowCount()) {
        blockRows.add(sorted[index++] - start);
      }
      if (!blockRows.isEmpty()) {
        parts.add(adjustCounts(block.gatherRows(itemNames, !exact, blockRows.toIntArray())));
      }
      start += block.getRowCount();
    }
    return ItemsetSelection.gatherRows(
        Tables.joinBlocks(itemNames, rows.length, !exact, parts),
        Arrays.stream(rows).map(row -> Arrays.binarySearch(sorted, row)).toArray());
  }

  /** Reads all rows onto the heap. */
  public ItemsetTable readTable() {
    return Tables.joinBlocks(itemNames, getRowCount(), !exact, this);
  }

  /** Does the same, and finds the items of a snapshot's rows on {@code executor}. */
  ItemsetTable readTable(Executor executor) {
    if (prefix == null) {
      return readTable();
    }
    List<RowBlock> blocks = blocks();
    return Tables.joinBlocks(
        itemNames,
        getRowCount(),
        !exact,
        Pipeline.runInOrder(
            blocks.size(),
            index ->
                CompletableFuture.supplyAsync(
                    () -> adjustCounts(blocks.get(index).readRows(itemNames, !exact)), executor)));
  }
}
