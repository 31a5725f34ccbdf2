package io.bordermine.formats.validation;

import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.util.BitSet;
import java.util.LongSummaryStatistics;

/**
 * Rejects the basket id 0 if it may mark rows without a receipt: only its rows are scattered, or
 * the other ids do not continue it.
 */
public final class ZeroIdCheck {
  private static final int MAX_NUMBER_LENGTH = 18;

  // In a shuffled table with fewer other baskets, those may be whole by chance.
  private static final int MIN_SORTED_BASKET_COUNT = 2;
  private static final int MIN_UNSORTED_BASKET_COUNT = 8;

  private final LongSummaryStatistics otherNumbers = new LongSummaryStatistics();
  private BitSet tillFields = new BitSet();
  private long otherCodeCount;
  private boolean isOtherIdScattered;
  private boolean isUnsorted;
  private boolean isZeroScattered;
  private boolean hasZeroWithSeveralRows;

  /** States the indexes of the id's fields that number tills, which may start at 0. */
  public void setTillFields(BitSet fields) {
    tillFields = fields;
  }

  /**
   * Adds a row with an item.
   *
   * @param hasEarlierRow whether its basket already has such a row
   * @param isAdjacent whether the previous such row is of its basket
   */
  public void addRow(String id, boolean hasEarlierRow, boolean isAdjacent) {
    if (hasZeroField(id)) {
      isZeroScattered |= hasEarlierRow && !isAdjacent;
      hasZeroWithSeveralRows |= hasEarlierRow && CellValues.isNumber(id);
    } else if (hasEarlierRow) {
      isOtherIdScattered |= !isAdjacent;
    } else if (id.length() <= MAX_NUMBER_LENGTH && CellValues.isNumber(id)) {
      long number = Long.parseLong(id);
      isUnsorted |= number < otherNumbers.getMax();
      otherNumbers.accept(number);
    } else {
      otherCodeCount++;
    }
  }

  public void checkIds(String columnNames) {
    boolean isOutlier =
        otherNumbers.getCount() == 0
            ? otherCodeCount > 0
            : otherNumbers.getCount() > 1
                && otherNumbers.getMin() - 1 > otherNumbers.getMax() - otherNumbers.getMin();
    boolean isGrouped =
        !isOtherIdScattered
            && otherNumbers.getCount() + otherCodeCount
                >= (isUnsorted ? MIN_UNSORTED_BASKET_COUNT : MIN_SORTED_BASKET_COUNT);
    if ((isZeroScattered && isGrouped) || (hasZeroWithSeveralRows && isOutlier)) {
      throw new InputException(
          ("the basket id 0 in '%s' appears to mark rows without an id, which would form one basket; pass --where"
                  + " '%s!=0' to skip them, or --allow-zero-id if it is an id")
              .formatted(columnNames, columnNames.contains(",") ? "COLUMN" : columnNames));
    }
  }

  private boolean hasZeroField(String id) {
    boolean isZero = true;
    int field = 0;
    for (int index = 0; index < id.length(); index++) {
      char character = id.charAt(index);
      if (character != BasketChunk.ID_SEPARATOR) {
        isZero &= character == '0';
      } else if (isZero && !tillFields.get(field)) {
        return true;
      } else {
        isZero = true;
        field++;
      }
    }
    return isZero && (field == 0 || !tillFields.get(field));
  }
}
