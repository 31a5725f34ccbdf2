package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.util.OptionalLong;

/**
 * Parses the quantities, or the amounts, of one table. The value of {@code 1,200} depends on the
 * table's decimal mark, which only other cells can show, so a quantity keeps both values until all
 * rows are read.
 */
public final class QuantityParser {
  private static final int SCALE = 1_000_000;
  private static final int MARK_BITS = 2;
  private static final int AMBIGUOUS_POINT = 1;
  private static final int AMBIGUOUS_COMMA = 2;
  private boolean hasDecimalPoint;
  private boolean hasDecimalComma;

  /**
   * Returns an encoding for {@link #decodeQuantity} that has the sign of the quantity. With {@code
   * allowsCurrency}, the column has amounts whose sign shows a return.
   */
  public long parseQuantity(String cell, boolean allowsCurrency) {
    if (!cell.isEmpty() && cell.length() < 10 && CellValues.isNumber(cell)) {
      return encodeNumber(Long.parseLong(cell) * SCALE);
    }
    NumberText number = NumberText.parseCell(cell);
    if (number == null || !(allowsCurrency || number.currency().isEmpty())) {
      throw new InputException(
          "the quantity %s is not a number; write it like 2, -1 or 0.25, or pass --quantity-column none to count every row"
              .formatted(CellValues.quoteValue(cell)));
    }
    return addNumber(
        number, Math.round(Math.clamp(number.value().doubleValue(), -1e9, 1e9) * SCALE));
  }

  /** Returns the encoding of a number that has no decimal mark to resolve. */
  public static long encodeNumber(long millionths) {
    return millionths << MARK_BITS;
  }

  /** Returns the millionths of {@code encoding}, once all rows are read. */
  public OptionalLong resolveNumber(long encoding) {
    long withPoint = decodeQuantity(encoding, '.');
    long withComma = decodeQuantity(encoding, ',');
    return withPoint != withComma && hasDecimalPoint == hasDecimalComma
        ? OptionalLong.empty()
        : OptionalLong.of(hasDecimalComma ? withComma : withPoint);
  }

  /** Notes the decimal mark that {@code number} shows, and encodes its {@code millionths}. */
  public long addNumber(NumberText number, long millionths) {
    boolean usesComma = number.decimalMark() == ',';
    if (number.isAmbiguous()) {
      return encodeNumber(millionths) | (usesComma ? AMBIGUOUS_COMMA : AMBIGUOUS_POINT);
    }
    hasDecimalComma |= usesComma;
    hasDecimalPoint |= number.decimalMark() == '.';
    return encodeNumber(millionths);
  }

  /** Returns millionths, so that sums are exact. */
  public static long decodeQuantity(long encoding, char decimalMark) {
    long groupMark = decimalMark == '.' ? AMBIGUOUS_COMMA : AMBIGUOUS_POINT;
    return (encoding >> MARK_BITS) * ((encoding & groupMark) == 0 ? 1 : 1000);
  }

  /** Returns the sign of an item's sum in a basket, given that sum under each decimal mark. */
  public int getSign(long sumWithPoint, long sumWithComma, String item) {
    if ((sumWithPoint > 0) != (sumWithComma > 0) && hasDecimalPoint == hasDecimalComma) {
      throw new InputException(
          ("the quantities of %s in one basket cancel or not, depending on the decimal mark of a number such as"
                  + " 1,200 or 1.200; export quantities as text, without digit grouping and with 4 decimals")
              .formatted(CellValues.quoteValue(item)));
    }
    return Long.signum(hasDecimalComma ? sumWithComma : sumWithPoint);
  }
}
