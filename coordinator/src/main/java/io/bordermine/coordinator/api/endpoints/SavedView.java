package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Result;
import io.bordermine.core.Surrogates;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.CatalogMatches;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSort;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Validates the view of a saved result: a type of rows, and the parameters of their download. */
public final class SavedView {
  private enum Type {
    ITEMSETS,
    RULES,
    SUBSTITUTES
  }

  /** The stored form of {@link CatalogMatches}, with each bit set as {@link BitSet#toByteArray}. */
  record StoredMatches(Map<String, List<Integer>> categories, Map<String, byte[]> words) {
    static StoredMatches encodeMatches(CatalogMatches matches) {
      return new StoredMatches(
          matches.itemsByCategory(), mapValues(matches.itemsByWord(), BitSet::toByteArray));
    }

    CatalogMatches decodeMatches(String[] itemNames) {
      return new CatalogMatches(itemNames, categories, mapValues(words, BitSet::valueOf));
    }

    private static <A, B> Map<String, B> mapValues(Map<String, A> map, Function<A, B> mapper) {
      return map.entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, entry -> mapper.apply(entry.getValue())));
    }
  }

  private SavedView() {}

  /**
   * Returns a stored view as every client can apply it: with its type in lower case, and with the
   * unpaired surrogates of earlier releases escaped like those of the catalog.
   */
  public static JsonNode describeView(JsonNode view) {
    ObjectNode description = JsonNodeFactory.instance.objectNode();
    view.forEachEntry((name, value) -> description.set(name, escapeSurrogates(value)));
    if (view.path("type").isString()) {
      description.put("type", view.path("type").asString().toLowerCase(Locale.ROOT));
    }
    return description;
  }

  private static JsonNode escapeSurrogates(JsonNode value) {
    JsonNodeFactory factory = JsonNodeFactory.instance;
    if (value.isArray()) {
      return factory
          .arrayNode()
          .addAll(value.valueStream().map(SavedView::escapeSurrogates).toList());
    }
    return value.isString()
        ? factory.stringNode(Surrogates.escapeUnpaired(value.asString()))
        : value;
  }

  static boolean hasRules(@Nullable JsonNode view) {
    return view != null
        && new RequestParameters("view", view).getEnum("type", Type.ITEMSETS) == Type.RULES;
  }

  static ExtraMeasures readMeasures(@Nullable JsonNode view) {
    return view == null
        ? ExtraMeasures.NONE
        : QueryParameters.readMeasures(new RequestParameters("view", view), hasRules(view));
  }

  /** Returns a request for the itemsets that a valid {@code view} selects. */
  static PageRequest readRows(JsonNode view, ItemCatalog catalog) {
    return PageRequest.readParameters(
        new RequestParameters("view", view), ItemsetSort.RESULT_DEFAULT, catalog);
  }

  /**
   * Fails unless a download of {@code result} accepts the parameters of {@code view}.
   *
   * @return what the view's filter matches in {@code catalog}; null if it needs no catalog
   */
  static @Nullable StoredMatches resolveView(JsonNode view, Result result, ItemCatalog catalog) {
    var parameters = new RequestParameters("view", view);
    ItemsetFilter filter = QueryParameters.readFilter(parameters, catalog);
    result.checkKind(filter);
    switch (parameters.getEnum("type", Type.ITEMSETS)) {
      case ITEMSETS -> {
        PageRequest.readSort(parameters, result.base() != null);
        QueryParameters.readMeasures(parameters, false);
      }
      case RULES -> {
        Validation.checkArgument(result.base() == null, "a comparison has no rules");
        QueryParameters.readRuleQuery(parameters, catalog, 0, 0);
        QueryParameters.readMeasures(parameters, true);
      }
      case SUBSTITUTES -> SubstitutesRequest.readQuery(parameters, PageRequest.NO_ROWS);
    }
    parameters.rejectUnknownNames();
    return filter.needsCatalog()
        ? StoredMatches.encodeMatches(filter.computeMatches(result.rows().itemNames(), catalog))
        : null;
  }
}
