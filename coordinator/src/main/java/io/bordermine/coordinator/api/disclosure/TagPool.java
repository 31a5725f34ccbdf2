package io.bordermine.coordinator.api.disclosure;

import static io.bordermine.core.DisjointSets.findRoot;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The sites and cells that hide the small cells of one date. In the date's {@link CellGraph}, they
 * are the ends of the small edges, and the large edges of a spanning forest that connect those.
 * Every other cell of a site is large, so an answer may show it.
 */
record TagPool(Set<String> sites, Set<List<String>> cells) {
  /** The baskets of one site in one cell. */
  record Edge(String site, List<String> cell, long count) {}

  /**
   * Selects the pool of a date. It does not depend on the request, and the edges of a further site
   * add no site but that one to the pool that requires every cell.
   *
   * @param edges those of the date. Other dates must not influence which site hides a cell.
   * @param requiredSites must be in the pool, whatever their edges
   * @param requiredCells likewise
   */
  static TagPool selectPool(
      List<Edge> edges, Set<String> requiredSites, Set<List<String>> requiredCells, long minCount) {
    Set<Object> terminals = new HashSet<>(requiredSites);
    terminals.addAll(requiredCells);
    edges.stream()
        .filter(edge -> edge.count < minCount)
        .forEach(edge -> terminals.addAll(List.of(edge.site, edge.cell)));
    if (terminals.isEmpty()) {
      return new TagPool(Set.of(), Set.of());
    }
    Map<Object, Integer> indexes = new HashMap<>();
    edges.forEach(edge -> indexes.putIfAbsent(edge.site, indexes.size()));
    edges.forEach(edge -> indexes.putIfAbsent(edge.cell, indexes.size()));
    List<Edge> largeEdges = new ArrayList<>(edges);
    largeEdges.removeIf(edge -> edge.count < minCount);
    Map<String, Long> siteSizes = new HashMap<>();
    edges.forEach(edge -> siteSizes.merge(edge.site, edge.count, Long::sum));
    // The sites that are in the pool anyway go first, then the smallest, each with its rarest cell.
    largeEdges.sort(
        Comparator.<Edge, Boolean>comparing(edge -> !terminals.contains(edge.site))
            .thenComparingLong(edge -> requireNonNull(siteSizes.get(edge.site)))
            .thenComparing(Edge::site)
            .thenComparingLong(Edge::count)
            .thenComparing(edge -> String.join("\n", edge.cell)));
    int[] parents = IntStream.range(0, indexes.size()).toArray();
    Map<Object, Set<Object>> forest = new HashMap<>();
    for (Edge edge : largeEdges) {
      int siteRoot = findRoot(parents, requireNonNull(indexes.get(edge.site)));
      int cellRoot = findRoot(parents, requireNonNull(indexes.get(edge.cell)));
      if (siteRoot != cellRoot) {
        parents[siteRoot] = cellRoot;
        forest.computeIfAbsent(edge.site, _ -> new HashSet<>()).add(edge.cell);
        forest.computeIfAbsent(edge.cell, _ -> new HashSet<>()).add(edge.site);
      }
    }
    removeOtherLeaves(forest, terminals);
    terminals.addAll(forest.keySet());
    var pool = new TagPool(new TreeSet<>(requiredSites), new HashSet<>());
    for (Edge edge : edges) {
      if (terminals.contains(edge.site)) {
        pool.sites.add(edge.site);
      }
      if (terminals.contains(edge.cell)) {
        pool.cells.add(edge.cell);
      }
    }
    return pool;
  }

  /** Leaves the paths between {@code terminals}. */
  private static void removeOtherLeaves(Map<Object, Set<Object>> forest, Set<Object> terminals) {
    Deque<Object> nodes = new ArrayDeque<>(forest.keySet());
    while (!nodes.isEmpty()) {
      Object node = nodes.pop();
      Set<Object> neighbors = forest.get(node);
      if (neighbors != null && neighbors.size() <= 1 && !terminals.contains(node)) {
        forest.remove(node);
        neighbors.forEach(neighbor -> requireNonNull(forest.get(neighbor)).remove(node));
        nodes.addAll(neighbors);
      }
    }
  }
}
