package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings.DateOrder;
import io.bordermine.formats.RowCondition;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.parsing.NumberText;
import io.bordermine.formats.schema.ColumnKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a cell that a condition does not list, but that may be a listed value in another
 * notation.
 */
public final class ConditionCheck {
  private static final Pattern NO_VALUE =
      Pattern.compile("(?i)|na[nt]|n/?a|null|none|\\\\N|#N/A|<NA>");

  private static final Pattern COMPACT_DATE = Pattern.compile("\\d{8}");

  private final RowCondition condition;
  private final boolean hasKeys;
  private final boolean hasDates;

  /** The values that a cell has exactly. */
  private final Set<String> foundValues = new HashSet<>();

  /** By value, the refusal that stands unless a cell has that value. */
  private final Map<String, InputException> deferredErrors = new LinkedHashMap<>();

  /**
   * The unquoted values. Each is classified once, because a column may have many distinct cells.
   */
  private final List<ListedValue> values;

  private record ListedValue(
      String text,
      List<BigDecimal> numbers,
      Map<DateOrder, LocalDate> dates,
      @Nullable LocalTime time,
      List<String> conjuncts,
      boolean isMissing,
      @Nullable Boolean flag) {}

  /** {@code hasKeys} is true for a column of items, ids or sites, whose numbers are no dates. */
  public ConditionCheck(RowCondition condition, boolean hasKeys) {
    this.hasKeys = hasKeys;
    hasDates = ColumnKind.classifyName(condition.column()) == ColumnKind.DATE;
    this.condition = condition;
    values =
        condition.values().stream()
            .filter(value -> !value.isQuoted())
            .map(RowCondition.Value::text)
            .map(text ->
                new ListedValue(
                    text,
                    parseNumbers(text),
                    DateParser.isDate(text) || COMPACT_DATE.matcher(text).matches()
                        ? DateParser.listDates(text)
                        : Map.of(),
                    DateParser.findTimeOfDay(text),
                    List.of(text.toLowerCase(Locale.ROOT).split(" and ", -1)),
                    NO_VALUE.matcher(text).matches(),
                    parseFlag(text)))
            .toList();
  }

  /** Adds a cell that the condition lists. */
  public void addListedCell(String cell) {
    foundValues.add(cell.toLowerCase(Locale.ROOT));
  }

  /** Checks a cell that the condition does not list. */
  public void checkCell(String cell) {
    for (ListedValue value : values) {
      boolean mayBeCode = !hasDates && CellValues.isNumber(cell) && CellValues.isNumber(value.text);
      boolean mayHaveDate = !(mayBeCode && hasKeys) && mayHaveDate(cell, value);
      if ((!value.numbers.isEmpty() && !Collections.disjoint(value.numbers, parseNumbers(cell)))
          || (mayHaveDate && !mayBeCode)
          || (value.isMissing && NO_VALUE.matcher(cell).matches())
          || (value.flag != null
              && value.flag.equals(parseFlag(cell))
              && !(isLetter(cell) && isLetter(value.text))
              && (value.numbers.isEmpty() || parseNumbers(cell).isEmpty()))) {
        throw createError(cell, value);
      }
      if (mayHaveDate
          || (value.conjuncts.size() > 1
              && value.conjuncts.contains(cell.toLowerCase(Locale.ROOT)))) {
        deferredErrors.computeIfAbsent(
            value.text.toLowerCase(Locale.ROOT), _ -> createError(cell, value));
      }
    }
  }

  /** A cell with the whole value shows that it is neither a conjunction nor a date. */
  public void checkColumn() {
    deferredErrors.forEach((value, error) -> {
      if (!foundValues.contains(value)) {
        throw error;
      }
    });
  }

  private InputException createError(String cell, ListedValue value) {
    return new InputException(
        ("the column '%s' has %s, which may mean the value '%s' of --where; list it as the file has it,"
                + " or write \"%3$s\" in double quotes if the two differ")
            .formatted(condition.column(), CellValues.quoteValue(cell), value.text));
  }

  /** A value without a time may stand for its whole date. Both texts have one order of fields. */
  private static boolean mayHaveDate(String cell, ListedValue value) {
    return !value.dates.isEmpty()
        && !Collections.disjoint(value.dates.entrySet(), DateParser.listDates(cell).entrySet())
        && (value.time == null
            || value.time.equals(
                Objects.requireNonNullElse(DateParser.findTimeOfDay(cell), LocalTime.MIDNIGHT)));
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
    // Access and Visual Basic write true as -1.
    if (text.equals("-1")) {
      return true;
    }
    boolean isFlag = !text.isEmpty() && !text.equals("?") && CellValues.isFlag(text);
    return isFlag ? CellValues.isTrue(text) : null;
  }

  /** Single letters are usually different codes. */
  private static boolean isLetter(String text) {
    return text.length() == 1 && Character.isLetter(text.charAt(0));
  }
}
