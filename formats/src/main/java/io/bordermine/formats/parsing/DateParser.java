package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.DayRule;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.DateOrder;
import io.bordermine.formats.LoadRules;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the dates of one table. A date is first a code for its possible values, because a later
 * row can decide whether 01/02/2024 is in January.
 */
public final class DateParser {
  public static final int NO_DATE = 0;
  public static final int NO_MINUTE = -1;

  private static final Pattern SEPARATORS = Pattern.compile("[-/., ]+");
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern SPREADSHEET_SERIAL = Pattern.compile("[3-6]\\d{4}([.,]\\d+)?");
  private static final Pattern EPOCH_TIME = Pattern.compile("1\\d{9}(\\d{3}){0,3}");
  private static final LocalDate SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30);
  private static final int MAX_CACHE_SIZE = 1 << 17;

  // Other calendars number the present years outside this range.
  private static final int MIN_YEAR = 1900;
  private static final int MAX_YEAR = 2099;

  /** A higher year with two digits is in the last century, or in the Buddhist era. */
  private static final int MAX_SHORT_YEAR = 2059;

  private static final Pattern DOTTED_DATE = Pattern.compile("\\d\\d?\\..*");
  private static final Pattern SHORT_NAMED_DATE =
      Pattern.compile("\\d\\d?\\W+\\p{Alpha}+\\W+\\d\\d\\W*");
  private static final Pattern TIME_OF_DAY =
      Pattern.compile(
          "(?i)(?:^|[ T])([01]?\\d|2[0-3]):([0-5]\\d)(?::([0-5]\\d)[.,\\d]*)?(?: ?([AP])M)?");
  private static final Pattern PREFIXED_OFFSET = Pattern.compile("(GMT|UTC?)[-+].*");

  /** What spreadsheets, databases and pandas write before a time of day. */
  private static final Pattern PLACEHOLDER_DATE =
      Pattern.compile(
          "(\\d{1,4}[-/.]\\d\\d?[-/.]\\d{1,4}|\\d\\d?[- ]\\p{Alpha}{3}[- ]\\d{2,4}|\\p{Alpha}{3} +\\d\\d?,? \\d{4}|0 days),? *");

  /** A local time or any midnight. After another time with a zone, the local date may differ. */
  private static final Pattern PADDING_TIME =
      Pattern.compile(
          "(?i)[ T](\\d\\d?:[\\d:.,]+( ?[AP]M)?|(0?0:[0:.,]+|12:[0:.,]+ ?AM)(?!\\d).*)");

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
          "d [MMMM][MMM] uuuu",
          "[MMMM][MMM] d [uuuu][uu]",
          "uuuu [MMMM][MMM] d");

  /** Above the {@link #getSaleTime} of any cell with a time. */
  public static final int NO_SALE_TIME = Integer.MAX_VALUE;

  private static final int HOURS_PER_DAY = 24;
  private static final int SECONDS_PER_MINUTE = 60;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final Map<DateOrder, DateTimeFormatter> ORDER_FORMATS =
      Map.of(
          DateOrder.DMY,
          createFormat("d [M][MMMM][MMM] [uuuu][uu]"),
          DateOrder.MDY,
          createFormat("[M d ][d MMMM ][d MMM ][uuuu][uu]"),
          DateOrder.YMD,
          createFormat("uu [M][MMMM][MMM] d"));

  /** Consecutive rows mostly repeat it, and parsing a date is slow. */
  private static volatile List<String> lastPlaceholderPair = List.of();

  private final InputSettings.Dates settings;

  /** The role that an option gives the column, or null if it is detected. */
  private final @Nullable ColumnRole statedRole;

  private final boolean datesUsed;
  private final LoadRules rules;
  private final Map<String, DayRule> dayRulesBySite = new HashMap<>();
  private final @Nullable DateTimeFormatter statedFormat;
  private final Set<DateOrder> possibleOrders;
  private final Map<String, Map<DateOrder, LocalDate>> dateCache = new HashMap<>();
  private final Map<String, TemporalAccessor> timeCache = new HashMap<>();
  private final Map<Map<DateOrder, LocalDate>, Integer> codes = new HashMap<>();
  private final List<Map<DateOrder, LocalDate>> candidatesByCode =
      new ArrayList<>(List.of(Map.of()));
  private final DayFirstCheck dayFirstCheck = new DayFirstCheck();
  private final ShiftedMidnightCheck midnightCheck = new ShiftedMidnightCheck();
  private @Nullable LocalTime lastTime;
  private int saleTime = NO_SALE_TIME;
  private int minuteOfDate = NO_MINUTE;

  /** Takes false for {@code datesUsed} if dates only distinguish baskets. */
  public DateParser(InputSettings inputSettings, LoadRules rules, boolean datesUsed) {
    settings = inputSettings.dates();
    this.rules = rules;
    this.datesUsed = datesUsed || settings.zone() != null || settings.dayStart() != null;
    statedRole =
        Stream.of(ColumnRole.TIME, ColumnRole.DATE)
            .filter(inputSettings::isStated)
            .findFirst()
            .orElse(null);
    possibleOrders =
        settings.order() == null ? EnumSet.allOf(DateOrder.class) : EnumSet.of(settings.order());
    try {
      statedFormat = settings.pattern() == null ? null : createFormat(settings.pattern());
    } catch (IllegalArgumentException e) {
      throw new InputException(
          "--date-format is not a pattern such as dd.MM.yyyy: " + e.getMessage());
    }
    if (statedRole == ColumnRole.TIME
        && settings.pattern() != null
        && settings.pattern().matches(".*'( ?(Z|UTC|GMT))'.*")) {
      throw new InputException(
          "--date-format quotes the zone, so times in UTC would be taken as local; write z in its place, without quotes");
    }
  }

  /** Returns whether {@code text} is a date that cannot be a number. */
  public static boolean isDate(String text) {
    String date = text.substring(0, findTimeIndex(text));
    return SEPARATORS.matcher(date).results().count() >= 2 && !parseCandidates(date).isEmpty();
  }

  /**
   * Returns the code of the business date in {@code text}; {@code site} is empty if there is none.
   */
  public int parseDate(String text, String site) {
    try {
      Map<DateOrder, LocalDate> candidates = parseCell(text, site);
      if (!Collections.disjoint(possibleOrders, candidates.keySet())) {
        possibleOrders.retainAll(candidates.keySet());
        Integer code = codes.get(candidates);
        return code != null ? code : addCode(candidates, text);
      }
    } catch (DateTimeException e) {
      // Reported below, like a date that has no candidate.
    }
    throw new InputException(
        "%s is not a date%s; pass --date-format with a pattern such as %s"
            .formatted(
                CellValues.quoteValue(text),
                possibleOrders.size() == 1 ? " in the order " + possibleOrders : "",
                statedRole == ColumnRole.TIME
                    ? "'dd.MM.yyyy HH:mm', or export times like 2026-03-14 21:05"
                    : "dd.MM.yyyy, or --date-column none"));
  }

  /** Checks the evidence of all cells for a second reading. */
  public void checkCells() {
    if (datesUsed) {
      dayFirstCheck.checkOrder();
      midnightCheck.checkCells();
    }
  }

  /** Returns a text that is equal for the times of one date in one notation. */
  public static String removeTime(String text) {
    if (EPOCH_TIME.matcher(text).matches()) {
      return Long.toString(Long.parseLong(text, 0, 10, 10) / SECONDS_PER_DAY);
    }
    return text.substring(0, SPREADSHEET_SERIAL.matcher(text).matches() ? 5 : findTimeIndex(text));
  }

  /** Returns the date that {@code text} has in each order, in any notation. */
  public static Map<DateOrder, LocalDate> listDates(String text) {
    String date = removeTime(text);
    if (EPOCH_TIME.matcher(text).matches()) {
      return createCandidates(LocalDate.ofEpochDay(Long.parseLong(date)));
    }
    return SPREADSHEET_SERIAL.matcher(date).matches()
        ? createCandidates(SPREADSHEET_EPOCH.plusDays(Long.parseLong(date, 0, 5, 10)))
        : parseCandidates(date);
  }

  /**
   * Returns whether {@code text} is the start of another date, or lacks a final part that {@code
   * previousText} has, such as a time or a zone. Seconds change no date.
   */
  public static boolean mayContinue(String text, String previousText) {
    // Those of a day, or of a year.
    String missingDigits = text.matches(".*\\D\\d") ? "0" : "00";
    String shape = DIGITS.matcher(text).replaceAll("0");
    String previousShape = DIGITS.matcher(previousText).replaceAll("0");
    return (previousShape.startsWith(shape)
            && !previousShape
                .substring(shape.length())
                .matches(shape.endsWith(":0") ? "(:0)?([.,]0)?" : "|[.,]0"))
        || (findTimeIndex(text) == text.length()
            && parseCandidates(text + missingDigits).values().stream()
                .anyMatch(date -> date.getYear() >= MIN_YEAR && date.getYear() <= MAX_YEAR));
  }

  /** Returns the time of day that is written in {@code text}, if there is one. */
  public static @Nullable LocalTime findTimeOfDay(String text) {
    Matcher time = TIME_OF_DAY.matcher(text);
    if (!time.find()) {
      return null;
    }
    int hour = Integer.parseInt(time.group(1));
    String period = time.group(4);
    return LocalTime.of(
        period == null ? hour : hour % 12 + (period.equalsIgnoreCase("P") ? 12 : 0),
        Integer.parseInt(time.group(2)),
        time.group(3) == null ? 0 : Integer.parseInt(time.group(3)));
  }

  private int addCode(Map<DateOrder, LocalDate> candidates, String text) {
    List<LocalDate> dates = getPossibleDates(candidates);
    for (LocalDate date : dates) {
      int maxYear = text.contains(Integer.toString(date.getYear())) ? MAX_YEAR : MAX_SHORT_YEAR;
      if (datesUsed && (date.getYear() < MIN_YEAR || date.getYear() > maxYear)) {
        throw new InputException(
            "the date %s has the year %d, which is not from %d to %d; export dates of the Gregorian calendar, with four digits for the year"
                .formatted(CellValues.quoteValue(text), date.getYear(), MIN_YEAR, maxYear));
      }
    }
    // The caller knows the line now. An ambiguous date is checked when it is resolved.
    if (dates.size() == 1) {
      rules.checkDate(dates.getFirst());
    }
    candidatesByCode.add(candidates);
    codes.put(candidates, candidatesByCode.size() - 1);
    return candidatesByCode.size() - 1;
  }

  public DayRule getDayRule(String site) {
    return dayRulesBySite.computeIfAbsent(
        site, _ -> rules.dayRules().apply(site.isEmpty() ? null : site));
  }

  /**
   * Returns the date in {@code dateText}, without any padding time, followed by {@code timeText}.
   */
  public static String joinDateAndTime(String dateText, String timeText, LocalTime dayStart) {
    if (timeText.indexOf(':') < 0) {
      throw new InputException(
          CellValues.quoteValue(timeText)
              + " is not a time such as 21:30; export the date and the time as one column");
    }
    int paddingIndex = findTimeIndex(dateText);
    if (paddingIndex < dateText.length()
        && !PADDING_TIME.matcher(dateText).region(paddingIndex, dateText.length()).matches()) {
      throw new InputException(
          "the date %s has its own time, which may change the local date; pass --time-column with only that column, or export it without a time"
              .formatted(CellValues.quoteValue(dateText)));
    }
    int timeIndex = findTimeIndex(timeText);
    boolean hasPlaceholder =
        timeIndex < timeText.length()
            && " T".indexOf(timeText.charAt(timeIndex)) >= 0
            && PLACEHOLDER_DATE.matcher(timeText).region(0, timeIndex).matches();
    if (hasPlaceholder && mayMoveDate(timeText.substring(timeIndex + 1), dayStart)) {
      checkPlaceholder(dateText.substring(0, paddingIndex), timeText.substring(0, timeIndex));
    }
    return dateText.substring(0, paddingIndex)
        + " "
        + (hasPlaceholder ? timeText.substring(timeIndex + 1) : timeText);
  }

  private static boolean mayMoveDate(String timeText, LocalTime dayStart) {
    LocalTime time = TIME_OF_DAY.matcher(timeText).matches() ? findTimeOfDay(timeText) : null;
    return time == null || time.isBefore(dayStart);
  }

  /** A date next to that of the date column may be the real one of a night sale. */
  private static void checkPlaceholder(String date, String placeholder) {
    List<String> pair = List.of(date, placeholder);
    if (date.equals(placeholder) || pair.equals(lastPlaceholderPair)) {
      return;
    }
    Map<DateOrder, LocalDate> others = parseCandidates(placeholder);
    listDates(date)
        .forEach((order, stated) -> {
          LocalDate other = others.get(order);
          if (other != null && Math.abs(other.toEpochDay() - stated.toEpochDay()) == 1) {
            throw new InputException(
                "the time's own date %s differs from the date %s; pass --time-column with only the time's column if it has the date of the sale, or export it without a date"
                    .formatted(CellValues.quoteValue(placeholder), CellValues.quoteValue(date)));
          }
        });
    lastPlaceholderPair = pair;
  }

  /** Returns the local time of the last parsed cell, if midnight ends its business date. */
  public @Nullable LocalTime getLastTime() {
    return lastTime;
  }

  /**
   * Returns the local time of the last cell of {@code --time-column}, as a number that ascends
   * through a business date, or {@link #NO_SALE_TIME}.
   */
  public int getSaleTime() {
    return saleTime;
  }

  /** Returns the minutes from the start of its date to the last cell, or {@link #NO_MINUTE}. */
  public int getMinuteOfDate() {
    return minuteOfDate;
  }

  public static int getHour(int saleTime) {
    return saleTime % HOURS_PER_DAY;
  }

  private void setSaleTime(LocalTime time, DayRule rule, String text) {
    if (statedRole != ColumnRole.TIME || !datesUsed) {
      return;
    }
    // Daylight saving time may apply to only some of the dates that a cell can mean.
    if (saleTime != NO_SALE_TIME && getHour(saleTime) != time.getHour()) {
      throw new InputException(
          "the local hour of '%s' depends on the order of day and month; pass --date-order dmy, mdy or ymd"
              .formatted(text));
    }
    saleTime = getSecondOfDate(time, rule) * HOURS_PER_DAY + time.getHour();
  }

  private static int getSecondOfDate(LocalTime time, DayRule rule) {
    return Math.floorMod(time.toSecondOfDay() - rule.dayStart().toSecondOfDay(), SECONDS_PER_DAY);
  }

  /** Returns the dates that {@code code} can mean, given the dates parsed so far. */
  public List<LocalDate> getPossibleDates(int code) {
    return getPossibleDates(candidatesByCode.get(code));
  }

  private List<LocalDate> getPossibleDates(Map<DateOrder, LocalDate> candidates) {
    List<LocalDate> dates = new ArrayList<>(1);
    for (DateOrder order : possibleOrders) {
      LocalDate date = candidates.get(order);
      if (date != null && !dates.contains(date)) {
        dates.add(date);
      }
    }
    return dates;
  }

  public @Nullable LocalDate resolveDate(int code) {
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
  public long getSortKey(int code) {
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

  private Map<DateOrder, LocalDate> parseCell(String text, String site) {
    lastTime = null;
    saleTime = NO_SALE_TIME;
    minuteOfDate = NO_MINUTE;
    if (statedFormat != null) {
      TemporalAccessor fields = statedFormat.parse(text);
      return applyDayRule(createCandidates(LocalDate.from(fields)), fields, text, site);
    }
    int timeIndex = findTimeIndex(text);
    if (timeIndex == text.length() && SPREADSHEET_SERIAL.matcher(text).matches()) {
      LocalDateTime time =
          SPREADSHEET_EPOCH
              .atStartOfDay()
              .plusSeconds(
                  Math.round(Double.parseDouble(text.replace(',', '.')) * SECONDS_PER_DAY));
      boolean hasTime = statedRole == ColumnRole.TIME || !CellValues.isNumber(text);
      return applyDayRule(
          createCandidates(time.toLocalDate()), hasTime ? time : time.toLocalDate(), text, site);
    }
    if (timeIndex == text.length() && EPOCH_TIME.matcher(text).matches()) {
      var time = Instant.ofEpochSecond(Long.parseLong(text, 0, 10, 10)).atZone(ZoneOffset.UTC);
      return applyDayRule(createCandidates(time.toLocalDate()), time, text, site);
    }
    // After a sign, 02:00 may be the offset of a date. Only --time-column would take it for a time.
    boolean hasSeconds = text.indexOf(':') != text.lastIndexOf(':');
    if (timeIndex < text.length()
        && (statedRole == ColumnRole.TIME ? (hasSeconds ? " Tt,_-" : " Tt,_") : " Tt,_+-")
                .indexOf(text.charAt(timeIndex))
            < 0) {
      return Map.of();
    }
    if (timeCache.size() == MAX_CACHE_SIZE) {
      timeCache.clear();
    }
    var candidates = dateCache.computeIfAbsent(text.substring(0, timeIndex), this::parseDateText);
    TemporalAccessor fields =
        timeIndex == text.length()
            ? LocalDate.EPOCH
            : timeCache.computeIfAbsent(
                text.substring(timeIndex + 1),
                time -> TIME.parse(time.replace(',', '.').replace('\u202F', ' ')));
    return candidates.isEmpty() ? candidates : applyDayRule(candidates, fields, text, site);
  }

  private Map<DateOrder, LocalDate> parseDateText(String text) {
    if (SPREADSHEET_SERIAL.matcher(text).matches()) {
      return createCandidates(SPREADSHEET_EPOCH.plusDays(Long.parseLong(text, 0, 5, 10)));
    }
    Map<DateOrder, LocalDate> candidates = parseCandidates(text);
    LocalDate dayFirst = candidates.get(DateOrder.DMY);
    boolean isDotted = DOTTED_DATE.matcher(text).matches();
    if (settings.order() != null
        || dayFirst == null
        || !(isDotted || SHORT_NAMED_DATE.matcher(text).matches())) {
      return candidates;
    }
    dayFirstCheck.addDate(text, dayFirst, candidates.get(DateOrder.YMD));
    return isDotted ? Map.of(DateOrder.DMY, dayFirst) : createCandidates(dayFirst);
  }

  /**
   * Moves {@code candidates} by the days that the site's rule implies for the time in {@code
   * fields}.
   */
  private Map<DateOrder, LocalDate> applyDayRule(
      Map<DateOrder, LocalDate> candidates, TemporalAccessor fields, String text, String site) {

    // 24:00 is parsed as 00:00 and an excess day, but it ends the date that the cell shows.
    boolean isHour24 = !fields.query(DateTimeFormatter.parsedExcessDays()).isZero();
    LocalTime time = isHour24 ? LocalTime.MAX : fields.query(TemporalQueries.localTime());
    // A date may be padded with 00:00.
    if (time != null && !time.equals(LocalTime.MIDNIGHT)) {
      minuteOfDate = time.toSecondOfDay() / SECONDS_PER_MINUTE;
    }
    ZoneId writtenZone =
        time == null || statedRole == ColumnRole.TIME ? null : fields.query(TemporalQueries.zone());
    if (time != null
        && writtenZone != null
        && writtenZone.normalized() instanceof ZoneOffset offset
        && (statedRole == ColumnRole.DATE || getDayRule(site).zone() == null)) {
      midnightCheck.addCell(text, site, time, offset);
    }
    if (statedRole == ColumnRole.DATE) {
      return candidates;
    }
    if (time == null) {
      if (fields.isSupported(ChronoField.MINUTE_OF_HOUR)
          || fields.isSupported(ChronoField.HOUR_OF_AMPM)) {
        throw new InputException(
            "%s has an incomplete time of day; export it like 21:05:00, and write the hour as HH in any --date-format"
                .formatted(CellValues.quoteValue(text)));
      }
      if (statedRole == ColumnRole.TIME && !getDayRule(site).startsAtMidnight()) {
        throw new InputException(
            "'%s' has no time of day; pass --time-column with a date and a time column, or --date-column if it is a business date"
                .formatted(text));
      }
      return candidates;
    }
    DayRule rule = getDayRule(site);
    ZoneId sourceZone = findSourceZone(fields, text, rule);
    if (sourceZone == null && rule.startsAtMidnight()) {
      lastTime = time;
      setSaleTime(time, rule, text);
      return candidates;
    }
    if (statedRole == null) {
      throw createDetectedTimeError(text, "the site's time zone or day start could change it");
    }
    Map<DateOrder, LocalDate> moved = new EnumMap<>(DateOrder.class);
    for (var candidate : candidates.entrySet()) {
      LocalDateTime local = candidate.getValue().atTime(time);
      if (sourceZone != null) {
        local = local.atZone(sourceZone).withZoneSameInstant(rule.zone()).toLocalDateTime();
      }
      lastTime = rule.startsAtMidnight() ? local.toLocalTime() : null;
      if (possibleOrders.contains(candidate.getKey())) {
        setSaleTime(local.toLocalTime(), rule, text);
        minuteOfDate = getSecondOfDate(local.toLocalTime(), rule) / SECONDS_PER_MINUTE;
      }
      boolean beforeStart = local.toLocalTime().isBefore(rule.dayStart());
      moved.put(candidate.getKey(), local.toLocalDate().minusDays(beforeStart ? 1 : 0));
    }
    return moved;
  }

  /** Returns the zone from which a time must be converted, or null if it is local as written. */
  private @Nullable ZoneId findSourceZone(TemporalAccessor fields, String text, DayRule rule) {
    // An offset is exact, whatever name follows it.
    ZoneId offset = fields.query(TemporalQueries.offset());
    ZoneId zone = offset != null ? offset : fields.query(TemporalQueries.zone());
    if (zone == null) {
      return null;
    }
    boolean isUtc = zone.normalized().equals(ZoneOffset.UTC);
    ZoneId targetZone = rule.zone();
    if (targetZone == null) {
      // A load stores its zone, so a later one would convert what this one takes as written.
      if (datesUsed && statedRole == ColumnRole.TIME) {
        throw new InputException(
            "a time in UTC or with an offset does not determine the local date; pass --time-zone, such as America/Chicago or UTC");
      }
      if (datesUsed && isUtc) {
        throw createDetectedTimeError(
            text, "a time in UTC needs --time-zone, such as America/Chicago or UTC");
      }
      return null;
    }
    if (!isUtc
        && offset == null
        && !(zone instanceof ZoneOffset)
        && !PREFIXED_OFFSET.matcher(zone.getId()).matches()
        && !text.contains("/" + zone.getId().replaceFirst(".*/", ""))) {
      checkAbbreviation(text, targetZone);
      return null;
    }
    return isUtc && targetZone.normalized().equals(ZoneOffset.UTC) ? null : zone;
  }

  private static InputException createDetectedTimeError(String text, String reason) {
    return new InputException(
        ("the date '%s' has a time, and %s; name its column with --time-column if that is the time of the sale,"
                + " or with --date-column if it is already the business date")
            .formatted(text, reason));
  }

  /** An abbreviation such as IST or CST names several zones, so it must be one of {@code zone}. */
  private static void checkAbbreviation(String text, ZoneId zone) {
    TimeZone names = TimeZone.getTimeZone(zone);
    List<String> words = List.of(text.toUpperCase(Locale.ROOT).split("[^A-Z]+"));
    if (!words.contains(names.getDisplayName(false, TimeZone.SHORT, Locale.US))
        && !words.contains(names.getDisplayName(true, TimeZone.SHORT, Locale.US))) {
      throw new InputException(
          "the zone abbreviation in '%s' is ambiguous, and is not that of %s; pass --date-column to take the dates as written, or export offsets"
              .formatted(text, zone));
    }
  }

  /** Returns the index of the character before the hour, or the length of {@code text}. */
  private static int findTimeIndex(String text) {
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
      return date.getYear() < MIN_YEAR ? null : date;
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
