package io.bordermine.coordinator.api.delivery;

import io.bordermine.coordinator.results.Result;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetComparison;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The order of the rows of a result that match a request.
 *
 * @param rows indexes into the result, at least up to the end of the requested page
 * @param omittedUpperBound no listed match beyond {@code topK} has a higher count
 * @param hasIntervals whether the result is a comparison with an inexact count
 */
record SortedRows(int[] rows, int matchCount, long omittedUpperBound, boolean hasIntervals) {
  /** Takes a {@code reader} of some rows of {@code result}, or of its base. */
  ResultWorkspace.Page readPage(
      Result result, PageRequest request, BiFunction<Result, int[], ItemsetTable> reader) {
    int[] page =
        Arrays.copyOfRange(
            rows,
            Math.min(rows.length, request.offset()),
            (int) Math.min(rows.length, request.getEndRow()));
    ItemsetTable table = reader.apply(result, page);
    Result base = result.base();
    return base == null
        ? new ResultWorkspace.Page(matchCount, omittedUpperBound, List.of(table), null)
        : new ResultWorkspace.Page(
            matchCount,
            0,
            List.of(),
            new ItemsetComparison(
                table,
                result.basketCountBounds(),
                reader.apply(base, page),
                base.basketCountBounds(),
                hasIntervals));
  }
}
