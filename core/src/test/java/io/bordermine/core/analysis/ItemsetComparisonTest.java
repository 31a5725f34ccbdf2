package io.bordermine.core.analysis;

import static io.bordermine.core.analysis.RandomBaskets.toItems;
import static io.bordermine.core.analysis.RandomBaskets.toMasks;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ItemsetComparisonTest {
  private static final int MIN_COUNT = 3;

  @Property(tries = 200, seed = "1")
  void comparisonEqualsBruteForce(
      @ForAll Random random,
      @ForAll boolean exact,
      @ForAll ItemsetSort.Key key,
      @ForAll SortOrder order) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    RandomBaskets base = RandomBaskets.generate(random);
    Set<Integer> expected = new HashSet<>(toMasks(mineTable(baskets)));
    expected.addAll(toMasks(mineTable(base)));

    ItemsetTable itemsets = ItemsetComparison.unionItemsets(mineTable(baskets), mineTable(base));
    var comparison =
        ItemsetComparison.ofTables(
            fillCounts(itemsets, baskets, exact), boundBasketCount(baskets, exact),
            fillCounts(itemsets, base, exact), boundBasketCount(base, exact));

    assertEquals(expected.stream().sorted().toList(), toMasks(itemsets).stream().sorted().toList());
    ItemsetSelection rows = new FrequentItemsets(comparison.table(), 0, 0).selectAll();
    var sort = new ItemsetSort(key, order);
    ItemsetComparison sorted =
        selectRows(
            comparison, sort.sortComparison(rows, comparison, ItemCatalog.EMPTY, Long.MAX_VALUE));
    List<Integer> masks = toMasks(sorted.table());
    List<Double> absoluteChanges = new ArrayList<>();
    for (int row = 0; row < masks.size(); row++) {
      double support = computeSupport(baskets, masks.get(row));
      double baseSupport = computeSupport(base, masks.get(row));
      assertBounds(
          support - baseSupport,
          sorted.getLowerBound().computeChange(row),
          sorted.getUpperBound().computeChange(row),
          exact);
      assertBounds(
          support / baseSupport,
          sorted.getLowerBound().computeRatio(row),
          sorted.getUpperBound().computeRatio(row),
          exact);
      absoluteChanges.add(Math.abs(support - baseSupport));
    }
    if (exact && key == ItemsetSort.Key.ABSOLUTE_CHANGE) {
      assertEquals(
          absoluteChanges.stream().sorted().toList(),
          order == SortOrder.ASC ? absoluteChanges : absoluteChanges.reversed());
    }
    assertEquals(
        masks.stream().limit(7).toList(),
        toMasks(
            sort.sortComparison(rows, comparison, ItemCatalog.EMPTY, 7).getPage(0, 7).toTable()));
  }

  private static ItemsetComparison selectRows(
      ItemsetComparison comparison, ItemsetSelection selection) {
    int[] rows = selection.copyRows(0, selection.getRowCount());
    return ItemsetComparison.ofTables(
        ItemsetSelection.gatherRows(comparison.table(), rows), comparison.basketCount(),
        ItemsetSelection.gatherRows(comparison.baseTable(), rows), comparison.baseBasketCount());
  }

  private static void assertBounds(double expected, double lower, double upper, boolean exact) {
    assertTrue(
        lower <= expected && expected <= upper && (!exact || lower == upper),
        List.of(lower, expected, upper)::toString);
  }

  private static double computeSupport(RandomBaskets baskets, int mask) {
    return (double) baskets.countItemset(mask) / Math.max(1, baskets.baskets().length);
  }

  private static CountInterval boundBasketCount(RandomBaskets baskets, boolean exact) {
    long count = baskets.baskets().length;
    return exact ? CountInterval.ofCount(count) : new CountInterval(count / 2, count + 3);
  }

  private static ItemsetTable mineTable(RandomBaskets baskets) {
    return baskets.mineItemsets(MIN_COUNT).getTable();
  }

  private static ItemsetTable fillCounts(
      ItemsetTable itemsets, RandomBaskets baskets, boolean exact) {
    Map<List<String>, Long> counts = new HashMap<>();
    toMasks(itemsets).forEach(mask -> counts.put(toItems(mask), baskets.countItemset(mask)));
    return ItemsetComparison.fillCounts(
        itemsets,
        mineTable(baskets),
        unlisted -> {
          long[] values =
              unlisted.stream().mapToLong(items -> counts.getOrDefault(items, -1L)).toArray();
          return exact
              ? new ItemsetTable.Bounds(values, values)
              : new ItemsetTable.Bounds(
                  new long[values.length], Arrays.stream(values).map(_ -> MIN_COUNT - 1).toArray());
        });
  }
}
