package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.SearchRestriction;
import java.time.Duration;

/** A request with one answer, which counts further itemsets at the cut of a query. */
interface AnalysisRequest {
  Threshold threshold();

  ItemsetFilter filter();

  Duration timeout();

  QueryEngine.AllowLag allowLag();

  boolean heartbeats();

  default QueryEngine.Query toEngineQuery(ResolvedScope queriedScope, Duration remainingTime) {
    return new QueryEngine.Query(
        threshold(),
        allowLag(),
        remainingTime,
        true,
        allowLag() == QueryEngine.AllowLag.UNREACHABLE,
        queriedScope.engineScope(),
        QueryEngine.Restriction.of(SearchRestriction.ofFilter(filter())));
  }
}
