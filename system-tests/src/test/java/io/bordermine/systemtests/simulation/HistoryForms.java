package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.QueryAnswer;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.SizeProfiles;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.Weekdays;
import io.bordermine.workload.history.Lookup;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts the engine's requests and replies to what a client of the HTTP API would record. */
final class HistoryForms {
  static final String LEVEL = "category";

  /** Above the number of each item that {@link RandomWorkload} draws. */
  private static final int ITEM_NUMBER_BOUND = 200;

  private HistoryForms() {}

  static Query convertQuery(QueryEngine.Query query, long sentNanos) {
    return new Query(
        query.threshold(),
        formatAllowLag(query.allowLag()),
        sentNanos,
        new ArrayList<>(),
        convertScope(query.scope()),
        new Restriction(
            Set.copyOf(query.restriction().include()),
            query.restriction().maxLength(),
            Restriction.UNLIMITED),
        true);
  }

  static ReceivedAnswer convertAnswer(
      QueryEngine.Query query, Answer answer, String resultId, long receivedNanos) {
    ItemsetTable table = selectRows(answer, query.restriction());
    var line =
        new QueryAnswer(
            answer.isExact() ? "exact" : "approximate",
            resultId,
            convertCut(answer.cut()),
            answer.basketCount(),
            answer.minCount(),
            table.getRowCount(),
            answer.unlistedUpperBound(),
            answer.laggingSites(),
            answer.unreachableSites(),
            List.of(),
            answer.converged(),
            getCatalogVersion(query.scope()),
            Map.of(),
            answer.getBasketCountBounds(query.scope()),
            Map.of(),
            0,
            CountInterval.ofCount(0),
            answer.emptySites(),
            0);
    return new ReceivedAnswer(receivedNanos, line, () -> table);
  }

  static Lookup convertLookup(
      QueryEngine.CountRequest request,
      QueryEngine.ItemsetCounts reply,
      long sentNanos,
      long receivedNanos) {
    Collection<QueryEngine.SiteCounts> sites = reply.countsBySite().values();
    boolean hasCounts = request.measure() == QueryEngine.Measure.COUNTS;
    List<Lookup.Count> counts =
        IntStream.range(0, hasCounts ? request.itemsets().size() : 0)
            .mapToObj(index ->
                new Lookup.Count(
                    request.itemsets().get(index),
                    sites.stream().mapToLong(site -> site.lower()[index]).sum(),
                    sites.stream().mapToLong(site -> site.upper()[index]).sum()))
            .toList();
    return new Lookup(
        convertScope(request.scope()),
        formatAllowLag(request.allowLag()),
        sentNanos,
        receivedNanos,
        new Lookup.Reply(
            convertCut(reply.cut()),
            hasCounts
                ? sites.stream().mapToLong(QueryEngine.SiteCounts::basketCount).sum()
                : Lookup.NO_BASKET_COUNT,
            getCatalogVersion(request.scope()),
            reply.laggingSites(),
            reply.unreachableSites(),
            counts),
        request.measure() == QueryEngine.Measure.AMOUNTS
            ? convertValues(request.itemsets(), reply)
            : null,
        request.measure() == QueryEngine.Measure.SIZES
            ? new SizeProfiles(reply.measures(), reply.laggingSites())
            : null);
  }

  private static ItemsetValues convertValues(
      List<List<String>> itemsets, QueryEngine.ItemsetCounts reply) {
    long[] terms =
        reply.measures().getOrDefault("", new long[1 + ItemsetValues.TERM_COUNT * itemsets.size()]);
    return new ItemsetValues(
        ItemsetValues.ofTerms(itemsets, terms).sumsByItemset(), terms[0], reply.laggingSites());
  }

  /** Returns each group of a complete reply as the count request of a narrower scope. */
  static List<Lookup> convertGroups(
      QueryEngine.CountRequest request,
      QueryEngine.ItemsetCounts reply,
      long sentNanos,
      long receivedNanos) {
    Grouping grouping = request.grouping();
    if (grouping == null) {
      return List.of();
    }
    assertEquals(
        reply.countsBySite().entrySet().stream()
            .filter(site -> !reply.laggingSites().contains(site.getKey()))
            .mapToLong(site -> site.getValue().basketCount())
            .sum(),
        reply.groups().stream().mapToLong(group -> group.basketCount().lowerBound()).sum());
    return reply.groups().stream()
        .filter(group -> reply.laggingSites().isEmpty() && !group.key().isEmpty())
        .map(group ->
            new Lookup(
                convertScope(request.scope()).selectGroup(grouping.toString(), group.key()),
                formatAllowLag(request.allowLag()),
                sentNanos,
                receivedNanos,
                new Lookup.Reply(
                    convertCut(reply.cut()),
                    group.basketCount().lowerBound(),
                    getCatalogVersion(request.scope()),
                    List.of(),
                    List.of(),
                    IntStream.range(0, request.itemsets().size())
                        .mapToObj(index ->
                            new Lookup.Count(
                                request.itemsets().get(index),
                                group.counts().get(index).lowerBound(),
                                group.counts().get(index).upperBound()))
                        .toList())))
        .toList();
  }

  /**
   * The oracle drops an item without a value, so each item that a mapping keeps is its own value.
   */
  static Map<String, String> convertMapping(ItemMapping mapping) {
    Map<String, String> values = new HashMap<>(mapping.getValuesByItem());
    IntStream.range(0, mapping.keepsOthers() ? ITEM_NUMBER_BOUND : 0)
        .forEach(item -> values.putIfAbsent("item-" + item, "item-" + item));
    values.values().removeIf(ItemMapping.DROPPED::equals);
    return values;
  }

  static long getCatalogVersion(QueryEngine.Scope scope) {
    ItemMapping mapping = scope.baskets().mapping();
    return mapping == null ? 0 : mapping.getDigest();
  }

  static Scope convertScope(QueryEngine.Scope scope) {
    PlanScope baskets = scope.baskets();
    return new Scope(
        scope.sites().isEmpty() ? null : scope.sites(),
        baskets.predicate().fromDate().equals(LocalDate.MIN)
            ? null
            : baskets.predicate().fromDate(),
        baskets.predicate().toDate().equals(LocalDate.MAX) ? null : baskets.predicate().toDate(),
        baskets.predicate().limitsWeekdays()
            ? baskets.predicate().weekdays().stream().map(Weekdays::formatDay).toList()
            : null,
        baskets.predicate().limitsTags() ? baskets.predicate().tags() : null,
        baskets.mapping() == null ? null : LEVEL);
  }

  static Map<String, Long> convertCut(Cut cut) {
    Map<String, Long> sequences = new TreeMap<>();
    cut.positions().forEach((site, position) -> sequences.put(site, position.sequence()));
    return sequences;
  }

  private static String formatAllowLag(AllowLag allowLag) {
    return allowLag.name().toLowerCase(Locale.ROOT);
  }

  /** Adds the items that the answer's plan requires to each row, and keeps the rows that match. */
  static ItemsetTable selectRows(Answer answer, QueryEngine.Restriction restriction) {
    ItemsetTable table = answer.itemsets();
    if (restriction.equals(QueryEngine.Restriction.NONE)) {
      return table;
    }
    List<String> required = answer.restriction().include();
    List<String> names =
        Stream.concat(Stream.of(table.itemNames()), required.stream()).distinct().sorted().toList();
    Map<Integer, int[]> itemsByRow = new TreeMap<>();
    for (int row = 0; row < table.getRowCount(); row++) {
      List<String> items =
          Stream.concat(table.getItems(row).stream(), required.stream())
              .distinct()
              .sorted()
              .toList();
      if (items.containsAll(restriction.include()) && items.size() <= restriction.maxLength()) {
        itemsByRow.put(row, items.stream().mapToInt(names::indexOf).toArray());
      }
    }
    int[] offsets =
        IntStream.concat(
                IntStream.of(0), itemsByRow.values().stream().mapToInt(items -> items.length))
            .toArray();
    Arrays.parallelPrefix(offsets, Integer::sum);
    UnaryOperator<long[]> selectValues =
        column -> itemsByRow.keySet().stream().mapToLong(row -> column[row]).toArray();
    ItemsetTable.Bounds bounds = table.bounds();
    return new ItemsetTable(
        names.toArray(String[]::new),
        offsets,
        itemsByRow.values().stream().flatMapToInt(Arrays::stream).toArray(),
        selectValues.apply(table.counts()),
        bounds == null
            ? null
            : new ItemsetTable.Bounds(
                selectValues.apply(bounds.lower()), selectValues.apply(bounds.upper())));
  }
}
