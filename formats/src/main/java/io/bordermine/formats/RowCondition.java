package io.bordermine.formats;

import java.util.List;

/**
 * A row filter's condition: the cell of {@code column} is one of {@code values}, or with {@code
 * negated} none.
 */
public record RowCondition(String column, boolean negated, List<String> values) {
  /** Parses {@code COLUMN=A,B} or {@code COLUMN!=A,B}. */
  public static RowCondition parseCondition(String text) {
    int index = text.indexOf('=');
    boolean negated = index > 0 && text.charAt(index - 1) == '!';
    if (index < (negated ? 2 : 1)) {
      throw new InputException(
          "--where must be COLUMN=VALUES or COLUMN!=VALUES, but is '" + text + "'");
    }
    List<TextRow> values = CsvRows.parseSample(text.substring(index + 1), ',');
    return new RowCondition(
        text.substring(0, negated ? index - 1 : index),
        negated,
        values.isEmpty() ? List.of("") : values.getFirst().cells());
  }

  /** Ignores case, because programs print the same Boolean as true, True and TRUE. */
  boolean acceptsCell(String cell) {
    for (String value : values) {
      if (value.equalsIgnoreCase(cell)) {
        return !negated;
      }
    }
    return negated;
  }
}
