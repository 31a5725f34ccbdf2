package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.LogEntry;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.BatchSource;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Site writers in this process. */
public final class LocalSites implements SiteGroup {
  private static final int LOAD_CONCURRENCY = 4 * Runtime.getRuntime().availableProcessors();

  /** The writer of a site that is off repeats its request until the site returns. */
  private static final Duration FAULT_RETRY_TIMEOUT = Duration.ofDays(2);

  private final long creationNanos = System.nanoTime();
  private final Scenario scenario;
  private final @Nullable FaultRunner faults;
  private final BordermineClient client;
  private final GeneratedBatches batches;
  private final History writes = new History();
  private final List<SiteWriter> writers;
  private final CountDownLatch stop = new CountDownLatch(1);
  private CompletableFuture<?> streaming = CompletableFuture.allOf();

  /** Creates the writers of a scenario without faults. */
  public LocalSites(Scenario scenario, BordermineClient client, List<Integer> siteIndexes) {
    this(scenario, client, siteIndexes, null);
  }

  public LocalSites(
      Scenario scenario,
      BordermineClient client,
      List<Integer> siteIndexes,
      @Nullable ProcessControl processes) {
    this.scenario = scenario;
    this.client = scenario.faults() ? client.withRetryTimeout(FAULT_RETRY_TIMEOUT) : client;
    faults = processes == null ? null : new FaultRunner(client, processes);
    batches = new GeneratedBatches(scenario);
    writers =
        siteIndexes.stream()
            .map(index -> new SiteWriter(scenario, batches, this.client, writes, index))
            .toList();
  }

  BatchSource getBatches() {
    return batches;
  }

  @Override
  public void loadHistory() {
    Tasks.runConcurrently(writers, LOAD_CONCURRENCY, SiteWriter::loadHistory);
  }

  @Override
  public void startStreaming(long startNanos) {
    if (faults != null) {
      faults.startFaults(scenario, startNanos);
    }
    streaming =
        Tasks.startTask(() ->
            Tasks.runConcurrently(
                writers, writers.size(), writer -> writer.streamBatches(startNanos, stop)));
  }

  @Override
  public void repairFaults() {
    if (faults != null) {
      faults.repairFaults();
    }
  }

  @Override
  public Recording stopStreaming() {
    repairFaults();
    stop.countDown();
    Tasks.joinTask(streaming);
    Map<String, List<LogEntry>> logs = new ConcurrentSkipListMap<>();
    Tasks.runConcurrently(
        writers,
        LOAD_CONCURRENCY,
        writer -> logs.put(writer.getSite(), client.readLog(writer.getSite(), 1)));
    if (scenario.automaticExpiry()) {
      logs.forEach(this::addAutomaticExpiries);
    }
    return new Recording(writes.getWrites(), logs);
  }

  /** Records the expiries that the automatic window may log, as requests without a reply. */
  private void addAutomaticExpiries(String site, List<LogEntry> log) {
    LocalDate firstDate = LocalDate.now(ZoneOffset.UTC).minusDays(GeneratedBatches.WINDOW_DAYS);
    for (LogEntry entry : log) {
      if (entry.isInsert() && batches.getDate(site, entry.batchId()).isBefore(firstDate)) {
        writes.addWrite(
            new Write(site, entry.batchId(), false, 0, creationNanos, creationNanos, null));
      }
    }
  }

  @Override
  public CheckReport checkHistory(History history, Map<String, List<LogEntry>> logs) {
    return HistoryChecker.checkHistory(history, logs, batches);
  }
}
