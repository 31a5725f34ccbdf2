package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.schema.ColumnKind;
import io.bordermine.formats.schema.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a table whose columns without a role may change the meaning of its rows, unless the user
 * has named the basket and item columns. The names decide, so that all exports with one header are
 * read or all are refused; see journal/decisions/schema-decides-reading.md.
 */
public final class UnassignedColumnCheck {
  private static final Pattern TIME_NAME =
      Pattern.compile(
          "(transaction|trans|txn|receipt|order|invoice|bill|ticket|sales?|purchase)?(time|hour)(ofday)?");
  private static final Pattern DATE_PARTS = Pattern.compile("(?i)year,month,day");

  private final TableLayout layout;
  private final InputSettings settings;
  private final boolean columnsNamed;
  private final boolean needsDate;
  private final int fileColumnCount;
  private final List<Integer> columns;
  private final int[] amountColumns;

  /**
   * Creates the check of one file.
   *
   * @param settings the user's options
   * @param needsDate whether a date column would change the baskets or their partitions
   * @param fileColumnCount the later columns of {@code layout} are partition directories
   */
  public UnassignedColumnCheck(
      TableLayout layout, InputSettings settings, boolean needsDate, int fileColumnCount) {
    this.layout = layout;
    this.settings = settings;
    this.needsDate = needsDate && layout.dateColumn() < 0 && !settings.isStated(ColumnRole.DATE);
    this.fileColumnCount = fileColumnCount;
    columnsNamed =
        settings.isStated(ColumnRole.ITEM) && (settings.isStated(ColumnRole.BASKET) || !hasIds());
    columns =
        IntStream.of(layout.unusedColumns())
            .filter(
                index -> IntStream.of(layout.filterColumns()).noneMatch(other -> other == index))
            .boxed()
            .toList();
    amountColumns =
        !refusesNegativeAmounts()
            ? new int[0]
            : columns.stream()
                .mapToInt(Integer::intValue)
                .filter(index -> getKind(index) == ColumnKind.AMOUNT)
                .toArray();
  }

  /** Returns whether no column without a role can cause a refusal. */
  public boolean areColumnsNamed() {
    return columnsNamed;
  }

  /**
   * Returns whether a negative amount is the only sign of a return, and no option says what it
   * means.
   */
  public boolean refusesNegativeAmounts() {
    return !columnsNamed && lacksQuantities();
  }

  /** Returns the columns that {@link #checkRow} reads. */
  public int[] getAmountColumns() {
    return amountColumns;
  }

  /** Returns the name of a column without a role that may have the time of day. */
  public Optional<String> findTimeColumn() {
    return columns.stream()
        .map(layout.header()::get)
        .filter(name -> TIME_NAME.matcher(ColumnRole.normalizeName(name)).matches())
        .findFirst();
  }

  public void checkHeader(Consumer<String> warningConsumer) {
    List<String> problems = new ArrayList<>();
    List<String> names = new ArrayList<>();
    List<String> unknownNames = new ArrayList<>();
    for (int index : columns) {
      String name = layout.header().get(index);
      String problem = describeProblem(getKind(index), name);
      if (problem != null) {
        problems.add("the column '" + name + "' " + problem);
        names.add(name);
      } else if (getKind(index) == ColumnKind.UNKNOWN && index < fileColumnCount) {
        // The grouper finds a partition directory that is a part of the id.
        unknownNames.add(name);
      }
    }
    if (columnsNamed) {
      problems.forEach(warningConsumer);
      return;
    }
    if (!unknownNames.isEmpty()) {
      names.addAll(unknownNames);
      problems.add(
          ("the meaning of %s is unknown; if one is a part of the basket id, the site, the date, the quantity or the"
                  + " type of a row, pass it to --basket-column, --site-column, --date-column, --quantity-column or --where")
              .formatted(CellValues.formatValues(unknownNames)));
    }
    if (!problems.isEmpty()) {
      throw new InputException(String.join(". Also, ", problems) + ". " + formatAlternative(names));
    }
  }

  /** Rejects a negative amount, which would otherwise make a return count as a sale. */
  public void checkRow(List<?> cells) {
    for (int index : amountColumns) {
      if (index < cells.size() && CellValues.mayBeNegative(cells.get(index).toString())) {
        String name = layout.header().get(index);
        throw new InputException(
            ("the column '%s' has a negative number, which may be a return; pass --quantity-column '%1$s'"
                    + " to count only items with a positive sum in their basket, or --quantity-column none")
                .formatted(name));
      }
    }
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

  private String formatAlternative(List<String> names) {
    String advice = "Otherwise pass --ignore-column '" + String.join(",", names) + "'";
    if (layout.itemColumns().length > 1 || fileColumnCount == 1) {
      return advice;
    }
    return "%s, or %s--item-column '%s' to ignore all other columns"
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
