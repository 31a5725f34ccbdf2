package io.bordermine.workload.replay;

import io.bordermine.client.LogEntry;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Write;
import java.util.List;
import java.util.Map;

/** The writers of all sites, in this process or in others. Methods are called in this order. */
public interface SiteGroup {
  /** What was sent to some sites, and their final logs. */
  record Recording(List<Write> writes, Map<String, List<LogEntry>> logs) {}

  void loadHistory();

  /** Starts the writers and the faults, whose schedules count from {@code startNanos}. */
  void startStreaming(long startNanos);

  /** Starts the stopped processes again. {@link #stopStreaming} implies it. */
  void repairFaults();

  Recording stopStreaming();

  CheckReport checkHistory(History history, Map<String, List<LogEntry>> logs);
}
