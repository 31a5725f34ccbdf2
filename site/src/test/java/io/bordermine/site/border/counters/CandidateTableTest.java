package io.bordermine.site.border.counters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CandidateTableTest {
  /** The limits give items and counts each width, and put quotas on both sides of 127. */
  @ParameterizedTest
  @CsvSource({"3, 200, 4", "600, 30, 4", "600, 3000, 256", "300, 70000, 300", "40, 100, 70000"})
  void insertionsAndExcessesEqualThoseOfAMap(int parentLimit, int itemLimit, int countLimit) {
    Random random = new Random(parentLimit + itemLimit);
    CandidateTable table = new CandidateTable();
    SortedMap<Long, Long> expected = new TreeMap<>();
    for (int round = 0; round < 60; round++) {
      CandidateTable base = table.copy();
      Map<Long, Long> baseCounts = Map.copyOf(expected);
      SortedMap<Long, Long> added = new TreeMap<>();
      for (int remaining = 1 << random.nextInt(10); remaining > 0; remaining--) {
        long key = Plan.createKey(random.nextInt(parentLimit), random.nextInt(itemLimit));
        if (expected.containsKey(key)) {
          assertEquals(expected.put(key, 0L), table.clearCount(key));
        } else {
          added.put(key, random.nextLong(1, countLimit));
        }
      }
      table.insertAll(
          new SparseVector(
              added.keySet().stream().mapToLong(key -> key).toArray(),
              added.values().stream().mapToLong(count -> count).toArray()));
      expected.putAll(added);
      Map<Long, Long> stored = new TreeMap<>();
      table.visitCountsAbove(-1, (key, count) -> stored.put(key, (long) count));
      assertEquals(expected, stored);

      long quota = random.nextInt(countLimit);
      long baseQuota = random.nextBoolean() ? quota : random.nextInt(countLimit);
      assertEquals(
          expected.values().stream().filter(count -> count > quota).count(),
          table.countAbove(quota));
      Map<Long, Long> differences = new TreeMap<>(expected);
      differences.replaceAll((key, count) ->
          Plan.computeExcess(count, quota)
              - Plan.computeExcess(baseCounts.getOrDefault(key, 0L), baseQuota));
      differences.values().removeIf(difference -> difference == 0);
      assertEquals(differences, convertToMap(table.subtractExcesses(quota, base, baseQuota)));
      added.replaceAll((_, count) -> Plan.computeExcess(count, quota));
      added.values().removeIf(excess -> excess == 0);
      assertEquals(added, convertToMap(table.findAddedExcesses(quota, base)));
    }
  }

  private static Map<Long, Long> convertToMap(SparseVector vector) {
    Map<Long, Long> map = new TreeMap<>();
    for (int index = 0; index < vector.size(); index++) {
      map.put(vector.keys()[index], vector.values()[index]);
    }
    return map;
  }
}
