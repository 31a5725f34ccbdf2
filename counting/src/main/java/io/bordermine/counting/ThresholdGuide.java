package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Follows the frequent itemsets. A single item's node is its rank, and the longer itemsets take the
 * nodes from {@code firstNode} on.
 */
final class ThresholdGuide implements SearchGuide {
  final IntArrayList parents = new IntArrayList();
  final IntArrayList lastRanks = new IntArrayList();
  final IntArrayList counts = new IntArrayList();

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
    // A frequent rank's count is negated, so that a repetition of the rank is skipped.
    for (int index = 0; index < rankCount; index++) {
      int rank = ranks[index];
      int count = row[rank];
      if (count >= minCount) {
        extensions.add(rank, firstNode + counts.size() + extensions.size);
        row[rank] = -count;
      } else {
        row[rank] = count & (count >> 31);
      }
    }
    Arrays.sort(extensions.ranks, 0, extensions.size);
    for (int index = 0; index < extensions.size; index++) {
      int rank = extensions.ranks[index];
      parents.add(node);
      lastRanks.add(rank);
      counts.add(-row[rank]);
      row[rank] = 0;
      limit.recordElement(counts.size());
    }
    if (extensions.size > 1 && getLength(node) + 1 >= maxLength) {
      extensions.size = 0;
    }
  }

  private int getLength(int node) {
    return node < firstNode ? 1 : 1 + getLength(parents.getInt(node - firstNode));
  }
}
