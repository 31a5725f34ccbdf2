package io.bordermine.formats.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.formats.InputException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A table that is a directory of files, as Spark, Hive and pandas write it. */
public final class TableFiles {
  /** The names that Spark, Dask, DuckDB, pyarrow and Hive give to the files of a table. */
  private static final String GENERATED_NAME =
      "(part(-[mr])?-\\d{5}\\b.*|part[-_.]\\d{1,5}|(data|chunk)[-_.](0|[1-9]\\d{0,2})|\\p{XDigit}{32}-\\d+|0\\d{5}_\\d+(_copy_\\d+)?)(\\.\\D.*)?";

  /** What pyarrow, Spark and Hive put in the names to keep the files of an earlier job. */
  private static final Pattern JOB_ID =
      Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}|copy_\\d+");

  private TableFiles() {}

  /** Rejects a path in a table whose log decides which files are current. */
  public static void checkNotVersioned(Path path) {
    for (Path directory = path.toAbsolutePath().normalize();
        directory != null;
        directory = directory.getParent()) {
      String[] metadata =
          directory.resolve("metadata").toFile().list((_, name) -> name.endsWith(".metadata.json"));
      String format =
          Files.exists(directory.resolve("_delta_log"))
              ? "a Delta"
              : Files.exists(directory.resolve(".hoodie"))
                  ? "a Hudi"
                  : metadata != null && metadata.length > 0 ? "an Iceberg" : null;
      if (format != null) {
        throw createVersionedError(directory + " is " + format + " table");
      }
    }
  }

  public static InputException createVersionedError(String evidence) {
    return new InputException(
        evidence + ", whose files include deleted and replaced rows; export it as Parquet");
  }

  /** Returns a path that is equal for the files that one job wrote, whatever their partitions. */
  public static Path getGroup(Path file) {
    String fileName = String.valueOf(file.getFileName());
    boolean generated = Pattern.matches(GENERATED_NAME, fileName);
    Path group = Path.of("");
    for (Path name : generated ? file.resolveSibling("") : file) {
      group = name.toString().contains("=") ? group : group.resolve(name);
    }
    Matcher jobId = JOB_ID.matcher(fileName);
    group = generated && jobId.find() ? group.resolve(jobId.group()) : group;
    return file.isAbsolute() ? file.resolve("/").resolve(group) : group;
  }

  /** Returns {@code path}, or the files below it except markers such as {@code _SUCCESS}. */
  public static List<Path> listFiles(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    if (Files.exists(path.resolve("_temporary"))) {
      throw new InputException(
          path
              + " has a directory _temporary, so the job that writes it has not finished; wait for it, or run it again");
    }
    checkNotVersioned(path);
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
  public static Map<String, String> parsePartition(Path file) {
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
