package io.bordermine.formats;

import io.bordermine.formats.InputSettings.DateOrder;
import io.bordermine.formats.InputSettings.Midnight;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the dates of one table. A date is first a code for its possible values, because a later
 * row can decide whether 01/02/2024 is in January.
 */
final class DateParser {
  static final int NO_DATE = 0;

  private static final Pattern SEPARATORS = Pattern.compile("[-/., ]+");
  private static final Pattern SPREADSHEET_SERIAL = Pattern.compile("[3-6]\\d{4}([.,]\\d+)?");
  private static final Pattern EPOCH_TIME = Pattern.compile("1\\d{9}(\\d{3}){0,3}");
  private static final Pattern COMPACT_TIME = Pattern.compile("(19|20)\\d{6}([T _]?\\d{2,9}Z?)?");
  private static final Pattern COMPACT_LOCAL_TIME =
      Pattern.compile("(\\d{8})[T _]?(\\d\\d)(\\d\\d)(?:(\\d\\d)\\d*)?");
  private static final LocalDate SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30);
  private static final int MAX_CACHE_SIZE = 1 << 17;
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[h:mm[:ss][.SSS][ ]a][H:mm[:ss]]")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .appendPattern("[ ][XXX][X][z]['['VV']']")
          .toFormatter(Locale.US);
  private static final List<DateTimeFormatter> UNAMBIGUOUS_FORMATS =
      createFormats(
          "uuuu M d",
          "uuuuMMdd",
          "d [MMMM][MMM] [uuuu][uu]",
          "[MMMM][MMM] d [uuuu][uu]",
          "uuuu [MMMM][MMM] d");
  private static final Map<DateOrder, DateTimeFormatter> ORDER_FORMATS =
      Map.of(
          DateOrder.DMY,
          createFormat("d M [uuuu][uu]"),
          DateOrder.MDY,
          createFormat("M d [uuuu][uu]"),
          DateOrder.YMD,
          createFormat("uu M d"));

  private final InputSettings.Dates settings;
  private final boolean datesUsed;
  private final @Nullable DateTimeFormatter statedFormat;
  private final Set<DateOrder> possibleOrders;
  private final Map<String, Map<DateOrder, LocalDate>> dateCache = new HashMap<>();
  private final Map<String, TemporalAccessor> timeCache = new HashMap<>();
  private final Map<Map<DateOrder, LocalDate>, Integer> codes = new HashMap<>();
  private final List<Map<DateOrder, LocalDate>> candidatesByCode =
      new ArrayList<>(List.of(Map.of()));
  private @Nullable LocalTime lastTime;
  private boolean isLastTimeMidnight;
  private boolean isLastDateMoved;
  private boolean hasConvertedHour24;
  private boolean isUnusedColumn;

  /** Takes false for {@code datesUsed} if dates only distinguish baskets. */
  DateParser(InputSettings.Dates settings, boolean datesUsed) {
    this.settings = settings;
    this.datesUsed = datesUsed || settings.zone() != null || settings.dayStart() != null;
    possibleOrders =
        settings.order() == null ? EnumSet.allOf(DateOrder.class) : EnumSet.of(settings.order());
    try {
      statedFormat = settings.pattern() == null ? null : createFormat(settings.pattern());
    } catch (IllegalArgumentException e) {
      throw new InputException(
          "--date-format is not a pattern such as dd.MM.yyyy: " + e.getMessage());
    }
  }

  /** Returns a parser for {@link #listAllowedDates}, to which 00:00 is padding by default. */
  static DateParser createForUnusedColumn(InputSettings.Dates settings) {
    var parser =
        new DateParser(
            new InputSettings.Dates(
                settings.order(),
                null,
                settings.zone(),
                settings.dayStart(),
                settings.midnight(),
                null),
            false);
    parser.isUnusedColumn = true;
    return parser;
  }

  /** Returns whether {@code text} is a date that cannot be a number. */
  static boolean isDate(String text) {
    String date = text.substring(0, findTimeIndex(text));
    return SEPARATORS.matcher(date).results().count() >= 2 && !parseCandidates(date).isEmpty();
  }

  /**
   * Returns the dates that {@code text} can mean in any order of its fields and any time zone. A
   * number counts only if it has a time, or with {@code allowsDayNumbers}.
   */
  static List<LocalDate> listDates(String text, boolean allowsDayNumbers) {
    if (allowsDayNumbers && SPREADSHEET_SERIAL.matcher(text).matches()) {
      return List.of(SPREADSHEET_EPOCH.plusDays(Long.parseLong(text, 0, 5, 10)));
    }
    if (EPOCH_TIME.matcher(text).matches()) {
      var time = LocalDateTime.ofEpochSecond(Long.parseLong(text, 0, 10, 10), 0, ZoneOffset.UTC);
      return time.toLocalTime().equals(LocalTime.MIDNIGHT)
          ? List.of(time.toLocalDate())
          : List.of(
              time.toLocalDate(),
              time.minusHours(12).toLocalDate(),
              time.plusHours(14).toLocalDate());
    }
    if (COMPACT_TIME.matcher(text).matches() && (allowsDayNumbers || text.length() > 8)) {
      return List.copyOf(parseCandidates(text.substring(0, 8)).values());
    }
    return isDate(text)
        ? List.copyOf(parseCandidates(text.substring(0, findTimeIndex(text))).values())
        : List.of();
  }

  /** Returns the code of the date in {@code text}. */
  int parseDate(String text) {
    try {
      Map<DateOrder, LocalDate> candidates = parseCell(text);
      if (!Collections.disjoint(possibleOrders, candidates.keySet())) {
        possibleOrders.retainAll(candidates.keySet());
        return codes.computeIfAbsent(
            candidates,
            _ -> {
              candidatesByCode.add(candidates);
              return candidatesByCode.size() - 1;
            });
      }
    } catch (DateTimeException e) {
      // Reported below, like a date that has no candidate.
    }
    throw new InputException(
        "'%s' is not a date%s; pass --date-format with a pattern such as dd.MM.yyyy, or --date-column none"
            .formatted(text, possibleOrders.size() == 1 ? " in the order " + possibleOrders : ""));
  }

  /**
   * Returns those dates of a cell in an unused column that the settings and the earlier cells
   * allow, or null if they do not apply to it. A match with {@code statedDate} decides the order.
   */
  @Nullable List<LocalDate> listAllowedDates(String cell, LocalDate statedDate) {
    String text = cell;
    if (EPOCH_TIME.matcher(cell).matches()) {
      if (settings.zone() == null) {
        return null;
      }
    } else if (cell.length() > 8 && COMPACT_TIME.matcher(cell).matches()) {
      Matcher time = COMPACT_LOCAL_TIME.matcher(cell);
      if (!time.matches()) {
        return null;
      }
      text = time.replaceFirst(time.group(4) == null ? "$1 $2:$3" : "$1 $2:$3:$4");
    }
    Map<DateOrder, LocalDate> candidates = datesUsed ? tryParseCell(text) : Map.of();
    if (candidates.isEmpty()) {
      candidates = tryParseCell(text.substring(0, findTimeIndex(text)));
    }
    if (candidates.isEmpty()) {
      return null;
    }
    List<LocalDate> dates = List.copyOf(candidates.values());
    // A cell that has one meaning may have another order than its neighbours.
    if (Collections.frequency(dates, dates.getFirst()) == dates.size()
        || Collections.disjoint(possibleOrders, candidates.keySet())) {
      return dates;
    }
    Map<DateOrder, LocalDate> allowed = new EnumMap<>(candidates);
    allowed.keySet().retainAll(possibleOrders);
    if (allowed.containsValue(statedDate)) {
      possibleOrders.removeIf(order -> !statedDate.equals(allowed.get(order)));
    }
    return List.copyOf(allowed.values());
  }

  private Map<DateOrder, LocalDate> tryParseCell(String text) {
    try {
      return parseCell(text);
    } catch (DateTimeException | InputException e) {
      return Map.of();
    }
  }

  /** Returns whether a time zone or the start of the day has been applied to the time 24:00. */
  boolean hasConvertedHour24() {
    return hasConvertedHour24;
  }

  /** Returns the local time of the last parsed cell, if it has one. */
  @Nullable LocalTime getLastTime() {
    return lastTime;
  }

  /** Returns whether {@link #getLastTime}, if not null, is 00:00 as written or in the time zone. */
  boolean isLastTimeMidnight() {
    return isLastTimeMidnight;
  }

  /**
   * Returns whether the last parsed cell, if its time is 00:00, would have another date without it.
   */
  boolean isLastDateMoved() {
    return isLastDateMoved;
  }

  /** Returns the dates that {@code code} can mean, given the dates parsed so far. */
  List<LocalDate> getPossibleDates(int code) {
    List<LocalDate> dates = new ArrayList<>(1);
    for (DateOrder order : possibleOrders) {
      LocalDate date = candidatesByCode.get(code).get(order);
      if (date != null && !dates.contains(date)) {
        dates.add(date);
      }
    }
    return dates;
  }

  @Nullable LocalDate resolveDate(int code) {
    if (code == NO_DATE || !datesUsed) {
      return null;
    }
    List<LocalDate> dates = getPossibleDates(code);
    if (dates.size() > 1) {
      throw new InputException(
          "a date is ambiguous and may be any of " + dates + "; pass --date-order dmy, mdy or ymd");
    }
    return dates.getFirst();
  }

  /** Returns a number that is equal for equal dates, and chronological if dates are used. */
  long getSortKey(int code) {
    LocalDate date = resolveDate(code);
    if (date != null) {
      return date.toEpochDay();
    }
    long key = 0;
    for (LocalDate candidate : candidatesByCode.get(code).values()) {
      long day = (candidate.toEpochDay() - SPREADSHEET_EPOCH.toEpochDay()) & 0xFFFFF;
      key = (key & 0xFFFFF) == day ? key : key << 20 | day;
    }
    return key;
  }

  private Map<DateOrder, LocalDate> parseCell(String text) {
    if (statedFormat != null) {
      TemporalAccessor fields = statedFormat.parse(text);
      return applyTime(createCandidates(LocalDate.from(fields)), fields, text);
    }
    int timeIndex = findTimeIndex(text);
    if (timeIndex == text.length() && SPREADSHEET_SERIAL.matcher(text).matches()) {
      LocalDateTime time =
          SPREADSHEET_EPOCH
              .atStartOfDay()
              .plusSeconds(Math.round(Double.parseDouble(text.replace(',', '.')) * 86_400));
      return applyTime(createCandidates(time.toLocalDate()), time, text);
    }
    if (timeIndex == text.length() && EPOCH_TIME.matcher(text).matches()) {
      var time = Instant.ofEpochSecond(Long.parseLong(text, 0, 10, 10)).atZone(ZoneOffset.UTC);
      return applyTime(createCandidates(time.toLocalDate()), time, text);
    }
    if (timeCache.size() == MAX_CACHE_SIZE) {
      timeCache.clear();
    }
    var candidates = dateCache.computeIfAbsent(text.substring(0, timeIndex), this::parseDateText);
    lastTime = null;
    return timeIndex == text.length()
        ? candidates
        : applyTime(
            candidates,
            timeCache.computeIfAbsent(
                text.substring(timeIndex + 1),
                time -> TIME.parse(time.replace(',', '.').replace('\u202F', ' '))),
            text);
  }

  private Map<DateOrder, LocalDate> parseDateText(String text) {
    Map<DateOrder, LocalDate> candidates = parseCandidates(text);
    // By convention, 01.02.24 starts with the day.
    if (settings.order() == null
        && text.matches("\\d\\d?\\..*")
        && candidates.containsKey(DateOrder.DMY)) {
      candidates.keySet().retainAll(Set.of(DateOrder.DMY));
    }
    return candidates;
  }

  /** Moves {@code candidates} by the days that the time zone and the start of the day imply. */
  private Map<DateOrder, LocalDate> applyTime(
      Map<DateOrder, LocalDate> candidates, TemporalAccessor fields, String text) {
    // 24:00 is parsed as 00:00 and an excess day, but it ends the date that the cell shows.
    boolean isHour24 = !fields.query(DateTimeFormatter.parsedExcessDays()).isZero();
    LocalTime time = isHour24 ? LocalTime.MAX : fields.query(TemporalQueries.localTime());
    ZoneId zone = fields.query(TemporalQueries.zone());
    boolean isPadding = settings.midnight() == Midnight.PADDING;
    isLastTimeMidnight = LocalTime.MIDNIGHT.equals(time);
    lastTime = isPadding && isLastTimeMidnight ? null : time;
    if (time == null) {
      return candidates;
    }
    if (settings.zone() == null
        && datesUsed
        && zone != null
        && zone.normalized().equals(ZoneOffset.UTC)
        && !time.equals(LocalTime.MIDNIGHT)) {
      if (isUnusedColumn) {
        return candidates;
      }
      throw new InputException(
          "a time in UTC does not determine the local date; pass --time-zone, such as America/Chicago or UTC");
    }
    if (settings.zone() == null && settings.dayStart() == null) {
      return candidates;
    }
    if (zone != null
        && settings.zone() != null
        && !zone.normalized().equals(ZoneOffset.UTC)
        && !(zone instanceof ZoneOffset)
        && !text.contains("/" + zone.getId().replaceFirst(".*/", ""))) {
      checkAbbreviation(text, settings.zone());
      zone = null;
    }
    hasConvertedHour24 |= isHour24;
    Map<DateOrder, LocalDate> moved = new EnumMap<>(DateOrder.class);
    for (var candidate : candidates.entrySet()) {
      LocalDateTime written = candidate.getValue().atTime(time);
      LocalDateTime local = written;
      LocalDateTime utc = written;
      if (zone != null && settings.zone() != null) {
        local = written.atZone(zone).withZoneSameInstant(settings.zone()).toLocalDateTime();
        utc = written.atZone(zone).withZoneSameInstant(ZoneOffset.UTC).toLocalDateTime();
      }
      lastTime = local.toLocalTime();
      boolean beforeStart = settings.dayStart() != null && lastTime.isBefore(settings.dayStart());
      LocalDate date = local.toLocalDate().minusDays(beforeStart ? 1 : 0);
      // 19:00-05:00 is UTC midnight, but too common a time to take for padding by default.
      LocalDateTime padded =
          isMidnight(written) ? written : isMidnight(local) || !isPadding ? local : utc;
      isLastTimeMidnight = isMidnight(padded);
      isLastDateMoved = !date.equals(padded.toLocalDate());
      boolean assumesPadding = isUnusedColumn && settings.midnight() == null;
      if (isLastTimeMidnight && (isPadding || assumesPadding)) {
        lastTime = null;
        date = padded.toLocalDate();
      }
      moved.put(candidate.getKey(), date);
    }
    return moved;
  }

  private static boolean isMidnight(LocalDateTime time) {
    return time.toLocalTime().equals(LocalTime.MIDNIGHT);
  }

  /** An abbreviation such as IST or CST names several zones, so it must be one of {@code zone}. */
  private static void checkAbbreviation(String text, ZoneId zone) {
    TimeZone names = TimeZone.getTimeZone(zone);
    List<String> words = List.of(text.toUpperCase(Locale.ROOT).split("[^A-Z]+"));
    if (!words.contains(names.getDisplayName(false, TimeZone.SHORT, Locale.US))
        && !words.contains(names.getDisplayName(true, TimeZone.SHORT, Locale.US))) {
      throw new InputException(
          "the zone abbreviation in '%s' is ambiguous, and is not that of %s; omit --time-zone to take the dates as written, or export offsets"
              .formatted(text, zone));
    }
  }

  /** Returns the index of the character before the hour, or the length of {@code text}. */
  static int findTimeIndex(String text) {
    int index = text.indexOf(':') - 1;
    while (index > 0 && Character.isDigit(text.charAt(index))) {
      index--;
    }
    return index <= 0 ? text.length() : index;
  }

  private static Map<DateOrder, LocalDate> parseCandidates(String text) {
    String fields = SEPARATORS.matcher(text).replaceAll(" ").trim();
    for (DateTimeFormatter format : UNAMBIGUOUS_FORMATS) {
      LocalDate date = tryParse(fields, format);
      if (date != null) {
        return createCandidates(date);
      }
    }
    Map<DateOrder, LocalDate> candidates = new EnumMap<>(DateOrder.class);
    ORDER_FORMATS.forEach(
        (order, format) -> candidates.compute(order, (_, _) -> tryParse(fields, format)));
    return candidates;
  }

  private static @Nullable LocalDate tryParse(String text, DateTimeFormatter format) {
    try {
      LocalDate date = LocalDate.parse(text, format);
      return date.getYear() < 1900 ? null : date;
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static Map<DateOrder, LocalDate> createCandidates(LocalDate date) {
    return new EnumMap<>(Map.of(DateOrder.DMY, date, DateOrder.MDY, date, DateOrder.YMD, date));
  }

  private static List<DateTimeFormatter> createFormats(String... patterns) {
    return Arrays.stream(patterns).map(DateParser::createFormat).toList();
  }

  private static DateTimeFormatter createFormat(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
