package io.bordermine.export;

import io.bordermine.export.TextBuffer.Fragment;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes aligned columns for a terminal: numbers first, then the item lists. */
final class TextTable {
  /** Column widths come from the first rows, so that each later cell is formatted only once. */
  private static final int MEASURED_ROW_COUNT = 1000;

  private static final int MAX_PADDED_WIDTH = 60;
  private static final double MIN_PLAIN_RATIO = 1e-10;
  private static final String ITEM_SEPARATOR = ", ";
  private static final Fragment LINE_END = Fragment.encodeText("\n");
  private static final MathContext PRECISION = new MathContext(4);

  /** Control characters, line separators and bidirectional overrides. */
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\u2028-\\u202e\\u2066-\\u2069]");

  private TextTable() {}

  static void writeRows(ResultColumns result, OutputStream output) throws IOException {
    List<Column> columns =
        result.getColumns().stream()
            .sorted(Comparator.comparing(column -> column instanceof Column.ItemLists))
            .toList();
    Column.ItemLists lastColumn =
        columns.getLast() instanceof Column.ItemLists lists ? lists : null;
    List<Column> paddedColumns = columns.subList(0, columns.size() - (lastColumn == null ? 0 : 1));
    List<IntFunction<String>> formatters =
        paddedColumns.stream().map(TextTable::createFormatter).toList();
    int[] widths = paddedColumns.stream().mapToInt(column -> column.name().length()).toArray();
    for (int row = 0; row < Math.min(result.getRowCount(), MEASURED_ROW_COUNT); row++) {
      for (int index = 0; index < widths.length; index++) {
        int width = formatters.get(index).apply(row).length();
        widths[index] = Math.clamp(width, widths[index], MAX_PADDED_WIDTH);
      }
    }

    TextBuffer buffer = new TextBuffer(0);
    CellCache[] paddedCells = new CellCache[widths.length];
    for (int index = 0; index < paddedCells.length; index++) {
      Column column = columns.get(index);
      IntFunction<String> formatter = formatters.get(index);
      int width = widths[index];
      paddedCells[index] =
          new CellCache(
              column,
              row -> padCell(column, formatter.apply(row), width),
              value -> padCell(column, formatRatio(value), width));
      buffer.appendFragment(Fragment.encodeText(padCell(column, column.name(), width)));
    }
    if (lastColumn == null) {
      buffer.removeLastBytes(ITEM_SEPARATOR.length());
    }
    buffer.appendFragment(
        Fragment.encodeText(lastColumn == null ? "\n" : lastColumn.name() + "\n"));
    Fragment[] items =
        Arrays.stream(lastColumn == null ? new String[0] : lastColumn.labels())
            .map(label -> Fragment.encodeText(escapeItem(label) + ITEM_SEPARATOR))
            .toArray(Fragment[]::new);
    for (int row = 0; row < result.getRowCount(); row++) {
      appendRow(paddedCells, lastColumn, items, row, buffer);
      if (buffer.getSize() >= RowEncoder.BLOCK_BYTES) {
        buffer.drainTo(output);
      }
    }
    buffer.drainTo(output);
  }

  private static void appendRow(
      CellCache[] paddedCells,
      Column.@Nullable ItemLists lists,
      Fragment[] items,
      int row,
      TextBuffer buffer) {
    for (CellCache cells : paddedCells) {
      buffer.appendFragment(cells.formatCell(row));
    }
    if (lists != null) {
      for (int index = lists.offsets()[row]; index < lists.offsets()[row + 1]; index++) {
        buffer.appendFragment(items[lists.items()[index]]);
      }
    }
    // The gap after a padded cell has the same length.
    buffer.removeLastBytes(ITEM_SEPARATOR.length());
    buffer.appendFragment(LINE_END);
  }

  private static String padCell(Column column, String cell, int width) {
    String padding = " ".repeat(Math.max(0, width - cell.length()));
    return (column instanceof Column.ItemLists || column instanceof Column.Texts
            ? cell + padding
            : padding + cell)
        + "  ";
  }

  private static IntFunction<String> createFormatter(Column column) {
    return switch (column) {
      case Column.Texts texts ->
          row -> texts.values()[row].isEmpty() ? "(none)" : escapeUnprintable(texts.values()[row]);
      case Column.Decimals decimals -> {
        // One scale aligns the decimal points.
        int scale =
            Arrays.stream(decimals.values())
                .mapToInt(value -> value.stripTrailingZeros().scale())
                .reduce(0, Math::max);
        yield row -> decimals.values()[row].setScale(scale == 1 ? 2 : scale).toPlainString();
      }
      case Column.Counts counts -> row -> Long.toString(counts.values()[row]);
      case Column.Ratios ratios -> row -> formatRatio(ratios.values().applyAsDouble(row));
      case Column.ItemLists lists -> {
        String[] labels =
            Arrays.stream(lists.labels()).map(TextTable::escapeItem).toArray(String[]::new);
        yield row -> {
          StringJoiner cell = new StringJoiner(ITEM_SEPARATOR);
          for (int index = lists.offsets()[row]; index < lists.offsets()[row + 1]; index++) {
            cell.add(labels[lists.items()[index]]);
          }
          return cell.toString();
        };
      }
    };
  }

  static String escapeUnprintable(String text) {
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }

  private static String escapeItem(String label) {
    String printable = escapeUnprintable(label);
    return printable.contains(",") ? '"' + printable + '"' : printable;
  }

  private static String formatRatio(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "undefined" : Double.toString(value);
    }
    BigDecimal rounded = BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros();
    // A p-value can have 300 leading zeros.
    return Math.abs(value) < MIN_PLAIN_RATIO ? rounded.toString() : rounded.toPlainString();
  }
}
