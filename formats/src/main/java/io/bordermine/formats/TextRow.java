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
}
