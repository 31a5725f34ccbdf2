package io.bordermine.client;

import io.bordermine.core.CountInterval;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One approximate or exact line of a query stream. Numbers that the line lacks are 0.
 *
 * @param basketCountBounds contain the true basket count, which differs from {@code basketCount}
 *     only in an approximate answer of a scope with dates or tags
 * @param mixedValues the values of a level that a filtered category contains in part, each with the
 *     category that it counts as
 * @param untaggedBasketCount the baskets on the sites and dates in scope that lack one of its tags
 * @param untaggedBasketCountBounds contain that number, if the tags of a site are unknown
 * @param unvaluedBasketCount in a query with {@code values}, the baskets that have no amounts
 * @param sitesWithoutBaskets in a scope with dates and without tags, the sites that have no basket
 *     in it
 */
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
    Map<String, Double> stageMillis,
    CountInterval basketCountBounds,
    Map<String, String> mixedValues,
    long untaggedBasketCount,
    CountInterval untaggedBasketCountBounds,
    List<String> sitesWithoutBaskets,
    long unvaluedBasketCount) {
  public QueryAnswer {
    basketCountBounds =
        Objects.requireNonNullElse(basketCountBounds, CountInterval.ofCount(basketCount));
    untaggedBasketCountBounds =
        Objects.requireNonNullElse(
            untaggedBasketCountBounds, CountInterval.ofCount(untaggedBasketCount));
    sitesWithoutBaskets = Objects.requireNonNullElse(sitesWithoutBaskets, List.of());
    stageMillis = Objects.requireNonNullElse(stageMillis, Map.of());
    mixedValues = Objects.requireNonNullElse(mixedValues, Map.of());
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
        Map.of(),
        CountInterval.ofCount(basketCount),
        Map.of(),
        0,
        CountInterval.ofCount(0),
        List.of(),
        0);
  }

  public static QueryAnswer parseJson(JsonNode line) {
    return Json.MAPPER.treeToValue(line, QueryAnswer.class);
  }

  /** Returns the {@code laggingSites} that are reachable. */
  public List<String> listLateSites() {
    Set<String> unreachable = Set.copyOf(unreachableSites);
    return laggingSites.stream().filter(site -> !unreachable.contains(site)).toList();
  }

  public boolean isExact() {
    return status.equals("exact");
  }

  /**
   * An exact answer sets {@code count}; an approximate answer sets the other three numbers. The
   * amounts are null unless the query asks for them and every site has summed them.
   */
  public record Itemset(
      List<String> items,
      long count,
      long lowerBound,
      long upperBound,
      long estimate,
      @Nullable BigDecimal value,
      @Nullable BigDecimal basketValue) {
    public Itemset(
        List<String> items, long count, long lowerBound, long upperBound, long estimate) {
      this(items, count, lowerBound, upperBound, estimate, null, null);
    }
  }
}
