package io.bordermine.workload.history;

import static java.util.stream.Collectors.groupingBy;

import io.bordermine.client.LogEntry;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Oracle;
import io.bordermine.workload.oracle.ScopedBatches;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Checks a history against the final log of every site, read from sequence 1. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** Checks every rule, and compares every answer with the oracle. */
  public static CheckReport checkHistory(
      History history, Map<String, List<LogEntry>> logs, BatchSource batches) {
    CheckReport report = checkWritesAndCuts(history, logs, batches);
    if (report.areLogsValid()) {
      history.getQueries().stream()
          .flatMap(CheckedAnswer::streamAnswers)
          .collect(groupingBy(CheckedAnswer::getSearch))
          .forEach((search, answers) ->
              new ResultChecker(logs, search.selectBatches(batches, history), report)
                  .checkAnswers(answers));
      checkLookups(history, _ -> true, logs, batches, report);
    }
    return report;
  }

  /** Compares the count requests that pass {@code filter} with the oracle. */
  public static void checkLookups(
      History history,
      Predicate<Lookup> filter,
      Map<String, List<LogEntry>> logs,
      BatchSource batches,
      CheckReport report) {
    history.getLookups().stream()
        .filter(filter)
        .collect(groupingBy(Search::of))
        .forEach((search, lookups) -> {
          ScopedBatches source = search.selectBatches(batches, history);
          var oracle = new Oracle(logs, source);
          new LookupChecker(source, report).checkLookups(lookups, oracle);
          lookups.forEach(new MeasureChecker(source, oracle, report)::checkMeasures);
        });
  }

  /** Checks everything but the itemsets. */
  public static CheckReport checkWritesAndCuts(
      History history, Map<String, List<LogEntry>> logs, BatchSource batches) {
    CheckReport report = new CheckReport();
    SequenceTimeline acknowledged = SequenceTimeline.fromAcknowledgements(history.getWrites());
    new WriteChecker(history.getWrites(), acknowledged, report).checkLogs(logs);
    CutChecker cuts = new CutChecker(history, logs, batches, acknowledged, report);
    history.getQueries().forEach(cuts::checkQuery);
    history.getLookups().forEach(cuts::checkLookup);
    return report;
  }
}
