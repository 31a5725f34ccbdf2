package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Serves {@code POST /v1/counts}. */
record CountEndpoint(QueryEngine engine) {
  private static final int MAX_ITEMSET_COUNT = 1000;
  private static final int MAX_ITEMSET_LENGTH = 1000;

  private record CountJson(List<String> items, long count, Map<String, Long> siteCounts) {}

  void handleCounts(Context context) throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context);
    List<List<String>> itemsets = readItemsets(parameters.getRequiredArray("itemsets"));
    Duration timeout = QueryParameters.readTimeout(parameters);
    parameters.rejectUnknownNames();
    long startMillis = System.currentTimeMillis();
    QueryEngine.ItemsetCounts counts =
        new ClientConnection(context).awaitResult(engine.countItemsets(itemsets, timeout));

    Map<String, Long> siteBasketCounts = new TreeMap<>();
    for (String site : counts.membership().getSites()) {
      siteBasketCounts.put(site, counts.cut().getPosition(site).getBasketCount());
    }
    Map<String, Object> reply =
        ReplyFields.describeCut(counts.cut(), startMillis, counts.membership());
    reply.put("siteBasketCounts", siteBasketCounts);
    reply.put(
        "itemsets",
        IntStream.range(0, itemsets.size())
            .mapToObj(index -> describeCount(itemsets.get(index), index, counts))
            .toList());
    context.json(reply);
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

  private static CountJson describeCount(
      List<String> items, int index, QueryEngine.ItemsetCounts counts) {
    Map<String, Long> siteCounts = new TreeMap<>();
    counts.countsBySite().forEach((site, values) -> siteCounts.put(site, values[index]));
    long total = siteCounts.values().stream().mapToLong(Long::longValue).sum();
    return new CountJson(items, total, siteCounts);
  }
}
