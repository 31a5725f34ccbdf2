package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rejects items that show that the text of a file has been misread or damaged. */
final class ItemCheck {
  private static final Set<String> NULL_MARKERS =
      Set.of("NA", "N/A", "NaN", "NULL", "null", "\\N", "#N/A", "<NA>");
  private static final Pattern LIST_START = Pattern.compile("[\\[{(]['\"]");
  private static final int SIGNIFICANT_BASKET_COUNT = 20;

  private final InputSettings settings;
  private final @Nullable ItemGrammar grammar;
  private final NumberDamageCheck numberCheck;

  ItemCheck(InputSettings settings, @Nullable ItemGrammar grammar) {
    this.settings = settings;
    this.grammar = grammar;
    numberCheck = new NumberDamageCheck(settings.exponentsAllowed());
  }

  /** Skips a batch of integers without decoding it. */
  void checkBatch(BasketBatch batch) {
    boolean lettersAllowed = grammar == null || !grammar.numeric();
    for (byte character : batch.packedNames().getBytes()) {
      // No null marker or Boolean lacks both capitals and the letters l and u.
      boolean plainLetter =
          character >= 'a' && character <= 'z' && character != 'l' && character != 'u';
      if ((character < '0' || character > '9') && !(lettersAllowed && plainLetter)) {
        checkItems(Arrays.asList(batch.itemNames()));
        return;
      }
    }
  }

  void checkItems(List<String> names) {
    for (String name : names) {
      numberCheck.addCode(name);
      checkNotNull(name, settings.nullValue());
      if (name.indexOf('\uFEFF') >= 0) {
        throw new ItemException(
            name,
            "an item contains a byte order mark, as in concatenated files; pass the files separately");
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
    numberCheck.checkExponents();
    if (!names.isEmpty()
        && names.stream()
            .allMatch(name -> name.equalsIgnoreCase("true") || name.equalsIgnoreCase("false"))) {
      throw new InputException(
          "the items are Boolean values; pass --one-hot for a table with a named column for each item");
    }
  }

  static void checkNotNull(String text, @Nullable String nullValue) {
    if (nullValue == null && text.length() <= 4 && NULL_MARKERS.contains(text)) {
      throw createNullError(text);
    }
  }

  static InputException createNullError(String marker) {
    return new ItemException(
        marker,
        "'%1$s' may mark a missing value; pass --null-value '%1$s', or --null-value '' if it is a name"
            .formatted(marker));
  }

  /**
   * Rejects a cell of an item column that may hold several items.
   *
   * @param singleRowCount the number of baskets if each has one row, otherwise 0
   */
  static void checkNotJoined(List<String> names, Predicate<String> isItem, long singleRowCount) {
    for (String name : names) {
      for (int index = 1; index < name.length() - 1; index++) {
        char character = name.charAt(index);
        boolean usualSeparator = ",;|\t\n".indexOf(character) >= 0;
        if (!usualSeparator && (singleRowCount < 2 || " /+&:".indexOf(character) < 0)) {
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
  static @Nullable String findSimilarItems(BasketBatch batch) {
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
