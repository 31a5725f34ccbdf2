package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.RequestMemory;
import io.bordermine.coordinator.api.disclosure.Permit;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasureSource;
import io.bordermine.core.analysis.SizeProfiles;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Asks the sites for the extra measures of a retained answer, at its cut. {@code onIdle} runs
 * meanwhile, and may throw to cancel.
 */
record SiteMeasures(
    ApiServices services,
    Context context,
    ResultStore.Lease lease,
    Result.SiteSubsets baskets,
    Duration timeout,
    Runnable onIdle)
    implements MeasureSource {
  /** A site's reply for so many itemsets or items has about 1.5 MB. */
  private static final int MAX_VALUED_ITEMSETS = ExtraMeasures.MAX_SORTED_ITEMSETS;

  private static final int MAX_PROFILED_ITEMS = 20_000;

  /** About the size of a request's names. A site parses them into up to ten times as much. */
  private static final long MAX_CHUNK_BYTES = 4 << 20;

  /** The heap of an itemset's names and sums, or of an item's profile. */
  static final long BYTES_PER_ROW = 600;

  @Override
  public ItemsetValues sumValues(List<List<String>> itemsets) {
    ItemsetValues cached = lease.findValues();
    if (cached != null && cached.sumsByItemset().keySet().containsAll(itemsets)) {
      return cached;
    }
    Map<List<String>, ItemsetValues.Sums> sums = new HashMap<>();
    Set<String> uncountedSites = new TreeSet<>();
    long unvaluedCount = 0;
    for (List<List<String>> chunk : splitChunks(itemsets, MAX_VALUED_ITEMSETS)) {
      QueryEngine.ItemsetCounts counts = fetchMeasure(chunk, QueryEngine.Measure.AMOUNTS);
      long[] terms =
          counts.measures().getOrDefault("", new long[1 + ItemsetValues.TERM_COUNT * chunk.size()]);
      sums.putAll(ItemsetValues.ofTerms(chunk, terms).sumsByItemset());
      uncountedSites.addAll(counts.laggingSites());
      unvaluedCount = Math.max(unvaluedCount, terms[0]);
    }
    var values = new ItemsetValues(sums, unvaluedCount, List.copyOf(uncountedSites));
    if (uncountedSites.isEmpty()) {
      lease.cacheValues(values);
    }
    return values;
  }

  @Override
  public SizeProfiles countSizes(List<String> items) {
    Map<String, long[]> countsByItem = new HashMap<>();
    List<String> uncountedSites = null;
    for (List<List<String>> chunk :
        splitChunks(items.stream().map(List::of).toList(), MAX_PROFILED_ITEMS)) {
      QueryEngine.ItemsetCounts counts = fetchMeasure(chunk, QueryEngine.Measure.SIZES);
      if (uncountedSites != null && !uncountedSites.equals(counts.laggingSites())) {
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            "the reachable sites changed while they counted; repeat the request");
      }
      uncountedSites = counts.laggingSites();
      countsByItem.putAll(counts.measures());
    }
    return new SizeProfiles(countsByItem, requireNonNull(uncountedSites));
  }

  /** Returns at least one chunk. */
  private List<List<List<String>>> splitChunks(List<List<String>> itemsets, int size) {
    RequestMemory.of(context).reserveRows(BYTES_PER_ROW * itemsets.size());
    List<List<List<String>>> chunks = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int index = 0; index < itemsets.size(); index++) {
      if (index - start == size || byteCount >= MAX_CHUNK_BYTES) {
        chunks.add(itemsets.subList(start, index));
        start = index;
        byteCount = 0;
      }
      byteCount += itemsets.get(index).stream().mapToLong(name -> name.length() + 2).sum();
    }
    chunks.add(itemsets.subList(start, itemsets.size()));
    return chunks;
  }

  private QueryEngine.ItemsetCounts fetchMeasure(
      List<List<String>> itemsets, QueryEngine.Measure measure) {
    ClientConnection connection = ClientConnection.of(context);
    Permit permit =
        services.disclosure().checkSubsets(context, lease.getResult(), baskets.scope(), timeout);
    var request =
        new QueryEngine.CountRequest(
            itemsets,
            QueryEngine.AllowLag.UNREACHABLE,
            timeout,
            baskets.scope(),
            baskets.getCut(),
            true,
            null,
            measure);
    QueryEngine.ItemsetCounts counts =
        permit.hideSummedSites(
            request,
            connection.awaitEngine(services.engine().countItemsets(request), onIdle),
            null);
    // The sums cannot omit a site that has returned since the check.
    counts
        .countsBySite()
        .forEach((site, shown) -> {
          if (shown.basketCountBounds().computeWidth() > 0
              && !counts.laggingSites().contains(site)) {
            throw new BordermineException(
                ErrorCode.UNAVAILABLE,
                "site " + site + " has returned during the request; repeat it");
          }
        });
    return counts;
  }
}
