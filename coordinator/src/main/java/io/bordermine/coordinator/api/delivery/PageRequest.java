package io.bordermine.coordinator.api.delivery;

import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSort;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.util.List;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Which rows of a result a reply has, and in which form. */
public record PageRequest(
    OutputFormat format,
    int offset,
    int limit,
    boolean includeNames,
    ItemsetFilter filter,
    ItemsetSort sort,
    ItemCatalog catalog) {
  public static final PageRequest NO_ROWS = createDefault(0);
  static final PageRequest ALL_ROWS = createDefault(Integer.MAX_VALUE);
  private static final int DEFAULT_INLINE_LIMIT = 1000;

  private static PageRequest createDefault(int limit) {
    return new PageRequest(
        OutputFormat.NDJSON,
        0,
        limit,
        false,
        ItemsetFilter.NONE,
        ItemsetSort.RESULT_DEFAULT,
        ItemCatalog.EMPTY);
  }

  /** Reads which itemsets are inside an answer. */
  public static PageRequest readInlinePage(
      RequestParameters parameters, ItemsetSort sort, ItemCatalog catalog) {
    return new PageRequest(
        OutputFormat.NDJSON,
        0,
        parameters.getInt("limit", 0, DEFAULT_INLINE_LIMIT),
        parameters.getBoolean("names"),
        ItemsetFilter.NONE,
        sort,
        catalog);
  }

  /** A sort by values starts from the order {@code rank}, which breaks its ties. */
  public static ItemsetSort readSort(RequestParameters parameters, boolean comparison) {
    if (!comparison && QueryParameters.findExtraSort(parameters) != null) {
      return new ItemsetSort(ItemsetSort.Key.RANK, SortOrder.DESC);
    }
    return new ItemsetSort(
        parameters.getEnum(
            "sort", comparison ? ItemsetSort.Key.ABSOLUTE_CHANGE : ItemsetSort.Key.COUNT),
        parameters.getEnum("order", SortOrder.DESC));
  }

  public static PageRequest readParameters(
      RequestParameters parameters, ItemsetSort sort, ItemCatalog catalog) {
    return new PageRequest(
        parameters.getEnum("format", OutputFormat.NDJSON),
        parameters.getInt("offset", 0, 0),
        parameters.getInt("limit", 0, Integer.MAX_VALUE),
        parameters.getBoolean("names"),
        QueryParameters.readFilter(parameters, catalog),
        sort,
        catalog);
  }

  /** Returns whether this request is for all rows of {@code result}, with all their subsets. */
  public boolean selectsWholeTree(Result result) {
    return findStoredMatches(result) != null
        && result.view().keepsAll()
        && result.subsetSource() == null
        && offset == 0
        && limit == Integer.MAX_VALUE
        && !includeNames;
  }

  /** Returns the matching rows before paging, if {@code result} has stored them in this order. */
  @Nullable ResultRows findStoredMatches(Result result) {
    return sort.equals(ItemsetSort.RESULT_DEFAULT) ? findMatchesByCount(result) : null;
  }

  /** Does the same for a request by descending rank, whose ties the caller must sort. */
  @Nullable ResultRows findRankedMatches(Result result) {
    return sort.equals(new ItemsetSort(ItemsetSort.Key.RANK, SortOrder.DESC))
        ? findMatchesByCount(result)
        : null;
  }

  private @Nullable ResultRows findMatchesByCount(Result result) {
    if (result.base() != null || !filter.equals(ItemsetFilter.NONE)) {
      return null;
    }
    return result.view().keepsAll() ? result.rows() : result.viewMatches();
  }

  public @Nullable ItemCatalog getNameCatalog() {
    return includeNames ? catalog : null;
  }

  long getEndRow() {
    return (long) offset + limit;
  }

  ItemCatalog getSortCatalog() {
    return includeNames ? catalog : ItemCatalog.EMPTY;
  }

  /** Converts each block only when it is read. */
  public Iterable<ResultColumns> toColumns(ResultWorkspace.Page page, long basketCount) {
    if (page.comparison() != null) {
      return List.of(ResultColumns.ofComparison(page.comparison(), getNameCatalog()));
    }
    return () ->
        StreamSupport.stream(page.blocks().spliterator(), false)
            .map(block -> ResultColumns.ofItemsets(block, basketCount, getNameCatalog()))
            .iterator();
  }
}
