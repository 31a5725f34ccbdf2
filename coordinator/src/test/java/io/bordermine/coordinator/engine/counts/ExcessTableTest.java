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

  @Test
  void searchFindsEachRowAboveALimitWhileBoundsRiseAndFall() {
    Random random = new Random(2);
    int parentCount = 3001;
    ExcessTable table = new ExcessTable();
    table.ensureCapacity(parentCount);
    long[] sums = new long[parentCount];
    long[] minSums = new long[ExcessTable.PAGE_ROWS];
    Arrays.fill(minSums, Long.MAX_VALUE);
    for (int round = 0; round < 3000; round++) {
      int changed = random.nextInt(parentCount / 50) * 50;
      long sum = random.nextInt(1000);
      table.add(
          new SparseVector(
              new long[] {Plan.createKey(changed, 1)}, new long[] {sum - sums[changed]}),
          1);
      sums[changed] = sum;
      table.visitPage(changed, minSums, (_, _, _) -> {});
      table = round % 100 == 0 ? table.copy() : table;
      int start = random.nextInt(parentCount);
      int end = random.nextInt(start, parentCount + 1);
      long limit = random.nextInt(800, 1000);
      assertEquals(
          IntStream.range(start, end)
              .filter(parent -> sums[parent] > limit)
              .findFirst()
              .orElse(end),
          table.findRowAbove(start, end, limit));
    }
  }

  private static void assertSums(Map<Long, Long> expected, ExcessTable table) {
    expected.forEach((key, sum) -> assertTrue(sum <= table.getRowBound(Plan.getKeyParent(key))));
    Map<Long, Long> visited = new TreeMap<>();
    long[] minSums = new long[ExcessTable.PAGE_ROWS];
    Arrays.fill(minSums, 1);
    for (int first = 0; first < PARENT_COUNT; first += ExcessTable.PAGE_ROWS) {
      table.visitPage(
          first, minSums, (parent, item, sum) -> visited.put(Plan.createKey(parent, item), sum));
    }
    assertEquals(expected, visited);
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
