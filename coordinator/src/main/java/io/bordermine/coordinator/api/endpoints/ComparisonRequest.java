package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.documents.ScopeResolver;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemsetFilter;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import tools.jackson.databind.JsonNode;

/**
 * The body of {@code POST /v1/comparisons}.
 *
 * @param selection the threshold and the filters, as the client wrote them
 */
record ComparisonRequest(
    Threshold threshold,
    ResolvedScope scope,
    ResolvedScope baseScope,
    JsonNode selection,
    ItemsetFilter filter,
    PageRequest inlinePage,
    Duration timeout,
    QueryEngine.AllowLag allowLag,
    boolean heartbeats)
    implements AnalysisRequest {
  static ComparisonRequest readBody(Context context, ApiServices services)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = services.readAuditedBody(context);
    ScopeResolver scopes = services.scopes();
    ResolvedScope scope = scopes.readScope(context, parameters, "scope");
    ResolvedScope baseScope = scopes.readScope(context, parameters, "baseScope");
    var threshold = QueryParameters.readThreshold(parameters);
    var filter = QueryParameters.readFilter(parameters, scope.catalog());
    var page =
        PageRequest.readInlinePage(
            parameters, PageRequest.readSort(parameters, true), scope.catalog());
    var timeout = QueryParameters.readTimeout(parameters);
    var allowLag = parameters.getEnum("allowLag", QueryEngine.AllowLag.NONE);
    boolean heartbeats = parameters.getBoolean("heartbeats");
    parameters.rejectUnknownNames();
    Validation.checkArgument(threshold.isPresent(), "one of minSupport and minCount is required");
    Validation.checkArgument(
        !scope.request().equals(baseScope.request()),
        "the scope and the base scope must differ in their sites, dates, weekdays or tags");
    Validation.checkArgument(
        scope.request().toItemView().equals(baseScope.request().toItemView()),
        "scope and baseScope must have the same level and itemGroups");
    if (scope.catalogVersion() != baseScope.catalogVersion()) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the catalog is changing; repeat the request");
    }
    return new ComparisonRequest(
        threshold.orElseThrow(),
        scope,
        baseScope,
        QueryParameters.copySelection(parameters),
        filter,
        page,
        timeout,
        allowLag,
        heartbeats);
  }
}
