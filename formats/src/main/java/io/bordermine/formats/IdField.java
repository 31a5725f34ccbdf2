package io.bordermine.formats;

import java.util.Locale;

/**
 * One named value of a receipt's id.
 *
 * @param name letters and digits in lower case
 */
public record IdField(String name, Type type) {
  /** The type of a column in the file's schema. Numbers are {@link #TEXT}. */
  public enum Type {
    TEXT,
    /** A date, a time of day or a timestamp in ISO 8601. */
    TIME
  }

  /** Returns an element of the request parameter {@code idFields}. */
  @Override
  public String toString() {
    return type == Type.TEXT ? name : name + ":" + type.name().toLowerCase(Locale.ROOT);
  }
}
