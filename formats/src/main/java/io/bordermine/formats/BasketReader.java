package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.FormatDetector.FileLayout;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Streams the baskets of one file in any {@link InputFormat}, in bounded memory. */
public final class BasketReader {
  private final Path path;
  private final InputSettings settings;
  private final ScanContext context;
  private final List<String> report = new ArrayList<>();
  private volatile @Nullable InputFile openFile;

  /** Creates a reader of {@code path}, which is {@code -} for standard input. */
  public BasketReader(Path path, InputSettings settings, ScanContext context) {
    this.path = path;
    this.settings = settings;
    this.context = context;
  }

  /** Passes all baskets to {@code consumer}, without their sites and dates. */
  public void readBaskets(Consumer<BasketBatch> consumer) {
    readFile(false, chunk -> consumer.accept(chunk.baskets()));
  }

  /** Passes all baskets to {@code consumer} in non-empty chunks, ordered by date and site. */
  public void readChunks(Consumer<BasketChunk> consumer) {
    readFile(true, consumer);
  }

  /** Returns the files and directories that the user named. */
  public List<Path> getPaths() {
    return List.of(path);
  }

  /** Returns lines that describe what has been read. */
  public List<String> getReport() {
    return List.copyOf(report);
  }

  /** Returns the fraction of the file that has been read, or NaN. Any thread may call this. */
  public double getProgress() {
    InputFile file = openFile;
    return file == null ? 0 : file.getProgress();
  }

  private void readFile(boolean datesUsed, Consumer<BasketChunk> consumer) {
    InputFile.readFile(
        path,
        file -> {
          openFile = file;
          FileLayout layout = detectLayout(file);
          report.add(path + ": " + layout.format());
          boolean csv =
              layout.format() == InputFormat.BASKET_CSV
                  || layout.format() == InputFormat.RECEIPT_CSV;
          ChunkBuilder output =
              new ChunkBuilder(chunk -> {
                if (csv) {
                  NumberDamageCheck.checkItems(chunk.baskets());
                }
                consumer.accept(chunk);
              });
          parseContent(
              file, layout, output, header -> new TableReader(header, settings, datesUsed, output));
          output.flush();
        });
  }

  private void parseContent(
      InputFile file,
      FileLayout layout,
      ChunkBuilder output,
      Function<List<String>, TableReader> tableFactory)
      throws IOException {
    file.skipLines(layout.skippedLines());
    InputStream input = file.getStream();
    long firstLineNumber = layout.skippedLines() + 1;
    switch (layout.format()) {
      case FIMI ->
          FimiParser.parse(
              input,
              FimiParser.SEPARATORS,
              firstLineNumber,
              context,
              batch -> output.addBatch(checkNotCsv(batch)));
      case BASKET_CSV ->
          BasketCsvParser.parse(input, layout.separator(), firstLineNumber, context, output);
      case RECEIPT_CSV -> {
        try (TableReader table = tableFactory.apply(layout.header())) {
          table.readCsv(input, layout.separator(), firstLineNumber);
          table.finishTable();
        }
      }
      case JSONL -> {
        List<String> header = JsonLinesParser.readFieldNames(file.getHead());
        if (header.isEmpty()) {
          JsonLinesParser.parseArrays(input, output);
          return;
        }
        try (TableReader table = tableFactory.apply(header)) {
          JsonLinesParser.parseObjects(input, header, table);
          table.finishTable();
        }
      }
      case PARQUET -> {
        try (ParquetTable parquet = new ParquetTable(file);
            TableReader table = tableFactory.apply(parquet.getHeader())) {
          parquet.readRows(table);
          table.finishTable();
        }
      }
    }
  }

  private FileLayout detectLayout(InputFile file) {
    InputFormat format =
        settings.format() == null && ParquetTable.hasSignature(file.getHead())
            ? InputFormat.PARQUET
            : settings.format();
    if (format == InputFormat.FIMI) {
      return new FileLayout(
          format, ' ', Objects.requireNonNullElse(settings.headerRows(), 0), List.of());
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
