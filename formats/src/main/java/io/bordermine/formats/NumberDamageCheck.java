package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Rejects codes that a spreadsheet or pandas has rewritten as floating-point numbers. */
final class NumberDamageCheck {
  private static final Pattern EXPONENT_NOTATION = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

  private NumberDamageCheck() {}

  /** Spreadsheets round long numbers in this notation, which makes different codes equal. */
  static void checkExponent(String value) {
    if (value.indexOf('+') > 0 && EXPONENT_NOTATION.matcher(value).matches()) {
      throw new InputException(
          "'" + value + "' is in exponent notation and may have lost digits; export codes as text");
    }
  }

  /** Also rejects 4011 beside 4011.0, which pandas writes in a column that has an empty cell. */
  static void checkItems(BasketBatch batch) {
    if (!batch.packedNames().containsAny("+.")) {
      return;
    }
    String[] names = batch.itemNames();
    Set<String> integerParts = new HashSet<>();
    for (String name : names) {
      checkExponent(name);
      if (name.endsWith(".0")
          && name.chars().filter(Character::isDigit).count() == name.length() - 1) {
        integerParts.add(name.substring(0, name.length() - 2));
      }
    }
    for (String name : names) {
      if (integerParts.contains(name)) {
        throw new InputException(
            "the items '%1$s' and '%1$s.0' both occur; export codes as text".formatted(name));
      }
    }
  }
}
