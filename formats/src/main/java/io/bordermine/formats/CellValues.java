package io.bordermine.formats;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the text, lists, quantities and flags in the cells of a table. */
final class CellValues {
  static final Pattern MISSING_VALUE =
      Pattern.compile(
          "|nan|n/?a|null|none|\\\\N|#N/A|#[A-Z/0]+[!?]|\\p{Punct}+", Pattern.CASE_INSENSITIVE);

  private static final Pattern LIST =
      Pattern.compile("(?s)(?:frozenset\\()?[\\[{](.*)[\\]}]\\)?|c?\\((['\"\\d].*|)\\)");
  private static final Pattern ELEMENT =
      Pattern.compile("'((?:[^'\\\\]++|\\\\.)*+)'|\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^,\\s][^,]*");
  private static final Set<String> TRUE_VALUES = Set.of("1", "1.0", "true", "t", "yes", "y", "x");
  private static final Set<String> FALSE_VALUES =
      Set.of("", "0", "0.0", "false", "f", "no", "n", "?");
  private static final int QUANTITY_SCALE = 1_000_000;
  private static final int MAX_LISTED_COUNT = 8;
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Pattern QUANTITY = Pattern.compile("(-?\\d+([.,]\\d+)?)?");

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
            CellValues.isNumber(content.replace(" ", "")) ? content.replace(' ', ',') : content);
    while (element.find()) {
      String quoted = element.group(1) != null ? element.group(1) : element.group(2);
      // Python prints a missing element as None or nan, and JSON as null.
      if (quoted != null || !List.of("None", "nan", "null").contains(element.group().trim())) {
        items.add(
            normalizeText(
                quoted == null
                    ? element.group()
                    : quoted.contains("\\")
                        ? JsonLinesParser.parseString(element.group())
                        : quoted));
      }
    }
    return items;
  }

  /** Removes the differences that a reader of the text cannot see, and the spaces around it. */
  static String normalizeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= '\u00A0') {
        StringBuilder visible = new StringBuilder(text.length());
        for (int next = 0; next < text.length(); next++) {
          char character = text.charAt(next);
          if ("\u00AD\u200B\u200E\u200F\u2060".indexOf(character) < 0) {
            visible.append(
                Character.getType(character) == Character.SPACE_SEPARATOR ? ' ' : character);
          }
        }
        return Normalizer.normalize(visible, Normalizer.Form.NFC).trim();
      }
    }
    return text.trim();
  }

  /**
   * Returns the start of {@code value} for a message, without characters that a terminal
   * interprets.
   */
  static String quoteValue(String value) {
    StringBuilder quoted = new StringBuilder("'");
    for (int index = 0; index < Math.min(value.length(), MAX_QUOTED_LENGTH); index++) {
      quoted.append(Character.isISOControl(value.charAt(index)) ? '\uFFFD' : value.charAt(index));
    }
    return quoted.append(value.length() > MAX_QUOTED_LENGTH ? "...'" : "'").toString();
  }

  /** Removes the differences in letter case, character width and a final period. */
  static String foldSpelling(String text) {
    String folded = Normalizer.normalize(text, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return folded.endsWith(".") ? folded.substring(0, folded.length() - 1) : folded;
  }

  static String formatValues(List<String> values) {
    StringJoiner text =
        new StringJoiner(", ", "[", values.size() > MAX_LISTED_COUNT ? ", ...]" : "]");
    for (String value : values.subList(0, Math.min(values.size(), MAX_LISTED_COUNT))) {
      text.add(quoteValue(value));
    }
    return text.toString();
  }

  /** Returns whether {@code cell} has only ASCII digits, or is empty. */
  static boolean isNumber(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (cell.charAt(index) < '0' || cell.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  static boolean hasDigit(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (Character.isDigit(cell.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  static List<String> splitCell(String cell, char separator) {
    List<String> parts = new ArrayList<>();
    for (var tokens = new StringTokenizer(cell, String.valueOf(separator));
        tokens.hasMoreTokens(); ) {
      parts.add(tokens.nextToken().trim());
    }
    return parts;
  }

  static boolean isQuantity(String cell) {
    return QUANTITY.matcher(cell).matches();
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
    if (!cell.isEmpty() && cell.length() < 10 && isNumber(cell)) {
      return Long.parseLong(cell) * QUANTITY_SCALE;
    }
    boolean negative = isNegative(cell);
    try {
      String digits = negative ? cell.replaceAll("[^\\d.,]", "") : cell;
      // Of several separators, all but the last group digits.
      double quantity =
          new BigDecimal(digits.replaceAll("[ ']|[.,](?=.*[.,])", "").replace(',', '.'))
              .doubleValue();
      return Math.round(Math.min(quantity, 1e9) * QUANTITY_SCALE) * (negative ? -1 : 1);
    } catch (NumberFormatException e) {
      throw new InputException(
          "the quantity "
              + quoteValue(cell)
              + " is not a number; correct it, or pass --quantity-column none to count every row");
    }
  }
}
