package io.bordermine.cli.configuration;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks of settings and options, which fail with {@code INVALID_ARGUMENT}. */
public final class Validation {
  /** Ids appear in file names, URLs, certificates and tokens. */
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,99}");

  private Validation() {}

  public static BordermineException createError(String message) {
    return new BordermineException(ErrorCode.INVALID_ARGUMENT, message);
  }

  public static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw createError(message);
    }
  }

  public static void checkRange(String name, long value, long min, long max) {
    checkArgument(
        value >= min && value <= max, name + " is " + value + ", expected " + min + " to " + max);
  }

  public static void checkIdentifier(String name, String value) {
    checkArgument(
        IDENTIFIER.matcher(value).matches(),
        name + " is '" + value + "', expected up to 100 letters, digits, '-' and '_'");
  }

  public static void checkUnique(String name, Stream<String> values) {
    Set<String> seen = new HashSet<>();
    values.forEach(value -> checkArgument(seen.add(value), name + " " + value + " is repeated"));
  }
}
