package io.bordermine.formats;

import io.bordermine.core.TextNormalization;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one CSV, JSON or Parquet file with named columns to baskets. */
final class TableReader {
  private static final char ID_SEPARATOR = '\u001F';
  private static final int MIN_MATRIX_ROW_COUNT = 3;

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

  private final boolean hasJoinedDate;
  private final int[] maxPaddedLengths;
  private final int[] minPlainLengths;
  private final Set<String> sites = new HashSet<>();
  private final Map<String, String> sitesByFoldedName = new HashMap<>();
  private Consumer<List<?>> rowObserver = _ -> {};
  private String dateText = "";
  private int dateCode = DateParser.NO_DATE;
  private long quantity;
  private long rowCount;
  private long emptyRowCount;
  private long filteredRowCount;

  /** For each column of a quantity matrix, the number of rows with a positive value. */
  private final long[] purchaseCounts;

  private boolean hasPlainCells;

  /** Whether text cells are printed lists, which the first one decides. */
  private @Nullable Boolean printedLists;

  /**
   * Creates a reader.
   *
   * @param partition further columns that have one value in the whole file
   * @param unusedColumnChecks gives the check that the table's files with these columns share
   */
  TableReader(
      List<String> fileHeader,
      Map<String, String> partition,
      InputSettings settings,
      Function<TableLayout, UnusedColumnCheck> unusedColumnChecks,
      ReceiptGrouper grouper,
      ChunkBuilder output) {
    this.fileHeader = fileHeader;
    this.settings = settings;
    this.grouper = grouper;
    this.output = output;
    List<String> header = new ArrayList<>(fileHeader);
    Map<String, String> columns = joinDateParts(partition, settings);
    hasJoinedDate = !columns.equals(partition);
    columns.keySet().stream().filter(name -> !fileHeader.contains(name)).forEach(header::add);
    partitionValues =
        header.stream()
            .skip(fileHeader.size())
            .map(name -> columns.getOrDefault(name, ""))
            .toList();
    layout = TableLayout.resolveColumns(header, settings);
    unusedColumnCheck = unusedColumnChecks.apply(layout);
    keyCheck = new NumberDamageCheck(settings.exponentsAllowed());
    keyValues = new String[header.size()];
    maxPaddedLengths = new int[header.size()];
    minPlainLengths = new int[header.size()];
    int[] itemColumns = layout.itemColumns();
    grouped =
        layout.basketColumns().length > 0
            || layout.siteColumn() >= 0
            || layout.dateColumn() >= 0
            || layout.quantityColumn() >= 0
            || settings.matrix() == InputSettings.Matrix.QUANTITIES;
    purchaseCounts = new long[header.size()];
    expectsLists =
        !settings.columns().containsKey(ColumnRole.ITEM)
            && TableLayout.isListName(header.get(itemColumns[0]));
    openEnded =
        settings.matrix() == null
            && !settings.columns().containsKey(ColumnRole.ITEM)
            && itemColumns.length > 1
            && itemColumns[itemColumns.length - 1] == header.size() - 1;
  }

  /** Replaces the partition columns of {@code --date-column year,month,day} with one column. */
  private static Map<String, String> joinDateParts(
      Map<String, String> partition, InputSettings settings) {
    String option = String.join(",", settings.columns().getOrDefault(ColumnRole.DATE, List.of()));
    List<String> names = List.of(option.split(",", -1));
    if (names.size() != 3 || !partition.keySet().containsAll(names)) {
      return partition;
    }
    Map<String, String> columns = new LinkedHashMap<>(partition);
    columns.put(option, String.join("-", names.stream().map(partition::get).toList()));
    names.forEach(columns::remove);
    return columns;
  }

  /** Returns whether three partition columns form the date. */
  boolean hasJoinedDate() {
    return hasJoinedDate;
  }

  /** Sets the consumer of the rows that have an item and meet the row filter. */
  void setRowObserver(Consumer<List<?>> observer) {
    rowObserver = observer;
  }

  TableLayout getLayout() {
    return layout;
  }

  List<String> getFileHeader() {
    return fileHeader;
  }

  /** Returns whether the rows go to the grouper. */
  boolean isGrouped() {
    return grouped;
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
    return settings.matrix() != null ? -1 : layout.itemColumns()[0];
  }

  boolean isQuantityColumn(int column) {
    return column == layout.quantityColumn()
        || (settings.matrix() == InputSettings.Matrix.QUANTITIES
            && Arrays.binarySearch(layout.itemColumns(), column) >= 0);
  }

  /** Rejects a JSON field that is not in the header, unless the user ignores it. */
  void checkIgnored(String name) {
    if (settings.columns().getOrDefault(ColumnRole.IGNORE, List.of()).stream()
        .noneMatch(names -> names.equals(name) || List.of(names.split(",")).contains(name))) {
      throw new InputException(
          "the field '%s' is not in the first lines; add it to the first line, or pass --ignore-column '%1$s'"
              .formatted(name));
    }
  }

  /**
   * Returns whether a cell of the only item column has been taken for one item, without an option
   * that says so.
   */
  boolean hasPlainCells() {
    return hasPlainCells;
  }

  /**
   * Adds a row whose cells are strings, empty if missing, or lists of strings. Returns false if the
   * row filter skips it.
   */
  boolean addRow(List<?> fileCells) {
    List<?> cells = partitionValues.isEmpty() ? fileCells : appendPartition(fileCells);
    rowCount++;
    if (!meetsFilter(cells)) {
      filteredRowCount++;
      return false;
    }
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
          unusedColumnCheck.addRow(grouped ? selectBasket(cells) : null, cell, cells);
          rowObserver.accept(cells);
          if (layout.quantityColumn() >= 0) {
            quantity =
                grouper
                    .getQuantityParser()
                    .parseQuantity(cells.get(layout.quantityColumn()).toString());
          }
        }
        started = true;
        addItems(cell, column);
      }
    }
    emptyRowCount += started ? 0 : 1;
    if (!grouped) {
      output.endBasket();
    } else if (!started && hasCompleteKey(cells)) {
      selectBasket(cells);
    }
    return true;
  }

  /**
   * Checks the partition columns in place of the rows, and returns whether the filter keeps them.
   */
  boolean checkPartition() {
    List<Object> cells = appendPartition(List.of());
    boolean accepted = meetsFilter(cells);
    if (accepted) {
      unusedColumnCheck.addRow(null, List.of(), cells);
      rowObserver.accept(cells);
    }
    return accepted;
  }

  private boolean meetsFilter(List<?> cells) {
    for (int index = 0; index < layout.filterColumns().length; index++) {
      if (!settings
          .rowFilter()
          .get(index)
          .acceptsCell(cells.get(layout.filterColumns()[index]).toString())) {
        return false;
      }
    }
    return true;
  }

  /** A row without an item states a receipt only if it has an id, and its site and date. */
  private boolean hasCompleteKey(List<?> cells) {
    return layout.basketColumns().length > 0
        && IntStream.concat(
                IntStream.of(layout.basketColumns()),
                IntStream.of(layout.siteColumn(), layout.dateColumn()))
            .noneMatch(column ->
                column >= 0
                    && CellValues.MISSING_VALUE.matcher(cells.get(column).toString()).matches());
  }

  /** Checks the evidence of all rows, and describes the reading. */
  String finishRows() {
    if (rowCount > 0 && emptyRowCount == rowCount) {
      throw new InputException(
          "the item column '%s' has no values; pass --item-column"
              .formatted(layout.header().get(layout.itemColumns()[0])));
    }
    keyCheck.checkExponents();
    for (int column : layout.itemColumns()) {
      if (purchaseCounts[column]
              >= Math.max(MIN_MATRIX_ROW_COUNT, rowCount - filteredRowCount - emptyRowCount)
          && !settings.columns().containsKey(ColumnRole.ITEM)) {
        throw new InputException(
            "the column '%s' is positive in every row, like an id or a total; pass --ignore-column '%1$s', or list the items with --item-column"
                .formatted(layout.header().get(column)));
      }
    }
    return "; rows: "
        + rowCount
        + layout.describeColumns()
        + (settings.rowFilter().isEmpty() ? "" : "; rows that --where skipped: " + filteredRowCount)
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
    if (settings.matrix() == InputSettings.Matrix.QUANTITIES) {
      if (!CellValues.isQuantity(cell.toString())) {
        throw new InputException(
            "the column '%s' has %s, which is no quantity; pass --ignore-column '%1$s' if it is no item"
                .formatted(layout.header().get(column), CellValues.quoteValue(cell.toString())));
      }
      quantity = grouper.getQuantityParser().parseQuantity(cell.toString());
      purchaseCounts[column] += quantity > 0 ? 1 : 0;
      if (quantity != 0) {
        addItem(layout.header().get(column));
      }
    } else if (settings.matrix() != null) {
      String name = layout.header().get(column);
      if (CellValues.isTrue(cell.toString())) {
        addItem(name);
      } else if (!CellValues.isFlag(cell.toString())) {
        throw new InputException(
            "the one-hot column '%s' has '%s', which is neither true nor false; pass %s--ignore-column '%1$s' if it is no item"
                .formatted(
                    name,
                    cell,
                    CellValues.isQuantity(cell.toString())
                        ? "--quantity-matrix in place of --one-hot if it is a quantity, or "
                        : ""));
      }
    } else if (cell instanceof List<?> items) {
      items.forEach(item -> addItem(item.toString()));
    } else {
      addText(cell.toString(), column);
    }
  }

  private void addText(String cell, int column) {
    List<String> items =
        layout.itemColumns().length > 1
                || Objects.equals(settings.itemSeparator(), InputSettings.NO_SEPARATOR)
            ? null
            : PrintedList.parseList(cell);
    if (printedLists == null) {
      printedLists = items != null;
    }
    // Among plain cells, one value in brackets is a code.
    if (printedLists ? items == null : items != null && items.size() != 1) {
      throw new InputException(
          "the item column has both lists and other text, such as %s; write every cell as a list, or pass --item-separator none if each is one item"
              .formatted(CellValues.quoteValue(cell)));
    }
    if (printedLists && items != null) {
      items.forEach(this::addItem);
    } else if (settings.itemSeparator() != null) {
      CellValues.splitCell(cell, settings.itemSeparator()).forEach(this::addItem);
    } else if (expectsLists) {
      throw new InputException(
          "pass --item-separator if a cell of column '%s' has several items, or else --item-column"
              .formatted(layout.header().get(column)));
    } else if (layout.basketColumns().length == 0 && layout.itemColumns().length == 1) {
      throw TableLayout.createMissingColumnError(layout.header(), ColumnRole.BASKET);
    } else {
      hasPlainCells = layout.itemColumns().length == 1;
      addItem(cell);
    }
  }

  private void addItem(String text) {
    String item = CellValues.readItem(text, settings.itemFormatting());
    if (item.isEmpty() || item.equals(settings.nullValue())) {
      return;
    }
    if (settings.nullValue() == null
        && (item.equalsIgnoreCase("total") || item.equalsIgnoreCase("subtotal"))) {
      throw new InputException(
          "the item '%s' may be a sum of other rows; pass --null-value '%1$s', or --null-value '' if it is a product"
              .formatted(item));
    }
    if (grouped) {
      grouper.addItem(item);
      if (layout.quantityColumn() >= 0 || settings.matrix() == InputSettings.Matrix.QUANTITIES) {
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
    return grouper.selectBasket(
        dateCode, readKey(cells, layout.siteColumn(), ColumnRole.SITE), basketId);
  }

  /** Returns one part of a basket's key, which is validated unless the previous row had it too. */
  private String readKey(List<?> cells, int column, ColumnRole role) {
    if (column < 0) {
      return "";
    }
    String previous = keyValues[column];
    Object cell = cells.get(column);
    if (cell.equals(previous)) {
      return previous;
    }
    if (role == ColumnRole.BASKET && cell instanceof String id) {
      cell = applyIdFormatting(id);
    }
    if (!(cell instanceof String value)
        || ((value.isEmpty() || !Character.isDigit(value.charAt(value.length() - 1)))
            && CellValues.MISSING_VALUE.matcher(value).matches())) {
      throw new InputException(
          "the %s column '%s' has no value; pass --footer-rows N to skip the last N rows%s"
              .formatted(
                  role.getLabel(),
                  layout.header().get(column),
                  role == ColumnRole.BASKET ? "" : ", or " + role.getOption() + " none"));
    }
    if (role == ColumnRole.BASKET && CellValues.isNumber(value)) {
      checkPadding(column, value);
    }
    if (role != ColumnRole.DATE) {
      keyCheck.addCode(value);
    }
    checkSpelling(value, role);
    keyValues[column] = value;
    return value;
  }

  /** No file shows whether the cluster has its ids with their direction marks and joiners. */
  private String applyIdFormatting(String id) {
    if (settings.itemFormatting() == InputSettings.ItemFormatting.KEEP
        || !TextNormalization.hasFormatting(id)) {
      return id;
    }
    if (settings.itemFormatting() == null) {
      throw new InputException(
          ("the basket id %s has invisible formatting characters, which releases before 0.4.0 stored;"
                  + " pass --item-formatting keep if the cluster has its ids with them, or else --item-formatting remove")
              .formatted(CellValues.quoteValue(id)));
    }
    return TextNormalization.removeFormatting(id);
  }

  /** Rejects an id with leading zeros in a column that also has a shorter id without them. */
  private void checkPadding(int column, String id) {
    if (id.length() > 1 && id.charAt(0) == '0') {
      maxPaddedLengths[column] = Math.max(maxPaddedLengths[column], id.length());
    } else if (minPlainLengths[column] == 0 || id.length() < minPlainLengths[column]) {
      minPlainLengths[column] = id.length();
    }
    if (minPlainLengths[column] > 0 && minPlainLengths[column] < maxPaddedLengths[column]) {
      throw new InputException(
          "some basket ids have leading zeros that shorter ids lack, which may divide a receipt; use one spelling");
    }
  }

  /** A second spelling of a site or basket id would divide its receipts. */
  private void checkSpelling(String value, ColumnRole role) {
    if (role == ColumnRole.SITE && sites.add(value)) {
      String other = sitesByFoldedName.put(CellValues.foldSpelling(value), value);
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
