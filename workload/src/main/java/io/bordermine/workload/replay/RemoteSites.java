package io.bordermine.workload.replay;

import com.sun.net.httpserver.HttpServer;
import io.bordermine.client.LogEntry;
import io.bordermine.client.ResponseReader;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.HistoryChecker;
import io.bordermine.workload.history.SampleChecker;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.replay.Exchange.Stage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Site writers in {@link SiteWorker} processes, which exchange data with this HTTP endpoint. */
public final class RemoteSites implements SiteGroup, AutoCloseable {
  private static final int BACKLOG = 2_048;
  private static final int WRITE_BYTES = 1 << 16;

  private final Scenario scenario;
  private final int checkedQueryCount;
  private final Duration timeout;
  private final HttpServer server;
  private final Uploads<String[]> loadedSites;
  private final Uploads<String[]> controlledCoordinators;
  private final Uploads<Recording> recordings;
  private final Uploads<Exchange.Counts> counts;
  private volatile Stage stage = Stage.LOADING;
  private volatile long streamStartNanos;
  private volatile byte[] encodedSample = new byte[0];

  /**
   * Starts listening.
   *
   * @param coordinators their ids; if the scenario stops the leader, each needs a worker on its
   *     machine
   * @param timeout limits each wait for the workers
   */
  public RemoteSites(
      Scenario scenario,
      List<String> coordinators,
      InetSocketAddress address,
      int checkedQueryCount,
      Duration timeout)
      throws IOException {
    this.scenario = scenario;
    this.checkedQueryCount = checkedQueryCount;
    this.timeout = timeout;
    server = HttpServer.create(address, BACKLOG);
    server.setExecutor(Thread::startVirtualThread);
    addRoute(
        Exchange.STATE_PATH,
        _ ->
            Exchange.encodeDocument(
                new Exchange.State(scenario, stage, System.nanoTime(), streamStartNanos)));
    addRoute(Exchange.SAMPLE_PATH, _ -> encodedSample);
    List<String> sites =
        IntStream.range(0, scenario.siteCount()).mapToObj(Chain::formatSiteId).toList();
    loadedSites = new Uploads<>(Exchange.LOADED_PATH, sites, String[].class, List::of);
    controlledCoordinators =
        new Uploads<>(Exchange.COORDINATORS_PATH, coordinators, String[].class, List::of);
    recordings =
        new Uploads<>(
            Exchange.RECORDING_PATH, sites, Recording.class, upload -> upload.logs().keySet());
    counts =
        new Uploads<>(Exchange.COUNTS_PATH, sites, Exchange.Counts.class, Exchange.Counts::sites);
    server.start();
  }

  private void addRoute(String path, ResponseReader<byte[]> handler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] response = handler.readBody(exchange.getRequestBody());
            exchange.sendResponseHeaders(200, response.length);
            // The server keeps a buffer of twice the largest write for each connection.
            for (int offset = 0; offset < response.length; offset += WRITE_BYTES) {
              exchange
                  .getResponseBody()
                  .write(response, offset, Math.min(WRITE_BYTES, response.length - offset));
            }
          }
        });
  }

  @Override
  public void loadHistory() {
    loadedSites.awaitDocuments();
    if (FaultSchedule.findLeaderFault(scenario).isPresent()) {
      controlledCoordinators.awaitDocuments();
    }
  }

  @Override
  public void startStreaming(long startNanos) {
    streamStartNanos = startNanos;
    stage = Stage.STREAMING;
  }

  @Override
  public void repairFaults() {
    if (stage == Stage.STREAMING) {
      stage = Stage.REPAIRING;
    }
  }

  @Override
  public Recording stopStreaming() {
    stage = Stage.STOPPED;
    List<Write> writes = new ArrayList<>();
    Map<String, List<LogEntry>> logs = new TreeMap<>();
    for (Recording recording : recordings.awaitDocuments()) {
      writes.addAll(recording.writes());
      logs.putAll(recording.logs());
    }
    return new Recording(writes, logs);
  }

  @Override
  public CheckReport checkHistory(History history, Map<String, List<LogEntry>> logs) {
    GeneratedBatches batches = new GeneratedBatches(scenario);
    CheckReport report = HistoryChecker.checkWritesAndCuts(history, logs, batches);
    if (report.areLogsValid()) {
      // The baskets of one site are few enough to count here.
      HistoryChecker.checkLookups(
          history,
          lookup -> AnalysisRequests.SITES.equals(lookup.scope().sites()),
          logs,
          batches,
          report);
    }
    List<SampleChecker> checkers =
        SampleChecker.selectSamples(
            history, report.areLogsValid() ? checkedQueryCount : 0, batches, Chain.MAX_ITEM_CODE);
    encodedSample =
        Exchange.encodeDocument(checkers.stream().map(RemoteSites::describeSample).toList());
    stage = Stage.SAMPLED;
    List<Exchange.Counts> uploads = counts.awaitDocuments();
    for (int index = 0; index < checkers.size(); index++) {
      SampleChecker checker = checkers.get(index);
      checker.compareCounts(
          sumCounts(uploads, index, checker.getCuts().size(), checker.getItemsets().size()),
          report);
    }
    return report;
  }

  private static Exchange.Sample describeSample(SampleChecker checker) {
    return new Exchange.Sample(
        checker.getSource().getScope(),
        checker.getSource().getRestriction(),
        Baskets.copyOf(checker.getItemsets().stream().map(Itemset::items).toList()),
        checker.getCuts());
  }

  private static long[][] sumCounts(
      List<Exchange.Counts> uploads, int sampleIndex, int cutCount, int itemsetCount) {
    long[][] totals = new long[cutCount][itemsetCount];
    IntStream.range(0, cutCount)
        .parallel()
        .forEach(cut -> {
          for (Exchange.Counts upload : uploads) {
            IntBuffer differences =
                Exchange.decodeCounts(upload.differences().get(sampleIndex).get(cut), itemsetCount);
            Arrays.setAll(totals[cut], index -> totals[cut][index] + differences.get(index));
          }
        });
    IntStream.range(1, cutCount)
        .forEach(cut ->
            Arrays.setAll(totals[cut], index -> totals[cut][index] + totals[cut - 1][index]));
    return totals;
  }

  @Override
  public void close() {
    server.stop(1);
  }

  /**
   * Collects documents until they cover every site or coordinator once. Repeated uploads are
   * ignored.
   */
  private final class Uploads<T> {
    private final String path;
    private final Set<String> missingIds = new TreeSet<>();
    private final List<T> documents = new ArrayList<>();
    private final CountDownLatch complete = new CountDownLatch(1);

    Uploads(
        String path,
        List<String> expectedIds,
        Class<T> type,
        Function<T, Collection<String>> getIds) {
      this.path = path;
      missingIds.addAll(expectedIds);
      addRoute(
          path,
          body -> {
            T document = Exchange.decodeDocument(body, type);
            addDocument(document, getIds.apply(document));
            return new byte[0];
          });
    }

    private synchronized void addDocument(T document, Collection<String> ids) {
      if (missingIds.containsAll(ids) && missingIds.removeAll(ids)) {
        documents.add(document);
      }
      if (missingIds.isEmpty()) {
        complete.countDown();
      }
    }

    List<T> awaitDocuments() {
      Tasks.waitUntil(System.nanoTime() + timeout.toNanos(), complete);
      synchronized (this) {
        if (!missingIds.isEmpty()) {
          throw new BordermineException(
              ErrorCode.UNAVAILABLE,
              "after %d s, `replay --role sites` has sent nothing to %s for %d ids, among them %s"
                  .formatted(
                      timeout.toSeconds(),
                      path,
                      missingIds.size(),
                      missingIds.stream().limit(10).toList()));
        }
        return List.copyOf(documents);
      }
    }
  }
}
