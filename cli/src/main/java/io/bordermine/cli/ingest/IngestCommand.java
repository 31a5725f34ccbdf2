package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
      names = "--replace",
      description =
          "Replace loaded receipts that have other items, and remove those that have none.")
  private boolean replace;

  @Option(
      names = "--replace-dates",
      description = "Make the input the whole content of each site and date that it has.")
  private boolean replaceDates;

  @Option(
      names = "--additional",
      description = "The input repeats no loaded basket that ids cannot be compared with.")
  private boolean additional;

  @Option(
      names = "--batch-id",
      paramLabel = "ID",
      description = "Send the input to --site as one batch with this id.")
  private @Nullable String batchId;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Concurrent requests. Default: ${DEFAULT-VALUE}.")
  private int parallelism = SiteRequests.DEFAULT_PARALLELISM;

  @Mixin private InputOptions input;
  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    validateOptions();
    int parserThreads = Math.min(4, Runtime.getRuntime().availableProcessors());
    try (BordermineClient client = connection.createSiteClient(site);
        ExecutorService parsers = Executors.newCachedThreadPool();
        SiteRequests requests = new SiteRequests(client, parallelism);
        Arena arena = Arena.ofShared()) {
      List<Runnable> uploads = new ArrayList<>();
      Set<String> commandSources = new HashSet<>();
      for (BasketReader reader :
          input.createReaders(files, new ScanContext(parsers, parserThreads, () -> false))) {
        SpooledInput baskets = readInput(reader, arena);
        Path file = reader.getPaths().getFirst();
        commandSources.add(FileIngester.deriveSource(file, baskets));
        uploads.add(() -> ingestInput(client, requests, file, baskets, commandSources));
      }
      runUploads(uploads);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void validateOptions() {
    if (site != null && spread) {
      throw Validation.createError("pass only one of --site and --spread");
    }
    if (replaceDates && (spread || replace || additional)) {
      throw Validation.createError("--replace-dates excludes --spread, --replace and --additional");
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

  private SpooledInput readInput(BasketReader reader, Arena arena) throws IOException {
    SpooledInput baskets;
    try (var _ = new ProgressLine(() -> formatProgress(reader))) {
      baskets = InputSpool.readInput(reader, spread, arena);
    }
    reader.getReport().forEach(System.err::println);
    return baskets;
  }

  /** Continues after a failure, because the next file may be for another site. Throws the last. */
  private static void runUploads(List<Runnable> uploads) {
    BordermineException failure = null;
    for (Runnable upload : uploads) {
      try {
        upload.run();
      } catch (BordermineException e) {
        if (failure != null) {
          System.err.println(failure.getMessage());
        }
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void ingestInput(
      BordermineClient client,
      SiteRequests requests,
      Path file,
      SpooledInput baskets,
      Set<String> commandSources) {
    var settings =
        new FileIngester.Settings(site, spread, date, source, replace, replaceDates, additional);
    var uploader = new BatchUploader(settings);
    String reference;
    try (var _ = new ProgressLine(uploader::formatCounts)) {
      var ingester = new FileIngester(client, requests, uploader, settings, baskets);
      if (site != null && batchId != null) {
        ingester.ingestSingleBatch(site, batchId);
        reference = "batch " + batchId;
      } else if (baskets.partitions().isEmpty()) {
        reference = "empty input";
      } else {
        String usedSource = ingester.ingestInput(file, commandSources);
        commandSources.add(usedSource);
        reference = "source " + usedSource;
      }
    } catch (BordermineException e) {
      if (uploader.getInsertedCount() > 0) {
        System.err.printf(
            "%s: %s. Fix the error below and repeat the command to insert the others.%n",
            file, uploader.formatCounts());
      }
      throw new BordermineException(e.getCode(), file + ": " + e.getMessage());
    }
    System.out.println(file + ": " + uploader.formatCounts() + " (" + reference + ")");
  }

  private static String formatProgress(BasketReader reader) {
    double progress = reader.getProgress();
    return Double.isNaN(progress) ? "reading" : "%.0f%% read".formatted(100 * progress);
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
