package io.bordermine.counting;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Moves whole vectors, so that most short ranges take no branch that depends on their length. */
final class VectorPrimitives extends Primitives {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> HALF_SHORTS =
      INTS.vectorShape() == VectorShape.S_512_BIT
          ? ShortVector.SPECIES_256
          : ShortVector.SPECIES_128;

  private static final int[] LANE_INDEXES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

  static boolean isSupported() {
    return INTS.vectorShape() == VectorShape.S_512_BIT
        || INTS.vectorShape() == VectorShape.S_256_BIT;
  }

  @Override
  long matchRange(short[] values, int offset, int first, int span) {
    long matches = 0;
    for (int index = 0; index < Long.SIZE; index += SHORTS.length()) {
      // Adding MIN_VALUE to both sides turns the unsigned comparison into a signed one.
      ShortVector distances =
          ShortVector.fromArray(SHORTS, values, offset + index)
              .add((short) (Short.MIN_VALUE - first));
      matches |=
          distances.compare(VectorOperators.LE, (short) (Short.MIN_VALUE + span)).toLong() << index;
    }
    return matches;
  }

  @Override
  int findSeparators(int[] entries, int size, int[] indexes) {
    IntVector lanes = IntVector.fromArray(INTS, LANE_INDEXES, 0);
    int count = 0;
    for (int index = 0; index < size; index += INTS.length()) {
      IntVector positions = lanes.add(index);
      VectorMask<Integer> separators =
          IntVector.fromArray(INTS, entries, index).eq(0).and(positions.lt(size));
      positions.compress(separators).intoArray(indexes, count);
      count += separators.trueCount();
    }
    indexes[count] = size;
    return count;
  }

  @Override
  void copyShorts(short[] source, int start, short[] target, int offset, int length) {
    for (int index = 0; index < SHORT_COPY_LENGTH; index += SHORTS.length()) {
      ShortVector.fromArray(SHORTS, source, start + index).intoArray(target, offset + index);
    }
    if (length > SHORT_COPY_LENGTH) {
      super.copyShorts(source, start, target, offset, length);
    }
  }

  @Override
  void widenValues(short[] source, int start, int[] target, int offset, int length) {
    int index = 0;
    do {
      ShortVector values = ShortVector.fromArray(HALF_SHORTS, source, start + index);
      ((IntVector) values.convertShape(VectorOperators.S2I, INTS, 0))
          .and(0xFFFF)
          .intoArray(target, offset + index);
      index += INTS.length();
    } while (index < length);
  }

  @Override
  void copyValues(int[] source, int start, int[] target, int offset, int length) {
    IntVector.fromArray(INTS, source, start).intoArray(target, offset);
    if (length > INTS.length()) {
      super.copyValues(source, start, target, offset, length);
    }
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
  void intersectBitmaps(
      long[] words, int first, int second, long[] target, int offset, int length) {
    for (int index = 0; index < length; index += LONGS.length()) {
      LongVector.fromArray(LONGS, words, first + index)
          .and(LongVector.fromArray(LONGS, words, second + index))
          .intoArray(target, offset + index);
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
