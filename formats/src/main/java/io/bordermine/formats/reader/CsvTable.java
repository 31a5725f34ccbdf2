package io.bordermine.formats.reader;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.parsing.TextRow;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.NonDataRowCheck;
import io.bordermine.formats.validation.RowWidthCheck;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes the rows of a CSV table to a {@link TableReader}, except repeated headers and totals. */
final class CsvTable {
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)((grand |sub)?totals?|sum):?");
  private static final Pattern TOTAL_WORD = Pattern.compile("(?i)\\b(sub)?totals?\\b");

  private static final Pattern UNDERLINE = Pattern.compile("-*|=*");

  private final TableReader table;
  private final TableLayout layout;
  private final InputSettings settings;
  private final List<String> normalizedHeader;
  private final int minCellCount;
  private long headerCount;
  private long totalCount;
  private final char separator;
  private @Nullable TextRow lastRow;
  private @Nullable TextRow previousRow;
  private boolean isLastRowAccepted;

  /** The width of the header, or of the shortest row before {@link #lastRow}. */
  private int minWidth;

  private boolean hasPadding;

  /** Null if the last column has items, so that a shifted row would be no sale. */
  private final @Nullable RowWidthCheck widthCheck;

  private final NonDataRowCheck idCheck = new NonDataRowCheck();

  CsvTable(TableReader table, char separator, InputSettings settings) {
    this.separator = separator;
    this.table = table;
    this.settings = settings;
    layout = table.getLayout();
    normalizedHeader = table.getFileHeader().stream().map(ColumnRole::normalizeName).toList();
    minWidth = normalizedHeader.size();
    boolean endsWithItems =
        settings.matrix() == null && Arrays.binarySearch(layout.itemColumns(), minWidth - 1) >= 0;
    widthCheck = endsWithItems ? null : new RowWidthCheck(minWidth);
    minCellCount =
        IntStream.of(table.getUsedColumns())
                .filter(index ->
                    layout.itemColumns().length == 1
                        || Arrays.binarySearch(layout.itemColumns(), index) < 0)
                .max()
                .orElse(0)
            + 1;
  }

  void addRow(TextRow row) {
    if (lastRow != null) {
      minWidth = Math.min(minWidth, lastRow.cells().size());
      hasPadding |= lastRow.cells().getLast().isEmpty();
      previousRow = lastRow;
      lastRow = null;
    }
    List<String> cells = row.cells();
    int[] basketColumns = layout.basketColumns();
    String id = row.getCell(basketColumns.length == 0 ? 0 : basketColumns[0]);
    boolean numeric = !id.isEmpty() && CellValues.isNumber(id);
    if (!numeric && (isRepeatedHeader(row, id) || isUnderline(row, id))) {
      headerCount++;
      return;
    }
    // A label in another column, such as the brand Total, does not keep the row from being a sale.
    if (isTotalLabel(row.getCell(layout.dateColumn()))
        || (basketColumns.length > 0
            && isTotalLabel(id.isEmpty() ? row.getValues().getFirst() : id)
            && !isStatedSale(row, id))) {
      totalCount++;
      return;
    }
    if (!numeric
        && !settings.hasOnlyDataRows()
        && layout.itemColumns()[0] + basketColumns.length > 0
        && TOTAL_WORD.matcher(id).find()) {
      throw NonDataRowCheck.createFooterError(row.lineNumber(), "N to skip the last N rows");
    }
    if (settings.format() == null) {
      row.checkQuotes(
          separator,
          normalizedHeader.size(),
          ", or pass --input-format receipt-csv if the cell has line breaks");
    }
    row.checkWidth(
        minCellCount,
        table.isOpenEnded()
            ? Math.max(cells.size(), normalizedHeader.size())
            : normalizedHeader.size());
    if (widthCheck != null) {
      widthCheck.addRow(row);
    }
    lastRow = row;
    try {
      isLastRowAccepted = table.addRow(cells);
      if (isLastRowAccepted && basketColumns.length > 0 && !id.isEmpty()) {
        idCheck.addId(id, row.lineNumber());
      }
    } catch (InputException e) {
      throw e.addLocation("line " + row.lineNumber());
    }
  }

  /** Rejects rows that appear to be no sales, and describes the skipped rows. */
  String finishRows(boolean endsWithLineBreak) {
    // Numbered item columns need no padding.
    if (lastRow != null
        && !endsWithLineBreak
        && settings.footerRows() == null
        && lastRow.cells().size() < minWidth
        && (hasPadding || layout.itemColumns().length == 1 || settings.matrix() != null)) {
      throw new InputException(
          lastRow.lineNumber(),
          "the last row has fewer cells than the others and no line end, so the file appears to be truncated; copy it again, or pass --footer-rows 0 if the row is complete");
    }
    idCheck.checkIds(settings);
    return (headerCount == 0 ? "" : "; repeated headers skipped: " + headerCount)
        + (totalCount == 0 ? "" : "; total rows skipped: " + totalCount);
  }

  /** Returns whether the text ends with a row that has been read as a sale. */
  boolean endsWithSale() {
    return lastRow != null
        && isLastRowAccepted
        && Objects.requireNonNullElse(settings.footerRows(), 0) == 0;
  }

  /**
   * Returns the role of the last cell, if it may be the start of another id, site or date, or of a
   * return.
   */
  @Nullable ColumnRole findLastKeyRole() {
    List<String> cells = Objects.requireNonNull(lastRow).cells();
    int column = cells.size() - 1;
    String cellAbove = previousRow == null ? "" : previousRow.getCell(column);
    if (layout.basketColumns().length == 0 && cells.getLast().equals(cellAbove)) {
      // The site compares the whole partition with that of the grown file.
      return null;
    } else if (IntStream.of(layout.basketColumns()).anyMatch(index -> index == column)) {
      return ColumnRole.BASKET;
    } else if (column == layout.siteColumn()) {
      return ColumnRole.SITE;
    } else if (column == layout.quantityColumn()) {
      // The -0 of -0.75 would be a void, which no grown file undoes.
      return cells.getLast().matches(" *[-\u2212] ?[0.,]*") ? ColumnRole.QUANTITY : null;
    } else if (column != layout.dateColumn() && column != layout.timeColumn()) {
      return null;
    }
    // A time may go on with PM or a zone, unless the row above shows its format.
    boolean mayContinue =
        (previousRow == null && settings.isStated(ColumnRole.TIME))
            || DateParser.mayContinue(cells.getLast(), cellAbove);
    return mayContinue ? ColumnRole.DATE : null;
  }

  /** Throws for a labelled row that is complete, unless an option states that it is a sale. */
  private boolean isStatedSale(TextRow row, String id) {
    int[] basketColumns = layout.basketColumns();
    boolean complete =
        (layout.dateColumn() >= 0 || basketColumns.length > 1)
            && (layout.dateColumn() < 0 || !row.getCell(layout.dateColumn()).isEmpty())
            && Arrays.stream(basketColumns).noneMatch(column -> row.getCell(column).isEmpty())
            && Arrays.stream(layout.itemColumns())
                .anyMatch(column -> !row.getCell(column).isEmpty());
    if (complete && !settings.hasOnlyDataRows()) {
      throw new InputException(
          row.lineNumber(),
          ("the id '%s' may label a sum, but its row is complete; pass --footer-rows 0 if it is a sale,"
                  + " and also --where '%s!=%1$s' if it is not")
              .formatted(id, layout.header().get(basketColumns[0])));
    }
    return complete;
  }

  private boolean isRepeatedHeader(TextRow row, String id) {
    if (!normalizedHeader.contains(ColumnRole.normalizeName(id))) {
      return false;
    }
    if (row.cells().stream().map(ColumnRole::normalizeName).toList().equals(normalizedHeader)) {
      return true;
    }
    if (!Objects.equals(settings.headerRows(), 0) && TableLayout.isHeader(row.cells(), settings)) {
      throw new InputException(
          row.lineNumber(), "a second header has other columns; pass the tables as separate files");
    }
    return false;
  }

  /** Database shells print a row of dashes below each header. */
  private static boolean isUnderline(TextRow row, String id) {
    return (id.startsWith("-") || id.startsWith("="))
        && row.getValues().size() > 1
        && row.cells().stream().allMatch(UNDERLINE.asMatchPredicate());
  }

  private static boolean isTotalLabel(String cell) {
    return !cell.isEmpty()
        && !Character.isDigit(cell.charAt(cell.length() - 1))
        && TOTAL_LABEL.matcher(cell).matches();
  }
}
