package io.bordermine.formats.validation;

import io.bordermine.formats.parsing.TextRow;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a CSV row that is wider than the header and than another row. Its extra cells may be
 * empty only because an unquoted separator has shifted an empty last column.
 */
public final class RowWidthCheck {
  private final int headerCellCount;
  private int minCellCount = Integer.MAX_VALUE;
  private @Nullable TextRow widestRow;

  public RowWidthCheck(int headerCellCount) {
    this.headerCellCount = headerCellCount;
  }

  public void addRow(TextRow row) {
    minCellCount = Math.min(minCellCount, row.cells().size());
    if (row.cells().size() > (widestRow == null ? headerCellCount : widestRow.cells().size())) {
      widestRow = row;
    }
    if (widestRow != null && widestRow.cells().size() > minCellCount) {
      throw widestRow.createWidthError(headerCellCount);
    }
  }
}
