package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.TagRules;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides whether an analyst may tell baskets apart by their tags.
 *
 * @param tagNames those of the predicate, and that of a grouping
 * @param onTiedValue receives the values in scope that a grouping may show only as a sum
 */
record TagIsolation(
    BasketPredicate predicate, List<String> tagNames, long minCount, Consumer<String> onTiedValue) {
  /**
   * Stands for all cells with fewer than {@code minCount} baskets on a date, those with none
   * included. No outcome can then tell a rare value from an unknown one.
   */
  private static final List<String> SMALL_CELLS = List.of();

  /**
   * Returns the values of the tag at {@code tagIndex} that have {@code minCount} baskets on one of
   * {@code days}.
   */
  static Set<String> listLargeValues(
      Collection<SiteWindow.TagCounts> sites, int tagIndex, IntPredicate days, long minCount) {
    Set<String> values = new HashSet<>();
    sumByDay(sites, cell -> cell.get(tagIndex))
        .forEach((day, counts) ->
            values.addAll(days.test(day) ? selectLarge(counts, minCount) : Set.of()));
    values.remove(Grouping.NO_KEY);
    return values;
  }

  private static <K> Map<Integer, Map<K, Long>> sumByDay(
      Collection<SiteWindow.TagCounts> sites, Function<List<String>, K> getKey) {
    Map<Integer, Map<K, Long>> sums = new HashMap<>();
    for (SiteWindow.TagCounts site : sites) {
      for (SiteWindow.Cell cell : site.cells()) {
        K key = getKey.apply(cell.values());
        for (int index = 0; index < cell.days().length; index++) {
          sums.computeIfAbsent(cell.days()[index], _ -> new HashMap<>())
              .merge(key, (long) cell.counts()[index], Long::sum);
        }
      }
    }
    return sums;
  }

  private static <K> Set<K> selectLarge(Map<K, Long> counts, long minCount) {
    return counts.entrySet().stream()
        .filter(count -> count.getValue() >= minCount)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns the baskets of {@code tags} that the predicate selects. */
  long countBaskets(SiteWindow.TagCounts tags) {
    return tags.cells().stream()
        .filter(cell -> includesCell(cell.values()))
        .mapToLong(cell ->
            IntStream.range(0, cell.days().length)
                .filter(index -> predicate.includesDay(cell.days()[index]))
                .mapToLong(index -> cell.counts()[index])
                .sum())
        .sum();
  }

  private boolean includesCell(List<String> values) {
    return predicate.tags().entrySet().stream()
        .allMatch(tag -> tag.getValue().contains(values.get(tagNames.indexOf(tag.getKey()))));
  }

  /** Fails with {@code PERMISSION_DENIED} if a site has not listed its cells. */
  void checkListed(Collection<SiteWindow.TagCounts> sites) {
    if (sites.stream().anyMatch(SiteWindow.TagCounts::omitsCells)) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "the tags %s have too many combinations of values for an analyst token; name fewer tags"
              .formatted(tagNames));
    }
  }

  /**
   * Fails with {@code PERMISSION_DENIED} if any site has a small cell or a shared period on a date
   * in scope. Ties do not suffice, because the chain's scopes do not respect those of a site group.
   *
   * @param sites those of the whole chain, because the chain minus a site group is the other sites
   * @param units the unit of each of {@code sites}
   */
  void checkSiteGroup(List<SiteWindow.TagCounts> sites, List<SiteUnit> units) {
    checkListed(sites);
    NavigableSet<Integer> refusedDays = new TreeSet<>();
    for (int site = 0; site < sites.size(); site++) {
      for (SiteWindow.Cell cell : sites.get(site).cells()) {
        for (int index = 0; index < cell.days().length; index++) {
          int day = cell.days()[index];
          if (predicate.includesDay(day)
              && (cell.counts()[index] < minCount || units.get(site).sharesPeriod(day))) {
            refusedDays.add(day);
          }
        }
      }
    }
    if (!refusedDays.isEmpty()) {
      throw createIsolationError(
          formatDay(refusedDays.first()), "select the whole chain, or other dates");
    }
  }

  /**
   * Fails with {@code PERMISSION_DENIED} if the tags isolate too few baskets of {@code sites}.
   *
   * @param units the unit of each of {@code sites}
   */
  void checkChain(List<SiteWindow.TagCounts> sites, List<SiteUnit> units) {
    checkListed(sites);
    List<List<String>> storedCells =
        sites.stream()
            .flatMap(site -> site.cells().stream())
            .map(SiteWindow.Cell::values)
            .distinct()
            .toList();
    SortedMap<Integer, DayCells> days = createGraphs(sites);
    List<Component> periodComponents = new ArrayList<>();
    for (DayCells day : days.values()) {
      if (!day.smallCells.isEmpty()) {
        checkTie(day, SMALL_CELLS, day, SMALL_CELLS, storedCells);
      }
      for (CellGraph.Tie tie; (tie = day.graph.findNextTie()) != null; ) {
        checkTie(day, tie.first(), day, tie.second(), storedCells);
      }
      day.graph
          .listComponents(
              IntStream.range(0, sites.size())
                  .filter(site -> units.get(site).sharesPeriod(day.day)))
          .forEach(cells -> periodComponents.add(new Component(day, cells)));
    }
    checkPeriods(periodComponents, storedCells);
  }

  private SortedMap<Integer, DayCells> createGraphs(List<SiteWindow.TagCounts> sites) {
    SortedMap<Integer, DayCells> days = new TreeMap<>();
    sumByDay(sites, cell -> cell)
        .forEach((day, counts) -> {
          if (predicate.includesDay(day)) {
            days.put(day, new DayCells(day, counts, sites.size(), minCount));
          }
        });
    for (int site = 0; site < sites.size(); site++) {
      for (SiteWindow.Cell cell : sites.get(site).cells()) {
        for (int index = 0; index < cell.days().length; index++) {
          DayCells day = days.get(cell.days()[index]);
          if (day != null) {
            day.addBaskets(site, cell.values(), cell.counts()[index]);
          }
        }
      }
    }
    return days;
  }

  /**
   * Returns the sites of each {@link TagPool} whose cells the request tells apart. A pool of
   * several tags would divide that of fewer tags, so it has all sites.
   *
   * @param units those in scope
   * @param tagsBySite lacks the sites whose tags are unknown
   * @param coversUnknownSite whether the pools must hide any cell that another site may have
   */
  List<Set<String>> listPools(
      List<SiteUnit> units,
      Map<String, SiteWindow.TagCounts> tagsBySite,
      boolean groupsByTag,
      boolean coversUnknownSite) {
    Map<Integer, List<TagPool.Edge>> edgesByDay = new HashMap<>();
    for (String site : units.stream().flatMap(unit -> unit.sites.stream()).toList()) {
      for (SiteWindow.Cell cell :
          tagsBySite.getOrDefault(site, SiteWindow.TagCounts.NONE).cells()) {
        for (int index = 0; index < cell.days().length; index++) {
          if (predicate.includesDay(cell.days()[index])) {
            edgesByDay
                .computeIfAbsent(cell.days()[index], _ -> new ArrayList<>())
                .add(new TagPool.Edge(site, cell.values(), cell.counts()[index]));
          }
        }
      }
    }
    List<Set<String>> pools = new ArrayList<>();
    for (DayCells day : createGraphs(List.copyOf(tagsBySite.values())).values()) {
      Set<String> sharingSites = new HashSet<>();
      units.stream()
          .filter(
              unit -> unit.countsByDay.containsKey((long) day.day) && unit.sharesPeriod(day.day))
          .forEach(unit -> sharingSites.addAll(unit.sites));
      Set<List<String>> requiredCells = new HashSet<>();
      for (CellGraph.Tie tie; (tie = day.graph.findNextTie()) != null; ) {
        requiredCells.addAll(List.of(tie.first(), tie.second()));
      }
      boolean requiresAllCells = coversUnknownSite || !sharingSites.isEmpty();
      if (requiresAllCells) {
        requiredCells.addAll(day.indexes.keySet());
      }
      TagPool pool =
          TagPool.selectPool(
              requireNonNull(edgesByDay.get(day.day)), sharingSites, requiredCells, minCount);
      if (tagNames.size() > 1 && (requiresAllCells || !pool.sites().isEmpty())) {
        return List.of(
            units.stream().flatMap(unit -> unit.sites.stream()).collect(Collectors.toSet()));
      }
      if (groupsByTag
          || requiresAllCells
          || pool.cells().stream().map(this::includesCell).distinct().count() > 1) {
        pools.add(pool.sites());
      }
    }
    return pools;
  }

  /** The cells of one date. */
  private static final class DayCells {
    final int day;
    final CellGraph graph;
    final Set<List<String>> smallCells;

    /** The index in {@link #graph} of each large cell. That of {@link #SMALL_CELLS} is 0. */
    final Map<List<String>, Integer> indexes = new HashMap<>();

    DayCells(int day, Map<List<String>, Long> counts, int siteCount, long minCount) {
      this.day = day;
      List<List<String>> cells = new ArrayList<>(selectLarge(counts, minCount));
      cells.sort(Comparator.comparing(values -> String.join("\n", values)));
      cells.forEach(cell -> indexes.put(cell, indexes.size() + 1));
      cells.addFirst(SMALL_CELLS);
      graph = new CellGraph(cells, siteCount, minCount);
      smallCells = new HashSet<>(counts.keySet());
      smallCells.removeAll(indexes.keySet());
    }

    void addBaskets(int siteIndex, List<String> cell, long count) {
      graph.addEdge(siteIndex, indexes.getOrDefault(cell, 0), count);
    }
  }

  /** Cells of one date that no sum of permitted scopes separates at a small cost. */
  private record Component(DayCells day, List<List<String>> cells) {}

  /** A value that only some sites or days have would otherwise divide their periods. */
  private void checkPeriods(List<Component> components, List<List<String>> storedCells) {
    if (components.isEmpty()) {
      return;
    }
    Component first = components.getFirst();
    Set<List<String>> sharedCells = new HashSet<>(first.cells);
    sharedCells.remove(SMALL_CELLS);
    components.forEach(component -> sharedCells.retainAll(new HashSet<>(component.cells)));
    if (sharedCells.isEmpty()) {
      components.forEach(other ->
          checkTie(
              first.day, first.cells.getFirst(), other.day, other.cells.getFirst(), storedCells));
    }
  }

  /** Fails unless the predicate selects both cells or neither. */
  private void checkTie(
      DayCells firstDay,
      List<String> first,
      DayCells secondDay,
      List<String> second,
      List<List<String>> storedCells) {
    // A scope with fewer tags would not respect the ties of several.
    if (tagNames.size() > 1) {
      throw createIsolationError(formatDay(secondDay.day), "name fewer tags");
    }
    boolean included = includesCell(firstDay, first);
    if (included != includesCell(secondDay, second)) {
      throw createSelectionError(secondDay);
    }
    if (included && (!first.equals(second) || first.isEmpty())) {
      poolCell(firstDay, first, storedCells);
      poolCell(secondDay, second, storedCells);
    }
  }

  private void poolCell(DayCells day, List<String> cell, List<List<String>> storedCells) {
    storedCells.stream()
        .filter(stored -> cell.isEmpty() ? !day.indexes.containsKey(stored) : stored.equals(cell))
        .forEach(stored -> onTiedValue.accept(stored.getFirst()));
  }

  /**
   * Fails if the one tag has some of the {@link #SMALL_CELLS}. Only hours can be listed in full.
   */
  private boolean includesCell(DayCells day, List<String> cell) {
    if (!cell.isEmpty() || !predicate.limitsTags()) {
      return includesCell(cell);
    }
    String name = tagNames.getFirst();
    Set<String> values = requireNonNull(predicate.tags().get(name));
    Predicate<String> isLarge = value -> day.indexes.containsKey(List.of(value));
    if (values.stream().allMatch(isLarge)) {
      return false;
    }
    if (day.smallCells.stream().allMatch(small -> TagRules.findHour(name, small.getFirst()) >= 0)
        && IntStream.range(0, TagRules.HOURS_PER_DAY)
            .mapToObj(Integer::toString)
            .allMatch(isLarge.or(values::contains))) {
      return true;
    }
    throw createSelectionError(day);
  }

  private BordermineException createSelectionError(DayCells day) {
    return createIsolationError(
        formatDay(day.day), "select other dates, or only the most common values of that date");
  }

  /** The message names no value, because that may be the tag of one basket. */
  private BordermineException createIsolationError(String location, String remedy) {
    return new BordermineException(
        ErrorCode.PERMISSION_DENIED,
        "the tags %s would let an analyst token isolate fewer than %d baskets%s; %s"
            .formatted(tagNames, minCount, location, remedy));
  }

  private static String formatDay(int day) {
    return day == Integer.MAX_VALUE ? "" : " on " + LocalDate.ofEpochDay(day);
  }
}
