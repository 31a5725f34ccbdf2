package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.ItemFormatting;
import io.bordermine.formats.RowCondition;
import io.bordermine.formats.reader.BasketReader;
import io.bordermine.formats.reader.BasketReader.Grouping;
import io.bordermine.formats.reader.CatalogReader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that override the detection of an input file's layout. */
public final class InputOptions {
  @Option(
      names = "--input-format",
      paramLabel = "FORMAT",
      description = "${COMPLETION-CANDIDATES}. Default: detected.")
  private @Nullable InputFormat format;

  @Option(
      names = "--separator",
      paramLabel = "CHAR",
      description = "CSV separator, 'tab' or 'space'. Default: detected.")
  private @Nullable String separator;

  @Option(
      names = "--header-rows",
      paramLabel = "N",
      description = "Number of lines above the data. Default: detected.")
  private @Nullable Integer headerRows;

  @Option(
      names = "--basket-column",
      paramLabel = "[FIELD=]NAME",
      description =
          "Columns that identify a basket, such as Till,Receipt or till=TillNo,receipt=Bon.")
  private @Nullable List<String> basketColumns;

  @Option(names = "--item-column", paramLabel = "NAME", description = "Columns with items.")
  private @Nullable List<String> itemColumns;

  @Option(
      names = "--site-column",
      paramLabel = "NAME",
      description = "Column with the site, or 'none'.")
  private @Nullable String siteColumn;

  @Option(
      names = "--date-column",
      paramLabel = "NAME",
      description = "Column with the business date, which is taken as written; or 'none'.")
  private @Nullable String dateColumn;

  @Option(
      names = "--time-column",
      paramLabel = "NAME",
      description =
          "Column with the time of the sale, or two such as Date,Time. The time zone and day start give its date and the tag hour.")
  private @Nullable String timeColumn;

  @Option(
      names = "--tag-column",
      paramLabel = "[TAG=]NAME",
      description = "Column with a tag of the basket, such as a customer segment. Repeatable.")
  private @Nullable List<String> tagColumns;

  @Option(
      names = "--value-column",
      paramLabel = "NAME",
      description = "Column with the amount of each line.")
  private @Nullable String valueColumn;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description = "dmy, mdy or ymd, for dates such as 01/02/2024.")
  private InputSettings.@Nullable DateOrder dateOrder;

  @Option(
      names = "--item-separator",
      paramLabel = "CHAR",
      description = "Separates several items in one cell; or 'tab', 'space' or 'none'.")
  private @Nullable String itemSeparator;

  @Option(
      names = "--quantity-column",
      paramLabel = "NAME",
      description =
          "Count an item only if its sum of this column in the basket is positive; or 'none'. Default: quantity or qty.")
  private @Nullable String quantityColumn;

  @Option(
      names = "--sales-sign",
      paramLabel = "SIGN",
      description = "positive or negative: the sign of the quantity of a sale.")
  private InputSettings.@Nullable SalesSign salesSign;

  @Option(
      names = "--item-quantity",
      paramLabel = "POSITION",
      description = "before for items such as '2 x tea', after for 'tea (2)', or none.")
  private InputSettings.@Nullable QuantityPosition quantityPosition;

  @Option(
      names = "--fill-down",
      paramLabel = "NAME",
      description = "Columns that have their value only in the first row of a basket.")
  private @Nullable List<String> fillColumns;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description = "Columns that do not affect the baskets.")
  private @Nullable List<String> ignoredColumns;

  @Option(
      names = "--one-hot",
      description = "The table has a column of true and false values for each item.")
  private boolean oneHot;

  @Option(
      names = "--quantity-matrix",
      description = "The table has a column of quantities for each item.")
  private boolean quantityMatrix;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Read only the rows with COLUMN=A,B or COLUMN!=A,B. Repeatable.")
  private List<String> conditions = new ArrayList<>();

  @Option(
      names = "--where-row",
      paramLabel = "CONDITION",
      description = "Like --where, for a column that may be empty in some rows of a basket.")
  private List<String> rowConditions = new ArrayList<>();

  @Option(
      names = "--comment-prefix",
      paramLabel = "TEXT",
      description = "Skip the lines that start with it, such as '#'.")
  private @Nullable String commentPrefix;

  @Option(
      names = "--footer-rows",
      paramLabel = "N",
      description = "Number of non-empty lines below the data.")
  private @Nullable Integer footerRows;

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description = "Text that is no item, such as NA. Repeatable.")
  private List<String> nullValues = new ArrayList<>();

  @Option(
      names = {"--allow-float-codes", "--allow-exponents"},
      description = "Take codes such as 4011.0 and 4.01E+12 as text.")
  private boolean exponentsAllowed;

  @Option(names = "--allow-zero-id", description = "Take the basket id 0 for a receipt.")
  private boolean zeroIdAllowed;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "Pattern of the date column, such as 'dd.MM.yyyy HH:mm'.")
  private @Nullable String datePattern;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "Zone that dates a --time-column with an offset or in UTC, such as America/Chicago.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--day-start",
      paramLabel = "HH:MM",
      description = "An earlier time in --time-column belongs to the previous date.")
  private @Nullable LocalTime dayStart;

  @Option(
      names = "--max-basket-hours",
      paramLabel = "N",
      description =
          "Longest time between two rows with one id and date. Default: ${DEFAULT-VALUE}.")
  private int maxBasketHours = InputSettings.Dates.DEFAULT_MAX_BASKET_HOURS;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Encoding of text without a byte order mark. Default: UTF-8.")
  private @Nullable Charset encoding;

  @Option(names = "--one-table", description = "The lines of a basket may be in several files.")
  private boolean oneTable;

  @Option(names = "--separate-tables", description = "Each file numbers its own baskets.")
  private boolean separateTables;

  /** Creates one reader for each table among {@code paths}; {@code -} is standard input. */
  public List<BasketReader> createReaders(List<Path> paths, ScanContext context) {
    return createReaders(paths, ItemFormatting.REMOVE, context);
  }

  /** Takes the value of the option {@code --item-formatting} of ingest. */
  public List<BasketReader> createReaders(
      List<Path> paths, @Nullable ItemFormatting itemFormatting, ScanContext context) {
    Validation.checkArgument(
        !oneTable || !separateTables, "pass only one of --one-table and --separate-tables");
    Grouping grouping =
        oneTable
            ? Grouping.ONE_TABLE
            : separateTables ? Grouping.SEPARATE_TABLES : Grouping.UNKNOWN;
    return BasketReader.createReaders(paths, grouping, toSettings(itemFormatting), context);
  }

  public @Nullable ZoneId getTimeZone() {
    return timeZone;
  }

  public @Nullable LocalTime getDayStart() {
    return dayStart;
  }

  public boolean hasDateColumn() {
    return dateColumn != null && !dateColumn.equals(InputSettings.NO_COLUMN);
  }

  public boolean hasTimeColumn() {
    return timeColumn != null && !timeColumn.equals(InputSettings.NO_COLUMN);
  }

  public boolean hasSeparateTables() {
    return separateTables;
  }

  public BasketReader createReader(Path path, ScanContext context) {
    return new BasketReader(path, toSettings(ItemFormatting.REMOVE), context);
  }

  public CatalogReader createCatalogReader() {
    return new CatalogReader(
        Map.of(),
        List.of(),
        InputSettings.createForCatalog(
            encoding, null, null, nullValues, exponentsAllowed, ItemFormatting.REMOVE));
  }

  public InputSettings toSettings(@Nullable ItemFormatting itemFormatting) {
    Validation.checkArgument(
        !oneHot || !quantityMatrix, "pass only one of --one-hot and --quantity-matrix");
    Validation.checkArgument(
        dateColumn == null || !hasTimeColumn(),
        "pass only one of --date-column and --time-column; --time-column Date,Time joins two columns");
    Map<ColumnRole, List<String>> columns = new HashMap<>();
    columns.put(ColumnRole.TIME, hasTimeColumn() ? Stream.ofNullable(timeColumn).toList() : null);
    columns.put(ColumnRole.FILL, fillColumns);
    columns.put(ColumnRole.TAG, tagColumns);
    columns.put(ColumnRole.BASKET, basketColumns);
    columns.put(ColumnRole.ITEM, itemColumns);
    columns.put(ColumnRole.IGNORE, ignoredColumns);
    columns.put(ColumnRole.SITE, Stream.ofNullable(siteColumn).toList());
    columns.put(ColumnRole.DATE, Stream.ofNullable(dateColumn).toList());
    columns.put(ColumnRole.QUANTITY, Stream.ofNullable(quantityColumn).toList());
    columns.put(ColumnRole.VALUE, Stream.ofNullable(valueColumn).toList());
    columns.values().removeIf(names -> names == null || names.isEmpty());
    return new InputSettings(
        format,
        encoding,
        parseSeparator("--separator", separator),
        headerRows,
        footerRows,
        columns,
        Stream.concat(
                conditions.stream().map(text -> RowCondition.parseCondition(text, false)),
                rowConditions.stream().map(text -> RowCondition.parseCondition(text, true)))
            .toList(),
        commentPrefix,
        oneHot
            ? InputSettings.Matrix.ONE_HOT
            : quantityMatrix ? InputSettings.Matrix.QUANTITIES : null,
        "none".equals(itemSeparator)
            ? Character.valueOf(InputSettings.NO_SEPARATOR)
            : parseSeparator("--item-separator", itemSeparator),
        nullValues,
        exponentsAllowed,
        zeroIdAllowed,
        itemFormatting,
        new InputSettings.Quantities(salesSign, quantityPosition),
        new InputSettings.Dates(dateOrder, datePattern, timeZone, dayStart, maxBasketHours));
  }

  private static @Nullable Character parseSeparator(String option, @Nullable String separator) {
    if (separator == null) {
      return null;
    }
    if (separator.equalsIgnoreCase("tab") || separator.equals("\\t")) {
      return '\t';
    }
    if (separator.equalsIgnoreCase("space")) {
      return ' ';
    }
    if (separator.length() != 1) {
      throw Validation.createError(
          option + " must be one character or 'tab', but is '" + separator + "'");
    }
    return separator.charAt(0);
  }
}
