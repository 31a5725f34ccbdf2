package io.bordermine.formats.reader;

import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.IdField;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.parsing.BatchDecoder;
import io.bordermine.formats.parsing.ChunkBuilder;
import io.bordermine.formats.parsing.ParquetTable;
import io.bordermine.formats.schema.ColumnKind;
import io.bordermine.formats.schema.IdColumn;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.AttachedQuantityCheck;
import io.bordermine.formats.validation.ItemCheck;
import io.bordermine.formats.validation.UnassignedColumnCheck;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link TableReader} of each file of one table, and checks what they have in common.
 */
final class TableFactory {
  private static final int MAX_PLAUSIBLE_SINGLE_ROW_COUNT = 9;

  /** The only column of a file that has one basket a line. */
  private static final String LINE_COLUMN = "items of a line";

  private final InputSettings settings;
  private final LoadRules rules;
  private final boolean datesUsed;
  private final boolean oneTable;
  private final ReceiptGrouper grouper;

  // The evidence of these checks may be in different files.
  private final Map<String, String> firstStatuses = new HashMap<>();
  private final Map<List<String>, String> valuesByFoldedTag = new HashMap<>();

  private List<IdField> idFields = List.of();
  private @Nullable KeyColumns keyColumns;
  private String basketColumnNames = "";
  private @Nullable String alternativeIdColumn;
  private boolean hasPlainCells;
  private boolean hasBasketRows;
  private boolean hasFilteredRows;

  /** What all files of a table must agree on. */
  private record KeyColumns(
      List<?> idFields, boolean hasSite, boolean hasDate, boolean hasQuantity, boolean hasValue) {}

  /** Takes true for {@code datesUsed} if the consumer needs the sites, dates and ids of baskets. */
  TableFactory(
      InputSettings settings,
      LoadRules rules,
      boolean datesUsed,
      boolean oneTable,
      ReceiptGrouper grouper) {
    this.settings = settings;
    this.rules = rules;
    this.datesUsed = datesUsed;
    this.oneTable = oneTable;
    this.grouper = grouper;

    if (settings.isStated(ColumnRole.DATE)
        && (settings.dates().zone() != null || settings.dates().dayStart() != null)) {
      throw new InputException(
          "--time-zone and --day-start never change the dates of --date-column; name the column with --time-column if it has the time of the sale, or omit those options");
    }
  }

  List<IdField> getIdFields() {
    return idFields;
  }

  /** Creates the reader of a file whose columns have no types. */
  TableReader createTextTable(Path file, List<String> header, ChunkBuilder output) {
    return createTable(file, header, _ -> IdField.Type.TEXT, settings, output);
  }

  TableReader createParquetTable(Path file, ParquetTable parquet, ChunkBuilder output) {
    return createTable(file, parquet.getHeader(), parquet::getIdType, settings, output);
  }

  /**
   * Returns the consumer of the chunks of a file that has one basket a line. It adds the columns of
   * the file's partition directories.
   */
  Consumer<BasketChunk> createLineTable(Path file, Consumer<BasketChunk> consumer) {
    TableReader table =
        createTable(
            file,
            List.of(LINE_COLUMN),
            _ -> IdField.Type.TEXT,
            settings.selectListColumn(LINE_COLUMN),
            new ChunkBuilder(consumer));
    return chunk -> {
      if (!table.acceptsPartition()) {
        hasFilteredRows = true;
      } else if (datesUsed && table.isGrouped()) {
        for (int basket = 0; basket < chunk.baskets().getBasketCount(); basket++) {
          table.addRow(List.of(BatchDecoder.decodeItems(chunk.baskets(), basket)));
        }
      } else {
        consumer.accept(chunk);
      }
    };
  }

  /** Checks the rows of one file, and describes the reading. */
  String finishTable(TableReader table) {
    hasPlainCells |= table.hasPlainCells();
    hasFilteredRows |= table.hasFilteredRows();
    hasBasketRows |= table.hasBasketRows();
    return table.finishRows();
  }

  boolean hasFilteredRows() {
    return hasFilteredRows;
  }

  /** Checks the items that the grouper has, before it emits them. */
  void checkGroupedItems() {
    // Beside a quantity column, a number in the only item of a row is a part of its name.
    if (hasBasketRows || (hasPlainCells && keyColumns != null && !keyColumns.hasQuantity())) {
      AttachedQuantityCheck.checkItems(grouper.getItemNames(), hasBasketRows, settings);
    }
    new ItemCheck(settings, null).checkItems(grouper.getItemNames());
    if (!settings.zeroIdAllowed()) {
      grouper.getZeroIdCheck().checkIds(basketColumnNames);
    }
  }

  /** Checks the baskets that the grouper has emitted. */
  void checkGroupedBaskets() {
    grouper.checkSalesSign();
    if (hasPlainCells) {
      ItemCheck.checkNotJoined(
          grouper.getItemNames(),
          new HashSet<>(grouper.getItemNames())::contains,
          grouper.getSingleRowCount());
      if (grouper.getSingleRowCount() > MAX_PLAUSIBLE_SINGLE_ROW_COUNT
          && alternativeIdColumn != null) {
        throw new InputException(
            "every basket has one row; pass --basket-column '%s' if '%s' only numbers the rows, or else --basket-column '%2$s'"
                .formatted(alternativeIdColumn, basketColumnNames));
      }
    }
  }

  private TableReader createTable(
      Path file,
      List<String> fileHeader,
      Function<String, IdField.Type> typesByColumn,
      InputSettings tableSettings,
      ChunkBuilder output) {
    Map<String, String> partition = TableReader.readPartition(file, fileHeader, tableSettings);
    List<String> header = Stream.concat(fileHeader.stream(), partition.keySet().stream()).toList();
    TableLayout layout = TableLayout.resolveColumns(header, tableSettings);
    boolean needsDate = (datesUsed || layout.basketColumns().length > 0) && !rules.hasSingleDate();
    var columnCheck =
        new UnassignedColumnCheck(
            layout, settings, needsDate, datesUsed, fileHeader.size(), firstStatuses);
    columnCheck.checkHeader();
    basketColumnNames = layout.formatBasketColumns();
    alternativeIdColumn = columnCheck.findAlternativeIdColumn().orElse(null);
    List<IdColumn> idColumns =
        IdColumn.resolveFields(
            layout, tableSettings, index -> typesByColumn.apply(header.get(index)));
    idFields = idColumns.stream().map(IdColumn::field).toList();
    BitSet tillFields = new BitSet();
    for (int field = 0; field < idColumns.size(); field++) {
      String name = header.get(idColumns.get(field).index());
      tillFields.set(field, ColumnKind.classifyName(name) == ColumnKind.TILL);
    }
    grouper.getZeroIdCheck().setTillFields(tillFields);
    checkKeyColumns(layout);
    grouper.selectPart(TablePart.createPart(file, layout, oneTable));
    return new TableReader(
        layout,
        partition,
        idColumns,
        tableSettings,
        columnCheck,
        new TagReader(layout, tableSettings, valuesByFoldedTag),
        grouper,
        output);
  }

  private void checkKeyColumns(TableLayout layout) {
    // The name of a single field matters only to a consumer of ids.
    var columns =
        new KeyColumns(
            !datesUsed && idFields.size() == 1 ? List.of("") : idFields,
            layout.siteColumn() >= 0,
            layout.dateColumn() >= 0,
            layout.quantityColumn() >= 0,
            layout.valueColumn() >= 0);
    if (keyColumns != null && !keyColumns.equals(columns)) {
      throw new InputException(
          "the basket, site, date, quantity and value columns differ from those of the table's earlier files");
    }
    keyColumns = columns;
  }
}
