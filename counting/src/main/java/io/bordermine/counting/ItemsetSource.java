package io.bordermine.counting;

import java.util.List;
import java.util.function.Supplier;

/** Baskets whose items and longer itemsets can be counted. */
interface ItemsetSource {
  int getBasketCount();

  /** Returns the count of each dictionary code. Only the first call reads the baskets. */
  int[] countItems();

  /**
   * Searches the itemsets of two or more {@code items}, and returns the guides that it created.
   *
   * @param codes the dictionary code of each rank
   * @param pairsOnly true if no guide extends a pair
   */
  <G extends SearchGuide> List<G> searchItemsets(
      Extensions items, int[] codes, boolean pairsOnly, Supplier<G> guideFactory);
}
