package io.bordermine.counting;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Frequent itemsets and their counts as a prefix tree. Its order does not depend on threads. */
public final class ItemsetTree {
  private final String[] itemNames;

  // Nodes are in breadth-first order, which is the order of a plan.
  private final int[] parents;
  private final int[] items;
  private final int[] counts;

  /**
   * Reorders a tree whose node 0 is the root and whose siblings are adjacent, by ascending rank.
   *
   * @param itemNames the name of each rank, from rank 1
   */
  ItemsetTree(String[] itemNames, int[] sourceParents, int[] sourceRanks, int[] sourceCounts) {
    int size = sourceParents.length;
    this.itemNames = itemNames;
    this.parents = new int[size];
    this.items = new int[size];
    this.counts = new int[size];
    int[] firstChildren = new int[size];
    Arrays.fill(firstChildren, size);
    for (int source = size - 1; source > Plan.ROOT; source--) {
      firstChildren[sourceParents[source]] = source;
    }
    int[] sources = new int[size];
    for (int node = Plan.ROOT, end = 1; node < size; node++) {
      int source = sources[node];
      items[node] = sourceRanks[source] - 1;
      counts[node] = sourceCounts[source];
      for (int child = firstChildren[source];
          child < size && sourceParents[child] == source;
          child++) {
        parents[end] = node;
        sources[end++] = child;
      }
    }
  }

  public int getItemsetCount() {
    return parents.length - 1;
  }

  /** Returns the itemsets, all expanded, as a delta to {@link Plan#EMPTY} with a quota of 0. */
  public CountedPlan toPlan() {
    long[] keys =
        IntStream.range(1 + itemNames.length, parents.length)
            .mapToLong(node -> Plan.createKey(parents[node], items[node]))
            .toArray();
    return new CountedPlan(
        new PlanDelta(0, List.of(itemNames), keys, IntStream.range(1, parents.length).toArray()),
        Arrays.stream(counts).asLongStream().toArray());
  }

  /** Returns the itemsets by descending count, and shorter ones first among equal counts. */
  public ItemsetTable toTable() {
    return new TableBuilder(parents, counts).buildTable(items, new TableItems(itemNames));
  }

  /** A delta to the empty plan and the count of each plan index, the root included. */
  public record CountedPlan(PlanDelta delta, long[] counts) {}
}
