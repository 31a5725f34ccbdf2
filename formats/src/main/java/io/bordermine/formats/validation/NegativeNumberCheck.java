package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.schema.ColumnKind;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds a negative number in one column of prices or quantities, with any unit. No cell shows
 * whether {@code R-5} is a number or a code, so the column decides.
 */
final class NegativeNumberCheck {
  /**
   * A sign or a parenthesis before the digits, or a sign or CR after them, but not {@code 12,-}.
   */
  private static final Pattern NEGATIVE =
      Pattern.compile(
          "(?=.*[1-9])(?:[^\\p{L}\\d]*[-\u2212\u2013(].*"
              + "|\\D*[-\u2212\u2013(][^\\p{L}\\d]*+\\d.*"
              + "|.*\\d ?\\p{Sc}? ?(?:[-\u2212\u2013]|CR)\\D*)");

  /** No code starts with a sign, so the letters after one do not count. */
  private static final Pattern OUTSIDE_UNIT =
      Pattern.compile("^[^\\p{L}\\d]*[-\u2212\u2013(].*|CR$|\\P{L}");

  private static final Pattern PLAIN_AMOUNT = Pattern.compile("\\d+[.,]\\d\\d");
  private static final int MAX_UNIT_COUNT = 1 << 10;

  private final boolean hasCodes;

  /** In a column of codes, whether the first cell with each sequence of letters had a sign. */
  private final Map<String, Boolean> hasSignByUnit = new HashMap<>(Map.of("", false));

  private boolean hasSignedCell;
  private boolean hasPlainAmount;
  private String lastCell = "";

  NegativeNumberCheck(String columnName) {
    hasCodes = ColumnKind.namesCode(columnName);
  }

  /** Returns whether the column has a negative number, now that it has {@code cell}. */
  boolean revealsNegativeNumber(String cell) {
    if (cell.equals(lastCell)) {
      return false;
    }
    lastCell = cell;
    boolean hasSign = hasSign(cell);
    if (!hasCodes || !CellValues.hasDigit(cell)) {
      return hasSign;
    }
    hasSignedCell |= hasSign;
    hasPlainAmount |= PLAIN_AMOUNT.matcher(cell).matches();
    // R-5 beside R5 or 5.00 is a number in any column.
    String unit = OUTSIDE_UNIT.matcher(cell).replaceAll("");
    if (hasSignByUnit.size() < MAX_UNIT_COUNT) {
      hasSignByUnit.putIfAbsent(unit, hasSign);
    }
    return (hasSignedCell && hasPlainAmount)
        || hasSignByUnit.getOrDefault(unit, hasSign) != hasSign;
  }

  private static boolean hasSign(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (cell.charAt(index) < ',' || cell.charAt(index) == '-' || cell.charAt(index) > '9') {
        return NEGATIVE.matcher(cell).matches();
      }
    }
    return false;
  }
}
