package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.plan.BasketPredicate;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Decides whether an analyst may tell baskets apart by their tags.
 *
 * @param tagNames those of the predicate, and that of a grouping
 * @param onTiedValue receives the values in scope that a grouping may show only as a sum
 */
record TagIsolation(
    BasketPredicate predicate, List<String> tagNames, long minCount, Consumer<String> onTiedValue) {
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
    List<List<String>> cells =
        sites.stream()
            .flatMap(site -> site.cells().stream())
            .map(SiteWindow.Cell::values)
            .distinct()
            .sorted(Comparator.comparing(values -> String.join("\n", values)))
            .toList();
    Map<List<String>, Integer> indexes = new HashMap<>();
    cells.forEach(cell -> indexes.put(cell, indexes.size()));
    Map<Integer, CellGraph> graphs = new TreeMap<>();
    for (int site = 0; site < sites.size(); site++) {
      for (SiteWindow.Cell cell : sites.get(site).cells()) {
        int cellIndex = requireNonNull(indexes.get(cell.values()));
        for (int index = 0; index < cell.days().length; index++) {
          graphs
              .computeIfAbsent(
                  cell.days()[index], _ -> new CellGraph(cells, sites.size(), minCount))
              .addEdge(site, cellIndex, cell.counts()[index]);
        }
      }
    }
    List<List<List<String>>> periodComponents = new ArrayList<>();
    graphs.forEach((day, graph) -> {
      for (CellGraph.Tie tie; (tie = graph.findNextTie()) != null; ) {
        if (predicate.includesDay(day)) {
          checkTie(tie, formatDay(day));
        }
      }
      periodComponents.addAll(
          graph.listComponents(
              IntStream.range(0, sites.size()).filter(site -> units.get(site).sharesPeriod(day))));
    });
    checkPeriods(periodComponents);
  }

  /** A value that only some sites or days have would otherwise divide their periods. */
  private void checkPeriods(List<List<List<String>>> components) {
    if (components.isEmpty()) {
      return;
    }
    Set<List<String>> sharedCells = new HashSet<>(components.getFirst());
    components.forEach(component -> sharedCells.retainAll(new HashSet<>(component)));
    if (sharedCells.isEmpty()) {
      components.forEach(component ->
          checkTie(
              new CellGraph.Tie(components.getFirst().getFirst(), component.getFirst()),
              " of a small site or day"));
    }
  }

  private void checkTie(CellGraph.Tie tie, String location) {
    // A scope with fewer tags would not respect the ties of several.
    if (tagNames.size() > 1 || includesCell(tie.first()) != includesCell(tie.second())) {
      throw createIsolationError(
          location, tagNames.size() > 1 ? "name fewer tags" : "select more values, or other dates");
    }
    if (includesCell(tie.first()) && !tie.first().equals(tie.second())) {
      onTiedValue.accept(tie.first().getFirst());
      onTiedValue.accept(tie.second().getFirst());
    }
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
