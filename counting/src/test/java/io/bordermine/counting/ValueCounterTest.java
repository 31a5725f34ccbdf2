package io.bordermine.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.Amounts;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@link ValueCounter} with sums of decimals over each basket. */
final class ValueCounterTest {
  private static final int ITEM_COUNT = 12;

  /** {@code amounts} is empty in a basket without any. */
  private record Basket(List<String> items, List<Long> amounts, String segment) {}

  @ParameterizedTest
  @CsvSource({
    "1, 5000, none, 3",
    "2, 999999999999999, none, 1",
    "3, 5000, level, 3",
    "4, 999999999999999, group, 2"
  })
  void sumsEqualBruteForce(long seed, long maxAmount, String view, int threadCount) {
    var random = new SplittableRandom(seed);
    List<List<Basket>> batches =
        IntStream.of(1, 3000, 63, 2048, 0, 9000, 700)
            .mapToObj(
                size -> Stream.generate(() -> createBasket(random, maxAmount)).limit(size).toList())
            .toList();
    Map<String, String> names =
        view.equals("none") ? Map.of() : Map.of("i0", "g", "i1", "g", "i2", "i3", "i4", "i0");
    var scope =
        new PlanScope(
            seed % 2 == 0
                ? BasketPredicate.ALL
                : BasketPredicate.ALL.withTags(Map.of("segment", List.of("a", "b"))),
            view.equals("none") ? null : new ItemMapping(names, view.equals("group")));
    List<List<String>> itemsets =
        Stream.generate(() ->
                random
                    .ints(random.nextInt(1, 7), -1, ITEM_COUNT + 1)
                    .mapToObj(item -> item < 0 ? "g" : "i" + item)
                    .distinct()
                    .sorted()
                    .toList())
            .limit(300)
            .toList();

    ItemsetValues values;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      values =
          ItemsetValues.ofTerms(
              itemsets,
              new ValueCounter(itemsets, scope)
                  .sumValues(
                      batches.size(),
                      index -> buildBatch(batches.get(index)),
                      new ScanContext(executor, threadCount, () -> false)));
    }

    List<Basket> selected =
        batches.stream()
            .flatMap(List::stream)
            .filter(basket -> seed % 2 == 0 || !basket.segment.equals("c"))
            .toList();
    assertEquals(
        selected.stream().filter(basket -> basket.amounts.isEmpty()).count(),
        values.unvaluedBasketCount());
    UnaryOperator<String> mapItem =
        item -> names.getOrDefault(item, view.equals("level") ? "" : item);
    for (List<String> itemset : itemsets) {
      assertEquals(
          sumBaskets(selected, itemset, mapItem), values.getSums(itemset), itemset::toString);
    }
  }

  private static ItemsetValues.Sums sumBaskets(
      List<Basket> baskets, List<String> itemset, UnaryOperator<String> mapItem) {
    BigDecimal value = BigDecimal.valueOf(0, Amounts.SCALE);
    BigDecimal basketValue = value;
    for (Basket basket : baskets) {
      List<String> items = basket.items.stream().map(mapItem).toList();
      for (int line = 0; line < basket.amounts.size() && items.containsAll(itemset); line++) {
        BigDecimal amount = BigDecimal.valueOf(basket.amounts.get(line), Amounts.SCALE);
        basketValue = basketValue.add(amount);
        value = itemset.contains(items.get(line)) ? value.add(amount) : value;
      }
    }
    return new ItemsetValues.Sums(value, basketValue);
  }

  /** Items repeat, and some amounts are negative. */
  private static Basket createBasket(SplittableRandom random, long maxAmount) {
    List<String> items =
        random.ints(random.nextInt(1, 15), 0, ITEM_COUNT).mapToObj(item -> "i" + item).toList();
    return new Basket(
        items,
        random
            .longs(random.nextInt(8) == 0 ? 0 : items.size(), -maxAmount / 5, maxAmount)
            .boxed()
            .toList(),
        List.of("a", "b", "c").get(random.nextInt(3)));
  }

  private static BasketBatch buildBatch(List<Basket> baskets) {
    var builder = new BasketBatchBuilder();
    var tags = new BasketTagsBuilder();
    for (Basket basket : baskets) {
      for (int line = 0; line < basket.items.size(); line++) {
        if (basket.amounts.isEmpty()) {
          builder.addItem(basket.items.get(line));
        } else {
          builder.addItem(basket.items.get(line), basket.amounts.get(line));
        }
      }
      tags.addTag(builder.getBasketCount(), "segment", basket.segment);
      builder.endBasket();
    }
    return tags.tagBaskets(builder.build());
  }
}
