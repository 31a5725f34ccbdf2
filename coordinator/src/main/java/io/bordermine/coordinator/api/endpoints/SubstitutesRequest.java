package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSort;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.core.analysis.SubstituteQuery;
import io.bordermine.core.analysis.Substitutes;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The body of {@code POST /v1/substitutes}.
 *
 * @param selection the threshold and the filters, as the client wrote them
 * @param view selects the candidates among the frequent items
 */
record SubstitutesRequest(
    String item,
    Threshold threshold,
    ResolvedScope scope,
    JsonNode selection,
    ResultView view,
    PageRequest inlinePage,
    SubstituteQuery inlineQuery,
    Duration timeout,
    QueryEngine.AllowLag allowLag,
    boolean heartbeats)
    implements AnalysisRequest {

  static SubstitutesRequest readParameters(RequestParameters parameters, ResolvedScope scope) {
    String item = parameters.findText("item").orElse("");
    var page = PageRequest.readInlinePage(parameters, ItemsetSort.RESULT_DEFAULT, scope.catalog());
    var request =
        new SubstitutesRequest(
            item,
            QueryParameters.readThreshold(parameters).orElse(Substitutes.DEFAULT_THRESHOLD),
            scope,
            QueryParameters.copySelection(parameters),
            scope.createView(
                QueryParameters.readFilter(parameters, scope.catalog()).selectSubstitutes(item),
                ResultView.NO_TOP_K),
            page,
            readQuery(parameters, page),
            QueryParameters.readTimeout(parameters),
            parameters.getEnum("allowLag", QueryEngine.AllowLag.NONE),
            parameters.getBoolean("heartbeats"));
    parameters.rejectUnknownNames();
    Validation.checkArgument(!item.isEmpty(), "item is required");
    scope.catalog().checkItems("item", List.of(item));
    return request;
  }

  static SubstituteQuery readQuery(RequestParameters parameters, PageRequest page) {
    return new SubstituteQuery(
        parameters.findDecimal("maxPValue").orElse(null),
        parameters.getEnum("sort", SubstituteQuery.Key.P_VALUE),
        parameters.getEnum("order", SortOrder.ASC),
        page.offset(),
        page.limit());
  }

  @Override
  public ItemsetFilter filter() {
    return view.filter();
  }
}
