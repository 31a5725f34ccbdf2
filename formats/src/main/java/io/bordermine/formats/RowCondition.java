package io.bordermine.formats;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.text.Normalizer;
import java.util.List;

/**
 * A row filter's condition: the cell of {@code column} is one of {@code values}, or with {@code
 * negated} none.
 *
 * @param perRow whether the user stated that an empty cell is a value of its own row, and does not
 *     stand for the value in another row of its basket
 */
public record RowCondition(String column, boolean negated, List<String> values, boolean perRow) {
  /** Parses {@code COLUMN=A,B} or {@code COLUMN!=A,B}. */
  public static RowCondition parseCondition(String text, boolean perRow) {
    int index = text.indexOf('=');
    boolean negated = index > 0 && text.charAt(index - 1) == '!';
    if (index < (negated ? 2 : 1)) {
      throw new InputException(
          "--where must be COLUMN=VALUES or COLUMN!=VALUES, but is '" + text + "'");
    }
    List<String> values =
        CsvReader.builder()
            .trimWhitespacesAroundQuotes(true)
            .ofCsvRecord(text.substring(index + 1))
            .stream()
            .findFirst()
            .map(CsvRecord::getFields)
            .orElse(List.of(""));
    return new RowCondition(
        text.substring(0, negated ? index - 1 : index),
        negated,
        values.stream().map(CellValues::normalizeText).toList(),
        perRow);
  }

  /** Ignores case, character width and a final period: programs print true, True and TRUE. */
  public boolean acceptsCell(String cell) {
    boolean isPlain = !cell.endsWith(".") && Normalizer.isNormalized(cell, Normalizer.Form.NFKC);
    for (String value : values) {
      if (value.equalsIgnoreCase(cell)
          || (!isPlain
              && !value.isEmpty()
              && CellValues.foldSpelling(value).equals(CellValues.foldSpelling(cell)))) {
        return !negated;
      }
    }
    return negated;
  }
}
