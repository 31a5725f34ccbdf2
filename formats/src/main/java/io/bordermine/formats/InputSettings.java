package io.bordermine.formats;

import java.nio.charset.Charset;
import java.time.LocalDate;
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
 * @param nullValue the text of a cell without an item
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
    @Nullable String nullValue,
    boolean exponentsAllowed,
    @Nullable ItemFormatting itemFormatting,
    Dates dates) {
  /** States that a cell is one item. */
  public static final char NO_SEPARATOR = '\0';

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
          null,
          false,
          ItemFormatting.REMOVE,
          new Dates(null, null, null, null, null, null));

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
      @Nullable String nullValue,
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
        nullValue,
        exponentsAllowed,
        itemFormatting,
        DEFAULT.dates());
  }

  /** Returns the settings for a table whose rows are checked baskets in {@code itemColumn}. */
  InputSettings selectListColumn(String itemColumn) {
    Map<ColumnRole, List<String>> roles = new HashMap<>(columns);
    roles.put(ColumnRole.ITEM, List.of(itemColumn));
    roles.put(ColumnRole.BASKET, List.of(TableLayout.NO_COLUMN));
    roles.put(ColumnRole.QUANTITY, List.of(TableLayout.NO_COLUMN));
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
        "",
        true,
        itemFormatting,
        dates);
  }

  /**
   * How to read the date column.
   *
   * @param pattern a {@link DateTimeFormatter} pattern for the whole cell
   * @param zone the zone to which times with an offset are converted
   * @param dayStart an earlier time belongs to the previous date
   * @param midnight null to refuse a table in which 00:00 may be padding that changes dates
   * @param statedDate the date that the caller gives to baskets without one
   */
  public record Dates(
      @Nullable DateOrder order,
      @Nullable String pattern,
      @Nullable ZoneId zone,
      @Nullable LocalTime dayStart,
      @Nullable Midnight midnight,
      @Nullable LocalDate statedDate) {}

  /** The meaning of 00:00, as written or in the time zone, after a date. */
  public enum Midnight {
    TIME,
    /** The cell is a date without a time. */
    PADDING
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
