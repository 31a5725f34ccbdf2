package io.bordermine.counting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrimitivesTest {
  private final Random random = new Random(6);

  @BeforeEach
  void requireVectors() {
    Assumptions.assumeTrue(VectorPrimitives.isSupported(), "the SIMD instruction set is absent");
  }

  @Test
  void sortsAtEveryLength() {
    for (int length = 0; length < 300; length++) {
      int size = length;
      int[] values = random.ints(0, 1 << (10 + size % 21)).distinct().limit(400).toArray();
      int[] expected = values.clone();
      Arrays.sort(expected, 3, 3 + size);
      for (Primitives primitives : new Primitives[] {new Primitives(), new VectorPrimitives()}) {
        int[] actual = values.clone();
        primitives.sortValues(actual, 3, size, new int[Primitives.SORT_BUFFER_LENGTH]);
        assertArrayEquals(expected, actual);
      }
    }
  }

  @Test
  void vectorCopiesMatchScalarAtEveryLength() {
    for (int trial = 0; trial < 300; trial++) {
      int length = trial % 100;
      int start = random.nextInt(20);
      int[] ranks =
          random
              .ints(200, -ProjectionStore.RANK_BIAS, 0x10000 - ProjectionStore.RANK_BIAS)
              .toArray();
      assertSameResult(primitives -> {
        int[] target = new int[200];
        primitives.copyValues(ranks, start, target, 5, length);
        return Arrays.copyOf(target, 5 + length);
      });
      assertSameResult(primitives -> {
        short[] records = new short[400];
        int[] target = new int[400];
        primitives.encodeRanks(ranks, start, records, 40, Primitives.SHORT_COPY_LENGTH + length);
        primitives.copyRecord(records, 40, 3, Primitives.SHORT_COPY_LENGTH);
        primitives.decodeRecords(records, 1, target, 2, 71 + length);
        return Arrays.copyOf(target, 73 + length);
      });
    }
  }

  @Test
  void vectorSearchesMatchScalar() {
    for (int trial = 0; trial < 1000; trial++) {
      int size = trial % 100;
      int[] values = random.ints(200, -1, 2 << random.nextInt(6)).toArray();
      assertSameResult(primitives -> {
        int[] indexes = new int[values.length];
        return Arrays.copyOf(
            indexes,
            primitives.findSeparators(Arrays.stream(values).map(Math::abs).toArray(), size, indexes)
                + 1);
      });
      assertSameResult(primitives -> {
        int[] copy = values.clone();
        return Arrays.copyOf(copy, primitives.removeNegatives(copy, size));
      });
    }
  }

  @Test
  void vectorBitmapsMatchScalar() {
    for (int trial = 0; trial < 200; trial++) {
      int size = 1 + trial;
      int rankCount = 4 << random.nextInt(12);
      int[] entries =
          random.ints(300, -rankCount / 4, rankCount).map(rank -> Math.max(rank, 0)).toArray();
      entries[0] = ItemDictionary.SEPARATOR;
      Extensions selected = new Extensions();
      IntStream.range(1, rankCount)
          .filter(_ -> random.nextInt(4) == 0)
          .forEach(rank -> selected.add(rank, rank));
      assertSameResult(primitives -> {
        Bitmaps bitmaps = new Bitmaps();
        BitmapWriter writer = new BitmapWriter(primitives, rankCount, bitmaps);
        Projection batch = new Projection();
        batch.appendEntries(entries, 0, size);
        writer.beginBitmaps(selected, 30 * size);
        for (int index = 0; index < 30; index++) {
          writer.writeBaskets(batch);
        }
        writer.finishBitmaps();
        return Arrays.copyOfRange(
            bitmaps.words, bitmaps.getOffset(0), bitmaps.getOffset(selected.size));
      });
    }
  }

  @Test
  void vectorIntersectionsMatchScalar() {
    for (int trial = 1; trial < 30; trial++) {
      int length = trial * Bitmaps.WORDS_PER_VECTOR;
      Bitmaps bitmaps = new Bitmaps();
      bitmaps.resize(8, length);
      Arrays.setAll(bitmaps.words, _ -> random.nextLong());
      bitmaps.clearRange(2, 3);
      int first = bitmaps.getOffset(random.nextInt(7));
      int second = bitmaps.getOffset(random.nextInt(5));
      int row = random.nextInt(7);
      assertSameResult(primitives -> {
        long[] intersection = new long[length + 1];
        primitives.intersectBitmaps(bitmaps.words, first, second, intersection, 1, length);
        long[] counts = new long[12];
        primitives.countIntersections(bitmaps, row, counts);
        counts[row] >>= Integer.SIZE;
        return new Object[] {intersection, Arrays.copyOf(counts, row + 1)};
      });
    }
  }

  @Test
  void vectorFiltersMatchScalar() {
    for (int trial = 0; trial < 30; trial++) {
      int density = trial;
      long[] tile =
          random.longs(500).map(word -> random.nextInt(30) < density ? word : 0).toArray();
      int[] filters = random.ints(10 * MatchConditions.FILTER_LENGTH, 0, 400).toArray();
      assertSameResult(primitives -> {
        long[] target = new long[10];
        return Arrays.copyOf(target, primitives.findIntersections(tile, filters, target));
      });
    }
  }

  @Test
  void vectorPairsMatchScalar() {
    for (int trial = 1; trial < 60; trial++) {
      Projection batch = new Projection();
      for (int basket = 0; basket < 20; basket++) {
        int[] items = random.ints(random.nextInt(trial), 1, 99).sorted().distinct().toArray();
        batch.appendEntries(new int[Primitives.PADDING], 0, 1);
        batch.appendEntries(Arrays.copyOf(items, Primitives.PADDING), 0, items.length);
      }
      assertSameResult(primitives -> {
        PairMatrix matrix = new PairMatrix(1);
        IntStream.Builder cells = IntStream.builder();
        for (int start = 0; start < batch.size; ) {
          start = primitives.listPairs(batch.entries, start, batch.size, matrix);
          Arrays.stream(matrix.listedCells, 0, matrix.listedCount).forEach(cells);
        }
        return cells.build().toArray();
      });
    }
  }

  private static void assertSameResult(Function<Primitives, Object> operation) {
    assertArrayEquals(
        new Object[] {operation.apply(new Primitives())},
        new Object[] {operation.apply(new VectorPrimitives())});
  }
}
