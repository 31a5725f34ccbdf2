package io.bordermine.formats.parsing;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cell that matches the grammar of numbers as a whole.
 *
 * @param value the signed value; the only mark of an ambiguous number is taken as decimal
 * @param decimalMark the mark that the text has or that its digit grouping implies, or 0
 * @param isAmbiguous whether the only mark may group digits, as in {@code 1,200}
 * @param currency the currency symbol, or an empty string
 */
public record NumberText(BigDecimal value, char decimalMark, boolean isAmbiguous, String currency) {
  /** Parsing a BigDecimal takes quadratic time. */
  private static final int MAX_LENGTH = 400;

  /** Exporters write the apostrophe so that a spreadsheet takes no sign for a formula. */
  private static final Pattern CELL =
      Pattern.compile(
          "'?(?<prefix>[-+(\\p{Sc} ]*+)(?<digits>[.,]?\\d(?:[\\d.,' ]*\\d)?(?:[.,](?! *-))?)"
              + "(?<exponent>[eE][-+]?\\d{1,3})?(?<suffix>[-)\\p{Sc} ]*+)");

  /** The prefix and suffix around {@code #}, without spaces and the currency symbol. */
  private static final Pattern SIGN = Pattern.compile("\\+?#|(?<minus>-#|#-|\\(#\\))");

  private static final Pattern CURRENCY = Pattern.compile("\\p{Sc}");
  private static final Pattern ACCOUNTING_ZERO = Pattern.compile("\\p{Sc} *-|- *\\p{Sc}");
  private static final Pattern AMBIGUOUS = Pattern.compile("(?!0[.,])\\d{1,3}[.,]\\d{3}");
  private static final Pattern UNGROUPED = Pattern.compile("\\d*(?:(?<mark>[.,])\\d*)?");

  /** Groups of three digits, or of two before the last as in India, with one group mark. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "\\d{1,3}(?<group>[.,' ])(?:(?:\\d{3}\\k<group>)*|(?:\\d{2}\\k<group>)*)\\d{3}"
              + "(?:(?!\\k<group>)(?<mark>[.,])\\d*)?");

  /** Returns null if any character of {@code cell} is outside the grammar. */
  public static @Nullable NumberText parseCell(String cell) {
    String text = cell.replace('\u2212', '-');
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    Matcher symbol = CURRENCY.matcher(text);
    String currency = symbol.find() ? symbol.group() : "";
    if (ACCOUNTING_ZERO.matcher(text).matches()) {
      return new NumberText(BigDecimal.ZERO, '\0', false, currency);
    }
    Matcher parts = CELL.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    String affixes = (parts.group("prefix") + '#' + parts.group("suffix")).replace(" ", "");
    Matcher sign = SIGN.matcher(CURRENCY.matcher(affixes).replaceFirst(""));
    String digits = parts.group("digits");
    String exponent = parts.group("exponent") == null ? "" : parts.group("exponent");
    Matcher number = UNGROUPED.matcher(digits);
    String groupMark = "";
    if (!number.matches()) {
      number = GROUPED.matcher(digits);
      if (!exponent.isEmpty() || !number.matches()) {
        return null;
      }
      groupMark = number.group("group");
    }
    if (!sign.matches()) {
      return null;
    }
    var value = new BigDecimal(digits.replace(groupMark, "").replace(',', '.') + exponent);
    return new NumberText(
        sign.group("minus") == null ? value : value.negate(),
        number.group("mark") != null ? number.group("mark").charAt(0) : inferMark(groupMark),
        exponent.isEmpty() && AMBIGUOUS.matcher(digits).matches(),
        currency);
  }

  private static char inferMark(String groupMark) {
    return switch (groupMark) {
      case "," -> '.';
      case "." -> ',';
      default -> '\0';
    };
  }
}
