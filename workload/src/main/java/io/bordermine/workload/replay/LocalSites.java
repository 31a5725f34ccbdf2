package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.LogEntry;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.oracle.BatchSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;

/** Site writers in this process. */
public final class LocalSites implements SiteGroup {
  private static final int LOAD_CONCURRENCY = 4 * Runtime.getRuntime().availableProcessors();

  private final BordermineClient client;
  private final GeneratedBatches batches;
  private final History writes = new History();
  private final List<SiteWriter> writers;
  private final CountDownLatch stop = new CountDownLatch(1);
  private CompletableFuture<?> streaming = CompletableFuture.allOf();

  public LocalSites(Scenario scenario, BordermineClient client, List<Integer> siteIndexes) {
    this.client = client;
    batches = new GeneratedBatches(scenario);
    writers =
        siteIndexes.stream()
            .map(index -> new SiteWriter(scenario, batches, client, writes, index))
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
  public void startStreaming() {
    long startNanos = System.nanoTime();
    streaming =
        Tasks.startTask(() ->
            Tasks.runConcurrently(
                writers, writers.size(), writer -> writer.streamBatches(startNanos, stop)));
  }

  @Override
  public Recording stopStreaming() {
    stop.countDown();
    Tasks.joinTask(streaming);
    Map<String, List<LogEntry>> logs = new ConcurrentSkipListMap<>();
    Tasks.runConcurrently(
        writers,
        LOAD_CONCURRENCY,
        writer -> logs.put(writer.getSite(), client.readLog(writer.getSite(), 1)));
    return new Recording(writes.getWrites(), logs);
  }

  @Override
  public CheckReport checkHistory(History history, Map<String, List<LogEntry>> logs) {
    return HistoryChecker.checkHistory(history, logs, batches);
  }
}
