package io.bordermine.export;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.regex.Pattern;

/** Writes aligned columns for a terminal: numbers first, then the item lists. */
final class TextTable {
  /** Column widths come from the first rows, so that each later cell is formatted only once. */
  private static final int MEASURED_ROW_COUNT = 1000;

  private static final int MAX_PADDED_WIDTH = 60;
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
    List<IntFunction<String>> formatters =
        columns.stream().map(TextTable::createFormatter).toList();
    int[] widths = columns.stream().mapToInt(column -> column.name().length()).toArray();
    for (int row = 0; row < Math.min(result.getRowCount(), MEASURED_ROW_COUNT); row++) {
      for (int index = 0; index < widths.length; index++) {
        int width = formatters.get(index).apply(row).length();
        widths[index] = Math.clamp(width, widths[index], MAX_PADDED_WIDTH);
      }
    }
    Writer writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    StringBuilder line = new StringBuilder();
    for (int row = -1; row < result.getRowCount(); row++) {
      line.setLength(0);
      for (int index = 0; index < widths.length; index++) {
        String cell = row < 0 ? columns.get(index).name() : formatters.get(index).apply(row);
        int padding = Math.max(0, widths[index] - cell.length());
        if (index == widths.length - 1) {
          line.append(cell).append('\n');
        } else if (columns.get(index) instanceof Column.ItemLists) {
          line.append(cell).repeat(' ', padding + 2);
        } else {
          line.repeat(' ', padding).append(cell).append("  ");
        }
      }
      writer.append(line);
    }
    writer.flush();
  }

  private static IntFunction<String> createFormatter(Column column) {
    return switch (column) {
      case Column.Counts counts -> row -> Long.toString(counts.values()[row]);
      case Column.Ratios ratios -> row -> formatRatio(ratios.values().applyAsDouble(row));
      case Column.ItemLists lists -> {
        String[] labels =
            Arrays.stream(lists.labels()).map(TextTable::escapeItem).toArray(String[]::new);
        yield row -> {
          StringJoiner cell = new StringJoiner(", ");
          for (int index = lists.offsets()[row]; index < lists.offsets()[row + 1]; index++) {
            cell.add(labels[lists.items()[index]]);
          }
          return cell.toString();
        };
      }
    };
  }

  private static String escapeItem(String label) {
    String printable =
        UNPRINTABLE
            .matcher(label)
            .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
    return printable.contains(",") ? '"' + printable + '"' : printable;
  }

  private static String formatRatio(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "undefined" : Double.toString(value);
    }
    return BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString();
  }
}
