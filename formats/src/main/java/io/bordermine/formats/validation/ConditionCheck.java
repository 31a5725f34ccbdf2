package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.RowCondition;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.parsing.NumberText;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a cell that a condition does not list, but that may be a listed value in another
 * notation.
 */
public final class ConditionCheck {
  private static final Pattern NO_VALUE =
      Pattern.compile("(?i)|na[nt]|n/?a|null|none|\\\\N|#N/A|<NA>");

  private final RowCondition condition;

  /**
   * The unquoted values. Each is classified once, because a column may have many distinct cells.
   */
  private final List<ListedValue> values;

  private record ListedValue(
      String text,
      List<BigDecimal> numbers,
      boolean isDate,
      boolean isMissing,
      @Nullable Boolean flag) {}

  public ConditionCheck(RowCondition condition) {
    this.condition = condition;
    values =
        condition.values().stream()
            .filter(value -> !value.isQuoted())
            .map(RowCondition.Value::text)
            .map(text ->
                new ListedValue(
                    text,
                    parseNumbers(text),
                    text.indexOf(':') < 0 && DateParser.isDate(text),
                    NO_VALUE.matcher(text).matches(),
                    parseFlag(text)))
            .toList();
  }

  /** Checks a cell that the condition does not list. */
  public void checkCell(String cell) {
    for (ListedValue value : values) {
      if ((!value.numbers.isEmpty() && !Collections.disjoint(value.numbers, parseNumbers(cell)))
          || (value.isDate && DateParser.mayHaveDate(cell, value.text))
          || (value.isMissing && NO_VALUE.matcher(cell).matches())
          || (value.flag != null
              && value.flag.equals(parseFlag(cell))
              && !(isLetter(cell) && isLetter(value.text)))) {
        throw new InputException(
            ("the column '%s' has %s, which may mean the value '%s' of --where; list it as the file has it,"
                    + " or write \"%3$s\" in double quotes if the two differ")
                .formatted(condition.column(), CellValues.quoteValue(cell), value.text));
      }
    }
  }

  /** Returns the numbers that {@code text} may mean. */
  private static List<BigDecimal> parseNumbers(String text) {
    NumberText number = NumberText.parseCell(text);
    if (number == null) {
      return List.of();
    }
    BigDecimal value = number.value().stripTrailingZeros();
    return number.isAmbiguous() ? List.of(value, value.scaleByPowerOfTen(3)) : List.of(value);
  }

  private static @Nullable Boolean parseFlag(String text) {
    boolean isFlag = !text.isEmpty() && !text.equals("?") && CellValues.isFlag(text);
    return isFlag ? CellValues.isTrue(text) : null;
  }

  /** Single letters are usually different codes. */
  private static boolean isLetter(String text) {
    return text.length() == 1 && Character.isLetter(text.charAt(0));
  }
}
