package io.bordermine.cli.client;

import java.util.Locale;
import java.util.regex.Pattern;

/** The values of {@code --sort}. */
final class SortKeys {
  private SortKeys() {}

  /** Converts {@code p-value} to {@code pValue}. */
  static String toApiName(String key) {
    return Pattern.compile("-([a-z])")
        .matcher(key)
        .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
  }
}
