package io.bordermine.formats;

import io.bordermine.core.TextNormalization;
import io.bordermine.formats.InputSettings.ItemFormatting;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the text, numbers and flags in the cells of a table. */
public final class CellValues {
  public static final Pattern MISSING_VALUE =
      Pattern.compile(
          "|nan|n/?a|null|none|\\\\N|#N/A|#[A-Z/0]+[!?]|\\p{Punct}+", Pattern.CASE_INSENSITIVE);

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
    if (TextNormalization.hasFormatting(text)) {
      String plain = TextNormalization.removeFormatting(text);
      if (plain.chars().allMatch(character -> character < 0x80)) {
        return plain;
      }
    }
    return normalizeText(text);
  }

  /** Normalizes an item, or throws if the result depends on {@code formatting} and that is null. */
  public static String readItem(String text, @Nullable ItemFormatting formatting) {
    String kept = normalizeText(text);
    if (formatting == ItemFormatting.KEEP || !TextNormalization.hasFormatting(kept)) {
      return kept;
    }
    String plain = normalizeItem(kept);
    if (formatting == null && !plain.equals(kept)) {
      throw new InputException(
          ("the item %s has invisible formatting characters, such as direction marks, which releases before 0.4.0 stored;"
                  + " pass --item-formatting keep if the cluster has its items with them, or else --item-formatting remove")
              .formatted(quoteValue(plain)));
    }
    return plain;
  }

  /** Returns a Boolean in lower case, because each program and file format has its own spelling. */
  public static String normalizeTag(String value) {
    return value.equalsIgnoreCase("true")
        ? "true"
        : value.equalsIgnoreCase("false") ? "false" : value;
  }

  public static List<String> normalizeItems(List<String> items) {
    return items.stream().map(CellValues::normalizeItem).toList();
  }

  /** Removes the differences that a reader of the text cannot see, and the spaces around it. */
  public static String normalizeText(String text) {
    return TextNormalization.normalizeText(text);
  }

  /**
   * Returns the start of {@code value} for a message, without characters that a terminal
   * interprets.
   */
  public static String quoteValue(String value) {
    StringBuilder quoted = new StringBuilder("'");
    for (int index = 0; index < Math.min(value.length(), MAX_QUOTED_LENGTH); index++) {
      quoted.append(Character.isISOControl(value.charAt(index)) ? '\uFFFD' : value.charAt(index));
    }
    return quoted.append(value.length() > MAX_QUOTED_LENGTH ? "...'" : "'").toString();
  }

  /** Removes the differences in letter case, character width and a final period. */
  public static String foldSpelling(String text) {
    String folded =
        Normalizer.normalize(normalizeItem(text), Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return folded.endsWith(".") ? folded.substring(0, folded.length() - 1) : folded;
  }

  public static String formatValues(List<String> values) {
    StringJoiner text =
        new StringJoiner(", ", "[", values.size() > MAX_LISTED_COUNT ? ", ...]" : "]");
    for (String value : values.subList(0, Math.min(values.size(), MAX_LISTED_COUNT))) {
      text.add(quoteValue(value));
    }
    return text.toString();
  }

  /** Returns whether {@code cell} has only ASCII digits, or is empty. */
  public static boolean isNumber(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (cell.charAt(index) < '0' || cell.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  public static boolean hasDigit(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (Character.isDigit(cell.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  public static List<String> splitCell(String cell, char separator) {
    List<String> parts = new ArrayList<>();
    for (var tokens = new StringTokenizer(cell, String.valueOf(separator));
        tokens.hasMoreTokens(); ) {
      parts.add(tokens.nextToken().trim());
    }
    return parts;
  }

  public static boolean isQuantity(String cell) {
    return QUANTITY.matcher(cell).matches();
  }

  public static boolean isFlag(String cell) {
    return isTrue(cell) || FALSE_VALUES.contains(cell.toLowerCase(Locale.ROOT));
  }

  public static boolean isTrue(String cell) {
    return TRUE_VALUES.contains(cell.toLowerCase(Locale.ROOT));
  }
}
