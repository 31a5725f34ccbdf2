package io.bordermine.core.plan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import org.junit.jupiter.api.Test;

class SparseVectorTest {
  @Test
  void sortsPairsByKey() {
    long[] keys = {1, Plan.createKey(2, 0), 3};
    long[] values = {30, 20, 10};
    SparseVector.sortPairs(keys, values);
    assertArrayEquals(new long[] {1, 3, Plan.createKey(2, 0)}, keys);
    assertArrayEquals(new long[] {30, 10, 20}, values);
  }

  @Test
  void sortsEqualKeysByValue() {
    long[] keys = {1, 2, 2};
    long[] values = {30, 20, 10};
    SparseVector.sortPairs(keys, values);
    assertArrayEquals(new long[] {1, 2, 2}, keys);
    assertArrayEquals(new long[] {30, 10, 20}, values);
  }
}
