package io.bordermine.counting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrimitivesTest {
  private final Random random = new Random(6);

  private interface Operation {
    void writeValues(Primitives primitives, int[] target, int offset);
  }

  @BeforeEach
  void requireVectors() {
    Assumptions.assumeTrue(VectorPrimitives.isSupported());
  }

  @Test
  void vectorCopiesMatchScalarAtEveryLength() {
    for (int trial = 0; trial < 1000; trial++) {
      int length = trial % 100;
      int start = random.nextInt(20);
      int[] ints =
          random.ints().distinct().limit(start + length + (long) Primitives.PADDING).toArray();
      short[] shorts = new short[ints.length];
      for (int index = 0; index < ints.length; index++) {
        shorts[index] = (short) ints[index];
      }
      assertSameValues(
          length, (it, target, offset) -> it.widenValues(shorts, start, target, offset, length));
      assertSameValues(
          length, (it, target, offset) -> it.copyValues(ints, start, target, offset, length));
      assertSameValues(
          length, (it, target, offset) -> it.sortValues(ints, start, target, offset, length));
    }
  }

  @Test
  void vectorIntersectionMatchesScalar() {
    long[] words = random.longs(600).toArray();
    Arrays.fill(words, 0, 64, -1);
    for (int length = 0; length < 300; length += 8) {
      int second = random.nextInt(300);
      assertEquals(
          new Primitives().countIntersection(words, 0, second, length),
          new VectorPrimitives().countIntersection(words, 0, second, length));
    }
  }

  private void assertSameValues(int length, Operation operation) {
    int offset = random.nextInt(20);
    int[] expected = new int[offset + length + Primitives.PADDING];
    int[] actual = expected.clone();
    operation.writeValues(new Primitives(), expected, offset);
    operation.writeValues(new VectorPrimitives(), actual, offset);
    assertArrayEquals(
        Arrays.copyOf(expected, offset + length), Arrays.copyOf(actual, offset + length));
  }
}
