package io.bordermine.coordinator.api;

import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSelection;

/**
 * The part of the frequent itemsets that a request asked for.
 *
 * @param catalog the catalog at the time of the request, so that its result never changes
 */
record ResultView(ItemsetFilter filter, ItemCatalog catalog, int topK, Disclosure disclosure) {
  static final int NO_TOP_K = 0;

  ItemsetSelection selectMatches(FrequentItemsets itemsets) {
    return itemsets.selectAll().filter(filter, catalog);
  }

  ItemsetSelection keepTop(ItemsetSelection matches) {
    return topK == NO_TOP_K ? matches : matches.keepTop(topK);
  }
}
