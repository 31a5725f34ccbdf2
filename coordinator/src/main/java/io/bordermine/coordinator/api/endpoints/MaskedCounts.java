package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.GroupRestrictions;
import io.bordermine.coordinator.api.disclosure.Permit;
import io.bordermine.coordinator.api.disclosure.PooledCountMask;
import io.bordermine.coordinator.api.disclosure.SiteCountMask;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.plan.Grouping;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The counts of some itemsets at a fresh cut, by site and by group, as one client may see them. */
final class MaskedCounts {
  /** A count of a group is two objects, each the size of four numbers. */
  private static final int ARRAYS_PER_GROUP = 8;

  private final QueryEngine.ItemsetCounts counts;
  private final int itemsetCount;
  private final Disclosure disclosure;
  private final @Nullable Grouping grouping;
  private final GroupRestrictions groupRestrictions;
  private final Set<String> pooledSites;
  private final Set<String> laggingSites;

  /** Whether the number of baskets of a pooled site or group would show the tag of a few. */
  private final boolean hidesSizes;

  private final Map<String, QueryEngine.SiteCounts> countsBySite;
  private final PooledCountMask siteMask;
  private final Map<String, Object> fields;

  /** Reads the parameters that counts and trends share, rejects any unread one, and counts. */
  MaskedCounts(
      ApiServices services,
      Context context,
      RequestParameters parameters,
      ResolvedScope scope,
      List<List<String>> itemsets,
      @Nullable Grouping grouping)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    Duration timeout = QueryParameters.readTimeout(parameters);
    var allowLag = parameters.getEnum("allowLag", QueryEngine.AllowLag.NONE);
    parameters.rejectUnknownNames();
    itemsets.forEach(items -> scope.catalog().checkItems("an itemset", items));
    this.grouping = grouping;
    itemsetCount = itemsets.size();
    disclosure = services.disclosure().getDisclosure(context);

    ClientConnection connection = ClientConnection.of(context);
    Permit permit =
        services
            .disclosure()
            .checkRequest(context, null, scope.engineScope(), timeout, connection::checkConnected);
    // The counts by site need no grouping at the sites.
    Grouping siteGrouping =
        grouping == null || grouping.unit() == Grouping.Unit.SITE ? null : grouping;
    Permit groupPermit =
        siteGrouping == null
            ? null
            : services
                .disclosure()
                .checkGrouping(
                    context,
                    scope.engineScope(),
                    siteGrouping,
                    QueryParameters.computeRemainingTime(timeout, startNanos));
    int siteCount =
        scope.engineScope().sites().isEmpty()
            ? connection.awaitResult(services.engine().getStatus()).membership().members().size()
            : scope.engineScope().sites().size();
    // A site that has answered has one array of counts, and a lagging site a second one.
    long arrayBytes = (long) Long.BYTES * itemsetCount;
    connection.getMemory().addBytes(arrayBytes * siteCount);
    long startMillis = System.currentTimeMillis();
    var request =
        new QueryEngine.CountRequest(
            itemsets,
            allowLag,
            QueryParameters.computeRemainingTime(timeout, startNanos),
            scope.engineScope(),
            null,
            false,
            siteGrouping,
            QueryEngine.Measure.COUNTS);
    QueryEngine.ItemsetCounts counted =
        connection.awaitResult(services.engine().countItemsets(request));
    groupRestrictions =
        groupPermit == null ? GroupRestrictions.NONE : groupPermit.restrictGroups(counted);
    counts =
        groupPermit == null
            ? permit.hideUncheckedSites(counted)
            : permit.hideSummedSites(request, counted, groupPermit);
    services.scopes().checkNoRepeatedChange(scope);
    connection
        .getMemory()
        .addBytes(
            arrayBytes
                * (counts.laggingSites().size()
                    + (long) ARRAYS_PER_GROUP * counts.groups().size()));
    pooledSites = permit.getPooledSites();
    laggingSites = Set.copyOf(counts.laggingSites());
    hidesSizes = scope.engineScope().baskets().predicate().limitsTags();

    countsBySite = new TreeMap<>(counts.countsBySite());
    siteMask =
        new PooledCountMask(
            disclosure,
            mapSites(site -> site.basketCountBounds().upperBound()),
            pooledSites,
            hidesSizes);
    fields =
        ReplyFields.describeCut(
            counts.cut(),
            counts.laggingSites().isEmpty() && counts.unreachableSites().isEmpty()
                ? startMillis
                : 0,
            scope.selectMembers(counts.membership()));
    fields.put(
        "basketCount",
        countsBySite.values().stream().mapToLong(QueryEngine.SiteCounts::basketCount).sum());
    fields.putAll(scope.describeScope());
    fields.putAll(
        permit.describeUntagged(
            new QueryEngine.AnsweredCut(counts.cut(), counts.membership().version())));
    fields.put("laggingSites", counts.laggingSites());
    fields.put("unreachableSites", counts.unreachableSites());
    CountInterval basketBounds = getBasketCountBounds();
    if (basketBounds.computeWidth() > 0) {
      fields.put("basketCountBounds", basketBounds);
    }
  }

  CountInterval getBasketCountBounds() {
    return sumSites(countsBySite.keySet(), QueryEngine.SiteCounts::basketCountBounds);
  }

  /** Returns a mutable map of the reply's fields for the cut and the scope. */
  Map<String, Object> getFields() {
    return fields;
  }

  /** Returns a mutable map of each site's baskets in scope, in the order of {@link #maskSites}. */
  Map<String, CountInterval> maskSiteSizes() {
    Map<String, CountInterval> sizes = mapSites(QueryEngine.SiteCounts::basketCountBounds);
    if (hidesSizes) {
      hideSizes(sizes, pooledSites);
    }
    return sizes;
  }

  /** Returns the known baskets in scope of each site, within {@link #maskSiteSizes}. */
  Map<String, Long> getKnownSiteSizes() {
    Map<String, Long> sizes = mapSites(QueryEngine.SiteCounts::basketCount);
    sizes.replaceAll((site, size) -> hidesSizes && pooledSites.contains(site) ? 0 : size);
    return sizes;
  }

  private static void hideSizes(Map<String, CountInterval> sizes, Set<String> pooledKeys) {
    long sum =
        pooledKeys.stream()
            .filter(sizes::containsKey)
            .map(sizes::get)
            .mapToLong(CountInterval::upperBound)
            .sum();
    sizes.replaceAll((key, size) -> pooledKeys.contains(key) ? new CountInterval(0, sum) : size);
  }

  private <T> Map<String, T> mapSites(Function<QueryEngine.SiteCounts, T> mapper) {
    Map<String, T> values = new TreeMap<>();
    countsBySite.forEach((site, siteCounts) -> values.put(site, mapper.apply(siteCounts)));
    return values;
  }

  SiteCountMask.Counts maskSites(int itemset) {
    return siteMask.maskCounts(
        countsBySite.values().stream().map(site -> getInterval(site, itemset)).toList());
  }

  /** Returns the groups that are known to have baskets, or the sites that may have some. */
  List<CountGroup> maskGroups() {
    Grouping groupBy = requireNonNull(grouping);
    Map<String, CountInterval> sizes;
    IntFunction<List<CountInterval>> maskItemset;
    if (groupBy.unit() == Grouping.Unit.SITE) {
      sizes = maskSiteSizes();
      maskItemset = itemset -> maskSites(itemset).bySite();
    } else {
      boolean hidesGroupSizes = hidesSizes || groupBy.unit() == Grouping.Unit.TAG;
      Set<String> pooledKeys = groupRestrictions.pooledKeys();
      SortedMap<String, CountGroup> counted = new TreeMap<>(groupBy.getKeyOrder());
      if (hidesGroupSizes) {
        // An omitted date would show that none of its few baskets has the tags.
        pooledKeys.forEach(
            key -> counted.put(key, CountGroup.ofExact(key, new long[itemsetCount + 1])));
      }
      counts.groups().forEach(group -> counted.put(group.key(), group));
      sizes = new LinkedHashMap<>();
      Map<String, Long> presentCounts = new LinkedHashMap<>();
      counted.forEach((key, group) -> {
        sizes.put(key, group.basketCount());
        presentCounts.put(key, group.basketCount().upperBound());
      });
      if (hidesGroupSizes) {
        hideSizes(sizes, pooledKeys);
      }
      var groupMask = new PooledCountMask(disclosure, presentCounts, pooledKeys, hidesGroupSizes);
      List<CountInterval> presentSizes = List.copyOf(sizes.values());
      maskItemset = itemset -> maskColumn(groupMask, counted.values(), presentSizes, itemset);
      // Any basket of a lagging site may be in any group.
      var absentSize = new CountInterval(0, countAbsentBaskets());
      sizes.replaceAll((_, size) -> size.add(absentSize));
    }
    List<List<CountInterval>> columns =
        IntStream.range(0, itemsetCount).mapToObj(maskItemset).toList();
    List<CountGroup> groups = new ArrayList<>();
    sizes.forEach((key, size) ->
        groups.add(
            new CountGroup(
                key, size, columns.stream().map(column -> column.get(groups.size())).toList())));
    return groups.stream()
        .filter(group ->
            group.basketCount().upperBound() > 0
                && !groupRestrictions.omittedKeys().contains(group.key()))
        .toList();
  }

  private List<CountInterval> maskColumn(
      PooledCountMask groupMask,
      Collection<CountGroup> groups,
      List<CountInterval> sizes,
      int itemset) {
    SiteCountMask.Counts shown =
        groupMask.maskCounts(groups.stream().map(group -> group.counts().get(itemset)).toList());
    SiteCountMask.Counts shownSites = maskSites(itemset);
    CountInterval total = shownSites.total();
    if (hidesPresentSum(shownSites, itemset) || shown.total().computeWidth() > 0) {
      // Each mask relies on its total, which the other would give away.
      long absentSize = countAbsentBaskets();
      return sizes.stream()
          .map(size -> Math.min(size.upperBound() + absentSize, total.upperBound()))
          .map(bound -> new CountInterval(0, disclosure.maskUpperBound(bound)))
          .toList();
    }
    long absentCount =
        sumSites(
                counts.laggingSites(),
                site -> new CountInterval(0, disclosure.maskUpperBound(site.upper()[itemset])))
            .upperBound();
    return shown.bySite().stream()
        .map(count -> count.add(new CountInterval(0, absentCount)))
        .toList();
  }

  private long countAbsentBaskets() {
    return sumSites(counts.laggingSites(), QueryEngine.SiteCounts::basketCountBounds).upperBound();
  }

  /** Returns whether {@code shown} masks the sum of the sites that do not lag, as groups add up. */
  private boolean hidesPresentSum(SiteCountMask.Counts shown, int itemset) {
    long laggingWidth = 0;
    Iterator<CountInterval> intervals = shown.bySite().iterator();
    for (Map.Entry<String, QueryEngine.SiteCounts> site : countsBySite.entrySet()) {
      long width = intervals.next().computeWidth();
      if (width > 0 && laggingSites.contains(site.getKey())) {
        if (getInterval(site.getValue(), itemset).computeWidth() == 0) {
          // The total minus that sum would be this site's masked count.
          return true;
        }
        laggingWidth += width;
      }
    }
    return shown.total().computeWidth() > laggingWidth;
  }

  private static CountInterval getInterval(QueryEngine.SiteCounts site, int itemset) {
    return new CountInterval(site.lower()[itemset], site.upper()[itemset]);
  }

  private CountInterval sumSites(
      Collection<String> sites, Function<QueryEngine.SiteCounts, CountInterval> mapper) {
    return sites.stream()
        .map(countsBySite::get)
        .map(mapper)
        .reduce(CountInterval.ofCount(0), CountInterval::add);
  }
}
