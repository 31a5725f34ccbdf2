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
  private static final int MAX_TITLE_ROWS = 3;

  private final List<TextRow> rows;

  HeaderCheck(List<TextRow> rows) {
    this.rows = rows;
  }

  /** Rejects column names, a title, a comment, and text above rows of numbers. */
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
    checkTitles();
  }

  private void checkTitles() {
    int leadingCount = countLeadingIsolatedRows();
    for (int index = leadingCount - 1; index >= 0; index--) {
      if (rows.size() - index <= MIN_DATA_ROW_COUNT) {
        continue;
      }
      if (hasGapAbove(index + 1) && !hasGapAbove(index + 2)) {
        throw createHeaderError(index, "its values do not recur and an empty row follows");
      }
      String contrast =
          index < MAX_TITLE_ROWS
              ? TitleEvidence.findContrast(rows.get(index), rows.subList(index + 1, rows.size()))
              : null;
      if (contrast != null) {
        throw createHeaderError(index, "it has " + contrast + ", unlike the lines below");
      }
    }
    for (int index = Math.min(rows.size(), TextSample.MAX_HEADER_ROWS) - 1; index >= 0; index--) {
      TextRow row = rows.get(index);
      String firstValue = row.getValues().getFirst();
      if ((firstValue + " ").startsWith("# ")
          || (index == 0
              && (firstValue.startsWith("#") || firstValue.startsWith("```"))
              && isIsolated(0))) {
        throw createHeaderError(index, "it starts like a comment or a code fence");
      }
      if (!isNumeric(row) && isIsolated(index) && TitleEvidence.hasTitleWord(row)) {
        throw createHeaderError(index, "it is worded like one and its values do not recur");
      }
    }
  }

  private int countLeadingIsolatedRows() {
    int count = 0;
    while (count < Math.min(rows.size() - 1, TextSample.MAX_HEADER_ROWS)
        && !isNumeric(rows.get(count))
        && isIsolated(count)) {
      count++;
    }
    return count;
  }

  /**
   * Rejects leading rows whose values occur nowhere else, if that sets them apart from the rest.
   *
   * @param headerUnlikely whether the format is FIMI or stated, which requires more evidence
   */
  void checkIsolatedRows(boolean headerUnlikely) {
    int leadingCount = countLeadingIsolatedRows();
    long distinctRowCount =
        leadingCount == 0
            ? 0
            : rows.stream().skip(leadingCount).map(TextRow::cells).distinct().count();
    if (distinctRowCount >= (headerUnlikely ? SIGNIFICANT_ROW_COUNT : MIN_DATA_ROW_COUNT)) {
      // A header is at least as wide as most rows, and wide baskets are rarely isolated.
      List<String> values = rows.get(leadingCount - 1).getValues();
      int width = Math.min(2, values.size());
      boolean isPhrase = width == 1 && values.getFirst().contains(" ");
      long otherCount =
          IntStream.range(leadingCount, rows.size())
              .filter(index -> rows.get(index).getValues().size() >= width && isIsolated(index))
              .count();
      if (otherCount <= rows.size() / (isPhrase ? 2 : 50)) {
        throw createHeaderError(leadingCount - 1, "its values do not recur in the lines below");
      }
    }
  }

  void checkIndexHeader() {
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

  static boolean isNumber(String cell) {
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
