package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.ItemException;
import io.bordermine.formats.parsing.TextRow;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an item may be in a file whose format is detected. The whole file must fit, because
 * detection sees only its first lines.
 *
 * @param forbiddenCharacters would separate or quote items in another reading
 */
public record ItemGrammar(InputFormat format, String forbiddenCharacters, ItemKind kind) {
  static final String QUANTITY_ADVICE =
      "convert the file to one item a row with a column for --quantity-column";

  private static final Pattern COMMENT = Pattern.compile("#|%|//|--");

  /** Punctuation, a negative or fractional number, a date, a time, or a label with a number. */
  private static final Pattern NO_CODE =
      Pattern.compile(
          "\\p{Punct}+|-\\d+|[-$€£]?\\d+[.,]\\d\\d? ?[€%]?|.*:[\\d.]*|(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])\\d\\d?\\3\\d{4})([ T].*)?");

  /** A number that is a factor, or that an operator or brackets attach to the rest. */
  private static final Pattern QUANTITY =
      Pattern.compile(
          "(?i)\\d\\d? ?(x( .*|[a-z]{2,})?|[*×@=].*)|(.*[ \\d])?x ?\\d\\d?|.*([*×@=] ?[\\d.]+|#\\d\\d?|[(\\[]\\d\\d?[)\\]])");

  /** Starts with a bracket or quote, or closes a bracket that it has not opened. */
  private static final Pattern FRAGMENT = Pattern.compile("[\\[{(].*|'.*'|[^\\[{(]*[\\]})]");

  /** What most items of a file are. Integers and names do not mix. */
  public enum ItemKind {
    INTEGER,
    NAME,
    CODE
  }

  /** Returns the grammar of a file that starts with {@code rows}. */
  public static ItemGrammar createGrammar(InputFormat format, List<TextRow> rows) {
    int numericCount = 0;
    int nameSurplus = 0;
    boolean severalCells = false;
    for (TextRow row : rows) {
      numericCount += row.isNumeric() ? 1 : 0;
      severalCells |= row.cells().size() > 1;
      for (String value : row.getValues()) {
        nameSurplus += CellValues.hasDigit(value) ? -1 : 1;
      }
    }
    return new ItemGrammar(
        format,
        format == InputFormat.FIMI ? ",;|\" " : severalCells ? ";|" : ",;|",
        numericCount > 2 && 2 * numericCount > rows.size()
            ? ItemKind.INTEGER
            : nameSurplus >= 0 ? ItemKind.NAME : ItemKind.CODE);
  }

  void checkItem(String item) {
    String problem = findProblem(item);
    if (problem != null) {
      throw new ItemException(
          item,
          "%s %s, or pass --input-format %s if it is one item"
              .formatted(CellValues.quoteValue(item), problem, format));
    }
  }

  private @Nullable String findProblem(String item) {
    for (int index = 0; index < item.length(); index++) {
      char character = item.charAt(index);
      if (character < ' ' || forbiddenCharacters.indexOf(character) >= 0) {
        return describeCharacter(character);
      }
    }
    boolean integer = CellValues.isNumber(item);
    boolean word =
        Character.isLetter(item.charAt(0)) && Character.isLetter(item.charAt(item.length() - 1));
    if (kind == ItemKind.INTEGER ? integer : word) {
      return null;
    }
    var comment = COMMENT.matcher(item);
    if (comment.lookingAt()) {
      return "starts like a comment; pass --comment-prefix '%s' to skip such lines"
          .formatted(comment.group());
    }
    if (integer ? kind == ItemKind.NAME : QUANTITY.matcher(item).matches()) {
      return "has a number that may be a quantity or an id; " + QUANTITY_ADVICE;
    }
    if (FRAGMENT.matcher(item).matches()) {
      return "is part of a printed list, or a heading; convert the file to JSON lines";
    }
    if (kind != ItemKind.INTEGER && !NO_CODE.matcher(item).matches()) {
      return null;
    }
    return (item.contains(":")
            ? "has a colon, like a utility, a quantity, a time or a label"
            : kind == ItemKind.INTEGER
                ? "is not an integer, unlike the other items"
                : "is punctuation, an amount or a date")
        + "; remove such values, skip a title or footer with --header-rows N or --footer-rows N";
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
}
