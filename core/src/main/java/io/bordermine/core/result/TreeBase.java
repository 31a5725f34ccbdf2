package io.bordermine.core.result;

import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The rows and counts that a client has received in a tree, from which a later tree is sent as
 * {@link RowDifferences}. It refers neither to the snapshot nor to the plan.
 */
public final class TreeBase {
  private final long planVersion;
  private final PlanRows rows;
  private final int[] counts;

  TreeBase(long planVersion, PlanRows rows) {
    this.planVersion = planVersion;
    this.rows = rows;
    counts = new int[rows.getRowCount()];
  }

  public int getByteCount() {
    return Integer.BYTES * counts.length + (Long.BYTES + Integer.BYTES) * rows.getWordCount();
  }

  /** Returns whether a plan index means the same itemset in {@code plan}. */
  boolean precedes(Plan plan) {
    return plan.isBuiltFrom(planVersion);
  }

  void setCounts(int firstRow, long[] sentCounts) {
    for (int offset = 0; offset < sentCounts.length; offset++) {
      counts[firstRow + offset] = limitCount(sentCounts[offset]);
    }
  }

  /** Both sides subtract at most 31 bits, which halves the memory. */
  static int limitCount(long count) {
    return (int) Math.min(count, Integer.MAX_VALUE);
  }

  /**
   * Subtracts its counts from {@code values}, which belong to the ascending {@code planIndexes}.
   * Sets the base step of each row, and returns the plan indexes that it lacks.
   */
  int[] subtractCounts(int[] planIndexes, long[] values, long[] baseSteps) {
    IntArrayList addedIndexes = new IntArrayList();
    long lastRow = -1;
    for (int offset = 0; offset < planIndexes.length; offset++) {
      int row = rows.findRow(planIndexes[offset]);
      if (row == PlanRows.ABSENT) {
        addedIndexes.add(planIndexes[offset]);
      } else {
        values[offset] -= counts[row];
        baseSteps[offset] = row - lastRow;
        lastRow = row;
      }
    }
    return addedIndexes.toIntArray();
  }
}
