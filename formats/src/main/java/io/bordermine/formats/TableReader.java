package io.bordermine.formats;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.StringTokenizer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Converts the rows of a CSV, JSON or Parquet table with named columns to baskets. */
final class TableReader implements Closeable {
  private static final Pattern MISSING_VALUE =
      Pattern.compile("|nan|n/?a|null|none|\\\\N|#N/A|#[A-Z/0]+[!?]", Pattern.CASE_INSENSITIVE);
  private static final Pattern TOTAL_LABEL =
      Pattern.compile("((grand |sub)?totals?|sum):?", Pattern.CASE_INSENSITIVE);

  private final List<String> header;
  private final InputSettings settings;
  private final TableLayout layout;
  private final ChunkBuilder output;
  private final DateParser dateParser;
  private final ReceiptGrouper grouper;
  private final boolean grouped;
  private final boolean expectsLists;
  private final Consumer<String> itemConsumer;
  private String basketId = "";
  private String site = "";
  private String dateText = "";
  private int dateCode = DateParser.NO_DATE;
  private long rowCount;
  private boolean hasItems;

  /**
   * Creates a reader.
   *
   * @param datesUsed false if dates only distinguish baskets, so that their order is irrelevant
   */
  TableReader(List<String> header, InputSettings settings, boolean datesUsed, ChunkBuilder output) {
    this.header = header;
    this.settings = settings;
    this.output = output;
    layout = TableLayout.resolveColumns(header, settings);
    dateParser = new DateParser(settings.dateOrder(), datesUsed);
    grouper = new ReceiptGrouper(dateParser, ReceiptGrouper.DEFAULT_BUFFER_BYTES);
    grouped = layout.basketColumn() >= 0 || layout.siteColumn() >= 0 || layout.dateColumn() >= 0;
    itemConsumer = grouped ? grouper::addItem : output::addItem;
    expectsLists =
        !settings.columns().containsKey(ColumnRole.ITEM)
            && TableLayout.isListName(header.get(layout.itemColumns()[0]));
  }

  /** Returns the indexes of the cells that {@link #addRow} reads. */
  int[] getUsedColumns() {
    return IntStream.concat(
            IntStream.of(layout.basketColumn(), layout.siteColumn(), layout.dateColumn()),
            IntStream.of(layout.itemColumns()))
        .filter(index -> index >= 0)
        .distinct()
        .toArray();
  }

  /** Reads CSV rows, except repeated headers and totals. */
  void readCsv(InputStream input, char separator, long firstLineNumber) throws IOException {
    int requiredCellCount =
        IntStream.of(getUsedColumns())
                .filter(index ->
                    layout.itemColumns().length == 1
                        || Arrays.binarySearch(layout.itemColumns(), index) < 0)
                .max()
                .orElse(0)
            + 1;
    Matcher totalLabel = TOTAL_LABEL.matcher("");
    CsvRows.readRows(
        input,
        separator,
        firstLineNumber,
        row -> {
          List<String> cells = row.cells();
          if (cells.equals(header)
              || (layout.itemColumns()[0] > 0
                  && startsWithLetter(cells.getFirst())
                  && totalLabel.reset(cells.getFirst()).matches())) {
            return;
          }
          row.checkWidth(requiredCellCount, header.size());
          try {
            addRow(cells);
          } catch (InputException e) {
            throw e.addLocation("line " + row.lineNumber());
          }
        });
  }

  /** Adds a row whose cells are strings, empty if missing, or lists of strings. */
  void addRow(List<?> cells) {
    rowCount++;
    boolean started = false;
    for (int column : layout.itemColumns()) {
      if (column < cells.size() && !cells.get(column).equals("")) {
        if (grouped && !started) {
          selectBasket(cells);
        }
        started = true;
        addItems(cells.get(column), column);
      }
    }
    if (!grouped) {
      output.endBasket();
    }
  }

  /** Emits the baskets that wait for the end of the table. */
  void finishTable() throws IOException {
    if (rowCount > 0 && !hasItems) {
      throw new InputException(
          "the item column '%s' has no values; pass --item-column"
              .formatted(header.get(layout.itemColumns()[0])));
    }
    grouper.emitBaskets(output, layout.basketColumn() >= 0);
  }

  @Override
  public void close() throws IOException {
    grouper.close();
  }

  private void addItems(Object cell, int column) {
    if (cell instanceof List<?> items) {
      items.forEach(item -> addItem(item.toString()));
    } else if (settings.itemSeparator() != null) {
      var tokens = new StringTokenizer(cell.toString(), settings.itemSeparator().toString());
      while (tokens.hasMoreTokens()) {
        addItem(tokens.nextToken().trim());
      }
    } else if (expectsLists) {
      throw new InputException(
          "pass --item-separator if a cell of column '%s' has several items, or else --item-column"
              .formatted(header.get(column)));
    } else if (layout.basketColumn() < 0 && layout.itemColumns().length == 1) {
      throw TableLayout.createMissingColumnError(header, ColumnRole.BASKET);
    } else {
      addItem(cell.toString());
    }
  }

  private void addItem(String item) {
    if (!item.isEmpty()) {
      itemConsumer.accept(item);
      hasItems = true;
    }
  }

  private void selectBasket(List<?> cells) {
    basketId =
        layout.basketColumn() < 0
            ? Long.toString(rowCount)
            : readKey(cells, layout.basketColumn(), ColumnRole.BASKET, basketId);
    site = readKey(cells, layout.siteColumn(), ColumnRole.SITE, site);
    String nextDateText = readKey(cells, layout.dateColumn(), ColumnRole.DATE, dateText);
    if (!nextDateText.equals(dateText)) {
      dateText = nextDateText;
      dateCode = dateParser.parseDate(dateText);
    }
    grouper.selectBasket(dateCode, site, basketId);
  }

  /** Returns one part of a basket's key, which is validated unless it equals {@code previous}. */
  private String readKey(List<?> cells, int column, ColumnRole role, String previous) {
    if (column < 0 || (!previous.isEmpty() && previous.equals(cells.get(column)))) {
      return previous;
    }
    if (!(cells.get(column) instanceof String value)
        || ((value.isEmpty() || !Character.isDigit(value.charAt(value.length() - 1)))
            && MISSING_VALUE.matcher(value).matches())) {
      throw new InputException(
          "the %s column '%s' has no value%s"
              .formatted(
                  role.getLabel(),
                  header.get(column),
                  role == ColumnRole.BASKET
                      ? ""
                      : "; to ignore it, pass " + role.getOption() + " none"));
    }
    NumberDamageCheck.checkExponent(value);
    return value;
  }

  private static boolean startsWithLetter(String cell) {
    return !cell.isEmpty() && Character.isLetter(cell.charAt(0));
  }
}
