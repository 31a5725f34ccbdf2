package io.bordermine.client;

import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One approximate or exact line of a query stream. Numbers that the line lacks are 0. */
public record QueryAnswer(
    String status,
    String resultId,
    Map<String, Long> cut,
    long basketCount,
    long minCount,
    long itemsetCount,
    long unlistedUpperBound,
    List<String> laggingSites,
    List<String> unreachableSites,
    List<Itemset> itemsets,
    boolean converged,
    long catalogVersion) {
  public static QueryAnswer parseJson(JsonNode line) {
    return Json.MAPPER.treeToValue(line, QueryAnswer.class);
  }

  public boolean isExact() {
    return status.equals("exact");
  }

  /** An exact answer sets {@code count}; an approximate answer sets the other three numbers. */
  public record Itemset(
      List<String> items, long count, long lowerBound, long upperBound, long estimate) {}
}
