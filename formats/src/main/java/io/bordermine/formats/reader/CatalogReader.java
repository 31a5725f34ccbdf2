package io.bordermine.formats.reader;

import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.detection.TextSample;
import io.bordermine.formats.parsing.CsvRows;
import io.bordermine.formats.parsing.TextRow;
import io.bordermine.formats.validation.FloatCodeCheck;
import io.bordermine.formats.validation.ItemCheck;
import io.bordermine.formats.validation.NonDataRowCheck;
import io.bordermine.formats.validation.RowWidthCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads an item catalog from CSV. Each column beside the code, name and category is a level. */
public final class CatalogReader {
  private static final String PREFIX = "(item|product|article|sku)?";

  private final Map<Field, String> statedColumns;
  private final List<String> ignoredColumns;
  private final InputSettings settings;
  private final List<ItemCatalog.Item> items = new ArrayList<>();
  private final Map<Field, Integer> fieldColumns = new EnumMap<>(Field.class);
  private final Map<String, Integer> levelColumns = new LinkedHashMap<>();
  private final NonDataRowCheck idCheck = new NonDataRowCheck();
  private final StringJoiner report = new StringJoiner("; ");

  /** A field of an item, with the column names that usually denote it. */
  public enum Field {
    CODE(
        PREFIX
            + "(id|no|nr|number|code)|item|product|article|sku|stockcode|barcode|ean|upc|gtin|plu"),
    NAME(PREFIX + "(name|description)"),
    CATEGORY(PREFIX + "category(name)?");

    private final Pattern usualNames;

    Field(String usualNames) {
      this.usualNames = Pattern.compile(usualNames);
    }

    private String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Creates a reader for one file. Of {@code settings}, only those for text and codes apply. */
  public CatalogReader(
      Map<Field, String> statedColumns, List<String> ignoredColumns, InputSettings settings) {
    this.statedColumns = statedColumns;
    this.ignoredColumns = ignoredColumns.stream().map(ColumnRole::normalizeName).toList();
    this.settings = settings;
  }

  public List<ItemCatalog.Item> readItems(Path path) {
    report.add(InputFile.getName(path) + ": CSV");
    InputFile.readFile(path, settings, this::readTable);
    return items;
  }

  /** Describes the columns that have been read. */
  public String getReport() {
    return report.toString();
  }

  private void readTable(InputFile file) throws IOException {
    TextSample sample = new TextSample(file);
    for (char separator : sample.findSeparators()) {
      for (TextRow candidate : sample.splitCsv(separator)) {
        List<String> header = normalizeCells(candidate);
        if (candidate.getValues().size() > 1 && !findColumns(header, Field.CODE).isEmpty()) {
          assignColumns(candidate.cells(), header);
          long headerRows =
              Math.max(
                  candidate.lineNumber(), Objects.requireNonNullElse(settings.headerRows(), 0));
          file.skipLines(headerRows);
          var widthCheck = new RowWidthCheck(header.size());
          CsvRows.readRows(
              file.getStream(),
              separator,
              headerRows + 1,
              row -> {
                addItem(header, separator, row);
                widthCheck.addRow(row);
              });
          checkCodes();
          return;
        }
      }
    }
    throw new InputException("found no header with a column of item codes; pass --code-column");
  }

  private void checkCodes() {
    if (items.isEmpty()) {
      throw new InputException("the file has a header and no items");
    }
    idCheck.checkIds(settings);
    FloatCodeCheck check = new FloatCodeCheck(settings.exponentsAllowed());
    items.forEach(item -> check.addCode(item.code()));
    check.checkExponents();
  }

  private List<Integer> findColumns(List<String> header, Field field) {
    String preferred =
        ColumnRole.normalizeName(statedColumns.getOrDefault(field, field.getLabel()));
    boolean exact = statedColumns.containsKey(field) || header.contains(preferred);
    List<String> reserved =
        Stream.concat(
                statedColumns.values().stream().map(ColumnRole::normalizeName),
                ignoredColumns.stream())
            .toList();
    return IntStream.range(0, header.size())
        .filter(index ->
            exact
                ? header.get(index).equals(preferred)
                : field.usualNames.matcher(header.get(index)).matches()
                    && !reserved.contains(header.get(index)))
        .boxed()
        .toList();
  }

  private void assignColumns(List<String> names, List<String> header) {
    for (Field field : Field.values()) {
      List<Integer> matches = findColumns(header, field);
      if (matches.size() > 1 || (matches.isEmpty() && statedColumns.containsKey(field))) {
        throw new InputException(
            "pass --%s-column with one of the columns %s".formatted(field.getLabel(), names));
      }
      for (int column : matches) {
        fieldColumns.put(field, column);
        report.add(field.getLabel() + ": " + names.get(column));
      }
    }
    for (int column = 0; column < names.size(); column++) {
      if (fieldColumns.containsValue(column)) {
        continue;
      }
      boolean ignored = header.get(column).isEmpty() || ignoredColumns.contains(header.get(column));
      if (!ignored && levelColumns.put(names.get(column), column) != null) {
        throw new InputException("two columns are named '" + names.get(column) + "'");
      }
      report.add((ignored ? "ignored: " : "level: ") + names.get(column));
    }
  }

  private void addItem(List<String> header, char separator, TextRow row) {
    row.checkQuotes(separator, header.size(), ", or remove the line breaks if it is one cell");
    row.checkWidth(1, header.size());
    String code = getField(row, Field.CODE);
    if (code == null) {
      throw new InputException(row.lineNumber(), "the code column has no value");
    }
    if (header.contains(ColumnRole.normalizeName(code)) && normalizeCells(row).equals(header)) {
      return;
    }
    idCheck.addId(code, row.lineNumber());
    Map<String, String> levels = new LinkedHashMap<>();
    levelColumns.forEach((name, column) -> levels.put(name, readCell(row, column)));
    levels.values().removeIf(String::isEmpty);
    items.add(
        new ItemCatalog.Item(
            code, getField(row, Field.NAME), getField(row, Field.CATEGORY), levels));
  }

  private @Nullable String getField(TextRow row, Field field) {
    String cell = readCell(row, fieldColumns.getOrDefault(field, -1));
    return cell.isEmpty() ? null : cell;
  }

  private String readCell(TextRow row, int column) {
    // Requests and saved views refer to codes, categories and level values, but not to names.
    String cell =
        settings.itemFormatting() == null && Objects.equals(fieldColumns.get(Field.NAME), column)
            ? CellValues.normalizeItem(row.getCell(column))
            : CellValues.readItem(row.getCell(column), settings.itemFormatting());
    ItemCheck.checkNotNull(cell, settings);
    return settings.nullValues().contains(cell) ? "" : cell;
  }

  private static List<String> normalizeCells(TextRow row) {
    return row.cells().stream().map(ColumnRole::normalizeName).toList();
  }
}
