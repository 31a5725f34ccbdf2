package io.bordermine.core.result;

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

  /** The counts of unlisted rows are arbitrary, and must not be disclosed. */
  TreeRows readBatch(int batchIndex);
}
