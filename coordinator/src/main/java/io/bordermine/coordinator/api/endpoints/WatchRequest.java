package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;

/**
 * The body of {@code POST /v1/watch}.
 *
 * @param resumeToken empty for a new watch
 */
record WatchRequest(
    Threshold threshold,
    ItemsetFilter filter,
    QueryEngine.AllowLag allowLag,
    boolean includeNames,
    String resumeToken) {

  static WatchRequest readParameters(RequestParameters parameters, ItemCatalog catalog) {
    var threshold = QueryParameters.readThreshold(parameters);
    var filter = QueryParameters.readFilter(parameters, catalog);
    var allowLag = parameters.getEnum("allowLag", QueryEngine.AllowLag.SLOW);
    boolean includeNames = parameters.getBoolean("names");
    String resumeToken = parameters.findText("resumeToken").orElse("");
    parameters.rejectUnknownNames();
    Validation.checkArgument(threshold.isPresent(), "one of minSupport and minCount is required");
    Validation.checkArgument(
        resumeToken.matches("([0-9a-f]{32})?"),
        "resumeToken must be copied from a watch line, but is '" + resumeToken + "'");
    return new WatchRequest(threshold.orElseThrow(), filter, allowLag, includeNames, resumeToken);
  }
}
