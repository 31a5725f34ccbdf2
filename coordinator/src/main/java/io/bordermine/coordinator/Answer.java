package io.bordermine.coordinator;

import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Membership;
import io.bordermine.core.result.ItemsetListing;
import java.util.List;
import java.util.Set;

/**
 * One answer to a query. Its cut is already durable.
 *
 * @param cutTimeMillis when every site's position was last known to be current; 0 if unknown
 * @param unlistedUpperBound no itemset outside {@code listing} has a higher count. It is below
 *     {@code minCount} if no frequent itemset is missing, and otherwise above it.
 * @param basketCount the baskets in scope; with a date range and absent sites, only the known part
 * @param datedCountBounds bounds on the baskets in scope, for an approximate answer with a date
 *     range
 * @param converged whether only the counts of its {@code laggingSites} can improve this
 *     approximation
 * @param restriction that of the plan in {@code listing}, which may be weaker than the query's.
 *     With {@code include}, each listed itemset stands for its union with those items.
 * @param countedCut where each site was counted; sequence 0 if only its size bounds its counts
 * @param unmasked whether the bounds may depend on counts that analysts must not see
 * @param emptySites in a scope with dates, the sites that are known to have no basket in it
 * @param partialSites the sites whose counts some bounds lack, while they have those of other sites
 */
public record Answer(
    Cut cut,
    long cutTimeMillis,
    Membership membership,
    long minCount,
    long unlistedUpperBound,
    List<String> laggingSites,
    List<String> unreachableSites,
    ItemsetListing listing,
    long basketCount,
    boolean converged,
    QueryEngine.Restriction restriction,
    CountInterval datedCountBounds,
    Cut countedCut,
    boolean unmasked,
    List<String> emptySites,
    Set<String> partialSites) {

  /** Creates an answer that knows nothing about the dates of the baskets. */
  public Answer(
      Cut cut,
      long cutTimeMillis,
      Membership membership,
      long minCount,
      long unlistedUpperBound,
      List<String> laggingSites,
      List<String> unreachableSites,
      ItemsetListing listing,
      long basketCount,
      boolean converged,
      QueryEngine.Restriction restriction) {
    this(
        cut,
        cutTimeMillis,
        membership,
        minCount,
        unlistedUpperBound,
        laggingSites,
        unreachableSites,
        listing,
        basketCount,
        converged,
        restriction,
        new CountInterval(0, Math.max(basketCount, cut.getBasketCount())),
        cut,
        false,
        List.of(),
        listing.exact() ? Set.of() : Set.copyOf(laggingSites));
  }

  public CountInterval getBasketCountBounds(QueryEngine.Scope scope) {
    return scope.baskets().limitsBaskets() && !isExact()
        ? datedCountBounds
        : CountInterval.ofCount(basketCount);
  }

  public QueryEngine.AnsweredCut toAnsweredCut() {
    return new QueryEngine.AnsweredCut(cut, membership.version());
  }

  public boolean isExact() {
    return listing.exact();
  }

  /** Builds all rows of {@code listing} on the heap, anew in each call. */
  public ItemsetTable itemsets() {
    return listing.toTable();
  }
}
