package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.WriteReply;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BasketTagsBuilder;
import io.bordermine.runtime.Cancellable;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends writes and queries to a simulated cluster, and checks their history against the promises.
 */
final class RecordingClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordingClient.class);

  final SimulatedHistory history;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<String, List<List<String>>> basketsByBatchId = new HashMap<>();
  private final Map<String, List<Map<String, String>>> tagsByBatchId = new HashMap<>();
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
    history.batches.addBatch(site.id(), batchId, baskets);
    return batchId;
  }

  void setTags(Site site, String batchId, List<Map<String, String>> tags) {
    tagsByBatchId.put(batchId, tags);
    history.batches.setTags(site.id(), batchId, tags);
  }

  CompletableFuture<Void> sendWrite(Site site, String batchId, boolean insert) {
    List<List<String>> baskets = requireNonNull(basketsByBatchId.get(batchId));
    BasketBatchBuilder builder = new BasketBatchBuilder();
    long[] amounts = history.batches.getAmounts(site.id(), batchId);
    int offset = 0;
    for (List<String> basket : baskets) {
      for (String item : basket) {
        if (amounts == null || amounts[offset] == Amounts.NONE) {
          builder.addItem(item);
        } else {
          builder.addItem(item, amounts[offset]);
        }
        offset++;
      }
      builder.endBasket();
    }
    var tags = new BasketTagsBuilder();
    List<Map<String, String>> basketTags = tagsByBatchId.getOrDefault(batchId, List.of());
    for (int index = 0; index < basketTags.size(); index++) {
      int basket = index;
      basketTags.get(basket).forEach((name, value) -> tags.addTag(basket, name, value));
    }
    long sentNanos = simulation.getNanoTime();
    int index = history.writes.size();
    history.writes.add(
        new Write(site.id(), batchId, insert, baskets.size(), sentNanos, Long.MAX_VALUE, null));
    IngestionService ingestion = site.primary().getIngestion();
    return (insert
            ? ingestion.insertBatch(
                batchId,
                history.datesByBatchId.get(batchId),
                EncodedBatch.of(tags.tagBaskets(builder.build())))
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
    return sendQuery(engine, new QueryEngine.Query(threshold, allowLag, timeout, false));
  }

  AnswerStream sendQuery(QueryEngine engine, QueryEngine.Query request) {
    AnswerStream stream = new AnswerStream(engine, request);
    stream.subscription = engine.submitQuery(request, stream);
    return stream;
  }

  /** Continues the stream {@code previous} at another threshold, as a topK search does. */
  AnswerStream continueQuery(AnswerStream previous, QueryEngine.Query request) {
    history.hasContinuedStreams = true;
    QueryEngine engine = cluster.getLeader().getEngine();
    AnswerStream stream = new AnswerStream(engine, request);
    stream.subscription = engine.continueQuery(previous.subscription, request, stream);
    return stream;
  }

  AnswerStream runUntilConverged(Threshold threshold, QueryEngine.Scope scope, Duration maxWait) {
    AnswerStream stream =
        sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                threshold,
                AllowLag.SLOW,
                SimulatedCluster.TIMEOUT,
                false,
                true,
                scope,
                QueryEngine.Restriction.NONE));
    simulation.waitUntil(stream::hasEnded, maxWait);
    return stream;
  }

  CompletableFuture<QueryEngine.ItemsetCounts> sendLookup(
      QueryEngine engine, QueryEngine.CountRequest request) {
    long sentNanos = simulation.getNanoTime();
    history.recordCatalog(request.scope());
    return engine
        .countItemsets(request)
        .thenApply(reply -> {
          history.addLookup(
              HistoryForms.convertLookup(request, reply, sentNanos, simulation.getNanoTime()),
              reply.membership());
          HistoryForms.convertGroups(request, reply, sentNanos, simulation.getNanoTime())
              .forEach(group -> history.addLookup(group, reply.membership()));
          return reply;
        });
  }

  AnswerStream startWatch(QueryEngine engine, Threshold threshold) {
    return startWatch(engine, threshold, AllowLag.SLOW, QueryEngine.Scope.ALL);
  }

  AnswerStream startWatch(
      QueryEngine engine, Threshold threshold, AllowLag allowLag, QueryEngine.Scope scope) {
    AnswerStream stream =
        new AnswerStream(
            engine,
            new QueryEngine.Query(
                threshold,
                allowLag,
                Duration.ZERO,
                true,
                true,
                scope,
                QueryEngine.Restriction.NONE));
    List<AnswerStream> watches = watchesByEngine.computeIfAbsent(engine, _ -> new ArrayList<>());
    Cancellable subscription = engine.watchThreshold(threshold, allowLag, scope, stream);
    watches.add(stream);
    stream.subscription =
        () -> {
          watches.remove(stream);
          subscription.cancel();
        };
    return stream;
  }

  /** Returns the watches that the leader serves. */
  List<AnswerStream> listLiveWatches() {
    return watchesByEngine.getOrDefault(cluster.getLeader().getEngine(), List.of()).stream()
        .filter(watch -> watch.error == null)
        .toList();
  }

  EngineStatus getStatus() {
    return simulation.waitFor(
        cluster.getLeader().getEngine().getStatus(), SimulatedCluster.TIMEOUT);
  }

  List<EngineStatus.FrequentSetStatus> getFrequentSets() {
    return getStatus().frequentSets();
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
    return history.checkPromises();
  }

  /** What one query or watch has received. */
  final class AnswerStream implements QueryEngine.Listener {
    final QueryEngine.Query request;
    final List<Answer> answers = new ArrayList<>();
    @Nullable BordermineException error;
    Cancellable subscription = () -> {};
    boolean acceptsProvenSets;
    List<String> awaitedSites = List.of();
    List<String> awaitedLateSites = List.of();
    final List<Progress> progress = new ArrayList<>();
    private final QueryEngine engine;
    private Query query;
    private String lastResultId = "";

    private AnswerStream(QueryEngine engine, QueryEngine.Query request) {
      this.engine = engine;
      this.request = request;
      history.recordCatalog(request.scope());
      query = HistoryForms.convertQuery(request, simulation.getNanoTime());
      history.queries.add(query);
    }

    boolean hasEnded() {
      return error != null || (!answers.isEmpty() && request.endsWith(answers.getLast()));
    }

    /** A retained result exists only in the process that has answered. */
    CompletableFuture<?> countAtLastCut(List<List<String>> itemsets) {
      return measureAtLastCut(itemsets, QueryEngine.Measure.COUNTS);
    }

    CompletableFuture<?> measureAtLastCut(
        List<List<String>> itemsets, QueryEngine.Measure measure) {
      String resultId = lastResultId;
      var countRequest =
          new QueryEngine.CountRequest(
              itemsets,
              AllowLag.UNREACHABLE,
              Duration.ofSeconds(20),
              request.scope(),
              answers.getLast().toAnsweredCut(),
              measure != QueryEngine.Measure.COUNTS,
              null,
              measure);
      // With the send time 0, the history check does not expect a fresh cut.
      return engine
          .countItemsets(countRequest)
          .thenAccept(reply ->
              history.addLookupOfResult(
                  HistoryForms.convertLookup(countRequest, reply, 0, simulation.getNanoTime()),
                  resultId));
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
      lastResultId = "result-" + answerCount++;
      history.addAnswer(
          query,
          HistoryForms.convertAnswer(request, answer, lastResultId, simulation.getNanoTime()),
          answer.membership());
      LOGGER.debug("{} for {}", query.answers().getLast(), request);
      answers.add(answer);
      if (acceptsProvenSets && !request.endsWith(answer)) {
        // The history check verifies these bounds, so the listed set is the frequent one.
        assertTrue(answer.unlistedUpperBound() < answer.minCount());
        assertTrue(
            LongStream.of(requireNonNull(answer.itemsets().bounds()).lower())
                .allMatch(lower -> lower >= answer.minCount()));
        cluster.meters.counter("proven.sets").increment();
      }
      if (acceptsProvenSets || request.endsWith(answer)) {
        // Each later answer of a watch is checked as a query that was sent after this one.
        query = HistoryForms.convertQuery(request, simulation.getNanoTime() + 1);
        history.queries.add(query);
      }
    }

    @Override
    public boolean acceptsProvenSets() {
      return acceptsProvenSets;
    }

    @Override
    public void onAwaitedSites(AwaitedSites sites) {
      awaitedSites = sites.unreachableSites();
      awaitedLateSites = sites.lateSites();
    }

    @Override
    public void onProgress(Progress current) {
      assertTrue(
          current.completedSiteCount() >= 0 && current.completedSiteCount() <= current.siteCount(),
          current::toString);
      progress.add(current);
    }

    @Override
    public void onError(BordermineException failure) {
      // No scenario retires the first site, so a group with it always has a member.
      assertFalse(
          failure.getCode() == ErrorCode.INVALID_ARGUMENT
              && request.scope().skipsRetiredSites()
              && request.scope().sites().contains(cluster.sites.getFirst().id()),
          failure::toString);
      error = failure;
    }
  }
}
