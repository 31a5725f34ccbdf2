package io.bordermine.formats;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects an undated table whose columns state a date as numbers, such as the partitions {@code
 * year=2026/month=03/day=01} and {@code dt=20260301}. Only the names tell these from other numbers.
 */
final class NumericDateCheck {
  private static final List<List<String>> NAME_PATTERNS =
      List.of(
          List.of(".*year|yr|yyyy|y", ".*month|mm|m", ".*(?<!week|holi)day|dayofmonth|dd|d"),
          List.of(".*month|ym", ".*(?<!week|holi)day|dayofmonth|dd|d"),
          List.of("dt|ds|.*(day|date)(key|id|sk)?"));
  private static final Pattern NUMERIC_DATE =
      Pattern.compile("((?:19|20)\\d\\d|\\d\\d(?=-))(?:-(\\d\\d?)-(\\d\\d?)|(\\d\\d)(\\d\\d))");

  /** Bounds the groups that each row is checked for. */
  private static final int MAX_COLUMNS_PER_PATTERN = 8;

  private final List<String> header;
  private final List<int[]> columnGroups;
  private final @Nullable LocalDate statedDate;

  NumericDateCheck(TableLayout layout, @Nullable LocalDate statedDate) {
    this(layout.header(), IntStream.of(layout.unusedColumns()).boxed().toList(), statedDate);
  }

  private NumericDateCheck(
      List<String> header, List<Integer> unusedColumns, @Nullable LocalDate statedDate) {
    this.statedDate = statedDate;
    this.header = header;
    columnGroups =
        NAME_PATTERNS.stream()
            .flatMap(this::findColumnGroups)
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
            null);
    return values.stream().anyMatch(DateParser::isDate)
        || check.columnGroups.stream().anyMatch(columns -> readDate(columns, values) != null);
  }

  void checkRow(List<?> cells) {
    // A group such as fiscal_year, month and day is no second date beside year, month and day.
    List<Integer> statedColumns =
        statedDate == null
            ? List.of()
            : columnGroups.stream()
                .filter(columns -> Objects.equals(statedDate, readDate(columns, cells)))
                .flatMapToInt(IntStream::of)
                .boxed()
                .toList();
    for (int[] columns : columnGroups) {
      LocalDate date = readDate(columns, cells);
      if (date != null && IntStream.of(columns).noneMatch(statedColumns::contains)) {
        throw new InputException(
            ("the date %s is in '%s', but the baskets would get %s; pass --date-column '%2$s'%s,"
                    + " or --date-column none to ignore it. To date a loaded input, expire its source first")
                .formatted(
                    date,
                    String.join(",", IntStream.of(columns).mapToObj(header::get).toList()),
                    statedDate == null ? "none" : statedDate,
                    columns.length == 1
                        ? ""
                        : " if these are three directories, or else export one date column"));
      }
    }
  }

  private static @Nullable LocalDate readDate(int[] columns, List<?> cells) {
    StringJoiner text = new StringJoiner("-");
    for (int column : columns) {
      text.add(column < cells.size() ? cells.get(column).toString() : "");
    }
    // A single column with separators is the case of UnusedColumnCheck.
    return columns.length == 1 && text.toString().contains("-") ? null : parseDate(text.toString());
  }

  /** Returns each choice of one column for each of {@code namePatterns}. */
  private Stream<int[]> findColumnGroups(List<String> namePatterns) {
    if (namePatterns.isEmpty()) {
      return Stream.of(new int[0]);
    }
    List<int[]> rests = findColumnGroups(namePatterns.subList(1, namePatterns.size())).toList();
    return IntStream.range(0, header.size())
        .filter(
            index -> ColumnRole.normalizeName(header.get(index)).matches(namePatterns.getFirst()))
        .limit(MAX_COLUMNS_PER_PATTERN)
        .boxed()
        .flatMap(index ->
            rests.stream()
                .map(rest -> IntStream.concat(IntStream.of(index), IntStream.of(rest)).toArray()));
  }

  private static @Nullable LocalDate parseDate(String text) {
    Matcher fields = NUMERIC_DATE.matcher(text);
    if (!fields.matches()) {
      return null;
    }
    int monthGroup = fields.start(2) >= 0 ? 2 : 4;
    int[] numbers =
        Stream.of(1, monthGroup, monthGroup + 1)
            .map(fields::group)
            .mapToInt(Integer::parseInt)
            .toArray();
    try {
      return LocalDate.of(
          numbers[0] < 100 ? 2000 + numbers[0] : numbers[0], numbers[1], numbers[2]);
    } catch (DateTimeException e) {
      return null;
    }
  }
}
