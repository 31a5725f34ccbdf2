package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Builds a whole tree from its {@link RowDifferences} and its base. A row outside either causes an
 * {@link IndexOutOfBoundsException}.
 */
public final class TreeAssembler {
  private static final int REMOVED = -2;

  private final TreeRows rows;
  private final TreeRows base;
  private final int[] itemsByBaseItem;
  private final int[] rowsByBaseRow;
  private int rowCount;

  /** {@code itemsByBaseItem} has the new tree's index of each item that both trees have. */
  public TreeAssembler(int totalRowCount, boolean exact, TreeRows base, int[] itemsByBaseItem) {
    this.base = base;
    this.itemsByBaseItem = itemsByBaseItem;
    rows =
        new TreeRows(
            new int[totalRowCount],
            new int[totalRowCount],
            new long[totalRowCount],
            exact
                ? null
                : new ItemsetTable.Bounds(new long[totalRowCount], new long[totalRowCount]),
            new BitSet());
    rowsByBaseRow = new int[base.getRowCount()];
    Arrays.fill(rowsByBaseRow, REMOVED);
  }

  public void addBatch(RowDifferences batch) {
    long[] baseSteps = batch.expandColumn(RowDifferences.BASE_STEP);
    long[] parentSteps = batch.expandColumn(RowDifferences.PARENT_STEP);
    long[] items = batch.expandColumn(RowDifferences.ITEM);
    long[] countChanges = batch.expandColumn(RowDifferences.COUNT_CHANGE);
    int baseRow = -1;
    int parent = 0;
    for (int offset = 0, addedCount = 0; offset < batch.rowCount(); offset++) {
      int row = rowCount + offset;
      if (baseSteps[offset] == 0) {
        parent += (int) parentSteps[addedCount];
        setRow(row, parent, (int) items[addedCount++], countChanges[offset]);
      } else {
        baseRow += (int) baseSteps[offset];
        rowsByBaseRow[baseRow] = row;
        int baseParent = base.parents()[baseRow];
        setRow(
            row,
            baseParent == TreeRows.NO_PARENT ? baseParent : rowsByBaseRow[baseParent],
            itemsByBaseItem[base.items()[baseRow]],
            TreeBase.limitCount(base.counts()[baseRow]) + countChanges[offset]);
      }
    }
    addBounds(batch);
    rowCount += batch.rowCount();
  }

  private void setRow(int row, int parent, int item, long count) {
    rows.parents()[row] = parent;
    rows.items()[row] = item;
    rows.counts()[row] = count;
  }

  private void addBounds(RowDifferences batch) {
    ItemsetTable.Bounds bounds = rows.bounds();
    if (bounds == null) {
      return;
    }
    long[] lowerOffsets = batch.expandColumn(RowDifferences.LOWER_OFFSET);
    long[] upperOffsets = batch.expandColumn(RowDifferences.UPPER_OFFSET);
    long[] unlisted = batch.expandColumn(RowDifferences.UNLISTED);
    for (int offset = 0; offset < batch.rowCount(); offset++) {
      int row = rowCount + offset;
      bounds.lower()[row] = rows.counts()[row] + lowerOffsets[offset];
      bounds.upper()[row] = rows.counts()[row] + upperOffsets[offset];
      if (unlisted[offset] != 0) {
        rows.unlistedRows().set(row);
      }
    }
  }

  public TreeRows getRows() {
    return rows;
  }
}
