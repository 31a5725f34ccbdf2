package io.bordermine.coordinator.results;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The retained part of an answer.
 *
 * @param rows all listed itemsets, of which the request asked for {@code view}
 * @param searchedLength longer itemsets are not in {@code rows}; 0 if those with some items are not
 *     either
 * @param subsetSource null unless {@code rows} has only the itemsets with certain items
 * @param base null unless this is a comparison; then the same itemsets in the base scope
 * @param viewMatches the rows that {@code view} selects, if they are stored too
 */
public record Result(
    ResultRows rows,
    long basketCount,
    CountInterval basketCountBounds,
    long minCount,
    long unlistedUpperBound,
    int searchedLength,
    @Nullable SubsetSource subsetSource,
    ResultView view,
    @Nullable Result base,
    @Nullable ResultRows viewMatches) {
  private static final long BYTES_PER_CATALOG_ITEM = 400;
  private static final long BYTES_PER_MATCHED_ITEM = 20;

  /** Returns a result that needs neither further subsets nor supersets. */
  public static Result ofRows(
      ResultRows rows,
      long basketCount,
      CountInterval basketCountBounds,
      long minCount,
      ResultView view,
      @Nullable Result base) {
    return new Result(
        rows,
        basketCount,
        basketCountBounds,
        minCount,
        0,
        Integer.MAX_VALUE,
        null,
        view,
        base,
        null);
  }

  /** Where to count the subsets of the rows. */
  public sealed interface SubsetSource {}

  /** The subsets of a saved result, whose cut the sites may no longer have. */
  public record StoredSubsets(ResultRows rows) implements SubsetSource {}

  /** The sites at a cut. Two lists take an eighth of the memory of a {@link Cut}. */
  public record SiteSubsets(
      List<String> sites,
      List<SitePosition> positions,
      long membershipVersion,
      QueryEngine.Scope scope)
      implements SubsetSource {
    static SiteSubsets of(QueryEngine.AnsweredCut answered, QueryEngine.Scope scope) {
      Map<String, SitePosition> positions = answered.cut().positions();
      return new SiteSubsets(
          List.copyOf(positions.keySet()),
          List.copyOf(positions.values()),
          answered.membershipVersion(),
          scope);
    }

    public QueryEngine.AnsweredCut getCut() {
      return new QueryEngine.AnsweredCut(
          new Cut(
              IntStream.range(0, sites.size())
                  .boxed()
                  .collect(Collectors.toMap(sites::get, positions::get))),
          membershipVersion);
    }
  }

  /** Returns whether its stored subsets lack the counts of a site. */
  public boolean hasSubsetIntervals() {
    return subsetSource instanceof StoredSubsets(ResultRows subsets)
        && !subsets.exact()
        && subsets.readTable().hasIntervals();
  }

  /** Fails if the kind of {@code filter} depends on supersets that were not searched. */
  public void checkKind(ItemsetFilter filter) {
    Validation.checkArgument(
        filter.kind() == ItemsetKind.ALL
            || searchedLength == Integer.MAX_VALUE
            || Math.min(filter.maxLength(), view.filter().maxLength()) < searchedLength,
        "kind needs the itemsets %s; pass kind in the query too"
            .formatted(
                searchedLength == view.filter().maxLength()
                        || view.filter().kind() != ItemsetKind.ALL
                    ? "above the query's maxLength " + searchedLength
                    : "that the query has skipped"));
  }

  /**
   * Returns what a client with {@code disclosure} may see, or fails with {@code PERMISSION_DENIED}.
   */
  public Result applyDisclosure(Disclosure disclosure) {
    disclosure.checkThreshold(minCount, basketCount);
    return new Result(
        rows.maskBounds(disclosure),
        basketCount,
        basketCountBounds,
        minCount,
        disclosure.maskUpperBound(unlistedUpperBound),
        searchedLength,
        subsetSource,
        view,
        base == null ? null : base.applyDisclosure(disclosure),
        viewMatches);
  }

  public Result withView(ResultView newView) {
    return new Result(
        rows,
        basketCount,
        basketCountBounds,
        minCount,
        unlistedUpperBound,
        searchedLength,
        subsetSource,
        newView,
        base,
        null);
  }

  /** Reads all listed itemsets onto the heap. */
  public FrequentItemsets readItemsets(Executor executor) {
    // A superset disproves maximality only if it is frequent at the highest basket count too.
    long maxBaskets = basketCountBounds.upperBound();
    long highestMinCount =
        maxBaskets <= basketCount
            ? minCount
            : (long) Math.ceil((double) minCount * maxBaskets / Math.max(1, basketCount));
    return new FrequentItemsets(
        rows.readTable(executor),
        basketCountBounds,
        highestMinCount,
        unlistedUpperBound,
        rows.exact() && subsetSource == null);
  }

  /** Estimates the heap of the filters, and of a saved result's own item names and catalog. */
  public long estimateHeapBytes() {
    long byteCount = view.estimateByteCount() + (base == null ? 0 : base.estimateHeapBytes());
    boolean sharesNames =
        rows.prefix() != null
            || rows.storedBlocks().stream()
                .anyMatch(block -> block.storage() instanceof BlockStorage);
    return sharesNames
        ? byteCount
        : byteCount
            + ResultView.estimateByteCount(Arrays.stream(rows.itemNames()))
            + (view.filter().needsCatalog() ? BYTES_PER_MATCHED_ITEM * rows.itemNames().length : 0)
            + BYTES_PER_CATALOG_ITEM * view.catalog().getItemCount();
  }
}
