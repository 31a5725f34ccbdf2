package io.bordermine.cli.ingest;

import io.bordermine.client.WriteReply;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.StringJoiner;

/** What has become of the baskets of one site. Thread-safe. */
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

  private final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
  private long sentCount;

  /** Counts progress, which includes the baskets that are only staged. */
  synchronized void addSentBaskets(int basketCount) {
    sentCount += basketCount;
  }

  synchronized long getSentCount() {
    return sentCount;
  }

  synchronized void addCount(Outcome outcome, long count) {
    counts.merge(outcome, count, Long::sum);
  }

  synchronized long getCount(Outcome outcome) {
    return counts.getOrDefault(outcome, 0L);
  }

  /** Counts a request of this run. After a retry, {@code reply} is that of the first attempt. */
  void addWrite(WriteReply reply) {
    addSkipped(reply);
    addCount(Outcome.INSERTED, reply.basketCount() - reply.replacedCount());
    addCount(Outcome.REPLACED, reply.replacedCount());
    addCount(Outcome.REMOVED, reply.removedCount());
  }

  /** Counts the lines of a request that have changed no basket. */
  void addSkipped(WriteReply reply) {
    long supersededCount = reply.outdatedCount() + reply.voidedCount();
    addCount(Outcome.PRESENT, reply.skippedCount() - supersededCount);
    addCount(Outcome.SUPERSEDED, supersededCount);
    addCount(Outcome.UNMATCHED, reply.unmatchedCount());
  }

  static String formatSum(Collection<LoadCounts> sites) {
    var text = new StringJoiner(", ");
    for (Outcome outcome : Outcome.values()) {
      long sum = sites.stream().mapToLong(site -> site.getCount(outcome)).sum();
      if (sum > 0 || outcome == Outcome.INSERTED || outcome == Outcome.PRESENT) {
        text.add(sum + " " + outcome.label);
      }
    }
    return text.toString();
  }
}
