package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.ItemsetTable;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Counts any number of itemsets at the cut of an earlier answer.
 *
 * @param onIdle runs while the sites count, and may throw to cancel
 * @param mask removes the counts of sites that the client may not see
 */
record CutCounter(
    QueryEngine engine,
    ClientConnection connection,
    Runnable onIdle,
    StageTimer stages,
    QueryEngine.AllowLag allowLag,
    Supplier<Duration> timeout,
    UnaryOperator<QueryEngine.ItemsetCounts> mask) {
  /** The engine returns a count for each site and itemset, which makes 24 MB. */
  private static final int COUNTS_PER_REQUEST = 3_000_000;

  private static final int MAX_ITEMSETS_PER_REQUEST = 50_000;

  ItemsetTable.Bounds countItemsets(
      List<List<String>> itemsets, QueryEngine.Scope scope, QueryEngine.AnsweredCut cut) {
    int chunkSize =
        Math.min(
            MAX_ITEMSETS_PER_REQUEST,
            COUNTS_PER_REQUEST / Math.max(1, cut.cut().positions().size()));
    long[] lower = new long[itemsets.size()];
    long[] upper = new long[itemsets.size()];
    for (int start = 0; start < itemsets.size(); start += chunkSize) {
      List<List<String>> chunk =
          itemsets.subList(start, Math.min(itemsets.size(), start + chunkSize));
      var request = new QueryEngine.CountRequest(chunk, allowLag, timeout.get(), scope, cut);
      for (QueryEngine.SiteCounts site :
          mask.apply(
                  connection.awaitEngine(
                      engine.countItemsets(request, stages::recordProgress), onIdle))
              .countsBySite()
              .values()) {
        for (int index = 0; index < chunk.size(); index++) {
          lower[start + index] += site.lower()[index];
          upper[start + index] += site.upper()[index];
        }
      }
    }
    stages.startDelivery();
    return new ItemsetTable.Bounds(lower, upper);
  }
}
