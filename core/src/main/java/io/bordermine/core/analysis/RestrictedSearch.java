package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the itemsets of one request, and restricts the search further whenever its result is
 * too large. One frequent bundle of 30 items has 2^30 frequent subsets, of which a request may
 * match none. See journal/decisions/dense-bundles.md.
 *
 * @param topK 0 for all matches
 */
public record RestrictedSearch(ItemsetFilter filter, ItemCatalog catalog, int topK) {
  /** Mines files, or queries a cluster. Its searches fail with {@code RESULT_TOO_LARGE}. */
  public interface Searcher<T> {
    /** With a null {@code threshold}, it runs a {@link TopKSearch}. */
    T searchItemsets(@Nullable Threshold threshold, SearchRestriction restriction);

    /**
     * Applies {@code test} to the matches of {@code result}, which are in descending order of
     * count.
     */
    boolean testMatches(T result, Predicate<ItemsetSelection> test);
  }

  /** Takes a null {@code threshold} only with a {@link #topK}. */
  public <T> T runSearch(@Nullable Threshold threshold, Searcher<T> searcher) {
    SearchRestriction first = SearchRestriction.ofFilter(filter);
    // Without groups, the threshold of all itemsets would fall until enough of them match.
    first = threshold == null ? first.withGroups(filter.listItemGroups(catalog)) : first;
    BordermineException refusal;
    try {
      return searcher.searchItemsets(threshold, first);
    } catch (BordermineException e) {
      refusal = requireSizeRefusal(e);
    }
    // A superset with an excluded item decides the kind too.
    SearchRestriction narrowest =
        first
            .withGroups(filter.listItemGroups(catalog))
            .withExcludedItems(
                filter.kind() == ItemsetKind.ALL ? filter.listExcludedItems(catalog) : Set.of());
    if (!narrowest.equals(first)) {
      try {
        return searcher.searchItemsets(threshold, narrowest);
      } catch (BordermineException e) {
        refusal = requireSizeRefusal(e);
      }
    }
    if (topK == 0 || filter.kind() != ItemsetKind.ALL) {
      throw refusal;
    }
    return searchByLength(
        threshold == null ? TopKSearch.getRefusedThreshold(refusal) : threshold,
        narrowest,
        searcher,
        refusal);
  }

  /** Ties go to the shorter itemset, so the long subsets of a bundle need not be listed. */
  private <T> T searchByLength(
      Threshold threshold,
      SearchRestriction restriction,
      Searcher<T> searcher,
      BordermineException refusal) {
    for (int length = Math.max(filter.minLength(), filter.countRequirements());
        length < restriction.maxLength();
        length++) {
      int searchedLength = length;
      T result;
      try {
        result = searcher.searchItemsets(threshold, restriction.withMaxLength(length));
      } catch (BordermineException e) {
        var _ = requireSizeRefusal(e);
        break;
      }
      // Bounds say nothing about the longer itemsets.
      if (searcher.testMatches(
          result, matches -> matches.getSource().getTable().bounds() != null)) {
        break;
      }
      if (searcher.testMatches(result, matches -> hasTopMatches(matches, searchedLength))) {
        return result;
      }
      if (searcher.testMatches(result, matches -> findHighestCount(matches, searchedLength) == 0)) {
        break;
      }
    }
    throw refusal;
  }

  /** A longer match has a matching subset of {@code length} items, with at least its count. */
  private boolean hasTopMatches(ItemsetSelection matches, int length) {
    return matches.getRowCount() >= topK
        && findHighestCount(matches, length)
            <= matches.getSource().getTable().counts()[matches.getRow(topK - 1)];
  }

  private static long findHighestCount(ItemsetSelection matches, int length) {
    ItemsetTable table = matches.getSource().getTable();
    return IntStream.range(0, matches.getRowCount())
        .map(matches::getRow)
        .filter(row -> table.offsets()[row + 1] - table.offsets()[row] == length)
        .mapToLong(row -> table.counts()[row])
        .max()
        .orElse(0);
  }

  private static BordermineException requireSizeRefusal(BordermineException error) {
    if (error.getCode() != ErrorCode.RESULT_TOO_LARGE) {
      throw error;
    }
    return error;
  }
}
