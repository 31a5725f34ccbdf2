package io.bordermine.cli.ingest;

import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.reader.BasketReader;
import io.bordermine.formats.reader.TrailingKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Reads files into a spool, and plans the load of each site.
 *
 * @param sites those of the cluster, sorted
 * @param blockedSites null except for {@code --follow}, whose output is a log; see {@link DayRules}
 * @param mayEndInsideLine whether the producer of a file may only have paused
 */
record InputLoader(
    LoadOptions options,
    List<String> sites,
    @Nullable Set<String> blockedSites,
    boolean mayEndInsideLine) {
  InputSpool createSpool() throws IOException {
    return new InputSpool(keepsIds(), options.batchId != null);
  }

  private boolean keepsIds() {
    return !options.spread && !options.input.hasSeparateTables();
  }

  /** {@code source} takes the place of {@code --source}. */
  SortedMap<String, SiteLoad> planLoads(
      List<Path> files, @Nullable String source, SiteRequests requests, InputSpool spool)
      throws IOException {
    var siteSelector = new SiteSelector(options.site, Set.copyOf(sites));
    List<String> ruleSites =
        options.site != null ? List.of(options.site) : options.spread ? sites.subList(0, 1) : sites;
    var dayRules = new DayRules(options.input, ruleSites, blockedSites, requests);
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
      for (BasketReader reader :
          options.input.createReaders(files, options.itemFormatting, context)) {
        try (var _ = new ProgressLine(() -> formatProgress(reader))) {
          collector.readTable(reader, rules);
        }
        checkLastLine(reader.getTrailingKey());
        (blockedSites == null ? reader.getReport() : reader.getLogReport())
            .forEach(System.err::println);
      }
      dayRules.setHasFileDates(collector.hasFileDates());
      return new LoadPlanner(options, source, sites, spool.finishInput(), dayRules)
          .planLoads(collector, options.input.hasSeparateTables());
    } catch (BordermineException e) {
      List<String> assumedSites = dayRules.listAssumedSites();
      if (blockedSites == null || assumedSites.isEmpty()) {
        throw e;
      }
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "the day rule of site %s is unknown, and the input fails with an assumed one: %s"
              .formatted(assumedSites.getFirst(), e.getMessage()),
          assumedSites);
    }
  }

  /** No later version of the file could restore the receipt that a truncated key has replaced. */
  private void checkLastLine(@Nullable TrailingKey key) {
    if (!mayEndInsideLine || key == null) {
      return;
    }
    String cell = key.site();
    if (cell == null
        || (options.site == null
            && sites.stream().anyMatch(site -> site.startsWith(cell) && !site.equals(cell)))) {
      throw Validation.createError(
          ("the file ends in the column '%s' without a line break, so its producer may have paused inside that"
                  + " value, which would then name another receipt. The file is loaded if it grows. If it is"
                  + " complete, append a line break; if all such files are, pass --complete-last-line")
              .formatted(key.columnName()));
    }
  }

  private static String formatProgress(BasketReader reader) {
    double progress = reader.getProgress();
    return Double.isNaN(progress) ? "reading" : "%.0f%% read".formatted(100 * progress);
  }
}
