package io.bordermine.site.batch;

import io.bordermine.core.TextNormalization;
import io.bordermine.core.Validation;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The names and types of the values of a receipt id.
 *
 * @param fields {@code name} or {@code name:time}, in the order of the values; empty if unstated
 */
public record IdFields(List<String> fields) {
  public static final IdFields UNSTATED = new IdFields(List.of());

  /** The field of an id without a name. It stands for any single field of text. */
  public static final IdFields SCALAR = new IdFields(List.of("id"));

  public static final int MAX_FIELD_COUNT = 8;

  private static final int MAX_NAME_LENGTH = 64;
  private static final Pattern NAME_NOISE = Pattern.compile("[^\\p{L}\\p{N}]");

  /** Parses a list such as {@code Till No,stamp:time}. Only a name's letters and digits count. */
  public static IdFields parse(String text) {
    List<String> fields = Arrays.stream(text.split(",", -1)).map(IdFields::parseField).toList();
    Validation.checkRange("the number of idFields", fields.size(), 1, MAX_FIELD_COUNT);
    var parsed = new IdFields(fields);
    Validation.checkUnique("idFields", parsed.listNames().stream());
    return parsed;
  }

  private static String parseField(String text) {
    String[] parts = text.split(":", 2);
    String name = normalizeName(parts[0]);
    String type = parts.length == 1 ? "text" : parts[1].strip();
    Validation.checkArgument(
        !name.isEmpty()
            && name.length() <= MAX_NAME_LENGTH
            && (type.equals("text") || type.equals("time")),
        "idFields has \"%.100s\", expected NAME, NAME:text or NAME:time with 1 to %d letters or digits"
            .formatted(text, MAX_NAME_LENGTH));
    return type.equals("text") ? name : name + ":" + type;
  }

  public static String normalizeName(String name) {
    return NAME_NOISE
        .matcher(TextNormalization.normalizeText(name).toLowerCase(Locale.ROOT))
        .replaceAll("");
  }

  public List<String> listNames() {
    return fields.stream().map(field -> field.split(":", 2)[0]).toList();
  }

  public int size() {
    return fields.size();
  }

  public boolean isStated() {
    return !fields.isEmpty();
  }

  public IdFields orElse(IdFields fallback) {
    return isStated() ? this : fallback;
  }

  /** Returns whether ids with these and with {@code other} fields can be compared. */
  public boolean matchesFields(IdFields other) {
    return sortFields().equals(other.sortFields())
        || (equals(SCALAR) && other.isSingleText())
        || (other.equals(SCALAR) && isSingleText());
  }

  private boolean isSingleText() {
    return size() == 1 && !hasTime();
  }

  public boolean hasTime() {
    return IntStream.range(0, size()).anyMatch(this::isTime);
  }

  boolean isTime(int index) {
    return fields.get(index).contains(":");
  }

  /** Returns the indexes of the values by their names, or none if they are in that order. */
  int[] computeOrder() {
    List<String> sorted = sortFields();
    return sorted.equals(fields) ? new int[0] : sorted.stream().mapToInt(fields::indexOf).toArray();
  }

  private List<String> sortFields() {
    return fields.stream().sorted().toList();
  }

  @Override
  public String toString() {
    return "(" + String.join(", ", sortFields()) + ")";
  }
}
