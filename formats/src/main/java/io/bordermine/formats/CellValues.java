package io.bordermine.formats;

import io.bordermine.core.TextNormalization;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.regex.Pattern;

/** Parses the text, numbers and flags in the cells of a table. */
public final class CellValues {
  static final Pattern MISSING_VALUE =
      Pattern.compile(
          "|nan|n/?a|null|none|\\\\N|#N/A|#[A-Z/0]+[!?]|\\p{Punct}+", Pattern.CASE_INSENSITIVE);

  /** Direction marks and invisible operators. */
  private static final String MARKS =
      "\\u034F\\u061C\\u180E\\u202A-\\u202E\\u2061-\\u2064\\u2066-\\u206F";

  /** After Latin text, a joiner or a variation selector changes no glyph either. */
  private static final Pattern FORMATTING =
      Pattern.compile(
          "(?<![^\\x00-\\u02FF])[" + MARKS + "\\u200C\\u200D\\uFE00-\\uFE0F]+|[" + MARKS + "]");

  private static final Set<String> TRUE_VALUES = Set.of("1", "1.0", "true", "t", "yes", "y", "x");
  private static final Set<String> FALSE_VALUES =
      Set.of("", "0", "0.0", "false", "f", "no", "n", "?");
  private static final int MAX_LISTED_COUNT = 8;
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Pattern QUANTITY = Pattern.compile("(-?\\d+([.,]\\d+)?)?");

  private CellValues() {}

  /**
   * Also removes the formatting characters that {@link #normalizeText} keeps, if the rest is ASCII.
   * In other text they can change how it is shown, and stored items and basket ids have them.
   */
  public static String normalizeItem(String text) {
    if (hasFormatting(text)) {
      String plain = normalizeText(FORMATTING.matcher(text).replaceAll(""));
      if (plain.chars().allMatch(character -> character < 0x80)) {
        return plain;
      }
    }
    return normalizeText(text);
  }

  public static List<String> normalizeItems(List<String> items) {
    return items.stream().map(CellValues::normalizeItem).toList();
  }

  static boolean hasFormatting(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= '\u034F') {
        return FORMATTING.matcher(text).find();
      }
    }
    return false;
  }

  /** Removes the differences that a reader of the text cannot see, and the spaces around it. */
  static String normalizeText(String text) {
    return TextNormalization.normalizeText(text);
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
    String folded =
        Normalizer.normalize(normalizeItem(text), Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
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
}
