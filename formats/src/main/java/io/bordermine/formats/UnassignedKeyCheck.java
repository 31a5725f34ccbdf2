package io.bordermine.formats;

import io.bordermine.formats.NumericDateCheck.OtherDate;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dates and sites of one table that do not route its baskets: those in basket columns,
 * and in directories that the typed path does not have directly above the file. They get no role by
 * their names, because loaded input would then count again.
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
  Consumer<List<?>> startFile(Path file, TableLayout layout) {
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
    Deque<Path> uncheckedPaths = new ArrayDeque<>(DataSet.listAbsolutePaths(file));
    consumers.add(cells -> {
      while (!uncheckedPaths.isEmpty()) {
        checkDirectories(uncheckedPaths.remove(), layout, cells);
      }
    });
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

  /** Checks the directories of {@code path} that are no columns of {@code layout}. */
  private void checkDirectories(Path path, TableLayout layout, List<?> firstRow) {
    Map<String, String> directories = DataSet.parseAncestors(path);
    List<String> names = List.copyOf(directories.keySet());
    TableLayout.findColumns(names, ColumnRole.IGNORE, settings)
        .forEach(index -> directories.remove(names.get(index)));
    layout.header().forEach(directories::remove);
    directories.forEach((name, value) -> {
      if (hasUsualName(name, ColumnRole.SITE) && isMissing(layout.siteColumn(), ColumnRole.SITE)) {
        sitesByColumn.computeIfAbsent(name, _ -> new TreeSet<>()).add(value);
      }
    });
    if (directories.isEmpty() || !isMissing(layout.dateColumn(), ColumnRole.DATE)) {
      return;
    }
    // The parts of a date may be divided between these directories and the columns.
    List<String> header = new ArrayList<>(directories.keySet());
    header.addAll(layout.header());
    List<Object> cells = new ArrayList<>(directories.values());
    cells.addAll(firstRow);
    List<Integer> columns = IntStream.range(0, directories.size()).boxed().toList();
    OtherDate date = new NumericDateCheck(header, columns, settings.dates()).findOtherDate(cells);
    if (date != null) {
      throw createDirectoryError(path, date);
    }
    // Further up, or beside --date, an unknown name is more likely that of a job's run.
    for (String name : DataSet.parsePartition(path).keySet()) {
      String value = directories.getOrDefault(name, "");
      if (settings.dates().statedDate() == null && DateParser.isDate(value)) {
        throw createDirectoryError(path, new OtherDate(value, List.of(name)));
      }
    }
  }

  private InputException createDirectoryError(Path path, OtherDate date) {
    return new InputException(
        ("the date %s is in the directories '%s' of %s, but the baskets would get %s, because the"
                + " given path does not have them directly above the file. If it is not the date of"
                + " the sales, pass --date-column none; otherwise pass such a path, or that date as --date."
                + " To date a loaded input, expire its source first")
            .formatted(
                date.text(),
                String.join(",", date.columns()),
                path,
                Objects.toString(settings.dates().statedDate(), "none")));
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
    return new OtherDate(date, List.of(name)).createError(settings.dates());
  }
}
