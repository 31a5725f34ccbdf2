package io.bordermine.cli.client;

import io.bordermine.cli.options.ItemArguments;
import io.bordermine.client.ApiRequest;
import io.bordermine.core.Validation;
import io.bordermine.formats.CellValues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
                    fetchCounts(connection, List.of(value.toString()), Map.of()).path(0))
                .getFirst()
                .asLong()
            > 0
        ? value
        : normalized;
  }

  /** Refuses a resolved item of {@code request} that is empty, or is a list of items. */
  static void checkItems(ConnectionOptions connection, Map<String, Object> request) {
    checkItems(connection, request, request);
  }

  /** Does the same for {@code fields} that apply to the result of {@code request}. */
  static void checkItems(
      ConnectionOptions connection, Map<String, Object> fields, Map<String, Object> request) {
    if (hasLevel(request)) {
      return;
    }
    Map<Object, Object> siteScope = new HashMap<>();
    if (request.get("scope") instanceof Map<?, ?> scope && !request.containsKey("baseScope")) {
      siteScope.putAll(scope);
      siteScope.keySet().retainAll(Set.of("sites", "siteGroup"));
    }
    ITEM_FIELDS.forEach(
        name -> checkValue(connection, fields.getOrDefault(name, List.of()), siteScope));
  }

  /**
   * Does the same for the filters of a saved result. It needs no site unless an argument that is in
   * no row lists an item that is in one.
   */
  static void checkSavedItems(
      ConnectionOptions connection, Map<String, Object> fields, Predicate<String> isInRows) {
    for (String name : ITEM_FIELDS) {
      Object value = fields.getOrDefault(name, List.of());
      for (Object element : value instanceof List<?> values ? values : List.of(value)) {
        String argument = element.toString();
        if (argument.isEmpty()
            || (ItemArguments.splitList(argument).stream().anyMatch(isInRows)
                && !isInRows.test(argument))) {
          checkValue(connection, argument, Map.of());
        }
      }
    }
  }

  private static void checkValue(ConnectionOptions connection, Object value, Map<?, ?> siteScope) {
    if (value instanceof List<?> values) {
      values.forEach(element -> checkValue(connection, element, siteScope));
      return;
    }
    String argument = value.toString();
    Validation.checkArgument(!argument.isEmpty(), "an item is empty");
    List<String> parts = ItemArguments.splitList(argument);
    if (parts.isEmpty()) {
      return;
    }
    List<String> items =
        Stream.concat(Stream.of(argument), parts.stream()).limit(MAX_COUNTED_ITEMS).toList();
    JsonNode counts = fetchCounts(connection, items, siteScope);
    Set<String> knownItems = listPresentItems(counts);
    if (knownItems.isEmpty() || knownItems.contains(argument)) {
      return;
    }
    if (!siteScope.isEmpty()) {
      knownItems.addAll(listPresentItems(fetchCounts(connection, items, Map.of())));
    }
    if (!ItemArguments.isList(argument, knownItems::contains)
        || isInCatalog(connection, argument)) {
      return;
    }
    // A masked count, or an absent site in scope, may hide the argument itself.
    boolean mayBeItem = AnswerSummary.getBounds(counts.path(0)).getLast().asLong() > 0;
    if (!mayBeItem || !ItemArguments.hasOnlySpaces(argument)) {
      throw Validation.createError(ItemArguments.describeList(argument));
    }
    System.err.printf(
        "warning: '%s' is read as one item; if you mean %s, pass each as its own argument%n",
        argument, parts);
  }

  private static Set<String> listPresentItems(JsonNode counts) {
    return counts
        .valueStream()
        .filter(itemset -> AnswerSummary.getBounds(itemset).getFirst().asLong() > 0)
        .map(itemset -> itemset.path("items").path(0).asString())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static boolean isInCatalog(ConnectionOptions connection, String code) {
    var request = ApiRequest.createGet("/v1/catalog/search", Map.of("code", code, "limit", 0));
    return connection.callCoordinator(request).path("matchCount").asInt() > 0;
  }

  private static JsonNode fetchCounts(
      ConnectionOptions connection, List<String> items, Map<?, ?> scope) {
    Map<String, Object> request =
        Map.of(
            "itemsets",
            items.stream().map(List::of).toList(),
            "scope",
            scope,
            "allowLag",
            "unreachable");
    return connection
        .callCoordinator(ApiRequest.createPost("/v1/counts", request))
        .path("itemsets");
  }

  private static boolean hasLevel(Map<String, Object> fields) {
    return fields.get("scope") instanceof Map<?, ?> scope && scope.containsKey("level");
  }
}
