package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses a flat list as JSON, Python, NumPy, R, Spark or PostgreSQL prints it. */
public final class PrintedList {
  private static final Pattern LIST =
      Pattern.compile(
          "(?s)\\[(.*)\\]|\\{(.*)\\}|frozenset\\([\\[{](.*)[\\]}]\\)|c?\\((['\"\\d].*|)\\)");
  private static final String QUOTED = "'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern QUOTED_OR_BRACKET =
      Pattern.compile("(?<![\\p{L}\\p{N}])(?:" + QUOTED + ")|[\\[\\]{}()]");

  private static final String SPACED_MISSING = "(?:None|nan)(?=\\s++(?:['\"]|None\\b|nan\\b))";

  /** NumPy separates its elements by white space, and wraps a scalar in its type. */
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\s*+(?:(%1$s)(?=[\\s,]|$)|np\\.\\w+\\((%1$s|[^()]+)\\)|(%2$s|[^,'\"][^,]*+))\\s*+,?"
              .formatted(QUOTED, SPACED_MISSING));

  private static final Pattern NUMBERS = Pattern.compile("(?:[\\s\\d.+-]|nan|None|e[+-])++");

  /** A nested list, a constructor, a pair of a mapping, another separator or an ellipsis. */
  private static final Pattern STRUCTURE =
      Pattern.compile(
          "[\\[\\]{};|\t\n]|^[\\w.]*\\(|^[^(]*\\)|(:|=>?|->)\\s*[-\\d.]+$|^[:=-]|^\\.\\.\\.");

  /** Printed bytes, or another value before the quoted text of a NumPy array. */
  private static final Pattern PREFIXED_TEXT =
      Pattern.compile("(?s)([bu]|(<NA>|NaT|[\\d.+-]+)\\s.*)['\"].*['\"]");

  private static final Set<String> MISSING_ELEMENTS = Set.of("None", "nan", "null");

  private PrintedList() {}

  /**
   * Returns the elements of {@code cell}, or null unless one pair of brackets encloses it.
   *
   * @throws InputException if the brackets enclose something other than a flat list
   */
  public static @Nullable List<String> parseList(String cell) {
    char last = cell.charAt(cell.length() - 1);
    String content = last == ']' || last == '}' || last == ')' ? findContent(cell) : null;
    if (content == null) {
      return null;
    }
    if (NUMBERS.matcher(content).matches()) {
      content = content.replaceAll("\\s+", ",");
    }
    List<String> items = new ArrayList<>();
    Matcher element = ELEMENT.matcher(content);
    for (int offset = 0; offset < content.length(); offset = element.end()) {
      if (!element.region(offset, content.length()).lookingAt()) {
        throw createError(cell);
      }
      String text = getFirstGroup(element);
      if (text.length() > 1 && "'\"".indexOf(text.charAt(0)) >= 0) {
        items.add(
            text.contains("\\")
                ? JsonLinesParser.parseString(text)
                : text.substring(1, text.length() - 1));
      } else if (STRUCTURE.matcher(text).find()
          || PREFIXED_TEXT.matcher(text).matches()
          || (offset > 0 && content.charAt(offset - 1) != ',' && text.contains(" "))) {
        throw createError(cell);
      } else if (!MISSING_ELEMENTS.contains(text)) {
        // NumPy prints 4011.0 as "4011.".
        items.add(text.endsWith(".") && NUMBERS.matcher(text).matches() ? text + "0" : text);
      }
    }
    return items;
  }

  private static @Nullable String findContent(String cell) {
    Matcher list = LIST.matcher(cell);
    if (!list.matches()) {
      return null;
    }
    String content = getFirstGroup(list);
    int depth = 0;
    for (Matcher token = QUOTED_OR_BRACKET.matcher(content); depth >= 0 && token.find(); ) {
      char first = content.charAt(token.start());
      depth += "[{(".indexOf(first) >= 0 ? 1 : "]})".indexOf(first) >= 0 ? -1 : 0;
    }
    // The first bracket of a name such as "[A1] Tea [500g]" closes before the end.
    return depth < 0 ? null : content;
  }

  private static String getFirstGroup(Matcher matcher) {
    int group = 1;
    while (matcher.group(group) == null) {
      group++;
    }
    return matcher.group(group).trim();
  }

  private static InputException createError(String cell) {
    return new InputException(
        CellValues.quoteValue(cell)
            + " is no flat list of items; convert the file to one item a row, or pass --item-separator none if the cell is one item");
  }
}
