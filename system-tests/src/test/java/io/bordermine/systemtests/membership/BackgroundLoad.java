package io.bordermine.systemtests.membership;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.LogEntry;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.RecordedBatches;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends and records writes and queries. A request that the client reports as failed fails the test.
 */
public final class BackgroundLoad implements AutoCloseable {
  private static final String MIN_SUPPORT = "0.1";

  final History history = new History();
  private final ClusterFixture cluster;
  private final BordermineClient analyst;
  private final RecordedBatches batches = new RecordedBatches();
  private final Map<String, Worker> writers = new TreeMap<>();
  private final Map<String, List<LogEntry>> logs = new HashMap<>();
  private final AtomicLong nextBatchIndex = new AtomicLong();
  private final List<Worker> analysts;

  public BackgroundLoad(ClusterFixture cluster) {
    this.cluster = cluster;
    analyst = cluster.createClient();
    analyst.getSites().forEach(this::startWriter);
    analysts = List.of(new Worker(this::sendQuery), new Worker(this::sendQuery));
  }

  void startWriter(String site) {
    writers.put(site, new Worker(() -> insertBatch(site)));
  }

  /** Stops writing to {@code site} and records its log. */
  void stopWriter(String site) {
    requireNonNull(writers.remove(site)).stop();
    try (BordermineClient client = cluster.createClient()) {
      logs.put(site, client.readLog(site, 1));
    }
  }

  /** Waits until every worker has completed a request that it sent after this call. */
  public void waitForProgress(String description) throws Exception {
    long startNanos = System.nanoTime();
    Map<Worker, Long> startCounts =
        streamWorkers()
            .collect(Collectors.toMap(worker -> worker, worker -> worker.completedCount.get()));
    ClusterFixture.waitUntil(
        "requests complete after " + description,
        () ->
            startCounts.entrySet().stream()
                .allMatch(entry -> entry.getKey().hasCompleted(entry.getValue() + 2)));
    System.out.printf(
        "%s: requests completed after %d ms%n",
        description, (System.nanoTime() - startNanos) / 1_000_000);
  }

  /**
   * Returns the numbers and the longest durations of the requests that ended after {@code
   * startNanos}.
   */
  public String describeRequestsSince(long startNanos) {
    LongSummaryStatistics writes =
        history.getWrites().stream()
            .filter(write -> write.completedNanos() > startNanos)
            .mapToLong(write -> write.completedNanos() - write.sentNanos())
            .summaryStatistics();
    LongSummaryStatistics queries =
        history.getQueries().stream()
            .filter(query -> query.answers().getLast().receivedNanos() > startNanos)
            .mapToLong(query -> query.answers().getLast().receivedNanos() - query.sentNanos())
            .summaryStatistics();
    return "%d writes in at most %d ms, %d exact queries in at most %d ms"
        .formatted(
            writes.getCount(),
            writes.getMax() / 1_000_000,
            queries.getCount(),
            queries.getMax() / 1_000_000);
  }

  /** Stops the load and checks everything that it sent and received. */
  public void checkHistory() {
    analysts.forEach(Worker::stop);
    List.copyOf(writers.keySet()).forEach(this::stopWriter);
    CheckReport report = HistoryChecker.checkHistory(history, logs, batches);
    assertEquals(List.of(), report.getViolations());
    assertTrue(report.getTotals().exactAnswers() > 0);
  }

  @Override
  public void close() {
    streamWorkers().forEach(worker -> worker.stopped = true);
    analyst.close();
  }

  private Stream<Worker> streamWorkers() {
    return Stream.concat(analysts.stream(), writers.values().stream());
  }

  private void insertBatch(String site) {
    long index = nextBatchIndex.incrementAndGet();
    Random random = new Random(index);
    List<List<String>> baskets =
        Stream.generate(
                () -> random.ints(4, 0, 8).distinct().mapToObj(item -> "item-" + item).toList())
            .limit(5)
            .toList();
    String batchId = "batch-" + index;
    batches.addBatch(site, batchId, baskets);
    String text =
        baskets.stream().map(basket -> String.join(" ", basket)).collect(Collectors.joining("\n"));
    long sentNanos = System.nanoTime();
    // A new client, because membership commands change cluster.json.
    try (BordermineClient client = cluster.createClient().withRetryTimeout(Duration.ofMinutes(2))) {
      WriteReply reply =
          client.insertBatch(
              site, batchId, null, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
      history.addWrite(
          new Write(site, batchId, true, baskets.size(), sentNanos, System.nanoTime(), reply));
    }
  }

  /** Every result is small enough to be complete in its answer line. */
  private void sendQuery() {
    long sentNanos = System.nanoTime();
    List<ReceivedAnswer> answers = new ArrayList<>();
    analyst.runQuery(
        Map.of("minSupport", MIN_SUPPORT, "allowLag", "none"),
        line -> answers.add(new ReceivedAnswer(System.nanoTime(), line, null)));
    history.addQuery(new Query(Threshold.parseSupport(MIN_SUPPORT), "none", sentNanos, answers));
  }

  private static final class Worker {
    final AtomicLong completedCount = new AtomicLong();
    final CompletableFuture<Void> result;
    volatile boolean stopped;

    Worker(Runnable sendRequest) {
      result =
          CompletableFuture.runAsync(
              () -> {
                while (!stopped) {
                  sendRequest.run();
                  completedCount.incrementAndGet();
                  LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                }
              },
              Thread::startVirtualThread);
    }

    boolean hasCompleted(long requestCount) {
      if (result.isDone()) {
        result.join();
      }
      return completedCount.get() >= requestCount;
    }

    void stop() {
      stopped = true;
      result.join();
    }
  }
}
