package io.bordermine.protocol;

import io.bordermine.core.plan.Plan;
import java.util.Optional;

/**
 * Replaces the item of each key in a whole plan by the rank of the sibling that its parent joins.
 * Ranks are dense, so they take less than half of the bytes of item ids.
 */
final class SiblingRanks {
  private SiblingRanks() {}

  /** Returns keys with ranks, or nothing if the keys do not form a tree without a base plan. */
  static Optional<long[]> encodeKeys(long[] keys, int itemCount) {
    long[] rankedKeys = keys.clone();
    int siblingStart = 0;
    int sibling = 0;
    int parent = 0;
    for (int offset = 0; offset < keys.length; offset++) {
      int nextParent = getParentOffset(keys[offset], itemCount);
      if (nextParent >= offset) {
        return Optional.empty();
      }
      if (nextParent > parent) {
        siblingStart = findSiblingStart(keys, siblingStart, parent, nextParent);
        sibling = siblingStart;
        parent = nextParent;
      }
      if (nextParent >= 0) {
        int item = Plan.getKeyItem(keys[offset]);
        while (sibling < parent && Plan.getKeyItem(keys[sibling]) != item) {
          sibling++;
        }
        if (sibling == parent) {
          return Optional.empty();
        }
        rankedKeys[offset] += sibling - siblingStart - item;
      }
    }
    return Optional.of(rankedKeys);
  }

  /** Reverses {@link #encodeKeys} in place. */
  static void decodeKeys(long[] keys, int itemCount) {
    int siblingStart = 0;
    int parent = 0;
    for (int offset = 0; offset < keys.length; offset++) {
      int nextParent = getParentOffset(keys[offset], itemCount);
      if (nextParent > parent) {
        siblingStart = findSiblingStart(keys, siblingStart, parent, nextParent);
        parent = nextParent;
      }
      if (nextParent >= 0) {
        int rank = Plan.getKeyItem(keys[offset]);
        keys[offset] += Plan.getKeyItem(keys[siblingStart + rank]) - rank;
      }
    }
  }

  /**
   * Returns the offset of the parent's key. It is negative for a single item, whose id is its rank.
   */
  private static int getParentOffset(long key, int itemCount) {
    return Plan.getKeyParent(key) - 1 - itemCount;
  }

  /** Returns the offset of the first sibling of {@code offset}, given that of a lower offset. */
  private static int findSiblingStart(long[] keys, int knownStart, int knownOffset, int offset) {
    int start = offset;
    while (start > knownOffset
        && Plan.getKeyParent(keys[start - 1]) == Plan.getKeyParent(keys[offset])) {
      start--;
    }
    return start == knownOffset ? knownStart : start;
  }
}
