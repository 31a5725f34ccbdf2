package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import java.util.Comparator;
import java.util.List;

/** Finds the itemsets of a restricted space in the settled version of a tier that includes it. */
public final class SubspaceSearch {
  private final Plan plan;
  private final int settledSize;
  private final int maxDepth;

  /** The ids of the required items that the tier's own scope does not imply, descending. */
  private final int[] requiredIds;

  /** The required groups of each item id, and those that an itemset must cover. */
  private final long[] groupMasks;

  private final long fullGroupMask;
  private final long requiredGroupMask;

  /** Receives an itemset with the number of its items that are not required. */
  public interface Visitor {
    void accept(int index, int depth);
  }

  public SubspaceSearch(TierLayout layout, SearchSpace space) {
    plan = layout.plan();
    settledSize = layout.settled().size();
    List<String> required = space.scope().requiredItems();
    maxDepth = space.maxLength() - required.size();
    requiredIds =
        required.stream()
            .filter(name -> !layout.space().scope().requiredItems().contains(name))
            .map(plan.getItemNames()::indexOf)
            .sorted(Comparator.reverseOrder())
            .mapToInt(Integer::intValue)
            .toArray();
    groupMasks = plan.getItemNames().stream().mapToLong(space.scope()::computeGroupMask).toArray();
    fullGroupMask = space.scope().getFullGroupMask();
    requiredGroupMask =
        required.stream()
            .mapToLong(space.scope()::computeGroupMask)
            .reduce(0, (first, second) -> first | second);
  }

  /** Visits each itemset, after those of its ancestors that lie in the space. */
  public void visitItemsets(Visitor visitor) {
    if (maxDepth >= 0 && (requiredIds.length == 0 || requiredIds[requiredIds.length - 1] >= 0)) {
      visitChildren(Plan.ROOT, 0, 0, requiredGroupMask, visitor);
    }
  }

  /** A path has descending ids, so no child below the next required id leads to that item. */
  private void visitChildren(
      int index, int depth, int matchCount, long groupMask, Visitor visitor) {
    int nextId = matchCount < requiredIds.length ? requiredIds[matchCount] : Plan.ABSENT;
    for (int offset = plan.getChildEnd(index) - 1;
        offset >= plan.getChildStart(index) && plan.getChildItem(offset) >= nextId;
        offset--) {
      int child = plan.getChild(offset);
      int match = plan.getChildItem(offset) == nextId ? 1 : 0;
      int childDepth = depth + 1 - match;
      if (child < settledSize && childDepth <= maxDepth) {
        long childMask = groupMask | groupMasks[plan.getChildItem(offset)];
        if (matchCount + match == requiredIds.length && childMask == fullGroupMask) {
          visitor.accept(child, childDepth);
        }
        visitChildren(child, childDepth, matchCount + match, childMask, visitor);
      }
    }
  }
}
