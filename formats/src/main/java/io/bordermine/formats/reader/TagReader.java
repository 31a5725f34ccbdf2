package io.bordermine.formats.reader;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.TagDictionary;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.FloatCodeCheck;
import io.bordermine.formats.validation.ItemCheck;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the tags in the rows of one file, as a list of each name followed by its value. */
final class TagReader {
  private final Map<String, Integer> columns;
  private final InputSettings settings;
  private final Map<List<String>, String> valuesByFoldedTag;
  private final Set<List<String>> checkedTags = new HashSet<>();
  private final FloatCodeCheck floatCodeCheck;
  private final TagDictionary dictionary = new TagDictionary();
  private final List<String> rowTags = new ArrayList<>();

  /** Rows with equal tags share this list, which needs no second validation. */
  private List<String> previousTags = List.of();

  /** The files of one table share {@code valuesByFoldedTag}. */
  TagReader(
      TableLayout layout, InputSettings settings, Map<List<String>, String> valuesByFoldedTag) {
    this.valuesByFoldedTag = valuesByFoldedTag;
    columns = layout.tagColumns();
    this.settings = settings;
    floatCodeCheck = new FloatCodeCheck(settings.exponentsAllowed());
  }

  /** An empty cell is no tag. {@code objectTags} are those of a JSON line's field {@code tags}. */
  List<String> readTags(List<?> cells, Map<String, String> objectTags) {
    if (columns.isEmpty() && objectTags.isEmpty()) {
      return List.of();
    }
    rowTags.clear();
    columns.forEach((name, column) -> {
      if (!((column < cells.size() ? cells.get(column) : "") instanceof String value)
          || objectTags.containsKey(name)) {
        throw new InputException("the row has several values for the tag '%s'".formatted(name));
      }
      addTag(name, value);
    });
    objectTags.forEach(this::addTag);
    if (!rowTags.equals(previousTags)) {
      previousTags = List.copyOf(rowTags);
      checkTags();
    }
    return previousTags;
  }

  private void addTag(String name, String value) {
    if (!value.isEmpty() && !settings.nullValues().contains(value)) {
      rowTags.add(name);
      rowTags.add(CellValues.normalizeTag(value));
    }
  }

  private void checkTags() {
    for (int index = 0; index < rowTags.size(); index += 2) {
      if (!checkedTags.add(List.of(rowTags.get(index), rowTags.get(index + 1)))) {
        continue;
      }
      checkSpelling(rowTags.get(index), rowTags.get(index + 1));
      try {
        dictionary.encodeValue(rowTags.get(index), rowTags.get(index + 1));
      } catch (BordermineException e) {
        // The parsers add the line to an InputException.
        throw e.getCode() == ErrorCode.INVALID_ARGUMENT
            ? new InputException(String.valueOf(e.getMessage()))
            : e;
      }
    }
  }

  private void checkSpelling(String name, String value) {
    floatCodeCheck.addCode(value);
    ItemCheck.checkNotNull(value, settings);
    String other = valuesByFoldedTag.put(List.of(name, CellValues.foldSpelling(value)), value);
    if (other != null && !other.equals(value)) {
      throw new InputException(
          "the tag '%s' has both %s and %s; use one spelling"
              .formatted(name, CellValues.quoteValue(other), CellValues.quoteValue(value)));
    }
  }

  /** Throws unless two rows of the basket {@code basketId} have the same tags. */
  static void checkAgreement(List<String> first, List<String> second, String basketId) {
    if (first.equals(second)) {
      return;
    }
    int index = 0;
    while (index < Math.min(first.size(), second.size())
        && first.subList(index, index + 2).equals(second.subList(index, index + 2))) {
      index += 2;
    }
    boolean isInFirst =
        index < first.size()
            && (index == second.size() || first.get(index).compareTo(second.get(index)) < 0);
    throw new InputException(
        "the rows of basket '%s' disagree on the tag '%s'; a basket has one value of a tag, so correct the rows, or pass --fill-down if only its first row has the value"
            .formatted(
                basketId.replace(BasketChunk.ID_SEPARATOR, ','),
                (isInFirst ? first : second).get(index)));
  }
}
