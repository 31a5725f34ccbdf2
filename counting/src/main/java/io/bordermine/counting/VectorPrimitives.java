package io.bordermine.counting;

import static io.bordermine.counting.BitmapWriter.TILE_WORD_COUNT;
import static io.bordermine.counting.MatchConditions.FILTER_LENGTH;
import static io.bordermine.counting.ProjectionStore.RANK_BIAS;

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

  /** The only species of shorts. With a second one, C2 may allocate each stored vector. */
  private static final VectorSpecies<Short> SHORTS =
      INTS.vectorShape() == VectorShape.S_512_BIT
          ? ShortVector.SPECIES_256
          : ShortVector.SPECIES_128;

  /** Has an instruction for {@link Long#compress}, but no vector population count. */
  private static final boolean AVX2 =
      INTS.vectorShape() == VectorShape.S_256_BIT && "amd64".equals(System.getProperty("os.arch"));

  private static final int[] LANE_INDEXES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

  /** Has the bits of each lane and all lower lanes. */
  private static final int[] PREFIX_MASKS = {
    0x1, 0x3, 0x7, 0xF, 0x1F, 0x3F, 0x7F, 0xFF, 0x1FF, 0x3FF, 0x7FF, 0xFFF, 0x1FFF, 0x3FFF, 0x7FFF,
    0xFFFF
  };

  /** Most baskets have at most this many entries. */
  private static final int SHORT_RANGE_LENGTH = 16;

  private static final int TILE_SHIFT = Integer.numberOfTrailingZeros(BitmapWriter.TILE_SIZE);

  /** Returns the supertype, so that verifying the caller does not load this class. */
  static Primitives create() {
    return new VectorPrimitives();
  }

  static boolean isSupported() {
    return INTS.vectorShape() == VectorShape.S_512_BIT
        || INTS.vectorShape() == VectorShape.S_256_BIT;
  }

  @Override
  int getIntersectionCost() {
    return LONGS.vectorShape() == VectorShape.S_512_BIT ? 1 : super.getIntersectionCost();
  }

  @Override
  boolean isCompressionFaster() {
    return AVX2;
  }

  @Override
  void encodeRanks(int[] source, int start, short[] target, int offset, int length) {
    int index = 0;
    do {
      ((ShortVector)
              IntVector.fromArray(INTS, source, start + index)
                  .add(RANK_BIAS)
                  .convertShape(VectorOperators.I2S, SHORTS, 0))
          .intoArray(target, offset + index);
      index += INTS.length();
    } while (isBelow(index, length));
  }

  /** Keeps C2 from splitting and unrolling a loop, which costs more than its few iterations. */
  private static boolean isBelow(int index, int length) {
    return Integer.compareUnsigned(index, length) < 0;
  }

  @Override
  int removeNegatives(int[] values, int size) {
    IntVector.broadcast(INTS, -1).intoArray(values, size);
    int newSize = 0;
    for (int index = 0; isBelow(index, size); index += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, values, index);
      VectorMask<Integer> kept = vector.compare(VectorOperators.GE, 0);
      vector.compress(kept).intoArray(values, newSize);
      newSize += kept.trueCount();
    }
    return newSize;
  }

  /** Discards the separators and most unselected ranks first, by the writer's signature. */
  @Override
  int setBits(int[] entries, int start, int size, BitmapWriter writer) {
    if (writer.tile.length > Integer.MAX_VALUE / Long.SIZE) {
      return super.setBits(entries, start, size, writer);
    }
    int[] signature = writer.signature;
    int[] bitIndexes = writer.bitIndexes;
    IntVector.zero(INTS).intoArray(entries, size);
    IntVector low = IntVector.fromArray(INTS, signature, 0);
    IntVector high = IntVector.fromArray(INTS, signature, INTS.length());
    if (2 * INTS.length() < BitmapWriter.SIGNATURE_LENGTH) {
      low = low.or(IntVector.fromArray(INTS, signature, 2 * INTS.length()));
      high = high.or(IntVector.fromArray(INTS, signature, 3 * INTS.length()));
    }
    IntVector prefixMasks = IntVector.fromArray(INTS, PREFIX_MASKS, 0);
    int basket = writer.tileBasketCount - 1;
    int count = 0;
    int index = start;
    for (; isBelow(index, size) && basket < BitmapWriter.FLUSH_THRESHOLD; index += INTS.length()) {
      IntVector values = IntVector.fromArray(INTS, entries, index);
      int separators = (int) values.eq(0).toLong();
      VectorMask<Integer> selected =
          values
              .lanewise(VectorOperators.LSHR, 5)
              .selectFrom(low, high)
              .lanewise(VectorOperators.LSHR, values)
              .and(1)
              .eq(1);

      prefixMasks
          .and(separators)
          .lanewise(VectorOperators.BIT_COUNT)
          .add(basket)
          .add(values.lanewise(VectorOperators.LSHL, TILE_SHIFT))
          .compress(selected)
          .intoArray(bitIndexes, count);
      count += selected.trueCount();
      basket += Integer.bitCount(separators);
    }
    // The padding of the last vector was counted as separators.
    writer.tileBasketCount = basket + 1 - Math.max(0, index - size);
    setListedBits(bitIndexes, count, writer.tile);
    return index;
  }

  private static void setListedBits(int[] bitIndexes, int count, long[] words) {
    for (int index = 0; index < count; index++) {
      words[bitIndexes[index] >> 6] |= 1L << bitIndexes[index];
    }
  }

  @Override
  void flushColumn(long[] tile, int start, long[] target, int offset) {
    long lastWord = tile[start + TILE_WORD_COUNT - 1];
    for (int index = 0; index < TILE_WORD_COUNT; index += LONGS.length()) {
      LongVector.fromArray(LONGS, tile, start + index).intoArray(target, offset + index);
      LongVector.zero(LONGS).intoArray(tile, start + index);
    }
    tile[start] = lastWord;
  }

  @Override
  int listPairs(int[] entries, int start, int size, PairMatrix matrix) {
    int[] cells = matrix.listedCells;
    int basketStart = matrix.basketStart;
    int count = 0;
    int index = start;
    for (; isBelow(index, size) && count < PairMatrix.MAX_EXTENSION_COUNT; index++) {
      int entry = entries[index];
      int separatorMask = Entries.getSeparatorMask(entry);
      basketStart = Math.max(basketStart, (index + 1) & separatorMask);
      int length = index - basketStart - separatorMask;
      IntVector offset = IntVector.broadcast(INTS, PairMatrix.getRowOffset(entry));
      int first = 0;
      do {
        IntVector.fromArray(INTS, entries, basketStart + first)
            .add(offset)
            .intoArray(cells, count + first);
        if (INTS.length() < SHORT_RANGE_LENGTH) {
          IntVector.fromArray(INTS, entries, basketStart + first + INTS.length())
              .add(offset)
              .intoArray(cells, count + first + INTS.length());
        }
        first += SHORT_RANGE_LENGTH;
      } while (isBelow(first, length));
      count += length;
    }
    matrix.basketStart = basketStart;
    matrix.listedCount = count;
    return index;
  }

  @Override
  void countIntersections(Bitmaps bitmaps, int index, long[] counts) {
    for (int other = 0; isBelow(other, index + 1); other += COLUMN_COUNT) {
      countBlock(
          bitmaps.words,
          bitmaps.getOffset(index),
          bitmaps.getOffset(other),
          bitmaps.wordCount,
          counts,
          other);
    }
  }

  /** Intersects two bitmaps with four, so that eight counts share six loads. */
  private static void countBlock(
      long[] words, int first, int second, int length, long[] counts, int offset) {
    LongVector sum00 = LongVector.zero(LONGS);
    LongVector sum01 = LongVector.zero(LONGS);
    LongVector sum02 = LongVector.zero(LONGS);
    LongVector sum03 = LongVector.zero(LONGS);
    LongVector sum10 = LongVector.zero(LONGS);
    LongVector sum11 = LongVector.zero(LONGS);
    LongVector sum12 = LongVector.zero(LONGS);
    LongVector sum13 = LongVector.zero(LONGS);

    for (int index = 0; index < length; index += LONGS.length()) {
      LongVector row0 = LongVector.fromArray(LONGS, words, first + index);
      LongVector row1 = LongVector.fromArray(LONGS, words, first + length + index);
      LongVector column0 = LongVector.fromArray(LONGS, words, second + 0 * length + index);
      sum00 = row0.and(column0).lanewise(VectorOperators.BIT_COUNT).add(sum00);
      sum10 = row1.and(column0).lanewise(VectorOperators.BIT_COUNT).add(sum10);
      LongVector column1 = LongVector.fromArray(LONGS, words, second + 1 * length + index);
      sum01 = row0.and(column1).lanewise(VectorOperators.BIT_COUNT).add(sum01);
      sum11 = row1.and(column1).lanewise(VectorOperators.BIT_COUNT).add(sum11);
      LongVector column2 = LongVector.fromArray(LONGS, words, second + 2 * length + index);
      sum02 = row0.and(column2).lanewise(VectorOperators.BIT_COUNT).add(sum02);
      sum12 = row1.and(column2).lanewise(VectorOperators.BIT_COUNT).add(sum12);
      LongVector column3 = LongVector.fromArray(LONGS, words, second + 3 * length + index);
      sum03 = row0.and(column3).lanewise(VectorOperators.BIT_COUNT).add(sum03);
      sum13 = row1.and(column3).lanewise(VectorOperators.BIT_COUNT).add(sum13);
    }
    counts[offset + 0] =
        sum10.lanewise(VectorOperators.LSHL, 32).add(sum00).reduceLanes(VectorOperators.ADD);
    counts[offset + 1] =
        sum11.lanewise(VectorOperators.LSHL, 32).add(sum01).reduceLanes(VectorOperators.ADD);
    counts[offset + 2] =
        sum12.lanewise(VectorOperators.LSHL, 32).add(sum02).reduceLanes(VectorOperators.ADD);
    counts[offset + 3] =
        sum13.lanewise(VectorOperators.LSHL, 32).add(sum03).reduceLanes(VectorOperators.ADD);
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

  /** The branch costs less than the cache lines that copying the second half would write. */
  @Override
  void copyRecord(short[] values, int start, int offset, int length) {
    // C2 does not inline a shared helper here, and its call slows the forwarding by half.
    for (int index = 0; index < SHORT_COPY_LENGTH / 2; index += SHORTS.length()) {
      ShortVector.fromArray(SHORTS, values, start + index).intoArray(values, offset + index);
    }
    if (length > SHORT_COPY_LENGTH / 2) {
      for (int index = SHORT_COPY_LENGTH / 2; index < SHORT_COPY_LENGTH; index += SHORTS.length()) {
        ShortVector.fromArray(SHORTS, values, start + index).intoArray(values, offset + index);
      }
    }
  }

  @Override
  void decodeRecords(short[] source, int start, int[] target, int offset, int length) {
    for (int index = 0; isBelow(index, length); index += INTS.length()) {
      ShortVector values = ShortVector.fromArray(SHORTS, source, start + index);
      ((IntVector) values.convertShape(VectorOperators.S2I, INTS, 0))
          .and(0xFFFF)
          .sub(RANK_BIAS)
          .max(0)
          .intoArray(target, offset + index);
    }
  }

  @Override
  void copyValues(int[] source, int start, int[] target, int offset, int length) {
    for (int index = 0; index < SHORT_RANGE_LENGTH; index += INTS.length()) {
      IntVector.fromArray(INTS, source, start + index).intoArray(target, offset + index);
    }
    if (length > SHORT_RANGE_LENGTH) {
      super.copyValues(source, start, target, offset, length);
    }
  }

  /** The position of each value is the number of smaller ones. */
  @Override
  void sortValues(int[] values, int start, int length, int[] buffer) {
    if (length > MAX_SHORT_SORT_LENGTH) {
      super.sortValues(values, start, length, buffer);
      return;
    }
    IntVector lanes = IntVector.fromArray(INTS, LANE_INDEXES, 0);
    for (int index = 0; isBelow(index, length); index += INTS.length()) {
      IntVector.broadcast(INTS, Integer.MAX_VALUE)
          .blend(IntVector.fromArray(INTS, values, start + index), lanes.lt(length - index))
          .intoArray(buffer, index);
    }
    // The lanes after the last value all get the position of the next one.
    int nextValue = values[start + length];
    for (int index = 0; isBelow(index, length); index += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, buffer, index);
      IntVector positions = IntVector.broadcast(INTS, start);
      for (int other = 0; isBelow(other, length); other += INTS.length()) {
        for (int lane = 0; lane < INTS.length(); lane++) {
          positions =
              IntVector.broadcast(INTS, buffer[other + lane])
                  .sub(vector)
                  .lanewise(VectorOperators.LSHR, 31)
                  .add(positions);
        }
      }
      positions.intoArray(buffer, MAX_SHORT_SORT_LENGTH);
      for (int lane = 0; lane < INTS.length(); lane++) {
        values[buffer[MAX_SHORT_SORT_LENGTH + lane]] = buffer[index + lane];
      }
    }
    values[start + length] = nextValue;
  }

  @Override
  int findIntersections(long[] tile, int[] filters, long[] target) {
    int count = 0;
    for (int index = 0; isBelow(index, target.length); index++) {
      int first = filters[index * FILTER_LENGTH];
      int second = filters[index * FILTER_LENGTH + 1];
      int third = filters[index * FILTER_LENGTH + 2];
      int fourth = filters[index * FILTER_LENGTH + 3];
      long words = 0;
      for (int offset = 0; offset < ItemsetMatcher.WORD_COUNT; offset += LONGS.length()) {
        words |=
            LongVector.fromArray(LONGS, tile, first + offset)
                    .and(LongVector.fromArray(LONGS, tile, second + offset))
                    .and(LongVector.fromArray(LONGS, tile, third + offset))
                    .and(LongVector.fromArray(LONGS, tile, fourth + offset))
                    .compare(VectorOperators.NE, 0)
                    .toLong()
                << offset;
      }
      target[count] = (long) index << 32 | words;
      count += (int) (-words >>> 63);
    }
    return count;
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
}
