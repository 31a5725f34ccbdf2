package io.bordermine.core.analysis;

import java.util.List;

/** Reads the baskets of a result, in its scope and at its cut, for its {@link ExtraMeasures}. */
public interface MeasureSource {
  /** Returns the values of at least {@code itemsets}, whose items are in {@code ITEM_ORDER}. */
  ItemsetValues sumValues(List<List<String>> itemsets);

  /**
   * Returns the profiles of at least {@code items}. Without items, it names at least the {@link
   * SizeProfiles#isCommon common} ones, whose counts may then lack some sites.
   */
  SizeProfiles countSizes(List<String> items);
}
