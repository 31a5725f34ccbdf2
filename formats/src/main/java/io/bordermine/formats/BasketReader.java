package io.bordermine.formats;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.FormatDetector.FileLayout;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Streams the baskets of one table in any {@link InputFormat}, which may have several files. */
public final class BasketReader {
  private static final int MAX_PLAUSIBLE_SINGLE_ROW_COUNT = 5;

  /** The only column of a file that has one basket a line. */
  private static final String LINE_COLUMN = "items of a line";

  private final List<Path> paths;
  private final InputSettings settings;
  private final ScanContext context;
  private final @Nullable OverlapCheck overlapCheck;
  private final MixedFormatCheck formatCheck;
  private final List<String> report = new ArrayList<>();
  private final boolean oneTable;
  private final Map<List<String>, UnusedColumnCheck> unusedColumnChecks = new LinkedHashMap<>();
  private @Nullable UnassignedKeyCheck unassignedKeyCheck;
  private @Nullable List<Object> keyShape;
  private boolean hasPlainCells;
  private boolean hasBaskets;
  private boolean datedByDirectories;
  private boolean hasConvertedHour24;
  private boolean belowDateDirectories;
  private @Nullable Path chunkFile;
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
      @Nullable OverlapCheck overlapCheck,
      MixedFormatCheck formatCheck) {
    this.formatCheck = formatCheck;
    this.paths = paths;
    this.oneTable = oneTable;
    this.settings = settings;
    this.context = context;
    this.overlapCheck = overlapCheck;
  }

  /** Creates one reader for each table. Each must be read once, and not concurrently. */
  public static List<BasketReader> createReaders(
      List<Path> paths, Grouping grouping, InputSettings settings, ScanContext context) {
    var formatCheck = new MixedFormatCheck(paths);
    if (grouping == Grouping.SEPARATE_TABLES && paths.size() == 1) {
      return listFiles(paths).stream()
          .collect(
              Collectors.groupingBy(DataSet::getGroup, LinkedHashMap::new, Collectors.toList()))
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
    OverlapCheck check = grouping == Grouping.UNKNOWN ? new OverlapCheck() : null;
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
   * The baskets are to be stored, so dates that they would not get are refused.
   */
  public void readChunks(
      Consumer<BasketChunk> consumer, Consumer<EmptyReceipt> emptyReceiptConsumer) {
    unassignedKeyCheck = new UnassignedKeyCheck(settings);
    readTable(true, consumer, emptyReceiptConsumer);
  }

  /** Returns the values of each column that has the name of a site column, but not its role. */
  public Map<String, Set<String>> getUnassignedSites() {
    return unassignedKeyCheck == null ? Map.of() : unassignedKeyCheck.getSitesByColumn();
  }

  /** Returns the files and directories that the user named. */
  public List<Path> getPaths() {
    return paths;
  }

  /** Returns lines that describe what has been read. */
  public List<String> getReport() {
    return List.copyOf(report);
  }

  /** Returns a value that changes with the file of the current chunk, if it has no basket ids. */
  public @Nullable Path getChunkFile() {
    return chunkFile;
  }

  /** Returns whether a partition directory has given a date to a file without named columns. */
  public boolean isDatedByDirectories() {
    return datedByDirectories;
  }

  /** Returns whether partition directories state a date in three parts, or one that is not read. */
  public boolean isBelowDateDirectories() {
    return belowDateDirectories;
  }

  /** Returns whether the releases before 0.4.0 may have dated a row at 24:00 one day earlier. */
  public boolean hasConvertedHour24() {
    return hasConvertedHour24;
  }

  /** Returns the fraction of the current file that has been read, or NaN. Thread-safe. */
  public double getProgress() {
    InputFile file = openFile;
    return file == null ? 0 : file.getProgress();
  }

  private static List<Path> listFiles(List<Path> paths) {
    List<Path> files = paths.stream().flatMap(path -> DataSet.listFiles(path).stream()).toList();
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
    unusedColumnChecks.clear();
    hasBaskets = false;
    Preview preview = new Preview();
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
        new ReceiptGrouper(settings.dates(), datesUsed, ReceiptGrouper.DEFAULT_BUFFER_BYTES)) {
      for (Path path : listFiles(paths)) {
        InputFile.readFile(path, settings, file -> readFile(file, datesUsed, grouper, output));
      }
      Consumer<BasketChunk> groupedOutput =
          chunk -> {
            chunkFile = grouper.getEmittedFile();
            output.accept(chunk);
          };
      emitReceipts(grouper, datesUsed, new ChunkBuilder(groupedOutput, emptyReceiptConsumer));
      hasConvertedHour24 = grouper.hasConvertedHour24();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    addToReport(preview.describeBaskets());
  }

  private void addToReport(String text) {
    report.add(InputFile.getName(paths.getFirst()) + ": " + text);
  }

  private void warnOfSimilarItems(BasketBatch batch) {
    String similarItems = ItemCheck.findSimilarItems(batch);
    if (similarItems != null) {
      addToReport("warning: " + similarItems);
    }
  }

  private void emitReceipts(ReceiptGrouper grouper, boolean datesUsed, ChunkBuilder output)
      throws IOException {
    if (overlapCheck != null) {
      overlapCheck.startTable(datesUsed);
    }
    try {
      for (UnusedColumnCheck check : unusedColumnChecks.values()) {
        check.checkColumns(warning -> addToReport("warning: " + warning));
      }
      if (unassignedKeyCheck != null) {
        unassignedKeyCheck.checkDates();
      }
      new ItemCheck(settings, null).checkItems(grouper.getItemNames());
      grouper.emitBaskets(output, overlapCheck);
      unusedColumnChecks.values().forEach(UnusedColumnCheck::checkKeyColumns);
      if (hasPlainCells) {
        ItemCheck.checkNotJoined(
            grouper.getItemNames(), grouper::hasItem, grouper.getSingleRowCount());
        if (grouper.getSingleRowCount() > MAX_PLAUSIBLE_SINGLE_ROW_COUNT) {
          addToReport(
              "warning: every basket has one row; if the basket column numbers the rows, pass --basket-column");
        }
      }
      output.flush();
      if (!hasBaskets && grouper.getItemNames().isEmpty() && !settings.rowFilter().isEmpty()) {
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
    if (overlapCheck != null && overlapCheck.getDuplicateCount() > 0) {
      addToReport("receipts of earlier files skipped: " + overlapCheck.getDuplicateCount());
    }
  }

  private void readFile(
      InputFile file, boolean datesUsed, ReceiptGrouper grouper, Consumer<BasketChunk> consumer)
      throws IOException {
    openFile = file;
    chunkFile = file.getPath();
    FileLayout layout = detectLayout(file);
    SuspectedTitle title = layout.suspectedTitle();
    if (title == null) {
      readContent(file, layout, datesUsed, grouper, consumer);
      return;
    }
    try {
      readContent(file, layout, datesUsed, grouper, consumer);
    } catch (InputException e) {
      // A title also causes other errors, whose advice would mislead.
      title.checkRefuted();
      throw e;
    }
    title.checkRefuted();
  }

  private void readContent(
      InputFile file,
      FileLayout layout,
      boolean datesUsed,
      ReceiptGrouper grouper,
      Consumer<BasketChunk> consumer)
      throws IOException {
    ItemCheck itemCheck = new ItemCheck(settings, layout.grammar());
    ItemGrammar grammar = layout.grammar();
    boolean checksLabels = grammar != null && grammar.kind() != ItemGrammar.ItemKind.INTEGER;
    var labelCheck = new InnerLabelCheck(layout.format(), settings.headerRows() == null);
    var lineLayouts = new LineLayouts(file.getStream(), layout.separator());
    boolean hasColumns = hasColumns(file, layout);
    Consumer<BasketChunk> target =
        hasColumns ? consumer : new BasketLines(file, grammar, datesUsed, grouper, consumer);
    ChunkBuilder output =
        new ChunkBuilder(chunk -> {
          if (layout.suspectedTitle() != null) {
            layout.suspectedTitle().addBatch(chunk.baskets());
          }
          itemCheck.checkBatch(chunk.baskets());
          if (checksLabels) {
            labelCheck.addBatch(chunk.baskets());
          }
          target.accept(chunk);
        });
    if (hasColumns) {
      formatCheck.addTable(file.getPath());
    }
    output.setNullValue(settings.nullValue());
    output.setItemFormatting(settings.itemFormatting());
    output.setItemSeparator(settings.itemSeparator());
    int reportIndex = report.size();
    String details =
        parseContent(
            file,
            checksLabels ? lineLayouts : file.getStream(),
            layout,
            output,
            header -> createTable(file.getPath(), header, settings, datesUsed, grouper, output));
    output.flush();
    if (!hasColumns
        && !settings.rowFilter().isEmpty()
        && DataSet.parsePartition(file.getPath()).isEmpty()) {
      throw new InputException("--where needs a table with named columns");
    }
    labelCheck.checkLastBatch(settings.footerRows() == null);
    labelCheck.checkLayouts(lineLayouts);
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

  private static boolean hasColumns(InputFile file, FileLayout layout) {
    return switch (layout.format()) {
      case FIMI, BASKET_CSV -> false;
      case RECEIPT_CSV, PARQUET -> true;
      case JSONL -> !JsonLinesParser.readFieldNames(file.getHead()).isEmpty();
    };
  }

  /** Adds the columns of its partition directories to a file that has one basket a line. */
  private final class BasketLines implements Consumer<BasketChunk> {
    private final InputFile file;
    private final @Nullable ItemGrammar grammar;
    private final boolean datesUsed;
    private final ReceiptGrouper grouper;
    private final Consumer<BasketChunk> consumer;

    /** Created by the first chunk, because an empty file fits any table. */
    private @Nullable TableReader table;

    BasketLines(
        InputFile file,
        @Nullable ItemGrammar grammar,
        boolean datesUsed,
        ReceiptGrouper grouper,
        Consumer<BasketChunk> consumer) {
      this.file = file;
      this.grammar = grammar;
      this.datesUsed = datesUsed;
      this.grouper = grouper;
      this.consumer = consumer;
    }

    @Override
    public void accept(BasketChunk chunk) {
      if (table == null) {
        formatCheck.addBasketFile(file, grammar);
        table =
            createTable(
                file.getPath(),
                List.of(LINE_COLUMN),
                settings.selectListColumn(LINE_COLUMN),
                datesUsed,
                grouper,
                new ChunkBuilder(consumer));
        datedByDirectories |= table.getLayout().dateColumn() >= 0;
      }
      if (datesUsed && table.isGrouped()) {
        for (int basket = 0; basket < chunk.baskets().getBasketCount(); basket++) {
          table.addRow(List.of(Preview.decodeItems(chunk.baskets(), basket)));
        }
      } else if (table.checkPartition()) {
        consumer.accept(chunk);
      }
    }
  }

  private TableReader createTable(
      Path file,
      List<String> header,
      InputSettings tableSettings,
      boolean datesUsed,
      ReceiptGrouper grouper,
      ChunkBuilder output) {
    Map<String, String> partition = DataSet.parsePartition(file);
    TableReader table =
        new TableReader(
            header,
            partition,
            tableSettings,
            layout ->
                unusedColumnChecks.computeIfAbsent(
                    layout.header(),
                    _ -> new UnusedColumnCheck(layout, tableSettings, datesUsed, grouper)),
            grouper,
            output);
    TableLayout layout = table.getLayout();
    if (unassignedKeyCheck != null) {
      table.setRowObserver(unassignedKeyCheck.startFile(file, layout));
    }
    belowDateDirectories |=
        layout.dateColumn() < 0 ? NumericDateCheck.hasDate(partition) : table.hasJoinedDate();
    List<Object> shape =
        List.of(
            layout.basketColumns().length,
            layout.siteColumn() < 0,
            layout.dateColumn() < 0,
            layout.quantityColumn() < 0);
    if (keyShape != null && !keyShape.equals(shape)) {
      throw new InputException(
          "the basket, site, date and quantity columns differ from those of the table's earlier files");
    }
    keyShape = shape;
    grouper.selectPart(TablePart.createPart(file, layout, oneTable), file);
    return table;
  }

  private String finishTable(TableReader table) {
    hasPlainCells |= table.hasPlainCells();
    return table.finishRows();
  }

  /** Returns the description of a table, or an empty string. */
  private String parseContent(
      InputFile file,
      InputStream input,
      FileLayout layout,
      ChunkBuilder output,
      Function<List<String>, TableReader> tableFactory)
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
        TableReader table = tableFactory.apply(layout.header());
        CsvTable rows = new CsvTable(table, layout.separator(), settings);
        CsvRows.readRows(input, layout.separator(), firstLineNumber, rows::addRow);
        String skippedRows = rows.finishRows(file.endsWithLineBreak());
        yield finishTable(table) + skippedRows;
      }
      case JSONL -> {
        List<String> header = JsonLinesParser.readFieldNames(file.getHead());
        if (header.isEmpty()) {
          JsonLinesParser.parseArrays(input, output);
          yield "";
        }
        TableReader table = tableFactory.apply(header);
        JsonLinesParser.parseObjects(input, header, table);
        yield finishTable(table);
      }
      case PARQUET -> {
        try (ParquetTable parquet = new ParquetTable(file)) {
          TableReader table = tableFactory.apply(parquet.getHeader());
          parquet.readRows(table, settings.dates().zone());
          yield finishTable(table);
        }
      }
    };
  }

  private FileLayout detectLayout(InputFile file) {
    InputFormat format =
        settings.format() == null && ParquetTable.hasSignature(file.getHead())
            ? InputFormat.PARQUET
            : settings.format();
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
