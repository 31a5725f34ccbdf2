package io.bordermine.core.analysis;

import static io.bordermine.core.analysis.RandomBaskets.streamItemsets;
import static io.bordermine.core.analysis.RandomBaskets.toItems;
import static io.bordermine.core.analysis.RandomBaskets.toMasks;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ItemsetSelectionTest {
  private static final ItemCatalog CATALOG =
      new ItemCatalog(
          List.of(
              new ItemCatalog.Item("a", "Whole MILK", "dairy"),
              new ItemCatalog.Item("d", null, "dairy"),
              new ItemCatalog.Item("e", "Oat milk", "drinks")));

  private static IntStream findItemsets(RandomBaskets baskets, long minCount, ItemsetKind kind) {
    long[] counts = IntStream.range(0, 128).mapToLong(baskets::countItemset).toArray();
    return streamItemsets()
        .filter(itemset -> counts[itemset] >= minCount)
        .filter(itemset ->
            kind == ItemsetKind.ALL
                || streamItemsets()
                    .filter(other -> other != itemset && (other & itemset) == itemset)
                    .allMatch(superset ->
                        counts[superset]
                            < (kind == ItemsetKind.CLOSED ? counts[itemset] : minCount)));
  }

  @Property(tries = 500, seed = "1")
  void filtersEqualBruteForce(@ForAll Random random, @ForAll ItemsetKind kind) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    int minCount = 1 + random.nextInt(4);
    int minLength = 1 + random.nextInt(3);
    int maxLength = minLength + random.nextInt(5);
    int include = random.nextInt(128) & (3 << random.nextInt(7));
    int exclude = random.nextInt(128) & (3 << random.nextInt(7));
    int catalogCondition = random.nextInt(4);
    var filter =
        new ItemsetFilter(
            kind,
            minLength,
            maxLength,
            toItems(include),
            toItems(exclude),
            catalogCondition == 1 ? List.of("dairy") : List.of(),
            catalogCondition == 2 ? List.of("dairy") : List.of(),
            catalogCondition == 3 ? " Milk  DAIRY" : "");
    List<Integer> expected =
        findItemsets(baskets, minCount, kind)
            .filter(itemset -> Integer.bitCount(itemset) >= minLength)
            .filter(itemset -> Integer.bitCount(itemset) <= maxLength)
            .filter(itemset -> (itemset & include) == include && (itemset & exclude) == 0)
            .filter(itemset -> catalogCondition % 2 == 0 || (itemset & 0b1001) != 0)
            .filter(itemset -> catalogCondition != 2 || (itemset & 0b1001) == 0)
            .filter(itemset -> catalogCondition != 3 || (itemset & 0b10001) != 0)
            .boxed()
            .sorted(Comparator.comparingLong(itemset -> -baskets.countItemset(itemset)))
            .toList();

    ItemsetSelection actual = baskets.mineItemsets(minCount).selectAll().filter(filter, CATALOG);

    assertEquals(expected, toMasks(actual.toTable()));
    assertEquals(
        expected.stream().skip(2).limit(3).map(baskets::countItemset).toList(),
        Arrays.stream(actual.getPage(2, 3).toTable().counts()).boxed().toList());
  }

  @Property(tries = 300, seed = "2")
  void approximateResultsDropNoItemsetOfTheKind(@ForAll Random random, @ForAll ItemsetKind kind) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    ItemsetTable exact = baskets.mineItemsets(1).getTable();
    var bounds =
        new ItemsetTable.Bounds(
            Arrays.stream(exact.counts()).map(count -> count - random.nextInt(2)).toArray(),
            Arrays.stream(exact.counts()).map(count -> count + random.nextInt(2)).toArray());
    var table =
        new ItemsetTable(exact.itemNames(), exact.offsets(), exact.items(), exact.counts(), bounds);

    ItemsetSelection matches =
        new FrequentItemsets(table, baskets.baskets().length, 3)
            .selectAll()
            .filter(ItemsetFilter.ofKind(kind), CATALOG);
    ItemsetSelection top = matches.keepTop(4);

    for (int itemset : findItemsets(baskets, 3, kind).toArray()) {
      assertTrue(toMasks(matches.toTable()).contains(itemset));
      assertTrue(
          toMasks(top.toTable()).contains(itemset)
              || baskets.countItemset(itemset) <= matches.getUpperBoundOutside(top));
    }
  }

  @Property(tries = 500, seed = "3")
  void topKSucceedsExactlyWhenItsThresholdFitsTheSizeLimit(@ForAll Random random) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    ItemsetKind kind = random.nextBoolean() ? ItemsetKind.ALL : ItemsetKind.CLOSED;
    int topK = 1 + random.nextInt(60);
    int sizeLimit = 10 + random.nextInt(130);
    Function<Threshold, ItemsetSelection> miner =
        threshold -> {
          var itemsets = baskets.mineItemsets(threshold.getMinCount(baskets.baskets().length));
          if (itemsets.getTable().getRowCount() > sizeLimit) {
            throw new BordermineException(ErrorCode.RESULT_TOO_LARGE, "above " + sizeLimit);
          }
          return itemsets.selectAll().filter(ItemsetFilter.ofKind(kind), CATALOG);
        };
    List<Integer> expected =
        findItemsets(baskets, 1, kind)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingLong(itemset -> -baskets.countItemset(itemset))
                    .thenComparingInt(Integer::bitCount)
                    .thenComparing(itemset -> toItems(itemset).toString()))
            .limit(topK)
            .toList();
    long requiredMinCount = expected.size() < topK ? 1 : baskets.countItemset(expected.getLast());

    if (baskets.mineItemsets(requiredMinCount).getTable().getRowCount() > sizeLimit) {
      assertThrows(BordermineException.class, () -> TopKSearch.findCandidates(topK, 0.3, miner));
    } else {
      assertEquals(
          expected, toMasks(TopKSearch.findCandidates(topK, 0.3, miner).keepTop(topK).toTable()));
    }
  }

  @Property(tries = 500, seed = "4")
  void differenceAndFingerprintDependOnlyOnTheSets(@ForAll Random random) {
    ItemsetTable before = RandomBaskets.generate(random).mineItemsets(9).getTable();
    ItemsetTable after = RandomBaskets.generate(random).mineItemsets(9).getTable();
    Set<Integer> beforeSet = Set.copyOf(toMasks(before));
    Set<Integer> afterSet = Set.copyOf(toMasks(after));

    ItemsetDifference difference = ItemsetDifference.compareTables(before, after);

    assertEquals(
        toMasks(after).stream().filter(itemset -> !beforeSet.contains(itemset)).toList(),
        toMasks(difference.added()));
    assertEquals(
        toMasks(before).stream().filter(itemset -> !afterSet.contains(itemset)).toList(),
        toMasks(difference.removed()));
    assertEquals(
        beforeSet.equals(afterSet),
        ItemsetDifference.computeFingerprint(before)
            .equals(ItemsetDifference.computeFingerprint(after)));
  }
}
