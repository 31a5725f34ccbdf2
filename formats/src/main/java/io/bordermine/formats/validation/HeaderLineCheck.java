package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.parsing.TextRow;
import io.bordermine.formats.schema.TableLayout;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a title or header above rows that are baskets. It fits the grammar of a basket, so the
 * evidence is statistical; journal/decisions/input-detection.md has the error rates.
 */
public final class HeaderLineCheck {
  private static final int SIGNIFICANT_ROW_COUNT = 20;
  private static final int MIN_ROW_COUNT = 3;
  private static final Pattern LABEL_WORD =
      Pattern.compile(
          "(?i)\\b(report|export|exported|generated|summary|sales|baskets|transactions|receipts|orders|purchases|dataset|total|rows)\\b");

  /** The label words that product names lack, unlike the beer "Export". */
  private static final Pattern REPORT_WORD =
      Pattern.compile(
          "(?i)\\b(report|exported|generated|summary|transactions|receipts|purchases|dataset|subtotal)\\b|^(total|sales)$");

  /** A letter, a number, a capitalized word, a capital initial and a space. */
  static final List<Pattern> FEATURES =
      List.of(
          Pattern.compile("\\p{L}"),
          Pattern.compile("(^| )\\d[\\d./-]*( |$)|:"),
          Pattern.compile("^\\p{Lu}\\p{Ll}"),
          Pattern.compile("^\\p{Lu}"),
          Pattern.compile(" "));

  private HeaderLineCheck() {}

  /**
   * Takes true for {@code headerUnlikely} to require more rows as evidence. Returns a line that is
   * suspect only because its values are rare, which the rest of the file may refute.
   */
  public static @Nullable TitleCandidate checkHeader(List<TextRow> rows, boolean headerUnlikely) {
    TitleCandidate suspect = null;
    int leadingCount = 0;
    while (leadingCount < Math.min(rows.size() - 1, TextRow.MAX_HEADER_ROWS)
        && isIsolatedText(rows, leadingCount)) {
      leadingCount++;
    }
    for (int index = Math.min(rows.size(), TextRow.MAX_HEADER_ROWS) - 1; index >= 0; index--) {
      TextRow row = rows.get(index);
      List<TextRow> rowsBelow = rows.subList(index + 1, rows.size());
      String evidence = index < leadingCount ? findContrast(row, rowsBelow) : null;
      if (evidence == null && isIsolatedText(rows, index)) {
        evidence =
            hasLabelWords(row)
                ? "it is worded like one"
                : isOnlyPaddedRow(row, rows) ? "only it ends with empty cells" : null;
      }
      if (evidence != null) {
        // The later line decides the number of header rows.
        throw suspect != null ? suspect.getError() : createError(row, evidence);
      }
      if (index == leadingCount - 1 && isRare(row, rowsBelow, headerUnlikely)) {
        suspect =
            new TitleCandidate(
                rows.subList(0, leadingCount).stream()
                    .flatMap(line -> line.getValues().stream())
                    .toList(),
                createError(row, "the other lines have items in common"));
      }
    }
    return suspect;
  }

  private static InputException createError(TextRow row, String evidence) {
    return new InputException(
        ("line %d, %s, may be a header or a title, because %s and its values do not recur; pass"
                + " --header-rows %1$d if no line up to it is a basket, --header-rows 0 if it is a"
                + " basket, or --basket-column and --item-column for a file with one item a row")
            .formatted(row.lineNumber(), CellValues.formatValues(row.getValues()), evidence));
  }

  private static boolean isOnlyPaddedRow(TextRow row, List<TextRow> rows) {
    return rows.size() > MIN_ROW_COUNT
        && rows.stream()
            .filter(other -> other.cells().getLast().isEmpty())
            .toList()
            .equals(List.of(row));
  }

  static boolean hasLabelWords(TextRow row) {
    List<String> words =
        row.getValues().stream().filter(value -> !CellValues.isNumber(value)).toList();
    return !words.isEmpty()
        && (2 * words.stream().filter(TableLayout::isColumnName).count() >= row.getValues().size()
            || LABEL_WORD.matcher(String.join(" ", words)).find());
  }

  static boolean isWordedLikeNoProduct(List<String> values) {
    return REPORT_WORD.matcher(String.join(" ", values)).find()
        || (values.size() > 1 && values.stream().allMatch(TableLayout::isColumnName));
  }

  private static @Nullable String findContrast(TextRow row, List<TextRow> others) {
    List<String> items = others.stream().flatMap(other -> other.getValues().stream()).toList();
    if (others.size() < MIN_ROW_COUNT
        || items.stream().anyMatch(row.getValues().getFirst()::equalsIgnoreCase)) {
      return null;
    }
    long nextLineNumber = others.getFirst().lineNumber();
    if (nextLineNumber > row.lineNumber() + 1 && others.get(1).lineNumber() == nextLineNumber + 1) {
      return "an empty line follows";
    }
    for (Pattern feature : FEATURES) {
      if (row.getValues().stream().anyMatch(feature.asPredicate())
          && items.stream().filter(feature.asPredicate()).count() <= items.size() / 50) {
        return "it is written unlike the other lines";
      }
    }
    return null;
  }

  /** A header is at least as wide as most rows, and wide baskets are rarely isolated. */
  private static boolean isRare(TextRow row, List<TextRow> others, boolean headerUnlikely) {
    int width = Math.min(2, row.getValues().size());
    boolean isPhrase = width == 1 && row.getValues().getFirst().contains(" ");
    long isolatedCount =
        IntStream.range(0, others.size())
            .filter(index ->
                others.get(index).getValues().size() >= width && isIsolatedText(others, index))
            .count();
    return others.stream().map(TextRow::cells).distinct().count()
            >= (headerUnlikely ? SIGNIFICANT_ROW_COUNT : MIN_ROW_COUNT)
        && isolatedCount <= (others.size() + 1) / (isPhrase ? 2 : 50);
  }

  /** Returns whether a row has text, and none of its values occurs in another row. */
  private static boolean isIsolatedText(List<TextRow> rows, int index) {
    if (rows.get(index).isNumeric()) {
      return false;
    }
    Set<String> values = Set.copyOf(rows.get(index).getValues());
    return IntStream.range(0, rows.size())
        .allMatch(other -> other == index || Collections.disjoint(values, rows.get(other).cells()));
  }
}
