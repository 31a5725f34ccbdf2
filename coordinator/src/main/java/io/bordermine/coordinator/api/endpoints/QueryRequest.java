package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSort;
import io.bordermine.core.analysis.SearchRestriction;
import java.time.Duration;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * The body of {@code POST /v1/queries}.
 *
 * @param threshold absent in a search for the view's {@code topK}
 * @param selection the threshold and the filters, as the client wrote them
 * @param inlinePage the itemsets inside each answer
 * @param values whether those of the last answer have values
 */
record QueryRequest(
    Optional<Threshold> threshold,
    ResolvedScope scope,
    JsonNode selection,
    ResultView view,
    PageRequest inlinePage,
    boolean values,
    Duration timeout,
    QueryEngine.AllowLag allowLag,
    boolean exactOnly,
    boolean stopWhenConverged,
    boolean heartbeats) {

  static QueryRequest readParameters(RequestParameters parameters, ResolvedScope scope) {
    var request =
        new QueryRequest(
            QueryParameters.readThreshold(parameters),
            scope,
            QueryParameters.copySelection(parameters),
            scope.createView(
                QueryParameters.readFilter(parameters, scope.catalog()),
                parameters.getInt("topK", 1, ResultView.NO_TOP_K)),
            PageRequest.readInlinePage(parameters, ItemsetSort.RESULT_DEFAULT, scope.catalog()),
            parameters.getBoolean("values"),
            QueryParameters.readTimeout(parameters),
            parameters.getEnum("allowLag", QueryEngine.AllowLag.SLOW),
            parameters.getBoolean("exactOnly"),
            parameters.getBoolean("stopWhenConverged"),
            parameters.getBoolean("heartbeats"));
    parameters.rejectUnknownNames();
    if (request.threshold.isEmpty()) {
      Validation.checkArgument(
          request.view.topK() != ResultView.NO_TOP_K,
          "one of minSupport, minCount and topK is required");
      Validation.checkArgument(
          request.view.filter().kind() != ItemsetKind.MAXIMAL,
          "kind 'maximal' requires minSupport or minCount");
    }
    return request;
  }

  QueryEngine.Query toEngineQuery(
      Threshold engineThreshold,
      SearchRestriction restriction,
      Duration remainingTime,
      Disclosure disclosure,
      boolean refusesEarly) {
    return new QueryEngine.Query(
        engineThreshold,
        allowLag,
        remainingTime,
        exactOnly,
        stopWhenConverged,
        restrictScope(restriction),
        QueryEngine.Restriction.of(restriction),
        threshold.isEmpty(),
        !disclosure.equals(Disclosure.UNRESTRICTED),
        refusesEarly);
  }

  QueryEngine.Scope restrictScope(SearchRestriction restriction) {
    QueryEngine.Scope whole = scope.engineScope();
    return new QueryEngine.Scope(
        whole.sites(), restriction.removeItems(whole.baskets()), whole.skipsRetiredSites());
  }
}
