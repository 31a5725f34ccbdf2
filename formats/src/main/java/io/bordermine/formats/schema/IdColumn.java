package io.bordermine.formats.schema;

import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.IdField;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The column that holds one field of the basket id. */
public record IdColumn(int index, IdField field) {
  /**
   * Returns the basket columns of {@code layout}, sorted by field name.
   *
   * @param columnTypes gives the type that the file's schema has for a column
   */
  public static List<IdColumn> resolveFields(
      TableLayout layout, InputSettings settings, IntFunction<IdField.Type> columnTypes) {
    List<String> header = layout.header();
    Map<String, String> statedFields = new HashMap<>();
    for (String element : TableLayout.splitOption(header, ColumnRole.BASKET, settings)) {
      String column = TableLayout.removeFieldName(header, element);
      if (!column.equals(element)) {
        statedFields.put(
            ColumnRole.normalizeName(column), element.substring(0, element.indexOf('=')));
      }
    }
    Map<String, IdColumn> columnsByField = new TreeMap<>();
    for (int index : layout.basketColumns()) {
      String name = header.get(index);
      String stated = statedFields.get(ColumnRole.normalizeName(name));
      String defaultName =
          ColumnRole.normalizeName(name).isEmpty() ? "id" : ColumnRole.normalizeName(name);
      IdField field = parseField(stated == null ? defaultName : stated, columnTypes.apply(index));
      if (columnsByField.put(field.name(), new IdColumn(index, field)) != null) {
        throw new InputException(
            "two basket columns are the id field '%s'; map them with --basket-column FIELD=COLUMN"
                .formatted(field.name()));
      }
    }
    return List.copyOf(columnsByField.values());
  }

  private static IdField parseField(String text, IdField.Type columnType) {
    String[] parts = text.toLowerCase(Locale.ROOT).split(":", 2);
    String name = ColumnRole.normalizeName(parts[0]);
    if (name.isEmpty() || (parts.length == 2 && !parts[1].equals("time"))) {
      throw new InputException(
          "--basket-column has the field '%s', but a field is NAME or NAME:time".formatted(text));
    }
    return new IdField(name, parts.length == 2 ? IdField.Type.TIME : columnType);
  }
}
