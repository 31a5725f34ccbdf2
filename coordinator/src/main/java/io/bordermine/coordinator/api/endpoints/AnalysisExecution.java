package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.Permit;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.analysis.CountSource;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The state and the steps that the executions of each {@link AnalysisRequest} share. */
abstract class AnalysisExecution<R extends AnalysisRequest> {
  final StageTimer stages = new StageTimer();
  final String resultId;
  final ClientConnection connection;
  final R request;
  final JsonLineStream stream;
  final Disclosure disclosure;
  private final long startNanos = System.nanoTime();
  private final ApiServices apiServices;
  private final Context context;
  private final Map<QueryEngine.Scope, Permit> permitsByScope = new HashMap<>();

  AnalysisExecution(ApiServices services, String coordinatorId, Context context, R request) {
    apiServices = services;
    this.context = context;
    this.request = request;
    resultId = ResultEndpoints.createResultId(coordinatorId);
    connection = ClientConnection.of(context);
    stream = JsonLineStream.openForAnswer(context, request.heartbeats(), stages);
    disclosure = services.disclosure().getDisclosure(context);
  }

  void checkRequest(ResolvedScope scope) {
    Permit permit =
        apiServices
            .disclosure()
            .checkRequest(
                context,
                request.threshold(),
                scope.engineScope(),
                request.timeout(),
                stream::keepAlive);
    permitsByScope.put(scope.engineScope(), permit);
  }

  /**
   * Returns what the token may see of {@code answer}, for a {@code scope} that has been checked.
   */
  Answer discloseAnswer(Answer answer, ResolvedScope scope) {
    apiServices.scopes().checkNoRepeatedChange(scope);
    Permit permit = requireNonNull(permitsByScope.get(scope.engineScope()));
    Answer shown =
        apiServices
            .createFilter(permit, stream, stages)
            .withholdSites(request.toEngineQuery(scope, getRemainingTime()), answer);
    permit.checkAnswer(shown);
    return shown;
  }

  /**
   * Keeps the cut of {@code answer} with the stored result, for a {@code scope} that has been
   * checked.
   */
  void retainCut(Answer answer, ResolvedScope scope) {
    try (var lease = apiServices.leaseNewResult(resultId)) {
      requireNonNull(permitsByScope.get(scope.engineScope())).retainCut(lease, answer);
    }
  }

  /** Returns a counter at the cut of {@code answer}, for a {@code scope} that has been checked. */
  CountSource createCounter(Answer answer, ResolvedScope scope) {
    var counter =
        new CutCounter(
            apiServices.engine(),
            connection,
            stream::keepAlive,
            stages,
            request.allowLag(),
            this::getRemainingTime,
            requireNonNull(permitsByScope.get(scope.engineScope()))::hideUncheckedSites,
            apiServices.disclosure().getStrictestDisclosure(context),
            answer.isExact());
    return itemsets -> counter.countItemsets(itemsets, scope.engineScope(), answer.toAnsweredCut());
  }

  /**
   * Returns the fields of {@code answer} in a reply, which is {@code exact} only if all its rows
   * are.
   */
  Map<String, Object> describeAnswer(Answer answer, ResolvedScope scope, boolean exact) {
    Map<String, Object> fields = ReplyFields.describeAnswer(answer, scope);
    fields.putAll(requireNonNull(permitsByScope.get(scope.engineScope())).describeUntagged(answer));
    if (!exact) {
      fields.put("converged", true);
      // A lower value could be a small count for a later reader.
      fields.put(
          "unlistedUpperBound", Math.max(answer.minCount() - 1, answer.unlistedUpperBound()));
    }
    return fields;
  }

  Duration getRemainingTime() {
    return QueryParameters.computeRemainingTime(request.timeout(), startNanos);
  }
}
