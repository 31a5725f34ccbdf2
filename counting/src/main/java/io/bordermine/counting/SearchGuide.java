package io.bordermine.counting;

/**
 * Receives one thread's counts and decides where the depth-first search continues.
 *
 * <p>The search identifies an item by its <em>rank</em>, from 1 for the most popular item, and
 * extends a prefix only by ranks below all of its own.
 */
interface SearchGuide {
  /**
   * Consumes the counts of all extensions of a prefix.
   *
   * @param node the prefix, as this guide identified it in {@link Extensions#nodes}
   * @param row the count of each rank; the guide resets it to zeros
   * @param ranks the first {@code rankCount} elements include each rank with a non-zero count, in
   *     any order and possibly repeated
   * @param extensions initially empty; receives the extensions whose joins are counted next
   */
  void visitRow(int node, int[] row, int[] ranks, int rankCount, Extensions extensions);

  /**
   * Returns a lower bound on the number of items that a reported itemset adds to {@code node}.
   * Above 1, the node's row may have lower counts, or be left uncounted with a {@code rankCount} of
   * 0.
   */
  default int getMinDepth(int node) {
    return 1;
  }
}
