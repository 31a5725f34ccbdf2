package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.PlanMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Arranges selected itemsets, which are known only by hash, as a delta to a plan. */
final class PredictionBuilder {
  private final SampleSums.Selection selection;
  private final Prediction.Goal goal;
  private final Plan base;
  private final double minJoinedSupport;
  private final List<String> addedItems = new ArrayList<>();
  private final int[] itemIdsByCode;
  private final long[] itemHashes;

  private final float[] nodeSupports;
  private final DeltaBuilder builder;

  /** For the joined nodes of the previous level: the node in the upper half, and its item id. */
  private Long2LongOpenHashMap subsetsByHash = new Long2LongOpenHashMap();

  /** Itemsets with a lower estimate than {@code minJoinedSupport} get no tracked supersets. */
  PredictionBuilder(SampleSums.Selection selection, Prediction.Goal goal, double minJoinedSupport) {
    this.selection = selection;
    this.goal = goal;
    this.minJoinedSupport = minJoinedSupport;
    base = goal.base();
    nodeSupports = new float[base.size() + selection.size()];
    itemIdsByCode = new int[selection.itemNames().size()];
    itemHashes = new long[base.getItemNames().size() + itemIdsByCode.length];
    assignItemIds();
    builder = new DeltaBuilder(base, addedItems);
  }

  Prediction build() {
    int baseItemCount = base.getItemNames().size();
    for (long ordinal : listOrdinals(1)) {
      int item = itemIdsByCode[selection.getItemCode((int) ordinal)];
      addNode(
          (int) ordinal,
          item < baseItemCount
              ? base.findChild(Plan.ROOT, item)
              : base.size() + item - baseItemCount,
          item);
    }
    for (int length = 2; !subsetsByHash.isEmpty(); length++) {
      addLevel(length);
    }
    PlanDelta delta = builder.build(goal.quota());
    float[] supports = new float[builder.getNodeCount()];
    for (int node = 1; node < supports.length; node++) {
      supports[builder.getIndex(node)] = nodeSupports[node];
    }
    return new Prediction(delta, supports);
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

  private void assignItemIds() {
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
      int item = baseIds.getOrDefault(names.apply(ordinal), baseIds.size() + addedItems.size());
      if (item >= baseIds.size()) {
        addedItems.add(names.apply(ordinal));
      }
      itemIdsByCode[selection.getItemCode(ordinal)] = item;
      itemHashes[item] = selection.hashes().getLong(ordinal);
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
        int item = Plan.getKeyItem(levelKeys[offset]);
        addNode(
            (int) ordinals[offset],
            builder.addJoin(Plan.getKeyParent(levelKeys[offset]), item),
            item);
      }
    }
  }

  private void addNode(int ordinal, int node, int item) {
    float support = selection.supports().getFloat(ordinal);

    if (!goal.space().isLeaf(selection.getLength(ordinal), builder.getItemName(item))) {
      builder.expandNode(node);
      if (support >= minJoinedSupport) {
        subsetsByHash.put(selection.hashes().getLong(ordinal), Plan.createKey(node, item));
      }
    }
    nodeSupports[node] = support;
  }

  /** Returns an itemset's key, or 0 if either side of its join is not in {@code subsetsByHash}. */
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
}
