package io.bordermine.cli.ingest;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The baskets of an input from index {@code start} to before {@code end}, which have one site and
 * one date.
 *
 * @param site null if the baskets are spread over all sites
 * @param date null for the day of arrival
 * @param emptyIds the ids of the receipts without items, which have no index
 */
record Partition(
    @Nullable String site, @Nullable LocalDate date, int start, int end, List<String> emptyIds) {
  static final int MAX_BATCH_BASKETS = 50_000;

  Partition(@Nullable String site, @Nullable LocalDate date, int start, int end) {
    this(site, date, start, end, new ArrayList<>());
  }

  Partition withTarget(@Nullable String newSite, @Nullable LocalDate newDate) {
    return new Partition(newSite, newDate, start, end, new ArrayList<>(emptyIds));
  }

  /**
   * Appends {@code next} to {@code partitions}, or extends the last if it has that site and date.
   */
  static void appendPartition(List<Partition> partitions, Partition next) {
    boolean continued =
        !partitions.isEmpty()
            && Objects.equals(partitions.getLast().site, next.site)
            && Objects.equals(partitions.getLast().date, next.date);
    if (continued) {
      Partition last = partitions.removeLast();
      last.emptyIds.addAll(next.emptyIds);
      partitions.add(new Partition(next.site, next.date, last.start, next.end, last.emptyIds));
    } else {
      partitions.add(next);
    }
  }

  Target getTarget() {
    return new Target(site, date);
  }

  /** Counts the members of {@code baskets} that are in this partition. */
  int countBaskets(BitSet baskets) {
    return baskets.get(start, end).cardinality();
  }

  int size() {
    return end - start;
  }

  /** Returns the size of the blocks of consecutive baskets that no batch crosses. */
  int getBlockSize(int siteCount) {
    return Math.clamp(Math.ceilDiv(size(), site == null ? siteCount : 1), 1, MAX_BATCH_BASKETS);
  }
}
