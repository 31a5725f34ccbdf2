package io.bordermine.export;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** Writes items as plain text that a spreadsheet neither evaluates nor converts. */
final class SpreadsheetText {
  /** Unlike a comma, it is rare in names, and cannot make two codes a number. */
  static final String ITEM_SEPARATOR = " + ";

  /** In some locales a spreadsheet starts a new cell after a semicolon, even inside quotes. */
  private static final Pattern FORMULA_START = Pattern.compile("(?<=^|;)(?=[\\s\"]*[=+\\-@＝＋－＠])");

  private static final Pattern UNCHANGED_INTEGER = Pattern.compile("[1-9]\\d{0,10}");

  /** Numbers, dates, times, Booleans and error values, in the digits of any script. */
  private static final Pattern CONVERTED_VALUE =
      Pattern.compile(
          """
          (?: true | false | \\#n/a | \\#[a-z0-9/_]++[!?]
            | (?=.*\\d) (?: [\\d\\s.,:/%()\\p{Sc}e+-] | [ap]m | (?<=\\d) (?: t(?=\\d) | z$ )
                | (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*+ )++ )
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);

  private SpreadsheetText() {}

  /** Returns the item, escaped for a quoted cell and followed by {@link #ITEM_SEPARATOR}. */
  static String encodeItem(String label) {
    return encodeText(label) + ITEM_SEPARATOR;
  }

  static String encodeText(String label) {
    String text = FORMULA_START.matcher(TextTable.escapeUnprintable(label)).replaceAll("'");
    boolean converted =
        !UNCHANGED_INTEGER.matcher(text).matches()
            && CONVERTED_VALUE.matcher(Normalizer.normalize(text, Normalizer.Form.NFKC)).matches();
    return (converted ? "'" : "") + text.replace("\"", "\"\"");
  }
}
