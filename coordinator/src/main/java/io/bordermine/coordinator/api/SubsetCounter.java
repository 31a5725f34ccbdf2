package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.server.ErrorResponses;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Counts the subsets that the rules of a restricted result need, at that result's cut. */
record SubsetCounter(QueryEngine engine, ClientConnection connection, Disclosure disclosure) {
  /** The engine returns a count for each site: 24 MB for this many itemsets at 600 sites. */
  private static final int ITEMSETS_PER_REQUEST = 5000;

  ItemsetTable.Bounds countItemsets(List<List<String>> itemsets, Result.SubsetSource source) {
    long[] lower = new long[itemsets.size()];
    long[] upper = new long[itemsets.size()];
    for (int start = 0; start < itemsets.size(); start += ITEMSETS_PER_REQUEST) {
      List<List<String>> chunk =
          itemsets.subList(start, Math.min(itemsets.size(), start + ITEMSETS_PER_REQUEST));
      for (QueryEngine.SiteCounts site : fetchCounts(chunk, source).countsBySite().values()) {
        for (int index = 0; index < chunk.size(); index++) {
          lower[start + index] += site.lower()[index];
          upper[start + index] += site.upper()[index];
        }
      }
    }
    return new ItemsetTable.Bounds(
        Arrays.stream(lower).map(disclosure::maskLowerBound).toArray(),
        Arrays.stream(upper).map(disclosure::maskUpperBound).toArray());
  }

  private QueryEngine.ItemsetCounts fetchCounts(
      List<List<String>> itemsets, Result.SubsetSource source) {
    try {
      return connection.awaitResult(
          engine.countItemsets(
              new QueryEngine.CountRequest(
                  itemsets,
                  QueryEngine.AllowLag.UNREACHABLE,
                  QueryParameters.DEFAULT_TIMEOUT,
                  source.scope(),
                  source.getCut())));
    } catch (ExecutionException e) {
      throw ErrorResponses.toPublicError(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BordermineException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
    }
  }
}
