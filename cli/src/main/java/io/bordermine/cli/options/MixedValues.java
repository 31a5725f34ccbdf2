package io.bordermine.cli.options;

import java.util.Map;
import java.util.stream.Collectors;

/** Reports the values of a level that a filtered category contains only in part. */
public final class MixedValues {
  private static final int MAX_LISTED_COUNT = 20;

  private MixedValues() {}

  /** Takes the category that each value counts as. */
  public static void printNote(Map<String, String> categoriesByValue) {
    int omittedCount = categoriesByValue.size() - MAX_LISTED_COUNT;
    if (!categoriesByValue.isEmpty()) {
      System.err.println(
          categoriesByValue.entrySet().stream()
              .limit(MAX_LISTED_COUNT)
              .map(entry ->
                  "%s (%s)"
                      .formatted(
                          entry.getKey(),
                          entry.getValue().isEmpty() ? "no category" : entry.getValue()))
              .collect(
                  Collectors.joining(
                      ", ",
                      "note: each of these values counts as the category of most of its items: ",
                      omittedCount > 0 ? " and " + omittedCount + " more" : "")));
    }
  }
}
