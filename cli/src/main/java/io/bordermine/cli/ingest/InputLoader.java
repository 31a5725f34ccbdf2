package io.bordermine.cli.ingest;

import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.reader.BasketReader;
import io.bordermine.formats.reader.UnterminatedRow;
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
      UnterminatedRow lastRow = null;
      for (BasketReader reader :
          options.input.createReaders(files, options.itemFormatting, context)) {
        try (var _ = new ProgressLine(() -> formatProgress(reader))) {
          collector.readTable(reader, rules);
        }
        lastRow = mayEndInsideLine ? reader.getUnterminatedRow() : null;
        (blockedSites == null ? reader.getReport() : reader.getLogReport())
            .forEach(System.err::println);
      }
      dayRules.setHasFileDates(collector.hasFileDates());
      SortedMap<String, SiteLoad> loads =
          new LoadPlanner(options, source, sites, spool.finishInput(), dayRules)
              .planLoads(collector, options.input.hasSeparateTables());
      if (lastRow != null) {
        markLastRow(lastRow, loads.get(siteSelector.selectSite(lastRow.site())));
      }
      return loads;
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

  private void markLastRow(UnterminatedRow row, @Nullable SiteLoad load) {
    String site = row.site();
    String id = row.basketId();
    boolean mayBeOtherSite =
        options.site == null
            && site != null
            && sites.stream().anyMatch(other -> other.startsWith(site) && !other.equals(site));
    boolean isKeyUncertain =
        row.keyRole() == ColumnRole.SITE ? mayBeOtherSite : row.keyRole() != null;
    if (load instanceof ReceiptLoad receipts && id != null) {
      receipts.markUnterminated(
          row.date() == null ? options.dates.getDate() : row.date(), id, isKeyUncertain);
    } else if (isKeyUncertain && load != null) {
      // Baskets without ids are one batch, from which no row can be taken back.
      throw Validation.createError(ReceiptOrder.UNTERMINATED_KEY_REASON);
    }
  }

  private static String formatProgress(BasketReader reader) {
    double progress = reader.getProgress();
    return Double.isNaN(progress) ? "reading" : "%.0f%% read".formatted(100 * progress);
  }
}
