package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.InputSettings.ItemFormatting;
import io.bordermine.formats.reader.BasketReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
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

  @Option(
      names = "--item-formatting",
      paramLabel = "keep|remove",
      description =
          "For direction marks and joiners in ASCII items and in basket ids. Default: refuse them.")
  private @Nullable ItemFormatting itemFormatting;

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
      List<FileIngester.Table> tables = new ArrayList<>();
      for (BasketReader reader :
          input.createReaders(
              files, itemFormatting, new ScanContext(parsers, parserThreads, () -> false))) {
        tables.add(new FileIngester.Table(reader.getPaths().getFirst(), readInput(reader, arena)));
      }
      if (batchId != null && tables.size() > 1) {
        throw Validation.createError(
            "--batch-id needs one table, but the directory has " + tables.size());
      }
      var settings =
          new FileIngester.Settings(site, spread, date, source, replace, replaceDates, additional);
      List<FileIngester> inputs =
          FileIngester.createAll(
              client,
              settings,
              tables,
              input.hasSeparateTables(),
              connection.getSettings().siteUrls().keySet());
      ingestInputs(new CommandIngester(client, requests, settings, inputs), settings, inputs);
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

  private void ingestInputs(
      CommandIngester ingester, FileIngester.Settings settings, List<FileIngester> inputs) {
    if (site != null && batchId != null) {
      String targetSite = site;
      String id = batchId;
      FileIngester only = inputs.getFirst();
      runUpload(
          List.of(new Summary(only.getFile().toString(), only.getUploader(), () -> "batch " + id)),
          () -> {
            only.ingestSingleBatch(
                targetSite,
                id,
                replaceDates ? ingester.prepareSingleReplacement(targetSite, id) : null);
            ingester.countOmittedBaskets();
          });
    } else if (replaceDates) {
      String name =
          inputs.getFirst().getFile()
              + (inputs.size() == 1 ? "" : " and %d more".formatted(inputs.size() - 1));
      String combinedSource = FileIngester.combineSources(inputs);
      var uploader = new BatchUploader(settings);
      runUpload(
          List.of(new Summary(name, uploader, () -> formatReference(inputs, combinedSource))),
          () -> ingester.replaceDates(combinedSource, uploader));
    } else {
      runUpload(
          inputs.stream()
              .map(table ->
                  new Summary(
                      table.getFile().toString(),
                      table.getUploader(),
                      () -> formatReference(List.of(table), table.formatSources())))
              .toList(),
          ingester::ingestInputs);
    }
  }

  private static String formatReference(List<FileIngester> inputs, String usedSource) {
    return inputs.stream().allMatch(table -> table.getPartitions().isEmpty())
        ? "empty input"
        : "source " + usedSource;
  }

  /** One line of the command's output. */
  private record Summary(String name, BatchUploader uploader, Supplier<String> reference) {
    String formatLine() {
      return name + ": " + uploader.formatCounts() + " (" + reference.get() + ")";
    }
  }

  private static void runUpload(List<Summary> summaries, Runnable upload) {
    try (var _ =
        new ProgressLine(() ->
            summaries.stream().mapToLong(summary -> summary.uploader.getInsertedCount()).sum()
                + " baskets written")) {
      upload.run();
    } catch (BordermineException e) {
      List<Summary> started =
          summaries.stream().filter(summary -> summary.uploader.getInsertedCount() > 0).toList();
      started.forEach(summary -> System.err.println(summary.formatLine()));
      if (!started.isEmpty()) {
        System.err.println("Fix the error below and repeat the command to insert the others.");
      }
      throw e;
    }
    summaries.forEach(summary -> System.out.println(summary.formatLine()));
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
