package io.bordermine.formats.reader;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.QuantityPosition;
import io.bordermine.formats.parsing.AttachedQuantity;
import io.bordermine.formats.parsing.ChunkBuilder;
import io.bordermine.formats.parsing.PrintedList;
import io.bordermine.formats.parsing.RowSink;
import io.bordermine.formats.schema.ColumnKind;
import io.bordermine.formats.schema.IdColumn;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.UnassignedColumnCheck;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one CSV, JSON or Parquet file with named columns to baskets. */
final class TableReader implements RowSink {

  private static final int MIN_MATRIX_ROW_COUNT = 3;
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub[ -]?)?totals?:?");

  /** A total only if it is a null value, since it may be a product too. */
  private static final Pattern SUM_LABEL = Pattern.compile("(?i)sum:?");

  private final List<String> fileHeader;
  private final List<String> partitionValues;
  private final InputSettings settings;
  private final TableLayout layout;
  private final ChunkBuilder output;
  private final ReceiptGrouper grouper;
  private final UnassignedColumnCheck columnCheck;

  private final KeyReader keys;
  private final RowFilter rowFilter;
  private final FillDown fillDown;
  private final TagReader tags;
  private final boolean hasQuantities;
  private final boolean hasAmountsAsQuantities;
  private final @Nullable QuantityPosition quantityPosition;
  private final boolean grouped;
  private final boolean expectsLists;
  private final boolean openEnded;

  private long quantity;

  /** The row's cells of the value column, one for each item; empty if it has no amounts. */
  private List<?> amountCells = List.of();

  private boolean hasSingleAmount;

  /** The row's items so far, including the empty ones of a list. */
  private int rowItemCount;

  private long rowCount;
  private long emptyRowCount;
  private long filteredRowCount;

  /** For each column of a quantity matrix, the number of rows with a positive value. */
  private final long[] purchaseCounts;

  private boolean hasPlainCells;
  private boolean hasBasketRows;

  /** Whether text cells are printed lists, which the first one decides. */
  private @Nullable Boolean printedLists;

  /** Whether attached quantities have a multiplication sign, which the first one decides. */
  private @Nullable Boolean hasFactors;

  /**
   * Creates a reader.
   *
   * @param layout the file's columns, followed by those of {@code partition}
   * @param partition the result of {@link #readPartition}
   */
  TableReader(
      TableLayout layout,
      Map<String, String> partition,
      List<IdColumn> idColumns,
      InputSettings settings,
      UnassignedColumnCheck columnCheck,
      TagReader tags,
      ReceiptGrouper grouper,
      ChunkBuilder output) {
    this.layout = layout;

    this.settings = settings;
    this.columnCheck = columnCheck;
    this.grouper = grouper;
    this.output = output;
    List<String> header = layout.header();
    fileHeader = header.subList(0, header.size() - partition.size());
    partitionValues = List.copyOf(partition.values());
    keys =
        new KeyReader(
            layout, idColumns, settings, grouper, columnCheck.findTimeColumn().orElse(null));
    rowFilter = new RowFilter(layout, settings.rowFilter());
    fillDown = new FillDown(layout);
    this.tags = tags;
    QuantityPosition position = settings.quantities().position();
    quantityPosition = position == QuantityPosition.NONE ? null : position;
    hasQuantities =
        layout.quantityColumn() >= 0
            || settings.matrix() == InputSettings.Matrix.QUANTITIES
            || quantityPosition != null;
    hasAmountsAsQuantities =
        layout.quantityColumn() >= 0
            && (layout.quantityColumn() == layout.valueColumn()
                || ColumnKind.classifyName(header.get(layout.quantityColumn()))
                    == ColumnKind.AMOUNT);
    grouped =
        layout.basketColumns().length > 0
            || layout.siteColumn() >= 0
            || layout.dateColumn() >= 0
            || !layout.tagColumns().isEmpty()
            || layout.valueColumn() >= 0
            || hasQuantities;
    int[] itemColumns = layout.itemColumns();
    purchaseCounts = new long[header.size()];
    expectsLists =
        !settings.isStated(ColumnRole.ITEM) && TableLayout.isListName(header.get(itemColumns[0]));
    openEnded =
        settings.matrix() == null
            && !settings.isStated(ColumnRole.ITEM)
            && itemColumns.length > 1
            && itemColumns[itemColumns.length - 1] == header.size() - 1;
  }

  /** Returns the columns that the directories above {@code file} add to {@code fileHeader}. */
  static Map<String, String> readPartition(
      Path file, List<String> fileHeader, InputSettings settings) {
    Map<String, String> columns = joinDateParts(TableFiles.parsePartition(file), settings);
    fileHeader.forEach(columns::remove);
    return columns;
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

  @Override
  public TableLayout getLayout() {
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

  @Override
  public int[] getCheckedColumns() {
    return IntStream.of(columnCheck.getCheckedColumns())
        .filter(index -> index < fileHeader.size())
        .toArray();
  }

  @Override
  public int[] getUsedColumns() {
    return IntStream.of(layout.getUsedColumns())
        .filter(index -> index < fileHeader.size())
        .toArray();
  }

  @Override
  public int getItemColumn() {
    return settings.matrix() != null ? -1 : layout.itemColumns()[0];
  }

  @Override
  public boolean isQuantityColumn(int column) {
    return column == layout.quantityColumn()
        || column == layout.valueColumn()
        || (settings.matrix() == InputSettings.Matrix.QUANTITIES
            && Arrays.binarySearch(layout.itemColumns(), column) >= 0);
  }

  @Override
  public boolean readsTagObjects() {
    return !settings.ignoresColumn("tags");
  }

  @Override
  public void checkIgnored(String name) {
    if (!columnCheck.canIgnoreColumn(name) && !settings.ignoresColumn(name)) {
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

  boolean hasFilteredRows() {
    return filteredRowCount > 0;
  }

  /** Returns whether a row has had several items, or a list of them. */
  boolean hasBasketRows() {
    return hasBasketRows;
  }

  @Override
  public boolean addRow(List<?> fileCells, Map<String, String> objectTags) {
    List<?> cells =
        fillDown.fillRow(partitionValues.isEmpty() ? fileCells : appendPartition(fileCells));
    rowCount++;
    int flags = rowFilter.computeFlags(cells);
    if (!RowFilter.isAccepted(flags)) {
      filteredRowCount++;
      if (flags != 0) {
        keys.flagBasket(cells, flags);
      }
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
      if (!cell.equals("") && !settings.nullValues().contains(cell)) {
        if (!started) {
          if (grouped) {
            keys.selectBasket(cells, flags);
            grouper.setTags(tags.readTags(cells, objectTags), keys.getSaleTime());
            grouper.addUnassignedTime(columnCheck.getTimeText(cells));
          } else {
            output.setTags(tags.readTags(cells, objectTags));
          }
          columnCheck.checkRow(cells, keys::getBasketHash);
          if (layout.valueColumn() >= 0) {
            Object amounts = cells.get(layout.valueColumn());
            amountCells =
                amounts instanceof List<?> list
                    ? list
                    : amounts.equals("") ? List.of() : List.of(amounts);
            hasSingleAmount = !(amounts instanceof List<?>) && !amountCells.isEmpty();
            rowItemCount = 0;
          }
          if (layout.quantityColumn() >= 0) {
            quantity =
                grouper
                    .getQuantityParser()
                    .parseQuantity(
                        cells.get(layout.quantityColumn()).toString(), hasAmountsAsQuantities);
          }
        }
        started = true;
        addItems(cell, column);
      }
    }
    if (started && !amountCells.isEmpty() && amountCells.size() != rowItemCount) {
      throw new InputException(
          "the row has %d items, but %d values; each item needs its own row, or its own element in a list of values"
              .formatted(rowItemCount, amountCells.size()));
    }
    emptyRowCount += started ? 0 : 1;
    if (!grouped) {
      output.endBasket();
    } else if (!started && keys.hasCompleteKey(cells)) {
      if (layout.valueColumn() >= 0) {
        checkNoAmount(cells);
      }
      // A row without an item still states a receipt.
      keys.selectBasket(cells, flags);
    }
    return true;
  }

  /** Returns whether the partition columns meet the row filter. */
  boolean acceptsPartition() {
    int flags = rowFilter.computeFlags(appendPartition(List.of()));
    rowFilter.checkColumns();
    return RowFilter.isAccepted(flags);
  }

  /** Checks the evidence of all rows, and describes the reading. */
  String finishRows() {
    rowFilter.checkColumns();
    if (rowCount > 0 && emptyRowCount == rowCount) {
      throw new InputException(
          "the item column '%s' has no values; pass --item-column"
              .formatted(layout.header().get(layout.itemColumns()[0])));
    }
    keys.checkKeys();
    for (int column : layout.itemColumns()) {
      if (purchaseCounts[column]
              >= Math.max(MIN_MATRIX_ROW_COUNT, rowCount - filteredRowCount - emptyRowCount)
          && !settings.isStated(ColumnRole.ITEM)) {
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
    List<Object> cells = new ArrayList<>(layout.header().size());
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
      quantity = grouper.getQuantityParser().parseQuantity(cell.toString(), false);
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
      hasBasketRows = true;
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
    hasBasketRows |= printedLists || layout.itemColumns().length > 1;
    if (printedLists && items != null) {
      items.forEach(this::addItem);
    } else if (settings.itemSeparator() != null) {
      hasBasketRows |= settings.itemSeparator() != InputSettings.NO_SEPARATOR;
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

  /** Among items such as {@code 2 x tea}, the number in {@code 7 up} is a part of the name. */
  private void checkQuantityNotation(String item, AttachedQuantity parts) {
    if (hasFactors != null && hasFactors != parts.isFactor()) {
      throw new InputException(
          "the item %s has another notation for its number than earlier items, so one may be a part of a name; write every item with its quantity in one notation"
              .formatted(CellValues.quoteValue(item)));
    }
    hasFactors = parts.isFactor();
  }

  private static boolean isTotalLabel(String item) {
    return "lLsS:".indexOf(item.charAt(item.length() - 1)) >= 0
        && "tTsSgG".indexOf(item.charAt(0)) >= 0
        && TOTAL_LABEL.matcher(item).matches();
  }

  /** Rejects an amount that belongs to a basket, but to none of its items. */
  private void checkNoAmount(List<?> cells) {
    int itemColumn = layout.itemColumns()[0];
    String item = itemColumn < cells.size() ? cells.get(itemColumn).toString() : "";
    String amount = cells.get(layout.valueColumn()).toString();
    // A total is no part of the basket.
    if ((item.isEmpty() || !(isTotalLabel(item) || SUM_LABEL.matcher(item).matches()))
        && amount.chars().anyMatch(digit -> digit >= '1' && digit <= '9')) {
      throw new InputException(
          "the row has the value %s but no item, so its basket's value would lack it; write an item such as 'discount', or pass --where '%s!=%s' to skip such rows"
              .formatted(CellValues.quoteValue(amount), layout.header().get(itemColumn), item));
    }
  }

  private void addItem(String text) {
    String item = CellValues.readItem(text, settings.itemFormatting());
    long itemQuantity = quantity;
    int itemIndex = rowItemCount++;
    if (quantityPosition != null) {
      AttachedQuantity parts = AttachedQuantity.parseItem(item, quantityPosition);
      if (parts != null) {
        checkQuantityNotation(item, parts);
        item = parts.name();
      }
      long attached =
          grouper.getQuantityParser().parseQuantity(parts == null ? "1" : parts.quantity(), false);
      // The row's quantity tells whether the whole row is a return.
      itemQuantity = layout.quantityColumn() >= 0 && attached > 0 ? quantity : attached;
    }
    if (item.isEmpty() || settings.nullValues().contains(item)) {
      return;
    }
    if (isTotalLabel(item) && !settings.allowsMarkers()) {
      throw new InputException(
          "the item '%s' may be a sum of other rows; add --null-value '%1$s', or --null-value '' if it and all other markers are products"
              .formatted(item));
    }
    if (grouped) {
      grouper.addItem(item);
      if (hasQuantities) {
        grouper.addQuantity(itemQuantity);
      }
      if (layout.valueColumn() >= 0) {
        grouper.addAmount(
            itemIndex < amountCells.size() ? amountCells.get(itemIndex) : "",
            columnCheck.refusesNegativeAmounts() && hasSingleAmount);
      }
    } else {
      output.addItem(item);
    }
  }
}
