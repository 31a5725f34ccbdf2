package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.api.disclosure.SiteCountMask;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.JsonReplies;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.core.analysis.Trend;
import io.bordermine.core.plan.Grouping;
import io.bordermine.export.ResultColumns;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code POST /v1/counts} and {@code POST /v1/trends}. */
public record CountEndpoint(ApiServices services) {
  private static final int MAX_ITEMSET_COUNT = 1000;
  private static final int MAX_ITEMSET_LENGTH = 1000;

  public void handleCounts(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = services.readAuditedBody(context);
    List<List<String>> itemsets = readItemsets(parameters.getRequiredArray("itemsets"));
    ResolvedScope scope = services.scopes().readScope(context, parameters, "scope");
    ItemCatalog nameCatalog = parameters.getBoolean("names") ? scope.catalog() : null;
    Grouping grouping =
        parameters.findText("groupBy").map(text -> Grouping.parse("groupBy", text)).orElse(null);
    var counts = new MaskedCounts(services, context, parameters, scope, itemsets, grouping);

    Map<String, Object> reply = counts.getFields();
    Map<String, Long> siteBasketCounts = counts.getKnownSiteSizes();
    reply.put("siteBasketCounts", siteBasketCounts);
    Map<String, CountInterval> siteBasketBounds = counts.maskSiteSizes();
    siteBasketBounds.values().removeIf(bounds -> bounds.computeWidth() == 0);
    if (!siteBasketBounds.isEmpty()) {
      reply.put("siteBasketCountBounds", siteBasketBounds);
    }
    if (grouping != null) {
      reply.put(
          "groups", counts.maskGroups().stream().map(CountEndpoint::describeGroup).iterator());
    }
    List<String> sites = List.copyOf(siteBasketCounts.keySet());
    reply.put(
        "itemsets",
        IntStream.range(0, itemsets.size())
            .mapToObj(index ->
                describeCounts(itemsets.get(index), nameCatalog, sites, counts.maskSites(index)))
            .iterator());
    JsonReplies.streamReply(context, reply);
  }

  public void handleTrend(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = services.readAuditedBody(context);
    List<List<String>> itemsets =
        Trend.listItemsets(
            parameters.getStrings("antecedent"), parameters.getStrings("consequent"));
    Validation.checkRange(
        "the length of the rule", itemsets.getFirst().size(), 2, MAX_ITEMSET_LENGTH);
    ResolvedScope scope = services.scopes().readScope(context, parameters, "scope");
    var grouping = Grouping.parse("groupBy", parameters.findText("groupBy").orElse("week"));
    Trend.Column sort = parameters.getEnum("sort", Trend.Column.GROUP);
    SortOrder order =
        parameters
            .findField("order")
            .map(_ -> parameters.getEnum("order", SortOrder.ASC))
            .orElse(null);
    var counts = new MaskedCounts(services, context, parameters, scope, itemsets, grouping);
    List<CountInterval> totals =
        IntStream.range(0, itemsets.size())
            .mapToObj(index -> counts.maskSites(index).total())
            .toList();
    var trend = new Trend(counts.maskGroups(), totals, sort, order);

    Map<String, Object> line = counts.getFields();
    line.put("groupBy", grouping.toString());
    line.put("count", describeCount(totals.get(0)));
    line.put("antecedentCount", describeCount(totals.get(1)));
    line.put("consequentCount", describeCount(totals.get(2)));
    line.put("hasIntervals", !trend.isExact(counts.getBasketCountBounds().upperBound()));
    new JsonLineStream(context, null, null)
        .writeLastLine(line, Map.of("groups", List.of(ResultColumns.ofTrend(trend))));
  }

  private static Map<String, Object> describeGroup(CountGroup group) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("key", Optional.of(group.key()).filter(key -> !key.equals(Grouping.NO_KEY)));
    fields.put("basketCount", group.basketCount().lowerBound());
    if (group.basketCount().computeWidth() > 0) {
      fields.put("basketCountBounds", group.basketCount());
    }
    fields.put("counts", group.counts().stream().map(CountEndpoint::describeCount).toList());
    return fields;
  }

  private static Object describeCount(CountInterval count) {
    return count.computeWidth() == 0 ? count.lowerBound() : count;
  }

  private static List<List<String>> readItemsets(List<JsonNode> arrays) {
    Validation.checkRange("the length of itemsets", arrays.size(), 1, MAX_ITEMSET_COUNT);
    List<List<String>> itemsets = new ArrayList<>();
    for (JsonNode array : arrays) {
      String name = "itemsets[" + itemsets.size() + "]";
      List<String> items = RequestParameters.toStrings(name, array);
      Validation.checkRange("the length of " + name, items.size(), 1, MAX_ITEMSET_LENGTH);
      itemsets.add(items.stream().distinct().sorted(ItemsetTable.ITEM_ORDER).toList());
    }
    return itemsets;
  }

  private static Map<String, Object> describeCounts(
      List<String> items,
      @Nullable ItemCatalog nameCatalog,
      List<String> sites,
      SiteCountMask.Counts counts) {
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("items", items));
    if (nameCatalog != null) {
      fields.put("names", items.stream().map(nameCatalog::getName).toList());
    }
    if (counts.total().computeWidth() == 0) {
      fields.put("count", counts.total().lowerBound());
    } else {
      fields.put("lowerBound", counts.total().lowerBound());
      fields.put("upperBound", counts.total().upperBound());
    }
    Map<String, Object> siteCounts = new LinkedHashMap<>();
    for (int site = 0; site < sites.size(); site++) {
      siteCounts.put(sites.get(site), describeCount(counts.bySite().get(site)));
    }
    fields.put("siteCounts", siteCounts);
    return fields;
  }
}
