package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.PlanMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Arranges selected itemsets, which are known only by hash, as a delta to a plan. */
final class PredictionBuilder {
  private final SampleSums.Selection selection;
  private final Prediction.Goal goal;
  private final Plan base;
  private final double minExpandedSupport;
  private final List<String> itemNames;
  private final int[] itemIdsByCode;
  private final long[] itemHashes;

  /** The predicted tree, level by level. A node's key names its parent node and its item id. */
  private final LongArrayList nodeKeys = LongArrayList.of(0);

  private final FloatArrayList nodeSupports = FloatArrayList.of(1);
  private final BitSet expandedNodes = new BitSet();

  /** For the expanded nodes of the previous level: the node in the upper half, and its item id. */
  private Long2LongOpenHashMap subsetsByHash = new Long2LongOpenHashMap();

  /** Itemsets with a lower estimate than {@code minExpandedSupport} get no supersets. */
  PredictionBuilder(
      SampleSums.Selection selection, Prediction.Goal goal, double minExpandedSupport) {
    this.selection = selection;
    this.goal = goal;
    this.minExpandedSupport = minExpandedSupport;
    base = goal.base();
    itemNames = new ArrayList<>(base.getItemNames());
    itemIdsByCode = new int[selection.itemNames().size()];
    itemHashes = new long[itemNames.size() + itemIdsByCode.length];
  }

  Prediction build() {
    addItems();
    for (int length = 2; !subsetsByHash.isEmpty(); length++) {
      addLevel(length);
    }
    return subtractBase();
  }

  private long[] listOrdinals(int length) {
    LongArrayList ordinals = new LongArrayList();
    for (int ordinal = 0; ordinal < selection.size(); ordinal++) {
      if (selection.getLength(ordinal) == length) {
        ordinals.add(ordinal);
      }
    }
    return ordinals.toLongArray();
  }

  private void addItems() {
    IntFunction<String> names =
        ordinal -> selection.itemNames().get(selection.getItemCode(ordinal));
    List<Integer> ordinals =
        Arrays.stream(listOrdinals(1))
            .mapToObj(ordinal -> (int) ordinal)
            .sorted(
                Comparator.<Integer>comparingInt(ordinal ->
                        goal.itemRanks().getOrDefault(names.apply(ordinal), Integer.MAX_VALUE))
                    .thenComparingDouble(ordinal -> -selection.supports().getFloat(ordinal)))
            .toList();
    Map<String, Integer> baseIds = PlanMapping.indexItems(base);
    for (int ordinal : ordinals) {
      int item = baseIds.getOrDefault(names.apply(ordinal), itemNames.size());
      if (item == itemNames.size()) {
        itemNames.add(names.apply(ordinal));
      }
      itemIdsByCode[selection.getItemCode(ordinal)] = item;
      itemHashes[item] = selection.hashes().getLong(ordinal);
      addNode(ordinal, Plan.createKey(Plan.ROOT, item));
    }
  }

  private void addLevel(int length) {
    long[] ordinals = listOrdinals(length);
    long[] levelKeys = new long[ordinals.length];
    Arrays.setAll(levelKeys, offset -> findKey((int) ordinals[offset]));
    LongArrays.radixSort(levelKeys, ordinals);
    subsetsByHash = new Long2LongOpenHashMap(ordinals.length);
    for (int offset = 0; offset < ordinals.length; offset++) {
      if (levelKeys[offset] != 0) {
        addNode((int) ordinals[offset], levelKeys[offset]);
      }
    }
  }

  private void addNode(int ordinal, long key) {
    float support = selection.supports().getFloat(ordinal);
    int item = Plan.getKeyItem(key);
    if (support >= minExpandedSupport
        && !goal.space().isLeaf(selection.getLength(ordinal), itemNames.get(item))) {
      expandedNodes.set(nodeKeys.size());
      subsetsByHash.put(selection.hashes().getLong(ordinal), Plan.createKey(nodeKeys.size(), item));
    }
    nodeKeys.add(key);
    nodeSupports.add(support);
  }

  /** Returns an itemset's key, or 0 if either side of its join is not an expanded node. */
  private long findKey(int ordinal) {
    long hash = selection.hashes().getLong(ordinal);
    int knownItem = itemIdsByCode[selection.getItemCode(ordinal)];
    long rest = subsetsByHash.get(hash - itemHashes[knownItem]);
    int lowestItem = Math.min(knownItem, Plan.getKeyItem(rest));
    long parent = subsetsByHash.get(hash - itemHashes[lowestItem]);
    boolean isJoin =
        rest != 0
            && parent != 0
            && subsetsByHash.containsKey(hash - itemHashes[Plan.getKeyItem(parent)]);
    return isJoin ? Plan.createKey(Plan.getKeyParent(parent), lowestItem) : 0;
  }

  /** Gives each node its plan index, and returns those that the base lacks. */
  private Prediction subtractBase() {
    int baseItemCount = base.getItemNames().size();
    int[] indexes = new int[nodeKeys.size()];
    int[] generations = new int[nodeKeys.size()];
    List<LongArrayList> nodesByGeneration = new ArrayList<>();
    for (int node = 1; node < indexes.length; node++) {
      int parent = Plan.getKeyParent(nodeKeys.getLong(node));
      int item = Plan.getKeyItem(nodeKeys.getLong(node));
      boolean isParentInBase = generations[parent] == 0 && indexes[parent] < base.size();
      indexes[node] = isParentInBase ? base.findChild(indexes[parent], item) : Plan.ABSENT;
      if (indexes[node] == Plan.ABSENT && parent == Plan.ROOT) {
        indexes[node] = base.size() + item - baseItemCount;
      } else if (indexes[node] == Plan.ABSENT) {
        generations[node] = generations[parent] + 1;
        if (generations[node] > nodesByGeneration.size()) {
          nodesByGeneration.add(new LongArrayList());
        }
        nodesByGeneration.get(generations[parent]).add(node);
      }
    }
    // The keys of a delta ascend, so each generation follows that of its parents.
    LongArrayList keys = new LongArrayList();
    int size = base.size() + itemNames.size() - baseItemCount;
    for (LongArrayList generation : nodesByGeneration) {
      long[] nodes = generation.toLongArray();
      long[] generationKeys =
          Arrays.stream(nodes)
              .map(node -> nodeKeys.getLong((int) node))
              .map(key -> Plan.createKey(indexes[Plan.getKeyParent(key)], Plan.getKeyItem(key)))
              .toArray();
      LongArrays.radixSort(generationKeys, nodes);
      keys.addElements(keys.size(), generationKeys);
      for (long node : nodes) {
        indexes[(int) node] = size++;
      }
    }
    float[] supports = new float[size];
    BitSet expanded = new BitSet(size);
    for (int node = 1; node < indexes.length; node++) {
      supports[indexes[node]] = nodeSupports.getFloat(node);
      if (expandedNodes.get(node) && !base.isExpanded(indexes[node])) {
        expanded.set(indexes[node]);
      }
    }
    PlanDelta quota = goal.quota();
    return new Prediction(
        new PlanDelta(
            quota.quotaSupport(),
            itemNames.subList(baseItemCount, itemNames.size()),
            keys.toLongArray(),
            expanded.stream().toArray(),
            quota.tierId(),
            quota.minQuota(),
            quota.scope()),
        supports);
  }
}
