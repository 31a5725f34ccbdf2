package io.bordermine.site.border.resources;

/**
 * The extent of moving counts to another position. Over the same baskets, the move of a smaller
 * plan is the more urgent one.
 *
 * @param basketCount the baskets that enter or leave the window
 * @param windowBasketCount the size of the window before the move
 */
public record CountMove(long itemsetCount, long basketCount, long windowBasketCount) {
  /** No move costs less than one over this share of the window. */
  private static final double MIN_WINDOW_SHARE = 1e-4;

  /** About the number of a large plan's itemsets whose counts a basket changes. */
  public static final int ITEMSETS_PER_BASKET = 50;

  /** Returns an estimate of the number of counts that change. */
  long countChangedItemsets() {
    return Math.min(itemsetCount, ITEMSETS_PER_BASKET * basketCount);
  }

  /** Returns the itemsets of a window scan with about the same cost. */
  double computeSize() {
    double windowShare = (double) basketCount / Math.max(1, windowBasketCount);
    return itemsetCount * Math.clamp(windowShare, MIN_WINDOW_SHARE, 1);
  }
}
