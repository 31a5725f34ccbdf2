package io.bordermine.export;

import io.bordermine.core.WeakCache;
import io.bordermine.export.TextBuffer.Fragment;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Encodes rows as JSON or CSV. Each item is escaped once, and an itemset row allocates nothing in
 * JSON. Several threads may encode ranges of rows at once.
 *
 * <p>An item list is a JSON array in CSV too. The cell then starts with a bracket, so a spreadsheet
 * reads it neither as a formula nor as a number, and no item text needs to be altered. The CSV for
 * Excel has {@link SpreadsheetText plain names} instead.
 */
public final class RowEncoder {
  static final int BLOCK_BYTES = 1 << 16;
  private static final int ESTIMATED_ROW_BYTES = 64;

  /** The blocks of a result, and the results of one plan, have the same array of labels. */
  private static final WeakCache<String[], ItemFragments> JSON_ITEMS =
      new WeakCache<>(labels -> new ItemFragments(labels.length, RowEncoder::encodeItem));

  private static final WeakCache<String[], ItemFragments> CSV_ITEMS =
      new WeakCache<>(
          labels -> new ItemFragments(labels.length, label -> escapeForCsv(encodeItem(label))));

  private static final WeakCache<String[], ItemFragments> EXCEL_ITEMS =
      new WeakCache<>(labels -> new ItemFragments(labels.length, SpreadsheetText::encodeItem));

  private final int rowCount;
  private final int separatorLength;
  private final Column[] columns;
  private final boolean csv;
  private final Fragment header;

  /** The text before each column. */
  private final Fragment[] prefixes;

  private final Fragment rowSuffix;
  private final Fragment lastRowSuffix;

  private final ItemFragments[] encodedItems;

  private final CellCache[] cellCaches;

  public static RowEncoder forNdjson(ResultColumns result) {
    return new RowEncoder(result, OutputFormat.NDJSON, "}\n", "}\n");
  }

  /** Returns an encoder of the elements of a JSON array, without its brackets. */
  public static RowEncoder forJsonElements(ResultColumns result) {
    return new RowEncoder(result, OutputFormat.NDJSON, "},", "}");
  }

  static RowEncoder forCsv(ResultColumns result, OutputFormat format) {
    return new RowEncoder(result, format, "\n", "\n");
  }

  private RowEncoder(ResultColumns result, OutputFormat format, String rowEnd, String lastRowEnd) {
    csv = format != OutputFormat.NDJSON;
    boolean excel = format == OutputFormat.EXCEL;
    separatorLength = (excel ? SpreadsheetText.ITEM_SEPARATOR : ",").length();
    List<Column> columnList = csv ? result.getColumns() : result.getJsonColumns();
    this.rowCount = result.getRowCount();
    this.columns = columnList.toArray(Column[]::new);
    String names = columnList.stream().map(Column::name).collect(Collectors.joining(","));
    header = Fragment.encodeText(csv ? names + rowEnd : "");
    prefixes = new Fragment[columns.length];
    encodedItems = new ItemFragments[columns.length];
    cellCaches = new CellCache[columns.length];
    String quote = csv ? "\"" : "";
    String cellEnd = "";
    for (int index = 0; index < columns.length; index++) {
      String prefix = index > 0 ? cellEnd + "," : csv ? "" : "{";
      prefix += csv ? "" : "\"" + columns[index].name() + "\":";
      cellEnd = "";
      if (columns[index] instanceof Column.ItemLists lists) {
        prefix += excel ? quote : quote + "[";
        cellEnd = excel ? quote : "]" + quote;
        encodedItems[index] =
            (excel ? EXCEL_ITEMS : csv ? CSV_ITEMS : JSON_ITEMS).getValue(lists.labels());
      } else if (columns[index] instanceof Column.Ratios ratios) {
        cellCaches[index] = new CellCache(ratios, _ -> "", this::formatRatio);
      } else if (columns[index] instanceof Column.Decimals decimals) {
        cellCaches[index] = new CellCache(decimals, decimals::formatValue, this::formatRatio);
      } else if (columns[index] instanceof Column.Texts texts) {
        cellCaches[index] =
            new CellCache(texts, row -> formatText(texts.values()[row], format), this::formatRatio);
      }
      prefixes[index] = Fragment.encodeText(prefix);
    }
    rowSuffix = Fragment.encodeText(cellEnd + rowEnd);
    lastRowSuffix = Fragment.encodeText(cellEnd + lastRowEnd);
  }

  public void writeRows(OutputStream output) throws IOException {
    writeRows(true, output);
  }

  void writeRows(boolean withHeader, OutputStream output) throws IOException {
    TextBuffer buffer = createBuffer();
    if (withHeader) {
      buffer.appendFragment(header);
    }
    int row = 0;
    do {
      while (row < rowCount && buffer.getSize() < BLOCK_BYTES) {
        appendRow(row++, buffer);
      }
      buffer.drainTo(output);
    } while (row < rowCount);
  }

  private TextBuffer createBuffer() {
    return new TextBuffer(
        (int) Math.min(BLOCK_BYTES + BLOCK_BYTES / 16, (long) ESTIMATED_ROW_BYTES * rowCount));
  }

  private void appendRow(int row, TextBuffer buffer) {
    for (int index = 0; index < columns.length; index++) {
      buffer.appendFragment(prefixes[index]);
      Column column = columns[index];
      if (column instanceof Column.ItemLists lists) {
        encodedItems[index].appendItems(lists, row, buffer);
        buffer.removeLastBytes(separatorLength);
      } else if (column instanceof Column.Counts counts) {
        buffer.appendCount(counts.values()[row]);
      } else {
        buffer.appendFragment(cellCaches[index].formatCell(row));
      }
    }
    buffer.appendFragment(row == rowCount - 1 ? lastRowSuffix : rowSuffix);
  }

  /** Returns the item as a JSON string followed by a comma. */
  private static String formatText(String text, OutputFormat format) {
    if (text.isEmpty()) {
      return format == OutputFormat.NDJSON ? "null" : "";
    }
    return switch (format) {
      case NDJSON -> quoteJson(text);
      case EXCEL -> '"' + SpreadsheetText.encodeText(text) + '"';
      default ->
          text.contains(",") || text.contains("\"") ? '"' + text.replace("\"", "\"\"") + '"' : text;
    };
  }

  private static String encodeItem(String label) {
    return quoteJson(label) + ",";
  }

  private static String quoteJson(String label) {
    StringBuilder text = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(label, text);
    return text.append('"').toString();
  }

  /** In some locales a spreadsheet splits at semicolons, even inside these quotes. */
  static String escapeForCsv(String json) {
    return json.replace("\"", "\"\"").replace(";", "\\u003b");
  }

  private String formatRatio(double value) {
    if (Double.isNaN(value)) {
      return csv ? "" : "null";
    }
    return csv || Double.isFinite(value) ? Double.toString(value) : "\"" + value + "\"";
  }
}
