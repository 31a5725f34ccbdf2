package io.bordermine.cli.ingest;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The options that determine the sites and the date of an input's batches.
 *
 * @param site the value of {@code --site}
 * @param date the value of {@code --date}
 */
record Destination(Routing routing, @Nullable String site, @Nullable LocalDate date) {
  enum Routing {
    SITE,
    SPREAD,
    COLUMN
  }

  /** Returns whether the user stated a different site or date for each. */
  boolean isDisjoint(Destination other) {
    return (site != null && other.site != null && !site.equals(other.site))
        || (date != null && other.date != null && !date.equals(other.date));
  }

  /**
   * Returns this destination with the values that the input's columns give to {@code partition}.
   */
  Destination withPartition(BatchId.Partition partition) {
    return new Destination(
        routing, site != null ? site : partition.site(), date != null ? date : partition.date());
  }

  String formatOptions() {
    String sites =
        switch (routing) {
          case SITE -> "--site " + site;
          case SPREAD -> "--spread";
          case COLUMN -> "a site column";
        };
    return date == null ? sites : sites + " --date " + date;
  }
}
