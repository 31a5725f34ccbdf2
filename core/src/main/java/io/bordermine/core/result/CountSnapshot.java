package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The counts of all itemsets of a plan at one cut. Answers that hold the same instance share their
 * sorted, stored and encoded rows, whatever their thresholds. Immutable and thread-safe.
 */
public final class CountSnapshot {
  /** This many sampled itemsets lie above a rank, which makes its error about a fifth. */
  private static final int RANK_SAMPLE_COUNT = 32;

  private static final VarHandle FLAG_WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Moves the lowest bit of each of a word's bytes into the highest byte. */
  private static final long FLAG_MULTIPLIER = 0x0102040810204080L;

  private static final int FLAG_COUNT = 2048;
  private static final int MIN_RECENT_COUNT = 8192;

  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long id = LAST_ID.incrementAndGet();
  private final Plan plan;
  private final long[] estimates;
  private final long[] lowerBounds;
  private final long[] upperBounds;
  private final boolean hasBounds;
  private final int firstBoundedIndex;
  private final Map<Long, Integer> countsByMinEstimate = new ConcurrentHashMap<>();

  /** Counting, packing and encoding a result then take one pass over the estimates together. */
  private volatile @Nullable RecentSelection recentSelection;

  /**
   * For every {@link #FLAG_COUNT} estimates, an unsigned value that none exceeds. A selection
   * lowers them. High counts have low plan indexes, so a first page then reads few blocks.
   */
  private volatile long[] blockBounds;

  private record RecentSelection(long minEstimate, PlanSelection selection) {}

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
    long[] bounds = new long[Math.ceilDiv(plan.size(), FLAG_COUNT)];
    Arrays.fill(bounds, -1);
    blockBounds = bounds;
  }

  /** Creates a snapshot in which every interval has width 0. */
  public CountSnapshot(Plan plan, long[] counts) {
    this(plan, counts, counts, counts);
  }

  /** Identifies this instance in a cache that must not keep it reachable. */
  public long getId() {
    return id;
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

  /** Returns the heap of the columns. */
  public long getByteCount() {
    return getColumns().stream().mapToLong(column -> (long) Long.BYTES * column.length).sum();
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
    // A large plan nearly always has the count just below the limit.
    for (int start = 1; start < firstBoundedIndex && highest < limit - 1; start += FLAG_COUNT) {
      for (int index = start, end = Math.min(firstBoundedIndex, start + FLAG_COUNT);
          index < end;
          index++) {
        highest = Math.max(highest, estimates[index] | ((limit - 1 - estimates[index]) >> 63));
      }
    }
    return highest;
  }

  /** Returns the number of itemsets with at least {@code minEstimate}, and remembers it. */
  public int countItemsets(long minEstimate) {
    return countsByMinEstimate.computeIfAbsent(
        minEstimate, _ -> selectItemsets(minEstimate, Long.MAX_VALUE).getCount());
  }

  /** Returns the plan indexes with an estimate in the inclusive range, in result order. */
  public int[] selectIndexes(long minEstimate, long maxEstimate) {
    int[] indexes = selectItemsets(minEstimate, maxEstimate).listIndexes();
    RadixSort.sortByDescendingKey(indexes, estimates);
    return indexes;
  }

  /** Returns the itemsets with an estimate in the inclusive range, which has no negative value. */
  public PlanSelection selectItemsets(long minEstimate, long maxEstimate) {
    boolean unbounded = maxEstimate >= Long.MAX_VALUE - 1;
    RecentSelection recent = recentSelection;
    if (unbounded && recent != null && recent.minEstimate() == minEstimate) {
      return recent.selection();
    }
    long[] words = new long[Math.ceilDiv(plan.size(), Long.SIZE)];
    byte[] flags = new byte[FLAG_COUNT];
    long[] bounds = blockBounds.clone();
    for (int block = 0; block < bounds.length; block++) {
      int start = block * FLAG_COUNT;
      int end = Math.min(plan.size(), start + FLAG_COUNT);
      if (Long.compareUnsigned(bounds[block], minEstimate) >= 0) {
        bounds[block] = selectBits(start, end, minEstimate, maxEstimate, flags, words);
      }
    }
    blockBounds = bounds;
    words[0] &= ~(1L << Plan.ROOT);
    var selection = new PlanSelection(words);
    // A first page must not displace the whole result.
    if (unbounded && selection.getCount() >= MIN_RECENT_COUNT) {
      recentSelection = new RecentSelection(minEstimate, selection);
    }
    return selection;
  }

  /**
   * Takes a byte for each estimate first. A loop that shifts bits into a word is 4 times slower.
   * Returns the bitwise OR of the estimates, which is far cheaper than their maximum.
   */
  private long selectBits(
      int start, int end, long minEstimate, long maxEstimate, byte[] flags, long[] words) {
    long bits = 0;
    for (int index = start; index < end; index++) {
      bits |= estimates[index];
      flags[index - start] = (byte) isOutside(estimates[index], minEstimate, maxEstimate);
    }
    Arrays.fill(flags, end - start, flags.length, (byte) 1);
    for (int offset = 0; offset < end - start; offset += Long.SIZE) {
      long outside = 0;
      for (int bit = 0; bit < Long.SIZE; bit += Byte.SIZE) {
        outside |= (((long) FLAG_WORDS.get(flags, offset + bit) * FLAG_MULTIPLIER) >>> 56) << bit;
      }
      words[(start + offset) / Long.SIZE] = ~outside;
    }
    return bits;
  }

  /** Returns 1 or 0, because a branch would be unpredictable. */
  private static long isOutside(long value, long minimum, long maximum) {
    return ((value - minimum) | (maximum - value)) >>> (Long.SIZE - 1);
  }

  /** Returns a copy of {@code indexes} in result order: by descending estimate, then by index. */
  public int[] sortIndexes(int[] indexes) {
    int[] sorted = indexes.clone();
    Arrays.sort(sorted);
    RadixSort.sortByDescendingKey(sorted, estimates);
    return sorted;
  }

  /** Returns the {@link ItemsetTable#itemNames} of every table of this snapshot. */
  public String[] getItemNames() {
    return PlanTables.getItemNames(plan);
  }

  /**
   * Returns a table with one row for each of the plan {@code indexes}. It has no bounds if they are
   * the estimates' array.
   */
  public ItemsetTable createTable(int[] indexes, boolean withBounds) {
    long[] counts = gatherEstimates(indexes);
    return PlanTables.createTable(
        plan, indexes, counts, withBounds ? gatherBounds(indexes, counts) : null);
  }

  /** Takes the estimates of {@code indexes}, and returns null if those are all bounds too. */
  public ItemsetTable.@Nullable Bounds gatherBounds(int[] indexes, long[] counts) {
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

  public long[] gatherEstimates(int[] indexes) {
    long[] gathered = new long[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      gathered[row] = estimates[indexes[row]];
    }
    return gathered;
  }
}
