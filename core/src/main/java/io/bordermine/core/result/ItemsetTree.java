package io.bordermine.core.result;

import org.jspecify.annotations.Nullable;

/**
 * A whole result as a prefix tree, in batches of rows that any thread may read in any order.
 * Parents precede their children. Rows of equal count have the order that they have in the result.
 */
public interface ItemsetTree {
  /** Compresses as well as a whole result, and a column stays in the L2 cache. */
  int BATCH_ROW_COUNT = 1 << 15;

  /** Returns only the items of the rows, because the name of another could disclose a basket. */
  String[] getItemNames();

  int getBatchCount();

  TreeRows readBatch(int batchIndex);

  /** Returns a base whose counts {@link #readDifferences} adds, or null without a plan. */
  default @Nullable TreeBase createBase() {
    return null;
  }

  /**
   * Returns a batch as its differences from {@code base}, which is ignored if it is from another
   * plan. Records the batch in {@code ownBase}.
   */
  default RowDifferences readDifferences(
      int batchIndex, @Nullable TreeBase base, @Nullable TreeBase ownBase) {
    return RowDifferences.ofRows(readBatch(batchIndex));
  }
}
