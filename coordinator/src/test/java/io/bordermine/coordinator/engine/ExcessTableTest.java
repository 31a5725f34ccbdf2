package io.bordermine.coordinator.engine;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExcessTableTest {
  private static final int KEY_COUNT = 3000;

  @Test
  void tableAndItsCopiesMatchADenseArray() {
    SplittableRandom random = new SplittableRandom(1);
    ExcessTable table = new ExcessTable();
    long[] expected = new long[KEY_COUNT];
    for (int round = 0; round < 100; round++) {
      ExcessTable copy = table.copy();
      SparseVector expectedCopy = SparseVector.fromDense(expected, 0);
      for (int step = 0; step < 30; step++) {
        long[] changes = new long[KEY_COUNT];
        for (int key : random.ints(5, 0, KEY_COUNT).toArray()) {
          changes[key] = random.nextLong(-expected[key], 20 + 10L * round);
        }
        table.add(SparseVector.fromDense(changes, 0));
        Arrays.setAll(expected, key -> expected[key] + changes[key]);
        int removedKey = random.nextInt(KEY_COUNT);
        table.removeKeys(new long[] {removedKey});
        expected[removedKey] = 0;
        assertTrue(table.getUpperBound() >= findMax(expected));
      }
      long minSum = random.nextLong(-5, 100);
      long[] selected = Arrays.stream(expected).map(sum -> sum < minSum ? 0 : sum).toArray();
      assertVectorEquals(SparseVector.fromDense(selected, 0), table.selectAtLeast(minSum));
      assertEquals(findMax(expected), table.getUpperBound());
      assertVectorEquals(expectedCopy, copy.compact());
    }
  }

  private static void assertVectorEquals(SparseVector expected, SparseVector actual) {
    assertArrayEquals(expected.keys(), actual.keys());
    assertArrayEquals(expected.values(), actual.values());
  }

  private static long findMax(long[] values) {
    return Arrays.stream(values).max().orElseThrow();
  }
}
