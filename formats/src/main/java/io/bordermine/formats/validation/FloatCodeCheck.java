package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.ItemException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rejects a column of codes that a program has rewritten as floating-point numbers. */
public final class FloatCodeCheck {
  private static final Pattern EXPONENT_NOTATION =
      Pattern.compile("\\d(?:[.,]\\d+)?([eE])\\+(\\d{1,3})");

  /** Three zeros may be a group of digits. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("\\d+[.,](00?|0{4,})");

  private final boolean exponentsAllowed;
  private final BitSet integerLengths = new BitSet();
  private final Map<Integer, String> exponentsByLength = new HashMap<>();

  public FloatCodeCheck(boolean exponentsAllowed) {
    this.exponentsAllowed = exponentsAllowed;
  }

  public void addCode(String code) {
    if (CellValues.isNumber(code)) {
      integerLengths.set(code.length());
    } else if (!exponentsAllowed
        && code.endsWith("0")
        && Character.isDigit(code.charAt(0))
        && ZERO_FRACTION.matcher(code).matches()) {
      throw new ItemException(
          code,
          "'%s' is a code that was converted to floating point; export codes as text, or pass --allow-float-codes if the fraction is part of the code"
              .formatted(code));
    } else if (!exponentsAllowed && code.indexOf('+') > 0) {
      Matcher notation = EXPONENT_NOTATION.matcher(code);
      if (notation.matches()) {
        // Spreadsheets write a capital E, and round.
        if (notation.group(1).equals("E")) {
          throw createError(code);
        }
        exponentsByLength.putIfAbsent(Integer.parseInt(notation.group(2)) + 1, code);
      }
    }
  }

  /**
   * A program that rounds rewrites every code of a length. R writes 9e+05 beside 900001, only where
   * that is exact.
   */
  public void checkExponents() {
    exponentsByLength.forEach((length, code) -> {
      if (!integerLengths.get(length)) {
        throw createError(code);
      }
    });
  }

  private static InputException createError(String code) {
    return new ItemException(
        code,
        "'"
            + code
            + "' is in exponent notation and may have lost digits; export codes as text, or pass --allow-exponents if they are exact");
  }
}
