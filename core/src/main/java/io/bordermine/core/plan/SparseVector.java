package io.bordermine.core.plan;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/** An immutable vector: non-negative {@code keys} in ascending order and their non-zero values. */
public record SparseVector(long[] keys, long[] values) {
  public static final SparseVector EMPTY = new SparseVector(new long[0], new long[0]);

  /** Returns the non-zero elements of {@code dense} from {@code fromIndex} on, keyed by index. */
  public static SparseVector fromDense(long[] dense, int fromIndex) {
    int size = 0;
    for (int index = fromIndex; index < dense.length; index++) {
      size += dense[index] != 0 ? 1 : 0;
    }
    long[] keys = new long[size];
    long[] values = new long[size];
    for (int index = fromIndex, next = 0; next < size; index++) {
      keys[next] = index;
      values[next] = dense[index];
      next += dense[index] != 0 ? 1 : 0;
    }
    return new SparseVector(keys, values);
  }

  /** Sorts both arrays by key and then by value. Keys that already ascend take only one pass. */
  public static void sortPairs(long[] keys, long[] values) {
    for (int index = 1; index < keys.length; index++) {
      if (keys[index - 1] >= keys[index]) {
        LongArrays.radixSort(keys, values);
        return;
      }
    }
  }

  public int size() {
    return keys.length;
  }

  /** Adds each value to the element of {@code dense} that its key indexes. */
  public void addTo(long[] dense) {
    for (int index = 0; index < keys.length; index++) {
      dense[Math.toIntExact(keys[index])] += values[index];
    }
  }

  /** Returns this vector without the elements at {@code removedKeys}, which must ascend. */
  public SparseVector removeKeys(long[] removedKeys) {
    long[] keptKeys = new long[size()];
    long[] keptValues = new long[size()];
    int size = 0;
    for (int index = 0, next = 0; index < keys.length; index++) {
      while (next < removedKeys.length && removedKeys[next] < keys[index]) {
        next++;
      }
      if (next == removedKeys.length || removedKeys[next] != keys[index]) {
        keptKeys[size] = keys[index];
        keptValues[size++] = values[index];
      }
    }
    return new SparseVector(Arrays.copyOf(keptKeys, size), Arrays.copyOf(keptValues, size));
  }

  /** Replaces each value by {@code mapper(key, value)}, and omits the results that are 0. */
  public SparseVector mapValues(LongBinaryOperator mapper) {
    long[] mappedKeys = new long[size()];
    long[] mappedValues = new long[size()];
    int size = 0;
    for (int index = 0; index < keys.length; index++) {
      mappedKeys[size] = keys[index];
      mappedValues[size] = mapper.applyAsLong(keys[index], values[index]);
      size += mappedValues[size] != 0 ? 1 : 0;
    }
    return new SparseVector(Arrays.copyOf(mappedKeys, size), Arrays.copyOf(mappedValues, size));
  }

  public SparseVector add(SparseVector other) {
    return size() == 0 ? other : combine(other, 1);
  }

  public SparseVector subtract(SparseVector other) {
    return combine(other, -1);
  }

  private SparseVector combine(SparseVector other, int sign) {
    if (other.size() == 0) {
      return this;
    }
    long[] sumKeys = new long[size() + other.size()];
    long[] sums = new long[sumKeys.length];
    int left = 0;
    int right = 0;
    int size = 0;
    while (left < size() || right < other.size()) {
      long leftKey = left < size() ? keys[left] : Long.MAX_VALUE;
      long rightKey = right < other.size() ? other.keys[right] : Long.MAX_VALUE;
      long sum = leftKey <= rightKey ? values[left++] : 0;
      sum += rightKey <= leftKey ? sign * other.values[right++] : 0;
      sumKeys[size] = Math.min(leftKey, rightKey);
      sums[size] = sum;
      size += sum != 0 ? 1 : 0;
    }
    return new SparseVector(Arrays.copyOf(sumKeys, size), Arrays.copyOf(sums, size));
  }
}
