package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.WeakCache;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The counts of all itemsets of a plan at one cut. Answers that hold the same instance share their
 * sorted, stored and encoded rows, whatever their thresholds. Immutable and thread-safe.
 */
public final class CountSnapshot {
  private static final WeakCache<Plan, ItemOrder> ITEM_ORDERS =
      new WeakCache<>(CountSnapshot::sortItems);

  /** This many sampled itemsets lie above a rank, which makes its error about a fifth. */
  private static final int RANK_SAMPLE_COUNT = 32;

  private final Plan plan;
  private final long[] estimates;
  private final long[] lowerBounds;
  private final long[] upperBounds;
  private final boolean hasBounds;
  private final int firstBoundedIndex;

  /** The plan's item names in result order, and the index there of each item id of the plan. */
  private record ItemOrder(String[] names, int[] ranks) {}

  /**
   * Takes arrays by plan index, which must not be modified afterwards and may be one instance. An
   * itemset with a negative estimate is never listed.
   */
  public CountSnapshot(Plan plan, long[] estimates, long[] lowerBounds, long[] upperBounds) {
    this(plan, estimates, lowerBounds, upperBounds, 0);
  }

  /**
   * Takes bounds that start at the plan index {@code firstBoundedIndex}. Below it, both bounds of
   * each itemset equal its estimate.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would take a pass over the plan.
  public CountSnapshot(
      Plan plan, long[] estimates, long[] lowerBounds, long[] upperBounds, int firstBoundedIndex) {
    this.plan = plan;
    this.estimates = estimates;
    this.lowerBounds = lowerBounds;
    this.upperBounds = upperBounds;
    hasBounds =
        firstBoundedIndex < plan.size() && (lowerBounds != estimates || upperBounds != estimates);
    this.firstBoundedIndex = hasBounds ? firstBoundedIndex : plan.size();
  }

  /** Creates a snapshot in which every interval has width 0. */
  public CountSnapshot(Plan plan, long[] counts) {
    this(plan, counts, counts, counts);
  }

  public Plan getPlan() {
    return plan;
  }

  /** Returns the plan index at which the columns of bounds start, or the plan size. */
  public int getFirstBoundedIndex() {
    return firstBoundedIndex;
  }

  /** Returns the estimates, followed by the lower and the upper bounds if those differ. */
  public List<long[]> getColumns() {
    return hasBounds ? List.of(estimates, lowerBounds, upperBounds) : List.of(estimates);
  }

  /**
   * Returns, from a sample, an estimate that somewhat more than {@code rowCount} itemsets reach.
   */
  public long findEstimateOfRank(int rowCount) {
    int stride = 1 + rowCount / RANK_SAMPLE_COUNT;
    long[] sample = new long[(plan.size() - 1) / stride];
    Arrays.setAll(sample, index -> estimates[1 + index * stride]);
    int rank = rowCount / stride * 2;
    return rank >= sample.length ? 0 : selectDescending(sample, rank);
  }

  private static long selectDescending(long[] values, int rank) {
    var highest = new LongHeapPriorityQueue(rank + 1);
    for (long value : values) {
      if (highest.size() <= rank) {
        highest.enqueue(value);
      } else if (value > highest.firstLong()) {
        highest.dequeueLong();
        highest.enqueue(value);
      }
    }
    return highest.firstLong();
  }

  public long getEstimate(int planIndex) {
    return estimates[planIndex];
  }

  public long getLowerBound(int planIndex) {
    return planIndex < firstBoundedIndex
        ? estimates[planIndex]
        : lowerBounds[planIndex - firstBoundedIndex];
  }

  public long getUpperBound(int planIndex) {
    return planIndex < firstBoundedIndex
        ? estimates[planIndex]
        : upperBounds[planIndex - firstBoundedIndex];
  }

  /** Returns the highest estimate below {@code limit} before the first bounded index, or -1. */
  public long findHighestExactCountBelow(long limit) {
    long highest = -1;
    for (int index = 1; index < firstBoundedIndex; index++) {
      highest = Math.max(highest, estimates[index] | ((limit - 1 - estimates[index]) >> 63));
    }
    return highest;
  }

  /** Returns the number of itemsets with an estimate in the inclusive range. */
  public int countItemsets(long minEstimate, long maxEstimate) {
    // With one type throughout, the compiler vectorizes this loop.
    long count = 0;
    for (int index = 1, size = plan.size(); index < size; index++) {
      count += isInRange(estimates[index], minEstimate, maxEstimate);
    }
    return (int) count;
  }

  /** Returns 1 or 0, because a branch would be unpredictable. */
  private static long isInRange(long value, long minimum, long maximum) {
    return ~((value - minimum) | (maximum - value)) >>> (Long.SIZE - 1);
  }

  /** Returns a bitmap of the plan indexes with an estimate of at least {@code minEstimate}. */
  long[] selectBits(long minEstimate) {
    long[] words = new long[Math.ceilDiv(plan.size(), Long.SIZE)];
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      int start = wordIndex * Long.SIZE;
      long word = 0;
      for (int index = Math.min(plan.size(), start + Long.SIZE) - 1; index >= start; index--) {
        word = word << 1 | (minEstimate - 1 - estimates[index]) >>> (Long.SIZE - 1);
      }
      words[wordIndex] = word;
    }
    return words;
  }

  /** Returns the plan indexes with an estimate in the inclusive range, in result order. */
  public int[] selectIndexes(long minEstimate, long maxEstimate) {
    int[] indexes = new int[countItemsets(minEstimate, maxEstimate)];
    for (int index = 1, count = 0; count < indexes.length; index++) {
      indexes[count] = index;
      count += (int) isInRange(estimates[index], minEstimate, maxEstimate);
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
    return ITEM_ORDERS.getValue(plan).names();
  }

  /**
   * Returns a table with one row for each of the plan {@code indexes}. It has no bounds if they are
   * the estimates' array.
   */
  public ItemsetTable createTable(int[] indexes, boolean withBounds) {
    ItemOrder order = ITEM_ORDERS.getValue(plan);
    int[] ranks = order.ranks();
    // Ascending all paths level by level makes the loads independent, so their cache misses
    // overlap.
    List<int[]> levels = new ArrayList<>();
    int[] offsets = new int[indexes.length + 1];
    int[] nodes = indexes.clone();
    int[] openRows = IntStream.range(0, indexes.length).toArray();
    for (int openCount = indexes.length; openCount > 0; ) {
      levels.add(ascendLevel(nodes, openCount, ranks));
      openCount = removeEndedPaths(nodes, openRows, openCount, levels.size(), offsets);
    }
    for (int row = 0; row < indexes.length; row++) {
      offsets[row + 1] += offsets[row];
    }
    long[] counts = gatherEstimates(indexes);
    return new ItemsetTable(
        order.names(),
        offsets,
        mergeLevels(levels, offsets),
        counts,
        withBounds ? gatherBounds(indexes, counts) : null);
  }

  /** Replaces each node by its parent, and returns the ranks of the nodes' items. */
  private int[] ascendLevel(int[] nodes, int count, int[] ranks) {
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

  /** Takes the estimates of {@code indexes}, and returns null if those are all bounds too. */
  ItemsetTable.@Nullable Bounds gatherBounds(int[] indexes, long[] counts) {
    return hasBounds
        ? new ItemsetTable.Bounds(
            gatherBounds(lowerBounds, indexes, counts), gatherBounds(upperBounds, indexes, counts))
        : null;
  }

  /** Few rows have a width, and each read of another column is a cache miss. */
  private long[] gatherBounds(long[] bounds, int[] indexes, long[] counts) {
    long[] gathered = counts.clone();
    for (int row = 0; row < indexes.length; row++) {
      if (indexes[row] >= firstBoundedIndex) {
        gathered[row] = bounds[indexes[row] - firstBoundedIndex];
      }
    }
    return gathered;
  }

  long[] gatherEstimates(int[] indexes) {
    long[] gathered = new long[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      gathered[row] = estimates[indexes[row]];
    }
    return gathered;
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
