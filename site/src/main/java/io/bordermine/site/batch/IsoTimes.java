package io.bordermine.site.batch;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The grammar of a time field of an id. In a text field, {@code 20260302T0941-02} may be a minute
 * and a number, so only a time field has these spellings.
 */
final class IsoTimes {
  private static final Pattern DATE = Pattern.compile("(\\d{4})-?(\\d\\d)-?(\\d\\d)");

  /** Without a date, the time needs its colons, which tell it from a number. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?:(?<year>\\d{4})-?(?<month>\\d\\d)-?(?<day>\\d\\d)[Tt ]|(?=\\d\\d:))"
              + "(?<hour>\\d\\d):?(?<minute>\\d\\d)(?::?(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
              + "(?: ?(?<offset>[Zz]|UTC|[+-]\\d\\d(?::?\\d\\d){0,2}))?");

  private IsoTimes() {}

  /** Returns {@code text} in the extended format of ISO 8601, or null if it is no date or time. */
  static @Nullable String convertToExtended(String text) {
    try {
      Matcher parts = TIME.matcher(text);
      if (!parts.matches()) {
        Matcher date = DATE.matcher(text);
        return date.matches() ? LocalDate.parse(date.replaceFirst("$1-$2-$3")).toString() : null;
      }
      String fraction = requireNonNullElse(parts.group("fraction"), "");
      var time =
          LocalTime.of(
              parseGroup(parts, "hour"),
              parseGroup(parts, "minute"),
              parseGroup(parts, "second"),
              Integer.parseInt(fraction + "0".repeat(9 - fraction.length())));
      String date =
          parts.group("year") == null
              ? ""
              : LocalDate.of(
                      parseGroup(parts, "year"),
                      parseGroup(parts, "month"),
                      parseGroup(parts, "day"))
                  + "T";
      String offset = parts.group("offset");
      return date
          + time
          + (offset == null ? "" : ZoneId.of(offset.toUpperCase(Locale.ROOT)).normalized());
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** {@code time} is a result of {@link #convertToExtended} that is more than a date. */
  static boolean hasOffset(String time) {
    return time.endsWith("Z") || time.contains("+") || time.lastIndexOf('-') > time.indexOf(':');
  }

  private static int parseGroup(Matcher parts, String name) {
    return Integer.parseInt(requireNonNullElse(parts.group(name), "0"));
  }
}
