package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;

/** Some itemsets, and the joins with an operand among {@code expansions}. */
final class IncrementalScope implements ScanScope {
  private static final byte REPORTED = 1;
  private static final byte OPERAND = 2;
  private static final byte VISITED = 4;
  private static final byte HAS_NEW_JOINS = 8;
  private static final byte CHILDREN_MARKED = 16;
  private static final byte HAS_LISTED_CANDIDATES = 32;

  private final BitSet expansions;
  private final Plan plan;
  private final long[] candidateKeys;

  private final byte[] flags;
  private final byte[] minDepths;

  IncrementalScope(BitSet expansions, Plan plan, int[] trackedIndexes, long[] candidateKeys) {
    this.candidateKeys = candidateKeys;
    this.expansions = expansions;
    this.plan = plan;
    this.flags = new byte[plan.size()];
    this.minDepths = new byte[plan.size()];
    Arrays.fill(minDepths, Byte.MAX_VALUE);
    flags[Plan.ROOT] = OPERAND;
    for (int index : trackedIndexes) {
      flags[index] |= REPORTED;
      markReportedRow(plan.getParent(index));
      markOperandsOf(plan.getParent(index), plan.getItem(index));
    }
    for (long key : candidateKeys) {
      flags[Plan.getKeyParent(key)] |= HAS_LISTED_CANDIDATES;
      markReportedRow(Plan.getKeyParent(key));
      markOperandsOf(Plan.getKeyParent(key), Plan.getKeyItem(key));
    }
    for (int index : expansions.stream().toArray()) {
      if (!hasFlag(plan.getParent(index), CHILDREN_MARKED)) {
        markNewJoins(plan.getParent(index));
      }
    }
  }

  /** Marks the joins among the children of {@code parent}, of which one is newly expanded. */
  private void markNewJoins(int parent) {
    flags[parent] |= CHILDREN_MARKED;
    int firstChild = Plan.ABSENT;
    boolean hasNewOperand = false;
    for (int offset = plan.getChildStart(parent); offset < plan.getChildEnd(parent); offset++) {
      int child = plan.getChild(offset);
      if (!plan.isExpanded(child)) {
        continue;
      }
      hasNewOperand |= expansions.get(child);
      if (firstChild == Plan.ABSENT) {
        firstChild = child;
        continue;
      }
      markOperand(firstChild);
      markOperand(child);
      if (hasNewOperand) {
        flags[child] |= VISITED | HAS_NEW_JOINS;
        markReportedRow(child);
      }
    }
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
  public boolean mayIncludeCandidates(int index) {
    return hasFlag(index, HAS_NEW_JOINS) || hasFlag(index, HAS_LISTED_CANDIDATES);
  }

  @Override
  public boolean includesAllCandidates(int index) {
    return hasFlag(index, HAS_NEW_JOINS) && expansions.get(index);
  }

  @Override
  public boolean includesCandidate(int index, int item) {
    if (hasFlag(index, HAS_NEW_JOINS)
        && (expansions.get(index) || expansions.get(findSibling(index, item)))) {
      return true;
    }
    return hasFlag(index, HAS_LISTED_CANDIDATES)
        && Arrays.binarySearch(candidateKeys, Plan.createKey(index, item)) >= 0;
  }
}
