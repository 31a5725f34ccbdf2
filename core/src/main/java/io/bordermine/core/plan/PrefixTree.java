package io.bordermine.core.plan;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The nodes of a plan and their child lists. Immutable, although successive versions share arrays.
 *
 * <p>The arrays have spare capacity, which the first successor of a version may claim. It appends
 * its nodes and a new copy of each child list that they extend, so a small step costs only what it
 * adds. Any other successor builds new arrays.
 */
final class PrefixTree {
  static final PrefixTree EMPTY =
      new PrefixTree(new int[] {Plan.ABSENT}, new int[] {Integer.MAX_VALUE}, 1);

  /** The spare capacity for nodes is their number divided by this. */
  private static final int SPARE_NODE_DIVISOR = 32;

  /** The same for child lists, of which a step moves many entries for each new node. */
  private static final int SPARE_CHILD_DIVISOR = 6;

  final int size;
  final int[] parents;
  final int[] items;
  final int[] children;
  final int[] childItems;

  private final int[] childOffsets;

  /** A bit for each node whose child list has moved, and is in {@link #movedRanges}. */
  private final long[] movedNodes;

  /** The start of a child list in the upper half, and its end in the lower. */
  private final Int2LongOpenHashMap movedRanges;

  private final int childCount;
  private final AtomicBoolean capacityClaimed = new AtomicBoolean();

  private PrefixTree(int[] parents, int[] items, int size) {
    this.size = size;
    this.parents = parents;
    this.items = items;
    childCount = size - 1;
    childOffsets = new int[parents.length + 1];
    children = new int[childCount + childCount / SPARE_CHILD_DIVISOR];
    childItems = new int[children.length];
    movedNodes = new long[parents.length / Long.SIZE + 1];
    movedRanges = new Int2LongOpenHashMap();
    indexChildren();
  }

  /**
   * Appends to the arrays of {@code base}. An entry is a parent above an offset in {@code keys}.
   */
  private PrefixTree(PrefixTree base, long[] keys, long[] sortedEntries) {
    size = base.size + keys.length;
    parents = base.parents;
    items = base.items;
    childOffsets = base.childOffsets;
    children = base.children;
    childItems = base.childItems;
    movedNodes = base.movedNodes.clone();
    movedRanges = base.movedRanges.clone();
    writeNodes(keys, base.size, parents, items);
    int end = base.childCount;
    for (int next = 0; next < keys.length; ) {
      int parent = Plan.getKeyParent(sortedEntries[next]);
      int start = end;
      end += base.countChildren(parent);
      System.arraycopy(children, base.getChildStart(parent), children, start, end - start);
      System.arraycopy(childItems, base.getChildStart(parent), childItems, start, end - start);
      for (; next < keys.length && Plan.getKeyParent(sortedEntries[next]) == parent; end++) {
        children[end] = base.size + (int) sortedEntries[next++];
        childItems[end] = items[children[end]];
      }
      sortChildren(start, end);
      movedNodes[parent >>> 6] |= 1L << parent;
      movedRanges.put(parent, (long) start << 32 | end);
    }
    childCount = end;
  }

  /** Returns this tree with a further node for each of {@code keys}, in their order. */
  PrefixTree addNodes(long[] keys) {
    if (keys.length == 0) {
      return this;
    }
    int newSize = size + keys.length;
    if (newSize <= parents.length) {
      long[] entries = new long[keys.length];
      Arrays.setAll(entries, offset -> Plan.createKey(Plan.getKeyParent(keys[offset]), offset));
      Arrays.sort(entries);
      long movedCount =
          Arrays.stream(entries)
              .mapToInt(Plan::getKeyParent)
              .distinct()
              .mapToLong(this::countChildren)
              .sum();
      if (childCount + movedCount + keys.length <= children.length
          && !capacityClaimed.getAndSet(true)) {
        return new PrefixTree(this, keys, entries);
      }
    }
    int[] newParents = Arrays.copyOf(parents, newSize + newSize / SPARE_NODE_DIVISOR);
    int[] newItems = Arrays.copyOf(items, newParents.length);
    writeNodes(keys, size, newParents, newItems);
    return new PrefixTree(newParents, newItems, newSize);
  }

  /** Returns the tree of the first {@code nodeCount} nodes. */
  PrefixTree truncateTo(int nodeCount) {
    if (nodeCount == size) {
      return this;
    }
    PrefixTree prefix = new PrefixTree(parents, items, nodeCount);
    prefix.capacityClaimed.set(true);
    return prefix;
  }

  /** Returns whether {@code other} starts with the nodes of this tree. */
  @SuppressWarnings("ReferenceEquality") // Versions that share an array need no comparison.
  boolean isPrefixOf(PrefixTree other) {
    return size <= other.size
        && (parents == other.parents
            || (Arrays.equals(parents, 0, size, other.parents, 0, size)
                && Arrays.equals(items, 0, size, other.items, 0, size)));
  }

  int getChildStart(int index) {
    return hasMoved(index) ? (int) (movedRanges.get(index) >>> 32) : childOffsets[index];
  }

  int getChildEnd(int index) {
    return hasMoved(index) ? (int) movedRanges.get(index) : childOffsets[index + 1];
  }

  private boolean hasMoved(int index) {
    return (movedNodes[index >>> 6] & (1L << index)) != 0;
  }

  private int countChildren(int index) {
    return getChildEnd(index) - getChildStart(index);
  }

  private static void writeNodes(long[] keys, int firstIndex, int[] parents, int[] items) {
    for (int offset = 0; offset < keys.length; offset++) {
      parents[firstIndex + offset] = Plan.getKeyParent(keys[offset]);
      items[firstIndex + offset] = Plan.getKeyItem(keys[offset]);
    }
  }

  private void indexChildren() {
    for (int index = 1; index < size; index++) {
      childOffsets[parents[index]]++;
    }
    for (int index = 1; index < childOffsets.length; index++) {
      childOffsets[index] += childOffsets[index - 1];
    }
    for (int index = size - 1; index > Plan.ROOT; index--) {
      int offset = --childOffsets[parents[index]];
      children[offset] = index;
      childItems[offset] = items[index];
    }
    for (int index = 0; index < size; index++) {
      sortChildren(childOffsets[index], childOffsets[index + 1]);
    }
  }

  private void sortChildren(int start, int end) {
    int sortedEnd = start + 1;
    while (sortedEnd < end && childItems[sortedEnd - 1] < childItems[sortedEnd]) {
      sortedEnd++;
    }
    if (sortedEnd >= end) {
      return;
    }
    long[] entries = new long[end - start];
    for (int offset = start; offset < end; offset++) {
      entries[offset - start] = (long) childItems[offset] << 32 | children[offset];
    }
    Arrays.sort(entries);
    for (int offset = start; offset < end; offset++) {
      children[offset] = (int) entries[offset - start];
      childItems[offset] = (int) (entries[offset - start] >>> 32);
    }
  }
}
