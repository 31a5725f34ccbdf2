package io.bordermine.export;

import io.bordermine.export.TextBuffer.Fragment;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Formats a run of equal numbers once. Rows are sorted by count, so most runs are long. */
final class CellCache {
  private final Column column;
  private final IntFunction<String> formatter;

  /** A race between threads only formats a cell again. */
  private @Nullable Cell lastCell;

  private record Cell(long valueBits, Fragment text) {}

  /** Takes the {@code formatter} of a row's cell in {@code column}. */
  CellCache(Column column, IntFunction<String> formatter) {
    this.column = column;
    this.formatter = formatter;
  }

  Fragment formatCell(int row) {
    if (column instanceof Column.Counts counts) {
      return formatNumber(row, counts.values()[row]);
    }
    if (column instanceof Column.Ratios ratios) {
      return formatNumber(row, Double.doubleToRawLongBits(ratios.values().applyAsDouble(row)));
    }
    return Fragment.encodeText(formatter.apply(row));
  }

  private Fragment formatNumber(int row, long valueBits) {
    Cell cell = lastCell;
    if (cell == null || cell.valueBits() != valueBits) {
      cell = new Cell(valueBits, Fragment.encodeText(formatter.apply(row)));
      lastCell = cell;
    }
    return cell.text();
  }
}
