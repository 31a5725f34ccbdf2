package io.bordermine.workload.oracle;

import io.bordermine.workload.generator.Baskets;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Counts a fixed list of distinct, non-empty itemsets with a prefix tree. Thread-safe. */
public final class ItemsetCounter {
  public static final int ABSENT = -1;

  /** A node's children are scanned if there are at most this many for each remaining item. */
  private static final int SCAN_RATIO = 12;

  private final List<Itemset> itemsets;
  private final Object2IntOpenHashMap<Itemset> indexes;
  private final ItemRanking ranking;

  // Node 0 is the root. Paths have descending ranks; siblings are adjacent, by ascending rank.
  private final int[] nodeRanks;

  /** For each node: its itemset's index or ABSENT, its first child and the end of its children. */
  private final int[] nodeFields;

  private int nodeCount = 1;

  public ItemsetCounter(List<Itemset> itemsets) {
    this.itemsets = itemsets;
    indexes = new Object2IntOpenHashMap<>(itemsets.size());
    Baskets members = Baskets.copyOf(itemsets.stream().map(Itemset::items).toList());
    ranking = new ItemRanking(List.of(members), 1);
    int[][] paths = new int[itemsets.size()][];
    for (int index = 0; index < paths.length; index++) {
      indexes.put(itemsets.get(index), index);
      paths[index] = new int[itemsets.get(index).size()];
      ranking.encodeBasket(members, index, paths[index], 0);
      IntArrays.reverse(paths[index]);
    }
    int[] order = IntStream.range(0, paths.length).toArray();
    IntArrays.stableSort(order, (first, second) -> Arrays.compare(paths[first], paths[second]));
    nodeRanks = new int[members.getOccurrenceCount() + 1];
    nodeFields = new int[3 * nodeRanks.length];
    buildSubtree(0, 0, paths, order, 0, order.length);
  }

  /** Builds {@code node} from {@code order[start..end)}, whose paths share {@code depth} ranks. */
  private void buildSubtree(int node, int depth, int[][] paths, int[] order, int start, int end) {
    boolean terminal = start < end && paths[order[start]].length == depth;
    int first = terminal ? start + 1 : start;
    int[] groupStarts =
        IntStream.range(first, end)
            .filter(index ->
                index == first || paths[order[index]][depth] != paths[order[index - 1]][depth])
            .toArray();
    int firstChild = nodeCount;
    nodeCount += groupStarts.length;
    nodeFields[3 * node] = terminal ? order[start] : ABSENT;
    nodeFields[3 * node + 1] = firstChild;
    nodeFields[3 * node + 2] = nodeCount;
    for (int group = 0; group < groupStarts.length; group++) {
      nodeRanks[firstChild + group] = paths[order[groupStarts[group]]][depth];
      int groupEnd = group + 1 < groupStarts.length ? groupStarts[group + 1] : end;
      buildSubtree(firstChild + group, depth + 1, paths, order, groupStarts[group], groupEnd);
    }
  }

  public List<Itemset> getItemsets() {
    return itemsets;
  }

  /** Returns the index of {@code itemset} in the list, or {@link #ABSENT}. */
  public int findIndex(Itemset itemset) {
    return indexes.getOrDefault(itemset, ABSENT);
  }

  /** Adds {@code weight} to {@code counts[i]} for each basket that contains itemset {@code i}. */
  public void addCounts(Baskets batch, int weight, long[] counts) {
    int[] ranks = new int[ranking.size()];
    int[] positions = new int[ranking.size()];
    for (int basket = 0; basket < batch.size(); basket++) {
      int length = ranking.encodeBasket(batch, basket, ranks, 0);
      for (int index = 0; index < length; index++) {
        positions[ranks[index]] = index + 1;
      }
      visitNode(0, length, ranks, positions, weight, counts);
      for (int index = 0; index < length; index++) {
        positions[ranks[index]] = 0;
      }
    }
  }

  /** {@code positions} maps a rank to its index in {@code ranks} plus one, or to 0. */
  private void visitNode(
      int node, int length, int[] ranks, int[] positions, int weight, long[] counts) {
    if (nodeFields[3 * node] != ABSENT) {
      counts[nodeFields[3 * node]] += weight;
    }
    int start = nodeFields[3 * node + 1];
    int end = nodeFields[3 * node + 2];
    if (end - start <= SCAN_RATIO * length) {
      for (int child = start; child < end; child++) {
        int position = positions[nodeRanks[child]];
        if (position > 0) {
          visitNode(child, position - 1, ranks, positions, weight, counts);
        }
      }
      return;
    }
    for (int index = 0; index < length; index++) {
      // Siblings have distinct ranks, so rank r is among the first r + 1, and often the last one.
      int last = Math.min(start + ranks[index], end - 1);
      int child =
          nodeRanks[last] == ranks[index]
              ? last
              : Arrays.binarySearch(nodeRanks, start, last, ranks[index]);
      if (child >= 0) {
        visitNode(child, index, ranks, positions, weight, counts);
      }
    }
  }
}
