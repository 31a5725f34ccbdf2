package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.schema.ColumnKind;
import io.bordermine.formats.schema.TableLayout;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a table whose columns without a role may change the meaning of its rows. The names
 * decide, so that all exports with one header are read or all are refused; see
 * journal/decisions/schema-decides-reading.md. Beside named basket and item columns, an unknown
 * name is accepted, and a column whose cells show whether it matters is checked in each row.
 */
public final class UnassignedColumnCheck {
  private static final Pattern TIME_NAME =
      Pattern.compile(
          "(transaction|trans|txn|receipt|order|invoice|bill|ticket|sales?|purchase)?(time|hour)(ofday)?");
  private static final Pattern TIMESTAMP_NAME =
      Pattern.compile("createdat|soldat|timestamp|datetime|ts");
  private static final Pattern GROUP_NAME =
      Pattern.compile(
          "(customer|client|member|household|user|loyalty)(id|no|nr|number|name|card)?|paymentid|email|id");
  private static final Pattern ZERO = Pattern.compile("[0.,]+");
  private static final Pattern DATE_PARTS = Pattern.compile("(?i)year,month,day");

  private final TableLayout layout;
  private final InputSettings settings;
  private final boolean columnsNamed;
  private final boolean needsDate;
  private final int fileColumnCount;
  private final List<Integer> columns;
  private final int[] checkedColumns;
  private final ColumnKind[] checkedKinds;
  private final NegativeNumberCheck[] signChecks;

  private final Map<String, String> firstStatuses;

  /** The index of a column with the time of day of a basket, or -1. */
  private final int timeColumn;

  /** By the hash of a basket's key and a checked date column, the hash of its date. */
  private final Long2IntOpenHashMap dateHashes = new Long2IntOpenHashMap();

  /**
   * Creates the check of one file.
   *
   * @param settings the user's options
   * @param needsDate whether a date column would change the baskets or their partitions
   * @param datesUsed whether the consumer needs the dates of baskets
   * @param fileColumnCount the later columns of {@code layout} are partition directories
   * @param firstStatuses the first cell of each checked status column, shared by a table's files
   */
  public UnassignedColumnCheck(
      TableLayout layout,
      InputSettings settings,
      boolean needsDate,
      boolean datesUsed,
      int fileColumnCount,
      Map<String, String> firstStatuses) {
    this.firstStatuses = firstStatuses;
    this.layout = layout;
    this.settings = settings;
    this.needsDate = needsDate && layout.dateColumn() < 0 && !settings.isStated(ColumnRole.DATE);
    this.fileColumnCount = fileColumnCount;
    columnsNamed =
        settings.isStated(ColumnRole.ITEM) && (settings.isStated(ColumnRole.BASKET) || !hasIds());
    columns =
        IntStream.of(layout.unusedColumns())
            .filter(index -> !isDecidedByFilter(index))
            .boxed()
            .toList();
    boolean hasStatusFilter =
        IntStream.of(layout.filterColumns())
            .anyMatch(index -> getKind(index) == ColumnKind.ROW_TYPE);
    checkedColumns =
        columns.stream()
            .mapToInt(Integer::intValue)
            .filter(index ->
                switch (getKind(index)) {
                  case AMOUNT -> lacksQuantities();
                  case QUANTITY -> columnsNamed && lacksQuantities();
                  case DATE -> columnsNamed && this.needsDate && !datesUsed;
                  case ROW_TYPE -> columnsNamed && hasStatusFilter;
                  default -> false;
                })
            .toArray();
    checkedKinds = IntStream.of(checkedColumns).mapToObj(this::getKind).toArray(ColumnKind[]::new);
    signChecks =
        IntStream.of(checkedColumns)
            .mapToObj(layout.header()::get)
            .map(NegativeNumberCheck::new)
            .toArray(NegativeNumberCheck[]::new);
    timeColumn =
        hasIds()
                && (layout.dateColumn() >= 0 || !settings.isStated(ColumnRole.DATE))
                && !settings.isStated(ColumnRole.TIME)
            ? findTimeColumn()
                .or(() -> findColumn(TIMESTAMP_NAME))
                .map(layout.header()::indexOf)
                .orElse(-1)
            : -1;
  }

  /** A condition on a till or a number leaves open whether it divides baskets or shows returns. */
  private boolean isDecidedByFilter(int column) {
    ColumnKind kind = getKind(column);
    return IntStream.range(0, layout.filterColumns().length)
        .filter(index -> layout.filterColumns()[index] == column)
        .mapToObj(settings.rowFilter()::get)
        .anyMatch(condition ->
            (!condition.negated() && condition.values().size() == 1)
                || (kind != ColumnKind.TILL
                    && kind != ColumnKind.QUANTITY
                    && kind != ColumnKind.AMOUNT));
  }

  /** Returns whether a column that the header lacks needs no option. */
  public boolean canIgnoreColumn(String name) {
    return columnsNamed && describeProblem(ColumnKind.classifyName(name), name) == null;
  }

  /** Returns a column without a role that may identify baskets in place of a detected one. */
  public Optional<String> findAlternativeIdColumn() {
    return settings.isStated(ColumnRole.BASKET) || !hasIds()
        ? Optional.empty()
        : findColumn(GROUP_NAME);
  }

  /**
   * Returns whether a negative amount is the only sign of a return, and no option says what it
   * means.
   */
  public boolean refusesNegativeAmounts() {
    return lacksQuantities();
  }

  /** Returns the columns that {@link #checkRow} and {@link #getTimeText} read. */
  public int[] getCheckedColumns() {
    return IntStream.concat(IntStream.of(checkedColumns), IntStream.of(timeColumn))
        .filter(index -> index >= 0)
        .distinct()
        .toArray();
  }

  /** Returns the row's cell of a column without a role that may have its time, or an empty text. */
  public String getTimeText(List<?> cells) {
    return timeColumn >= 0 && timeColumn < cells.size() ? cells.get(timeColumn).toString() : "";
  }

  /** Returns the name of a column without a role that may have the time of day. */
  public Optional<String> findTimeColumn() {
    return findColumn(TIME_NAME);
  }

  private Optional<String> findColumn(Pattern names) {
    return columns.stream()
        .map(layout.header()::get)
        .filter(name -> names.matcher(ColumnRole.normalizeName(name)).matches())
        .findFirst();
  }

  public void checkHeader() {
    List<String> problems = new ArrayList<>();
    List<String> names = new ArrayList<>();
    List<String> unknownNames = new ArrayList<>();
    for (int index : columns) {
      String name = layout.header().get(index);
      String problem = describeProblem(getKind(index), name);
      if (problem != null && Arrays.binarySearch(checkedColumns, index) < 0) {
        problems.add("the column '" + name + "' " + problem);
        names.add(name);
      } else if (getKind(index) == ColumnKind.UNKNOWN && index < fileColumnCount) {
        // The grouper finds a partition directory that is a part of the id.
        unknownNames.add(name);
      }
    }
    boolean hasOnlyUnknownNames = names.isEmpty();
    if (!columnsNamed && !unknownNames.isEmpty()) {
      names.addAll(unknownNames);
      problems.add(
          ("the meaning of %s is unknown; if one is a part of the basket id, the site, the date, the quantity or the"
                  + " type of a row, pass it to --basket-column, --site-column, --date-column, --quantity-column or --where")
              .formatted(CellValues.formatValues(unknownNames)));
    }
    if (!problems.isEmpty()) {
      throw new InputException(
          String.join(". Also, ", problems) + ". " + formatAlternative(names, hasOnlyUnknownNames));
    }
  }

  /**
   * Rejects a row that shows that a column changes the baskets: a return, a second status, or a
   * second date in a basket.
   */
  public void checkRow(List<?> cells, LongSupplier basketHash) {
    for (int index = 0; index < checkedColumns.length; index++) {
      int column = checkedColumns[index];
      String cell = column < cells.size() ? cells.get(column).toString() : "";
      boolean changesBaskets =
          switch (checkedKinds[index]) {
            case AMOUNT -> signChecks[index].revealsNegativeNumber(cell);
            case QUANTITY ->
                signChecks[index].revealsNegativeNumber(cell)
                    || (cell.startsWith("0") && ZERO.matcher(cell).matches());
            case DATE -> !cell.isEmpty() && hasOtherDate(basketHash.getAsLong() + column, cell);
            default ->
                !cell.equals(firstStatuses.computeIfAbsent(layout.header().get(column), _ -> cell));
          };
      if (changesBaskets) {
        throw createRowError(checkedKinds[index], layout.header().get(column), cell);
      }
    }
  }

  private boolean hasOtherDate(long key, String cell) {
    int hash = DateParser.removeTime(cell).hashCode();
    return dateHashes.computeIfAbsent(key, _ -> hash) != hash;
  }

  private InputException createRowError(ColumnKind kind, String name, String cell) {
    return new InputException(
        kind == ColumnKind.AMOUNT
            ? ("the column '%s' has a negative number, which may be a return; pass --quantity-column '%1$s'"
                    + " to count only items with a positive sum in their basket, or --quantity-column none")
                .formatted(name)
            : "the column '%s' has %s, and %s. %s"
                .formatted(
                    name,
                    CellValues.quoteValue(cell),
                    describeProblem(kind, name),
                    formatAlternative(List.of(name), false)));
  }

  private @Nullable String describeProblem(ColumnKind kind, String name) {
    if (kind == ColumnKind.ROW_TYPE) {
      return "may mark returns or deleted rows; if so, pass --where '%s=VALUES' with the values of sales"
          .formatted(name);
    }
    if (kind == ColumnKind.TILL && hasIds()) {
      return "may distinguish baskets that have one id; if so, pass --basket-column '%s,%s'"
          .formatted(name, layout.formatBasketColumns());
    }
    if (kind == ColumnKind.QUANTITY && lacksQuantities()) {
      return "may have quantities, of which a return has a negative one; if so, pass --quantity-column '%s'"
          .formatted(name);
    }
    return kind == ColumnKind.DATE && needsDate ? describeDateProblem(name) : null;
  }

  private String describeDateProblem(String name) {
    // The partition directories are listed from the innermost.
    List<String> directories = layout.header().subList(fileColumnCount, layout.header().size());
    Matcher parts = DATE_PARTS.matcher(String.join(",", directories.reversed()));
    return "may have the date of the sales; pass --date-column '%s' if so, --time-column if it has their time, or --date-column none"
        .formatted(parts.find() ? parts.group() : name);
  }

  private String formatAlternative(List<String> names, boolean hasOnlyUnknownNames) {
    String advice = "Otherwise pass --ignore-column '" + String.join(",", names) + "'";
    if (!hasOnlyUnknownNames || layout.itemColumns().length > 1 || fileColumnCount == 1) {
      return advice;
    }
    return "%s, or %s--item-column '%s' to ignore all unknown columns"
        .formatted(
            advice,
            hasIds() ? "--basket-column '" + layout.formatBasketColumns() + "' " : "",
            layout.header().get(layout.itemColumns()[0]));
  }

  private ColumnKind getKind(int column) {
    return ColumnKind.classifyName(layout.header().get(column));
  }

  private boolean hasIds() {
    return layout.basketColumns().length > 0;
  }

  private boolean lacksQuantities() {
    return layout.quantityColumn() < 0 && !settings.isStated(ColumnRole.QUANTITY);
  }
}
