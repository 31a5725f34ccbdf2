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
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSort;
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
      QueryEngine.Restriction restriction,
      Duration remainingTime,
      Disclosure disclosure) {
    return new QueryEngine.Query(
        engineThreshold,
        allowLag,
        remainingTime,
        exactOnly,
        stopWhenConverged,
        scope.engineScope(),
        restriction,
        threshold.isEmpty(),
        !disclosure.equals(Disclosure.UNRESTRICTED));
  }

  /**
   * A search for {@code topK} also restricts by words and categories, because it would otherwise
   * lower the threshold of all itemsets until enough of them match.
   */
  QueryEngine.Restriction createRestriction() {
    QueryEngine.Restriction restriction = toRestriction(view.filter());
    return threshold.isPresent()
        ? restriction
        : new QueryEngine.Restriction(
            restriction.include(),
            restriction.maxLength(),
            view.filter().listItemGroups(view.catalog()));
  }

  /** Whether an itemset is closed or maximal depends on its supersets with one more item. */
  static QueryEngine.Restriction toRestriction(ItemsetFilter filter) {
    long maxLength = filter.maxLength() + (filter.kind() == ItemsetKind.ALL ? 0L : 1L);
    return new QueryEngine.Restriction(
        filter.include(), (int) Math.min(Integer.MAX_VALUE, maxLength));
  }
}
