package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sum over all sites of each candidate's excess. Small sites report 100 million candidates, so
 * the table is log-structured: neither a copy nor a small change takes time in proportion to it.
 */
final class ExcessTable {
  private static final int RUN_SIZE_RATIO = 8;

  /** Immutable vectors in geometrically descending size, which add up to the table. */
  private final List<SparseVector> runs = new ArrayList<>(List.of(SparseVector.EMPTY));

  private long upperBound;

  ExcessTable copy() {
    ExcessTable copy = new ExcessTable();
    copy.runs.clear();
    copy.runs.addAll(runs);
    copy.upperBound = upperBound;
    return copy;
  }

  /** Returns a value that no sum exceeds. It is the maximum just after {@link #selectAtLeast}. */
  long getUpperBound() {
    return upperBound;
  }

  int estimateSize() {
    return runs.getFirst().size();
  }

  void add(SparseVector added) {
    runs.add(added);
    while (runs.size() > 1
        && runs.getLast().size() >= runs.get(runs.size() - 2).size() / RUN_SIZE_RATIO) {
      mergeRunsFrom(runs.size() - 2);
    }
    if (runs.size() == 1) {
      upperBound = Arrays.stream(runs.getFirst().values()).max().orElse(0);
      return;
    }
    for (int index = 0; index < added.size(); index++) {
      if (added.values()[index] > 0) {
        upperBound = Math.max(upperBound, getSum(added.keys()[index]));
      }
    }
  }

  /** Removes the sums of {@code keys}, which must ascend. */
  void removeKeys(long[] keys) {
    long[] present = Arrays.stream(keys).filter(key -> getSum(key) != 0).toArray();
    add(new SparseVector(present, Arrays.stream(present).map(key -> -getSum(key)).toArray()));
  }

  /** Returns the positive sums of at least {@code minSum}, and tightens the upper bound. */
  SparseVector selectAtLeast(long minSum) {
    mergeRunsFrom(1);
    SparseVector base = runs.getFirst();
    SparseVector changes = runs.size() > 1 ? runs.getLast() : SparseVector.EMPTY;
    LongArrayList keys = new LongArrayList();
    LongArrayList sums = new LongArrayList();
    upperBound = 0;
    for (int left = 0, right = 0; left < base.size() || right < changes.size(); ) {
      long baseKey = left < base.size() ? base.keys()[left] : Long.MAX_VALUE;
      long changedKey = right < changes.size() ? changes.keys()[right] : Long.MAX_VALUE;
      long sum =
          (baseKey <= changedKey ? base.values()[left++] : 0)
              + (changedKey <= baseKey ? changes.values()[right++] : 0);
      upperBound = Math.max(upperBound, sum);
      if (sum >= Math.max(1, minSum)) {
        keys.add(Math.min(baseKey, changedKey));
        sums.add(sum);
      }
    }
    return new SparseVector(keys.toLongArray(), sums.toLongArray());
  }

  /** Merges all runs and returns all sums. */
  SparseVector compact() {
    mergeRunsFrom(0);
    return runs.getFirst();
  }

  private void mergeRunsFrom(int firstIndex) {
    while (runs.size() > firstIndex + 1) {
      runs.add(runs.removeLast().add(runs.removeLast()));
    }
  }

  private long getSum(long key) {
    long sum = 0;
    for (SparseVector run : runs) {
      int offset = Arrays.binarySearch(run.keys(), key);
      sum += offset < 0 ? 0 : run.values()[offset];
    }
    return sum;
  }
}
