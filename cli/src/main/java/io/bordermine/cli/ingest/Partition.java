package io.bordermine.cli.ingest;

import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The baskets of an input from index {@code start} to before {@code end}, which have one site and
 * one date.
 *
 * @param site null if the baskets are spread over all sites
 * @param date null for the day of arrival
 */
record Partition(@Nullable String site, @Nullable LocalDate date, int start, int end) {
  static final int MAX_BATCH_BASKETS = 50_000;

  /**
   * Appends {@code next} to {@code partitions}, or extends the last if it has that site and date.
   */
  static void appendPartition(List<Partition> partitions, Partition next) {
    boolean continued =
        !partitions.isEmpty()
            && Objects.equals(partitions.getLast().site, next.site)
            && Objects.equals(partitions.getLast().date, next.date);
    int start = continued ? partitions.removeLast().start : next.start;
    partitions.add(new Partition(next.site, next.date, start, next.end));
  }

  int size() {
    return end - start;
  }

  /** Returns the size of the blocks of consecutive baskets that no batch crosses. */
  int getBlockSize(int siteCount) {
    return Math.clamp(Math.ceilDiv(size(), site == null ? siteCount : 1), 1, MAX_BATCH_BASKETS);
  }
}
