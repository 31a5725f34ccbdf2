package io.bordermine.formats;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dates and sites of one table that are in basket columns, and so do not route the
 * baskets. They get no role by their names, because loaded input would then count again.
 */
final class UnassignedKeyCheck {
  private final InputSettings settings;
  private final Map<String, DateColumn> dateColumns = new LinkedHashMap<>();
  private final Map<String, Set<String>> sitesByColumn = new LinkedHashMap<>();

  /** The evidence of a column whose name or spelling {@link NumericDateCheck} may not know. */
  private final class DateColumn {
    final String name;
    final boolean hasDateName;
    final Map<String, List<LocalDate>> datesByText = new HashMap<>();
    boolean hasOnlyDates = true;
    @Nullable String otherDate;
    @Nullable String unknownSpelling;

    DateColumn(String name) {
      this.name = name;
      String normalizedName = ColumnRole.normalizeName(name);
      hasDateName = ColumnRole.DATE.isUsualName(normalizedName) && normalizedName.endsWith("date");
    }

    /** Takes true for {@code isWholeId} if 12-3-2045, without a time, is more likely an id. */
    void addCell(String cell, int index, boolean isWholeId, NumericDateCheck numericCheck) {
      if (!hasOnlyDates && !hasDateName) {
        return;
      }
      LocalDate statedDate = settings.dates().statedDate();
      String day = cell.substring(0, DateParser.findTimeIndex(cell));
      List<LocalDate> dates =
          datesByText.computeIfAbsent(
              day,
              text ->
                  hasDateName || DateParser.isDate(text)
                      ? DateParser.listDates(text, true)
                      : List.of());
      hasOnlyDates &= !dates.isEmpty() && !(isWholeId && day.equals(cell));
      if (hasOnlyDates
          && (statedDate == null
              || !numericCheck.applyDateOptions(index, cell, dates).contains(statedDate))) {
        otherDate = cell;
      }
      // Only --date-format could parse it, but two values cannot both be the stated date.
      if (hasDateName && dates.isEmpty() && day.chars().anyMatch(Character::isDigit)) {
        if (statedDate == null || (unknownSpelling != null && !unknownSpelling.equals(day))) {
          throw createDateError(name, cell);
        }
        unknownSpelling = day;
      }
    }
  }

  UnassignedKeyCheck(InputSettings settings) {
    this.settings = settings;
  }

  /** Returns the consumer of the rows of a file. */
  Consumer<List<?>> startFile(TableLayout layout) {
    List<String> header = layout.header();
    // An id such as 12-3-2045 is no date.
    List<Integer> columns =
        IntStream.of(layout.basketColumns())
            .filter(index -> !hasUsualName(header.get(index), ColumnRole.BASKET))
            .boxed()
            .filter(index ->
                !TableLayout.findColumns(header, ColumnRole.IGNORE, settings).contains(index))
            .toList();
    var numericCheck = new NumericDateCheck(header, columns, settings.dates());
    boolean dateMissing = isMissing(layout.dateColumn(), ColumnRole.DATE);
    boolean isWholeId = layout.basketColumns().length == 1;
    List<Consumer<List<?>>> consumers = new ArrayList<>();
    for (int index : columns) {
      String name = header.get(index);
      if (hasUsualName(name, ColumnRole.SITE) && isMissing(layout.siteColumn(), ColumnRole.SITE)) {
        Set<String> sites = sitesByColumn.computeIfAbsent(name, _ -> new TreeSet<>());
        consumers.add(observeColumn(index, cells -> sites.add(cells.get(index).toString())));
      } else if (dateMissing) {
        DateColumn column = dateColumns.computeIfAbsent(name, DateColumn::new);
        consumers.add(
            observeColumn(
                index,
                cells -> {
                  numericCheck.checkRow(cells);
                  column.addCell(cells.get(index).toString(), index, isWholeId, numericCheck);
                }));
      }
    }
    return consumers.stream().reduce(Consumer::andThen).orElse(_ -> {});
  }

  /** Rejects a column of dates that the baskets do not get. All rows must have been added. */
  void checkDates() {
    for (DateColumn column : dateColumns.values()) {
      if (column.hasOnlyDates && column.otherDate != null) {
        throw createDateError(column.name, column.otherDate);
      }
    }
  }

  Map<String, Set<String>> getSitesByColumn() {
    return sitesByColumn;
  }

  /** Passes on the rows in which the column {@code index} changes. */
  private static Consumer<List<?>> observeColumn(int index, Consumer<List<?>> consumer) {
    Object[] previous = {""};
    return cells -> {
      if (!previous[0].equals(cells.get(index))) {
        previous[0] = cells.get(index);
        consumer.accept(cells);
      }
    };
  }

  private boolean isMissing(int column, ColumnRole role) {
    return column < 0 && !settings.columns().containsKey(role);
  }

  private static boolean hasUsualName(String name, ColumnRole role) {
    return role.isUsualName(ColumnRole.normalizeName(name));
  }

  private InputException createDateError(String name, String date) {
    return new NumericDateCheck.OtherDate(date, List.of(name))
        .createError(settings.dates().statedDate());
  }
}
