package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.LogEntry;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.WriteReply;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.runtime.Cancellable;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.Oracle;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes and queries to a simulated cluster, and checks their history against the promises.
 */
final class RecordingClient {
  private static final Duration MAX_SET_AGE = Duration.ofSeconds(10);

  final SimulatedHistory history;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<String, List<List<String>>> basketsByBatchId = new HashMap<>();
  private final Map<String, LocalDate> datesByBatchId = new HashMap<>();
  private final Map<QueryEngine, List<AnswerStream>> watchesByEngine = new HashMap<>();
  private int answerCount;

  RecordingClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.simulation;
    history = new SimulatedHistory(cluster);
  }

  /** Parses baskets such as {@code 7x tea jam / rye}. */
  static List<List<String>> parseBaskets(String text) {
    List<List<String>> baskets = new ArrayList<>();
    for (String basket : text.split("/", -1)) {
      List<String> words = List.of(basket.strip().split(" ", -1));
      boolean repeated = words.getFirst().matches("\\d+x");
      baskets.addAll(
          repeated
              ? Collections.nCopies(
                  Integer.parseInt(words.getFirst().replace("x", "")),
                  words.subList(1, words.size()))
              : List.of(words));
    }
    return baskets;
  }

  String createBatch(Site site, List<List<String>> baskets) {
    String batchId = "batch-" + basketsByBatchId.size();
    basketsByBatchId.put(batchId, baskets);
    datesByBatchId.put(
        batchId,
        LocalDate.ofInstant(
            SimulatedNode.START_TIME.plusNanos(simulation.getNanoTime()), ZoneOffset.UTC));
    history.batches.addBatch(site.id(), batchId, baskets);
    return batchId;
  }

  CompletableFuture<Void> sendWrite(Site site, String batchId, boolean insert) {
    List<List<String>> baskets = requireNonNull(basketsByBatchId.get(batchId));
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (List<String> basket : baskets) {
      basket.forEach(builder::addItem);
      builder.endBasket();
    }
    long sentNanos = simulation.getNanoTime();
    int index = history.writes.size();
    history.writes.add(
        new Write(site.id(), batchId, insert, baskets.size(), sentNanos, Long.MAX_VALUE, null));
    IngestionService ingestion = site.primary().getIngestion();
    return (insert
            ? ingestion.insertBatch(batchId, null, EncodedBatch.of(builder.build()))
            : ingestion.expireBatch(batchId))
        .thenAccept(result ->
            history.writes.set(
                index,
                new Write(
                    site.id(),
                    batchId,
                    insert,
                    baskets.size(),
                    sentNanos,
                    simulation.getNanoTime(),
                    new WriteReply(result.sequence(), result.basketCount(), result.duplicate()))));
  }

  String insertBatch(int siteIndex, String baskets) {
    return insertBatch(siteIndex, parseBaskets(baskets));
  }

  String insertBatch(int siteIndex, List<List<String>> baskets) {
    Site site = cluster.sites.get(siteIndex);
    String batchId = createBatch(site, baskets);
    simulation.waitFor(sendWrite(site, batchId, true), SimulatedCluster.TIMEOUT);
    return batchId;
  }

  void expireBatch(int siteIndex, String batchId) {
    simulation.waitFor(
        sendWrite(cluster.sites.get(siteIndex), batchId, false), SimulatedCluster.TIMEOUT);
  }

  AnswerStream sendQuery(
      QueryEngine engine, Threshold threshold, AllowLag allowLag, Duration timeout) {
    AnswerStream stream = new AnswerStream(threshold, allowLag);
    stream.subscription =
        engine.submitQuery(new QueryEngine.Query(threshold, allowLag, timeout, false), stream);
    return stream;
  }

  AnswerStream startWatch(QueryEngine engine, Threshold threshold) {
    AnswerStream stream = new AnswerStream(threshold, AllowLag.SLOW);
    List<AnswerStream> watches = watchesByEngine.computeIfAbsent(engine, _ -> new ArrayList<>());
    Cancellable subscription =
        engine.watchThreshold(threshold, QueryEngine.AllowLag.SLOW, QueryEngine.Scope.ALL, stream);
    watches.add(stream);
    stream.subscription =
        () -> {
          watches.remove(stream);
          subscription.cancel();
        };
    return stream;
  }

  List<EngineStatus.FrequentSetStatus> getFrequentSets() {
    return simulation
        .waitFor(cluster.getLeader().getEngine().getStatus(), SimulatedCluster.TIMEOUT)
        .frequentSets();
  }

  AnswerStream runQuery(String support, AllowLag allowLag) {
    AnswerStream stream =
        sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport(support),
            allowLag,
            SimulatedCluster.TIMEOUT.minusSeconds(1));
    simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
    return stream;
  }

  /** Returns the exact counts, keyed by the items joined with spaces. */
  Map<String, Long> queryCounts(String support) {
    return runQuery(support, AllowLag.NONE).getCounts();
  }

  /** Checks every write and answer so far. All sites must be healthy. */
  CheckReport.Totals checkHistory() {
    checkBatchDates();
    return history.checkPromises();
  }

  /** Checks that no wrong clock has dated a batch. */
  private void checkBatchDates() {
    for (Site site : cluster.sites) {
      LogIndex index = site.replica().getIngestion().getLog().getIndex();
      for (long sequence = 1; sequence <= index.getCommitted().sequence(); sequence++) {
        RecordHeader header = index.getHeader(sequence);
        // A run starts at midnight, where a clock within the tolerance may still show the previous
        // day.
        assertEquals(
            (double) requireNonNull(datesByBatchId.get(header.batchId())).toEpochDay(),
            header.epochDay(),
            1,
            "epochDay of " + header.batchId());
      }
    }
  }

  /**
   * Checks that each live watch, and the status, has the oracle's set at the end of all logs. The
   * cluster must be healthy and quiescent.
   */
  void checkFrequentSets() {
    Map<String, List<LogEntry>> logs = history.readLogs();
    QueryEngine engine = cluster.getLeader().getEngine();
    Map<Threshold, Integer> sizes = new HashMap<>();
    for (EngineStatus.FrequentSetStatus set : getFrequentSets()) {
      if (cluster.getLeader().machine.getCurrentTimeMillis() - set.currentAtMillis()
          < MAX_SET_AGE.toMillis()) {
        sizes.put(set.threshold(), set.itemsetCount());
      }
    }
    sizes.forEach((threshold, size) ->
        assertEquals(mineLatestSet(logs, threshold).size(), size, "size at " + threshold));
    for (AnswerStream watch : watchesByEngine.getOrDefault(engine, List.of())) {
      if (watch.error == null) {
        Threshold threshold = watch.query.threshold();
        ItemsetTable table = watch.getExactAnswer().itemsets();
        assertEquals(
            mineLatestSet(logs, threshold),
            IntStream.range(0, table.getRowCount())
                .mapToObj(row ->
                    new Itemset(
                        table.getItems(row).stream()
                            .mapToInt(history.batches::getItemCode)
                            .toArray()))
                .collect(Collectors.toSet()),
            "watch at " + threshold);
      }
    }
  }

  private Set<Itemset> mineLatestSet(Map<String, List<LogEntry>> logs, Threshold threshold) {
    Map<String, Long> cut = new TreeMap<>();
    long basketCount = 0;
    for (Site site : cluster.sites) {
      SitePosition position =
          requireNonNull(site.replica().getIngestion().getLog().getState().committed());
      cut.put(site.id(), position.sequence());
      basketCount += position.getBasketCount();
    }
    return Set.copyOf(
        new Oracle(logs, history.batches)
            .mineSuperset(cut, cut, threshold.getMinCount(basketCount)));
  }

  /** What one query or watch has received. */
  final class AnswerStream implements QueryEngine.Listener {
    final List<Answer> answers = new ArrayList<>();
    @Nullable BordermineException error;
    Cancellable subscription = () -> {};
    private Query query;

    private AnswerStream(Threshold threshold, AllowLag allowLag) {
      query =
          new Query(
              threshold,
              allowLag.name().toLowerCase(Locale.ROOT),
              simulation.getNanoTime(),
              new ArrayList<>());
      history.queries.add(query);
    }

    boolean hasEnded() {
      return error != null || (!answers.isEmpty() && answers.getLast().isExact());
    }

    Answer getExactAnswer() {
      if (error != null) {
        throw error;
      }
      assertTrue(answers.getLast().isExact());
      return answers.getLast();
    }

    Map<String, Long> getCounts() {
      ItemsetTable table = getExactAnswer().itemsets();
      return IntStream.range(0, table.getRowCount())
          .boxed()
          .collect(
              Collectors.toMap(
                  row -> String.join(" ", table.getItems(row)), row -> table.counts()[row]));
    }

    @Override
    public void onAnswer(Answer answer) {
      Map<String, Long> cut = new TreeMap<>();
      answer.cut().positions().forEach((site, position) -> cut.put(site, position.sequence()));
      QueryAnswer line =
          new QueryAnswer(
              answer.isExact() ? "exact" : "approximate",
              "result-" + answerCount++,
              cut,
              answer.cut().getBasketCount(),
              answer.minCount(),
              answer.listing().countRows(),
              answer.unlistedUpperBound(),
              answer.laggingSites(),
              answer.unreachableSites(),
              List.of(),
              false,
              0);
      query.answers().add(new ReceivedAnswer(simulation.getNanoTime(), line, answer::itemsets));
      history.recordMembership(line.resultId(), query.sentNanos(), answer.membership());
      answers.add(answer);
      if (answer.isExact()) {
        // Each later answer of a watch is checked as a query that was sent after this one.
        query =
            new Query(
                query.threshold(),
                query.allowLag(),
                simulation.getNanoTime() + 1,
                new ArrayList<>());
        history.queries.add(query);
      }
    }

    @Override
    public void onError(BordermineException failure) {
      error = failure;
    }
  }
}
