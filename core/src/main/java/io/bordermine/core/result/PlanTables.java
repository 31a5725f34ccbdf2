package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.WeakCache;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the items of a plan's itemsets. */
public final class PlanTables {
  private static final WeakCache<Plan, ItemOrder> ITEM_ORDERS =
      new WeakCache<>(PlanTables::sortItems);

  /** The plan's item names in result order, and the index there of each item id of the plan. */
  private record ItemOrder(String[] names, int[] ranks) {}

  private PlanTables() {}

  /** Returns the {@link ItemsetTable#itemNames} of every table of {@code plan}. */
  static String[] getItemNames(Plan plan) {
    return ITEM_ORDERS.getValue(plan).names();
  }

  /** Returns a table with one row for each of the plan {@code indexes}. */
  public static ItemsetTable createTable(
      Plan plan, int[] indexes, long[] counts, ItemsetTable.@Nullable Bounds bounds) {
    ItemOrder order = ITEM_ORDERS.getValue(plan);
    int[] ranks = order.ranks();
    // Ascending all paths level by level makes the loads independent, so their cache misses
    // overlap.
    List<int[]> levels = new ArrayList<>();
    int[] offsets = new int[indexes.length + 1];
    int[] nodes = indexes.clone();
    int[] openRows = IntStream.range(0, indexes.length).toArray();
    for (int openCount = indexes.length; openCount > 0; ) {
      levels.add(ascendLevel(plan, nodes, openCount, ranks));
      openCount = removeEndedPaths(nodes, openRows, openCount, levels.size(), offsets);
    }
    for (int row = 0; row < indexes.length; row++) {
      offsets[row + 1] += offsets[row];
    }
    return new ItemsetTable(order.names(), offsets, mergeLevels(levels, offsets), counts, bounds);
  }

  /** Replaces each node by its parent, and returns the ranks of the nodes' items. */
  private static int[] ascendLevel(Plan plan, int[] nodes, int count, int[] ranks) {
    int[] level = new int[count];
    for (int path = 0; path < count; path++) {
      level[path] = ranks[plan.getItem(nodes[path])];
      nodes[path] = plan.getParent(nodes[path]);
    }
    return level;
  }

  /**
   * Writes {@code length} after each open row's offset, and returns the number of paths below the
   * root.
   */
  private static int removeEndedPaths(
      int[] nodes, int[] openRows, int count, int length, int[] offsets) {
    int openCount = 0;
    for (int path = 0; path < count; path++) {
      offsets[openRows[path] + 1] = length;
      nodes[openCount] = nodes[path];
      openRows[openCount] = openRows[path];
      openCount += Integer.signum(nodes[path]);
    }
    return openCount;
  }

  /**
   * Inserts each level's items into their rows in ascending order, without a branch on the data.
   */
  private static int[] mergeLevels(List<int[]> levels, int[] offsets) {
    int[] items = new int[offsets[offsets.length - 1]];
    int[] openRows = IntStream.range(0, offsets.length - 1).toArray();
    for (int depth = 0; depth < levels.size(); depth++) {
      int[] level = levels.get(depth);
      for (int path = 0, openCount = 0; path < level.length; path++) {
        int row = openRows[path];
        insertItem(items, offsets[row], depth, level[path]);
        openRows[openCount] = row;
        openCount += Integer.signum(offsets[row + 1] - offsets[row] - depth - 1);
      }
    }
    return items;
  }

  private static void insertItem(int[] items, int start, int length, int item) {
    int largest = item;
    for (int index = start; index < start + length; index++) {
      int other = items[index];
      items[index] = Math.min(largest, other);
      largest = Math.max(largest, other);
    }
    items[start + length] = largest;
  }

  private static ItemOrder sortItems(Plan plan) {
    List<String> planNames = plan.getItemNames();
    int[] ids = new int[planNames.size()];
    Arrays.setAll(ids, id -> id);
    IntArrays.mergeSort(
        ids,
        (first, second) ->
            ItemsetTable.ITEM_ORDER.compare(planNames.get(first), planNames.get(second)));
    String[] names = new String[ids.length];
    int[] ranks = new int[ids.length];
    for (int rank = 0; rank < ids.length; rank++) {
      names[rank] = planNames.get(ids[rank]);
      ranks[ids[rank]] = rank;
    }
    return new ItemOrder(names, ranks);
  }
}
