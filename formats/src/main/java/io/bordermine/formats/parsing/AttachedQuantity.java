package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputSettings.QuantityPosition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An item's text that is divided into a name and a quantity, such as {@code 2 x tea}. */
public record AttachedQuantity(String name, String quantity, boolean isFactor) {
  private static final String NUMBER = "(?<quantity>-?\\d{1,4}(?:[.,]\\d+)?)";
  private static final Pattern BEFORE =
      Pattern.compile(NUMBER + "(?:(?<factor> ?[×*] ?| ?[xX] |[xX](?=\\p{L}{2}))| )(?<name>\\S.*)");
  private static final Pattern AFTER =
      Pattern.compile(
          "(?<name>.*?\\S)(?:(?<factor> ?[×*] ?| [xX] ?)| ?[:=] ?| ?(?<open>[(\\[])[xX×]?)"
              + NUMBER
              + "(?<close>[)\\]])?");

  /** Returns false for most codes and words, without the cost of {@link #parseItem}. */
  public static boolean mayHaveQuantity(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == 'x' || character == 'X' || !Character.isLetterOrDigit(character)) {
        return CellValues.hasDigit(text);
      }
    }
    return false;
  }

  /** Returns null if {@code text} has no quantity at {@code position}. */
  public static @Nullable AttachedQuantity parseItem(String text, QuantityPosition position) {
    Matcher parts = (position == QuantityPosition.BEFORE ? BEFORE : AFTER).matcher(text);
    return parts.matches()
            && (position == QuantityPosition.BEFORE
                || (parts.group("open") == null) == (parts.group("close") == null))
        ? new AttachedQuantity(
            parts.group("name"), parts.group("quantity"), parts.group("factor") != null)
        : null;
  }
}
