package io.bordermine.export;

import java.util.regex.Pattern;

/** Writes items as plain text that a spreadsheet neither evaluates nor converts. */
final class SpreadsheetText {
  /** Unlike a comma, it is rare in names, and cannot make two codes a number. */
  static final String ITEM_SEPARATOR = " + ";

  /** In some locales a spreadsheet starts a new cell after a semicolon, even inside quotes. */
  private static final Pattern FORMULA_START = Pattern.compile("(?<=^|;)(?=[\\s\"]*[=+\\-@])");

  /** Numbers, dates, times and Booleans, except the integers that are displayed unchanged. */
  private static final Pattern CONVERTED_VALUE =
      Pattern.compile(
          """
          (?! [1-9]\\d{0,10} $ )
          (?: true | false
            | (?=.*\\d) (?: [\\d\\s.,:/%()\\p{Sc}e+-] | [ap]m
                | (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*+ )++ )
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private SpreadsheetText() {}

  /** Returns the item, escaped for a quoted cell and followed by {@link #ITEM_SEPARATOR}. */
  static String encodeItem(String label) {
    String text = FORMULA_START.matcher(TextTable.escapeUnprintable(label)).replaceAll("'");
    return (CONVERTED_VALUE.matcher(text).matches() ? "'" : "")
        + text.replace("\"", "\"\"")
        + ITEM_SEPARATOR;
  }
}
