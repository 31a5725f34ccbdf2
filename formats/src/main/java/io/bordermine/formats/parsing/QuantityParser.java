package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.math.BigDecimal;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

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
  private static final Pattern AMBIGUOUS = Pattern.compile("\\+?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern WITH_POINT = createPattern("\\.", ",");
  private static final Pattern WITH_COMMA = createPattern(",", "\\.");

  private boolean hasDecimalPoint;
  private boolean hasDecimalComma;

  private static Pattern createPattern(String decimalMark, String groupMark) {
    return Pattern.compile(
        "[-+]?(?=%1$s?\\d)(\\d{1,3}(%2$s\\d{2,3}){0,5}%2$s\\d{3}|\\d*)(%1$s\\d*)?([eE][-+]?\\d{1,3})?"
            .formatted(decimalMark, groupMark));
  }

  /** Returns an encoding for {@link #decodeQuantity} that has the sign of the quantity. */
  public long parseQuantity(String cell) {
    return parseNumber(
        cell,
        number -> Math.round(Math.clamp(number.doubleValue(), -1e9, 1e9) * SCALE),
        "the quantity %s is not a number; correct it, or pass --quantity-column none to count every row");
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

  /** {@code errorFormat} takes the quoted cell. */
  @SuppressWarnings("AnnotateFormatMethod") // The arguments are not the caller's.
  public long parseNumber(
      String cell, ToLongFunction<BigDecimal> toMillionths, String errorFormat) {
    if (!cell.isEmpty() && cell.length() < 10 && CellValues.isNumber(cell)) {
      return (Long.parseLong(cell) * SCALE) << MARK_BITS;
    }
    boolean negative = CellValues.isNegative(cell);
    String digits = cell.replaceAll(negative ? "[^\\d.,]" : "[ ']", "");
    boolean ambiguous = AMBIGUOUS.matcher(digits).matches();
    boolean fitsPoint = WITH_POINT.matcher(digits).matches();
    boolean fitsComma = WITH_COMMA.matcher(digits).matches();
    if (!fitsPoint && !fitsComma) {
      throw new InputException(errorFormat.formatted(CellValues.quoteValue(cell)));
    }
    // In a number that fits both patterns, such as 0,500, the only mark is taken as decimal.
    boolean usesComma = fitsPoint ? fitsComma && digits.contains(",") : fitsComma;
    if (!ambiguous && (digits.contains(",") || digits.contains("."))) {
      hasDecimalComma |= usesComma;
      hasDecimalPoint |= !usesComma;
    }
    var number = new BigDecimal(digits.replace(usesComma ? "." : ",", "").replace(',', '.'));
    long millionths = toMillionths.applyAsLong(number) * (negative ? -1 : 1);
    return (millionths << MARK_BITS)
        | (!ambiguous ? 0 : usesComma ? AMBIGUOUS_COMMA : AMBIGUOUS_POINT);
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
