package io.bordermine.formats;

import io.bordermine.formats.InputSettings.DateOrder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the dates of one column and ignores a time after them. A date is first a code, because a
 * later row can decide whether 01/02/2024 is in January.
 */
final class DateParser {
  static final int NO_DATE = 0;

  private static final String TIME = "(?:[T ,].*)?";
  private static final Pattern THREE_FIELDS =
      Pattern.compile(
          "(\\d{1,4}|\\p{Alpha}{3,9})([-/. ]) ?(\\d{1,2}|\\p{Alpha}{3,9})[-/., ] ?(\\d{1,4})"
              + TIME);
  private static final Pattern COMPACT = Pattern.compile("(\\d{8})" + TIME);
  private static final Pattern SPREADSHEET_SERIAL = Pattern.compile("([3-6]\\d{4})(?:[.,]\\d+)?");
  private static final LocalDate SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30);
  private static final int ISO_DATE_LENGTH = 10;
  private static final int MAX_CACHE_SIZE = 1 << 16;

  private final Map<String, Integer> cache = new HashMap<>();
  private final boolean orderRequired;
  private @Nullable DateOrder order;

  DateParser(@Nullable DateOrder order, boolean orderRequired) {
    this.order = order;
    this.orderRequired = orderRequired;
  }

  /** Returns YYYYMMDD, or -YYYYAABB for the date AA/BB/YYYY. */
  int parseDate(String text) {
    boolean isoTimestamp =
        text.length() > ISO_DATE_LENGTH
            && text.charAt(4) == '-'
            && "T ".indexOf(text.charAt(ISO_DATE_LENGTH)) >= 0;
    if (cache.size() == MAX_CACHE_SIZE) {
      cache.clear();
    }
    try {
      return cache.computeIfAbsent(
          isoTimestamp ? text.substring(0, ISO_DATE_LENGTH) : text, this::computeCode);
    } catch (DateTimeException | NumberFormatException e) {
      throw new InputException(
          "'%s' is not a date%s; write dates as YYYY-MM-DD, or pass --date-column none"
              .formatted(text, order == null ? "" : " in the order " + order));
    }
  }

  /** Returns the date of {@code code}, using the order that the dates parsed so far imply. */
  @Nullable LocalDate resolveDate(int code) {
    if (code == NO_DATE || !orderRequired) {
      return null;
    }
    if (code < 0 && order == null && -code / 100 % 100 != -code % 100) {
      throw new InputException(
          "the date %02d/%02d/%d is ambiguous; pass --date-order dmy or --date-order mdy"
              .formatted(-code / 100 % 100, -code % 100, -code / 10000));
    }
    return decodeDate(code);
  }

  /** Returns a number that is equal for equal dates, and chronological if the order is required. */
  long getSortKey(int code) {
    LocalDate date = resolveDate(code);
    return date == null ? code : date.toEpochDay();
  }

  private int computeCode(String text) {
    Matcher serial = SPREADSHEET_SERIAL.matcher(text);
    if (serial.matches()) {
      LocalDate date = SPREADSHEET_EPOCH.plusDays(Integer.parseInt(serial.group(1)));
      return encodeFields(date.getYear(), date.getMonthValue(), date.getDayOfMonth());
    }
    Matcher compact = COMPACT.matcher(text);
    int code = compact.matches() ? Integer.parseInt(compact.group(1)) : parseFields(text);
    if (decodeDate(code).getYear() < 1900) {
      throw new DateTimeException("the year is before 1900");
    }
    return code;
  }

  private int parseFields(String text) {
    Matcher fields = THREE_FIELDS.matcher(text);
    if (!fields.matches()) {
      throw new DateTimeException("unknown format");
    }
    String first = fields.group(1);
    String second = fields.group(3);
    int third = Integer.parseInt(fields.group(4));
    int year = third < 100 ? 2000 + third : third;
    if (Character.isLetter(first.charAt(0))) {
      return encodeFields(year, parseMonth(first), Integer.parseInt(second));
    }
    int firstNumber = Integer.parseInt(first);
    if (first.length() == 4) {
      return encodeFields(firstNumber, parseMonth(second), third);
    }
    if (Character.isLetter(second.charAt(0))) {
      return encodeFields(year, parseMonth(second), firstNumber);
    }
    int secondNumber = Integer.parseInt(second);
    if (order == null && secondNumber > 12) {
      order = DateOrder.MDY;
    } else if (order == null && (firstNumber > 12 || fields.group(2).equals("."))) {
      order = DateOrder.DMY;
    }
    return -encodeFields(year, firstNumber, secondNumber);
  }

  private LocalDate decodeDate(int code) {
    int digits = Math.abs(code);
    return code < 0 && order == DateOrder.DMY
        ? LocalDate.of(digits / 10000, digits % 100, digits / 100 % 100)
        : LocalDate.of(digits / 10000, digits / 100 % 100, digits % 100);
  }

  private static int encodeFields(int year, int first, int second) {
    if (first > 31 || second > 31) {
      throw new DateTimeException("the day or month is above 31");
    }
    return year * 10000 + first * 100 + second;
  }

  private static int parseMonth(String text) {
    for (Month month : Month.values()) {
      if (month.name().startsWith(text.toUpperCase(Locale.ROOT))) {
        return month.getValue();
      }
    }
    return Integer.parseInt(text);
  }
}
