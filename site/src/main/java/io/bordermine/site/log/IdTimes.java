package io.bordermine.site.log;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives one text to the spellings that Parquet, pandas and CSV have for a time in a receipt id. */
final class IdTimes {
  private static final Pattern TIME =
      Pattern.compile(
          "(?<date>\\d{4}-\\d\\d-\\d\\d[T ])?\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?(?<offset>Z|[+-]\\d\\d:\\d\\d)?");

  private IdTimes() {}

  /** Returns {@code field} itself unless it is a time. */
  static String normalizeTime(String field) {
    Matcher matcher = TIME.matcher(field);
    if (!matcher.matches()) {
      return field;
    }
    String isoText = field.replace(' ', 'T');
    try {
      if (matcher.group("date") == null) {
        return matcher.group("offset") == null ? LocalTime.parse(isoText).toString() : field;
      }
      if (matcher.group("offset") != null) {
        return OffsetDateTime.parse(isoText).toInstant().toString();
      }
      LocalDateTime time = LocalDateTime.parse(isoText);
      // pandas exports a column of midnights without their time.
      return (time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : time).toString();
    } catch (DateTimeException _) {
      return field;
    }
  }
}
