package io.bordermine.formats;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.LocalTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects {@code --day-start} and {@code --time-zone} if the date column appears to lack the time
 * of day, and they would therefore misdate baskets. The Python client's day_start.py has the same
 * rules.
 */
final class DayStartCheck {
  /** This many baskets at 00:00 are always taken for sales. */
  private static final int MAX_MIDNIGHT_BASKET_COUNT = 3;

  /** Sales at 00:00 have at most this multiple of the rows of the most frequent other time. */
  private static final int MAX_MIDNIGHT_ROW_RATIO = 4;

  private static final int NO_TIME = -1;
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)(?:(.{6,20}?)[T ])?([01]?\\d|2[0-4]):([0-5]\\d)(?::\\d\\d(?:[.,]\\d+)?)?"
              + "(?: ?([AP])M)? ?(?:[+-][\\d:]+)?");

  /** The date parts with which spreadsheets, databases and pandas write a time without a date. */
  private static final Pattern PLACEHOLDER_DATE =
      Pattern.compile(".*\\b(1899|1900|1970)\\b.*|0 days");

  private static final Pattern TIME_NAME =
      Pattern.compile(
          "(transaction|trans|txn|receipt|order|invoice|bill|ticket|sales?|purchase)?(time|hour)(ofday)?");
  private static final Pattern DURATION_WORD = Pattern.compile("duration|elapsed|wait|prep");
  private static final Pattern DIGITS = Pattern.compile("\\d{1,6}");
  private static final Pattern DAY_FRACTION = Pattern.compile("0[.,]\\d+");

  private record Column(int index, String name, boolean hasTimeName) {}

  private final TableLayout layout;
  private final InputSettings.Dates settings;
  private final int dayStartMinute;
  private final List<Column> columns;
  private final Set<Object> movedBasketKeys = new HashSet<>();

  /** Counts the times other than 00:00. */
  private final Int2LongOpenHashMap rowCountsBySecond = new Int2LongOpenHashMap();

  private long movedRowCount;
  private @Nullable String timeColumnName;

  DayStartCheck(TableLayout layout, InputSettings.Dates settings) {
    this.layout = layout;
    this.settings = settings;
    dayStartMinute = settings.dayStart() == null ? 0 : settings.dayStart().toSecondOfDay() / 60;
    columns =
        IntStream.of(layout.unusedColumns())
            .mapToObj(index -> {
              String name = layout.header().get(index);
              return new Column(
                  index, name, TIME_NAME.matcher(ColumnRole.normalizeName(name)).matches());
            })
            .filter(column -> !DURATION_WORD.matcher(ColumnRole.normalizeName(column.name)).find())
            .toList();
  }

  /** Adds the row whose date {@code dates} has parsed last. */
  void addRow(Object basketKey, List<?> cells, DateParser dates) {
    LocalTime time = dates.getLastTime();
    if (time != null && !dates.isLastTimeMidnight()) {
      rowCountsBySecond.addTo(time.toSecondOfDay(), 1);
    } else if (time != null && dates.isLastDateMoved()) {
      movedRowCount++;
      if (movedBasketKeys.size() <= MAX_MIDNIGHT_BASKET_COUNT) {
        movedBasketKeys.add(basketKey);
      }
    }
    if (dayStartMinute == 0 || !rowCountsBySecond.isEmpty() || timeColumnName != null) {
      return;
    }
    boolean moved = time != null && time.toSecondOfDay() / 60 < dayStartMinute;
    String dateCell = cells.get(layout.dateColumn()).toString();
    for (Column column : columns) {
      String cell = column.index < cells.size() ? cells.get(column.index).toString() : "";
      int minute = parseMinuteOfDay(cell, dateCell, column.hasTimeName);
      if (minute != NO_TIME && (minute < dayStartMinute) != moved) {
        timeColumnName = column.name;
        return;
      }
    }
  }

  void checkRows() {
    String dateName = layout.header().get(layout.dateColumn());
    long maxRowCount = rowCountsBySecond.values().longStream().max().orElse(0);
    if (maxRowCount == 0 && timeColumnName != null) {
      throw new InputException(
          ("--day-start reads only the date column '%s', but the rows have their time of day in the column '%s'"
                  + " (if not, pass --ignore-column '%2$s'). Export the date and the time as one column,"
                  + " or omit --day-start to take the dates as written."
                  + " If the input has been loaded with --day-start, expire its source first")
              .formatted(dateName, timeColumnName));
    }
    if (settings.midnight() == null
        && movedRowCount > MAX_MIDNIGHT_ROW_RATIO * maxRowCount
        && movedBasketKeys.size() > MAX_MIDNIGHT_BASKET_COUNT) {
      throw new InputException(
          ("the date column '%s' has %s%s, and %s would give those rows another date."
                  + " Pass --midnight time if 00:00 is the time of the sales, or --midnight padding if it only pads a date."
                  + " If the input has been loaded without --midnight padding, expire its source before passing that")
              .formatted(
                  dateName,
                  maxRowCount == 0
                      ? "no time other than 00:00"
                      : "far more rows at 00:00 than at any other time",
                  settings.zone() == null ? "" : " (as written or in the time zone)",
                  settings.zone() == null
                      ? "--day-start"
                      : dayStartMinute == 0 ? "--time-zone" : "--time-zone with --day-start"));
    }
  }

  /** Returns {@link #NO_TIME} unless {@code cell} is a local time on the date of its row. */
  private static int parseMinuteOfDay(String cell, String dateCell, boolean allowsNumbers) {
    if (cell.indexOf(':') < 0) {
      return allowsNumbers ? parseNumericTime(cell) : NO_TIME;
    }
    Matcher time = TIME.matcher(cell);
    if (!time.matches()) {
      return NO_TIME;
    }
    String date = time.group(1);
    if (date != null && !dateCell.startsWith(date) && !PLACEHOLDER_DATE.matcher(date).matches()) {
      return NO_TIME;
    }
    int hour = Integer.parseInt(time.group(2));
    if (time.group(4) != null) {
      hour = hour % 12 + (time.group(4).equalsIgnoreCase("P") ? 12 : 0);
    }
    return hour * 60 + Integer.parseInt(time.group(3));
  }

  /** Returns the minute of the day for H, HMM, HMMSS or a fraction of a day. */
  private static int parseNumericTime(String cell) {
    if (DAY_FRACTION.matcher(cell).matches()) {
      return (int) Math.round(Double.parseDouble(cell.replace(',', '.')) * 86_400) / 60;
    }
    if (!DIGITS.matcher(cell).matches()) {
      return NO_TIME;
    }
    String digits = "0".repeat(cell.length() % 2) + cell + "00";
    int hour = Integer.parseInt(digits, 0, 2, 10);
    int minute = Integer.parseInt(digits, 2, 4, 10);
    return hour <= 24 && minute < 60 ? hour * 60 + minute : NO_TIME;
  }
}
