package io.bordermine.formats.validation;

import io.bordermine.formats.InputException;

/**
 * Rejects a table with too many returns for a till's export. A stock ledger, whose sales are
 * negative, has the same bytes.
 */
public final class SalesSignCheck {
  private static final int MIN_PURCHASES_PER_RETURN = 3;

  private long purchaseCount;
  private long returnCount;

  public void addBasket(boolean hasPurchase, boolean hasReturn) {
    purchaseCount += hasPurchase ? 1 : 0;
    returnCount += !hasPurchase && hasReturn ? 1 : 0;
  }

  public void checkCounts() {
    // One return beside a purchase is no evidence.
    if (returnCount > Math.min(1, purchaseCount)
        && returnCount * MIN_PURCHASES_PER_RETURN > purchaseCount) {
      throw new InputException(
          ("%d baskets have only negative quantities, and %d have a positive one; pass --sales-sign negative"
                  + " if a sale is negative, as in a stock ledger, or --sales-sign positive if they are returns")
              .formatted(returnCount, purchaseCount));
    }
  }
}
