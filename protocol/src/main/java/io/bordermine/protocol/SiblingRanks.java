package io.bordermine.protocol;

import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/**
 * Replaces the item of each key in a delta by the rank of the sibling that its parent joins, among
 * the siblings in the base plan and in the delta. Ranks are dense, so they take less than half of
 * the bytes of item ids.
 */
final class SiblingRanks {
  private final Plan base;

  /** Those with a lower parent than the current key's hold items. */
  private final long[] keys;

  private final int firstKeyIndex;
  private final IntArrayList siblingItems = new IntArrayList();
  private int loadedPrefix = Plan.ROOT;

  private SiblingRanks(Plan base, long[] keys, int addedItemCount) {
    this.base = base;
    this.keys = keys;
    this.firstKeyIndex = base.size() + addedItemCount;
  }

  /** Returns keys with ranks, or nothing if some key is no join of two siblings. */
  static Optional<long[]> encodeKeys(Plan base, long[] keys, int addedItemCount) {
    SiblingRanks ranks = new SiblingRanks(base, keys, addedItemCount);
    long[] rankedKeys = keys.clone();
    for (int offset = 0; offset < keys.length; offset++) {
      int parent = Plan.getKeyParent(keys[offset]);
      if (parent <= Plan.ROOT || parent >= ranks.firstKeyIndex + offset) {
        return Optional.empty();
      }
      if (ranks.loadSiblings(parent)) {
        int rank =
            Arrays.binarySearch(
                ranks.siblingItems.elements(),
                0,
                ranks.siblingItems.size(),
                Plan.getKeyItem(keys[offset]));
        if (rank < 0) {
          return Optional.empty();
        }
        rankedKeys[offset] = Plan.createKey(parent, rank);
      }
    }
    return Optional.of(rankedKeys);
  }

  /** Reverses {@link #encodeKeys} in place. */
  static void decodeKeys(Plan base, long[] keys, int addedItemCount) {
    SiblingRanks ranks = new SiblingRanks(base, keys, addedItemCount);
    for (int offset = 0; offset < keys.length; offset++) {
      int parent = Plan.getKeyParent(keys[offset]);
      if (ranks.loadSiblings(parent)) {
        keys[offset] =
            Plan.createKey(parent, ranks.siblingItems.getInt(Plan.getKeyItem(keys[offset])));
      }
    }
  }

  /** Lists the siblings of {@code index}. Returns false for a single item, whose id is its rank. */
  private boolean loadSiblings(int index) {
    int prefix =
        index < base.size()
            ? base.getParent(index)
            : index < firstKeyIndex ? Plan.ROOT : Plan.getKeyParent(keys[index - firstKeyIndex]);
    if (prefix != Plan.ROOT && prefix != loadedPrefix) {
      loadedPrefix = prefix;
      siblingItems.clear();
      int start = index - firstKeyIndex;
      if (start < 0) {
        // No key lies just below the first of a row, so the search returns an insertion point.
        start = ~Arrays.binarySearch(keys, Plan.createKey(prefix, 0) - 1);
      }
      while (start > 0 && Plan.getKeyParent(keys[start - 1]) == prefix) {
        start--;
      }
      for (int offset = start;
          offset < keys.length && Plan.getKeyParent(keys[offset]) == prefix;
          offset++) {
        siblingItems.add(Plan.getKeyItem(keys[offset]));
      }
      if (prefix < base.size()) {
        mergeBaseItems(base.getChildStart(prefix), base.getChildEnd(prefix));
      }
    }
    return prefix != Plan.ROOT;
  }

  private void mergeBaseItems(int start, int end) {
    int added = siblingItems.size() - 1;
    siblingItems.size(siblingItems.size() + end - start);
    int[] items = siblingItems.elements();
    for (int offset = end - 1, target = siblingItems.size() - 1; offset >= start; target--) {
      items[target] =
          added >= 0 && items[added] > base.getChildItem(offset)
              ? items[added--]
              : base.getChildItem(offset--);
    }
  }
}
