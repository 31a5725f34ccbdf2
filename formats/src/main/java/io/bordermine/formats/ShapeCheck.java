package io.bordermine.formats;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Rejects sample rows whose columns show that a row is not simply a list of items. */
final class ShapeCheck {
  private static final int MIN_ROW_COUNT = 3;
  private static final int SIGNIFICANT_RUN_COUNT = 10;
  private static final int MAX_RECEIPT_LINE_WIDTH = 8;

  private ShapeCheck() {}

  /** Rejects a header above columns that are mostly flags. */
  static void checkNotOneHot(TextRow header, List<TextRow> sample) {
    List<TextRow> rows = sample.subList(sample.indexOf(header) + 1, sample.size());
    int width = header.cells().size();
    if (rows.size() < 2
        || rows.getFirst().cells().size() != width
        || header.cells().stream().allMatch(CellValues::isFlag)) {
      return;
    }
    long flagColumnCount =
        IntStream.range(0, width)
            .filter(column ->
                rows.stream().allMatch(row -> CellValues.isFlag(row.getCell(column)))
                    && rows.stream().anyMatch(row -> !row.getCell(column).isEmpty()))
            .count();
    if (flagColumnCount >= 2 && 2 * flagColumnCount >= width) {
      throw new InputException(
          "the columns have only true and false values, as in a one-hot table; pass --one-hot, or --input-format basket-csv if the values are items");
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

  /** Rejects a first column that numbers the rows, or groups them as a basket id does. */
  static void checkNoIdColumn(List<TextRow> rows, String separator, InputFormat format) {
    if (rows.size() < MIN_ROW_COUNT) {
      return;
    }
    int width = rows.getFirst().cells().size();
    boolean equalWidths = width <= MAX_RECEIPT_LINE_WIDTH;
    boolean consecutive = true;
    Set<String> ids = new HashSet<>();
    String previousId = "";
    long previousNumber = -1;
    for (TextRow row : rows) {
      String id = row.cells().getFirst();
      String digits = id.replaceAll("\\D", "");
      if (row.getValues().size() < 2
          || digits.isEmpty()
          || (!id.equals(previousId) && !ids.add(id))) {
        return;
      }
      long number = Long.parseLong(digits.substring(Math.max(0, digits.length() - 18)));
      consecutive &= previousNumber < 0 || id.equals(previousId) || number == previousNumber + 1;
      equalWidths &= row.cells().size() == width;
      previousId = id;
      previousNumber = number;
    }
    boolean disjoint =
        rows.stream().flatMap(row -> row.cells().stream().skip(1)).noneMatch(ids::contains);
    boolean idShaped = ids.size() == rows.size() ? consecutive : equalWidths && ids.size() > 1;
    if (idShaped && (disjoint || (consecutive && ids.size() >= SIGNIFICANT_RUN_COUNT))) {
      throw new InputException(
          ("the first value of each line may be a basket id; pass --separator %s %s,"
                  + " or --input-format %s if it is an item")
              .formatted(
                  separator,
                  rows.getFirst().lineNumber() > 1
                      ? "with --basket-column and --item-column"
                      : "--header-rows 0 --basket-column 1"
                          + (ids.size() < rows.size() ? " --item-column 2" : ""),
                  format));
    }
  }
}
