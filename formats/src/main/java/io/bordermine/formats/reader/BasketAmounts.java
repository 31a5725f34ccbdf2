package io.bordermine.formats.reader;

import io.bordermine.core.Amounts;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.util.BitSet;
import java.util.List;

/** Adds up the amounts of each item in the lines of one basket at a time. */
final class BasketAmounts {
  private final AmountReader reader;
  private final List<String> itemNames;
  private final long[] sums;
  private final BitSet negativeCodes = new BitSet();

  /** The items that have a line whose quantity is not 0. */
  private final BitSet tradedCodes = new BitSet();

  private final boolean refusesReturns;
  private long magnitudeSum;
  private boolean hasValuedLine;
  private boolean hasUnvaluedLine;

  /** With {@code refusesReturns}, only a negative amount could show a return. */
  BasketAmounts(AmountReader reader, List<String> itemNames, boolean refusesReturns) {
    this.reader = reader;
    this.itemNames = itemNames;
    this.refusesReturns = refusesReturns;
    sums = new long[itemNames.size()];
  }

  void addLine(int code, long encoding, boolean hasZeroQuantity) {
    if (!hasZeroQuantity) {
      tradedCodes.set(code);
    }
    if (encoding == Amounts.NONE) {
      hasUnvaluedLine = true;
      return;
    }
    hasValuedLine = true;
    long amount = reader.resolveAmount(encoding);
    magnitudeSum = Amounts.addMagnitude(magnitudeSum, amount);
    sums[code] += amount;
    if (amount < 0) {
      negativeCodes.set(code);
    }
  }

  /**
   * Returns and forgets the amount of an item of the basket {@code basketId}, or {@link
   * Amounts#NONE}.
   */
  long takeAmount(int code, String basketId) {
    long sum = sums[code];
    if (hasValuedLine && hasUnvaluedLine) {
      throw new InputException(
          "only some rows of basket %s have a value; write one in each row, 0 included, or in none"
              .formatted(quoteId(basketId)));
    }
    if (refusesReturns && sum <= 0 && negativeCodes.get(code)) {
      throw new InputException(
          ("the values of %s in basket %s have no positive sum, which may be a return; name the value column with --quantity-column too"
                  + " to omit such items, or pass --quantity-column none")
              .formatted(CellValues.quoteValue(itemNames.get(code)), quoteId(basketId)));
    }
    if (sum != 0 && !tradedCodes.get(code)) {
      throw new InputException(
          ("%s in basket %s has a value but the quantity 0, so the basket's value would lack it; write the quantity 1,"
                  + " or skip such rows with --where 'COLUMN!=0' for the quantity column")
              .formatted(CellValues.quoteValue(itemNames.get(code)), quoteId(basketId)));
    }
    sums[code] = 0;
    tradedCodes.clear(code);
    negativeCodes.clear(code);
    return hasValuedLine ? sum : Amounts.NONE;
  }

  void endBasket() {
    magnitudeSum = 0;
    hasValuedLine = false;
    hasUnvaluedLine = false;
  }

  private static String quoteId(String basketId) {
    return CellValues.quoteValue(basketId.replace(BasketChunk.ID_SEPARATOR, ','));
  }
}
