package io.bordermine.formats.reader;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.EmptyReceipt;
import io.bordermine.formats.FimiParser;
import io.bordermine.formats.IdField;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputFormat;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.QuantityPosition;
import io.bordermine.formats.ItemException;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.detection.FormatDetector;
import io.bordermine.formats.detection.FormatDetector.FileLayout;
import io.bordermine.formats.parsing.BasketCsvParser;
import io.bordermine.formats.parsing.ChunkBuilder;
import io.bordermine.formats.parsing.CsvRows;
import io.bordermine.formats.parsing.JsonLinesParser;
import io.bordermine.formats.parsing.ParquetTable;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.formats.validation.AttachedQuantityCheck;
import io.bordermine.formats.validation.DuplicateReceiptCheck;
import io.bordermine.formats.validation.ItemCheck;
import io.bordermine.formats.validation.ItemGrammar;
import io.bordermine.formats.validation.LineLayouts;
import io.bordermine.formats.validation.MixedFormatCheck;
import io.bordermine.formats.validation.TitleCandidate;
import io.bordermine.formats.validation.TitleLineCheck;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Streams the baskets of one table in any {@link InputFormat}, which may have several files. */
public final class BasketReader {
  private final List<Path> paths;
  private final InputSettings settings;
  private final ScanContext context;
  private final @Nullable DuplicateReceiptCheck duplicateCheck;
  private final MixedFormatCheck formatCheck;
  private final List<String> report = new ArrayList<>();
  private @Nullable String previewLine;
  private final boolean oneTable;

  private LoadRules rules;
  private @Nullable TableFactory tableFactory;
  private boolean hasBaskets;

  /** The last CSV table, if it ends inside a cell of a sale. */
  private @Nullable CsvTable unterminatedTable;

  private @Nullable UnterminatedRow unterminatedRow;
  private volatile @Nullable InputFile openFile;

  /** How the paths of one command relate. A directory is one table, unless it is the only path. */
  public enum Grouping {
    ONE_TABLE,
    SEPARATE_TABLES,
    /** Separate tables, which are refused if they appear to be one. */
    UNKNOWN
  }

  /** Creates a reader of {@code path}, which is {@code -} for standard input. */
  public BasketReader(Path path, InputSettings settings, ScanContext context) {
    this(List.of(path), false, settings, context, null, new MixedFormatCheck(List.of(path)));
  }

  private BasketReader(
      List<Path> paths,
      boolean oneTable,
      InputSettings settings,
      ScanContext context,
      @Nullable DuplicateReceiptCheck duplicateCheck,
      MixedFormatCheck formatCheck) {
    this.formatCheck = formatCheck;
    this.paths = paths;
    this.oneTable = oneTable;
    this.settings = settings;
    this.context = context;
    rules = LoadRules.of(settings.dates());
    this.duplicateCheck = duplicateCheck;
  }

  /** Creates one reader for each table. Each must be read once, and not concurrently. */
  public static List<BasketReader> createReaders(
      List<Path> paths, Grouping grouping, InputSettings settings, ScanContext context) {
    var formatCheck = new MixedFormatCheck(paths);
    if (grouping == Grouping.SEPARATE_TABLES && paths.size() == 1) {
      return listFiles(paths).stream()
          .collect(
              Collectors.groupingBy(TableFiles::getGroup, LinkedHashMap::new, Collectors.toList()))
          .values()
          .stream()
          .map(files -> new BasketReader(files, true, settings, context, null, formatCheck))
          .toList();
    }
    if (grouping == Grouping.ONE_TABLE || paths.size() == 1) {
      return List.of(
          new BasketReader(
              paths, grouping == Grouping.ONE_TABLE, settings, context, null, formatCheck));
    }
    DuplicateReceiptCheck check = grouping == Grouping.UNKNOWN ? new DuplicateReceiptCheck() : null;
    return paths.stream()
        .map(path ->
            new BasketReader(
                List.of(path),
                check == null,
                settings,
                context,
                check,
                new MixedFormatCheck(List.of(path))))
        .toList();
  }

  /** Passes all baskets to {@code consumer}, without their sites, dates and ids. */
  public void readBaskets(Consumer<BasketBatch> consumer) {
    readTable(false, chunk -> consumer.accept(chunk.baskets()), _ -> {});
  }

  /** Passes all baskets to {@code consumer} in non-empty chunks, ordered by date and site. */
  public void readChunks(Consumer<BasketChunk> consumer) {
    readTable(true, consumer, _ -> {});
  }

  /**
   * Also passes the receipts without a purchase, each before the chunks of any later site or date.
   */
  public void readChunks(
      LoadRules loadRules,
      Consumer<BasketChunk> consumer,
      Consumer<EmptyReceipt> emptyReceiptConsumer) {
    rules = loadRules;
    readTable(true, consumer, emptyReceiptConsumer);
  }

  /**
   * Returns the fields of the basket ids, sorted by name. Valid once a consumer has been called.
   */
  public List<IdField> getIdFields() {
    return tableFactory == null ? List.of() : tableFactory.getIdFields();
  }

  /**
   * Returns the last row of a reader of one file, if a further write could extend its last cell.
   */
  public @Nullable UnterminatedRow getUnterminatedRow() {
    return unterminatedRow;
  }

  /** Returns the files and directories that the user named. */
  public List<Path> getPaths() {
    return paths;
  }

  /** Returns lines that describe what has been read, and then its first baskets. */
  public List<String> getReport() {
    return Stream.concat(report.stream(), Stream.ofNullable(previewLine)).toList();
  }

  /** Like {@link #getReport}, but without baskets, which no log may hold. */
  public List<String> getLogReport() {
    return List.copyOf(report);
  }

  /** Returns the fraction of the current file that has been read, or NaN. Thread-safe. */
  public double getProgress() {
    InputFile file = openFile;
    return file == null ? 0 : file.getProgress();
  }

  private static List<Path> listFiles(List<Path> paths) {
    List<Path> files = paths.stream().flatMap(path -> TableFiles.listFiles(path).stream()).toList();
    if (files.isEmpty()) {
      throw new InputException(paths.getFirst() + " contains no data file");
    }
    return files;
  }

  private void readTable(
      boolean datesUsed,
      Consumer<BasketChunk> consumer,
      Consumer<EmptyReceipt> emptyReceiptConsumer) {
    report.clear();
    previewLine = null;

    hasBaskets = false;
    BasketPreview preview = new BasketPreview();
    Consumer<BasketChunk> output =
        chunk -> {
          if (!hasBaskets) {
            warnOfSimilarItems(chunk.baskets());
          }
          hasBaskets = true;
          preview.addChunk(chunk);
          consumer.accept(chunk);
        };
    try (var grouper =
        new ReceiptGrouper(settings, rules, datesUsed, ReceiptGrouper.DEFAULT_BUFFER_BYTES)) {
      var tables = new TableFactory(settings, rules, datesUsed, oneTable, grouper);
      tableFactory = tables;
      for (Path path : listFiles(paths)) {
        InputFile.readFile(path, settings, file -> readFile(file, tables, output));
      }
      emitReceipts(grouper, tables, datesUsed, new ChunkBuilder(output, emptyReceiptConsumer));
      if (unterminatedTable != null && datesUsed) {
        unterminatedRow = grouper.describeLastRow(unterminatedTable.findLastKeyRole());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    previewLine = formatLine(preview.describeBaskets());
  }

  private void addToReport(String text) {
    report.add(formatLine(text));
  }

  private String formatLine(String text) {
    return InputFile.getName(paths.getFirst()) + ": " + text;
  }

  private void warnOfSimilarItems(BasketBatch batch) {
    String similarItems = ItemCheck.findSimilarItems(batch);
    if (similarItems != null) {
      addToReport("warning: " + similarItems);
    }
  }

  private void emitReceipts(
      ReceiptGrouper grouper, TableFactory tables, boolean datesUsed, ChunkBuilder output)
      throws IOException {
    if (duplicateCheck != null) {
      duplicateCheck.startTable(datesUsed);
    }
    try {
      tables.checkGroupedItems();
      grouper.emitBaskets(output, duplicateCheck);
      tables.checkGroupedBaskets();
      output.flush();
      if (!hasBaskets && grouper.getItemNames().isEmpty() && tables.hasFilteredRows()) {
        throw new InputException("no row with an item meets the conditions of --where");
      }
    } catch (ItemException e) {
      throw InputFile.locateItem(e, paths.getFirst(), settings);
    } catch (BordermineException e) {
      throw new BordermineException(
          e.getCode(), InputFile.getName(paths.getFirst()) + ": " + e.getMessage(), e.getSites());
    }
    if (grouper.getCancelledItemCount() > 0) {
      addToReport("items without a positive quantity skipped: " + grouper.getCancelledItemCount());
    }
    if (duplicateCheck != null && duplicateCheck.getDuplicateCount() > 0) {
      addToReport("receipts of earlier files skipped: " + duplicateCheck.getDuplicateCount());
    }
  }

  private void readFile(InputFile file, TableFactory tables, Consumer<BasketChunk> consumer)
      throws IOException {
    openFile = file;
    FileLayout layout = detectLayout(file);
    TitleCandidate title = layout.titleCandidate();
    if (title == null) {
      readContent(file, layout, tables, consumer);
      return;
    }
    try {
      readContent(file, layout, tables, consumer);
    } catch (InputException e) {
      // A title also causes other errors, whose advice would mislead.
      title.checkRefuted();
      throw e;
    }
    title.checkRefuted();
  }

  private void readContent(
      InputFile file, FileLayout layout, TableFactory tables, Consumer<BasketChunk> consumer)
      throws IOException {
    ItemCheck itemCheck = new ItemCheck(settings, layout.grammar());
    ItemGrammar grammar = layout.grammar();
    boolean checksTitles = grammar != null && grammar.kind() != ItemGrammar.ItemKind.INTEGER;
    var titleCheck = new TitleLineCheck(layout.format(), settings.headerRows() == null);
    var lineLayouts = new LineLayouts(file.getStream(), layout.separator());
    boolean hasColumns = hasColumns(file, layout);
    Consumer<BasketChunk> target =
        hasColumns ? consumer : new BasketLines(file, grammar, tables, consumer);
    ChunkBuilder output =
        new ChunkBuilder(chunk -> {
          if (layout.titleCandidate() != null) {
            layout.titleCandidate().addBatch(chunk.baskets());
          }
          itemCheck.checkBatch(chunk.baskets());
          if (hasColumns) {
            AttachedQuantityCheck.checkItems(
                Arrays.asList(chunk.baskets().itemNames()), true, settings);
          }
          if (checksTitles) {
            titleCheck.addBatch(chunk.baskets());
          }
          target.accept(chunk);
        });
    if (hasColumns) {
      formatCheck.addTable(file.getPath());
    }
    output.setNullValues(settings.nullValues());
    output.setItemFormatting(settings.itemFormatting());
    output.setItemSeparator(settings.itemSeparator());
    int reportIndex = report.size();
    String details =
        parseContent(file, checksTitles ? lineLayouts : file.getStream(), layout, output, tables);
    output.flush();
    if (!hasColumns
        && !settings.rowFilter().isEmpty()
        && TableFiles.parsePartition(file.getPath()).isEmpty()) {
      throw new InputException("--where needs a table with named columns");
    }
    if (!hasColumns
        && settings.quantities().position() != null
        && settings.quantities().position() != QuantityPosition.NONE) {
      throw new InputException("--item-quantity needs a table with named columns");
    }
    titleCheck.checkLastBatch(settings.footerRows() == null);
    titleCheck.checkLayouts(lineLayouts);
    report.add(
        reportIndex,
        InputFile.getName(file.getPath())
            + ": "
            + layout.format()
            + details
            + (layout.skippedLines() == 0 ? "" : "; header lines: " + layout.skippedLines())
            + (settings.footerRows() == null
                ? ""
                : "; footer rows skipped: " + settings.footerRows()));
  }

  private boolean hasColumns(InputFile file, FileLayout layout) {
    return switch (layout.format()) {
      case FIMI, BASKET_CSV -> false;
      case RECEIPT_CSV, PARQUET -> true;
      case JSONL -> !JsonLinesParser.readFieldNames(file.getHead(), settings).isEmpty();
    };
  }

  /** Receives the chunks of a file that has one basket a line. */
  private final class BasketLines implements Consumer<BasketChunk> {
    private final InputFile file;
    private final @Nullable ItemGrammar grammar;
    private final TableFactory tables;
    private final Consumer<BasketChunk> consumer;

    /** Created by the first chunk, because an empty file fits any table. */
    private @Nullable Consumer<BasketChunk> table;

    BasketLines(
        InputFile file,
        @Nullable ItemGrammar grammar,
        TableFactory tables,
        Consumer<BasketChunk> consumer) {
      this.file = file;
      this.grammar = grammar;
      this.tables = tables;
      this.consumer = consumer;
    }

    @Override
    public void accept(BasketChunk chunk) {
      if (table == null) {
        formatCheck.addBasketFile(file, grammar);
        table = tables.createLineTable(file.getPath(), consumer);
      }
      table.accept(chunk);
    }
  }

  /** Returns the description of a table, or an empty string. */
  private String parseContent(
      InputFile file,
      InputStream input,
      FileLayout layout,
      ChunkBuilder output,
      TableFactory tables)
      throws IOException {
    file.skipLines(layout.skippedLines());
    long firstLineNumber = layout.skippedLines() + 1;
    return switch (layout.format()) {
      case FIMI -> {
        long metadataCount = file.skipSpmfMetadata();
        FimiParser.parse(
            input,
            FimiParser.SEPARATORS,
            firstLineNumber + metadataCount,
            context,
            output::addBatch);
        yield metadataCount == 0 ? "" : "; SPMF metadata lines skipped: " + metadataCount;
      }
      case BASKET_CSV -> {
        BasketCsvParser.parse(input, layout.separator(), firstLineNumber, context, output);
        yield "";
      }
      case RECEIPT_CSV -> {
        TableReader table = tables.createTextTable(file.getPath(), layout.header(), output);
        CsvTable rows = new CsvTable(table, layout.separator(), settings);
        CsvRows.readRows(input, layout.separator(), firstLineNumber, rows::addRow);
        String skippedRows = rows.finishRows(file.endsWithLineBreak());
        unterminatedTable = file.endsInsideCell() && rows.endsWithSale() ? rows : null;
        yield tables.finishTable(table) + skippedRows;
      }
      case JSONL -> {
        List<String> header = JsonLinesParser.readFieldNames(file.getHead(), settings);
        if (header.isEmpty()) {
          JsonLinesParser.parseArrays(input, output);
          yield "";
        }
        TableReader table = tables.createTextTable(file.getPath(), header, output);
        JsonLinesParser.parseObjects(input, header, table);
        yield tables.finishTable(table);
      }
      case PARQUET -> {
        try (ParquetTable parquet = new ParquetTable(file)) {
          TableReader table = tables.createParquetTable(file.getPath(), parquet, output);
          parquet.readRows(table, settings);
          yield tables.finishTable(table);
        }
      }
    };
  }

  private FileLayout detectLayout(InputFile file) {
    InputFormat format =
        settings.format() == null && file.isParquet() ? InputFormat.PARQUET : settings.format();
    if (format == InputFormat.FIMI || (format == null && file.hasSpmfMetadata())) {
      return new FileLayout(
          InputFormat.FIMI,
          ' ',
          Objects.requireNonNullElse(settings.headerRows(), 0),
          List.of(),
          format == null
              ? new ItemGrammar(InputFormat.FIMI, "", ItemGrammar.ItemKind.INTEGER)
              : null,
          null);
    }
    return format == InputFormat.JSONL || format == InputFormat.PARQUET
        ? new FileLayout(format, ' ', 0, List.of())
        : new FormatDetector(file, settings).detectLayout();
  }
}
