package io.bordermine.export;

import io.bordermine.export.TextBuffer.Fragment;
import java.util.function.DoubleFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Formats a run of equal numbers once. Rows are sorted by count, so most runs are long. */
final class CellCache {
  private final Column column;
  private final IntFunction<String> formatter;
  private final DoubleFunction<String> ratioFormatter;

  /** A race between threads only formats a cell again. */
  private @Nullable Cell lastCell;

  private record Cell(long valueBits, Fragment text) {}

  /**
   * Takes the {@code formatter} of a row's cell in {@code column}. A ratio, which may be costly to
   * compute, is passed to {@code ratioFormatter} instead.
   */
  CellCache(Column column, IntFunction<String> formatter, DoubleFunction<String> ratioFormatter) {
    this.column = column;
    this.formatter = formatter;
    this.ratioFormatter = ratioFormatter;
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
      String text =
          column instanceof Column.Ratios
              ? ratioFormatter.apply(Double.longBitsToDouble(valueBits))
              : formatter.apply(row);
      cell = new Cell(valueBits, Fragment.encodeText(text));
      lastCell = cell;
    }
    return cell.text();
  }
}
