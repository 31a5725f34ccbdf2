package io.bordermine.coordinator.engine;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The items of every itemset of a plan in result order, so that building a result only copies. */
final class PlanItemsets {
  private final String[] itemNames;
  private final int[] offsets;
  private final int[] items;

  PlanItemsets(Plan plan) {
    itemNames = plan.getItemNames().stream().sorted(ItemsetTable.ITEM_ORDER).toArray(String[]::new);
    int[] ranks =
        plan.getItemNames().stream()
            .mapToInt(name -> Arrays.binarySearch(itemNames, name, ItemsetTable.ITEM_ORDER))
            .toArray();
    offsets = new int[plan.size() + 1];
    for (int index = 1; index < plan.size(); index++) {
      int parent = plan.getParent(index);
      offsets[index + 1] = offsets[index] + offsets[parent + 1] - offsets[parent] + 1;
    }
    items = new int[offsets[plan.size()]];
    for (int index = 1; index < plan.size(); index++) {
      int parent = plan.getParent(index);
      int largest = ranks[plan.getItem(index)];
      int target = offsets[index];
      for (int source = offsets[parent]; source < offsets[parent + 1]; source++) {
        items[target++] = Math.min(largest, items[source]);
        largest = Math.max(largest, items[source]);
      }
      items[target] = largest;
    }
  }

  /** Returns the plan indexes whose count is at least {@code minCount}, by descending count. */
  static int[] selectRows(long[] counts, long minCount) {
    int indexBits = 32 - Integer.numberOfLeadingZeros(counts.length);
    long[] entries = new long[counts.length];
    int rowCount = 0;
    for (int index = 1; index < counts.length; index++) {
      entries[rowCount] = Math.multiplyExact(-counts[index], 1L << indexBits) | index;
      rowCount += counts[index] >= minCount ? 1 : 0;
    }
    Arrays.sort(entries, 0, rowCount);
    int[] rows = new int[rowCount];
    Arrays.setAll(rows, row -> (int) (entries[row] & ((1L << indexBits) - 1)));
    return rows;
  }

  /**
   * Builds a table of the itemsets at the plan indexes {@code rows}, with {@code counts} by plan
   * index.
   */
  ItemsetTable createTable(int[] rows, long[] counts, ItemsetTable.@Nullable Bounds bounds) {
    int[] rowOffsets = new int[rows.length + 1];
    int[] sources = new int[rows.length];
    long[] rowCounts = new long[rows.length];
    for (int row = 0; row < rows.length; row++) {
      rowCounts[row] = counts[rows[row]];
      sources[row] = offsets[rows[row]];
      rowOffsets[row + 1] = rowOffsets[row] + offsets[rows[row] + 1] - sources[row];
    }
    int[] rowItems = new int[rowOffsets[rows.length]];
    for (int row = 0; row < rows.length; row++) {
      System.arraycopy(
          items, sources[row], rowItems, rowOffsets[row], rowOffsets[row + 1] - rowOffsets[row]);
    }
    return new ItemsetTable(itemNames, rowOffsets, rowItems, rowCounts, bounds);
  }
}
