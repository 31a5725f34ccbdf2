package io.bordermine.workload.oracle;

import static io.bordermine.workload.oracle.ItemRanking.SEPARATOR;

import io.bordermine.workload.generator.Baskets;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Counts a fixed list of distinct, non-empty itemsets with a prefix tree. Thread-safe. */
public final class ItemsetCounter {
  public static final int ABSENT = -1;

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
    new Traversal(batch, weight, counts).visitNode(0, 0, batch.size(), batch.size());
  }

  /** Visits each node once for a whole batch, with the baskets that contain the node's itemset. */
  private final class Traversal {
    private final int weight;
    private final long[] counts;
    private final int[] database;

    /** Maps a rank to its child of the current node, counted from 1; other ranks map to 0. */
    private final int[] slots = new int[ranking.size()];

    /** For each node on the path and each of its baskets, the end of the remaining ranks. */
    private int[] stack;

    Traversal(Baskets batch, int weight, long[] counts) {
      this.weight = weight;
      this.counts = counts;
      database = new int[batch.size() + batch.getOccurrenceCount()];
      stack = new int[batch.size()];
      ranking.encodeBatch(batch, database, 0, stack, 0);
    }

    /** The node's baskets are {@code stack[start..end)}; the stack is free from {@code top} on. */
    void visitNode(int node, int start, int end, int top) {
      int base = nodeFields[3 * node + 1] - 1;
      int childCount = countChildren(node);
      for (int slot = 1; slot <= childCount; slot++) {
        slots[nodeRanks[base + slot]] = slot;
      }
      int[] cursors = countSlots(start, end, childCount);
      int childTop = top;
      cursors[0] = ABSENT;
      for (int slot = 1; slot <= childCount; slot++) {
        int count = cursors[slot];
        if (count > 0 && nodeFields[3 * (base + slot)] != ABSENT) {
          counts[nodeFields[3 * (base + slot)]] += (long) weight * count;
        }
        boolean descend = count > 0 && countChildren(base + slot) > 0;
        cursors[slot] = descend ? childTop : ABSENT;
        childTop += descend ? count : 0;
      }
      if (childTop > top) {
        stack = IntArrays.grow(stack, childTop);
        distributeBaskets(start, end, cursors);
      }
      for (int slot = 1; slot <= childCount; slot++) {
        slots[nodeRanks[base + slot]] = 0;
      }
      for (int slot = 1, childStart = top; childStart < childTop; slot++) {
        if (cursors[slot] != ABSENT) {
          visitNode(base + slot, childStart, cursors[slot], childTop);
          childStart = cursors[slot];
        }
      }
    }

    private int countChildren(int node) {
      return nodeFields[3 * node + 2] - nodeFields[3 * node + 1];
    }

    private int[] countSlots(int start, int end, int childCount) {
      int[] slotCounts = new int[childCount + 1];
      for (int index = start; index < end; index++) {
        for (int offset = stack[index] - 1; database[offset] != SEPARATOR; offset--) {
          slotCounts[slots[database[offset]]]++;
        }
      }
      return slotCounts;
    }

    private void distributeBaskets(int start, int end, int[] cursors) {
      for (int index = start; index < end; index++) {
        for (int offset = stack[index] - 1; database[offset] != SEPARATOR; offset--) {
          int slot = slots[database[offset]];
          if (cursors[slot] != ABSENT) {
            stack[cursors[slot]++] = offset;
          }
        }
      }
    }
  }
}
