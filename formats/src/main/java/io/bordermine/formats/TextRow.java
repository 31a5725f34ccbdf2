package io.bordermine.formats;

import java.util.List;

/** One row of a text file, with trimmed cells. */
record TextRow(long lineNumber, List<String> cells) {
  /** Returns the cells that are not empty. */
  List<String> getValues() {
    return cells.contains("") ? cells.stream().filter(cell -> !cell.isEmpty()).toList() : cells;
  }

  /** Returns the cell at {@code column}, which is empty if the row has none. */
  String getCell(int column) {
    return column < 0 || column >= cells.size() ? "" : cells.get(column);
  }

  /** Rejects a table row that is too short, or that has a value beyond the header's columns. */
  void checkWidth(int minCellCount, int headerCellCount) {
    if (cells.size() < minCellCount
        || (cells.size() > headerCellCount
            && !String.join("", cells.subList(headerCellCount, cells.size())).isEmpty())) {
      throw new InputException(
          lineNumber,
          "the row has %d cells, but the header has %d%s"
              .formatted(
                  cells.size(),
                  headerCellCount,
                  cells.size() < minCellCount
                      ? "; pass --footer-rows N to skip the last N rows"
                      : "; a cell that contains the separator needs quotes"));
    }
  }

  boolean isNumeric() {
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
  void checkQuotes(char separator, int width, String alternative) {
    for (String cell : cells) {
      if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
          && cell.chars().filter(character -> character == separator).count()
              >= (cell.lines().filter(line -> !line.isBlank()).count() - 1) * (width - 1)) {
        throw new InputException(
            lineNumber,
            "a quote is not closed in this line, so one cell has several rows; close it"
                + alternative);
      }
    }
  }
}
