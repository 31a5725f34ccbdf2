package io.bordermine.core.analysis;

import static io.bordermine.core.analysis.RandomBaskets.ITEMS;
import static io.bordermine.core.analysis.RandomBaskets.toMasks;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SubstitutesTest {
  /** Widens the counts of the pairs and of the target by up to {@code maxWidth} on each side. */
  private static Substitutes findSubstitutes(RandomBaskets baskets, String target, int maxWidth) {
    ItemsetFilter filter = ItemsetFilter.NONE.selectSubstitutes(target);
    ItemsetTable table =
        Substitutes.countPairs(
            baskets.mineItemsets(2).selectAll().filter(filter, ItemCatalog.EMPTY).toTable(),
            target,
            itemsets -> {
              long[] counts =
                  itemsets.stream()
                      .mapToInt(
                          items -> items.stream().mapToInt(item -> 1 << ITEMS.indexOf(item)).sum())
                      .mapToLong(baskets::countItemset)
                      .toArray();
              return new ItemsetTable.Bounds(
                  Arrays.stream(counts).map(count -> Math.max(0, count - maxWidth)).toArray(),
                  Arrays.stream(counts).map(count -> count + maxWidth).toArray());
            });
    return Substitutes.selectPage(
        new FrequentItemsets(table, baskets.baskets().length, 2)
            .selectAll()
            .filter(filter, ItemCatalog.EMPTY),
        target,
        new SubstituteQuery(
            null, SubstituteQuery.Key.P_VALUE, SortOrder.ASC, 0, Integer.MAX_VALUE));
  }

  @Property(tries = 300, seed = "1")
  void rowsEqualBruteForceAndIntervalsContainThem(@ForAll Random random) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    int targetIndex = random.nextInt(ITEMS.size());
    int target = 1 << targetIndex;
    long targetCount = baskets.countItemset(target);
    Substitutes exact = findSubstitutes(baskets, ITEMS.get(targetIndex), 0);
    Substitutes widened = findSubstitutes(baskets, ITEMS.get(targetIndex), 1 + random.nextInt(4));

    List<Integer> items = toMasks(exact.items());
    assertEquals(
        RandomBaskets.streamItemsets()
            .filter(item -> Integer.bitCount(item) == 1 && item != target)
            .filter(item -> targetCount > 0 && baskets.countItemset(item) >= 2)
            .boxed()
            .toList(),
        items.stream().sorted().toList());
    double previous = 0;
    for (int row = 0; row < items.size(); row++) {
      int item = items.get(row);
      long count = baskets.countItemset(item | target);
      double expected =
          (double) targetCount * baskets.countItemset(item) / baskets.baskets().length;
      assertEquals(count, exact.counts().lower()[row]);
      assertEquals(
          expected, exact.computeBound(SubstituteQuery.Key.EXPECTED_COUNT, row, false), 1e-9);
      assertEquals(
          count / expected, exact.computeBound(SubstituteQuery.Key.LIFT, row, false), 1e-9);
      double pValue = exact.computeBound(SubstituteQuery.Key.P_VALUE, row, false);
      assertTrue(pValue >= previous);
      previous = pValue;
      int widenedRow = toMasks(widened.items()).indexOf(item);
      for (SubstituteQuery.Key measure : SubstituteQuery.Key.values()) {
        double value = exact.computeBound(measure, row, false);
        assertTrue(
            widened.computeBound(measure, widenedRow, false) <= value + 1e-12
                && value <= widened.computeBound(measure, widenedRow, true) + 1e-12,
            measure::toString);
      }
    }
  }
}
