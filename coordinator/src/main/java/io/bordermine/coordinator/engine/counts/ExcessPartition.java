package io.bordermine.coordinator.engine.counts;

import static io.bordermine.coordinator.engine.counts.ExcessRun.getKey;
import static io.bordermine.coordinator.engine.counts.ExcessRun.getPage;
import static io.bordermine.coordinator.engine.counts.ExcessRun.getValue;
import static io.bordermine.coordinator.engine.counts.ExcessTable.ITEM_BITS;
import static io.bordermine.coordinator.engine.counts.ExcessTable.PAGE_BITS;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The excess sums of consecutive parents, as a log-structured merge tree. Changes are appended to a
 * tail. A read sorts the tail into a small run, but only if the bounds of the pages do not suffice.
 * Both are merged into the base when they have a quarter of its size. Several threads may add at
 * once, or read at once.
 */
final class ExcessPartition {
  private static final int MAX_UNMERGED_DIVISOR = 4;
  private static final int MIN_UNMERGED_COUNT = 16;

  /** A larger change can only be malformed, and would take very many entries. */
  private static final long MAX_CHANGE = 1L << 40;

  /** Limits the heap of the {@link LowOperands} of one page. */
  private static final int MAX_OPERAND_COUNT = 64;

  final int firstParent;
  final int endParent;
  private final ExcessRun base;
  private final ExcessRun recent;
  private long[] tail = {};
  private volatile int tailSize;

  /** The entries of the tail that {@link #pageBounds} includes. */
  private volatile int boundedCount;

  /** For each page, a value that none of its sums exceeds. Concurrent readers only lower it. */
  private final long[] pageBounds;

  /** For each page, the sum of all increases that {@link #pageBounds} has ever included. */
  private final long[] increaseSums;

  /** Any element that a concurrent reader stores stays true. */
  private final @Nullable LowOperands[] lowOperands;

  /**
   * Most candidates with a high sum stay unpolled because an operand has a low count. Each
   * candidate of the page has an operand in {@code indexes}, or a sum of at most {@code
   * boundOffset} plus the page's increase sum. See journal/decisions/candidate-search.md.
   */
  private record LowOperands(int[] indexes, long boundOffset) {
    boolean areAllLow(IntPredicate isLow) {
      for (int index : indexes) {
        if (!isLow.test(index)) {
          return false;
        }
      }
      return true;
    }
  }

  /** Receives the sum of one candidate, and the part of it that is in the base. */
  private interface EntryVisitor {
    void accept(long key, long sum, long baseSum);
  }

  ExcessPartition(int firstParent, int parentCount) {
    this.firstParent = firstParent;
    endParent = firstParent + parentCount;
    pageBounds = new long[parentCount >> PAGE_BITS];
    increaseSums = new long[pageBounds.length];
    lowOperands = new LowOperands[pageBounds.length];
    base = new ExcessRun(pageBounds.length);
    recent = new ExcessRun(pageBounds.length);
  }

  private ExcessPartition(ExcessPartition original) {
    firstParent = original.firstParent;
    endParent = original.endParent;
    base = original.base.copy();
    recent = original.recent.copy();
    tail = Arrays.copyOf(original.tail, original.tailSize);
    tailSize = original.tailSize;
    boundedCount = original.boundedCount;
    pageBounds = original.pageBounds.clone();
    increaseSums = original.increaseSums.clone();
    lowOperands = original.lowOperands.clone();
  }

  synchronized ExcessPartition copy() {
    return new ExcessPartition(this);
  }

  /** Returns any value from the memory that an addition writes. It may overlap with additions. */
  long prefetchTail() {
    long[] current = tail;
    return current.length == 0 ? 0 : current[Math.min(tailSize, current.length - 1)];
  }

  /** Adds the elements from {@code start} to before {@code end}, and returns the added bytes. */
  synchronized long addRange(SparseVector added, int start, int end, int sign) {
    long byteSize = getByteSize();
    int size = tailSize;
    tail = LongArrays.grow(tail, size + end - start, size);
    for (int offset = start; offset < end; offset++) {
      long key =
          createKey(Plan.getKeyParent(added.keys()[offset]), Plan.getKeyItem(added.keys()[offset]));
      long value = sign * added.values()[offset];
      for (; value != ExcessRun.limitValue(value); value -= ExcessRun.limitValue(value)) {
        Objects.checkIndex(Math.abs(value), MAX_CHANGE);
        tail = LongArrays.grow(tail, size + 1 + end - offset, size);
        tail[size++] = ExcessRun.createEntry(key, ExcessRun.limitValue(value));
      }
      tail[size++] = ExcessRun.createEntry(key, value);
    }
    tailSize = size;
    if (size + recent.size >= Math.max(MIN_UNMERGED_COUNT, base.size / MAX_UNMERGED_DIVISOR)) {
      mergeIntoBase();
    }
    return getByteSize() - byteSize;
  }

  private long createKey(int parent, int item) {
    return (long) (parent - firstParent) << ITEM_BITS | Objects.checkIndex(item, 1 << ITEM_BITS);
  }

  private void mergeIntoBase() {
    boundTail();
    if (recent.size == 0) {
      moveTail(base);
    } else {
      moveTail(recent);
      base.mergeEntries(recent.entries, recent.size);
    }
    recent.clear();
    System.arraycopy(base.pageBounds, 0, pageBounds, 0, pageBounds.length);
    tailSize = 0;
  }

  private void moveTail(ExcessRun target) {
    Arrays.sort(tail, 0, tailSize);
    target.mergeEntries(tail, tailSize);
    boundedCount = 0;
  }

  /** Raises the bound of each page by all increases in the tail. */
  private void boundTail() {
    if (boundedCount < tailSize) {
      synchronized (this) {
        int size = tailSize;
        for (int offset = boundedCount; offset < size; offset++) {
          int page = getPage(getKey(tail[offset]));
          long increase = Math.max(0, getValue(tail[offset]));
          pageBounds[page] += increase;
          increaseSums[page] += increase;
        }
        boundedCount = size;
      }
    }
  }

  /** Also lowers the bounds, because a page then rises only by the highest change of one key. */
  private void sortTail() {
    if (tailSize > 0) {
      synchronized (this) {
        if (tailSize > 0) {
          boundTail();
          moveTail(recent);
          for (int page = 0; page < pageBounds.length; page++) {
            pageBounds[page] =
                Math.min(pageBounds[page], base.pageBounds[page] + recent.pageBounds[page]);
          }
          tailSize = 0;
        }
      }
    }
  }

  long getPageBound(int parent) {
    boundTail();
    return pageBounds[(parent - firstParent) >> PAGE_BITS];
  }

  /** See {@link ExcessTable#findRowAbove}. The range must be within this partition. */
  int findRowAbove(int start, int end, long minSum, IntPredicate isLow) {
    boundTail();
    int lastPage = (end - 1 - firstParent) >> PAGE_BITS;
    for (int page = (start - firstParent) >> PAGE_BITS; page <= lastPage; page++) {
      if (pageBounds[page] > minSum && !isLimitedByOperands(page, minSum, isLow)) {
        sortTail();
        if (pageBounds[page] > minSum) {
          return Math.max(start, firstParent + (page << PAGE_BITS));
        }
      }
    }
    return end;
  }

  private boolean isLimitedByOperands(int page, long minSum, IntPredicate isLow) {
    LowOperands operands = lowOperands[page];
    return operands != null
        && operands.boundOffset() + increaseSums[page] <= minSum
        && operands.areAllLow(isLow);
  }

  long getSum(int parent, int item) {
    long key = createKey(parent, item);
    long[] found = {0};
    visitKeys(key, key + 1, (_, sum, _) -> found[0] = sum);
    return found[0];
  }

  /** See {@link ExcessTable#visitPage}. */
  void visitPage(int parent, long[] minSums, ExcessTable.SearchVisitor visitor) {
    int page = (parent - firstParent) >> PAGE_BITS;
    // Of all sums, of their parts in the base, and of the sums without a low operand.
    long[] maxima = {0, 0, 0};
    IntSet operands = new IntOpenHashSet(0);
    visitKeys(
        (long) page << ExcessRun.PAGE_SHIFT,
        (page + 1L) << ExcessRun.PAGE_SHIFT,
        (key, sum, baseSum) -> {
          maxima[0] = Math.max(maxima[0], sum);
          maxima[1] = Math.max(maxima[1], baseSum);
          int operand =
              sum >= minSums[getParent(key) % ExcessTable.PAGE_ROWS]
                  ? visitor.visitCandidate(getParent(key), getItem(key), sum)
                  : Plan.ABSENT;
          if (operand != Plan.ABSENT && operands.size() < MAX_OPERAND_COUNT) {
            operands.add(operand);
          } else {
            maxima[2] = Math.max(maxima[2], sum);
          }
        });
    pageBounds[page] = maxima[0];
    base.pageBounds[page] = maxima[1];
    if (maxima[2] < maxima[0]) {
      lowOperands[page] = new LowOperands(operands.toIntArray(), maxima[2] - increaseSums[page]);
    }
  }

  /** Visits the sums that are not 0, in the order of parents and items. */
  void visitSums(ExcessTable.PageVisitor visitor) {
    visitKeys(
        0,
        1L << ExcessRun.KEY_BITS,
        (key, sum, _) -> {
          if (sum != 0) {
            visitor.accept(getParent(key), getItem(key), sum);
          }
        });
  }

  private int getParent(long key) {
    return firstParent + (int) (key >> ITEM_BITS);
  }

  private static int getItem(long key) {
    return (int) key & ((1 << ITEM_BITS) - 1);
  }

  private void visitKeys(long startKey, long endKey, EntryVisitor visitor) {
    sortTail();
    long[] left = base.entries;
    long[] right = recent.entries;
    int leftOffset = base.findOffset(startKey);
    int rightOffset = recent.findOffset(startKey);
    while (true) {
      long key =
          Math.min(
              leftOffset < base.size ? getKey(left[leftOffset]) : endKey,
              rightOffset < recent.size ? getKey(right[rightOffset]) : endKey);
      if (key >= endKey) {
        return;
      }
      long baseSum = 0;
      for (; leftOffset < base.size && getKey(left[leftOffset]) == key; leftOffset++) {
        baseSum += getValue(left[leftOffset]);
      }
      long sum = baseSum;
      for (; rightOffset < recent.size && getKey(right[rightOffset]) == key; rightOffset++) {
        sum += getValue(right[rightOffset]);
      }
      visitor.accept(key, sum, baseSum);
    }
  }

  /** Counts a candidate more than once if it has changed lately. */
  synchronized long countEntries() {
    return (long) base.size + recent.size + tailSize;
  }

  /** The recent run counts as large as the tail, because reads change it. */
  long getByteSize() {
    return Long.BYTES * (base.entries.length + 2L * tail.length + 5L * pageBounds.length);
  }
}
