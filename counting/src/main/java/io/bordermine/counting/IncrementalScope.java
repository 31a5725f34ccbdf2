package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Some itemsets, and the joins with an operand that a base plan does not expand. */
final class IncrementalScope implements ScanScope {
  private static final byte REPORTED = 1;
  private static final byte OPERAND = 2;
  private static final byte VISITED = 4;
  private static final byte HAS_NEW_JOINS = 8;
  private static final byte CHILDREN_MARKED = 16;
  private static final byte HAS_LISTED_CANDIDATES = 32;

  private final Plan base;
  private final Plan plan;
  private final long[] candidateKeys;

  /** Each reported itemset includes one with a key in this set, and has the same highest item. */
  private final LongOpenHashSet filterKeys = new LongOpenHashSet();

  private final byte[] flags;
  private final byte[] minDepths;

  IncrementalScope(Plan base, Plan plan, int[] trackedIndexes, long[] candidateKeys) {
    this.candidateKeys = candidateKeys;
    this.base = base;
    this.plan = plan;
    this.flags = new byte[plan.size()];
    this.minDepths = new byte[plan.size()];
    Arrays.fill(minDepths, Byte.MAX_VALUE);
    flags[Plan.ROOT] = OPERAND;
    for (int index : trackedIndexes) {
      flags[index] |= REPORTED;
      acceptSupersets(plan.getParent(index), plan.getItem(index));
      markReportedRow(plan.getParent(index));
      markOperandsOf(plan.getParent(index), plan.getItem(index));
    }
    for (long key : candidateKeys) {
      flags[Plan.getKeyParent(key)] |= HAS_LISTED_CANDIDATES;
      acceptSupersets(Plan.getKeyParent(key), Plan.getKeyItem(key));
      markReportedRow(Plan.getKeyParent(key));
      markOperandsOf(Plan.getKeyParent(key), Plan.getKeyItem(key));
    }
    for (int index : plan.findAddedExpansions(base).stream().toArray()) {
      if (!hasFlag(plan.getParent(index), CHILDREN_MARKED)) {
        markNewJoins(plan.getParent(index));
      }
    }
  }

  /** Marks the joins among the children of {@code parent}, of which one is newly expanded. */
  private void markNewJoins(int parent) {
    flags[parent] |= CHILDREN_MARKED;
    int firstChild = Plan.ABSENT;
    IntArrayList newItems = new IntArrayList();
    for (int offset = plan.getChildStart(parent); offset < plan.getChildEnd(parent); offset++) {
      int child = plan.getChild(offset);
      if (!plan.isExpanded(child)) {
        continue;
      }
      if (!base.isExpanded(child)) {
        newItems.add(plan.getItem(child));
        addFilterKey(parent, plan.getItem(child));
      } else if (parent == Plan.ROOT) {
        for (int index = 0; index < newItems.size() && isFiltered(); index++) {
          addFilterKey(child, newItems.getInt(index));
        }
      }
      if (firstChild == Plan.ABSENT) {
        firstChild = child;
        continue;
      }
      markOperand(firstChild);
      markOperand(child);
      if (!newItems.isEmpty()) {
        flags[child] |= VISITED | HAS_NEW_JOINS;
        markReportedRow(child);
      }
    }
  }

  private void acceptSupersets(int parent, int item) {
    if (parent > Plan.ROOT) {
      addFilterKey(parent, item);
    }
  }

  private void addFilterKey(int parent, int item) {
    if (isFiltered()) {
      filterKeys.add(Plan.createKey(parent, item));
    }
  }

  private boolean isFiltered() {
    return filterKeys.size() <= PrefixFilter.MAX_CONDITION_COUNT;
  }

  private void markReportedRow(int index) {
    for (int node = index, depth = 1; node > Plan.ROOT && depth < minDepths[node]; depth++) {
      minDepths[node] = (byte) depth;
      node = plan.getParent(node);
    }
  }

  private void markOperand(int index) {
    if (!hasFlag(index, OPERAND)) {
      flags[index] |= OPERAND;
      markOperandsOf(plan.getParent(index), plan.getItem(index));
    }
  }

  private void markOperandsOf(int parent, int item) {
    if (parent > Plan.ROOT) {
      int sibling = findSibling(parent, item);
      if (sibling == Plan.ABSENT) {
        throw new IllegalArgumentException(
            "plan index %d has no sibling with item %d".formatted(parent, item));
      }
      flags[parent] |= VISITED;
      markOperand(parent);
      markOperand(sibling);
    }
  }

  private int findSibling(int index, int item) {
    return plan.findChild(plan.getParent(index), item);
  }

  private boolean hasFlag(int index, byte flag) {
    return (flags[index] & flag) != 0;
  }

  @Override
  public @Nullable PrefixFilter getPrefixFilter() {
    return isFiltered() ? new PrefixFilter(plan, filterKeys.toLongArray()) : null;
  }

  @Override
  public int getMinDepth(int index) {
    return minDepths[index];
  }

  @Override
  public boolean isReported(int index) {
    return hasFlag(index, REPORTED);
  }

  @Override
  public boolean isOperand(int index) {
    return hasFlag(index, OPERAND);
  }

  @Override
  public boolean isVisited(int index) {
    return hasFlag(index, VISITED);
  }

  @Override
  public boolean includesCandidate(int index, int item) {
    if (hasFlag(index, HAS_NEW_JOINS)
        && !(base.isExpanded(index) && base.isExpanded(findSibling(index, item)))) {
      return true;
    }
    return hasFlag(index, HAS_LISTED_CANDIDATES)
        && Arrays.binarySearch(candidateKeys, Plan.createKey(index, item)) >= 0;
  }
}
