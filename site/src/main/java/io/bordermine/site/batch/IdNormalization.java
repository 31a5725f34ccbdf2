package io.bordermine.site.batch;

import io.bordermine.core.TextNormalization;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;

/**
 * The form in which the values of receipt ids are compared. The log stores ids as they were sent,
 * so a change here needs no migration.
 */
final class IdNormalization {
  private static final int DATE_LENGTH = "2026-03-02".length();
  private static final int MINUTE_LENGTH = "2026-03-02T10:41".length();

  private IdNormalization() {}

  /** Returns true only if {@link #normalizeValue} keeps the UTF-8 from start to end unchanged. */
  static boolean isNormalized(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      byte character = bytes[offset];
      // A byte outside ASCII is negative.
      if (character <= ' ' || character == '.' || character == ':') {
        return false;
      }
    }
    return end - start <= 1 || (bytes[start] != '0' && bytes[start] != '-');
  }

  /** Removes invisible characters and padding, and unifies the spellings of an ISO date-time. */
  static String normalizeValue(String value) {
    String visible =
        TextNormalization.hasFormatting(value)
            ? TextNormalization.removeFormatting(value)
            : TextNormalization.normalizeText(value);
    String text = visible.replace("\uFEFF", "").replace('\u0085', ' ').strip();
    return isDateTime(text) ? normalizeDateTime(text) : normalizeInteger(text);
  }

  /** A fraction other than zero stays as it is, because 3.10 may be receipt 10 of till 3. */
  private static String normalizeInteger(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int end = skipRange(text, start, '0', '9');
    boolean isInteger =
        end == text.length()
            || (text.charAt(end) == '.' && skipRange(text, end + 1, '0', '0') == text.length());
    if (end == start || !isInteger) {
      return text;
    }
    String digits = text.substring(Math.min(skipRange(text, start, '0', '0'), end - 1), end);
    return start == 0 ? digits : "-" + digits;
  }

  private static boolean isDateTime(String text) {
    return text.length() >= MINUTE_LENGTH
        && skipRange(text, 0, '0', '9') == 4
        && text.charAt(4) == '-'
        && text.charAt(7) == '-'
        && (text.charAt(DATE_LENGTH) == 'T' || text.charAt(DATE_LENGTH) == ' ')
        && text.charAt(DATE_LENGTH + 3) == ':';
  }

  private static String normalizeDateTime(String text) {
    String iso = text.substring(0, DATE_LENGTH) + 'T' + text.substring(DATE_LENGTH + 1);
    int end = iso.startsWith(":", MINUTE_LENGTH) ? MINUTE_LENGTH + 3 : MINUTE_LENGTH;
    if (end >= iso.length()) {
      return end == MINUTE_LENGTH ? iso + ":00" : iso;
    }
    try {
      // Only a fraction or an offset is worth the time that parsing takes.
      return iso.charAt(end) == '.' && skipRange(iso, end + 1, '0', '9') == iso.length()
          ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(LocalDateTime.parse(iso))
          : OffsetDateTime.parse(iso).toInstant().toString();
    } catch (DateTimeException e) {
      return text;
    }
  }

  private static int skipRange(String text, int start, char lowest, char highest) {
    int index = start;
    while (index < text.length() && text.charAt(index) >= lowest && text.charAt(index) <= highest) {
      index++;
    }
    return index;
  }
}
