package io.bordermine.systemtests.faults;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.LogEntry;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.faults.HttpApi.Reply;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.oracle.RecordedBatches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Concurrent clients of an initially empty cluster, and the check of all that they received. */
final class RecordedLoad implements AutoCloseable {
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(50);
  private static final int WRITERS_PER_SITE = 2;
  private static final int ANALYST_COUNT = 5;

  private final HttpApi api;
  private final Random seeds;
  private final History history = new History();
  private final RecordedBatches batches = new RecordedBatches();
  private final Map<String, Set<LogEntry>> observedEntries = new HashMap<>();
  private final List<Client> clients = new ArrayList<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  RecordedLoad(HttpApi api, long seed) {
    this.api = api;
    seeds = new Random(seed);
    for (String site : api.listSites()) {
      for (int index = 0; index < WRITERS_PER_SITE; index++) {
        var writer = new RecordingWriter(api, history, batches, site, seeds.nextLong());
        clients.add(new Client("writes at " + site, writer::sendWrite));
      }
      Set<LogEntry> entries = ConcurrentHashMap.newKeySet();
      observedEntries.put(site, entries);
      for (String copy : api.listCopies(site)) {
        clients.add(
            new Client(
                "log of " + copy, () -> observeLogTail(site, api.chooseNode(site, copy), entries)));
      }
    }
    for (int index = 0; index < ANALYST_COUNT; index++) {
      clients.add(
          new Client("queries", new RecordingAnalyst(api, history, seeds.nextLong())::sendQuery));
    }
    clients.add(
        new Client("counts", new RecordingAnalyst(api, history, seeds.nextLong())::countItemsets));
    // A watch never completes, so nothing waits for it.
    var _ = new Client("watch", new RecordingAnalyst(api, history, seeds.nextLong())::followWatch);
  }

  /**
   * Loads a deployed cluster while something else injects faults. The arguments are {@code
   * CLUSTER_FILE TOKEN_FILE SECONDS}.
   */
  static void main(String[] arguments) throws Exception {
    String token = Files.readString(Path.of(arguments[1])).strip();
    var api = new HttpApi(Path.of(arguments[0]), token, Duration.ofSeconds(8));
    Instant end = Instant.now().plusSeconds(Long.parseLong(arguments[2]));
    try (var load = new RecordedLoad(api, 1)) {
      while (Instant.now().isBefore(end)) {
        Duration wait = load.waitForProgress();
        if (wait.toSeconds() >= 2) {
          System.out.println(Instant.now() + ": all clients succeeded after " + wait);
        }
      }
      load.checkHistory();
    }
  }

  /** Inserts a batch that never expires. */
  void insertBatch(String site, List<List<String>> baskets) throws InterruptedException {
    assertTrue(
        new RecordingWriter(api, history, batches, site, seeds.nextLong()).insertBatch(baskets));
  }

  long countFailedWrites() {
    return history.getWrites().stream().filter(write -> write.reply() == null).count();
  }

  /** Waits until every client has succeeded with a request that it sent after this call. */
  Duration waitForProgress() throws Exception {
    long startNanos = System.nanoTime();
    for (Client client : clients) {
      ClusterFixture.waitUntil(
          "a request succeeds: " + client.thread.getName(),
          () -> {
            assertNoFailure();
            return client.lastSuccessSentNanos - startNanos > 0;
          });
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Stops the clients of a healthy cluster, and checks their history against every promise. */
  void checkHistory() throws Exception {
    close();
    for (Client client : clients) {
      client.thread.join();
    }
    assertNoFailure();
    Map<String, List<LogEntry>> logs = new HashMap<>();
    for (String site : api.listSites()) {
      ClusterFixture.waitUntil(
          "the copies of " + site + " have equal logs",
          () -> {
            List<List<LogEntry>> copyLogs = new ArrayList<>();
            for (String node : api.listNodes(site)) {
              Reply reply = readLog(site, node, 1);
              // A spare lists nothing.
              if (reply.status() != 503) {
                copyLogs.add(parseLog(reply));
                logs.put(site, copyLogs.getFirst());
              }
            }
            return copyLogs.size() == 2 && copyLogs.getFirst().equals(copyLogs.getLast());
          });
    }
    CheckReport report = HistoryChecker.checkHistory(history, logs, batches);
    System.out.printf(
        "%d write attempts, %d operations, %d read requests, %s%n",
        history.getWrites().size(),
        logs.values().stream().mapToInt(List::size).sum(),
        history.getQueries().size(),
        report.getTotals());
    assertEquals(Map.of(), report.getViolationCounts(), String.join("\n", report.getViolations()));
    assertTrue(report.getTotals().exactAnswers() > 0);
    observedEntries.forEach((site, entries) -> {
      requireNonNull(logs.get(site)).forEach(entries::remove);
      assertEquals(Set.of(), entries, site + " listed operations that its final log lacks");
    });
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void assertNoFailure() {
    Throwable failure = failures.peek();
    if (failure != null) {
      throw new AssertionError("a client received an invalid reply: " + failure, failure);
    }
  }

  private boolean observeLogTail(String site, String copy, Set<LogEntry> entries)
      throws IOException, InterruptedException {
    Reply reply = readLog(site, copy, Math.max(1, entries.size() - 5));
    if (reply.status() == 503) {
      return false;
    }
    entries.addAll(parseLog(reply));
    return true;
  }

  private Reply readLog(String site, String copy, long fromSequence)
      throws IOException, InterruptedException {
    return api.sendGet(copy, "/v1/sites/" + site + "/log?from=" + fromSequence);
  }

  private static List<LogEntry> parseLog(Reply reply) {
    return reply.parseLines().stream()
        .map(line -> HttpApi.JSON.treeToValue(line, LogEntry.class))
        .toList();
  }

  private final class Client {
    final Thread thread;
    volatile long lastSuccessSentNanos = System.nanoTime();

    /** Repeats {@code sendRequest}, which returns whether it succeeded. */
    Client(String name, Callable<Boolean> sendRequest) {
      thread = Thread.ofVirtual().name(name).start(() -> sendRequests(sendRequest));
    }

    private void sendRequests(Callable<Boolean> sendRequest) {
      while (!stopped) {
        try {
          Thread.sleep(REQUEST_INTERVAL);
          long sentNanos = System.nanoTime();
          if (sendRequest.call()) {
            lastSuccessSentNanos = sentNanos;
          }
        } catch (IOException _) {
          // A fault may close any connection. waitForProgress fails if that persists.
        } catch (Exception | AssertionError failure) {
          failures.add(failure);
        }
      }
    }
  }
}
