package io.bordermine.core;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks of request parameters, options and settings, which fail with {@code INVALID_ARGUMENT}. */
public final class Validation {
  /** Ids appear in file names, URLs, certificates and tokens. */
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,99}");

  /** Persian and Indic scripts need the two joiners. A slash would not survive a URL's path. */
  private static final Pattern NAME =
      Pattern.compile(
          "[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}\\p{P}\\p{S} \\u200c\\u200d&&[^/\\\\]]{0,99}");

  private Validation() {}

  public static BordermineException createError(String message) {
    return new BordermineException(ErrorCode.INVALID_ARGUMENT, message);
  }

  public static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw createError(message);
    }
  }

  /** Returns {@code value} if it is from {@code minimum} to {@code maximum}, inclusive. */
  public static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      String range =
          value < minimum && maximum >= Integer.MAX_VALUE
              ? "at least " + minimum
              : "from " + minimum + " to " + maximum;
      throw createError("%s must be %s, but %s is %d".formatted(name, range, name, value));
    }
    return value;
  }

  /** Returns {@code value} if it is a valid id. */
  public static String checkIdentifier(String name, String value) {
    if (!IDENTIFIER.matcher(value).matches()) {
      throw createError(
          "%s is '%.100s', expected 1 to 100 letters, digits, '-' and '_'".formatted(name, value));
    }
    return value;
  }

  /** Returns {@code name} if it is valid for a site group or a saved result. */
  public static String checkName(String name) {
    checkArgument(
        NAME.matcher(name).matches(),
        "name is '%.100s', expected a letter or digit, then up to 99 printable characters other than slashes"
            .formatted(name));
    return name;
  }

  /** Returns null for a null {@code text}. */
  public static @Nullable LocalDate parseDate(String name, @Nullable String text) {
    try {
      // Years with a sign exceed the range of the sites' dates.
      return text == null ? null : LocalDate.parse(text.matches("\\d.*") ? text : "");
    } catch (DateTimeParseException e) {
      throw createError(
          "%s must be a date in the form YYYY-MM-DD, but is '%.100s'".formatted(name, text));
    }
  }

  public static void checkDateRange(@Nullable LocalDate fromDate, @Nullable LocalDate toDate) {
    if (fromDate != null && toDate != null && fromDate.isAfter(toDate)) {
      throw createError("fromDate %s is after toDate %s".formatted(fromDate, toDate));
    }
  }

  public static void checkUnique(String name, Stream<String> values) {
    Set<String> seen = new HashSet<>();
    values.forEach(value -> checkArgument(seen.add(value), name + " " + value + " is repeated"));
  }
}
