package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemsetComparison;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/comparisons}. It queries both scopes at once, and then counts each itemset
 * that only one of them lists at the cut of the other.
 */
public record ComparisonEndpoint(ApiServices services, String coordinatorId) {
  public void handleComparison(Context context)
      throws IOException, InterruptedException, ExecutionException {
    var execution = new Execution(context, ComparisonRequest.readBody(context, services));
    try (var _ = execution.stream) {
      execution.writeComparison(execution.storeComparison());
    } catch (RuntimeException e) {
      execution.stream.writeError(ErrorResponses.toPublicError(e));
    }
  }

  private final class Execution extends AnalysisExecution<ComparisonRequest> {
    private final ResultView view;

    Execution(Context context, ComparisonRequest request) {
      super(services, coordinatorId, context, request);
      view = request.scope().createView(request.filter(), ResultView.NO_TOP_K);
    }

    /** Returns the fields of both answers, without their snapshots. */
    Map<String, Object> storeComparison() {
      services.results().checkCapacity(connection.getClientId(), view);
      checkRequest(request.scope());
      checkBaseline();
      try (var query = new ScopeQuery(request.scope());
          var baseQuery = new ScopeQuery(request.baseScope())) {
        List<Answer> answers = awaitAnswers(List.of(query, baseQuery));
        return joinAnswers(
            discloseAnswer(answers.getFirst(), request.scope()),
            discloseAnswer(answers.getLast(), request.baseScope()));
      }
    }

    /**
     * A scope may be refused because of the other's tier, or its answer dropped while the other
     * waits. It is repeated once both have an outcome, until both answers are present at once.
     */
    private List<Answer> awaitAnswers(List<ScopeQuery> queries) {
      queries.forEach(ScopeQuery::awaitOutcome);
      while (true) {
        List<ScopeQuery> refused;
        // Each query has an outcome, so nothing blocks, and this lock prevents further drops.
        synchronized (services.pendingAnswers()) {
          refused = queries.stream().filter(query -> query.awaitOutcome() != null).toList();
          if (refused.isEmpty() || getRemainingTime().compareTo(ScopeQuery.REPEAT_INTERVAL) <= 0) {
            return queries.stream().map(query -> query.answers.awaitAnswer(stream)).toList();
          }
        }
        refused.forEach(ScopeQuery::repeatQuery);
      }
    }

    /** The query of one scope. Its answer stays in its queue while the other scope waits. */
    private final class ScopeQuery implements AutoCloseable {
      /**
       * The engine keeps the tier of a finished query for 5 s, even if another needs its memory.
       */
      private static final Duration REPEAT_TIMEOUT = Duration.ofSeconds(6);

      private static final Duration REPEAT_INTERVAL = Duration.ofMillis(250);

      private final ResolvedScope scope;
      private AnswerQueue answers;
      private Cancellable running;

      ScopeQuery(ResolvedScope scope) {
        this.scope = scope;
        submitQuery();
      }

      private void submitQuery() {
        answers = new AnswerQueue(services.pendingAnswers(), stages);
        running =
            services
                .engine()
                .submitQuery(request.toEngineQuery(scope, getRemainingTime()), answers);
      }

      /** Returns null once there is an answer, or an {@code OVERLOADED}. Throws any other error. */
      @Nullable BordermineException awaitOutcome() {
        try {
          answers.awaitPendingAnswer(stream);
          return null;
        } catch (BordermineException e) {
          if (e.getCode() != ErrorCode.OVERLOADED) {
            throw e;
          }
          return e;
        }
      }

      void repeatQuery() {
        long deadlineNanos = System.nanoTime() + REPEAT_TIMEOUT.toNanos();
        while (true) {
          close();
          submitQuery();
          BordermineException refusal = awaitOutcome();
          if (refusal == null) {
            return;
          }
          if (System.nanoTime() - deadlineNanos >= 0
              || getRemainingTime().compareTo(REPEAT_INTERVAL) <= 0) {
            throw refusal;
          }
          stream.keepAlive();
          LockSupport.parkNanos(REPEAT_INTERVAL.toNanos());
        }
      }

      @Override
      public void close() {
        running.cancel();
        answers.close();
      }
    }

    /** A refusal must say which of the two scopes it refers to. */
    private void checkBaseline() {
      try {
        checkRequest(request.baseScope());
      } catch (BordermineException e) {
        if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
          throw e;
        }
        String message =
            String.valueOf(e.getMessage()).replaceFirst("^the scope\\b", "the baseline");
        throw new BordermineException(e.getCode(), message, e.getSites());
      }
    }

    private Map<String, Object> joinAnswers(Answer answer, Answer base) {
      checkHasBaskets("scope", answer, request.scope());
      checkHasBaskets("baseline", base, request.baseScope());

      try (var session = services.workspace().openSession(connection)) {
        ItemsetSelection matches = selectMatches(answer, request.scope(), 0, 0, session);
        int rowCount = matches.getSource().getTable().getRowCount();
        // The reservation also covers the first table, the union and its counts.
        int exactRowCount = answer.isExact() ? 2 * rowCount : 0;
        int otherRowCount = 2 * rowCount - exactRowCount + base.listing().countRows();
        ItemsetSelection baseMatches =
            selectMatches(base, request.baseScope(), otherRowCount, exactRowCount, session);
        ItemsetTable itemsets =
            ItemsetComparison.unionItemsets(matches.toTable(), baseMatches.toTable());
        ItemsetTable table = fillCounts(itemsets, matches, answer, request.scope());
        ItemsetTable baseTable = fillCounts(itemsets, baseMatches, base, request.baseScope());
        boolean exact =
            answer.isExact()
                && base.isExact()
                && !table.hasIntervals()
                && !baseTable.hasIntervals();
        Map<String, Object> fields = JsonLineStream.createLine(exact ? "exact" : "approximate");
        fields.putAll(describeAnswer(answer, request.scope(), exact));
        fields.putAll(request.scope().describeMixedValues(request.filter()));
        fields.put("base", describeAnswer(base, request.baseScope(), exact));
        ResultView allRows = request.scope().createView(ItemsetFilter.NONE, ResultView.NO_TOP_K);
        services
            .results()
            .addResult(
                resultId,
                ResultDescription.encodeFields(exact, request.selection(), fields),
                session.getOwner(),
                writer -> {
                  ResultRows rows = writer.storeTables(itemsets.itemNames(), List.of(table), false);
                  ResultRows baseRows =
                      writer.storeTables(itemsets.itemNames(), List.of(baseTable), false);
                  return Result.ofRows(
                      rows,
                      answer.basketCount(),
                      answer.getBasketCountBounds(request.scope().engineScope()),
                      answer.minCount(),
                      allRows,
                      Result.ofRows(
                          baseRows,
                          base.basketCount(),
                          base.getBasketCountBounds(request.baseScope().engineScope()),
                          base.minCount(),
                          ResultView.ALL,
                          null));
                })
            .close();
        retainCut(answer, request.scope());
        retainCut(base, request.baseScope());
        return fields;
      }
    }

    /** Every itemset would otherwise seem to have appeared or vanished. */
    private static void checkHasBaskets(String description, Answer answer, ResolvedScope scope) {
      boolean hasBaskets = answer.getBasketCountBounds(scope.engineScope()).upperBound() > 0;
      if (!hasBaskets && !answer.laggingSites().isEmpty()) {
        throw new BordermineException(
            ErrorCode.SITE_UNREACHABLE,
            "the %s has no known baskets, and site %s does not answer"
                .formatted(description, answer.laggingSites().getFirst()),
            answer.laggingSites());
      }
      Validation.checkArgument(
          hasBaskets,
          "the %s has no baskets; choose other sites or dates for it".formatted(description));
    }

    private ItemsetSelection selectMatches(
        Answer answer,
        ResolvedScope scope,
        int otherRowCount,
        int exactRowCount,
        ResultWorkspace.Session session) {
      stream.keepAlive();
      try (var lease =
          services
              .results()
              .addAnswer(null, "{}", answer, scope.engineScope(), view, session.getOwner())) {
        return session.analyzeResult(
            lease.getResult().applyDisclosure(disclosure),
            otherRowCount,
            exactRowCount,
            matches -> matches);
      }
    }

    private ItemsetTable fillCounts(
        ItemsetTable itemsets, ItemsetSelection matches, Answer answer, ResolvedScope scope) {
      return ItemsetComparison.fillCounts(
          itemsets, matches.getSource().getTable(), createCounter(answer, scope));
    }

    void writeComparison(Map<String, Object> fields) {
      try (var lease = services.leaseNewResult(resultId);
          var session = services.workspace().openSession(connection)) {
        Result result = lease.getResult().applyDisclosure(disclosure);
        ResultWorkspace.Page page = session.readPage(result, request.inlinePage());
        Map<String, Object> line = new LinkedHashMap<>(fields);
        line.put("resultId", resultId);
        line.putAll(ResultDescription.describeSize(result, page));
        stream.writeLastLine(
            line, Map.of("itemsets", request.inlinePage().toColumns(page, result.basketCount())));
      }
    }
  }
}
