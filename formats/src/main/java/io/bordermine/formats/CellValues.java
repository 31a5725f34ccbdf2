package io.bordermine.formats;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the lists, quantities and flags in the cells of a table. */
final class CellValues {
  static final Pattern MISSING_VALUE =
      Pattern.compile("|nan|n/?a|null|none|\\\\N|#N/A|#[A-Z/0]+[!?]", Pattern.CASE_INSENSITIVE);

  private static final Pattern LIST =
      Pattern.compile("(?s)(?:frozenset\\()?[\\[{](.*)[\\]}]\\)?|c?\\((['\"\\d].*|)\\)");
  private static final Pattern ELEMENT =
      Pattern.compile("'((?:[^'\\\\]++|\\\\.)*+)'|\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^,\\s][^,]*");
  private static final Set<String> TRUE_VALUES = Set.of("1", "1.0", "true", "t", "yes", "y", "x");
  private static final Set<String> FALSE_VALUES =
      Set.of("", "0", "0.0", "false", "f", "no", "n", "?");
  private static final int QUANTITY_SCALE = 1_000_000;

  private CellValues() {}

  /** Parses a list as JSON, Python, R or PostgreSQL prints it; returns null for other text. */
  static @Nullable List<String> parseList(String cell) {
    Matcher list = LIST.matcher(cell);
    if (!list.matches()) {
      return null;
    }
    String content = Objects.requireNonNullElse(list.group(1), list.group(2));
    List<String> items = new ArrayList<>();
    // NumPy separates numbers by spaces.
    Matcher element =
        ELEMENT.matcher(
            HeaderCheck.isNumber(content.replace(" ", "")) ? content.replace(' ', ',') : content);
    while (element.find()) {
      String quoted = element.group(1) != null ? element.group(1) : element.group(2);
      items.add(
          quoted == null
              ? element.group().trim()
              : quoted.contains("\\") ? JsonLinesParser.parseString(element.group()) : quoted);
    }
    return items;
  }

  static boolean isFlag(String cell) {
    return isTrue(cell) || FALSE_VALUES.contains(cell.toLowerCase(Locale.ROOT));
  }

  static boolean isTrue(String cell) {
    return TRUE_VALUES.contains(cell.toLowerCase(Locale.ROOT));
  }

  /** Returns whether {@code cell} is a number below 0, written as -1, 1- or (1). */
  static boolean isNegative(String cell) {
    return cell.length() > 1
        && ("-\u2212(".indexOf(cell.charAt(0)) >= 0 || cell.endsWith("-"))
        && cell.chars().allMatch(character -> "-\u2212().,0123456789".indexOf(character) >= 0)
        && cell.chars().anyMatch(character -> character >= '1' && character <= '9');
  }

  /** Returns a quantity in millionths, so that sums are exact. */
  static long parseQuantity(String cell) {
    boolean negative = isNegative(cell);
    try {
      String digits = negative ? cell.replaceAll("[^\\d.,]", "") : cell;
      double quantity = new BigDecimal(digits.replace(',', '.')).doubleValue();
      return Math.round(Math.min(quantity, 1e9) * QUANTITY_SCALE) * (negative ? -1 : 1);
    } catch (NumberFormatException e) {
      throw new InputException("the quantity '" + cell + "' is not a number");
    }
  }
}
