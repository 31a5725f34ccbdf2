package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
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
  private final Set<String> pooledGroups;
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
    Duration timeout = QueryParameters.readTimeout(parameters);
    var allowLag = parameters.getEnum("allowLag", QueryEngine.AllowLag.NONE);
    parameters.rejectUnknownNames();
    itemsets.forEach(items -> scope.catalog().checkItems("an itemset", items));
    this.grouping = grouping;
    itemsetCount = itemsets.size();
    disclosure = services.disclosure().getDisclosure(context);

    ClientConnection connection = ClientConnection.of(context);
    DisclosurePolicy.Permit permit =
        services
            .disclosure()
            .checkRequest(context, null, scope.engineScope(), timeout, connection::checkConnected);
    // The counts by site need no grouping at the sites.
    Grouping siteGrouping =
        grouping == null || grouping.unit() == Grouping.Unit.SITE ? null : grouping;
    DisclosurePolicy.Permit groupPermit =
        siteGrouping == null
            ? null
            : services
                .disclosure()
                .checkGrouping(context, scope.engineScope(), siteGrouping, timeout);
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
            itemsets, allowLag, timeout, scope.engineScope(), null, false, siteGrouping);
    counts =
        permit.hideUncheckedSites(connection.awaitResult(services.engine().countItemsets(request)));
    services.scopes().checkNoRepeatedChange(scope);
    connection
        .getMemory()
        .addBytes(
            arrayBytes
                * (counts.laggingSites().size()
                    + (long) ARRAYS_PER_GROUP * counts.groups().size()));
    pooledGroups = groupPermit == null ? Set.of() : groupPermit.selectPooledGroups(counts);

    countsBySite = new TreeMap<>(counts.countsBySite());
    siteMask =
        new PooledCountMask(
            disclosure,
            mapSites(site -> site.basketCountBounds().upperBound()),
            permit.getPooledSites());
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
    CountInterval basketBounds =
        sumSites(countsBySite.keySet(), QueryEngine.SiteCounts::basketCountBounds);
    if (basketBounds.computeWidth() > 0) {
      fields.put("basketCountBounds", basketBounds);
    }
  }

  /** Returns a mutable map of the reply's fields for the cut and the scope. */
  Map<String, Object> getFields() {
    return fields;
  }

  /** Returns a mutable map with a value for each site, in the order of {@link #maskSites}. */
  <T> Map<String, T> mapSites(Function<QueryEngine.SiteCounts, T> mapper) {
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
    boolean bySite = requireNonNull(grouping).unit() == Grouping.Unit.SITE;
    Map<String, CountInterval> basketCounts =
        bySite ? mapSites(QueryEngine.SiteCounts::basketCountBounds) : new LinkedHashMap<>();
    // Any basket of a lagging site may be in any group.
    long absentCount =
        sumSites(counts.laggingSites(), QueryEngine.SiteCounts::basketCountBounds).upperBound();
    Map<String, Long> presentCounts = new LinkedHashMap<>();
    for (CountGroup group : counts.groups()) {
      basketCounts.put(group.key(), group.basketCount().add(new CountInterval(0, absentCount)));
      presentCounts.put(group.key(), group.basketCount().upperBound());
    }
    var groupMask = new PooledCountMask(disclosure, presentCounts, pooledGroups);
    List<List<CountInterval>> columns =
        IntStream.range(0, itemsetCount)
            .mapToObj(
                itemset -> bySite ? maskSites(itemset).bySite() : maskColumn(groupMask, itemset))
            .toList();
    List<CountGroup> groups = new ArrayList<>();
    basketCounts.forEach((key, basketCount) ->
        groups.add(
            new CountGroup(
                key,
                basketCount,
                columns.stream().map(column -> column.get(groups.size())).toList())));
    return groups.stream()
        .filter(group -> group.basketCount().upperBound() > 0 && !hasSmallTagValue(group))
        .toList();
  }

  /** Returns whether the key of {@code group} would disclose the tag of too few baskets. */
  private boolean hasSmallTagValue(CountGroup group) {
    return !disclosure.equals(Disclosure.UNRESTRICTED)
        && requireNonNull(grouping).unit() == Grouping.Unit.TAG
        && !group.key().equals(Grouping.NO_KEY)
        && group.basketCount().lowerBound() < disclosure.minDisclosedCount();
  }

  private List<CountInterval> maskColumn(PooledCountMask groupMask, int itemset) {
    SiteCountMask.Counts shown =
        groupMask.maskCounts(
            counts.groups().stream().map(group -> group.counts().get(itemset)).toList());
    CountInterval total = maskSites(itemset).total();
    if (counts.laggingSites().isEmpty()
        && (total.computeWidth() > 0 || shown.total().computeWidth() > 0)) {
      // Each mask relies on its total, which the other would give away.
      return counts.groups().stream()
          .map(group ->
              new CountInterval(
                  0,
                  disclosure.maskUpperBound(
                      Math.min(group.basketCount().upperBound(), total.upperBound()))))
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
