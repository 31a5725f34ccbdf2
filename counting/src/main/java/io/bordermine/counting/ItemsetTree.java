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
    TableItems tableItems = new TableItems(itemNames);
    int[] lengths = new int[parents.length];
    CountList nodesByCount = new CountList();
    for (int node = 1; node < parents.length; node++) {
      lengths[node] = lengths[parents[node]] + 1;
      nodesByCount.add(counts[Plan.ROOT] - counts[node], node);
    }
    long[] nodes = nodesByCount.toVector().values();
    int[] offsets = new int[nodes.length + 1];
    long[] rowCounts = new long[nodes.length];
    int[] starts = new int[parents.length];
    for (int row = 0; row < nodes.length; row++) {
      int node = (int) nodes[row];
      starts[node] = offsets[row];
      offsets[row + 1] = Math.addExact(offsets[row], lengths[node]);
      rowCounts[row] = counts[node];
    }
    int[] rowItems = new int[offsets[nodes.length]];
    for (int node = 1; node < parents.length; node++) {
      insertItem(
          rowItems,
          starts[parents[node]],
          starts[node],
          lengths[node] - 1,
          tableItems.getId(items[node] + 1));
    }
    return new ItemsetTable(tableItems.getNames(), offsets, rowItems, rowCounts, null);
  }

  /** Copies {@code length} ascending items from {@code source} to {@code target}, adding one. */
  private static void insertItem(int[] rowItems, int source, int target, int length, int item) {
    int largest = item;
    for (int index = 0; index < length; index++) {
      int next = rowItems[source + index];
      rowItems[target + index] = Math.min(next, largest);
      largest = Math.max(next, largest);
    }
    rowItems[target + length] = largest;
  }

  /** A delta to the empty plan and the count of each plan index, the root included. */
  public record CountedPlan(PlanDelta delta, long[] counts) {}
}
