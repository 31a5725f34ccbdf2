package io.bordermine.formats;

import java.util.List;
import java.util.regex.Pattern;

/**
 * What an item may be in a file whose format is detected. The whole file must fit, because
 * detection sees only its first lines.
 *
 * @param forbiddenCharacters would separate or quote items in another reading
 * @param numeric whether every item is an integer
 */
record ItemGrammar(InputFormat format, String forbiddenCharacters, boolean numeric) {
  private static final Pattern COMMENT = Pattern.compile("#|%|//|--");

  /** Punctuation, a negative or fractional number, a date, a time, or a label with a number. */
  private static final Pattern NO_CODE =
      Pattern.compile(
          "\\p{Punct}+|-\\d+|[-$€£]?\\d+[.,]\\d\\d? ?[€%]?|.*:[\\d.]*|(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])\\d\\d?\\3\\d{4})([ T].*)?");

  /** Starts with a bracket or quote, or closes a bracket that it has not opened. */
  private static final Pattern FRAGMENT = Pattern.compile("[\\[{(].*|'.*'|[^\\[{(]*[\\]})]");

  /** Returns the grammar of a file that starts with {@code rows}. */
  static ItemGrammar createGrammar(InputFormat format, List<TextRow> rows) {
    int numericCount = 0;
    boolean severalCells = false;
    for (TextRow row : rows) {
      numericCount += row.isNumeric() ? 1 : 0;
      severalCells |= row.cells().size() > 1;
    }
    return new ItemGrammar(
        format,
        format == InputFormat.FIMI ? ",;|\" " : severalCells ? ";|" : ",;|",
        numericCount > 2 && 2 * numericCount > rows.size());
  }

  void checkItem(String item) {
    boolean alphanumeric = true;
    for (int index = 0; index < item.length(); index++) {
      char character = item.charAt(index);
      if (!Character.isLetterOrDigit(character)
          && (character != ' ' || format == InputFormat.FIMI)) {
        alphanumeric = false;
        if (character < ' ' || forbiddenCharacters.indexOf(character) >= 0) {
          throw createError(item, describeCharacter(character));
        }
      }
    }
    if (!alphanumeric && !Character.isLetterOrDigit(item.charAt(0))) {
      var comment = COMMENT.matcher(item);
      if (comment.lookingAt()) {
        throw createError(
            item,
            "starts like a comment; pass --comment-prefix '"
                + comment.group()
                + "' to skip such lines");
      }
    }
    char edge =
        Character.isLetterOrDigit(item.charAt(0)) ? item.charAt(item.length() - 1) : item.charAt(0);
    if (!alphanumeric && "[]{}()'".indexOf(edge) >= 0 && FRAGMENT.matcher(item).matches()) {
      throw createError(
          item, "is part of a printed list, or a heading; convert the file to JSON lines");
    }
    if ((numeric && !CellValues.isNumber(item))
        || (!alphanumeric
            && (!Character.isLetter(item.charAt(item.length() - 1))
                || Character.isDigit(item.charAt(0)))
            && NO_CODE.matcher(item).matches())) {
      throw createError(
          item,
          (item.contains(":")
                  ? "has a colon, like a utility, a quantity, a time or a label"
                  : numeric
                      ? "is not an integer, unlike the other items"
                      : "is punctuation, an amount or a date")
              + "; remove such values, skip a title or footer with --header-rows N or --footer-rows N");
    }
  }

  private String describeCharacter(char character) {
    return switch (character) {
      case ' ' -> "has a no-break space, which may separate two items; replace it with a space";
      case '\r', '\n' -> "has a line break; close the quote in that line";
      case '\t' -> "may be several items; pass --item-separator tab";
      default ->
          character < ' '
              ? "has a control character; remove it"
              : format == InputFormat.FIMI
                  ? "has a CSV separator or a quote; pass --input-format basket-csv if spaces do not separate items"
                  : "may be several items; pass --item-separator '" + character + "'";
    };
  }

  private ItemException createError(String item, String problem) {
    return new ItemException(
        item,
        "%s %s, or pass --input-format %s if it is one item"
            .formatted(CellValues.quoteValue(item), problem, format));
  }
}
