package io.bordermine.coordinator.api.disclosure;

import static io.bordermine.core.DisjointSets.findRoot;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The baskets of one day, as a graph with an edge from each site to each of its combinations of tag
 * values, or <em>cells</em>. Scopes give a basket a coefficient for its site plus one for its cell,
 * so a sum of scopes covers a cut of this graph. See journal/decisions/tags.md.
 */
final class CellGraph {
  private record Edge(int site, int cell, long count) {}

  /** Two cells that a scope must select together or not at all. */
  record Tie(List<String> first, List<String> second) {}

  private final long minCount;
  private final List<List<String>> cells;
  private final long[] cellCounts;

  /**
   * A union-find forest of the cells, and then the sites. A component with cells has its smallest
   * as the root.
   */
  private final int[] parents;

  private final long[] componentCounts;
  private List<Edge> edges = new ArrayList<>();

  /** {@code cells} has an order that does not depend on the request. */
  CellGraph(List<List<String>> cells, int siteCount, long minCount) {
    this.cells = cells;
    this.minCount = minCount;
    cellCounts = new long[cells.size()];
    parents = IntStream.range(0, cells.size() + siteCount).toArray();
    componentCounts = new long[parents.length];
  }

  void addEdge(int siteIndex, int cellIndex, long count) {
    edges.add(new Edge(cells.size() + siteIndex, cellIndex, count));
    cellCounts[cellIndex] += count;
    componentCounts[cellIndex] += count;
  }

  /** Returns the next tie, or null once no cut with fewer than {@code minCount} baskets remains. */
  @Nullable Tie findNextTie() {
    contractEdges();
    List<Integer> smallest =
        edges.stream()
            .flatMap(edge -> Stream.of(edge.cell, edge.site))
            .filter(root -> root < cells.size())
            .distinct()
            .sorted(
                Comparator.<Integer>comparingLong(root -> componentCounts[root])
                    .thenComparing(Comparator.naturalOrder()))
            .limit(2)
            .toList();
    if (smallest.size() < 2) {
      return null;
    }
    mergeComponents(smallest.getFirst(), smallest.getLast());
    return new Tie(cells.get(smallest.getFirst()), cells.get(smallest.getLast()));
  }

  /** Returns the cells in the component of each of {@code sites}, once no tie remains. */
  List<List<List<String>>> listComponents(IntStream sites) {
    return sites
        .map(site -> findRoot(parents, cells.size() + site))
        .distinct()
        .mapToObj(root ->
            IntStream.range(0, cells.size())
                .filter(cell -> cellCounts[cell] > 0 && findRoot(parents, cell) == root)
                .mapToObj(cells::get)
                .toList())
        .filter(component -> !component.isEmpty())
        .toList();
  }

  /**
   * Merges the components that {@code minCount} baskets connect, and each site with its only
   * neighbor.
   */
  private void contractEdges() {
    edges.stream()
        .filter(edge -> edge.count >= minCount)
        .forEach(edge -> mergeComponents(edge.site, edge.cell));
    for (boolean changed = true; changed; ) {
      Map<List<Integer>, Long> counts = new LinkedHashMap<>();
      for (Edge edge : edges) {
        int first = findRoot(parents, edge.site);
        int second = findRoot(parents, edge.cell);
        if (first != second) {
          counts.merge(
              List.of(Math.max(first, second), Math.min(first, second)), edge.count, Long::sum);
        }
      }
      edges = new ArrayList<>();
      counts.forEach(
          (roots, count) -> edges.add(new Edge(roots.getFirst(), roots.getLast(), count)));
      int[] degrees = new int[parents.length];
      edges.forEach(edge -> degrees[edge.site]++);
      changed = false;
      for (Edge edge : edges) {
        if (edge.count >= minCount || (edge.site >= cells.size() && degrees[edge.site] == 1)) {
          mergeComponents(edge.site, edge.cell);
          changed = true;
        }
      }
    }
  }

  private void mergeComponents(int firstNode, int secondNode) {
    int first = findRoot(parents, firstNode);
    int second = findRoot(parents, secondNode);
    if (first != second) {
      int order = Long.compare(getCellCount(first), getCellCount(second));
      int root = order < 0 || (order == 0 && first < second) ? first : second;
      componentCounts[root] = componentCounts[first] + componentCounts[second];
      parents[first] = root;
      parents[second] = root;
    }
  }

  private long getCellCount(int node) {
    return node < cells.size() ? cellCounts[node] : Long.MAX_VALUE;
  }
}
