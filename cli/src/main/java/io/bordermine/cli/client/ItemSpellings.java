package io.bordermine.cli.client;

import io.bordermine.client.ApiRequest;
import io.bordermine.formats.CellValues;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Gives the items of a request the spelling in which the cluster has them. */
final class ItemSpellings {
  private static final List<String> ITEM_FIELDS =
      List.of("itemsets", "item", "include", "exclude", "antecedent", "consequent");

  private ItemSpellings() {}

  /** Changes {@code fields}, unless they name a level: the server refuses a value that it lacks. */
  static void resolveItems(ConnectionOptions connection, Map<String, Object> fields) {
    if (!(fields.get("scope") instanceof Map<?, ?> scope && scope.containsKey("level"))) {
      ITEM_FIELDS.forEach(
          name -> fields.computeIfPresent(name, (_, value) -> resolveValue(connection, value)));
    }
  }

  /**
   * Normalizes an item as {@code ingest} does, unless the HTTP API has stored this very spelling.
   */
  private static Object resolveValue(ConnectionOptions connection, Object value) {
    if (value instanceof List<?> values) {
      return values.stream().map(element -> resolveValue(connection, element)).toList();
    }
    String normalized = CellValues.normalizeItem(value.toString());
    if (normalized.equals(value) || normalized.isEmpty()) {
      return value;
    }
    Map<String, Object> request =
        Map.of("itemsets", List.of(List.of(value)), "allowLag", "unreachable");
    JsonNode itemset =
        connection
            .callCoordinator(ApiRequest.createPost("/v1/counts", request))
            .path("itemsets")
            .path(0);
    return AnswerSummary.getBounds(itemset).getFirst().asLong() > 0 ? value : normalized;
  }
}
