package io.bordermine.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A row filter's condition: the cell of {@code column} is one of {@code values}, or with {@code
 * negated} none.
 *
 * @param perRow whether the user stated that an empty cell is a value of its own row, and does not
 *     stand for the value in another row of its basket
 */
public record RowCondition(String column, boolean negated, List<Value> values, boolean perRow) {
  private static final Pattern VALUE =
      Pattern.compile(
          "(?: *\"(?<quoted>(?:[^\"]++|\"\")*+)\" *|(?! *\")(?<plain>[^,\\r\\n]*+))(?<end>,|\\z)");

  /** The operators, quotes, lists and wildcards of other filter languages. */
  private static final Pattern EXPRESSION =
      Pattern.compile(
          "(?is)[>~!^'`%\\[{\u2018\u201C\u201E].+|<.*[^>]|\\(.*[^)]|\\(['\"].*|.*=.*|(?=..).*[*|;].*|.*\\p{L}%|.* or .*");

  /** Three zeros after at most three digits may be a group of digits. */
  private static final Pattern ZERO_FRACTION =
      Pattern.compile("(?!-?[1-9]\\d{0,2}[.,]000$)(-?\\d+)[.,]0+");

  /** A listed value. Double quotes state that it is no expression, and has no other spelling. */
  public record Value(String text, boolean isQuoted) {}

  /** Parses {@code COLUMN=A,B} or {@code COLUMN!=A,B}. */
  public static RowCondition parseCondition(String text, boolean perRow) {
    int index = text.indexOf('=');
    boolean negated = index > 0 && text.charAt(index - 1) == '!';
    if (index < (negated ? 2 : 1)) {
      throw createSyntaxError(text);
    }
    List<Value> values = new ArrayList<>();
    Matcher matcher = VALUE.matcher(text);
    int start = index + 1;
    do {
      if (!matcher.region(start, text.length()).lookingAt()) {
        throw createSyntaxError(text);
      }
      String quoted = matcher.group("quoted");
      String value =
          CellValues.normalizeText(
              quoted == null ? matcher.group("plain") : quoted.replace("\"\"", "\""));
      if (quoted == null && EXPRESSION.matcher(value).matches()) {
        throw createSyntaxError(text);
      }
      values.add(new Value(value, quoted != null));
      start = matcher.end();
    } while (!matcher.group("end").isEmpty());
    return new RowCondition(
        text.substring(0, negated ? index - 1 : index), negated, List.copyOf(values), perRow);
  }

  private static InputException createSyntaxError(String text) {
    return new InputException(
        "--where must be COLUMN=A,B or COLUMN!=A,B, but is <%s>; it has no other operator and no wildcard, and only double quotes enclose a value that has such characters"
            .formatted(text));
  }

  /** Returns {@code value} as a condition must list it. */
  public static String formatValue(String value) {
    return value.contains(",") || value.startsWith("\"") || EXPRESSION.matcher(value).matches()
        ? '"' + value.replace("\"", "\"\"") + '"'
        : value;
  }

  /** Ignores case, character width, a final period and a zero fraction, as in True and 1.0. */
  public boolean acceptsCell(String cell) {
    String folded = foldValue(cell);
    return negated
        != values.stream()
            .anyMatch(value ->
                value.text.isEmpty() == cell.isEmpty()
                    && foldValue(value.text).equalsIgnoreCase(folded));
  }

  private static String foldValue(String text) {
    String folded = CellValues.foldSpelling(text);
    Matcher integer = ZERO_FRACTION.matcher(folded);
    return integer.matches() ? integer.group(1) : folded;
  }
}
