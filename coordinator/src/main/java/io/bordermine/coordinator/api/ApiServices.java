package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Context;
import java.io.IOException;
import tools.jackson.databind.json.JsonMapper;

/** What the endpoints of one coordinator share. */
record ApiServices(
    QueryEngine engine,
    ResultStore results,
    ResultWorkspace workspace,
    DisclosurePolicy disclosure,
    ScopeResolver scopes,
    AuditLog audit) {
  /** Reads the body of a request for counts, and records it before it is checked. */
  RequestParameters readAuditedBody(Context context) throws IOException {
    RequestParameters parameters;
    try {
      parameters = RequestParameters.readBody(context);
    } catch (BordermineException e) {
      audit.recordRequest(context, JsonMapper.shared().createObjectNode());
      throw e;
    }
    audit.recordRequest(context, parameters.getFields());
    return parameters;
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
