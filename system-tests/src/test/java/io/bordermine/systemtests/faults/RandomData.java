package io.bordermine.systemtests.faults;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded test input. */
final class RandomData {
  private static final int ITEM_COUNT = 60;

  private RandomData() {}

  static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns baskets whose most frequent item has the number {@code popularItem}. */
  static List<List<String>> createBaskets(Random random, int basketCount, int popularItem) {
    return Stream.generate(() ->
            random
                .doubles(random.nextInt(1, 9))
                .mapToInt(
                    draw -> (popularItem + (int) (ITEM_COUNT * draw * draw * draw)) % ITEM_COUNT)
                .distinct()
                .mapToObj(item -> "item-" + item)
                .toList())
        .limit(basketCount)
        .toList();
  }

  static String formatBaskets(List<List<String>> baskets) {
    return baskets.stream()
        .map(basket -> String.join(" ", basket) + "\n")
        .collect(Collectors.joining());
  }
}
