package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.delivery.SubsetCountSource;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the subsets that the rules of a restricted result need, at that result's cut. */
record SubsetCounter(ApiServices services, Context context, Disclosure disclosure, Duration timeout)
    implements SubsetCountSource {
  @Override
  public ItemsetTable.Bounds countItemsets(
      List<List<String>> itemsets, Result.SubsetSource source, Result result) {
    ClientConnection connection = ClientConnection.of(context);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ItemsetTable.Bounds counts =
        switch (source) {
          case Result.SiteSubsets sites ->
              new CutCounter(
                      services.engine(),
                      connection,
                      connection::checkConnected,
                      new StageTimer(),
                      QueryEngine.AllowLag.UNREACHABLE,
                      () ->
                          Duration.ofNanos(Math.max(1_000_000, deadlineNanos - System.nanoTime())),
                      services.disclosure().checkSubsets(context, result, sites.scope(), timeout)
                          ::hideUncheckedSites,
                      services.disclosure().getStrictestDisclosure(context),
                      result.rows().exact())
                  .countItemsets(itemsets, sites.scope(), sites.getCut());
          case Result.StoredSubsets stored ->
              findCounts(itemsets, stored.rows().readTable(), result);
        };
    return new ItemsetTable.Bounds(
        Arrays.stream(counts.lower()).map(disclosure::maskLowerBound).toArray(),
        Arrays.stream(counts.upper()).map(disclosure::maskUpperBound).toArray());
  }

  /**
   * Masking can change which rows of an approximate result are selected, so a subset can be absent.
   */
  private static ItemsetTable.Bounds findCounts(
      List<List<String>> itemsets, ItemsetTable table, Result result) {
    Map<List<String>, CountInterval> countsByItemset = new HashMap<>();
    ItemsetTable.Bounds bounds = table.getIntervals();
    for (int row = 0; row < table.getRowCount(); row++) {
      countsByItemset.put(
          table.getItems(row), new CountInterval(bounds.lower()[row], bounds.upper()[row]));
    }
    if (result.rows().exact() && !countsByItemset.keySet().containsAll(itemsets)) {
      throw new BordermineException(
          ErrorCode.RESULT_EXPIRED,
          "the subsets that these rules need could not be counted when the result was saved; repeat the query without include");
    }
    var unknown = new CountInterval(0, result.basketCountBounds().upperBound());
    List<CountInterval> counts =
        itemsets.stream().map(items -> countsByItemset.getOrDefault(items, unknown)).toList();
    return new ItemsetTable.Bounds(
        counts.stream().mapToLong(CountInterval::lowerBound).toArray(),
        counts.stream().mapToLong(CountInterval::upperBound).toArray());
  }
}
