package io.bordermine.core;

import java.text.Normalizer;

/** The form that the readers of files give to the text of a cell. Stored ids depend on it. */
public final class TextNormalization {
  private TextNormalization() {}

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
