package io.bordermine.coordinator.results;

import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSelection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of the frequent itemsets that a request asked for.
 *
 * @param catalog the catalog at the time of the request, so that its result never changes
 */
public record ResultView(ItemsetFilter filter, ItemCatalog catalog, int topK) {
  public static final int NO_TOP_K = 0;
  public static final ResultView ALL =
      new ResultView(ItemsetFilter.NONE, ItemCatalog.EMPTY, NO_TOP_K);
  private static final int STRING_OVERHEAD_BYTES = 48;

  public boolean keepsAll() {
    return topK == NO_TOP_K && filter.equals(ItemsetFilter.NONE);
  }

  public ItemsetSelection selectMatches(FrequentItemsets itemsets) {
    return itemsets.selectAll().filter(filter, catalog);
  }

  public ItemsetSelection keepTop(ItemsetSelection matches) {
    return topK == NO_TOP_K ? matches : matches.keepTop(topK);
  }

  public long estimateByteCount() {
    return estimateByteCount(filter);
  }

  /** Estimates the heap memory of the filter's lists. */
  public static long estimateByteCount(ItemsetFilter filter) {
    return estimateByteCount(
        Stream.of(
                filter.include(),
                filter.exclude(),
                filter.includeCategories(),
                filter.excludeCategories(),
                List.of(filter.search()))
            .flatMap(List::stream));
  }

  static long estimateByteCount(Stream<String> strings) {
    return strings.mapToLong(text -> STRING_OVERHEAD_BYTES + 2L * text.length()).sum();
  }
}
