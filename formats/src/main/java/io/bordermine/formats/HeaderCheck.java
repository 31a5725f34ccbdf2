package io.bordermine.formats;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rejects a file with one basket a row if its first rows may be a header or a title. Any text is a
 * valid item, so the evidence is statistical; journal/input-detection.md has the error rates.
 */
final class HeaderCheck {
  /** From this many rows on, a regular shape is no coincidence. */
  private static final int SIGNIFICANT_ROW_COUNT = 20;

  private static final int MIN_DATA_ROW_COUNT = 3;

  private final List<TextRow> rows;

  HeaderCheck(List<TextRow> rows) {
    this.rows = rows;
  }

  /** Rejects column names, a comment, and text above rows of numbers. */
  void checkLabels() {
    for (int index = 0; index < Math.min(rows.size(), TextSample.MAX_HEADER_ROWS); index++) {
      List<String> values = rows.get(index).getValues();
      int nameCount = 0;
      for (String value : values) {
        nameCount += !isNumber(value) && TableLayout.isColumnName(value) ? 1 : 0;
      }
      if (2 * nameCount >= values.size() && isIsolated(index)) {
        throw createHeaderError(index, "it has column names");
      }
    }
    int lastTextIndex = rows.size() - 1;
    while (lastTextIndex >= 0 && isNumeric(rows.get(lastTextIndex))) {
      lastTextIndex--;
    }
    if (lastTextIndex >= 0
        && lastTextIndex < TextSample.MAX_HEADER_ROWS
        && rows.size() - lastTextIndex > MIN_DATA_ROW_COUNT
        && rows.subList(0, lastTextIndex).stream().noneMatch(HeaderCheck::isNumeric)) {
      throw createHeaderError(lastTextIndex, "it has text and the lines below have only numbers");
    }
    if (!rows.isEmpty()) {
      String firstValue = rows.getFirst().getValues().getFirst();
      if ((firstValue.startsWith("#") || firstValue.startsWith("```")) && isIsolated(0)) {
        throw createHeaderError(0, "it starts like a comment or a code fence");
      }
    }
  }

  /**
   * Rejects leading rows whose values occur nowhere else, if that sets them apart from the rest.
   *
   * @param formatStated whether the user has stated the format, which requires more evidence
   */
  void checkIsolatedRows(boolean formatStated) {
    int leadingCount = 0;
    while (leadingCount < Math.min(rows.size() - 1, TextSample.MAX_HEADER_ROWS)
        && !isNumeric(rows.get(leadingCount))
        && isIsolated(leadingCount)) {
      leadingCount++;
      if (hasGapAbove(leadingCount)
          && rows.size() - leadingCount >= MIN_DATA_ROW_COUNT
          && !hasGapAbove(leadingCount + 1)) {
        throw createHeaderError(
            leadingCount - 1, "its values do not recur and an empty row follows");
      }
    }
    long distinctRowCount =
        leadingCount == 0
            ? 0
            : rows.stream().skip(leadingCount).map(TextRow::cells).distinct().count();
    if (distinctRowCount >= (formatStated ? SIGNIFICANT_ROW_COUNT : MIN_DATA_ROW_COUNT)) {
      // A header is at least as wide as most rows, and wide baskets are rarely isolated.
      int width = Math.min(2, rows.get(leadingCount - 1).getValues().size());
      long otherCount =
          IntStream.range(leadingCount, rows.size())
              .filter(index -> rows.get(index).getValues().size() >= width && isIsolated(index))
              .count();
      if (otherCount <= rows.size() / 50) {
        throw createHeaderError(leadingCount - 1, "its values do not recur in the lines below");
      }
    }
    if (hasIndexHeader()) {
      throw createHeaderError(0, "it numbers the columns");
    }
  }

  /** Returns whether nearly all rows have the same width, as in a table but not in baskets. */
  boolean isTable() {
    if (rows.size() < MIN_DATA_ROW_COUNT) {
      return false;
    }
    int width = rows.get(rows.size() / 2).getValues().size();
    if (width < 2
        || rows.stream().filter(row -> row.getValues().size() == width).count()
            < 0.9 * rows.size()) {
      return false;
    }
    Set<String> firstColumn =
        rows.stream().map(row -> row.cells().getFirst()).collect(Collectors.toSet());
    return rows.size() >= SIGNIFICANT_ROW_COUNT
        || (firstColumn.size() > 1
            && rows.stream()
                .flatMap(row -> row.cells().stream().skip(1))
                .noneMatch(firstColumn::contains));
  }

  static boolean isNumeric(TextRow row) {
    for (String cell : row.cells()) {
      if (!isNumber(cell)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether no value of the row at {@code index} occurs in a different row. */
  boolean isIsolated(int index) {
    Set<String> values = new HashSet<>(rows.get(index).getValues());
    for (int other = 0; other < rows.size(); other++) {
      if (other != index && !Collections.disjoint(values, rows.get(other).cells())) {
        return false;
      }
    }
    return true;
  }

  /** Detects the header {@code 0,1,2} that pandas writes above padded rows. */
  private boolean hasIndexHeader() {
    if (rows.size() <= MIN_DATA_ROW_COUNT) {
      return false;
    }
    List<String> values = rows.getFirst().getValues();
    return values.size() > 1
        && values.getFirst().equals("0")
        && IntStream.range(0, values.size())
            .allMatch(index -> values.get(index).equals(String.valueOf(index)))
        && rows.stream().allMatch(row -> row.cells().size() == rows.getFirst().cells().size());
  }

  private boolean hasGapAbove(int index) {
    return rows.get(index).lineNumber() > rows.get(index - 1).lineNumber() + 1;
  }

  private static boolean isNumber(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (cell.charAt(index) < '0' || cell.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  private InputException createHeaderError(int index, String evidence) {
    long lineNumber = rows.get(index).lineNumber();
    return new InputException(
        ("line %d may be a header or a title, because %s; pass --header-rows %d to skip it,"
                + " --header-rows 0 if it is a basket, or --basket-column and --item-column for a"
                + " file with one item a row")
            .formatted(lineNumber, evidence, lineNumber));
  }
}
