package io.bordermine.cli.ingest;

import it.unimi.dsi.fastutil.ints.IntList;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * Baskets of one site and date: all that the input has, or those of one request.
 *
 * @param site empty for a spread input without a site column, until it is divided
 * @param date null for the site's undated partition
 * @param baskets indexes in the {@link SpooledInput}
 */
record Partition(String site, @Nullable LocalDate date, IntList baskets) {
  Partition withBaskets(IntList newBaskets) {
    return new Partition(site, date, newBaskets);
  }

  /** Returns the start of a message about this partition. */
  String formatName() {
    return (site.isEmpty() ? "" : "site " + site + ", ") + (date == null ? "no date" : date);
  }
}
