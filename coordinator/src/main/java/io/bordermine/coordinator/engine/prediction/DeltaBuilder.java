package io.bordermine.coordinator.engine.prediction;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Collects the itemsets of a delta in any order. Each has a <em>node</em>: its index in the base,
 * or a provisional number above those.
 */
final class DeltaBuilder {
  private final Plan base;
  private final List<String> addedItems;
  private final int firstJoinNode;
  private final LongArrayList joinKeys = new LongArrayList();
  private final IntArrayList generations = new IntArrayList();
  private final List<LongArrayList> nodesByGeneration = new ArrayList<>();
  private final BitSet expandedNodes = new BitSet();
  private int[] joinIndexes = {};

  /** The nodes of {@code addedItems} follow the base's in order. */
  DeltaBuilder(Plan base, List<String> addedItems) {
    this.base = base;
    this.addedItems = addedItems;
    firstJoinNode = base.size() + addedItems.size();
  }

  /** Returns the node of a join, which must not have been added before. */
  int addJoin(int parentNode, int item) {
    int index = parentNode < base.size() ? base.findChild(parentNode, item) : Plan.ABSENT;
    if (index != Plan.ABSENT) {
      return index;
    }
    int node = firstJoinNode + joinKeys.size();
    int generation =
        parentNode < firstJoinNode ? 0 : 1 + generations.getInt(parentNode - firstJoinNode);
    if (generation == nodesByGeneration.size()) {
      nodesByGeneration.add(new LongArrayList());
    }
    nodesByGeneration.get(generation).add(node);
    generations.add(generation);
    joinKeys.add(Plan.createKey(parentNode, item));
    return node;
  }

  void expandNode(int node) {
    expandedNodes.set(node);
  }

  String getItemName(int item) {
    int baseItemCount = base.getItemNames().size();
    return item < baseItemCount
        ? base.getItemNames().get(item)
        : addedItems.get(item - baseItemCount);
  }

  int getNodeCount() {
    return firstJoinNode + joinKeys.size();
  }

  /** Returns the delta, with the quota, tier and scope of {@code template}. */
  PlanDelta build(PlanDelta template) {
    joinIndexes = new int[joinKeys.size()];
    LongArrayList keys = new LongArrayList(joinKeys.size());
    // The keys of a delta ascend, so each generation follows that of its parents.
    for (LongArrayList generation : nodesByGeneration) {
      long[] nodes = generation.toLongArray();
      long[] generationKeys = new long[nodes.length];
      for (int offset = 0; offset < nodes.length; offset++) {
        long key = joinKeys.getLong((int) nodes[offset] - firstJoinNode);
        generationKeys[offset] =
            Plan.createKey(getIndex(Plan.getKeyParent(key)), Plan.getKeyItem(key));
      }
      SparseVector.sortPairs(generationKeys, nodes);
      for (int offset = 0; offset < nodes.length; offset++) {
        joinIndexes[(int) nodes[offset] - firstJoinNode] = firstJoinNode + keys.size() + offset;
      }
      keys.addElements(keys.size(), generationKeys);
    }
    BitSet expanded = new BitSet(getNodeCount());
    expandedNodes.stream()
        .filter(node -> !base.isExpanded(node))
        .forEach(node -> expanded.set(getIndex(node)));
    return new PlanDelta(
        template.quotaSupport(),
        addedItems,
        keys.toLongArray(),
        expanded.stream().toArray(),
        template.tierId(),
        template.minQuota(),
        template.scope());
  }

  /** Returns the index of {@code node} in the plan that the built delta leads to. */
  int getIndex(int node) {
    return node < firstJoinNode ? node : joinIndexes[node - firstJoinNode];
  }
}
