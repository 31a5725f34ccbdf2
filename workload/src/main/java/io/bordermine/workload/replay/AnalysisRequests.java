package io.bordermine.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.generator.GeneratedTags;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Lookup;
import io.bordermine.workload.oracle.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Times a trend, values, the adjusted lift and an item group at the first site, and records them
 * for the oracle.
 */
record AnalysisRequests(Scenario scenario, BordermineClient client, History history) {
  static final Set<String> SITES = Set.of(Chain.formatSiteId(0));
  private static final Scope SCOPE = new Scope(SITES, null, null, null);
  private static final int VALUED_ITEMSET_COUNT = 20_000;
  private static final int CHECKED_ROW_COUNT = 40;
  private static final String GROUP = "group";

  private record Exchange(long sentNanos, long receivedNanos, List<JsonNode> lines) {
    JsonNode getReply() {
      return lines.getLast();
    }

    Measure toMeasure(String target, String name) {
      return new Measure(target, name, (receivedNanos - sentNanos) / 1e9, "s", 1);
    }

    Lookup toLookup(Scope scope, Lookup.Reply counts, @Nullable ItemsetValues values) {
      return new Lookup(scope, "none", sentNanos, receivedNanos, counts, values, null);
    }
  }

  List<Measure> runRequests() {
    List<String> items =
        IntStream.range(0, 2)
            .mapToObj(rank -> Integer.toString(scenario.createChain().getItemCode(rank)))
            .toList();
    List<Measure> measures = new ArrayList<>();
    measures.add(requestTrend(items));
    measures.add(requestItemGroup(items));
    measures.addAll(requestExtraMeasures());
    return measures;
  }

  private Measure requestTrend(List<String> items) {
    String groupBy = "tag:" + GeneratedTags.SEGMENT;
    Exchange trend =
        postRequest(
            "/v1/trends",
            Map.of(
                "antecedent",
                items.subList(0, 1),
                "consequent",
                items.subList(1, 2),
                "groupBy",
                groupBy));
    Map<String, Long> cut = SideRequests.parseReply(trend.getReply(), List.of()).cut();
    for (JsonNode group : trend.getReply().path("groups")) {
      if (group.hasNonNull("group")) {
        List<Lookup.Count> counts =
            Stream.of(
                    Map.entry(items, "count"),
                    Map.entry(items.subList(0, 1), "antecedentCount"),
                    Map.entry(items.subList(1, 2), "consequentCount"))
                .map(column ->
                    new Lookup.Count(
                        column.getKey(),
                        group.path(column.getValue()).asLong(),
                        group.path(column.getValue()).asLong()))
                .toList();
        history.addLookup(
            trend.toLookup(
                SCOPE.selectGroup(groupBy, group.path("group").asString()),
                new Lookup.Reply(
                    cut, group.path("basketCount").asLong(), 0, List.of(), List.of(), counts),
                null));
      }
    }
    return trend.toMeasure("R18", "trend by segment");
  }

  /** The oracle takes the group for a level at which each other item is its own value. */
  private Measure requestItemGroup(List<String> items) {
    Map<String, String> values = new HashMap<>(GeneratedBatches.createCategories());
    String category = requireNonNull(values.get(items.getFirst()));
    values.replaceAll((item, value) -> value.equals(category) ? GROUP : item);
    Exchange counts =
        postRequest(
            "/v1/counts",
            Map.of(
                "itemsets",
                    List.of(
                        List.of(GROUP),
                        List.of(GROUP, items.getLast()).stream()
                            .map(item -> values.getOrDefault(item, item))
                            .distinct()
                            .toList()),
                "scope",
                    Map.of(
                        "sites",
                        SITES,
                        "itemGroups",
                        Map.of(
                            GROUP,
                            Map.of(
                                "level", GeneratedBatches.LEVEL, "values", List.of(category))))));
    Lookup.Reply reply =
        SideRequests.parseReply(counts.getReply(), counts.getReply().path("itemsets"));
    history.addCatalogLevel(reply.catalogVersion(), GROUP, values);
    history.addLookup(counts.toLookup(new Scope(SITES, null, null, GROUP), reply, null));
    return counts.toMeasure("", "counts of an item group");
  }

  private List<Measure> requestExtraMeasures() {
    Exchange query =
        postRequest(
            "/v1/queries", Map.of("topK", VALUED_ITEMSET_COUNT, "limit", 0, "exactOnly", true));
    Validation.checkArgument(
        query.getReply().has("resultId"), "the query has failed: " + query.getReply());
    String path = "/v1/results/" + query.getReply().path("resultId").asString();
    Exchange valued =
        sendRequest(ApiRequest.createGet(path, Map.of("values", true, "metadata", true)));
    List<JsonNode> rows = valued.lines.subList(1, valued.lines.size());
    List<JsonNode> sample =
        IntStream.range(0, Math.min(rows.size(), CHECKED_ROW_COUNT))
            .mapToObj(
                index -> rows.get(index * rows.size() / Math.min(rows.size(), CHECKED_ROW_COUNT)))
            .toList();
    var values =
        new ItemsetValues(
            sample.stream()
                .collect(
                    Collectors.toMap(
                        row -> SideRequests.listStrings(row.path("items")),
                        row ->
                            new ItemsetValues.Sums(
                                row.path("value").asDecimal(),
                                row.path("basketValue").asDecimal()))),
            valued.lines.getFirst().findPath("unvaluedBasketCount").asLong(),
            List.of());
    history.addLookup(
        query.toLookup(SCOPE, SideRequests.parseReply(query.getReply(), sample), values));
    return List.of(
        valued.toMeasure("R18", "values of " + rows.size() + " itemsets"),
        sendRequest(
                ApiRequest.createGet(
                    path + "/rules",
                    Map.of("adjustedLift", true, "minConfidence", 0, "limit", 1_000)))
            .toMeasure("", "adjusted lift of 1,000 rules"));
  }

  private Exchange postRequest(String path, Map<String, Object> fields) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of(
                "scope",
                Map.of("sites", SITES),
                "allowLag",
                "none",
                "timeoutMs",
                scenario.queryTimeoutSeconds() * 1000L));
    body.putAll(fields);
    return sendRequest(ApiRequest.createPost(path, body));
  }

  private Exchange sendRequest(ApiRequest request) {
    long sentNanos = System.nanoTime();
    String body = client.callCoordinator(request, input -> new String(input.readAllBytes(), UTF_8));
    return new Exchange(
        sentNanos, System.nanoTime(), body.lines().map(JsonMapper.shared()::readTree).toList());
  }
}
