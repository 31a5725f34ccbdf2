package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The sum over all sites of each candidate's excess. Tiny sites report 100 million candidates, so
 * an entry takes one {@code long}, and a copy shares its pages until they change. Several threads
 * may add at once; no other method may overlap with an addition.
 */
public final class ExcessTable {
  private static final int ROW_BITS = 4;
  private static final int ROW_MASK = (1 << ROW_BITS) - 1;

  /** The consecutive parents that share a page. */
  static final int PAGE_ROWS = 1 << ROW_BITS;

  private static final int ITEM_BITS = 24;
  private static final int ITEM_MASK = (1 << ITEM_BITS) - 1;
  private static final int KEY_BITS = ROW_BITS + ITEM_BITS;
  private static final int KEY_MASK = (1 << KEY_BITS) - 1;
  private static final int PREFETCH_COUNT = 256;

  /** The parents of one lock. Taking a lock that another core has held costs a cache miss. */
  private static final int STRIPE_BITS = 8;

  private static final long[] EMPTY_PAGE = new long[1];

  /** An entry holds its item id plus 1, so that 0 marks a free slot. */
  static final int MAX_ITEM_COUNT = ITEM_MASK;

  private final Object[] locks = Stream.generate(Object::new).limit(256).toArray();

  /** For 16 consecutive parents, an open-addressing table of signed sums above their keys. */
  private long[][] pages = {};

  /** The used slots of each page, with the sign bit set if another table may share the page. */
  private int[] usedSlots = {};

  /** For each parent, a value that none of its sums exceeds. It saturates. */
  private int[] rowBounds = {};

  /** For each stripe, a value that none of its {@link #rowBounds} exceeds. */
  private int[] stripeBounds = {};

  private final LongAdder slotCount = new LongAdder();

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** Receives one candidate of a row. */
  interface Visitor {
    void accept(int item, long sum);
  }

  /** Receives one candidate of a page. */
  interface PageVisitor {
    void accept(int parent, int item, long sum);
  }

  /** Makes room for the candidates of a plan with {@code planSize} itemsets. */
  void ensureCapacity(int planSize) {
    int pageCount = pages.length;
    rowBounds = IntArrays.ensureCapacity(rowBounds, planSize);
    stripeBounds = Arrays.copyOf(stripeBounds, (rowBounds.length >> STRIPE_BITS) + 1);
    pages = Arrays.copyOf(pages, (rowBounds.length >> ROW_BITS) + 1);
    usedSlots = Arrays.copyOf(usedSlots, pages.length);
    Arrays.fill(pages, pageCount, pages.length, EMPTY_PAGE);
    slotCount.add(pages.length - pageCount);
  }

  ExcessTable copy() {
    ExcessTable copy = new ExcessTable();
    for (int page = 0; page < pages.length; page++) {
      usedSlots[page] |= Integer.MIN_VALUE;
    }
    copy.pages = pages.clone();
    copy.usedSlots = usedSlots.clone();
    copy.rowBounds = rowBounds.clone();
    copy.stripeBounds = stripeBounds.clone();
    copy.slotCount.add(slotCount.sum());
    return copy;
  }

  void add(SparseVector added, int sign) {
    long[] keys = added.keys();
    for (int offset = 0, prefetchedEnd = 0; offset < keys.length; ) {
      if (offset >= prefetchedEnd) {
        prefetchedEnd = Math.min(keys.length, offset + PREFETCH_COUNT);
        prefetchSlots(keys, offset, prefetchedEnd);
      }
      int stripe = Plan.getKeyParent(keys[offset]) >> STRIPE_BITS;
      synchronized (locks[stripe % locks.length]) {
        do {
          addEntry(keys[offset], sign * added.values()[offset]);
        } while (++offset < prefetchedEnd
            && Plan.getKeyParent(keys[offset]) >> STRIPE_BITS == stripe);
      }
    }
  }

  /** A lock keeps the cache misses of successive entries from overlapping, so this takes none. */
  private void prefetchSlots(long[] keys, int start, int end) {
    long checksum = 0;
    for (int offset = start; offset < end; offset++) {
      int parent = Plan.getKeyParent(keys[offset]);
      long[] slots = pages[parent >> ROW_BITS];
      checksum +=
          rowBounds[parent]
              + slots[computeFirstSlot(slots, createKey(parent, Plan.getKeyItem(keys[offset])))];
    }
    prefetchChecksum = checksum;
  }

  private void addEntry(long candidateKey, long value) {
    int parent = Plan.getKeyParent(candidateKey);
    int page = parent >> ROW_BITS;
    if (usedSlots[page] < 0) {
      usedSlots[page] &= Integer.MAX_VALUE;
      pages[page] = pages[page].clone();
    }
    int key = createKey(parent, Plan.getKeyItem(candidateKey));
    int slot = findSlot(pages[page], key);
    if (pages[page][slot] == 0) {
      if (4L * (usedSlots[page] + 1) > 3L * pages[page].length) {
        rehashPage(page);
        slot = findSlot(pages[page], key);
      }
      usedSlots[page]++;
    }
    long entry = (pages[page][slot] | key) + (value << KEY_BITS);
    pages[page][slot] = entry;
    rowBounds[parent] = Math.clamp(entry >> KEY_BITS, rowBounds[parent], Integer.MAX_VALUE);
    stripeBounds[parent >> STRIPE_BITS] =
        Math.max(stripeBounds[parent >> STRIPE_BITS], rowBounds[parent]);
  }

  /** Drops the sums that have become 0, and leaves half of the slots free. */
  private void rehashPage(int page) {
    int count = 0;
    for (long entry : pages[page]) {
      count += entry >> KEY_BITS != 0 ? 1 : 0;
    }
    long[] slots = new long[2 * count + 4];
    for (long entry : pages[page]) {
      if (entry >> KEY_BITS != 0) {
        slots[findSlot(slots, (int) entry & KEY_MASK)] = entry;
      }
    }
    slotCount.add(slots.length - pages[page].length);
    pages[page] = slots;
    usedSlots[page] = count;
  }

  private static int createKey(int parent, int item) {
    return ((parent & ROW_MASK) << ITEM_BITS) | (item + 1);
  }

  private static int computeFirstSlot(long[] slots, int key) {
    return (int) ((Integer.toUnsignedLong(key * 0x9E3779B9) * slots.length) >>> Integer.SIZE);
  }

  private static int findSlot(long[] slots, int key) {
    int slot = computeFirstSlot(slots, key);
    while (slots[slot] != 0 && ((int) slots[slot] & KEY_MASK) != key) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  long getSum(int parent, int item) {
    long[] slots = pages[parent >> ROW_BITS];
    return slots[findSlot(slots, createKey(parent, item))] >> KEY_BITS;
  }

  /** Returns a value that no sum of {@code parent} exceeds. */
  long getRowBound(int parent) {
    int bound = rowBounds[parent];
    return bound == Integer.MAX_VALUE ? Long.MAX_VALUE >> KEY_BITS : bound;
  }

  /**
   * Returns the first parent in a range that may have a sum above {@code minSum}, or {@code end}.
   */
  int findRowAbove(int start, int end, long minSum) {
    int limit = Math.clamp(minSum, 0, Integer.MAX_VALUE - 1);
    for (int parent = start; parent < end; ) {
      int stripe = parent >> STRIPE_BITS;
      int stripeEnd = Math.min(end, (stripe + 1) << STRIPE_BITS);
      if (stripeBounds[stripe] > limit) {
        for (; parent < stripeEnd; parent++) {
          if (rowBounds[parent] > limit) {
            return parent;
          }
        }
        lowerStripeBound(stripe);
      }
      parent = stripeEnd;
    }
    return Math.max(start, end);
  }

  /** Whatever concurrent readers store is a bound, because they only lower the rows' bounds. */
  private void lowerStripeBound(int stripe) {
    int bound = 0;
    int end = Math.min(rowBounds.length, (stripe + 1) << STRIPE_BITS);
    for (int parent = stripe << STRIPE_BITS; parent < end; parent++) {
      bound = Math.max(bound, rowBounds[parent]);
    }
    stripeBounds[stripe] = bound;
  }

  /**
   * Visits, in no order, the sums in the page of {@code parent} that reach their row's element of
   * {@code minSums}. That has a positive value for each of the {@link #PAGE_ROWS}.
   */
  void visitPage(int parent, long[] minSums, PageVisitor visitor) {
    int firstParent = parent & ~ROW_MASK;
    long[] maxima = new long[PAGE_ROWS];
    for (long entry : pages[parent >> ROW_BITS]) {
      int row = ((int) entry >> ITEM_BITS) & ROW_MASK;
      long sum = entry >> KEY_BITS;
      maxima[row] = Math.max(maxima[row], sum);
      if (sum >= minSums[row]) {
        visitor.accept(firstParent + row, ((int) entry & ITEM_MASK) - 1, sum);
      }
    }
    // Concurrent readers store the same values.
    for (int row = 0; row < Math.min(PAGE_ROWS, rowBounds.length - firstParent); row++) {
      rowBounds[firstParent + row] = (int) Math.min(maxima[row], Integer.MAX_VALUE);
    }
  }

  public long countEntries() {
    long count = 0;
    for (int used : usedSlots) {
      count += used & Integer.MAX_VALUE;
    }
    return count;
  }

  long getByteSize() {
    return 24L * pages.length + 8 * slotCount.sum() + 4L * rowBounds.length;
  }

  /** Passes all sums to {@code sink}, as vectors of about {@code partSize} entries. */
  void exportParts(int partSize, Consumer<SparseVector> sink) {
    LongArrayList keys = new LongArrayList();
    LongArrayList sums = new LongArrayList();
    for (int page = 0; page < pages.length; page++) {
      int start = keys.size();
      for (long entry : pages[page]) {
        if (entry >> KEY_BITS != 0) {
          keys.add(
              Plan.createKey(
                  (page << ROW_BITS) | (((int) entry >> ITEM_BITS) & ROW_MASK),
                  ((int) entry & ITEM_MASK) - 1));
          sums.add(entry >> KEY_BITS);
        }
      }
      LongArrays.quickSort(keys.elements(), sums.elements(), start, keys.size());
      if (keys.size() >= partSize || (page == pages.length - 1 && !keys.isEmpty())) {
        sink.accept(new SparseVector(keys.toLongArray(), sums.toLongArray()));
        keys.clear();
        sums.clear();
      }
    }
  }
}
