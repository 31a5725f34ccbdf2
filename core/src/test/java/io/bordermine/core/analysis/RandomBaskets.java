package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Baskets and itemsets as bit masks over a few items, counted by brute force. */
record RandomBaskets(int[] baskets) {
  static final List<String> ITEMS = List.of("a", "b", "c", "d", "e", "f", "g");

  static RandomBaskets generate(Random random) {
    int alwaysPresent = random.nextInt(4) == 0 ? 1 : 0;
    return new RandomBaskets(
        random
            .ints(1 + random.nextInt(30), 1, 1 << ITEMS.size())
            .map(basket -> basket | alwaysPresent | (basket & 2) << 1)
            .toArray());
  }

  static IntStream streamItemsets() {
    return IntStream.range(1, 1 << ITEMS.size());
  }

  static List<String> toItems(int itemset) {
    return ITEMS.stream().filter(item -> (itemset >> ITEMS.indexOf(item) & 1) != 0).toList();
  }

  static List<Integer> toMasks(ItemsetTable table) {
    return IntStream.range(0, table.getRowCount())
        .mapToObj(row -> table.getItems(row).stream().mapToInt(item -> 1 << ITEMS.indexOf(item)))
        .map(IntStream::sum)
        .toList();
  }

  long countItemset(int itemset) {
    return Arrays.stream(baskets).filter(basket -> (basket & itemset) == itemset).count();
  }

  /** Numbers only the frequent items, so that ids differ between tables. */
  FrequentItemsets mineItemsets(long minCount) {
    List<Integer> rows =
        streamItemsets()
            .filter(itemset -> countItemset(itemset) >= minCount)
            .boxed()
            .sorted(Comparator.comparingLong(itemset -> -countItemset(itemset)))
            .toList();
    List<String> names = toItems(rows.stream().reduce(0, (first, second) -> first | second));
    int[] offsets = new int[rows.size() + 1];
    for (int row = 0; row < rows.size(); row++) {
      offsets[row + 1] = offsets[row] + Integer.bitCount(rows.get(row));
    }
    var table =
        new ItemsetTable(
            names.toArray(String[]::new),
            offsets,
            rows.stream().flatMap(row -> toItems(row).stream()).mapToInt(names::indexOf).toArray(),
            rows.stream().mapToLong(this::countItemset).toArray(),
            null);
    return new FrequentItemsets(table, baskets.length, minCount);
  }
}
