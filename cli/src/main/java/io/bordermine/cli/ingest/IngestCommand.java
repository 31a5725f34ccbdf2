package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The command {@code ingest}. */
@Command(
    name = "ingest",
    sortOptions = false,
    description = "Inserts the baskets of files. A repeated run inserts only what is missing.")
public final class IngestCommand implements Runnable {
  private static final int MAX_PARALLELISM = 1024;
  private static final int MAX_SINGLE_BATCH_BYTES = 128 << 20;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Input file, or - for standard input.")
  private List<Path> files;

  @Option(names = "--site", paramLabel = "SITE", description = "Default: the site column.")
  private @Nullable String site;

  @Option(names = "--spread", description = "Divide the baskets among all sites, for a trial.")
  private boolean spread;

  @Option(
      names = "--date",
      converter = DateConverter.class,
      paramLabel = "YYYY-MM-DD",
      description = "Date of the baskets. Default: the date column, or the day of arrival.")
  private @Nullable LocalDate date;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Identity of the input. Default: derived from its path and content.")
  private @Nullable String source;

  @Option(
      names = "--batch-id",
      paramLabel = "ID",
      description = "Send the input to --site as one batch with this id.")
  private @Nullable String batchId;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Concurrent requests. Default: ${DEFAULT-VALUE}.")
  private int parallelism = RequestPool.DEFAULT_PARALLELISM;

  @Mixin private InputOptions input;
  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    validateOptions();
    int parserThreads = Math.min(4, Runtime.getRuntime().availableProcessors());
    try (BordermineClient client = connection.createSiteClient(site);
        ExecutorService parsers = Executors.newCachedThreadPool();
        RequestPool pool = new RequestPool(parallelism);
        BatchUploader uploader = new BatchUploader(client, pool)) {
      var ingester =
          new FileIngester(
              client, pool, uploader, new FileIngester.Settings(site, spread, date, source));
      for (Path file : files) {
        BasketReader reader =
            input.createReader(file, new ScanContext(parsers, parserThreads, () -> false));
        reportProgress(
            file,
            reader,
            uploader,
            () -> {
              if (site != null && batchId != null) {
                sendSingleBatch(reader, uploader, new BatchUploader.Target(site, batchId, date));
                return "batch " + batchId;
              }
              Ingestion ingestion = ingester.ingestFile(file, reader);
              return ingestion == null ? "empty input" : "source " + ingestion.source();
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void validateOptions() {
    if (site != null && spread) {
      throw Validation.createError("pass only one of --site and --spread");
    }
    if (batchId != null && (site == null || source != null)) {
      throw Validation.createError("--batch-id needs --site and excludes --source");
    }
    if ((batchId != null || source != null) && files.size() > 1) {
      throw Validation.createError("--batch-id and --source need exactly one FILE");
    }
    if (source != null && !source.matches("[\\w.-]{1,64}")) {
      throw Validation.createError(
          "--source must have 1 to 64 ASCII letters, digits, '.', '_' or '-', but is '"
              + source
              + "'");
    }
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw Validation.createError(
          "--parallelism must be from 1 to %d, but is %d".formatted(MAX_PARALLELISM, parallelism));
    }
  }

  private static void sendSingleBatch(
      BasketReader reader, BatchUploader uploader, BatchUploader.Target target) {
    BasketQueue baskets = new BasketQueue();
    reader.readBaskets(batch -> {
      baskets.addBaskets(batch);
      if (baskets.countBaskets(Integer.MAX_VALUE, MAX_SINGLE_BATCH_BYTES)
          < baskets.getBasketCount()) {
        throw new BordermineException(
            ErrorCode.LIMIT_EXCEEDED, "the input is too large for one batch; omit --batch-id");
      }
    });
    uploader.sendBatch(target, baskets::encodeBody);
    uploader.awaitUploads();
  }

  /** Runs {@code upload}, which returns how the user can refer to the batches that it wrote. */
  private static void reportProgress(
      Path file, BasketReader reader, BatchUploader uploader, Supplier<String> upload) {
    long startNanos = System.nanoTime();
    long insertedBefore = uploader.getInsertedCount();
    long skippedBefore = uploader.getSkippedCount();
    Supplier<String> counts =
        () ->
            "%d baskets inserted, %d already present"
                .formatted(
                    uploader.getInsertedCount() - insertedBefore,
                    uploader.getSkippedCount() - skippedBefore);
    Supplier<String> progress =
        () ->
            "%s%s, %.0f baskets/s"
                .formatted(
                    Double.isNaN(reader.getProgress())
                        ? ""
                        : "%.0f%% read, ".formatted(100 * reader.getProgress()),
                    counts.get(),
                    1e9
                        * (uploader.getInsertedCount() - insertedBefore)
                        / (System.nanoTime() - startNanos));
    String reference;
    try (var _ = new ProgressLine(progress)) {
      reference = upload.get();
    } catch (BordermineException e) {
      if (uploader.getInsertedCount() > insertedBefore) {
        System.err.println(
            "Some baskets were inserted. Fix the error below and repeat the command to insert the others.");
      }
      throw e;
    }
    System.out.println(file + ": " + counts.get() + " (" + reference + ")");
  }

  static final class DateConverter implements ITypeConverter<LocalDate> {
    @Override
    public LocalDate convert(String text) {
      try {
        return LocalDate.parse(text);
      } catch (DateTimeParseException malformed) {
        throw new TypeConversionException("'" + text + "' is not a date of the form YYYY-MM-DD");
      }
    }
  }
}
