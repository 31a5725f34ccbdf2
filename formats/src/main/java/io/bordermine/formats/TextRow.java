package io.bordermine.formats;

import java.util.List;

/** One row of a text file, with trimmed cells. */
record TextRow(long lineNumber, List<String> cells) {
  /** Returns the cells that are not empty. */
  List<String> getValues() {
    return cells.contains("") ? cells.stream().filter(cell -> !cell.isEmpty()).toList() : cells;
  }
}
