package io.bordermine.site.ingestion;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.site.partitions.Fence;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The query string of one request to a site. */
final class QueryParameters {
  private static final String DATE_FORMAT = "YYYY-MM-DD";
  private static final Set<String> REPEATABLE_NAMES =
      Set.of("prefix", "source", "ignore", "ignorePrefix");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  private final Map<String, List<String>> valuesByName;

  /**
   * Rejects other names, because a misspelled {@code date} would expire a batch on the wrong day.
   */
  QueryParameters(Map<String, List<String>> valuesByName, String... expectedNames) {
    this(valuesByName, List.of(expectedNames));
  }

  QueryParameters(Map<String, List<String>> valuesByName, List<String> expectedNames) {
    this.valuesByName = valuesByName;
    valuesByName.forEach((name, values) -> {
      if (!expectedNames.contains(name)) {
        throw createError("a parameter name", name, String.join(" or ", expectedNames));
      }
      if (values.size() > 1 && !REPEATABLE_NAMES.contains(name)) {
        throw Validation.createError("the parameter " + name + " is repeated");
      }
    });
  }

  List<String> getValues(String name) {
    return valuesByName.getOrDefault(name, List.of());
  }

  @Nullable LocalDate parseDate(String name) {
    String text = findValue(name);
    try {
      // The length check excludes the signed years of ISO 8601.
      if (text == null || text.length() == DATE_FORMAT.length()) {
        return text == null ? null : LocalDate.parse(text);
      }
      throw createError(name, text, DATE_FORMAT);
    } catch (DateTimeParseException e) {
      throw createError(name, e.getParsedString(), DATE_FORMAT);
    }
  }

  @Nullable Fence parseFence() {
    String text = findValue("fence");
    return text == null ? null : Fence.parseText(text);
  }

  boolean parseFlag(String name) {
    String text = requireNonNullElse(findValue(name), "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw createError(name, text, "true or false");
    }
    return text.equals("true");
  }

  /** Returns 0 if the parameter is absent. {@code meaning} completes the error message. */
  long parseNumber(String name, long maxValue, String meaning) {
    String text = findValue(name);
    if (text != null && (!NUMBER.matcher(text).matches() || Long.parseLong(text) > maxValue)) {
      throw createError(name, text, meaning);
    }
    return text == null ? 0 : Long.parseLong(text);
  }

  /** Parses a required parameter that names one of {@code constants} in lower case. */
  <T extends Enum<T>> T parseConstant(String name, T[] constants) {
    List<String> names =
        Arrays.stream(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    String text = requireNonNullElse(findValue(name), "");
    if (!names.contains(text)) {
      throw createError(name, text, String.join(" or ", names));
    }
    return constants[names.indexOf(text)];
  }

  @Nullable String findValue(String name) {
    List<String> values = valuesByName.get(name);
    return values == null ? null : values.getFirst();
  }

  private static BordermineException createError(String name, String value, String expected) {
    return Validation.createError(name + " is \"" + value + "\", expected " + expected);
  }
}
