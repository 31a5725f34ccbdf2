package io.bordermine.formats;

import io.bordermine.core.analysis.ItemCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an item catalog from CSV with the column {@code code}, and {@code name} or {@code
 * category}.
 */
public final class CatalogReader {
  private CatalogReader() {}

  public static List<ItemCatalog.Item> readItems(Path path) {
    List<ItemCatalog.Item> items = new ArrayList<>();
    InputFile.readFile(path, InputSettings.DEFAULT, file -> readTable(file, items));
    return items;
  }

  private static void readTable(InputFile file, List<ItemCatalog.Item> items) throws IOException {
    TextSample sample = new TextSample(file);
    for (char separator : sample.findSeparators()) {
      for (TextRow candidate : sample.splitCsv(separator)) {
        List<String> header = candidate.cells().stream().map(ColumnRole::normalizeName).toList();
        if (header.contains("code") && (header.contains("name") || header.contains("category"))) {
          file.skipLines(candidate.lineNumber());
          CsvRows.readRows(
              file.getStream(),
              separator,
              candidate.lineNumber() + 1,
              row -> items.add(parseItem(header, row)));
          return;
        }
      }
    }
    throw new InputException("found no header with the columns code, and name or category");
  }

  private static ItemCatalog.Item parseItem(List<String> header, TextRow row) {
    row.checkWidth(1, header.size());
    String code = getCell(row, header.indexOf("code"));
    if (code == null) {
      throw new InputException(row.lineNumber(), "the column 'code' has no value");
    }
    return new ItemCatalog.Item(
        code, getCell(row, header.indexOf("name")), getCell(row, header.indexOf("category")));
  }

  private static @Nullable String getCell(TextRow row, int column) {
    return column < 0 || column >= row.cells().size() || row.cells().get(column).isEmpty()
        ? null
        : row.cells().get(column);
  }
}
