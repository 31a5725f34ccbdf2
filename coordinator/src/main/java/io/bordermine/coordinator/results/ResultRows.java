package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.Widening;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A list of stored rows, with the changes that apply when they are read. Equal lists read alike.
 */
public record ResultRows(
    String[] itemNames,
    List<RowBlock> blocks,
    boolean exact,
    Widening widening,
    Disclosure disclosure)
    implements Iterable<ItemsetTable> {

  public int getRowCount() {
    return blocks.stream().mapToInt(RowBlock::getRowCount).sum();
  }

  /** Exact rows need no mask, because their threshold was checked. */
  public ResultRows maskBounds(Disclosure mask) {
    return exact ? this : new ResultRows(itemNames, blocks, false, widening, mask);
  }

  public ResultRows getPage(int offset, int limit) {
    List<RowBlock> page = new ArrayList<>();
    long start = 0;
    for (RowBlock block : blocks) {
      int from = Math.clamp(offset - start, 0, block.getRowCount());
      int to = Math.clamp(offset - start + limit, 0, block.getRowCount());
      if (from < to) {
        page.add(block.slice(from, to - from));
      }
      start += block.getRowCount();
    }
    return withBlocks(page);
  }

  ResultRows withBlocks(List<RowBlock> newBlocks) {
    return new ResultRows(itemNames, newBlocks, exact, widening, disclosure);
  }

  /** Reads the rows in blocks, none of which is empty. */
  @Override
  public Iterator<ItemsetTable> iterator() {
    return blocks.stream()
        .map(block -> block.readRows(itemNames, !exact))
        .map(table -> exact ? table : disclosure.maskTable(widening.widenTable(table)))
        .iterator();
  }

  /** Reads all rows onto the heap. */
  public ItemsetTable readTable() {
    return Tables.joinBlocks(itemNames, getRowCount(), !exact, this);
  }
}
