package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
import io.bordermine.coordinator.api.disclosure.PooledCountMask;
import io.bordermine.coordinator.api.disclosure.SiteCountMask;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.JsonReplies;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code POST /v1/counts}. */
public record CountEndpoint(ApiServices services) {
  private static final int MAX_ITEMSET_COUNT = 1000;
  private static final int MAX_ITEMSET_LENGTH = 1000;

  public void handleCounts(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = services.readAuditedBody(context);
    List<List<String>> itemsets = readItemsets(parameters.getRequiredArray("itemsets"));
    Duration timeout = QueryParameters.readTimeout(parameters);
    var allowLag = parameters.getEnum("allowLag", QueryEngine.AllowLag.NONE);
    ResolvedScope scope = services.scopes().readScope(context, parameters, "scope");
    ItemCatalog nameCatalog = parameters.getBoolean("names") ? scope.catalog() : null;
    parameters.rejectUnknownNames();
    itemsets.forEach(items -> scope.catalog().checkItems("an itemset", items));
    ClientConnection connection = ClientConnection.of(context);
    DisclosurePolicy.Permit permit =
        services
            .disclosure()
            .checkRequest(context, null, scope.engineScope(), timeout, connection::checkConnected);
    int siteCount =
        scope.engineScope().sites().isEmpty()
            ? connection.awaitResult(services.engine().getStatus()).membership().members().size()
            : scope.engineScope().sites().size();
    // A site that has answered has one array of counts, and a lagging site a second one.
    long arrayBytes = (long) Long.BYTES * itemsets.size();
    connection.getMemory().addBytes(arrayBytes * siteCount);
    long startMillis = System.currentTimeMillis();
    var countRequest =
        new QueryEngine.CountRequest(itemsets, allowLag, timeout, scope.engineScope(), null);
    QueryEngine.ItemsetCounts counts =
        permit.hideUncheckedSites(
            connection.awaitResult(services.engine().countItemsets(countRequest)));
    services.scopes().checkNoRepeatedChange(scope);
    connection.getMemory().addBytes(arrayBytes * counts.laggingSites().size());

    Map<String, Long> siteBasketCounts = new TreeMap<>();
    Map<String, CountInterval> siteBasketBounds = new TreeMap<>();
    counts
        .countsBySite()
        .forEach((site, values) -> {
          siteBasketCounts.put(site, values.basketCount());
          siteBasketBounds.put(site, values.basketCountBounds());
        });
    Map<String, Long> maxBasketCounts = new TreeMap<>();
    siteBasketBounds.forEach((site, bounds) -> maxBasketCounts.put(site, bounds.upperBound()));
    List<String> sites = List.copyOf(siteBasketCounts.keySet());
    var mask =
        new PooledCountMask(
            services.disclosure().getDisclosure(context), maxBasketCounts, permit.getPooledSites());
    Map<String, Object> reply =
        ReplyFields.describeCut(
            counts.cut(),
            counts.laggingSites().isEmpty() && counts.unreachableSites().isEmpty()
                ? startMillis
                : 0,
            scope.selectMembers(counts.membership()));
    reply.put("basketCount", siteBasketCounts.values().stream().mapToLong(Long::longValue).sum());
    reply.putAll(scope.describeScope());
    reply.putAll(
        permit.describeUntagged(
            new QueryEngine.AnsweredCut(counts.cut(), counts.membership().version())));
    reply.put("laggingSites", counts.laggingSites());
    reply.put("unreachableSites", counts.unreachableSites());
    reply.put("siteBasketCounts", siteBasketCounts);
    CountInterval basketBounds =
        siteBasketBounds.values().stream().reduce(CountInterval.ofCount(0), CountInterval::add);
    if (basketBounds.computeWidth() > 0) {
      siteBasketBounds.values().removeIf(bounds -> bounds.computeWidth() == 0);
      reply.put("basketCountBounds", basketBounds);
      reply.put("siteBasketCountBounds", siteBasketBounds);
    }
    reply.put(
        "itemsets",
        IntStream.range(0, itemsets.size())
            .mapToObj(index ->
                describeCounts(
                    itemsets.get(index),
                    nameCatalog,
                    sites,
                    mask.maskCounts(getSiteCounts(counts, sites, index))))
            .iterator());
    JsonReplies.streamReply(context, reply);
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

  private static List<CountInterval> getSiteCounts(
      QueryEngine.ItemsetCounts counts, List<String> sites, int itemsetIndex) {
    return sites.stream()
        .map(counts.countsBySite()::get)
        .map(site -> new CountInterval(site.lower()[itemsetIndex], site.upper()[itemsetIndex]))
        .toList();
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
      CountInterval count = counts.bySite().get(site);
      siteCounts.put(sites.get(site), count.computeWidth() == 0 ? count.lowerBound() : count);
    }
    fields.put("siteCounts", siteCounts);
    return fields;
  }
}
