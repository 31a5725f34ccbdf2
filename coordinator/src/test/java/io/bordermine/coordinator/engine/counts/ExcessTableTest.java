package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExcessTableTest {
  private static final int PARENT_COUNT = 40;

  @Test
  void sumsEqualThoseOfAMapAndCopiesStayUnchanged() {
    Random random = new Random(1);
    ExcessTable table = new ExcessTable();
    table.ensureCapacity(PARENT_COUNT);
    Map<Long, Long> expected = new TreeMap<>();
    for (int round = 0; round < 200; round++) {
      ExcessTable copy = table.copy();
      Map<Long, Long> expectedInCopy = new TreeMap<>(expected);
      long[] keys =
          LongStream.generate(
                  () -> Plan.createKey(random.nextInt(PARENT_COUNT), random.nextInt(30)))
              .limit(random.nextInt(100))
              .sorted()
              .distinct()
              .toArray();
      // Sums return to 0, and exceed 32 bits.
      long[] values =
          Arrays.stream(keys)
              .map(key ->
                  (random.nextBoolean() ? 0 : random.nextLong(1L << random.nextInt(1, 35)))
                      - expected.getOrDefault(key, 0L))
              .toArray();
      table.add(new SparseVector(keys, values), 1);
      IntStream.range(0, keys.length)
          .forEach(offset -> expected.merge(keys[offset], values[offset], Long::sum));
      expected.values().removeIf(sum -> sum == 0);
      assertSums(expected, table);
      assertSums(expectedInCopy, copy);
    }
  }

  /** Returns changes in a few partitions of each size, which often return a sum to 0. */
  private static SparseVector createChanges(Random random, int parentCount) {
    long[] keys =
        LongStream.generate(() ->
                Plan.createKey(
                    Math.min(parentCount - 1, (1 << random.nextInt(22)) - 1 + random.nextInt(40)),
                    random.nextBoolean() ? random.nextInt(8) : ExcessTable.MAX_ITEM_COUNT))
            .limit(random.nextInt(1, 200))
            .sorted()
            .distinct()
            .toArray();
    return new SparseVector(
        keys,
        Arrays.stream(keys)
            .map(_ -> (random.nextInt(200) == 0 ? 1L << 27 : 8) * (random.nextBoolean() ? 1 : -1))
            .toArray());
  }

  private static Map<Long, Long> findSumsAbove(ExcessTable table, int end, long limit) {
    Map<Long, Long> found = new TreeMap<>();
    long[] minSums = new long[ExcessTable.PAGE_ROWS];
    Arrays.fill(minSums, limit + 1);
    for (int row = 0; (row = table.findRowAbove(row, end, limit, _ -> false)) < end; ) {
      table.visitPage(
          row,
          minSums,
          (parent, item, sum) -> {
            found.put(Plan.createKey(parent, item), sum);
            return Plan.ABSENT;
          });
      row = (row / ExcessTable.PAGE_ROWS + 1) * ExcessTable.PAGE_ROWS;
    }
    return found;
  }

  @Test
  void concurrentSearchesFindEachSumAboveALimitAfterConcurrentAdditions() {
    Random random = new Random(2);
    int parentCount = 1_500_001;
    ExcessTable table = new ExcessTable();
    table.ensureCapacity(1000);
    table.ensureCapacity(parentCount);
    Map<Long, Long> expected = new TreeMap<>();
    for (int round = 0; round < 300; round++) {
      List<SparseVector> replies =
          Stream.generate(() -> createChanges(random, parentCount))
              .limit(random.nextInt(8))
              .toList();
      replies.parallelStream().forEach(reply -> table.add(reply, 1));
      for (SparseVector reply : replies) {
        IntStream.range(0, reply.size())
            .forEach(
                offset -> expected.merge(reply.keys()[offset], reply.values()[offset], Long::sum));
      }
      random.longs(random.nextInt(4), 0, 80).boxed().toList().parallelStream()
          .forEach(limit -> {
            Map<Long, Long> above = new TreeMap<>(expected);
            above.values().removeIf(sum -> sum <= limit);
            assertEquals(above, findSumsAbove(table, parentCount, limit));
          });
    }
    expected.forEach((key, sum) ->
        assertEquals(sum, table.getSum(Plan.getKeyParent(key), Plan.getKeyItem(key))));
  }

  @Test
  void searchSkipsAPageWhoseSumHasFallen() {
    ExcessTable table = new ExcessTable();
    table.ensureCapacity(5000);
    var change = new SparseVector(new long[] {Plan.createKey(4000, 1)}, new long[] {100});
    table.add(change, 1);
    assertEquals(4000, table.findRowAbove(0, 5000, 99, _ -> false));
    table.add(change, -1);
    assertEquals(Map.of(), findSumsAbove(table, 5000, 0));
    assertEquals(5000, table.findRowAbove(0, 5000, 0, _ -> false));
  }

  @Test
  void searchSkipsAPageWhileTheOperandsOfItsHighSumsAreLow() {
    ExcessTable table = new ExcessTable();
    table.ensureCapacity(5000);
    long[] keys = {Plan.createKey(4000, 1), Plan.createKey(4001, 1)};
    table.add(new SparseVector(keys, new long[] {500, 90}), 1);
    long[] minSums = new long[ExcessTable.PAGE_ROWS];
    Arrays.fill(minSums, 101);
    table.visitPage(4000, minSums, (_, _, _) -> 7);

    assertEquals(5000, table.findRowAbove(0, 5000, 100, index -> index == 7));
    assertEquals(4000, table.findRowAbove(0, 5000, 100, index -> index != 7));
    assertEquals(4000, table.findRowAbove(0, 5000, 89, index -> index == 7));
    table.add(new SparseVector(new long[] {keys[1]}, new long[] {11}), 1);
    assertEquals(4000, table.findRowAbove(0, 5000, 100, index -> index == 7));
  }

  private static void assertSums(Map<Long, Long> expected, ExcessTable table) {
    expected.forEach((key, sum) -> assertTrue(sum <= table.getPageBound(Plan.getKeyParent(key))));
    assertEquals(expected, findSumsAbove(table, PARENT_COUNT, 0));
    List<Map.Entry<Long, Long>> exported = new ArrayList<>();
    table.exportParts(
        50,
        part ->
            IntStream.range(0, part.size())
                .forEach(
                    offset -> exported.add(Map.entry(part.keys()[offset], part.values()[offset]))));
    assertEquals(List.copyOf(expected.entrySet()), exported);
  }
}
