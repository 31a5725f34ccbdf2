package io.bordermine.formats;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one CSV, JSON or Parquet file with named columns to baskets. */
final class TableReader {
  private static final char ID_SEPARATOR = '\u001F';

  private final List<String> fileHeader;
  private final List<String> partitionValues;
  private final InputSettings settings;
  private final TableLayout layout;
  private final ChunkBuilder output;
  private final ReceiptGrouper grouper;
  private final UnusedColumnCheck unusedColumnCheck;
  private final NumberDamageCheck keyCheck;
  private final boolean grouped;
  private final boolean expectsLists;
  private final boolean openEnded;

  /** The last validated value of each key column. */
  private final String[] keyValues;

  private final Set<String> sites = new HashSet<>();
  private final Map<String, String> sitesByFoldedName = new HashMap<>();
  private String dateText = "";
  private int dateCode = DateParser.NO_DATE;
  private long quantity;
  private long rowCount;
  private long emptyRowCount;

  /** Whether text cells are printed lists, which the first one decides. */
  private @Nullable Boolean printedLists;

  /**
   * Creates a reader.
   *
   * @param partition further columns that have one value in the whole file
   * @param datesUsed false if dates only distinguish baskets
   */
  TableReader(
      List<String> fileHeader,
      Map<String, String> partition,
      InputSettings settings,
      boolean datesUsed,
      ReceiptGrouper grouper,
      ChunkBuilder output) {
    this.fileHeader = fileHeader;
    this.settings = settings;
    this.grouper = grouper;
    this.output = output;
    List<String> header = new ArrayList<>(fileHeader);
    partition.keySet().stream().filter(name -> !fileHeader.contains(name)).forEach(header::add);
    partitionValues =
        header.stream()
            .skip(fileHeader.size())
            .map(name -> partition.getOrDefault(name, ""))
            .toList();
    layout = TableLayout.resolveColumns(header, settings);
    unusedColumnCheck = new UnusedColumnCheck(layout, settings, datesUsed);
    keyCheck = new NumberDamageCheck(settings);
    keyValues = new String[header.size()];
    int[] itemColumns = layout.itemColumns();
    grouped = layout.getUsedColumns().length > itemColumns.length;
    expectsLists =
        !settings.columns().containsKey(ColumnRole.ITEM)
            && TableLayout.isListName(header.get(itemColumns[0]));
    openEnded =
        !settings.oneHot()
            && !settings.columns().containsKey(ColumnRole.ITEM)
            && itemColumns.length > 1
            && itemColumns[itemColumns.length - 1] == header.size() - 1;
  }

  TableLayout getLayout() {
    return layout;
  }

  List<String> getFileHeader() {
    return fileHeader;
  }

  /** Returns whether the cells beyond the header are items too. */
  boolean isOpenEnded() {
    return openEnded;
  }

  /** Returns the file's columns that have a role. */
  int[] getUsedColumns() {
    return IntStream.of(layout.getUsedColumns())
        .filter(index -> index < fileHeader.size())
        .toArray();
  }

  /** Returns the first column with item codes, or -1 for a one-hot table. */
  int getItemColumn() {
    return settings.oneHot() ? -1 : layout.itemColumns()[0];
  }

  /** Adds a row whose cells are strings, empty if missing, or lists of strings. */
  void addRow(List<?> fileCells) {
    List<?> cells = partitionValues.isEmpty() ? fileCells : appendPartition(fileCells);
    rowCount++;
    int[] itemColumns = layout.itemColumns();
    int extraCount = openEnded ? Math.max(0, cells.size() - fileHeader.size()) : 0;
    boolean started = false;
    for (int index = 0; index < itemColumns.length + extraCount; index++) {
      int column =
          index < itemColumns.length
              ? itemColumns[index]
              : fileHeader.size() + index - itemColumns.length;
      Object cell = column < cells.size() ? cells.get(column) : "";
      if (!cell.equals("") && !cell.equals(settings.nullValue())) {
        if (!started) {
          unusedColumnCheck.addRow(
              grouped ? selectBasket(cells) : Long.valueOf(rowCount), cell, cells);
        }
        started = true;
        addItems(cell, column);
      }
    }
    emptyRowCount += started ? 0 : 1;
    if (!grouped) {
      output.endBasket();
    }
  }

  /** Checks the evidence of all rows, and describes the reading. */
  String finishRows() {
    if (rowCount > 0 && emptyRowCount == rowCount) {
      throw new InputException(
          "the item column '%s' has no values; pass --item-column"
              .formatted(layout.header().get(layout.itemColumns()[0])));
    }
    keyCheck.checkExponents();
    unusedColumnCheck.checkColumns(
        String.join(
            ",", IntStream.of(layout.basketColumns()).mapToObj(layout.header()::get).toList()));
    return "; rows: "
        + rowCount
        + layout.describeColumns()
        + (emptyRowCount == 0 ? "" : "; rows without an item skipped: " + emptyRowCount);
  }

  private List<Object> appendPartition(List<?> fileCells) {
    List<Object> cells = new ArrayList<>(keyValues.length);
    for (int index = 0; index < fileHeader.size(); index++) {
      cells.add(index < fileCells.size() ? fileCells.get(index) : "");
    }
    cells.addAll(partitionValues);
    return cells;
  }

  private void addItems(Object cell, int column) {
    if (settings.oneHot()) {
      String name = layout.header().get(column);
      if (CellValues.isTrue(cell.toString())) {
        addItem(name);
      } else if (!CellValues.isFlag(cell.toString())) {
        throw new InputException(
            "the one-hot column '%s' has '%s', which is neither true nor false; pass --ignore-column '%1$s' if it is no item"
                .formatted(name, cell));
      }
    } else if (cell instanceof List<?> items) {
      items.forEach(item -> addItem(item.toString()));
    } else {
      addText(cell.toString(), column);
    }
  }

  private void addText(String cell, int column) {
    if (printedLists == null) {
      printedLists = layout.itemColumns().length == 1 && CellValues.parseList(cell) != null;
    }
    if (printedLists) {
      List<String> items = CellValues.parseList(cell);
      if (items == null) {
        throw new InputException("expected a list of items, as in the first row");
      }
      items.forEach(this::addItem);
    } else if (settings.itemSeparator() != null) {
      var tokens = new StringTokenizer(cell, settings.itemSeparator().toString());
      while (tokens.hasMoreTokens()) {
        addItem(tokens.nextToken().trim());
      }
    } else if (expectsLists) {
      throw new InputException(
          "pass --item-separator if a cell of column '%s' has several items, or else --item-column"
              .formatted(layout.header().get(column)));
    } else if (layout.basketColumns().length == 0 && layout.itemColumns().length == 1) {
      throw TableLayout.createMissingColumnError(layout.header(), ColumnRole.BASKET);
    } else {
      addItem(cell);
    }
  }

  private void addItem(String item) {
    if (item.isEmpty() || item.equals(settings.nullValue())) {
      return;
    }
    if (item.contains("E+")) {
      // Fails here, where the line is known.
      keyCheck.addCode(item);
    }
    if (grouped) {
      grouper.addItem(item);
      if (layout.quantityColumn() >= 0) {
        grouper.addQuantity(quantity);
      }
    } else {
      output.addItem(item);
    }
  }

  private Object selectBasket(List<?> cells) {
    String basketId = null;
    for (int column : layout.basketColumns()) {
      String value = readKey(cells, column, ColumnRole.BASKET);
      basketId = basketId == null ? value : basketId + ID_SEPARATOR + value;
    }
    String nextDateText = readKey(cells, layout.dateColumn(), ColumnRole.DATE);
    if (!nextDateText.equals(dateText)) {
      dateText = nextDateText;
      dateCode = grouper.getDateParser().parseDate(dateText);
    }
    if (layout.quantityColumn() >= 0) {
      quantity = CellValues.parseQuantity(cells.get(layout.quantityColumn()).toString());
    }
    return grouper.selectBasket(
        dateCode, readKey(cells, layout.siteColumn(), ColumnRole.SITE), basketId);
  }

  /** Returns one part of a basket's key, which is validated unless the previous row had it too. */
  private String readKey(List<?> cells, int column, ColumnRole role) {
    if (column < 0) {
      return "";
    }
    String previous = keyValues[column];
    if (cells.get(column).equals(previous)) {
      return previous;
    }
    if (!(cells.get(column) instanceof String value)
        || ((value.isEmpty() || !Character.isDigit(value.charAt(value.length() - 1)))
            && CellValues.MISSING_VALUE.matcher(value).matches())) {
      throw new InputException(
          "the %s column '%s' has no value; pass --footer-rows N to skip the last N rows%s"
              .formatted(
                  role.getLabel(),
                  layout.header().get(column),
                  role == ColumnRole.BASKET ? "" : ", or " + role.getOption() + " none"));
    }
    if (role != ColumnRole.DATE
        && previous != null
        && previous.endsWith(".0") != value.endsWith(".0")
        && HeaderCheck.isNumber((previous + value).replace(".0", ""))) {
      throw new InputException(
          "the %s column has both '%s' and '%s'; export codes as text"
              .formatted(role.getLabel(), previous, value));
    }
    keyCheck.addCode(value);
    checkSpelling(value, role);
    keyValues[column] = value;
    return value;
  }

  /** A second spelling of a site or basket id would divide its receipts. */
  private void checkSpelling(String value, ColumnRole role) {
    if (role == ColumnRole.SITE && sites.add(value)) {
      String folded = Normalizer.normalize(value, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
      String other = sitesByFoldedName.put(folded.replaceFirst("\\.$", ""), value);
      if (other != null) {
        throw new InputException(
            "the site column has both '%s' and '%s'; use one spelling".formatted(other, value));
      }
    }
    for (int index = 0; role == ColumnRole.BASKET && index < value.length(); index++) {
      if (value.charAt(index) > '9' && Character.isDigit(value.charAt(index))) {
        throw new InputException("the basket id '" + value + "' has non-ASCII digits; use 0 to 9");
      }
    }
  }
}
