package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Follows the frequent itemsets. A single item's node is its rank, and the longer itemsets take the
 * nodes from {@code firstNode} on.
 */
final class ThresholdGuide implements SearchGuide {
  final IntArrayList parents = new IntArrayList();
  final IntArrayList lastRanks = new IntArrayList();
  final IntArrayList counts = new IntArrayList();

  private final RowExtractor extractor = new RowExtractor();
  private final int firstNode;
  private final int minCount;
  private final int maxLength;
  private final OutputLimit limit;

  ThresholdGuide(int firstNode, int minCount, int maxLength, OutputLimit limit) {
    this.maxLength = maxLength;
    this.firstNode = firstNode;
    this.minCount = minCount;
    this.limit = limit;
  }

  @Override
  public void visitRow(int node, int[] row, int[] ranks, int rankCount, Extensions extensions) {
    int size = extractor.extractCounts(row, ranks, rankCount, minCount - 1);
    extractor.sortByRank(size, row);
    for (int index = 0; index < size; index++) {
      extensions.add(extractor.getRank(index), firstNode + counts.size());
      parents.add(node);
      lastRanks.add(extractor.getRank(index));
      counts.add(extractor.getCount(index));
      limit.recordElement(counts.size());
    }
    if (extensions.size > 1 && getLength(node) + 1 >= maxLength) {
      extensions.size = 0;
    }
  }

  /** Copies {@link #parents} to {@code offset}, where this guide's nodes then start. */
  void copyParents(int[] target, int offset) {
    for (int index = 0; index < parents.size(); index++) {
      int parent = parents.getInt(index);
      target[offset + index] = parent < firstNode ? parent : parent - firstNode + offset;
    }
  }

  private int getLength(int node) {
    return node < firstNode ? 1 : 1 + getLength(parents.getInt(node - firstNode));
  }
}
