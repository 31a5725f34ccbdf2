package io.bordermine.formats.validation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.counting.BasketBatch;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.ItemException;
import io.bordermine.formats.validation.ItemGrammar.ItemKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rejects items that show that the text of a file has been misread or damaged. */
public final class ItemCheck {
  private static final Set<String> NULL_MARKERS =
      Set.of("NA", "N/A", "NaN", "NULL", "null", "\\N", "#N/A", "<NA>", "-", "--", "?");
  private static final Pattern LIST_START = Pattern.compile("[\\[{(]['\"]");
  private static final int SIGNIFICANT_BASKET_COUNT = 20;
  private static final int MAX_MARKER_LENGTH = 4;
  private static final int MAX_BOOLEAN_SPELLING_COUNT = 6;

  private final InputSettings settings;
  private final @Nullable ItemGrammar grammar;
  private final FloatCodeCheck numberCheck;

  public ItemCheck(InputSettings settings, @Nullable ItemGrammar grammar) {
    this.settings = settings;
    this.grammar = grammar;
    numberCheck = new FloatCodeCheck(settings.exponentsAllowed());
  }

  /** Checks only the names that are neither integers nor plain words. */
  public void checkBatch(BasketBatch batch) {
    byte[] bytes = batch.packedNames().getBytes();
    ItemKind kind = grammar == null ? ItemKind.CODE : grammar.kind();
    if (kind != ItemKind.NAME && hasOnlyDigits(bytes)) {
      return;
    }
    int[] offsets = batch.packedNames().getOffsets();
    List<String> names = new ArrayList<>();
    // Two checks compare names: an exponent with the integers, and Booleans with all others.
    boolean checksAll =
        kind == ItemKind.INTEGER || offsets.length <= MAX_BOOLEAN_SPELLING_COUNT + 1;
    for (int index = 1; index < offsets.length; index++) {
      if (checksAll || !isPlainWord(bytes, offsets[index - 1], offsets[index])) {
        names.add(
            new String(bytes, offsets[index - 1], offsets[index] - offsets[index - 1], UTF_8));
      }
    }
    checkItems(names);
  }

  private static boolean hasOnlyDigits(byte[] bytes) {
    for (byte character : bytes) {
      if (character < '0' || character > '9') {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a name is an ASCII word or code that is no null marker and has no factor. */
  private static boolean isPlainWord(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      int letter = bytes[index] | 0x20;
      boolean digit = bytes[index] >= '0' && bytes[index] <= '9';
      if ((letter < 'a' || letter > 'z')
          && (index == start
              || (bytes[index - 1] | 0x20) == 'x'
              || !(digit || bytes[index] == '-' || bytes[index] == '_'))) {
        return false;
      }
    }
    return end - start > MAX_MARKER_LENGTH || (bytes[start] | 0x20) != 'n';
  }

  public void checkItems(List<String> names) {
    for (String name : names) {
      checkItem(name);
    }
    numberCheck.checkExponents();
    if (!names.isEmpty()
        && names.stream()
            .allMatch(name -> name.equalsIgnoreCase("true") || name.equalsIgnoreCase("false"))) {
      throw new InputException(
          "the items are Boolean values; pass --one-hot for a table with a named column for each item");
    }
  }

  private void checkItem(String name) {
    numberCheck.addCode(name);
    checkNotNull(name, settings);
    if (name.indexOf('\uFEFF') >= 0) {
      throw new ItemException(
          name,
          "an item contains a byte order mark, as in concatenated files; pass the files separately");
    }
    if (name.indexOf('\0') >= 0) {
      throw new InputException(
          "an item contains a NUL byte; if the file is UTF-16 text, pass --encoding UTF-16LE or --encoding UTF-16BE");
    }
    if (!Character.isLetterOrDigit(name.charAt(0)) && LIST_START.matcher(name).lookingAt()) {
      throw new ItemException(
          name,
          "the item "
              + name
              + " is part of a list; pass --item-column for a column in which every cell is a list");
    }
    if (grammar != null) {
      grammar.checkItem(name);
    }
  }

  private static boolean isNullMarker(String text) {
    return text.length() <= MAX_MARKER_LENGTH && NULL_MARKERS.contains(text);
  }

  public static void checkNotNull(String text, InputSettings settings) {
    if (isNullMarker(text) && !settings.allowsMarkers() && !settings.nullValues().contains(text)) {
      throw createNullError(text);
    }
  }

  static InputException createNullError(String marker) {
    return new ItemException(
        marker,
        "'%1$s' may mark a missing value; add --null-value '%1$s', or --null-value '' if it and all other markers are names"
            .formatted(marker));
  }

  /**
   * Rejects a cell of an item column that may hold several items.
   *
   * @param singleRowCount the number of baskets if each has one row, otherwise 0
   */
  public static void checkNotJoined(
      List<String> names, Predicate<String> isItem, long singleRowCount) {
    for (String name : names) {
      for (int index = 1; index < name.length() - 1; index++) {
        char character = name.charAt(index);
        boolean usualSeparator = ",;|\t\n".indexOf(character) >= 0;
        if (!usualSeparator
            && (singleRowCount < 2
                || " /+&:".indexOf(character) < 0
                || (character == ' ' && ",;|/+&:".indexOf(name.charAt(index + 1)) >= 0))) {
          continue;
        }
        boolean firstIsItem = isItem.test(name.substring(0, index).trim());
        boolean lastIsItem = isItem.test(name.substring(name.lastIndexOf(character) + 1).trim());
        if (singleRowCount < 2
            ? firstIsItem && lastIsItem
            : usualSeparator
                || firstIsItem
                || lastIsItem
                || singleRowCount >= SIGNIFICANT_BASKET_COUNT) {
          throw new ItemException(
              name,
              "%s may be several items; pass --item-separator '%s', or --item-separator none if it is one"
                  .formatted(CellValues.quoteValue(name), character));
        }
      }
    }
  }

  /** Describes two items that differ only in spelling, repeated spaces or leading zeros. */
  public static @Nullable String findSimilarItems(BasketBatch batch) {
    byte[] bytes = batch.packedNames().getBytes();
    int[] offsets = batch.packedNames().getOffsets();
    int index = 0;
    while (index < offsets.length - 1
        && bytes[offsets[index]] <= '9'
        && bytes[offsets[index]] >= (offsets[index + 1] - offsets[index] > 1 ? '1' : '0')) {
      index++;
    }
    Map<String, String> namesByFolded = new HashMap<>();
    for (String name : index < offsets.length - 1 ? batch.itemNames() : new String[0]) {
      String folded = CellValues.foldSpelling(name);
      folded = folded.contains("  ") ? folded.replaceAll(" +", " ") : folded;
      folded = folded.startsWith("0") ? folded.replaceFirst("^0+", "") : folded;
      String other = namesByFolded.put(folded, name);
      if (other != null) {
        return CellValues.quoteValue(other)
            + " and "
            + CellValues.quoteValue(name)
            + " are different items";
      }
    }
    return null;
  }
}
