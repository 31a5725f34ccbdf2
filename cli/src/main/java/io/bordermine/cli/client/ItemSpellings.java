package io.bordermine.cli.client;

import io.bordermine.cli.options.ItemArguments;
import io.bordermine.client.ApiRequest;
import io.bordermine.core.BordermineException;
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
      List.of("itemsets", "item", "include", "exclude", "antecedent", "consequent", "basket");

  private static final int MAX_COUNTED_ITEMS = 1000;

  private ItemSpellings() {}

  static void resolveItems(ConnectionOptions connection, Map<String, Object> request) {
    resolveItems(connection, request, request);
  }

  /**
   * Normalizes an item of {@code fields} as {@code ingest} does, if exact counts show that the
   * window has only the normalized spelling. The server refuses a value that a level lacks.
   */
  static void resolveItems(
      ConnectionOptions connection, Map<String, Object> fields, Map<String, Object> request) {
    if (hasLevel(request)) {
      return;
    }
    Map<String, Object> lagFields = new HashMap<>(request);
    boolean waitsForAllSites =
        "none".equals(request.get("allowLag"))
            && !(request.get("scope") instanceof Map<?, ?> scope
                && (scope.containsKey("sites") || scope.containsKey("siteGroup")));
    lagFields.keySet().retainAll(waitsForAllSites ? Set.of("allowLag", "timeoutMs") : Set.of());
    for (String item : listUnnormalizedItems(fields)) {
      String normalized = CellValues.normalizeItem(item);
      JsonNode reply = fetchCountReply(connection, List.of(item, normalized), lagFields);
      JsonNode counts = reply.path("itemsets");
      Set<String> presentItems = listPresentItems(counts);
      boolean lacksSites =
          !reply.path("laggingSites").isEmpty() || !reply.path("unreachableSites").isEmpty();
      if (presentItems.isEmpty() && lacksSites) {
        throw Validation.createError(
            "the item '%s' differs only invisibly from '%s', and an absent site may have either; pass the latter, or repeat the request when all sites are current"
                .formatted(escapeItem(item), normalized));
      }
      if (!presentItems.equals(Set.of(normalized))) {
        continue;
      }
      if (AnswerSummary.getBounds(counts.path(0)).getLast().asLong() > 0 || lacksSites) {
        throw createSpellingError(item, "an absent site or a masked count may hide the former");
      }
      ITEM_FIELDS.forEach(
          name -> fields.computeIfPresent(name, (_, value) -> normalizeValue(value, item)));
    }
  }

  /** A watch replaces no item, because no count shows the spellings of later baskets. */
  static void checkWatchedSpellings(ConnectionOptions connection, Map<String, Object> request) {
    for (String item : hasLevel(request) ? List.<String>of() : listUnnormalizedItems(request)) {
      String normalized = CellValues.normalizeItem(item);
      Set<String> presentItems =
          listPresentItems(fetchCounts(connection, List.of(item, normalized), Map.of()));
      if (presentItems.isEmpty()) {
        System.err.printf(
            "warning: '%s' is watched as typed, but ingest would store it as '%s'%n",
            escapeItem(item), normalized);
      } else if (!presentItems.contains(item)) {
        throw createSpellingError(item, "later baskets may have the former");
      }
    }
  }

  /** Omits an item that filters name in both spellings. Counted itemsets are independent. */
  private static List<String> listUnnormalizedItems(Map<String, Object> fields) {
    List<String> items =
        ITEM_FIELDS.stream()
            .flatMap(name -> streamItems(fields.getOrDefault(name, List.of())))
            .distinct()
            .toList();
    Set<String> namedItems = Set.copyOf(items);
    return items.stream()
        .filter(item -> {
          String normalized = CellValues.normalizeItem(item);
          return !normalized.isEmpty()
              && !normalized.equals(item)
              && (fields.containsKey("itemsets") || !namedItems.contains(normalized));
        })
        .toList();
  }

  private static Stream<String> streamItems(Object value) {
    return value instanceof List<?> values
        ? values.stream().flatMap(ItemSpellings::streamItems)
        : Stream.of(value.toString());
  }

  private static Object normalizeValue(Object value, String item) {
    if (value instanceof List<?> values) {
      return values.stream().map(element -> normalizeValue(element, item)).distinct().toList();
    }
    return value.equals(item) ? CellValues.normalizeItem(item) : value;
  }

  private static BordermineException createSpellingError(String item, String reason) {
    return Validation.createError(
        "the item '%s' differs only invisibly from the stored item '%s', and %s; pass the stored spelling, or both in a filter"
            .formatted(escapeItem(item), CellValues.normalizeItem(item), reason));
  }

  private static String escapeItem(String item) {
    return item.chars()
        .mapToObj(code ->
            code >= ' ' && code <= '~' ? Character.toString(code) : "<U+%04X>".formatted(code))
        .collect(Collectors.joining());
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
    for (String item : listUnnormalizedItems(fields)) {
      if (!isInRows.test(item) && isInRows.test(CellValues.normalizeItem(item))) {
        throw createSpellingError(item, "the former may have been below the result's threshold");
      }
    }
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
    return fetchCountReply(connection, items, Map.of("scope", scope)).path("itemsets");
  }

  private static JsonNode fetchCountReply(
      ConnectionOptions connection, List<String> items, Map<String, Object> fields) {
    Map<String, Object> request = new HashMap<>(fields);
    request.put("itemsets", items.stream().map(List::of).toList());
    request.putIfAbsent("allowLag", "unreachable");
    return connection.callCoordinator(ApiRequest.createPost("/v1/counts", request));
  }

  private static boolean hasLevel(Map<String, Object> fields) {
    return fields.get("scope") instanceof Map<?, ?> scope
        && (scope.containsKey("level") || scope.containsKey("itemGroups"));
  }
}
