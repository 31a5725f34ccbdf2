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
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Streams the baskets of one table in any {@link InputFormat}, which may have several files. */
public final class BasketReader {
  private final List<Path> paths;
  private final InputSettings settings;
  private final ScanContext context;
  private final @Nullable OverlapCheck overlapCheck;
  private final List<String> report = new ArrayList<>();
  private @Nullable List<Object> keyShape;
  private volatile @Nullable InputFile openFile;

  /** How the paths of one command relate. A directory is always one table. */
  public enum Grouping {
    ONE_TABLE,
    SEPARATE_TABLES,
    /** Separate tables, which are refused if they appear to be one. */
    UNKNOWN
  }

  /** Creates a reader of {@code path}, which is {@code -} for standard input. */
  public BasketReader(Path path, InputSettings settings, ScanContext context) {
    this(List.of(path), settings, context, null);
  }

  private BasketReader(
      List<Path> paths,
      InputSettings settings,
      ScanContext context,
      @Nullable OverlapCheck overlapCheck) {
    this.paths = paths;
    this.settings = settings;
    this.context = context;
    this.overlapCheck = overlapCheck;
  }

  /** Creates one reader for each table. Each must be read once, and not concurrently. */
  public static List<BasketReader> createReaders(
      List<Path> paths, Grouping grouping, InputSettings settings, ScanContext context) {
    if (grouping == Grouping.ONE_TABLE || paths.size() == 1) {
      return List.of(new BasketReader(paths, settings, context, null));
    }
    OverlapCheck check = grouping == Grouping.UNKNOWN ? new OverlapCheck() : null;
    return paths.stream()
        .map(path -> new BasketReader(List.of(path), settings, context, check))
        .toList();
  }

  /** Passes all baskets to {@code consumer}, without their sites, dates and ids. */
  public void readBaskets(Consumer<BasketBatch> consumer) {
    readTable(false, chunk -> consumer.accept(chunk.baskets()), _ -> {});
  }

  /** Passes all baskets to {@code consumer} in non-empty chunks, ordered by date and site. */
  public void readChunks(Consumer<BasketChunk> consumer) {
    readChunks(consumer, _ -> {});
  }

  /**
   * Also passes the receipts without a purchase, each before the chunks of any later site or date.
   */
  public void readChunks(
      Consumer<BasketChunk> consumer, Consumer<EmptyReceipt> emptyReceiptConsumer) {
    readTable(true, consumer, emptyReceiptConsumer);
  }

  /** Returns the files and directories that the user named. */
  public List<Path> getPaths() {
    return paths;
  }

  /** Returns lines that describe what has been read. */
  public List<String> getReport() {
    return List.copyOf(report);
  }

  /** Returns the fraction of the current file that has been read, or NaN. Thread-safe. */
  public double getProgress() {
    InputFile file = openFile;
    return file == null ? 0 : file.getProgress();
  }

  private void readTable(
      boolean datesUsed,
      Consumer<BasketChunk> consumer,
      Consumer<EmptyReceipt> emptyReceiptConsumer) {
    report.clear();
    List<Path> files = paths.stream().flatMap(path -> DataSet.listFiles(path).stream()).toList();
    if (files.isEmpty()) {
      throw new InputException(paths.getFirst() + " contains no data file");
    }
    try (var grouper =
        new ReceiptGrouper(settings.dates(), datesUsed, ReceiptGrouper.DEFAULT_BUFFER_BYTES)) {
      for (Path path : files) {
        InputFile.readFile(path, settings, file -> readFile(file, datesUsed, grouper, consumer));
      }
      emitReceipts(grouper, datesUsed, new ChunkBuilder(consumer, emptyReceiptConsumer));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void emitReceipts(ReceiptGrouper grouper, boolean datesUsed, ChunkBuilder output)
      throws IOException {
    String name = InputFile.getName(paths.getFirst());
    if (overlapCheck != null) {
      overlapCheck.startTable(datesUsed);
    }
    try {
      new ItemCheck(settings).checkItems(grouper.getItemNames());
      grouper.emitBaskets(output, overlapCheck);
      output.flush();
    } catch (BordermineException e) {
      throw new BordermineException(e.getCode(), name + ": " + e.getMessage(), e.getSites());
    }
    if (grouper.getCancelledItemCount() > 0) {
      report.add(
          name + ": items without a positive quantity skipped: " + grouper.getCancelledItemCount());
    }
    if (overlapCheck != null && overlapCheck.getDuplicateCount() > 0) {
      report.add(name + ": receipts of earlier files skipped: " + overlapCheck.getDuplicateCount());
    }
  }

  private void readFile(
      InputFile file, boolean datesUsed, ReceiptGrouper grouper, Consumer<BasketChunk> consumer)
      throws IOException {
    openFile = file;
    FileLayout layout = detectLayout(file);
    boolean typed = layout.format() == InputFormat.JSONL || layout.format() == InputFormat.PARQUET;
    ItemCheck itemCheck = new ItemCheck(settings);
    ChunkBuilder output =
        new ChunkBuilder(chunk -> {
          if (!typed) {
            itemCheck.checkBatch(chunk.baskets());
          }
          consumer.accept(chunk);
        });
    output.setNullValue(settings.nullValue());
    String details =
        parseContent(
            file,
            layout,
            output,
            header ->
                checkKeyShape(
                    new TableReader(
                        header,
                        DataSet.parsePartition(file.getPath()),
                        settings,
                        datesUsed,
                        grouper,
                        output)));
    output.flush();
    report.add(
        InputFile.getName(file.getPath())
            + ": "
            + layout.format()
            + details
            + (layout.skippedLines() == 0 ? "" : "; header lines: " + layout.skippedLines())
            + (settings.footerRows() == null
                ? ""
                : "; footer rows skipped: " + settings.footerRows()));
  }

  private TableReader checkKeyShape(TableReader table) {
    TableLayout layout = table.getLayout();
    List<Object> shape =
        List.of(layout.basketColumns().length, layout.siteColumn() < 0, layout.dateColumn() < 0);
    if (keyShape != null && !keyShape.equals(shape)) {
      throw new InputException(
          "the basket, site and date columns differ from those of the table's earlier files");
    }
    keyShape = shape;
    return table;
  }

  /** Returns the description of a table, or an empty string. */
  private String parseContent(
      InputFile file,
      FileLayout layout,
      ChunkBuilder output,
      Function<List<String>, TableReader> tableFactory)
      throws IOException {
    file.skipLines(layout.skippedLines());
    InputStream input = file.getStream();
    long firstLineNumber = layout.skippedLines() + 1;
    return switch (layout.format()) {
      case FIMI -> {
        long metadataCount = file.skipSpmfMetadata();
        FimiParser.parse(
            input,
            FimiParser.SEPARATORS,
            firstLineNumber + metadataCount,
            context,
            batch -> output.addBatch(checkNotCsv(batch)));
        yield metadataCount == 0 ? "" : "; SPMF metadata lines skipped: " + metadataCount;
      }
      case BASKET_CSV -> {
        BasketCsvParser.parse(input, layout.separator(), firstLineNumber, context, output);
        yield "";
      }
      case RECEIPT_CSV -> {
        TableReader table = tableFactory.apply(layout.header());
        CsvTable rows = new CsvTable(table, settings);
        CsvRows.readRows(input, layout.separator(), firstLineNumber, rows::addRow);
        String skippedRows = rows.finishRows();
        yield table.finishRows() + skippedRows;
      }
      case JSONL -> {
        List<String> header = JsonLinesParser.readFieldNames(file.getHead());
        if (header.isEmpty()) {
          JsonLinesParser.parseArrays(input, output);
          yield "";
        }
        TableReader table = tableFactory.apply(header);
        JsonLinesParser.parseObjects(input, header, table);
        yield table.finishRows();
      }
      case PARQUET -> {
        try (ParquetTable parquet = new ParquetTable(file)) {
          TableReader table = tableFactory.apply(parquet.getHeader());
          parquet.readRows(table);
          yield table.finishRows();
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
          InputFormat.FIMI, ' ', Objects.requireNonNullElse(settings.headerRows(), 0), List.of());
    }
    return format == InputFormat.JSONL || format == InputFormat.PARQUET
        ? new FileLayout(format, ' ', 0, List.of())
        : new FormatDetector(file, settings).detectLayout();
  }

  /** Detection sees only the first lines, which may all be one-item rows of a CSV file. */
  private BasketBatch checkNotCsv(BasketBatch batch) {
    if (settings.format() == null && batch.packedNames().containsAny(",;")) {
      throw FormatDetector.createFormatError("some lines contain a comma or a semicolon");
    }
    return batch;
  }
}
