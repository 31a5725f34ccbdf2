package io.bordermine.coordinator.api;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.TopKSearch;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.bordermine.server.LatencyTimers;
import io.javalin.http.Context;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Serves {@code POST /v1/queries}. */
final class QueryEndpoint {
  private static final int DEFAULT_LIMIT = 1000;

  /** Few itemsets are this frequent in retail data, and dense data rarely exceeds the limit. */
  private static final double INITIAL_TOP_K_SUPPORT = 0.1;

  private final QueryEngine engine;
  private final ResultStore results;
  private final DisclosurePolicy disclosurePolicy;
  private final Supplier<ItemCatalog> catalog;
  private final String coordinatorId;
  private final MeterRegistry metrics;
  private final Timer firstAnswerTimer;
  private final Timer exactAnswerTimer;

  QueryEndpoint(
      QueryEngine engine,
      ResultStore results,
      DisclosurePolicy disclosurePolicy,
      Supplier<ItemCatalog> catalog,
      String coordinatorId,
      MeterRegistry metrics) {
    this.engine = engine;
    this.results = results;
    this.disclosurePolicy = disclosurePolicy;
    this.catalog = catalog;
    this.coordinatorId = coordinatorId;
    this.metrics = metrics;
    firstAnswerTimer = createTimer("bordermine.query.first.answer", metrics);
    exactAnswerTimer = createTimer("bordermine.query.exact.answer", metrics);
  }

  private static Timer createTimer(String name, MeterRegistry metrics) {
    return LatencyTimers.createBuilder(
            name, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000, 15_000, 30_000, 120_000)
        .register(metrics);
  }

  void handleQuery(Context context) throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context);
    Optional<Threshold> threshold = QueryParameters.readThreshold(parameters);
    Execution execution = new Execution(context, parameters);
    parameters.rejectUnknownNames();
    try {
      results.checkCapacity();
      if (threshold.isPresent()) {
        disclosurePolicy.checkRequest(context, threshold.get(), execution.timeout);
        execution.writeAnswer(execution.awaitExactAnswer(threshold.get(), execution.timeout));
      } else {
        execution.searchTopK();
      }
    } catch (RuntimeException e) {
      BordermineException error = ErrorResponses.toPublicError(e);
      boolean cancelled = e instanceof ClientConnection.DisconnectedException;
      String code = cancelled ? "CANCELLED" : error.getCode().name();
      metrics.counter("bordermine.query.errors", "code", code).increment();
      execution.stream.writeError(error);
    }
  }

  /** One query. */
  private final class Execution {
    private final long startNanos = System.nanoTime();
    private final ClientConnection connection;
    private final JsonLineStream stream;
    private final ResultView view;
    private final int limit;
    private final Duration timeout;
    private final AllowLag allowLag;
    private final boolean exactOnly;
    private final boolean includeNames;
    private boolean answered;

    Execution(Context context, RequestParameters parameters) {
      connection = new ClientConnection(context);
      stream = new JsonLineStream(context);
      int topK = parameters.getInt("topK", 1, ResultView.NO_TOP_K);
      limit = parameters.getInt("limit", 0, DEFAULT_LIMIT);
      timeout = QueryParameters.readTimeout(parameters);
      allowLag = parameters.getEnum("allowLag", AllowLag.SLOW);
      exactOnly = parameters.getBoolean("exactOnly");
      includeNames = parameters.getBoolean("names");
      ItemCatalog currentCatalog = catalog.get();
      view =
          new ResultView(
              QueryParameters.readFilter(parameters, currentCatalog),
              currentCatalog,
              topK,
              disclosurePolicy.getDisclosure(context));
    }

    void searchTopK() {
      if (view.topK() == ResultView.NO_TOP_K) {
        throw Validation.createError("one of minSupport, minCount and topK is required");
      }
      if (view.filter().kind() == ItemsetKind.MAXIMAL) {
        throw Validation.createError("kind 'maximal' requires minSupport or minCount");
      }
      long lowestMinCount = view.disclosure().minDisclosedCount();
      TopKSearch.findCandidates(
          view.topK(),
          INITIAL_TOP_K_SUPPORT,
          lowestMinCount,
          threshold -> {
            long remainingMillis = Math.max(1, timeout.minus(getElapsedTime()).toMillis());
            Answer answer = awaitExactAnswer(threshold, Duration.ofMillis(remainingMillis));
            if (answer.minCount() < lowestMinCount) {
              answer =
                  awaitExactAnswer(
                      new Threshold.MinCount(lowestMinCount), Duration.ofMillis(remainingMillis));
            }
            ItemsetSelection matches = view.selectMatches(ResultStore.toItemsets(answer));
            if (TopKSearch.isComplete(view.topK(), lowestMinCount, matches)) {
              writeAnswer(answer);
            }
            return matches;
          });
    }

    /** Streams the approximate answers that precede the exact one. */
    Answer awaitExactAnswer(Threshold threshold, Duration remainingTime) {
      AnswerQueue answers = new AnswerQueue();
      Cancellable query =
          engine.submitQuery(
              new QueryEngine.Query(threshold, allowLag, remainingTime, exactOnly), answers);
      try {
        while (true) {
          Answer answer = answers.pollAnswer(connection);
          if (answer != null && answer.isExact()) {
            return answer;
          }
          // An older cut may have too few baskets for a support that the exact cut permits.
          if (answer != null
              && view.disclosure()
                  .permitsThreshold(answer.minCount(), answer.cut().getBasketCount())
              && (!answered || results.ensureCapacity())) {
            writeAnswer(answer);
          }
        }
      } finally {
        query.cancel();
      }
    }

    void writeAnswer(Answer answer) {
      view.disclosure().checkThreshold(answer.minCount(), answer.cut().getBasketCount());
      var masked =
          new FrequentItemsets(
              view.disclosure().maskTable(answer.itemsets()),
              answer.cut().getBasketCount(),
              answer.minCount());
      String resultId = ResultEndpoints.createResultId(coordinatorId);
      try (var lease = results.addResult(resultId, masked, view)) {
        FrequentItemsets itemsets = lease.loadItemsets();
        ItemsetSelection matches = view.selectMatches(itemsets);
        ItemsetSelection listed = view.keepTop(matches);
        Map<String, Object> line =
            ReplyFields.createLine(answer.isExact() ? "exact" : "approximate");
        line.put("resultId", resultId);
        line.putAll(ReplyFields.describeAnswer(answer));
        line.put("itemsetCount", listed.getRowCount());
        if (!answer.isExact()) {
          line.put(
              "unlistedUpperBound",
              Math.max(
                  view.disclosure().maskUpperBound(answer.unlistedUpperBound()),
                  matches.getUpperBoundOutside(listed)));
        }
        ResultColumns page =
            ResultColumns.ofItemsets(
                listed.getPage(0, limit).toTable(),
                itemsets.getBasketCount(),
                includeNames ? view.catalog() : null);
        stream.writeLine(line, Map.of("itemsets", page));
      }
      if (!answered) {
        firstAnswerTimer.record(getElapsedTime());
      }
      if (answer.isExact()) {
        exactAnswerTimer.record(getElapsedTime());
      }
      answered = true;
    }

    private Duration getElapsedTime() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }
}
