package io.bordermine.formats;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes a title by its wording, which works where a file is too short for statistics. */
final class TitleEvidence {
  private static final Pattern TITLE_WORD =
      Pattern.compile(
          "(?i)(^| )(report|export|exported|generated|summary|sales|baskets|transactions|receipts|orders|purchases|dataset):?( |$)");
  private static final Pattern LABEL_OR_DATE =
      Pattern.compile("\\p{L}:( |$)|\\b(\\d{4}-\\d\\d-\\d\\d|\\d\\d?[./]\\d\\d?[./]\\d{4})\\b");
  private static final Pattern CAPITALIZED = Pattern.compile("^\\p{Lu}\\p{Ll}");
  private static final double MAX_ITEM_FRACTION = 0.02;

  private TitleEvidence() {}

  static boolean hasTitleWord(TextRow row) {
    return TITLE_WORD.matcher(String.join(" ", row.getValues())).find();
  }

  /** Describes how {@code row} is written differently from {@code rowsBelow}, if it is. */
  static @Nullable String findContrast(TextRow row, List<TextRow> rowsBelow) {
    List<String> values = row.getValues();
    List<String> items = rowsBelow.stream().flatMap(other -> other.getValues().stream()).toList();
    if (items.stream().anyMatch(values.getFirst()::equalsIgnoreCase)) {
      return null;
    }
    if (isDistinctive(LABEL_OR_DATE.asPredicate(), values, items)) {
      return "a label or a date";
    }
    if (isDistinctive(CAPITALIZED.asPredicate(), values.subList(0, 1), items)) {
      return "a capital initial";
    }
    return values.size() == 1 && isDistinctive(value -> value.contains(" "), values, items)
        ? "several words in a cell"
        : null;
  }

  private static boolean isDistinctive(
      Predicate<String> feature, List<String> values, List<String> items) {
    return values.stream().anyMatch(feature)
        && items.stream().filter(feature).count() <= MAX_ITEM_FRACTION * items.size();
  }
}
