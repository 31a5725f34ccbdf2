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
      short[] shorts = narrowValues(ints);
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
      long[] expected = new long[301];
      long[] actual = new long[301];
      new Primitives().intersectBitmaps(words, 0, second, expected, 1, length);
      new VectorPrimitives().intersectBitmaps(words, 0, second, actual, 1, length);
      assertArrayEquals(expected, actual);
      assertEquals(
          new Primitives().countIntersection(words, 0, second, length),
          new VectorPrimitives().countIntersection(words, 0, second, length));
    }
  }

  @Test
  void vectorSearchesMatchScalar() {
    Primitives scalar = new Primitives();
    Primitives vector = new VectorPrimitives();
    for (int trial = 0; trial < 1000; trial++) {
      int size = trial % 100;
      int[] values = random.ints(200, 0, 2 << random.nextInt(16)).toArray();
      short[] shorts = narrowValues(values);
      assertEquals(
          scalar.matchRange(shorts, size, values[0], values[1]),
          vector.matchRange(shorts, size, values[0], values[1]));
      assertArrayEquals(listSeparators(scalar, values, size), listSeparators(vector, values, size));
      assertArrayEquals(copyShorts(scalar, shorts, size), copyShorts(vector, shorts, size));
    }
  }

  private static int[] listSeparators(Primitives primitives, int[] values, int size) {
    int[] indexes = new int[values.length];
    return Arrays.copyOf(indexes, primitives.findSeparators(values, size, indexes) + 1);
  }

  private static short[] copyShorts(Primitives primitives, short[] values, int length) {
    short[] target = new short[values.length];
    primitives.copyShorts(values, 3, target, 5, length);
    return Arrays.copyOf(target, 5 + length);
  }

  private static short[] narrowValues(int[] values) {
    short[] shorts = new short[values.length];
    for (int index = 0; index < values.length; index++) {
      shorts[index] = (short) values[index];
    }
    return shorts;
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
