package io.bordermine.cli.client;

import io.bordermine.cli.options.ItemArguments;
import io.bordermine.client.ApiRequest;
import io.bordermine.formats.CellValues;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Gives the items of a request the spelling in which the cluster has them. */
final class ItemSpellings {
  private static final List<String> ITEM_FIELDS =
      List.of("itemsets", "item", "include", "exclude", "antecedent", "consequent");

  private static final int MAX_COUNTED_ITEMS = 1000;

  private ItemSpellings() {}

  /** Changes {@code fields}, unless they name a level: the server refuses a value that it lacks. */
  static void resolveItems(ConnectionOptions connection, Map<String, Object> fields) {
    if (!hasLevel(fields)) {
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
    return AnswerSummary.getBounds(
                    fetchCounts(connection, List.of(value.toString())).path("itemsets").path(0))
                .getFirst()
                .asLong()
            > 0
        ? value
        : normalized;
  }

  /** Applies {@link ItemArguments#checkItem} to the resolved items of {@code fields}. */
  static void checkItems(ConnectionOptions connection, Map<String, Object> fields) {
    if (!hasLevel(fields)) {
      ITEM_FIELDS.forEach(name -> checkValue(connection, fields.getOrDefault(name, List.of())));
    }
  }

  private static void checkValue(ConnectionOptions connection, Object value) {
    if (value instanceof List<?> values) {
      values.forEach(element -> checkValue(connection, element));
      return;
    }
    String argument = value.toString();
    List<String> parts = ItemArguments.splitList(argument);
    Set<String> knownItems = new HashSet<>();
    if (!parts.isEmpty()) {
      JsonNode reply =
          fetchCounts(
              connection,
              Stream.concat(Stream.of(argument), parts.stream()).limit(MAX_COUNTED_ITEMS).toList());
      for (JsonNode itemset : reply.path("itemsets")) {
        String item = itemset.path("items").path(0).asString();
        List<JsonNode> bounds = AnswerSummary.getBounds(itemset);
        // An absent site may have the argument itself.
        boolean uncertain = item.equals(argument) && !reply.path("laggingSites").isEmpty();
        if ((uncertain ? bounds.getLast() : bounds.getFirst()).asLong() > 0) {
          knownItems.add(item);
        }
      }
    }
    ItemArguments.checkItem(argument, knownItems::contains);
  }

  private static JsonNode fetchCounts(ConnectionOptions connection, List<String> items) {
    Map<String, Object> request =
        Map.of("itemsets", items.stream().map(List::of).toList(), "allowLag", "unreachable");
    return connection.callCoordinator(ApiRequest.createPost("/v1/counts", request));
  }

  static boolean hasLevel(Map<String, Object> fields) {
    return fields.get("scope") instanceof Map<?, ?> scope && scope.containsKey("level");
  }
}
