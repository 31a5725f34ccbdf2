package io.bordermine.core.analysis;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Reads the baskets of a result, in its scope and at its cut, for its {@link ExtraMeasures}. */
public interface MeasureSource {
  /** Returns the values of at least {@code itemsets}, whose items are in {@code ITEM_ORDER}. */
  ItemsetValues sumValues(List<List<String>> itemsets);

  /**
   * Returns the profiles of at least {@code items}. Without items, it names at least the {@link
   * SizeProfiles#isCommon common} ones, and either all others or more than {@link
   * SizeProfiles#MAX_COMPLETE_ITEM_COUNT}. Their counts may then lack some sites.
   */
  SizeProfiles countSizes(List<String> items);

  /** Returns the profiles of {@code items} and of all that the adjusted lift models. */
  default SizeProfiles countSizesWithCommonItems(Collection<String> items) {
    Set<String> names = new TreeSet<>(countSizes(List.of()).countsByItem().keySet());
    names.addAll(items);
    names.remove(SizeProfiles.ALL_BASKETS);
    return countSizes(List.copyOf(names));
  }
}
