package io.bordermine.core;

import java.util.regex.Pattern;

/** Finds unpaired UTF-16 surrogates, which JSON can escape but UTF-8 encodes as a question mark. */
public final class Surrogates {
  /** A pair is one code point of another category. */
  private static final Pattern UNPAIRED = Pattern.compile("\\p{Cs}");

  private Surrogates() {}

  /** Returns {@code text} with each unpaired surrogate spelled as its JSON escape. */
  public static String escapeUnpaired(String text) {
    return UNPAIRED
        .matcher(text)
        .replaceAll(match -> "\\\\u" + Integer.toHexString(match.group().charAt(0)));
  }

  /** Returns {@code text}, the value of the parameter {@code name}, if it is valid Unicode. */
  public static String checkPaired(String name, String text) {
    if (UNPAIRED.matcher(text).find()) {
      throw Validation.createError(
          "%s has an unpaired surrogate, which is not valid Unicode: '%.100s'"
              .formatted(name, escapeUnpaired(text)));
    }
    return text;
  }
}
