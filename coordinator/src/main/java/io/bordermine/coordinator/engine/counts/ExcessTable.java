package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The sum over all sites of each candidate's excess. Tiny sites report 100 million candidates, so
 * an entry takes one {@code long}, and a copy shares them until they change. Several threads may
 * add at once, or read at once. See journal/decisions/excess-table.md.
 */
public final class ExcessTable {
  static final int PAGE_BITS = 4;

  /** The consecutive parents that share a bound. */
  static final int PAGE_ROWS = 1 << PAGE_BITS;

  static final int ITEM_BITS = 24;
  static final int MAX_ITEM_COUNT = (1 << ITEM_BITS) - 1;

  /**
   * Each doubling of the plan index has 2 to this power of partitions, until they have their
   * largest size. The first parents have the most candidates, and a partition has one lock.
   */
  private static final int OCTAVE_BITS = 5;

  private static final int MAX_PARTITION_BITS = ExcessRun.KEY_BITS - ITEM_BITS;

  private final LongAdder byteSize = new LongAdder();
  private ExcessPartition[] partitions = {};

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  /** Receives one candidate of a row. */
  interface Visitor {
    void accept(int item, long sum);
  }

  /** Receives one candidate of any row. */
  interface PageVisitor {
    void accept(int parent, int item, long sum);
  }

  /** Receives one candidate in a search. */
  interface SearchVisitor {
    /**
     * Returns the plan index of an operand whose count is too low for the search, whatever the
     * candidate's sum is, or {@link Plan#ABSENT}.
     */
    int visitCandidate(int parent, int item, long sum);
  }

  private static int getPartitionBits(int parent) {
    int bitLength = Integer.SIZE - Integer.numberOfLeadingZeros(parent);
    return Math.max(PAGE_BITS, Math.min(MAX_PARTITION_BITS, bitLength - 1 - OCTAVE_BITS));
  }

  private static int getPartitionIndex(int parent) {
    int bits = getPartitionBits(parent);
    return (parent >> bits) + ((bits - PAGE_BITS) << OCTAVE_BITS);
  }

  private ExcessPartition getPartition(int parent) {
    return partitions[getPartitionIndex(parent)];
  }

  /** Makes room for the candidates of a plan with {@code planSize} itemsets. */
  void ensureCapacity(int planSize) {
    int index = partitions.length;
    partitions = Arrays.copyOf(partitions, Math.max(index, getPartitionIndex(planSize - 1) + 1));
    for (; index < partitions.length; index++) {
      int firstParent = index == 0 ? 0 : partitions[index - 1].endParent;
      partitions[index] = new ExcessPartition(firstParent, 1 << getPartitionBits(firstParent));
      byteSize.add(partitions[index].getByteSize());
    }
  }

  ExcessTable copy() {
    ExcessTable copy = new ExcessTable();
    copy.partitions =
        Arrays.stream(partitions).map(ExcessPartition::copy).toArray(ExcessPartition[]::new);
    copy.byteSize.add(Arrays.stream(copy.partitions).mapToLong(ExcessPartition::getByteSize).sum());
    return copy;
  }

  void add(SparseVector added, int sign) {
    long[] keys = added.keys();
    prefetchTails(keys);
    long addedBytes = 0;
    for (int start = 0, end = 0; start < keys.length; start = end) {
      ExcessPartition partition = getPartition(Plan.getKeyParent(keys[start]));
      while (end < keys.length && Plan.getKeyParent(keys[end]) < partition.endParent) {
        end++;
      }
      addedBytes += partition.addRange(added, start, end, sign);
    }
    byteSize.add(addedBytes);
  }

  /**
   * A lock keeps the cache misses of successive partitions from overlapping, so this takes none.
   */
  private void prefetchTails(long[] keys) {
    long checksum = 0;
    for (int offset = 0; offset < keys.length; offset += 2) {
      checksum += getPartition(Plan.getKeyParent(keys[offset])).prefetchTail();
    }
    prefetchChecksum = checksum;
  }

  long getSum(int parent, int item) {
    return getPartition(parent).getSum(parent, item);
  }

  /** Returns a value that no sum in the page of {@code parent} exceeds. */
  long getPageBound(int parent) {
    return getPartition(parent).getPageBound(parent);
  }

  /**
   * Returns the first parent in a range whose page may have a positive sum above {@code minSum}, or
   * {@code end}. It may ignore a candidate for which a {@link SearchVisitor} has returned an
   * operand that still {@code isLow}.
   */
  int findRowAbove(int start, int end, long minSum, IntPredicate isLow) {
    for (int parent = start; parent < end; ) {
      ExcessPartition partition = getPartition(parent);
      int rangeEnd = Math.min(end, partition.endParent);
      parent = partition.findRowAbove(parent, rangeEnd, Math.max(0, minSum), isLow);
      if (parent < rangeEnd) {
        return parent;
      }
    }
    return Math.max(start, end);
  }

  /**
   * Visits the sums in the page of {@code parent} that reach their row's element of {@code
   * minSums}. That has a positive value for each of the {@link #PAGE_ROWS}.
   */
  void visitPage(int parent, long[] minSums, SearchVisitor visitor) {
    getPartition(parent).visitPage(parent, minSums, visitor);
  }

  /** Returns the number of candidates, or up to about a quarter more. */
  public long countEntries() {
    return Arrays.stream(partitions).mapToLong(ExcessPartition::countEntries).sum();
  }

  long getByteSize() {
    return byteSize.sum();
  }

  /** Passes all sums to {@code sink}, as vectors of at most {@code partSize} entries. */
  void exportParts(int partSize, Consumer<SparseVector> sink) {
    LongArrayList keys = new LongArrayList();
    LongArrayList sums = new LongArrayList();
    Runnable flush =
        () -> {
          sink.accept(new SparseVector(keys.toLongArray(), sums.toLongArray()));
          keys.clear();
          sums.clear();
        };
    for (ExcessPartition partition : partitions) {
      partition.visitSums((parent, item, sum) -> {
        keys.add(Plan.createKey(parent, item));
        sums.add(sum);
        if (keys.size() == partSize) {
          flush.run();
        }
      });
    }
    if (!keys.isEmpty()) {
      flush.run();
    }
  }
}
