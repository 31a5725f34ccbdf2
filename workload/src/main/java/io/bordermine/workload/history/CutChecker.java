package io.bordermine.workload.history;

import io.bordermine.client.LogEntry;
import io.bordermine.client.QueryAnswer;
import io.bordermine.core.Threshold;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks everything about answers that needs no itemset counts. */
final class CutChecker {
  private final History history;
  private final SequenceTimeline acknowledged;
  private final SequenceTimeline published = new SequenceTimeline();
  private final CheckReport report;

  /** For each site, its basket count at each sequence. */
  private final Map<String, long[]> windowSizes = new TreeMap<>();

  CutChecker(
      History history,
      Map<String, List<LogEntry>> logs,
      SequenceTimeline acknowledged,
      CheckReport report) {
    this.history = history;
    this.acknowledged = acknowledged;
    this.report = report;
    logs.forEach((site, log) -> {
      long[] sizes = new long[log.size() + 1];
      for (int index = 0; index < log.size(); index++) {
        LogEntry entry = log.get(index);
        sizes[index + 1] = sizes[index] + (entry.isInsert() ? 1 : -1) * entry.basketCount();
      }
      windowSizes.put(site, sizes);
    });
    for (Query query : history.getQueries()) {
      for (ReceivedAnswer answer : query.answers()) {
        answer
            .line()
            .cut()
            .forEach((site, sequence) ->
                published.addObservation(site, answer.receivedNanos(), sequence));
      }
    }
  }

  void checkQuery(Query query) {
    Map<String, Long> previousCut = Map.of();
    for (ReceivedAnswer answer : query.answers()) {
      QueryAnswer line = answer.line();
      for (String site : windowSizes.keySet()) {
        Long sequence = line.cut().get(site);
        if (sequence != null) {
          checkSequence(query, line, site, sequence, previousCut.getOrDefault(site, 0L));
        } else if (!history.isAbsenceAllowed(site, query.sentNanos(), answer.receivedNanos())) {
          report.addViolation(Rule.NO_OMITTED_SITE, line, "its cut lacks " + site);
        }
      }
      checkBasketCount(line);
      long minCount = computeMinCount(query.threshold(), line.basketCount());
      if (line.minCount() != minCount) {
        report.addViolation(Rule.ANSWER_FORMAT, line, "expected minCount=" + minCount);
      }
      previousCut = line.cut();
    }
  }

  private void checkSequence(
      Query query, QueryAnswer line, String site, long sequence, long previousInStream) {
    long previous =
        Math.max(previousInStream, published.getSequenceBefore(site, query.sentNanos()));
    if (sequence < previous) {
      report.addViolation(
          Rule.MONOTONIC_CUTS,
          line,
          "%s is at sequence %d after a cut at %d".formatted(site, sequence, previous));
    }
    if (!line.isExact()) {
      return;
    }
    long required = acknowledged.getSequenceBefore(site, query.sentNanos());
    if (line.laggingSites().contains(site)) {
      if (query.allowLag().equals("none")
          || (query.allowLag().equals("slow") && line.unreachableSites().contains(site))) {
        report.addViolation(
            Rule.FRESHNESS, line, site + " lags despite allowLag=" + query.allowLag());
      }
    } else if (sequence < required) {
      report.addViolation(
          Rule.FRESHNESS,
          line,
          "%s is at sequence %d, but %d was acknowledged before the query"
              .formatted(site, sequence, required));
    }
  }

  private void checkBasketCount(QueryAnswer line) {
    long basketCount = 0;
    for (Map.Entry<String, Long> position : line.cut().entrySet()) {
      long[] sizes = windowSizes.get(position.getKey());
      if (sizes == null || position.getValue() < 0 || position.getValue() >= sizes.length) {
        report.addViolation(Rule.DURABILITY, line, "no log contains " + position);
        return;
      }
      basketCount += sizes[position.getValue().intValue()];
    }
    if (line.basketCount() != basketCount) {
      report.addViolation(Rule.EXACTNESS, line, "expected basketCount=" + basketCount);
    }
  }

  /** Repeats the engine's arithmetic on purpose, so that an error in it is found. */
  private static long computeMinCount(Threshold threshold, long basketCount) {
    return switch (threshold) {
      case Threshold.MinCount(long count) -> count;
      case Threshold.MinSupport(BigDecimal fraction) ->
          Math.max(
              1,
              new BigDecimal(basketCount)
                  .multiply(fraction)
                  .setScale(0, RoundingMode.UP)
                  .longValue());
    };
  }
}
