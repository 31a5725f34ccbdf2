package io.bordermine.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Seeded receipts of two sites and three weeks, as a CSV file and for counting by brute force. */
final class TaggedReceipts {
  static final LocalDate FIRST_DATE = LocalDate.of(2026, 3, 2);
  private static final int MAX_BASKET_SIZE = 4;
  private static final List<String> SEGMENTS =
      List.of("loyal", "loyal", "new", "staff, retired", "");

  /** An empty {@code segment} is none. */
  record Sale(String site, LocalDate date, int id, int hour, String segment, Set<String> items) {}

  final List<Sale> sales = new ArrayList<>();

  TaggedReceipts() {
    var random = new SplittableRandom(1);
    for (int id = 1; id <= 8000; id++) {
      LocalDate date = FIRST_DATE.plusDays(random.nextInt(21));
      int hour = random.nextInt(7, 11);
      String segment = SEGMENTS.get(random.nextInt(SEGMENTS.size()));
      int offset = hour % 2 + segment.length() % 3 + date.getDayOfWeek().getValue() / 6;
      Set<String> items =
          random
              .ints(random.nextInt(1, MAX_BASKET_SIZE + 1), 0, 6)
              .mapToObj(item -> "item" + (item + offset))
              .collect(Collectors.toCollection(TreeSet::new));
      sales.add(new Sale(id % 3 == 0 ? "north" : "south", date, id, hour, segment, items));
    }
  }

  Path writeCsv(Path file) throws IOException {
    return writeCsv(file, "", (_, _) -> "");
  }

  /** Appends further columns, each after its comma. */
  Path writeCsv(Path file, String moreHeader, BiFunction<Sale, String, String> moreCells)
      throws IOException {
    StringBuilder text = new StringBuilder("Store,Receipt,Sold,Segment,Item" + moreHeader + "\n");
    for (Sale sale : sales) {
      sale.items.forEach(item ->
          text.append(
              "%s,%d,%s %02d:30,\"%s\",%s%s\n"
                  .formatted(
                      sale.site,
                      sale.id,
                      sale.date,
                      sale.hour,
                      sale.segment,
                      item,
                      moreCells.apply(sale, item))));
    }
    return Files.writeString(file, text);
  }

  /** Returns the same receipts with other items. A null item is dropped. */
  TaggedReceipts mapItems(Function<String, @Nullable String> mapper) {
    var mapped = new TaggedReceipts();
    mapped.sales.replaceAll(sale ->
        new Sale(
            sale.site,
            sale.date,
            sale.id,
            sale.hour,
            sale.segment,
            sale.items.stream().map(mapper).filter(Objects::nonNull).collect(Collectors.toSet())));
    return mapped;
  }

  long countSales(Predicate<Sale> scope, String... items) {
    return sales.stream()
        .filter(scope)
        .filter(sale -> sale.items.containsAll(List.of(items)))
        .count();
  }

  EnumeratedBaskets enumerateBaskets(Predicate<Sale> scope) {
    return new EnumeratedBaskets(sales.stream().filter(scope).map(Sale::items).toList());
  }

  /** Returns the count of each itemset that has {@code minCount} baskets in {@code scope}. */
  Map<Set<String>, Long> mineSales(Predicate<Sale> scope, long minCount) {
    Map<Set<String>, Long> counts = new HashMap<>();
    for (Sale sale : sales.stream().filter(scope).toList()) {
      List<String> items = List.copyOf(sale.items);
      for (long subset = 1; subset < 1 << items.size(); subset++) {
        counts.merge(
            BitSet.valueOf(new long[] {subset}).stream()
                .mapToObj(items::get)
                .collect(Collectors.toSet()),
            1L,
            Long::sum);
      }
    }
    counts.values().removeIf(count -> count < minCount);
    return counts;
  }
}
