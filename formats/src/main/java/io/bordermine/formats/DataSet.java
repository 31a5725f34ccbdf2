package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A table that is a directory of files, as Spark, Hive and pandas write it. */
final class DataSet {
  private DataSet() {}

  /** Returns {@code path}, or the files below it except markers such as {@code _SUCCESS}. */
  static List<Path> listFiles(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    if (Files.exists(path.resolve("_delta_log"))) {
      throw new InputException(
          path + " is a Delta table, whose files include deleted rows; export it as Parquet");
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries
          .filter(entry -> "._".indexOf(entry.getFileName().toString().charAt(0)) < 0)
          .sorted()
          .flatMap(entry -> listFiles(entry).stream())
          .toList();
    } catch (IOException e) {
      throw new InputException("cannot list " + path + ": " + e);
    }
  }

  /** Returns the columns that the directories {@code NAME=VALUE} directly above a file state. */
  static Map<String, String> parsePartition(Path file) {
    Map<String, String> columns = new LinkedHashMap<>();
    for (int index = file.getNameCount() - 2; index >= 0; index--) {
      String[] parts = file.getName(index).toString().split("=", 2);
      if (parts.length < 2) {
        break;
      }
      String value =
          URLDecoder.decode(
              parts[1].replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
      columns.putIfAbsent(parts[0], value.equals("__HIVE_DEFAULT_PARTITION__") ? "" : value);
    }
    return columns;
  }
}
