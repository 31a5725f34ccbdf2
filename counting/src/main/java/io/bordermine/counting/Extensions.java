package io.bordermine.counting;

import java.util.Arrays;

/** The children of one prefix that remain in its projection, by ascending rank. */
final class Extensions {
  /** The node of an extension that is needed only as the second operand of joins. */
  static final int NOT_VISITED = -1;

  int[] ranks = new int[16];

  /** The {@link SearchGuide}'s identifier of each extended prefix, or {@link #NOT_VISITED}. */
  int[] nodes = new int[16];

  int size;

  /** Returns the length of an array with an element for the separator and each rank. */
  int getRankLimit() {
    return size == 0 ? 1 : ranks[size - 1] + 1;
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
