package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The counts of all itemsets of a plan at one cut. Answers that hold the same instance share their
 * sorted, stored and encoded rows, whatever their thresholds. Immutable and thread-safe.
 */
public final class CountSnapshot {
  private final Plan plan;
  private final long[] estimates;
  private final long[] lowerBounds;
  private final long[] upperBounds;
  private @Nullable ItemOrder itemOrder;

  /** The plan's item names in result order, and the index there of each item id of the plan. */
  private record ItemOrder(String[] names, int[] ranks) {}

  /**
   * Takes arrays by plan index, which must not be modified afterwards and may be one instance. An
   * itemset with a negative estimate is never listed.
   */
  public CountSnapshot(Plan plan, long[] estimates, long[] lowerBounds, long[] upperBounds) {
    this.plan = plan;
    this.estimates = estimates;
    this.lowerBounds = lowerBounds;
    this.upperBounds = upperBounds;
  }

  /** Creates a snapshot in which every interval has width 0. */
  public CountSnapshot(Plan plan, long[] counts) {
    this(plan, counts, counts, counts);
  }

  /** Returns the number of itemsets with an estimate in the inclusive range. */
  public int countItemsets(long minEstimate, long maxEstimate) {
    int count = 0;
    for (int index = 1; index < plan.size(); index++) {
      count += isInRange(estimates[index], minEstimate, maxEstimate);
    }
    return count;
  }

  /** Returns 1 or 0, because a branch would be unpredictable. */
  private static int isInRange(long value, long minimum, long maximum) {
    return (int) (~((value - minimum) | (maximum - value)) >>> (Long.SIZE - 1));
  }

  /** Returns the plan indexes with an estimate in the inclusive range, in result order. */
  public int[] selectIndexes(long minEstimate, long maxEstimate) {
    int[] indexes = new int[countItemsets(minEstimate, maxEstimate)];
    for (int index = 1, count = 0; count < indexes.length; index++) {
      indexes[count] = index;
      count += isInRange(estimates[index], minEstimate, maxEstimate);
    }
    RadixSort.sortByDescendingKey(indexes, estimates);
    return indexes;
  }

  /** Returns a copy of {@code indexes} in result order: by descending estimate. */
  public int[] sortIndexes(int[] indexes) {
    int[] sorted = indexes.clone();
    RadixSort.sortByDescendingKey(sorted, estimates);
    return sorted;
  }

  /** Returns the {@link ItemsetTable#itemNames} of every table of this snapshot. */
  public String[] getItemNames() {
    return getItemOrder().names();
  }

  /** Returns a table with one row for each of the plan {@code indexes}. */
  public ItemsetTable createTable(int[] indexes, boolean withBounds) {
    ItemOrder order = getItemOrder();
    int[] ranks = order.ranks();
    // The loads of this loop are independent, so their cache misses overlap.
    int[] parents = new int[indexes.length];
    int[] lastItems = new int[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      parents[row] = plan.getParent(indexes[row]);
      lastItems[row] = plan.getItem(indexes[row]);
    }
    int[] offsets = new int[indexes.length + 1];
    int[] items = new int[4 * indexes.length];
    int end = 0;
    for (int row = 0; row < indexes.length; row++) {
      int start = end;
      items = IntArrays.grow(items, end + 1);
      items[end++] = ranks[lastItems[row]];
      for (int index = parents[row]; index != Plan.ROOT; index = plan.getParent(index)) {
        items = IntArrays.grow(items, end + 1);
        int largest = ranks[plan.getItem(index)];
        for (int position = start; position < end; position++) {
          int item = items[position];
          items[position] = Math.min(largest, item);
          largest = Math.max(largest, item);
        }
        items[end++] = largest;
      }
      offsets[row + 1] = end;
    }
    return new ItemsetTable(
        order.names(),
        offsets,
        Arrays.copyOf(items, end),
        gatherValues(estimates, indexes),
        withBounds
            ? new ItemsetTable.Bounds(
                gatherValues(lowerBounds, indexes), gatherValues(upperBounds, indexes))
            : null);
  }

  private static long[] gatherValues(long[] values, int[] indexes) {
    long[] gathered = new long[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      gathered[row] = values[indexes[row]];
    }
    return gathered;
  }

  private synchronized ItemOrder getItemOrder() {
    if (itemOrder == null) {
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
      itemOrder = new ItemOrder(names, ranks);
    }
    return itemOrder;
  }
}
