package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.core.result.TreeRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The tree of a result that no longer has its plan. It keeps the order of the table, except that an
 * itemset without an earlier subset is preceded by one.
 */
public final class TableTree implements ItemsetTree {
  private static final int UNASSIGNED = Integer.MAX_VALUE;

  private final ItemsetTable table;

  /** The rows of {@link #table}, followed by their unlisted subsets. */
  private final ItemsetTable closure;

  private final long unlistedUpperBound;
  private final int[] subsetRows;
  private final int[] treeRowsByTableRow;
  private final int[] itemIndexes;
  private final List<String> itemNames = new ArrayList<>();
  private final IntArrayList tableRows = new IntArrayList();
  private final IntArrayList parents = new IntArrayList();
  private final IntArrayList items = new IntArrayList();

  /** An exact table of {@code itemsets} must have all subsets of its rows. */
  public TableTree(FrequentItemsets itemsets, long unlistedUpperBound) {
    this.unlistedUpperBound = unlistedUpperBound;
    table = itemsets.getTable();
    FrequentItemsets closed = itemsets.getSubsetClosure();
    closure = closed.getTable();
    subsetRows = closed.getSubsetRows();
    treeRowsByTableRow = new int[closure.getRowCount()];
    Arrays.fill(treeRowsByTableRow, UNASSIGNED);
    itemIndexes = new int[table.itemNames().length];
    Arrays.fill(itemIndexes, UNASSIGNED);
    for (int row = 0; row < table.getRowCount(); row++) {
      addRow(row);
    }
  }

  /** Returns the row of the tree. The earliest subset is its parent, which compresses best. */
  private int addRow(int tableRow) {
    if (treeRowsByTableRow[tableRow] == UNASSIGNED) {
      int start = closure.offsets()[tableRow];
      int end = closure.offsets()[tableRow + 1];
      int removed = start;
      for (int index = start + 1; index < end; index++) {
        removed = subsetRows[index] < subsetRows[removed] ? index : removed;
      }
      int parent = end - start == 1 ? TreeRows.NO_PARENT : addRow(subsetRows[removed]);
      int item = closure.items()[removed];
      if (itemIndexes[item] == UNASSIGNED) {
        itemIndexes[item] = itemNames.size();
        itemNames.add(table.itemNames()[item]);
      }
      treeRowsByTableRow[tableRow] = tableRows.size();
      tableRows.add(tableRow);
      parents.add(parent);
      items.add(itemIndexes[item]);
    }
    return treeRowsByTableRow[tableRow];
  }

  @Override
  public String[] getItemNames() {
    return itemNames.toArray(String[]::new);
  }

  @Override
  public int getBatchCount() {
    return Math.ceilDiv(tableRows.size(), BATCH_ROW_COUNT);
  }

  @Override
  public TreeRows readBatch(int batchIndex) {
    int start = batchIndex * BATCH_ROW_COUNT;
    int end = Math.min(tableRows.size(), start + BATCH_ROW_COUNT);
    int[] rows = Arrays.copyOfRange(tableRows.elements(), start, end);
    BitSet unlistedRows = new BitSet();
    for (int index = 0; index < rows.length; index++) {
      if (rows[index] >= table.getRowCount()) {
        unlistedRows.set(index);
        rows[index] = 0;
      }
    }
    ItemsetTable.Bounds bounds = table.bounds();
    return new TreeRows(
            Arrays.copyOfRange(parents.elements(), start, end),
            Arrays.copyOfRange(items.elements(), start, end),
            ItemsetSelection.gatherValues(table.counts(), rows),
            bounds == null
                ? null
                : new ItemsetTable.Bounds(
                    ItemsetSelection.gatherValues(bounds.lower(), rows),
                    ItemsetSelection.gatherValues(bounds.upper(), rows)),
            unlistedRows)
        .hideUnlistedRows(unlistedUpperBound);
  }
}
