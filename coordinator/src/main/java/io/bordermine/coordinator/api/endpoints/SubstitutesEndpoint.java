package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Result;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.SubstituteQuery;
import io.bordermine.core.analysis.Substitutes;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/**
 * Serves {@code POST /v1/substitutes}. It queries the frequent items, and counts each with the
 * request's item at that answer's cut. The result stores the pairs as rows outside its view, so it
 * is masked, retained and saved like any other.
 */
public record SubstitutesEndpoint(ApiServices services, String coordinatorId) {
  public void handleSubstitutes(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = services.readAuditedBody(context);
    var execution =
        new Execution(
            context,
            SubstitutesRequest.readParameters(
                parameters, services.scopes().readScope(context, parameters, "scope")));
    try (var _ = execution.stream) {
      execution.writeSubstitutes(execution.storePairs(execution.queryItems()));
    } catch (RuntimeException e) {
      execution.stream.writeError(ErrorResponses.toPublicError(e));
    }
  }

  static Substitutes readPage(
      ResultWorkspace.Session session,
      Result result,
      String item,
      PageRequest request,
      SubstituteQuery query) {
    return session.analyzeResult(
        result,
        0,
        candidates ->
            Substitutes.selectPage(
                candidates.filter(request.filter().selectSubstitutes(item), request.catalog()),
                item,
                query));
  }

  private final class Execution extends AnalysisExecution<SubstitutesRequest> {
    Execution(Context context, SubstitutesRequest request) {
      super(services, coordinatorId, context, request);
    }

    Answer queryItems() {
      services.results().checkCapacity(connection.getClientId(), request.view());
      checkRequest(request.scope());
      AnswerQueue answers = new AnswerQueue(services.pendingAnswers(), stages);
      Cancellable query =
          services
              .engine()
              .submitQuery(request.toEngineQuery(request.scope(), getRemainingTime()), answers);
      try (answers) {
        return discloseAnswer(answers.awaitAnswer(stream), request.scope());
      } finally {
        query.cancel();
      }
    }

    /** Returns the fields of the reply that are the same for every token. */
    Map<String, Object> storePairs(Answer answer) {
      var scope = request.scope().engineScope();

      try (var session = services.workspace().openSession(connection);
          var items =
              services
                  .results()
                  .addAnswer(null, "{}", answer, scope, request.view(), session.getOwner())) {
        ItemsetTable table =
            Substitutes.countPairs(
                session.analyzeResult(
                    items.getResult().applyDisclosure(disclosure), 0, ItemsetSelection::toTable),
                request.item(),
                createCounter(answer, request.scope()));
        boolean exact = answer.isExact() && !table.hasIntervals();
        Map<String, Object> fields = JsonLineStream.createLine(exact ? "exact" : "approximate");
        fields.put("item", request.item());
        fields.putAll(describeAnswer(answer, request.scope(), exact));
        fields.putAll(request.scope().describeMixedValues(request.view().filter()));
        services
            .results()
            .addResult(
                resultId,
                ResultDescription.encodeFields(exact, request.selection(), fields),
                session.getOwner(),
                writer ->
                    new Result(
                        writer.storeTables(table.itemNames(), List.of(table), false),
                        answer.basketCount(),
                        answer.getBasketCountBounds(scope),
                        answer.minCount(),
                        Math.max(answer.minCount() - 1, answer.unlistedUpperBound()),
                        1,
                        null,
                        request.view(),
                        null,
                        null))
            .close();
        retainCut(answer, request.scope());
        return fields;
      }
    }

    void writeSubstitutes(Map<String, Object> fields) {
      try (var lease = services.leaseNewResult(resultId);
          var session = services.workspace().openSession(connection)) {
        Result result = lease.getResult().applyDisclosure(disclosure);
        Substitutes page =
            readPage(session, result, request.item(), request.inlinePage(), request.inlineQuery());
        fields.put("resultId", resultId);
        fields.putAll(
            ResultDescription.describeSubstitutes(result, page, fields.containsKey("converged")));
        stream.writeLastLine(
            fields,
            Map.of(
                "substitutes",
                List.of(ResultColumns.ofSubstitutes(page, request.inlinePage().getNameCatalog()))));
      }
    }
  }
}
