package io.bordermine.coordinator.api;

import io.bordermine.coordinator.results.Result;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Which rows of a result a reply has, and in which form. */
record PageRequest(
    OutputFormat format,
    int offset,
    int limit,
    boolean includeNames,
    ItemsetFilter filter,
    ItemCatalog catalog) {

  static PageRequest readParameters(RequestParameters parameters, ItemCatalog catalog) {
    return new PageRequest(
        parameters.getEnum("format", OutputFormat.NDJSON),
        parameters.getInt("offset", 0, 0),
        parameters.getInt("limit", 0, Integer.MAX_VALUE),
        parameters.getBoolean("names"),
        QueryParameters.readFilter(parameters, catalog),
        catalog);
  }

  /** Returns whether every row of {@code result} matches, before paging. */
  boolean selectsAll(Result result) {
    return result.view().keepsAll() && filter.equals(ItemsetFilter.NONE);
  }

  @Nullable ItemCatalog getNameCatalog() {
    return includeNames ? catalog : null;
  }

  /** Converts each block only when it is read. */
  Iterable<ResultColumns> toColumns(Iterable<ItemsetTable> blocks, long basketCount) {
    return () ->
        StreamSupport.stream(blocks.spliterator(), false)
            .map(block -> ResultColumns.ofItemsets(block, basketCount, getNameCatalog()))
            .iterator();
  }
}
