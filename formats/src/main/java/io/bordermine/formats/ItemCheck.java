package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Rejects items that show that the text of a file has been misread or damaged. */
final class ItemCheck {
  private static final Set<String> NULL_MARKERS =
      Set.of("NA", "NaN", "NULL", "\\N", "#N/A", "<NA>");
  private static final Pattern LIST_START = Pattern.compile("[\\[{(]['\"]");

  private final InputSettings settings;
  private final NumberDamageCheck numberCheck;
  private final Set<String> integerParts = new HashSet<>();

  ItemCheck(InputSettings settings) {
    this.settings = settings;
    numberCheck = new NumberDamageCheck(settings);
  }

  /** Skips a batch that has none of the characters of a suspicious item, without decoding it. */
  void checkBatch(BasketBatch batch) {
    for (byte character : batch.packedNames().getBytes()) {
      if ((character < '0' || character > '9') && character < 'a') {
        checkItems(Arrays.asList(batch.itemNames()));
        return;
      }
    }
  }

  void checkItems(List<String> names) {
    for (String name : names) {
      numberCheck.addCode(name);
      if (name.endsWith(".0") && HeaderCheck.isNumber(name.substring(0, name.length() - 2))) {
        integerParts.add(name.substring(0, name.length() - 2));
      }
      if (settings.nullValue() == null && NULL_MARKERS.contains(name)) {
        throw createNullError(name);
      }
      if (name.indexOf('\uFEFF') >= 0) {
        throw new InputException(
            "an item contains a byte order mark, as in concatenated files; pass the files separately");
      }
      if (!Character.isLetterOrDigit(name.charAt(0)) && LIST_START.matcher(name).lookingAt()) {
        throw new InputException(
            "the item "
                + name
                + " is part of a list; pass --item-column for a column in which every cell is a list");
      }
    }
    numberCheck.checkExponents();
    for (String name : integerParts.isEmpty() ? List.<String>of() : names) {
      if (integerParts.contains(name)) {
        throw new InputException(
            "the items '%1$s' and '%1$s.0' both occur; export codes as text".formatted(name));
      }
    }
  }

  static InputException createNullError(String marker) {
    return new InputException(
        "'%1$s' may mark a missing value; pass --null-value '%1$s', or --null-value '' if it is an item"
            .formatted(marker));
  }
}
