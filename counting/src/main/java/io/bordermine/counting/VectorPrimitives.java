package io.bordermine.counting;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Moves whole vectors, so that most short ranges take no branch that depends on their length. */
final class VectorPrimitives extends Primitives {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> SHORTS =
      INTS.vectorShape() == VectorShape.S_512_BIT
          ? ShortVector.SPECIES_256
          : ShortVector.SPECIES_128;

  static boolean isSupported() {
    return INTS.vectorShape() == VectorShape.S_512_BIT
        || INTS.vectorShape() == VectorShape.S_256_BIT;
  }

  @Override
  void widenValues(short[] source, int start, int[] target, int offset, int length) {
    int index = 0;
    do {
      ShortVector values = ShortVector.fromArray(SHORTS, source, start + index);
      ((IntVector) values.convertShape(VectorOperators.S2I, INTS, 0))
          .and(0xFFFF)
          .intoArray(target, offset + index);
      index += INTS.length();
    } while (index < length);
  }

  @Override
  void copyValues(int[] source, int start, int[] target, int offset, int length) {
    int index = 0;
    do {
      IntVector.fromArray(INTS, source, start + index).intoArray(target, offset + index);
      index += INTS.length();
    } while (index < length);
  }

  /** The position of each value is the number of smaller ones. */
  @Override
  void sortValues(int[] source, int start, int[] target, int offset, int length) {
    if (length > 2 * INTS.length()) {
      super.sortValues(source, start, target, offset, length);
      return;
    }
    IntVector low = IntVector.fromArray(INTS, source, start);
    IntVector high = IntVector.fromArray(INTS, source, start + INTS.length());
    long validLanes = (1L << length) - 1;
    for (int index = start; index < start + length; index++) {
      int value = source[index];
      long smaller = low.lt(value).toLong() | high.lt(value).toLong() << INTS.length();
      target[offset + Long.bitCount(smaller & validLanes)] = value;
    }
  }

  @Override
  int countIntersection(long[] words, int first, int second, int length) {
    LongVector sums = LongVector.zero(LONGS);
    for (int index = 0; index < length; index += LONGS.length()) {
      sums =
          LongVector.fromArray(LONGS, words, first + index)
              .and(LongVector.fromArray(LONGS, words, second + index))
              .lanewise(VectorOperators.BIT_COUNT)
              .add(sums);
    }
    return (int) sums.reduceLanes(VectorOperators.ADD);
  }
}
