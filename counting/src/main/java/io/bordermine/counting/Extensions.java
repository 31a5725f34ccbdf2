package io.bordermine.counting;

import java.util.Arrays;

/** The children of one prefix that remain in its projection, by ascending rank. */
final class Extensions {
  /** The node of an extension that is needed only as the second operand of joins. */
  static final int NOT_VISITED = -1;

  private static final int MIN_UNVISITED_RATIO = 4;

  int[] ranks = new int[16];

  /** The {@link SearchGuide}'s identifier of each extended prefix, or {@link #NOT_VISITED}. */
  int[] nodes = new int[16];

  int size;

  /** Returns the length of an array with an element for the separator and each rank. */
  int getRankLimit() {
    return size == 0 ? 1 : ranks[size - 1] + 1;
  }

  /**
   * Returns the masks with which {@link Entries#retainBaskets} keeps the baskets of the visited
   * extensions, or none if those are too many for that pass to pay.
   */
  int[] createVisitedMasks() {
    int[] masks = new int[getRankLimit()];
    int visitedCount = 0;
    for (int index = 0; index < size; index++) {
      if (nodes[index] != NOT_VISITED) {
        masks[ranks[index]] = -1;
        visitedCount++;
      }
    }
    return visitedCount <= size / MIN_UNVISITED_RATIO ? masks : new int[0];
  }

  /** Maps each rank to its index plus 1, in a mapping for {@link Entries#mapEntries}. */
  void addToMapping(int[] mapping) {
    for (int index = 0; index < size; index++) {
      mapping[ranks[index]] = index + 1;
    }
  }

  void removeFromMapping(int[] mapping) {
    for (int index = 0; index < size; index++) {
      mapping[ranks[index]] = -1;
    }
  }

  void add(int rank, int node) {
    if (size == ranks.length) {
      ranks = Arrays.copyOf(ranks, 2 * size);
      nodes = Arrays.copyOf(nodes, 2 * size);
    }
    ranks[size] = rank;
    nodes[size++] = node;
  }
}
