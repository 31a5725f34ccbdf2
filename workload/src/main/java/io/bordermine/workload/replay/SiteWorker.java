package io.bordermine.workload.replay;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.RequestBody;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.Oracle;
import io.bordermine.workload.oracle.ScopedBatches;
import io.bordermine.workload.replay.Exchange.Stage;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes to some sites during a replay whose analysts run elsewhere, and then recounts them. */
public final class SiteWorker implements AutoCloseable {
  private static final long POLL_NANOS = Duration.ofMillis(500).toNanos();

  /** Allows for clocks whose rates differ by 100 ppm over 500 seconds. */
  private static final long CLOCK_DRIFT_NANOS = Duration.ofMillis(50).toNanos();

  private final BordermineClient exchange;

  /** An upper bound on the analysts' clock minus this one, so no acknowledgement appears early. */
  private long clockOffsetNanos = Long.MAX_VALUE;

  public SiteWorker(URI exchangeUrl, Duration timeout) {
    exchange =
        new BordermineClient(
            new ClientSettings(List.of(exchangeUrl), Map.of(), null, null, timeout));
  }

  /**
   * Returns when the analysts' process has received the counts. Without sites, it only injects
   * faults.
   */
  public void runSites(
      BordermineClient client, List<Integer> siteIndexes, ProcessControl processes) {
    List<String> siteIds = siteIndexes.stream().map(Chain::formatSiteId).toList();
    Scenario scenario = awaitOpenRun(siteIds).scenario();
    LocalSites sites = new LocalSites(scenario, client, siteIndexes, processes);
    sites.loadHistory();
    uploadDocument(Exchange.LOADED_PATH, siteIds);
    if (FaultSchedule.findLeaderFault(scenario).isPresent()) {
      uploadDocument(Exchange.COORDINATORS_PATH, processes.listLocalCoordinators());
    }
    sites.startStreaming(awaitStage(Stage.STREAMING).streamStartNanos() - clockOffsetNanos);
    try {
      awaitStage(Stage.REPAIRING);
    } finally {
      sites.repairFaults();
    }
    if (siteIds.isEmpty()) {
      return;
    }
    awaitStage(Stage.STOPPED);
    SiteGroup.Recording recording = sites.stopStreaming();
    List<Write> writes = recording.writes().stream().map(this::convertClock).toList();
    uploadDocument(Exchange.RECORDING_PATH, new SiteGroup.Recording(writes, recording.logs()));
    awaitStage(Stage.SAMPLED);
    uploadDocument(
        Exchange.COUNTS_PATH,
        new Exchange.Counts(
            siteIds,
            Stream.of(fetchDocument(Exchange.SAMPLE_PATH, Exchange.Sample[].class))
                .map(sample ->
                    countSample(
                        sample,
                        new Oracle(
                            recording.logs(),
                            new ScopedBatches(
                                sites.getBatches(),
                                sample.scope(),
                                sample.restriction(),
                                GeneratedBatches.createCategories()))))
                .toList()));
  }

  private static List<byte[]> countSample(Exchange.Sample sample, Oracle oracle) {
    int itemsetCount = sample.itemsets().size();
    ItemsetCounter counter =
        new ItemsetCounter(
            IntStream.range(0, itemsetCount)
                .mapToObj(index -> new Itemset(sample.itemsets().getBasket(index)))
                .toList());
    List<byte[]> differences = new ArrayList<>();
    Map<String, Long> previousCut = Map.of();
    for (Map<String, Long> cut : sample.cuts()) {
      long[] counts = new long[itemsetCount];
      oracle.addDifference(counter, previousCut, cut, counts);
      differences.add(Exchange.encodeCounts(counts));
      previousCut = cut;
    }
    return differences;
  }

  private Write convertClock(Write write) {
    return new Write(
        write.site(),
        write.batchId(),
        write.insert(),
        write.basketCount(),
        write.sentNanos() + clockOffsetNanos,
        write.completedNanos() + clockOffsetNanos,
        write.reply());
  }

  /**
   * A worker without sites returns before its run is checked. If it is started again at once, it
   * must wait for the next run, or that one would lack its faults.
   */
  private Exchange.State awaitOpenRun(List<String> siteIds) {
    return awaitState(state -> !siteIds.isEmpty() || state.stage().compareTo(Stage.REPAIRING) < 0);
  }

  private Exchange.State awaitStage(Stage stage) {
    return awaitState(state -> state.stage().compareTo(stage) >= 0);
  }

  private Exchange.State awaitState(Predicate<Exchange.State> condition) {
    Exchange.State state = fetchState();
    while (!condition.test(state)) {
      Tasks.sleepUntil(System.nanoTime() + POLL_NANOS);
      state = fetchState();
    }
    return state;
  }

  private Exchange.State fetchState() {
    long sentNanos = System.nanoTime();
    Exchange.State state = fetchDocument(Exchange.STATE_PATH, Exchange.State.class);
    clockOffsetNanos =
        Math.min(clockOffsetNanos, state.clockNanos() - sentNanos + CLOCK_DRIFT_NANOS);
    return state;
  }

  private <T> T fetchDocument(String path, Class<T> type) {
    return exchange.callCoordinator(
        ApiRequest.createGet(path), body -> Exchange.decodeDocument(body, type));
  }

  private void uploadDocument(String path, Object document) {
    RequestBody body = new RequestBody("application/zstd", Exchange.encodeDocument(document));
    exchange.callCoordinator(new ApiRequest("PUT", path, body), InputStream::readAllBytes);
  }

  @Override
  public void close() {
    exchange.close();
  }
}
