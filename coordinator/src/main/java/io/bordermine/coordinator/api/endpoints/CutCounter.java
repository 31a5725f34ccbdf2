package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.ItemsetTable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Counts any number of itemsets at the cut of an earlier answer.
 *
 * @param onIdle runs while the sites count, and may throw to cancel
 * @param mask removes the counts of sites that the client may not see
 * @param disclosure masks the terms of each sum that is an interval
 * @param exactAnswer whether the answer is exact, so that only an unreachable site may cause
 *     intervals
 */
record CutCounter(
    QueryEngine engine,
    ClientConnection connection,
    Runnable onIdle,
    StageTimer stages,
    QueryEngine.AllowLag allowLag,
    Supplier<Duration> timeout,
    UnaryOperator<QueryEngine.ItemsetCounts> mask,
    Disclosure disclosure,
    boolean exactAnswer) {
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
      QueryEngine.ItemsetCounts counts = fetchCounts(chunk, scope, cut, false);
      if (exactAnswer && hasIntervalsAtSlowSite(counts)) {
        counts = fetchCounts(chunk, scope, cut, true);
      }
      ItemsetTable.Bounds sums =
          sumCounts(mask.apply(counts).countsBySite().values(), chunk.size());
      System.arraycopy(sums.lower(), 0, lower, start, chunk.size());
      System.arraycopy(sums.upper(), 0, upper, start, chunk.size());
    }
    stages.startDelivery();
    return new ItemsetTable.Bounds(lower, upper);
  }

  private QueryEngine.ItemsetCounts fetchCounts(
      List<List<String>> itemsets,
      QueryEngine.Scope scope,
      QueryEngine.AnsweredCut cut,
      boolean awaitsSlowSites) {
    var request =
        new QueryEngine.CountRequest(
            itemsets, allowLag, timeout.get(), scope, cut, awaitsSlowSites);
    return connection.awaitEngine(engine.countItemsets(request, stages::recordProgress), onIdle);
  }

  private static boolean hasIntervalsAtSlowSite(QueryEngine.ItemsetCounts counts) {
    return counts.laggingSites().stream()
        .filter(site -> !counts.unreachableSites().contains(site))
        .map(counts.countsBySite()::get)
        .anyMatch(QueryEngine.SiteCounts::hasIntervals);
  }

  /**
   * An absent site's bounds can be public, so a small sum of the other sites must not shift them.
   */
  private ItemsetTable.Bounds sumCounts(
      Collection<QueryEngine.SiteCounts> sites, int itemsetCount) {
    long[] exactSums = new long[itemsetCount];
    long[] lower = new long[itemsetCount];
    long[] upper = new long[itemsetCount];
    for (QueryEngine.SiteCounts site : sites) {
      // Beside intervals, an exact term would show which small counts the site's vector proves.
      long minExactCount = site.hasIntervals() ? disclosure.minDisclosedCount() : 0;
      for (int index = 0; index < itemsetCount; index++) {
        if (site.lower()[index] == site.upper()[index] && site.lower()[index] >= minExactCount) {
          exactSums[index] += site.lower()[index];
        } else {
          lower[index] += disclosure.maskLowerBound(site.lower()[index]);
          upper[index] += disclosure.maskUpperBound(site.upper()[index]);
        }
      }
    }
    for (int index = 0; index < itemsetCount; index++) {
      Disclosure sumMask = lower[index] == upper[index] ? Disclosure.UNRESTRICTED : disclosure;
      lower[index] += sumMask.maskLowerBound(exactSums[index]);
      upper[index] += sumMask.maskUpperBound(exactSums[index]);
    }
    return new ItemsetTable.Bounds(lower, upper);
  }
}
