package io.bordermine.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    long catalogVersion,
    Map<String, Double> stageMillis) {
  public QueryAnswer {
    stageMillis = Objects.requireNonNullElse(stageMillis, Map.of());
  }

  /** Creates a line without {@code stageMillis}, which only the last line of a stream has. */
  public QueryAnswer(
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
    this(
        status,
        resultId,
        cut,
        basketCount,
        minCount,
        itemsetCount,
        unlistedUpperBound,
        laggingSites,
        unreachableSites,
        itemsets,
        converged,
        catalogVersion,
        Map.of());
  }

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
