package io.bordermine.core.plan;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names, values and limits of basket tags. No error quotes a value, which is basket data. */
public final class TagRules {
  /** The tag that a basket gets from the time of its sale, from "0" to "23". */
  public static final String HOUR = "hour";

  public static final int MAX_NAME_COUNT = 16;
  public static final int MAX_VALUE_COUNT = 128;

  private static final Pattern NAME =
      Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}_. -]{0,63}(?<! )");
  private static final Pattern VALUE = Pattern.compile("(?! )[^\\p{Cc}\\p{Cs}]{1,100}(?<! )");
  private static final Pattern HOUR_VALUE = Pattern.compile("1?\\d|2[0-3]");
  private static final Pattern HOUR_RANGE =
      Pattern.compile("([01]?\\d|2[0-3])(?: *- *([01]?\\d|2[0-3]))?");
  public static final int HOURS_PER_DAY = 24;

  private TagRules() {}

  /** Returns {@code name} if it is valid. */
  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw Validation.createError(
          "a tag name is '%.100s', expected a letter or digit, then up to 63 of those, '_', '-', '.' and inner spaces"
              .formatted(name));
    }
    return name;
  }

  public static void checkValue(String name, String value) {
    if (!VALUE.matcher(value).matches()) {
      throw Validation.createError(
          "a value of the tag '%s' must have 1 to 100 characters, without control characters or outer spaces"
              .formatted(name));
    }
  }

  /** Throws {@code LIMIT_EXCEEDED} if the tag {@code name} raises a count above its limit. */
  public static void checkCounts(String name, int nameCount, int valueCount) {
    if (nameCount > MAX_NAME_COUNT) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the tag '%s' exceeds the limit of %d tag names".formatted(name, MAX_NAME_COUNT));
    }
    if (valueCount > MAX_VALUE_COUNT) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the tag '%s' exceeds the limit of %d values".formatted(name, MAX_VALUE_COUNT));
    }
  }

  /**
   * Throws unless the sites have each tag and value of {@code requested}. A range of hours may
   * extend beyond the opening hours, so one of its hours suffices.
   *
   * @param lackText starts an error, as in "the chain has no basket"
   * @param listsValues whether the error for an unknown value lists the stored ones
   */
  public static void checkStored(
      Map<String, Set<String>> requested,
      Map<String, Set<String>> stored,
      String lackText,
      boolean listsValues) {
    requested.forEach((name, values) -> {
      Set<String> known = stored.getOrDefault(name, Set.of());
      if (known.isEmpty()) {
        throw Validation.createError("%s with the tag '%s'".formatted(lackText, name));
      }
      boolean hasValue = !Collections.disjoint(values, known);
      for (String value : values) {
        // Clients list a Boolean both as typed and as the readers store it.
        boolean hasOtherSpelling =
            (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false"))
                && values.stream()
                    .anyMatch(other -> other.equalsIgnoreCase(value) && known.contains(other));
        if (!known.contains(value)
            && !hasOtherSpelling
            && !(hasValue && findHour(name, value) >= 0)) {
          throw Validation.createError(
              "%s whose tag '%s' is '%s'%s"
                  .formatted(
                      lackText,
                      name,
                      value,
                      listsValues
                          ? "; its values are %.1000s".formatted(new TreeSet<>(known))
                          : ""));
        }
      }
    });
  }

  /** Returns the hour that a tag states, or -1 if it is another tag or no hour. */
  public static int findHour(String name, String value) {
    return name.equals(HOUR) && HOUR_VALUE.matcher(value).matches() ? Integer.parseInt(value) : -1;
  }

  /** Returns the values of {@link #HOUR} for text such as {@code 6-8,17} or {@code 22-1}. */
  public static List<String> parseHours(String option, String text) {
    Set<String> hours = new LinkedHashSet<>();
    for (String part : text.split(",", -1)) {
      Matcher range = HOUR_RANGE.matcher(part.strip());
      Validation.checkArgument(
          range.matches(),
          "%s is '%.100s', expected hours from 0 to 23, such as 6-8,17".formatted(option, text));
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      for (int offset = 0; offset <= Math.floorMod(last - first, HOURS_PER_DAY); offset++) {
        hours.add(Integer.toString((first + offset) % HOURS_PER_DAY));
      }
    }
    return List.copyOf(hours);
  }
}
