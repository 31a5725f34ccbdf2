package io.bordermine.core;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** The form that the readers of files give to the text of a cell. Stored ids depend on it. */
public final class TextNormalization {
  /** Direction marks and invisible operators. */
  private static final String MARKS =
      "\\u034F\\u061C\\u180E\\u202A-\\u202E\\u2061-\\u2064\\u2066-\\u206F";

  /** After Latin text, a joiner or a variation selector changes no glyph either. */
  private static final Pattern FORMATTING =
      Pattern.compile(
          "(?<![^\\x00-\\u02FF])[" + MARKS + "\\u200C\\u200D\\uFE00-\\uFE0F]+|[" + MARKS + "]");

  private TextNormalization() {}

  /** Also removes the direction marks and joiners that {@link #normalizeText} keeps. */
  public static String removeFormatting(String text) {
    return normalizeText(FORMATTING.matcher(text).replaceAll(""));
  }

  public static boolean hasFormatting(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= '\u034F') {
        return FORMATTING.matcher(text).find();
      }
    }
    return false;
  }

  /** Removes the differences that a reader of the text cannot see, and the spaces around it. */
  public static String normalizeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= '\u00A0') {
        StringBuilder visible = new StringBuilder(text.length());
        for (int next = 0; next < text.length(); next++) {
          char character = text.charAt(next);
          if ("\u00AD\u200B\u200E\u200F\u2060".indexOf(character) < 0) {
            visible.append(
                Character.getType(character) == Character.SPACE_SEPARATOR ? ' ' : character);
          }
        }
        return Normalizer.normalize(visible, Normalizer.Form.NFC).trim();
      }
    }
    return text.trim();
  }
}
