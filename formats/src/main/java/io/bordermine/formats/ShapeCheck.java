package io.bordermine.formats;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rejects sample rows that have columns: in a basket, the position of an item has no meaning. */
final class ShapeCheck {
  private static final int MIN_ROW_COUNT = 3;
  private static final int SIGNIFICANT_ROW_COUNT = 5;
  private static final int MAX_RECEIPT_LINE_WIDTH = 8;

  private ShapeCheck() {}

  /** Rejects a header above columns that are mostly flags or quantities. */
  static void checkNotMatrix(TextRow header, List<TextRow> sample) {
    List<TextRow> rows = sample.subList(sample.indexOf(header) + 1, sample.size());
    if (rows.size() < 2
        || rows.getFirst().cells().size() != header.cells().size()
        || header.cells().stream().allMatch(CellValues::isFlag)) {
      return;
    }
    List<String> otherNames = new ArrayList<>();
    int flagColumnCount = 0;
    int quantityColumnCount = 0;
    for (int column = 0; column < header.cells().size(); column++) {
      List<String> cells = getColumn(rows, column);
      String name = header.getCell(column);
      if (cells.stream().allMatch(CellValues::isFlag) && !String.join("", cells).isEmpty()) {
        flagColumnCount++;
      } else if (!CellValues.isNumber(name)
          && cells.stream().allMatch(CellValues::isQuantity)
          && cells.stream().anyMatch(cell -> cell.matches("0([.,]0+)?"))) {
        quantityColumnCount++;
      } else if (!name.isEmpty() && !ColumnRole.hasUsualName(name)) {
        otherNames.add(name);
      }
    }
    if (flagColumnCount + quantityColumnCount >= Math.max(2, otherNames.size())) {
      throw new InputException(
          "the table appears to have a column for each item; pass %s%s, or --input-format basket-csv if the values are items"
              .formatted(
                  quantityColumnCount == 0 ? "--one-hot" : "--quantity-matrix",
                  otherNames.isEmpty()
                      ? ""
                      : " and --ignore-column for those of the columns %s that are no items (their values are of another kind)"
                          .formatted(CellValues.formatValues(otherNames))));
    }
  }

  /** Rejects a marker such as {@code None} that fills the end of a row. */
  static void checkNotPadded(List<TextRow> rows) {
    for (TextRow row : rows) {
      String last = row.cells().getLast();
      if (!last.isEmpty()
          && last.equals(row.getCell(row.cells().size() - 2))
          && CellValues.MISSING_VALUE.matcher(last).matches()) {
        throw ItemCheck.createNullError(last);
      }
    }
  }

  /** Rejects rows unless each is only a list of items. {@code separator} is the option's value. */
  static void checkBaskets(
      List<TextRow> rows, String separator, boolean splitStated, InputFormat format) {
    checkNotNumberMatrix(rows, format);
    if (rows.size() < MIN_ROW_COUNT) {
      return;
    }
    String alternative = "pass --input-format " + format + " only if every value is an item";
    int width = rows.get(rows.size() / 2).getValues().size();
    long equalWidthCount = rows.stream().filter(row -> row.getValues().size() == width).count();
    boolean rectangular = width > 1 && equalWidthCount >= 0.9 * rows.size();
    if (!splitStated) {
      checkNotOneItemALine(rows, alternative);
    }
    if (!rectangular) {
      checkNoItemCount(rows, alternative);
    }
    checkNoIds(rows, rectangular && width <= MAX_RECEIPT_LINE_WIDTH, separator, alternative);
    checkNoZeroPadding(rows, rectangular, alternative);
    checkNotTable(rows, rectangular, format, separator, alternative);
    checkNoAttributes(rows, format, alternative);
  }

  private static void checkNoItemCount(List<TextRow> rows, String alternative) {
    for (int column = 0; column < MIN_ROW_COUNT; column++) {
      int index = column;
      if (rows.stream()
          .allMatch(row ->
              row.getCell(index).equals(String.valueOf(row.getValues().size() - index - 1)))) {
        throw new InputException(
            "value %d of each line is the number of values after it; remove the values up to it, or %s"
                .formatted(column + 1, alternative));
      }
    }
  }

  private static void checkNoIds(
      List<TextRow> rows, boolean runsPossible, String separator, String alternative) {
    List<String> ids = getColumn(rows, 0);
    if (isIdColumn(ids, rows, runsPossible)) {
      throw new InputException(
          "the first value of each line may be a basket id; pass --separator %s %s, or %s"
              .formatted(
                  separator,
                  rows.getFirst().lineNumber() > 1
                      ? "with --basket-column and --item-column"
                      : "--header-rows 0 --basket-column 1"
                          + (Set.copyOf(ids).size() < rows.size() ? " --item-column 2" : ""),
                  alternative));
    }
    List<String> lastValues = rows.stream().map(row -> row.getValues().getLast()).toList();
    if (lastValues.stream().allMatch(CellValues::isNumber) && isIdColumn(lastValues, rows, false)) {
      throw new InputException(
          "the last value of each line may be a basket id; remove it, or " + alternative);
    }
  }

  private static void checkNoZeroPadding(
      List<TextRow> rows, boolean rectangular, String alternative) {
    if (rows.stream().allMatch(row -> row.getValues().getLast().equals("0"))
        || (rectangular
            && rows.stream()
                .anyMatch(row ->
                    row.cells()
                        .subList(Math.max(0, row.cells().size() - 2), row.cells().size())
                        .equals(List.of("0", "0"))))) {
      throw new InputException(
          "zeros end or pad the lines; pass --null-value 0, or " + alternative);
    }
  }

  private static void checkNotTable(
      List<TextRow> rows,
      boolean rectangular,
      InputFormat format,
      String separator,
      String alternative) {
    int width = rows.get(rows.size() / 2).getValues().size();
    boolean distinct =
        rows.stream().map(TextRow::cells).distinct().count()
            >= Math.max(SIGNIFICANT_ROW_COUNT, 0.8 * rows.size());
    boolean hasNumberColumn =
        rectangular
            && width <= MIN_ROW_COUNT
            && (isNumberColumn(rows, 0) || isNumberColumn(rows, width - 1));
    if (format == InputFormat.BASKET_CSV
        ? rectangular || hasGaps(rows)
        : distinct && hasNumberColumn) {
      throw new InputException(
          "the rows have equal lengths or gaps, like a table; pass --separator "
              + separator
              + " with --basket-column and --item-column for one item a"
              + " row (column numbers with --header-rows 0), or --one-hot or --quantity-matrix for a named column"
              + " for each item; "
              + alternative
              + " whatever its column");
    }
    List<String> first = rows.getFirst().cells();
    if (format == InputFormat.BASKET_CSV
        && first.size() > 1
        && IntStream.range(0, first.size())
            .allMatch(index -> first.get(index).equals(String.valueOf(index)))
        && rows.stream().allMatch(row -> row.cells().size() == first.size())) {
      throw new InputException(
          "the first line numbers the columns; pass --header-rows 1, or " + alternative);
    }
  }

  /** Rejects values that describe a basket or its items, such as a store, a date or quantities. */
  private static void checkNoAttributes(
      List<TextRow> rows, InputFormat format, String alternative) {
    if (rows.stream().map(TextRow::cells).distinct().count() > MIN_ROW_COUNT
        && rows.stream()
            .allMatch(row ->
                !row.isNumeric() && row.getValues().stream().anyMatch(CellValues::isNumber))) {
      throw new InputException(
          "each line has both text and a number, which may be an id or a quantity; convert the file to one item a row, or "
              + alternative);
    }
    // In FIMI text and among numbers, a sorted attribute has one position too, but not the length
    // of a date.
    boolean anyValue =
        format == InputFormat.BASKET_CSV && !rows.stream().allMatch(TextRow::isNumeric);
    if (anyValue
        || getColumn(rows, 0).stream().allMatch(id -> id.matches("20\\d\\d[01]\\d[0-3]\\d"))) {
      checkNoOuterColumn(rows, "first", List::getFirst, alternative);
      checkNoOuterColumn(rows, "last", List::getLast, alternative);
    }
  }

  /** Rejects lines of one value each, if the values are joined items or empty lines group them. */
  private static void checkNotOneItemALine(List<TextRow> rows, String alternative) {
    if (rows.stream().allMatch(row -> row.getValues().size() == 1)) {
      List<String> values = rows.stream().map(row -> row.getValues().getFirst()).toList();
      ItemCheck.checkNotJoined(values, values::contains, MIN_ROW_COUNT);
      long gapCount =
          IntStream.range(1, rows.size())
              .filter(index -> rows.get(index).lineNumber() > rows.get(index - 1).lineNumber() + 1)
              .count();
      if (gapCount > 1 && gapCount < rows.size() - 1) {
        throw new InputException(
            "empty lines may separate baskets of one item a line; write one basket a line, or "
                + alternative);
      }
    }
  }

  private static boolean isNumberColumn(List<TextRow> rows, int column) {
    Set<String> values = Set.copyOf(getColumn(rows, column));
    return values.stream().allMatch(CellValues::isNumber)
        && rows.stream().flatMap(row -> row.cells().stream()).filter(values::contains).count()
            == rows.size();
  }

  /** Returns whether most rows have an empty cell before a value, which padding never is. */
  private static boolean hasGaps(List<TextRow> rows) {
    return 2
            * rows.stream()
                .filter(row -> row.cells().subList(0, row.getValues().size()).contains(""))
                .count()
        >= rows.size();
  }

  /**
   * Rejects a first or last value, such as a store or a remark, that never has another position.
   */
  private static void checkNoOuterColumn(
      List<TextRow> rows,
      String position,
      Function<List<String>, String> getOuterValue,
      String alternative) {
    List<List<String>> baskets =
        rows.stream().map(TextRow::getValues).filter(values -> values.size() > 1).toList();
    if (baskets.size() < rows.size() || Set.copyOf(baskets).size() < SIGNIFICANT_ROW_COUNT) {
      return;
    }
    // The first row may be a header, or lack the column.
    Set<String> outerValues =
        baskets.stream().skip(1).map(getOuterValue).collect(Collectors.toSet());
    if (2 * outerValues.size() <= baskets.size()
        && baskets.stream().skip(1).flatMap(List::stream).filter(outerValues::contains).count()
            == baskets.size() - 1) {
      throw new InputException(
          "the %s value of each line, such as %s, never has another position, like a column of a table; remove it, or %s"
              .formatted(
                  position,
                  CellValues.quoteValue(getOuterValue.apply(baskets.getLast())),
                  alternative));
    }
  }

  /** Rejects rows of equal length, most of which repeat a number. */
  static void checkNotNumberMatrix(List<TextRow> rows, InputFormat format) {
    int repetitiveCount = 0;
    for (TextRow row : rows) {
      if (row.cells().size() != rows.getFirst().cells().size() || !row.isNumeric()) {
        return;
      }
      repetitiveCount += new HashSet<>(row.getValues()).size() < row.getValues().size() ? 1 : 0;
    }
    if (rows.size() > 1 && 2 * repetitiveCount > rows.size()) {
      throw new InputException(
          "the rows have equal lengths and repeat numbers, like a matrix without item names; convert it to CSV with a"
              + " header and pass --one-hot or --quantity-matrix, or pass --input-format "
              + format
              + " if the numbers are items");
    }
  }

  /** An id has digits, and is consecutive or, in receipt lines, constant in runs of rows. */
  private static boolean isIdColumn(List<String> ids, List<TextRow> rows, boolean runsPossible) {
    Set<String> distinctIds = new HashSet<>();
    boolean consecutive = true;
    long previousNumber = -1;
    for (int index = 0; index < ids.size(); index++) {
      String digits = ids.get(index).replaceAll("\\D", "");
      boolean repeated = index > 0 && ids.get(index).equals(ids.get(index - 1));
      if (rows.get(index).getValues().size() < 2
          || (digits.isEmpty() && runsPossible)
          || (repeated ? !runsPossible : !distinctIds.add(ids.get(index)))) {
        return false;
      }
      long number = Long.parseLong("0" + digits.substring(Math.max(0, digits.length() - 18)));
      consecutive &= index == 0 || repeated || number == previousNumber + 1;
      previousNumber = number;
    }
    boolean disjoint =
        rows.stream().flatMap(row -> row.cells().stream()).filter(distinctIds::contains).count()
            == ids.size();
    boolean significant = distinctIds.size() >= SIGNIFICANT_ROW_COUNT;
    // Unlike ids, the items of a few random baskets are all distinct only by chance.
    boolean itemsRecur =
        2
                * rows.stream()
                    .flatMap(row -> row.getValues().stream())
                    .filter(cell -> !distinctIds.contains(cell))
                    .distinct()
                    .count()
            <= rows.stream().mapToInt(row -> row.getValues().size() - 1).sum();
    return distinctIds.size() > 1
        && (consecutive
            ? disjoint || significant
            : disjoint && (distinctIds.size() < ids.size() || (significant && itemsRecur)));
  }

  private static List<String> getColumn(List<TextRow> rows, int column) {
    return rows.stream().map(row -> row.getCell(column)).toList();
  }
}
