package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketReader;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.InputSettings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that override the detection of an input file's layout. */
public final class InputOptions {
  @Option(
      names = "--input-format",
      paramLabel = "FORMAT",
      description = "${COMPLETION-CANDIDATES}. Default: detected.")
  private @Nullable InputFormat format;

  @Option(
      names = "--separator",
      paramLabel = "CHAR",
      description = "CSV separator, or 'tab'. Default: detected.")
  private @Nullable String separator;

  @Option(
      names = "--header-rows",
      paramLabel = "N",
      description = "Number of lines above the data. Default: detected.")
  private @Nullable Integer headerRows;

  @Option(
      names = "--basket-column",
      paramLabel = "NAME",
      description = "Column with the basket id.")
  private @Nullable String basketColumn;

  @Option(names = "--item-column", paramLabel = "NAME", description = "Column with the item.")
  private @Nullable String itemColumn;

  @Option(
      names = "--site-column",
      paramLabel = "NAME",
      description = "Column with the site, or 'none'.")
  private @Nullable String siteColumn;

  @Option(
      names = "--date-column",
      paramLabel = "NAME",
      description = "Column with the date, or 'none'.")
  private @Nullable String dateColumn;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description = "dmy or mdy, for dates such as 01/02/2024.")
  private InputSettings.@Nullable DateOrder dateOrder;

  @Option(
      names = "--item-separator",
      paramLabel = "CHAR",
      description = "Separates several items in one cell of the item column.")
  private @Nullable Character itemSeparator;

  public void setFormat(InputFormat format) {
    this.format = format;
  }

  /** Creates one reader for each table among {@code paths}. */
  public List<BasketReader> createReaders(List<Path> paths, ScanContext context) {
    return paths.stream().map(path -> createReader(path, context)).toList();
  }

  /** Creates a reader of {@code file}, which is {@code -} for standard input. */
  public BasketReader createReader(Path file, ScanContext context) {
    Map<ColumnRole, String> columns = new HashMap<>();
    columns.put(ColumnRole.BASKET, basketColumn);
    columns.put(ColumnRole.ITEM, itemColumn);
    columns.put(ColumnRole.SITE, siteColumn);
    columns.put(ColumnRole.DATE, dateColumn);
    columns.values().removeIf(Objects::isNull);
    return new BasketReader(
        file,
        new InputSettings(format, parseSeparator(), headerRows, columns, itemSeparator, dateOrder),
        context);
  }

  private @Nullable Character parseSeparator() {
    if (separator == null) {
      return null;
    }
    if (separator.equalsIgnoreCase("tab") || separator.equals("\\t")) {
      return '\t';
    }
    if (separator.length() != 1) {
      throw Validation.createError(
          "--separator must be one character or 'tab', but is '" + separator + "'");
    }
    return separator.charAt(0);
  }
}
