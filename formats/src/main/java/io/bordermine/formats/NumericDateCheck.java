package io.bordermine.formats;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects an undated table whose columns have the name of a date, and state one in any row and any
 * spelling, such as the partitions {@code year=2026/month=03/day=01} and {@code dt=20260301}. Only
 * the names tell these from other numbers. The Python client's columns.py has the same patterns.
 */
final class NumericDateCheck {
  private static final String DAY_NAME =
      "(?!is(?!sue)).*(?<!week|holi|work)(?<!pay)day|dayofmonth|dd|d";
  private static final String DATE_NAME = "ds|.*(day|date|dt)(key|id|sk)?";
  private static final Pattern TIME_NAME =
      Pattern.compile(
          "(event|sales?|txn|trans|order)?ts|.*time(stamp)?|(created|sold|ordered|purchased|paid)at");
  private static final List<List<String>> NAME_PATTERNS =
      List.of(
          List.of(".*year|yr|yyyy|y", ".*month|monthname|mm|m", DAY_NAME),
          List.of(".*month|ym", DAY_NAME),
          List.of(DATE_NAME),
          List.of(TIME_NAME.pattern()));

  /** Names a date of a product or a person, which is never that of the sale. */
  private static final Pattern ATTRIBUTE_WORD =
      Pattern.compile(
          "birth|expir|bestbefore|useby|sellby|valid(from|to|until)|signup|join|membership|launch|release|candidate|mandate");

  /** Names a date that may differ from that of the sale, and so contradicts no stated date. */
  private static final Pattern PROCESSING_WORD =
      Pattern.compile(
          "load|export|extract|import|^etl|updat|modif|ship|deliver|due|return|refund|fiscal(year|month|day)"
              + "|ingest|^runtime|lastvisit|promo(tion)?(start|end)");

  /** The words of a name that ends like that of a date, but whose numbers are amounts or codes. */
  private static final Pattern NUMBER_WORDS =
      Pattern.compile(".+ (per day|to date|bdt|usdt)|(.+ )?pdt ?(key|id|sk)|.*stadt");

  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("[^\\p{L}\\p{N}]+|(?<=[a-z])(?=[A-Z])");
  private static final Pattern SERIAL_OR_UNIX_TIME =
      Pattern.compile("\\d{5}([.,]\\d+)?|1\\d{9}(\\d{3}){0,3}");

  private static final Pattern ZERO_FRACTION = Pattern.compile("^(\\d+)[.,]0+$");
  private static final Pattern DATE_PARTS =
      Pattern.compile("((?:19|20)\\d\\d|\\d\\d(?=-))-?(\\d\\d?|[A-Za-z]{3,9})-(\\d\\d?)");
  private static final int MAX_CACHE_SIZE = 4096;

  /** Bounds the groups that each row is checked for. */
  private static final int MAX_COLUMNS_PER_PATTERN = 8;

  private final List<String> header;
  private final List<int[]> columnGroups;
  private final BitSet numberColumns = new BitSet();
  private final @Nullable LocalDate statedDate;
  private final InputSettings.Dates settings;
  private final Map<Integer, DateParser> parsersByColumn = new HashMap<>();
  private final Map<GroupCells, List<LocalDate>> dateCache = new HashMap<>();

  private record GroupCells(int firstColumn, List<String> cells) {}

  NumericDateCheck(TableLayout layout, InputSettings.Dates settings) {
    this(layout.header(), IntStream.of(layout.unusedColumns()).boxed().toList(), settings);
  }

  NumericDateCheck(List<String> header, List<Integer> unusedColumns, InputSettings.Dates settings) {
    statedDate = settings.statedDate();
    this.settings = settings;
    this.header = header;
    for (int index = 0; index < header.size(); index++) {
      String words = WORD_BOUNDARY.matcher(header.get(index)).replaceAll(" ").strip();
      numberColumns.set(index, NUMBER_WORDS.matcher(words.toLowerCase(Locale.ROOT)).matches());
    }
    columnGroups =
        NAME_PATTERNS.stream()
            .flatMap(this::findColumnGroups)
            .filter(
                columns -> columns.length == 1 || !numberColumns.get(columns[columns.length - 1]))
            .filter(columns -> IntStream.of(columns).anyMatch(unusedColumns::contains))
            .toList();
  }

  /** Returns whether the columns of {@code partition} state a date, as numbers or as text. */
  static boolean hasDate(Map<String, String> partition) {
    List<String> values = List.copyOf(partition.values());
    var check =
        new NumericDateCheck(
            List.copyOf(partition.keySet()),
            IntStream.range(0, values.size()).boxed().toList(),
            InputSettings.DEFAULT.dates());
    return values.stream().anyMatch(DateParser::isDate)
        || check.columnGroups.stream()
            .anyMatch(columns -> !check.readDates(columns, values).isEmpty());
  }

  /** A date that differs from the stated one, and the columns that it is in. */
  record OtherDate(String text, List<String> columns) {
    InputException createError(InputSettings.Dates settings) {
      LocalDate statedDate = settings.statedDate();
      return new InputException(
          ("the date %s is in '%s', but the baskets would get %s. If it is not the date of the sales,"
                  + " pass --date-column none or --ignore-column '%2$s'; otherwise pass --date-column '%2$s'%s."
                  + " To date a loaded input, expire its source first%s")
              .formatted(
                  text,
                  String.join(",", columns),
                  statedDate == null ? "none" : statedDate,
                  columns.size() == 1
                      ? ""
                      : " if these are three directories, or else export one date column",
                  formatMidnightHint(settings)));
    }
  }

  /** Returns the suffix of an error message, which is empty unless --midnight can matter. */
  static String formatMidnightHint(InputSettings.Dates settings) {
    return settings.statedDate() != null
            && settings.midnight() == null
            && (settings.zone() != null || settings.dayStart() != null)
        ? ". A cell at 00:00 is compared with --date as a date without a time;"
            + " pass --midnight time only if 00:00 is the real time of a sale"
        : "";
  }

  void checkRow(List<?> cells) {
    OtherDate date = findOtherDate(cells);
    if (date != null) {
      throw date.createError(settings);
    }
  }

  @Nullable OtherDate findOtherDate(List<?> cells) {
    for (int[] columns : columnGroups) {
      List<LocalDate> dates = readDates(columns, cells);
      if (!dates.isEmpty() && !hasStatedDay(columns[columns.length - 1], cells)) {
        return new OtherDate(
            dates.getFirst().toString(), IntStream.of(columns).mapToObj(header::get).toList());
      }
    }
    return null;
  }

  /** A group such as tax_year, month and day is no second date beside year, month and day. */
  private boolean hasStatedDay(int dayColumn, List<?> cells) {
    return statedDate != null
        && columnGroups.stream()
            .filter(columns -> columns[columns.length - 1] == dayColumn)
            .anyMatch(columns -> readDates(columns, cells).contains(statedDate));
  }

  private List<LocalDate> readDates(int[] columns, List<?> cells) {
    List<String> texts = new ArrayList<>(columns.length);
    for (int column : columns) {
      texts.add(
          column < cells.size() && !(cells.get(column) instanceof DurationCell)
              ? cells.get(column).toString()
              : "");
    }
    if (dateCache.size() == MAX_CACHE_SIZE) {
      dateCache.clear();
    }
    return dateCache.computeIfAbsent(new GroupCells(columns[0], texts), this::parseDates);
  }

  /** Returns each choice of one column for each of {@code namePatterns}. */
  private Stream<int[]> findColumnGroups(List<String> namePatterns) {
    if (namePatterns.isEmpty()) {
      return Stream.of(new int[0]);
    }
    List<int[]> rests = findColumnGroups(namePatterns.subList(1, namePatterns.size())).toList();
    return IntStream.range(0, header.size())
        .filter(index -> {
          String name = ColumnRole.normalizeName(header.get(index));
          return name.matches(namePatterns.getFirst())
              && !ATTRIBUTE_WORD.matcher(name).find()
              && (statedDate == null || !PROCESSING_WORD.matcher(name).find());
        })
        .limit(MAX_COLUMNS_PER_PATTERN)
        .boxed()
        .flatMap(index ->
            rests.stream()
                .map(rest -> IntStream.concat(IntStream.of(index), IntStream.of(rest)).toArray()));
  }

  /** Applies the date options to {@code writtenDates}, which {@code cell} can mean without them. */
  List<LocalDate> applyDateOptions(int column, String cell, List<LocalDate> writtenDates) {
    if (statedDate == null || writtenDates.isEmpty()) {
      return writtenDates;
    }
    return Objects.requireNonNullElse(
        parsersByColumn
            .computeIfAbsent(column, _ -> DateParser.createForUnusedColumn(settings))
            .listAllowedDates(cell, statedDate),
        writtenDates);
  }

  private List<LocalDate> parseDates(GroupCells group) {
    StringJoiner text = new StringJoiner("-");
    group.cells.forEach(cell -> text.add(ZERO_FRACTION.matcher(cell).replaceFirst("$1")));
    if (group.cells.size() == 1) {
      String cell = text.toString();
      if (numberColumns.get(group.firstColumn) && SERIAL_OR_UNIX_TIME.matcher(cell).matches()) {
        return List.of();
      }
      String name = ColumnRole.normalizeName(header.get(group.firstColumn));
      List<LocalDate> dates = DateParser.listDates(cell, !TIME_NAME.matcher(name).matches());
      return applyDateOptions(group.firstColumn, cell, dates);
    }
    Matcher parts = DATE_PARTS.matcher(text.toString());
    return parts.matches()
        ? DateParser.listDates(
            parts.replaceFirst(parts.group(1).length() == 2 ? "20$1-$2-$3" : "$1-$2-$3"), false)
        : List.of();
  }
}
