package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.util.List;

/** One row of a text file, with trimmed cells. */
public record TextRow(long lineNumber, List<String> cells) {
  /** The number of leading rows in which a header is searched. */
  public static final int MAX_HEADER_ROWS = 20;

  /** Returns the cells that are not empty. */
  public List<String> getValues() {
    return cells.contains("") ? cells.stream().filter(cell -> !cell.isEmpty()).toList() : cells;
  }

  /** Returns the cell at {@code column}, which is empty if the row has none. */
  public String getCell(int column) {
    return column < 0 || column >= cells.size() ? "" : cells.get(column);
  }

  /** Rejects a table row that is too short, or that has a value beyond the header's columns. */
  public void checkWidth(int minCellCount, int headerCellCount) {
    if (cells.size() < minCellCount
        || (cells.size() > headerCellCount
            && !String.join("", cells.subList(headerCellCount, cells.size())).isEmpty())) {
      throw createWidthError(headerCellCount);
    }
  }

  public InputException createWidthError(int headerCellCount) {
    return new InputException(
        lineNumber,
        "the row has %d cells, but the header has %d; %s"
            .formatted(
                cells.size(),
                headerCellCount,
                cells.size() < headerCellCount
                    ? "complete it, or pass --footer-rows N if it is among the last N rows, or --header-rows %d if it is above the data"
                        .formatted(lineNumber)
                    : "a cell that contains the separator needs quotes, and a separator after the last cell must be in all rows or in none"));
  }

  private static long countSeparators(String text, char separator) {
    return text.chars().filter(character -> character == separator).count();
  }

  public boolean isNumeric() {
    for (String cell : cells) {
      if (!CellValues.isNumber(cell)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Rejects a quote that a later row closes by chance: the cell then has the separators of whole
   * rows.
   */
  public void checkQuotes(char separator, int width, String alternative) {
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
          // The last swallowed row has the cells before the one that closes the quote.
          && countSeparators(cell.lines().toList().getLast(), separator)
              >= Math.min(index, width - cells.size() + index)
          && countSeparators(cell, separator)
              >= (cell.lines().filter(line -> !line.isBlank()).count() - 1) * (width - 1)) {
        throw new InputException(
            lineNumber,
            "a quote is not closed in this line, so one cell has several rows; close it"
                + alternative);
      }
    }
  }
}
