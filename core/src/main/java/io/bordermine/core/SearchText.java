package io.bordermine.core;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** The form in which searches compare texts. */
public final class SearchText {
  private static final Pattern COMBINING_MARKS = Pattern.compile("\\p{M}+");

  private SearchText() {}

  /** Removes case, accents and commas. In upper case, no letter depends on its position. */
  public static String normalizeText(String text) {
    return normalizeToLowerCase(text).toUpperCase(Locale.ROOT);
  }

  /** Returns the form that the stored filters and tiers of release 0.3.0 compare. */
  public static String normalizeToLowerCase(String text) {
    return COMBINING_MARKS
        .matcher(Normalizer.normalize(text, Normalizer.Form.NFKD))
        .replaceAll("")
        .replace(',', ' ')
        .strip()
        .toLowerCase(Locale.ROOT);
  }
}
