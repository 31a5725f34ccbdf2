package io.bordermine.coordinator.results;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The retained part of an answer.
 *
 * @param rows all listed itemsets, of which the request asked for {@code view}
 * @param searchedLength longer itemsets are not in {@code rows}
 * @param subsetSource null unless {@code rows} has only the itemsets with certain items
 */
public record Result(
    ResultRows rows,
    long basketCount,
    long minCount,
    long unlistedUpperBound,
    int searchedLength,
    @Nullable SubsetSource subsetSource,
    ResultView view) {

  /** Where to count the subsets of the rows. Two lists take an eighth of the memory of a cut. */
  public record SubsetSource(
      List<String> sites, List<SitePosition> positions, QueryEngine.Scope scope) {
    static SubsetSource of(Cut cut, QueryEngine.Scope scope) {
      return new SubsetSource(
          List.copyOf(cut.positions().keySet()), List.copyOf(cut.positions().values()), scope);
    }

    public Cut getCut() {
      return new Cut(
          IntStream.range(0, sites.size())
              .boxed()
              .collect(Collectors.toMap(sites::get, positions::get)));
    }
  }

  /** Fails if the kind of {@code filter} depends on supersets that were not searched. */
  public void checkKind(ItemsetFilter filter) {
    Validation.checkArgument(
        filter.kind() == ItemsetKind.ALL
            || searchedLength == Integer.MAX_VALUE
            || Math.min(filter.maxLength(), view.filter().maxLength()) < searchedLength,
        "kind needs the itemsets above the query's maxLength %d; pass kind in the query too"
            .formatted(searchedLength));
  }

  /**
   * Returns what a client with {@code disclosure} may see, or fails with {@code PERMISSION_DENIED}.
   */
  public Result applyDisclosure(Disclosure disclosure) {
    disclosure.checkThreshold(minCount, basketCount);
    return new Result(
        rows.maskBounds(disclosure),
        basketCount,
        minCount,
        disclosure.maskUpperBound(unlistedUpperBound),
        searchedLength,
        subsetSource,
        view);
  }

  public Result withView(ResultView newView) {
    return new Result(
        rows, basketCount, minCount, unlistedUpperBound, searchedLength, subsetSource, newView);
  }

  /** Reads all listed itemsets onto the heap. */
  public FrequentItemsets readItemsets() {
    return new FrequentItemsets(
        rows.readTable(),
        basketCount,
        minCount,
        unlistedUpperBound,
        rows.exact() && subsetSource == null);
  }
}
