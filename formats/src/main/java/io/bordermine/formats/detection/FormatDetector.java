package io.bordermine.formats.detection;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.FimiParser;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.RowCondition;
import io.bordermine.formats.parsing.TextRow;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.HeaderLineCheck;
import io.bordermine.formats.validation.ItemGrammar;
import io.bordermine.formats.validation.PositionalColumnCheck;
import io.bordermine.formats.validation.TitleCandidate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Determines how to read a text file from its name, its first lines and the user's settings. */
public final class FormatDetector {
  private static final char UNUSED_SEPARATOR = '\u001E';

  private static final Pattern ITEM_SEPARATOR = Pattern.compile("[,;|]");

  private final InputSettings settings;
  private final TextSample sample;
  private final String extension;

  private final List<String> partitionNames;

  /** The plausible separators, the most likely first. */
  private final List<Character> separators;

  public FormatDetector(InputFile file, InputSettings settings) {
    this.settings = settings;
    sample = new TextSample(file);
    extension = file.getExtension();
    partitionNames =
        TableFiles.parsePartition(file.getPath()).keySet().stream()
            .map(ColumnRole::normalizeName)
            .toList();
    Character stated =
        settings.separator() != null ? settings.separator() : sample.getDeclaredSeparator();
    separators = stated != null ? List.of(stated) : sample.findSeparators();
  }

  /**
   * How to read a file.
   *
   * @param skippedLines the number of lines above the data
   * @param header the column names of {@link InputFormat#RECEIPT_CSV}
   * @param grammar null if the format is stated or has named columns
   */
  public record FileLayout(
      InputFormat format,
      char separator,
      long skippedLines,
      List<String> header,
      @Nullable ItemGrammar grammar,
      @Nullable TitleCandidate titleCandidate) {
    public FileLayout(InputFormat format, char separator, long skippedLines, List<String> header) {
      this(format, separator, skippedLines, header, null, null);
    }
  }

  public FileLayout detectLayout() {
    InputFormat format = settings.format();
    if (format == null && isJson()) {
      if (sample.getFirstLine().startsWith("[")) {
        PositionalColumnCheck.checkNotNumberMatrix(sample.splitWords(" \t,[]"), InputFormat.JSONL);
      }
      return new FileLayout(InputFormat.JSONL, ' ', 0, List.of());
    }
    if (sample.hasLine("@data")
        || sample.getFirstLine().regionMatches(true, 0, "@relation ", 0, 10)) {
      throw new InputException(
          "the file is in the ARFF format; convert it to CSV and pass --one-hot");
    }
    FileLayout table = settings.matrix() != null ? assumeTableHeader() : findTableHeader();
    if (settings.matrix() == null
        && !separators.isEmpty()
        && (table == null || !TableLayout.isHeader(table.header(), settings))) {
      List<TextRow> rows = sample.splitCsv(getLikelySeparator());
      TextRow header = findWidestRow(rows);
      if (format == null && header != null && !settings.columns().containsKey(ColumnRole.ITEM)) {
        PositionalColumnCheck.checkNotMatrix(header, rows);
      }
      if (!settings.allowsMarkers()) {
        PositionalColumnCheck.checkNotPadded(rows, settings.nullValues());
      }
    }
    if (table != null) {
      return table;
    }
    if (format == InputFormat.RECEIPT_CSV || namesFileColumn()) {
      return assumeTableHeader();
    }
    return format == InputFormat.BASKET_CSV || isCsv()
        ? detectBasketCsv()
        : checkBaskets(
            InputFormat.FIMI,
            separators.isEmpty() ? ' ' : '\t',
            sample.splitWords(FimiParser.SEPARATORS));
  }

  /** Returns whether an option names a column that no directory above the file adds. */
  private boolean namesFileColumn() {
    if (partitionNames.isEmpty()) {
      return !settings.columns().isEmpty() || !settings.rowFilter().isEmpty();
    }
    return settings.columns().containsKey(ColumnRole.BASKET)
        || settings.columns().containsKey(ColumnRole.ITEM)
        || Stream.concat(
                settings.columns().values().stream().flatMap(List::stream),
                settings.rowFilter().stream().map(RowCondition::column))
            .flatMap(names -> Stream.of(names.split(",")))
            .map(ColumnRole::normalizeName)
            .anyMatch(
                name -> !name.equals(InputSettings.NO_COLUMN) && !partitionNames.contains(name));
  }

  private boolean isJson() {
    String firstLine = sample.getFirstLine();
    return List.of("jsonl", "ndjson", "json").contains(extension)
        || firstLine.startsWith("[\"")
        || firstLine.startsWith("{\"")
        || (!hasCsvExtension() && (firstLine.startsWith("[") || firstLine.startsWith("{")));
  }

  private boolean hasCsvExtension() {
    return extension.equals("csv") || extension.equals("tsv");
  }

  private boolean hasFimiExtension() {
    return extension.equals("dat") || extension.equals("fimi");
  }

  private char getLikelySeparator() {
    return extension.equals("tsv") && separators.contains('\t')
        ? '\t'
        : separators.isEmpty() ? ',' : separators.getFirst();
  }

  /** Searches the first rows for column names, which also determines the separator. */
  private @Nullable FileLayout findTableHeader() {
    Integer headerRows = settings.headerRows();
    for (char separator : separators) {
      List<TextRow> rows = sample.splitCsv(separator);
      for (int index = 0; index < rows.size(); index++) {
        TextRow row = rows.get(index);
        if (headerRows == null ? index == TextRow.MAX_HEADER_ROWS : row.lineNumber() > headerRows) {
          break;
        }
        long skippedLines = headerRows == null ? row.lineNumber() : headerRows;
        int[] numberedColumns = TableLayout.findNumberedColumns(row.cells());
        if (numberedColumns.length > 1
            && (row.getCell(numberedColumns[0]).equals("0")
                || !hasSimilarCell(rows, row, numberedColumns[0]))) {
          boolean onlyItems =
              numberedColumns.length == row.getValues().size()
                  && !row.cells().getFirst().isEmpty()
                  && settings.format() == InputFormat.BASKET_CSV;
          return new FileLayout(
              onlyItems ? InputFormat.BASKET_CSV : InputFormat.RECEIPT_CSV,
              separator,
              skippedLines,
              row.cells());
        }
        if (settings.format() != InputFormat.BASKET_CSV
            && TableLayout.isHeader(row.cells(), settings)) {
          if (headerRows == null) {
            checkTitles(rows.subList(0, index), row);
          }
          // Below a header of one column, the item separator divides no columns.
          boolean isListColumn =
              row.cells().size() == 1 && Objects.equals(settings.itemSeparator(), separator);
          return new FileLayout(
              InputFormat.RECEIPT_CSV,
              isListColumn ? UNUSED_SEPARATOR : separator,
              skippedLines,
              row.cells());
        }
      }
    }
    return null;
  }

  /** A row above the header that fills its columns and has a number may be a sale. */
  private static void checkTitles(List<TextRow> titles, TextRow header) {
    for (TextRow title : titles) {
      if (title.getValues().size() == header.getValues().size()
          && CellValues.isNumber(title.getValues().getFirst())) {
        throw new InputException(
            title.lineNumber(),
            "the row is above the header, but may be a sale; move the header to the top, or pass --header-rows %d to skip the rows above it"
                .formatted(header.lineNumber()));
      }
    }
  }

  /** Items can be named item1 and item2 too, but then other rows have such names. */
  private static boolean hasSimilarCell(List<TextRow> rows, TextRow header, int column) {
    Pattern similar =
        Pattern.compile(Pattern.quote(header.cells().get(column).replaceAll("\\d+$", "")) + "\\d+");
    return rows.stream()
        .filter(row ->
            !ColumnRole.normalizeName(row.cells().toString())
                .equals(ColumnRole.normalizeName(header.cells().toString())))
        .flatMap(row -> row.cells().stream())
        .anyMatch(similar.asMatchPredicate());
  }

  /** Takes the first of the widest rows as the header, so that an error can list its columns. */
  private FileLayout assumeTableHeader() {
    char separator = getLikelySeparator();
    TextRow widest = findWidestRow(sample.splitCsv(separator));
    if (widest == null) {
      return new FileLayout(InputFormat.BASKET_CSV, separator, 0, List.of());
    }
    if (Objects.equals(settings.headerRows(), 0)) {
      List<String> numbers =
          IntStream.rangeClosed(1, widest.cells().size()).mapToObj(String::valueOf).toList();
      return new FileLayout(InputFormat.RECEIPT_CSV, separator, 0, numbers);
    }
    return new FileLayout(InputFormat.RECEIPT_CSV, separator, widest.lineNumber(), widest.cells());
  }

  private boolean isCsv() {
    if (settings.separator() != null || sample.getDeclaredSeparator() != null) {
      return true;
    }
    if (separators.isEmpty() && settings.itemSeparator() == null) {
      checkNotJoined();
    }
    if (hasCsvExtension()) {
      if (separators.isEmpty() && hasSpacesInCells(',') && settings.itemSeparator() == null) {
        if (sample.getFirstLine().startsWith("\"") && sample.getFirstLine().matches("[^,;|]*")) {
          throw new InputException(
              "each row is one quoted cell; pass --item-separator with the character between items, or none");
        }
        throw createFormatError("the file is named like CSV, but has spaces and no separator");
      }
      return true;
    }
    if (separators.isEmpty() || separators.equals(List.of('\t'))) {
      if (sample.getFirstLine().startsWith("\"")) {
        if (sample.getFirstLine().matches("\"[^\"]*\"")) {
          return true;
        }
        throw createFormatError("the file has quoted text");
      }
      if (!separators.isEmpty()
          && !hasFimiExtension()
          && hasSpacesInCells('\t')
          && !sample.splitWords(FimiParser.SEPARATORS).stream().allMatch(TextRow::isNumeric)) {
        throw createFormatError("the file has both tabs and spaces between words");
      }
      return false;
    }
    if (hasFimiExtension() || sample.getLineFraction(getLikelySeparator()) < 0.5) {
      throw createFormatError(
          "some lines contain the CSV separator "
              + describeSeparator(getLikelySeparator())
              + " (skip comments with --comment-prefix)");
    }
    return true;
  }

  /** Rejects a file of one column in which a quoted cell has a separator. */
  private void checkNotJoined() {
    List<TextRow> rows = sample.splitCsv(',');
    for (TextRow row : rows) {
      Matcher separator = ITEM_SEPARATOR.matcher(row.getCell(0));
      if (separator.find()) {
        String name = rows.getFirst().getCell(0);
        throw new InputException(
            row.lineNumber(),
            "the row is one quoted cell, which may have several items; pass --item-separator '%s'%s, or --item-separator none if it is one"
                .formatted(
                    separator.group(),
                    TableLayout.isColumnName(name) ? " --item-column '" + name + "'" : ""));
      }
    }
  }

  private boolean hasSpacesInCells(char separator) {
    return sample.splitCsv(separator).stream()
        .flatMap(row -> row.cells().stream())
        .anyMatch(cell -> cell.contains(" "));
  }

  private FileLayout detectBasketCsv() {
    char separator = getLikelySeparator();
    if (separator != '\t'
        && separators.size() > 1
        && 2 * sample.getLineFraction(separators.get(1)) > sample.getLineFraction(separator)) {
      throw new InputException(
          "the separator may be %s or %s; pass --separator"
              .formatted(describeSeparator(separator), describeSeparator(separators.get(1))));
    }
    return checkBaskets(InputFormat.BASKET_CSV, separator, sample.splitCsv(separator));
  }

  /** Returns the layout of a file with one basket a row, unless {@code allRows} contradict it. */
  private FileLayout checkBaskets(InputFormat format, char separator, List<TextRow> allRows) {
    int headerRows =
        Objects.requireNonNullElse(
            settings.headerRows(), sample.getDeclaredSeparator() == null ? 0 : 1);
    List<TextRow> rows =
        allRows.stream()
            .filter(row -> row.lineNumber() > headerRows)
            .map(this::splitCells)
            .filter(row -> !row.getValues().isEmpty())
            .toList();
    boolean stated = settings.format() != null;
    if (!stated) {
      try {
        PositionalColumnCheck.checkBaskets(
            rows, describeSeparator(separator), settings.itemSeparator() != null, format);
      } catch (InputException e) {
        // The advice for rows without column names would make the header a basket.
        TextRow header = settings.headerRows() == null ? findWidestRow(allRows) : null;
        throw header != null && isUnknownHeader(header, allRows) ? createHeaderError(header) : e;
      }
    }
    TitleCandidate title =
        settings.headerRows() == null
            ? HeaderLineCheck.checkHeader(rows, stated || format == InputFormat.FIMI)
            : null;
    return new FileLayout(
        format,
        separator,
        headerRows,
        List.of(),
        stated ? null : ItemGrammar.createGrammar(format, rows),
        title);
  }

  /** Returns whether {@code header} has a word above a column whose values all have digits. */
  private static boolean isUnknownHeader(TextRow header, List<TextRow> rows) {
    List<TextRow> rowsBelow = rows.subList(rows.indexOf(header) + 1, rows.size());
    return header.cells().size() > 1
        && IntStream.range(0, header.cells().size())
            .filter(column ->
                !header.getCell(column).isEmpty() && !CellValues.hasDigit(header.getCell(column)))
            .mapToObj(column ->
                rowsBelow.stream()
                    .map(row -> row.getCell(column))
                    .filter(cell -> !cell.isEmpty())
                    .toList())
            .anyMatch(cells -> !cells.isEmpty() && cells.stream().allMatch(CellValues::hasDigit));
  }

  private static InputException createHeaderError(TextRow header) {
    return new InputException(
        ("line %d, %s, appears to be the header of a table; pass --basket-column and --item-column"
                + " with its names, or --header-rows %1$d if each row below it is a basket")
            .formatted(header.lineNumber(), CellValues.formatValues(header.getValues())));
  }

  /**
   * Returns the cells as the parser will: split at the item separator, and empty for the null
   * value.
   */
  private TextRow splitCells(TextRow row) {
    Character separator = settings.itemSeparator();
    return separator == null && settings.nullValues().isEmpty()
        ? row
        : new TextRow(
            row.lineNumber(),
            row.cells().stream()
                .flatMap(cell ->
                    separator == null
                        ? Stream.of(cell)
                        : CellValues.splitCell(cell, separator).stream())
                .map(cell -> settings.nullValues().contains(cell) ? "" : cell)
                .toList());
  }

  /** Counts an empty first cell, which is the name of an index column. */
  private @Nullable TextRow findWidestRow(List<TextRow> rows) {
    int headerRows = Objects.requireNonNullElse(settings.headerRows(), 0);
    return rows.stream()
        .limit(headerRows > 0 ? headerRows : TextRow.MAX_HEADER_ROWS)
        .filter(row -> headerRows == 0 || row.lineNumber() <= headerRows)
        .max(
            Comparator.comparingInt(
                row -> row.getValues().size() + (row.getCell(0).isEmpty() ? 1 : 0)))
        .orElse(null);
  }

  private static String describeSeparator(char separator) {
    return separator == '\t' ? "tab" : "'" + separator + "'";
  }

  private static InputException createFormatError(String evidence) {
    return new InputException(
        evidence
            + "; pass --input-format fimi if spaces separate the items, or else --input-format basket-csv");
  }
}
