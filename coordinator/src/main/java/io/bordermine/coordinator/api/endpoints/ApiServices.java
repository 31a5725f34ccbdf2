package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.disclosure.AnswerFilter;
import io.bordermine.coordinator.api.disclosure.AuditLog;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
import io.bordermine.coordinator.api.disclosure.Permit;
import io.bordermine.coordinator.api.documents.ScopeResolver;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.Cancellable;
import io.javalin.http.Context;
import java.io.IOException;

/** What the endpoints of one coordinator share. */
public record ApiServices(
    QueryEngine engine,
    ResultStore results,
    ResultWorkspace workspace,
    PendingAnswers pendingAnswers,
    DisclosurePolicy disclosure,
    ScopeResolver scopes,
    AuditLog audit) {
  /** Reads the body of a request for counts, and records it before it is checked. */
  RequestParameters readAuditedBody(Context context) throws IOException {
    RequestParameters parameters = RequestParameters.readBody(context);
    audit.startRecording(context, parameters.getFields()).close();
    return parameters;
  }

  /** Returns a filter whose queries keep {@code stream} alive. */
  AnswerFilter createFilter(Permit permit, JsonLineStream stream, StageTimer stages) {
    return new AnswerFilter(
        permit,
        query -> {
          AnswerQueue answers = new AnswerQueue(pendingAnswers, stages);
          Cancellable running = engine.submitQuery(query, answers);
          try (answers) {
            return answers.awaitAnswer(stream);
          } finally {
            running.cancel();
          }
        });
  }

  /** Leases a result that the current request has just stored. */
  ResultStore.Lease leaseNewResult(String resultId) {
    ResultStore.Lease lease = results.findResult(resultId);
    if (lease == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the result expired while the coordinator was paused");
    }
    return lease;
  }
}
