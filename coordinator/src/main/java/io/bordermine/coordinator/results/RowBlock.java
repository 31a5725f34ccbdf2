package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;

/** The rows from {@code fromRow} to before {@code toRow} of one stored block. */
record RowBlock(BlockSource storage, int blockIndex, int fromRow, int toRow) {
  /** Compresses almost as well as a whole result, and its text fits in the L2 cache. */
  static final int MAX_ROW_COUNT = 4096;

  /** Builds the rows from {@code fromRow} to before {@code toRow}. Any thread may call it. */
  interface RowSource {
    ItemsetTable createRows(int fromRow, int toRow);
  }

  static List<RowBlock> storeRows(
      int rowCount, RowSource source, BlockStorage storage, Executor executor) {
    List<RowBlock> blocks = new ArrayList<>();
    IntUnaryOperator getStart = index -> (int) Math.min(rowCount, (long) index * MAX_ROW_COUNT);
    Iterable<byte[]> encoded =
        Pipeline.runInOrder(
            Math.ceilDiv(rowCount, MAX_ROW_COUNT),
            index ->
                CompletableFuture.supplyAsync(
                    () ->
                        BlockCodec.encodeBlock(
                            source.createRows(
                                getStart.applyAsInt(index), getStart.applyAsInt(index + 1))),
                    executor));
    for (byte[] bytes : encoded) {
      int length = getStart.applyAsInt(blocks.size() + 1) - getStart.applyAsInt(blocks.size());
      blocks.add(new RowBlock(storage, storage.addBlock(bytes), 0, length));
    }
    return blocks;
  }

  /** Returns the parts of {@code blocks} with up to {@code limit} rows from {@code offset} on. */
  static List<RowBlock> sliceBlocks(List<RowBlock> blocks, int offset, int limit) {
    List<RowBlock> page = new ArrayList<>();
    long start = 0;
    for (RowBlock block : blocks) {
      int from = Math.clamp(offset - start, 0, block.getRowCount());
      int to = Math.clamp(offset - start + limit, 0, block.getRowCount());
      if (from < to) {
        page.add(
            new RowBlock(
                block.storage, block.blockIndex, block.fromRow + from, block.fromRow + to));
      }
      start += block.getRowCount();
    }
    return page;
  }

  int getRowCount() {
    return toRow - fromRow;
  }

  ItemsetTable readRows(String[] itemNames, boolean withBounds) {
    return storage.expandRows(decodeRows(itemNames, withBounds));
  }

  /** Reads only {@code rows}, which count from {@code fromRow}. */
  ItemsetTable gatherRows(String[] itemNames, boolean withBounds, int[] rows) {
    return storage.expandRows(ItemsetSelection.gatherRows(decodeRows(itemNames, withBounds), rows));
  }

  private ItemsetTable decodeRows(String[] itemNames, boolean withBounds) {
    return Tables.sliceRows(
        BlockCodec.decodeBlock(storage.readBlock(blockIndex), itemNames, withBounds),
        fromRow,
        toRow);
  }
}
