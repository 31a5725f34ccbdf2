package io.bordermine.counting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class CountListTest {
  enum Order {
    SORTED,
    SHUFFLED_ROWS,
    SPLIT_ROWS,
    SHUFFLED_KEYS
  }

  @ParameterizedTest
  @EnumSource
  void vectorIsSortedWhateverTheOrderOfAddition(Order order) {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<List<Long>> runs = new ArrayList<>();
      for (int parent : random.ints(seed, 0, 1 << (1 + seed % 24)).distinct().sorted().toArray()) {
        runs.add(new ArrayList<>());
        for (int item : random.ints(random.nextInt(8), 0, 70_000).distinct().sorted().toArray()) {
          if (order == Order.SHUFFLED_KEYS || (order == Order.SPLIT_ROWS && item % 16 == 0)) {
            runs.add(new ArrayList<>());
          }
          runs.getLast().add(Plan.createKey(parent, item));
        }
      }
      if (order != Order.SORTED) {
        Collections.shuffle(runs, random);
      }
      CountList counts = new CountList();
      TreeMap<Long, Long> expected = new TreeMap<>();
      for (long key : runs.stream().flatMap(List::stream).toList()) {
        int count = 1 + random.nextInt(1000);
        counts.add(key, count);
        expected.put(key, (long) count);
      }
      SparseVector vector = counts.toVector();
      assertArrayEquals(expected.keySet().stream().mapToLong(key -> key).toArray(), vector.keys());
      assertArrayEquals(
          expected.values().stream().mapToLong(count -> count).toArray(), vector.values());
    }
  }
}
