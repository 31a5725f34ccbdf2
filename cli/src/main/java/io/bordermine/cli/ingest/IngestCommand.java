package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.InputSettings.ItemFormatting;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.reader.BasketReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code ingest}. */
@Command(
    name = "ingest",
    sortOptions = false,
    description = "Loads the baskets of files. Repeating the command changes nothing.")
public final class IngestCommand implements Runnable {
  private static final int MAX_PARALLELISM = 1024;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Input file, or - for standard input.")
  private List<Path> files;

  @Mixin private LoadOptions options;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Concurrent requests. Default: ${DEFAULT-VALUE}.")
  private int parallelism = SiteRequests.DEFAULT_PARALLELISM;

  @Option(
      names = "--item-formatting",
      paramLabel = "keep|remove",
      description = "For direction marks and joiners in ASCII items. Default: refuse them.")
  private @Nullable ItemFormatting itemFormatting;

  @Mixin private InputOptions input;
  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    options.validateOptions();
    Validation.checkRange("--parallelism", parallelism, 1, MAX_PARALLELISM);
    try (BordermineClient client = connection.createSiteClient(options.site);
        var spool = new InputSpool(keepsIds(), options.batchId != null)) {
      checkDistinctFiles();
      var requests = new SiteRequests(client, connection.getRetryTimeout(), parallelism);
      sendLoads(requests, planLoads(requests, spool));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean keepsIds() {
    return !options.spread && !input.hasSeparateTables();
  }

  /** Baskets without ids would count once for each path that leads to their file. */
  private void checkDistinctFiles() throws IOException {
    Set<Path> realPaths = new HashSet<>();
    for (Path file : files) {
      if ((Files.isRegularFile(file) || Files.isDirectory(file))
          && !realPaths.add(resolvePath(file))) {
        throw Validation.createError(file + " is named twice");
      }
    }
    for (Path path : realPaths) {
      for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
        if (realPaths.contains(parent)) {
          throw Validation.createError("%s is named twice: it is in %s".formatted(path, parent));
        }
      }
    }
  }

  private static Path resolvePath(Path file) {
    try {
      return file.toRealPath();
    } catch (IOException _) {
      // /dev/stdin can be an unlinked file, which has no real path.
      return file;
    }
  }

  private SortedMap<String, SiteLoad> planLoads(SiteRequests requests, InputSpool spool)
      throws IOException {
    List<String> sites = connection.getSettings().siteUrls().keySet().stream().sorted().toList();
    var siteSelector = new SiteSelector(options.site, Set.copyOf(sites));
    List<String> ruleSites =
        options.site != null ? List.of(options.site) : options.spread ? sites.subList(0, 1) : sites;
    var dayRules = new DayRules(input, ruleSites, requests);
    var rules =
        new LoadRules(
            cell ->
                dayRules.resolveReaderRule(
                    options.spread ? sites.getFirst() : siteSelector.selectSite(cell)),
            options.dates.getFromDate(),
            options.dates.getToDate());
    int parserThreads = Math.min(4, Runtime.getRuntime().availableProcessors());
    try (ExecutorService parsers = Executors.newCachedThreadPool()) {
      var collector = new InputCollector(options, keepsIds(), siteSelector, spool);
      var context = new ScanContext(parsers, parserThreads, () -> false);
      for (BasketReader reader : input.createReaders(files, itemFormatting, context)) {
        try (var _ = new ProgressLine(() -> formatProgress(reader))) {
          collector.readTable(reader, rules);
        }
        reader.getReport().forEach(System.err::println);
      }
      return new LoadPlanner(options, sites, spool.finishInput(), dayRules)
          .planLoads(collector, input.hasSeparateTables());
    }
  }

  private void sendLoads(SiteRequests requests, SortedMap<String, SiteLoad> loads) {
    var tasks = new SiteTasks<>(requests, loads, IngestCommand::formatCounts);
    SortedMap<String, BordermineException> failures;
    try (var _ = new ProgressLine(() -> countSentBaskets(loads.values()) + " baskets sent")) {
      if (options.spread) {
        // Any site may hold a share of the same baskets.
        tasks.checkAllSites();
      } else {
        tasks.checkReachableSites();
      }
      if (options.spread && !options.replaceDates) {
        // Of two concurrent commands, the one that the first site refuses has claimed nothing.
        tasks.runFirstSiteFirst(SiteLoad::claimPartitions);
      }
      failures = tasks.sendWrites();
    }
    tasks.reportOutcomes(failures);
  }

  private static long countSentBaskets(Collection<SiteLoad> loads) {
    return loads.stream().mapToLong(load -> load.counts.getSentCount()).sum();
  }

  private static String formatCounts(Collection<SiteLoad> loads) {
    return LoadCounts.formatSum(loads.stream().map(load -> load.counts).toList());
  }

  private static String formatProgress(BasketReader reader) {
    double progress = reader.getProgress();
    return Double.isNaN(progress) ? "reading" : "%.0f%% read".formatted(100 * progress);
  }
}
