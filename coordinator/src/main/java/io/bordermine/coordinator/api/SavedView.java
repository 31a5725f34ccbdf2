package io.bordermine.coordinator.api;

import io.bordermine.coordinator.results.Result;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import tools.jackson.databind.JsonNode;

/** Validates the view of a saved result: a type of rows, and the parameters of their download. */
final class SavedView {
  private enum Type {
    ITEMSETS,
    RULES,
    SUBSTITUTES
  }

  private SavedView() {}

  /** Fails unless a download of {@code result} accepts the parameters of {@code view}. */
  static void checkView(JsonNode view, Result result, ItemCatalog currentCatalog) {
    ItemCatalog catalog =
        result.view().catalog().hasLevelValues() ? result.view().catalog() : currentCatalog;
    var parameters = new RequestParameters("view", view);
    result.checkKind(QueryParameters.readFilter(parameters, catalog));
    switch (parameters.getEnum("type", Type.ITEMSETS)) {
      case ITEMSETS -> PageRequest.readSort(parameters, result.base() != null);
      case RULES -> {
        Validation.checkArgument(result.base() == null, "a comparison has no rules");
        QueryParameters.readRuleQuery(parameters, catalog, 0, 0);
      }
      case SUBSTITUTES -> SubstitutesRequest.readQuery(parameters, PageRequest.NO_ROWS);
    }
    parameters.rejectUnknownNames();
  }
}
