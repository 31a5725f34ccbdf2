package io.bordermine.cli.ingest;

import io.bordermine.client.WriteReply;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What has become of the baskets of one site, by date. A null date is none. Thread-safe. */
final class LoadCounts {
  /** In the order of the output. */
  enum Outcome {
    INSERTED("baskets inserted"),
    PRESENT("already present"),
    REPLACED("replaced"),
    REMOVED("removed"),
    SUPERSEDED("skipped as corrected or voided"),
    UNMATCHED("voids without a receipt"),
    RETURNED("returns skipped"),
    EXPIRED("skipped because their batch has expired");

    private final String label;

    Outcome(String label) {
      this.label = label;
    }
  }

  private final SortedMap<@Nullable LocalDate, Map<Outcome, Long>> countsByDate =
      new TreeMap<>(Comparator.nullsFirst(Comparator.<LocalDate>naturalOrder()));
  private long sentCount;

  /** Counts progress, which includes the baskets that are only staged. */
  synchronized void addSentBaskets(int basketCount) {
    sentCount += basketCount;
  }

  synchronized long getSentCount() {
    return sentCount;
  }

  synchronized void addCount(@Nullable LocalDate date, Outcome outcome, long count) {
    countsByDate
        .computeIfAbsent(date, _ -> new EnumMap<>(Outcome.class))
        .merge(outcome, count, Long::sum);
  }

  /** Requires that no request is running. */
  synchronized SortedMap<@Nullable LocalDate, Map<Outcome, Long>> getCountsByDate() {
    return countsByDate;
  }

  /** Counts a request of this run. After a retry, {@code reply} is that of the first attempt. */
  void addWrite(@Nullable LocalDate date, WriteReply reply) {
    addSkipped(date, reply);
    addCount(date, Outcome.INSERTED, reply.basketCount() - reply.replacedCount());
    addCount(date, Outcome.REPLACED, reply.replacedCount());
    addCount(date, Outcome.REMOVED, reply.removedCount());
  }

  /** Counts the lines of a request that have changed no basket. */
  void addSkipped(@Nullable LocalDate date, WriteReply reply) {
    long supersededCount = reply.outdatedCount() + reply.voidedCount();
    addCount(date, Outcome.PRESENT, reply.skippedCount() - supersededCount);
    addCount(date, Outcome.SUPERSEDED, supersededCount);
    addCount(date, Outcome.UNMATCHED, reply.unmatchedCount());
  }

  static Map<Outcome, Long> sumCounts(Collection<LoadCounts> sites) {
    Map<Outcome, Long> sums = new EnumMap<>(Outcome.class);
    for (LoadCounts site : sites) {
      site.getCountsByDate()
          .values()
          .forEach(
              counts -> counts.forEach((outcome, count) -> sums.merge(outcome, count, Long::sum)));
    }
    return sums;
  }

  static String formatCounts(Map<Outcome, Long> counts) {
    var text = new StringJoiner(", ");
    for (Outcome outcome : Outcome.values()) {
      long count = counts.getOrDefault(outcome, 0L);
      if (count > 0 || outcome == Outcome.INSERTED || outcome == Outcome.PRESENT) {
        text.add(count + " " + outcome.label);
      }
    }
    return text.toString();
  }
}
