package io.bordermine.systemtests.loading;

import static io.bordermine.systemtests.loading.CommandGenerator.DATES;
import static io.bordermine.systemtests.loading.CommandGenerator.TILL_AND_RECEIPT;
import static io.bordermine.systemtests.loading.CommandGenerator.USUAL_ITEMS;

import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command.Dating;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.LoadKey;
import io.bordermine.systemtests.loading.model.Operation;
import io.bordermine.systemtests.loading.model.SiteModel;
import io.bordermine.systemtests.upgrade.ReleaseArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sites that {@code system-tests/upgrade/write-loading-fixture} has loaded with each release.
 */
final class ReleaseSites {
  private static final List<String> RELEASES = List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0");
  private static final int SITES_PER_RELEASE = 6;
  static final int SITE_COUNT = RELEASES.size() * SITES_PER_RELEASE;

  private ReleaseSites() {}

  /** Returns the number in a site's id. Consecutive indexes have different releases. */
  static int getSiteNumber(int index) {
    return index % RELEASES.size() * SITES_PER_RELEASE + index / RELEASES.size();
  }

  /** Writes a directory with the log of each site into {@code directory}. */
  static void extractLogs(Path directory) throws IOException {
    for (String release : RELEASES) {
      ReleaseArchive.extractArchive(release + "/loading.zip", directory);
    }
  }

  static List<Load> listBatches(String site) {
    int number = Integer.parseInt(site.substring("site-".length()));
    if (number >= SITE_COUNT) {
      return List.of();
    }
    // Release 0.1.0 stored no ids.
    List<String> fields = number < SITES_PER_RELEASE ? List.of() : TILL_AND_RECEIPT;
    return List.of(
        createBatch(site, DATES.get(1), fields, "receipts-" + site, USUAL_ITEMS),
        number % 3 == 2
            ? createBatch(
                site, SiteModel.ARRIVAL_DATE, List.of(), "undated", List.of(List.of("oil")))
            : createBatch(site, DATES.get(number % 3 * 2), List.of(), site, USUAL_ITEMS));
  }

  private static Load createBatch(
      String site, LocalDate date, List<String> fields, String source, List<List<String>> items) {
    List<Basket> baskets =
        IntStream.range(0, items.size())
            .mapToObj(index ->
                new Basket(
                    site,
                    date,
                    fields.isEmpty() ? List.of() : CommandGenerator.createId(fields, index),
                    items.get(index)))
            .toList();
    return new Load(
        Operation.APPEND,
        List.of(site),
        baskets,
        fields,
        new LoadKey(source, null, false),
        null,
        Dating.BY_DATE,
        false);
  }
}
