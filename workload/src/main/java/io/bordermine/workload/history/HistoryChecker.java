package io.bordermine.workload.history;

import io.bordermine.client.LogEntry;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Oracle;
import java.util.List;
import java.util.Map;

/** Checks a history against the final log of every site, read from sequence 1. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** Checks every rule, and compares every answer with the oracle. */
  public static CheckReport checkHistory(
      History history, Map<String, List<LogEntry>> logs, BatchSource batches) {
    CheckReport report = checkWritesAndCuts(history, logs);
    if (report.areLogsValid()) {
      new ResultChecker(new Oracle(logs, batches), report).checkQueries(history.getQueries());
    }
    return report;
  }

  /** Checks everything but the itemsets. */
  public static CheckReport checkWritesAndCuts(History history, Map<String, List<LogEntry>> logs) {
    CheckReport report = new CheckReport();
    SequenceTimeline acknowledged = SequenceTimeline.fromAcknowledgements(history.getWrites());
    new WriteChecker(history.getWrites(), acknowledged, report).checkLogs(logs);
    history.getQueries().forEach(new CutChecker(history, logs, acknowledged, report)::checkQuery);
    return report;
  }
}
