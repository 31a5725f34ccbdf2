package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.parsing.TextRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rejects sample rows that have columns: in a basket, the position of an item has no meaning. */
public final class PositionalColumnCheck {
  private static final int MIN_ROW_COUNT = 3;
  private static final int SIGNIFICANT_ROW_COUNT = 5;
  private static final int MAX_RECEIPT_LINE_WIDTH = 8;
  private static final Pattern NUMBERED_NAME =
      Pattern.compile("(?:\\d\\d?\\W*)?(\\p{L}(?:\\D*\\p{L})?)(?:[\\W_]*\\d\\d?\\D*)?");

  private PositionalColumnCheck() {}

  /** Rejects a header above columns that are mostly flags or quantities. */
  public static void checkNotMatrix(TextRow header, List<TextRow> sample) {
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
  public static void checkNotPadded(List<TextRow> rows, List<String> nullValues) {
    for (TextRow row : rows) {
      String last = row.cells().getLast();
      if (!last.isEmpty()
          && !nullValues.contains(last)
          && last.equals(row.getCell(row.cells().size() - 2))
          && CellValues.MISSING_VALUE.matcher(last).matches()) {
        throw ItemCheck.createNullError(last);
      }
    }
  }

  /** Rejects rows unless each is only a list of items. {@code separator} is the option's value. */
  public static void checkBaskets(
      List<TextRow> rows, String separator, boolean splitStated, InputFormat format) {
    checkNotNumberMatrix(rows, format);
    String problem = rows.size() < MIN_ROW_COUNT ? null : findColumn(rows, separator, format);
    if (problem == null && !splitStated && rows.size() >= MIN_ROW_COUNT) {
      problem = findGroupedLines(rows);
    }
    if (problem != null) {
      throw new InputException(
          problem + ", or pass --input-format " + format + " only if every value is an item");
    }
  }

  /** Describes a position that has a meaning, and the remedy. */
  private static @Nullable String findColumn(
      List<TextRow> rows, String separator, InputFormat format) {
    List<List<String>> baskets = rows.stream().map(TextRow::getValues).toList();
    int width = baskets.get(rows.size() / 2).size();
    boolean rectangular =
        width > 1
            && baskets.stream().filter(row -> row.size() == width).count() >= 0.9 * rows.size();
    if (hasNumberedItems(baskets)) {
      return "the items differ by a number, which may be a quantity; "
          + ItemGrammar.QUANTITY_ADVICE;
    }
    for (int column : rectangular ? new int[0] : new int[] {1, 2, 3}) {
      if (rows.stream()
          .allMatch(row ->
              row.getCell(column - 1).equals(String.valueOf(row.getValues().size() - column)))) {
        return "value %d of each line is the number of values after it; remove the values up to it"
            .formatted(column);
      }
    }
    if (baskets.stream().allMatch(row -> row.getLast().equals("0"))
        || (rectangular
            && baskets.stream().anyMatch(row -> row.indexOf("0") < row.lastIndexOf("0")))) {
      return "zeros end or pad the lines; pass --null-value 0";
    }
    // A sorted attribute of FIMI data has one position too, but its rows are wide.
    boolean hasAttributes =
        (format == InputFormat.FIMI || rows.stream().allMatch(TextRow::isNumeric))
            && !(rectangular && width <= MIN_ROW_COUNT);
    if (isColumn(
        baskets, List::getFirst, rectangular && width <= MAX_RECEIPT_LINE_WIDTH, hasAttributes)) {
      return "the first value of each line may be a basket id, or another column, like a table; pass --separator %s %s"
          .formatted(
              separator,
              rows.getFirst().lineNumber() > 1
                  ? "with --basket-column and --item-column"
                  : "--header-rows 0 --basket-column 1" + (rectangular ? " --item-column 2" : ""));
    }
    if (format == InputFormat.BASKET_CSV && (rectangular || hasGaps(rows))) {
      return "the rows have equal lengths or gaps, like a table; pass --basket-column and --item-column for one item a"
          + " row (column numbers with --header-rows 0), or --one-hot or --quantity-matrix for a named column for each item";
    }
    if (isColumn(baskets, List::getLast, false, hasAttributes)) {
      return "the last value of each line never has another position, like a table column; remove it";
    }
    List<String> first = rows.getFirst().cells();
    return format == InputFormat.BASKET_CSV
            && first.size() > 1
            && first.equals(IntStream.range(0, first.size()).mapToObj(String::valueOf).toList())
            && rows.stream().allMatch(row -> row.cells().size() == first.size())
        ? "the first line numbers the columns; pass --header-rows 1"
        : null;
  }

  /** Returns whether the values at one position count up, or never have another position. */
  private static boolean isColumn(
      List<List<String>> baskets,
      Function<List<String>, String> getValue,
      boolean runsPossible,
      boolean hasAttributes) {
    if (baskets.stream().anyMatch(basket -> basket.size() < 2)) {
      return false;
    }
    List<String> values = baskets.stream().map(getValue).toList();
    Set<String> distinct = new LinkedHashSet<>(values);
    List<String> others =
        baskets.stream().flatMap(List::stream).filter(value -> !distinct.contains(value)).toList();
    boolean exclusive = others.size() == baskets.stream().mapToInt(row -> row.size() - 1).sum();
    boolean significant = distinct.size() >= SIGNIFICANT_ROW_COUNT;
    long[] numbers = distinct.stream().mapToLong(PositionalColumnCheck::parseLastDigits).toArray();
    long runCount =
        IntStream.range(0, values.size())
            .filter(index -> index == 0 || !values.get(index).equals(values.get(index - 1)))
            .count();
    boolean inRuns =
        runsPossible
            && distinct.size() == runCount
            && values.stream().allMatch(CellValues::hasDigit);
    boolean idsPossible = distinct.size() > 1 && (inRuns || distinct.size() == values.size());
    if (idsPossible
        && IntStream.range(1, numbers.length)
            .allMatch(index -> numbers[index] == numbers[index - 1] + 1)
        && (exclusive || significant)) {
      return true;
    }
    if (distinct.size() == values.size()) {
      // Unlike ids, the items of a few random baskets are all distinct only by chance.
      return exclusive && significant && 2 * Set.copyOf(others).size() <= others.size();
    }
    return exclusive
        && (idsPossible
            || (Set.copyOf(baskets).size() >= SIGNIFICANT_ROW_COUNT
                && (hasAttributes
                    ? values.getLast().matches("20\\d\\d[01]\\d[0-3]\\d")
                    : runsPossible || 2 * distinct.size() <= values.size() + 1)));
  }

  private static long parseLastDigits(String value) {
    String digits = value.replaceAll("\\D", "");
    return Long.parseLong("0" + digits.substring(Math.max(0, digits.length() - 18)));
  }

  /** Returns whether a third of the values are names that recur with another small number. */
  private static boolean hasNumberedItems(List<List<String>> baskets) {
    Map<String, Set<String>> spellings = new HashMap<>();
    List<String> names = new ArrayList<>();
    for (List<String> basket : baskets) {
      Set<String> basketNames = new HashSet<>();
      for (String value : Set.copyOf(basket)) {
        Matcher numbered = NUMBERED_NAME.matcher(value);
        String name = numbered.matches() ? numbered.group(1) : value;
        if (!basketNames.add(name)) {
          return false;
        }
        spellings.computeIfAbsent(name, _ -> new HashSet<>()).add(value);
        names.add(name);
      }
    }
    spellings.values().removeIf(values -> values.size() == 1);
    return spellings.size() > 1
        && 3 * names.stream().filter(spellings::containsKey).count() >= names.size();
  }

  /** Rejects lines of one value each, if the values are joined items or empty lines group them. */
  private static @Nullable String findGroupedLines(List<TextRow> rows) {
    if (rows.stream().anyMatch(row -> row.getValues().size() > 1)) {
      return null;
    }
    List<String> values = rows.stream().map(row -> row.getValues().getFirst()).toList();
    ItemCheck.checkNotJoined(values, values::contains, MIN_ROW_COUNT);
    long gapCount =
        IntStream.range(1, rows.size())
            .filter(index -> rows.get(index).lineNumber() > rows.get(index - 1).lineNumber() + 1)
            .count();
    return gapCount > 1 && gapCount < rows.size() - 1
        ? "empty lines may separate baskets of one item a line; write one basket a line"
        : null;
  }

  /** Returns whether most rows have an empty cell before a value, which padding never is. */
  private static boolean hasGaps(List<TextRow> rows) {
    return 2
            * rows.stream()
                .filter(row -> row.cells().subList(0, row.getValues().size()).contains(""))
                .count()
        >= rows.size();
  }

  /** Rejects rows of equal length, most of which repeat a number. */
  public static void checkNotNumberMatrix(List<TextRow> rows, InputFormat format) {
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

  private static List<String> getColumn(List<TextRow> rows, int column) {
    return rows.stream().map(row -> row.getCell(column)).toList();
  }
}
