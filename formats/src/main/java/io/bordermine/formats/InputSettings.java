package io.bordermine.formats;

import java.nio.charset.Charset;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the user has stated about a file. Every null or absent value is detected.
 *
 * @param headerRows the number of lines above the data
 * @param footerRows the number of non-empty lines below the data
 * @param rowFilter the conditions that a row of a table must all meet
 * @param commentPrefix starts a line that is skipped
 * @param matrix the kind of cell, if each item has a column
 * @param itemSeparator splits a cell into several items, or is {@link #NO_SEPARATOR}; never
 *     detected
 * @param nullValues the texts of a cell without an item; an empty one states that other markers are
 *     names
 * @param itemFormatting null to refuse an item whose spelling depends on it
 */
public record InputSettings(
    @Nullable InputFormat format,
    @Nullable Charset encoding,
    @Nullable Character separator,
    @Nullable Integer headerRows,
    @Nullable Integer footerRows,
    Map<ColumnRole, List<String>> columns,
    List<RowCondition> rowFilter,
    @Nullable String commentPrefix,
    @Nullable Matrix matrix,
    @Nullable Character itemSeparator,
    List<String> nullValues,
    boolean exponentsAllowed,
    boolean zeroIdAllowed,
    @Nullable ItemFormatting itemFormatting,
    Quantities quantities,
    Dates dates) {
  /** States that a cell is one item. */
  public static final char NO_SEPARATOR = '\0';

  /** The option value that disables the detection of a column. */
  public static final String NO_COLUMN = "none";

  public static final InputSettings DEFAULT =
      new InputSettings(
          null,
          null,
          null,
          null,
          null,
          Map.of(),
          List.of(),
          null,
          null,
          null,
          List.of(),
          false,
          false,
          ItemFormatting.REMOVE,
          new Quantities(null, null),
          new Dates(null, null, null, null));

  public InputSettings {
    if (separator != null && (separator > 127 || "\"\r\n".indexOf(separator) >= 0)) {
      throw new InputException(
          "--separator must be an ASCII character other than a quote or a line end");
    }
    if (commentPrefix != null && commentPrefix.isBlank()) {
      throw new InputException("--comment-prefix must not be empty");
    }
    if (headerRows != null && headerRows < 0) {
      throw new InputException("--header-rows must be at least 0, but is " + headerRows);
    }
    if (footerRows != null && footerRows < 0) {
      throw new InputException("--footer-rows must be at least 0, but is " + footerRows);
    }
  }

  /** Returns the settings that apply to a catalog. */
  public static InputSettings createForCatalog(
      @Nullable Charset encoding,
      @Nullable Integer headerRows,
      @Nullable Integer footerRows,
      List<String> nullValues,
      boolean exponentsAllowed,
      @Nullable ItemFormatting itemFormatting) {
    return new InputSettings(
        null,
        encoding,
        null,
        headerRows,
        footerRows,
        Map.of(),
        List.of(),
        null,
        null,
        null,
        nullValues,
        exponentsAllowed,
        false,
        itemFormatting,
        DEFAULT.quantities(),
        DEFAULT.dates());
  }

  /** Returns the settings for a table whose rows are checked baskets in {@code itemColumn}. */
  public InputSettings selectListColumn(String itemColumn) {
    Map<ColumnRole, List<String>> roles = new HashMap<>(columns);
    roles.put(ColumnRole.ITEM, List.of(itemColumn));
    roles.put(ColumnRole.BASKET, List.of(NO_COLUMN));
    roles.put(ColumnRole.QUANTITY, List.of(NO_COLUMN));
    return new InputSettings(
        null,
        null,
        null,
        null,
        null,
        roles,
        rowFilter,
        null,
        null,
        null,
        List.of(""),
        true,
        false,
        itemFormatting,
        DEFAULT.quantities(),
        dates);
  }

  /** Returns whether an option names the columns of {@code role}, or states that there are none. */
  public boolean isStated(ColumnRole role) {
    return columns.containsKey(role);
  }

  /**
   * Returns whether the user has stated that markers such as {@code NA} and {@code Total} are
   * names.
   */
  public boolean allowsMarkers() {
    return nullValues.contains("");
  }

  /**
   * Returns whether the user has stated that every row is data. A number of footer rows does not.
   */
  public boolean hasOnlyDataRows() {
    return footerRows != null && footerRows == 0;
  }

  public boolean ignoresColumn(String name) {
    return columns.getOrDefault(ColumnRole.IGNORE, List.of()).stream()
        .anyMatch(names -> names.equals(name) || List.of(names.split(",", -1)).contains(name));
  }

  /**
   * How to read the date or time column.
   *
   * @param pattern a {@link DateTimeFormatter} pattern for the whole cell
   * @param zone the value of {@code --time-zone}
   * @param dayStart the value of {@code --day-start}
   * @param maxBasketHours the longest time between two rows of one basket
   */
  public record Dates(
      @Nullable DateOrder order,
      @Nullable String pattern,
      @Nullable ZoneId zone,
      @Nullable LocalTime dayStart,
      int maxBasketHours) {
    public static final int DEFAULT_MAX_BASKET_HOURS = 3;

    public Dates {
      if (maxBasketHours < 1) {
        throw new InputException("--max-basket-hours must be at least 1, but is " + maxBasketHours);
      }
    }

    public Dates(
        @Nullable DateOrder order,
        @Nullable String pattern,
        @Nullable ZoneId zone,
        @Nullable LocalTime dayStart) {
      this(order, pattern, zone, dayStart, DEFAULT_MAX_BASKET_HOURS);
    }
  }

  /** How a table states quantities. A null value refuses a table for which it matters. */
  public record Quantities(@Nullable SalesSign salesSign, @Nullable QuantityPosition position) {}

  /** The sign of the quantity of a sale. A stock ledger has negative ones. */
  public enum SalesSign {
    POSITIVE,
    NEGATIVE
  }

  /** Where an item's text has its quantity, as in {@code 2 x tea} and {@code tea (2)}. */
  public enum QuantityPosition {
    BEFORE,
    AFTER,
    NONE
  }

  /** The treatment of direction marks and joiners in an item that is otherwise ASCII. */
  public enum ItemFormatting {
    /** As the releases before 0.4.0 did. */
    KEEP,
    REMOVE
  }

  /** The cells of a table that has a column for each item. */
  public enum Matrix {
    ONE_HOT,
    QUANTITIES
  }

  /** The order of day, month and year in a date such as 01/02/24. */
  public enum DateOrder {
    DMY,
    MDY,
    YMD
  }
}
