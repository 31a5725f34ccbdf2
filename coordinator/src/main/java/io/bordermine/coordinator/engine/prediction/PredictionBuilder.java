package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.PlanMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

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

  private final List<IntArrayList> ordinalsByLength = new ArrayList<>();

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
    for (int ordinal = 0; ordinal < selection.size(); ordinal++) {
      getOrdinals(selection.getLength(ordinal)).add(ordinal);
    }
    assignItemIds();
    builder = new DeltaBuilder(base, addedItems);
  }

  private IntArrayList getOrdinals(int length) {
    while (ordinalsByLength.size() <= length) {
      ordinalsByLength.add(new IntArrayList());
    }
    return ordinalsByLength.get(length);
  }

  Prediction build() {
    int baseItemCount = base.getItemNames().size();
    int[] ordinals = getOrdinals(1).toIntArray();
    addNodes(
        ordinals,
        Arrays.stream(ordinals)
            .map(this::getKnownItem)
            .mapToLong(item ->
                Plan.createKey(
                    item < baseItemCount
                        ? base.findChild(Plan.ROOT, item)
                        : base.size() + item - baseItemCount,
                    item))
            .toArray());
    for (int length = 2; !subsetsByHash.isEmpty(); length++) {
      addLevel(getOrdinals(length).toIntArray());
    }

    PlanDelta delta = builder.build(goal.quota());
    float[] supports = new float[builder.getNodeCount()];
    for (int node = 1; node < supports.length; node++) {
      supports[builder.getIndex(node)] = nodeSupports[node];
    }
    return new Prediction(delta, supports);
  }

  private void assignItemIds() {
    record Item(int ordinal, String name, int rank, float support) {}

    List<Item> items = new ArrayList<>();
    for (int ordinal : getOrdinals(1).toIntArray()) {
      String name = selection.itemNames().get(selection.getItemCode(ordinal));
      items.add(
          new Item(
              ordinal,
              name,
              goal.itemRanks().getOrDefault(name, Integer.MAX_VALUE),
              selection.supports().getFloat(ordinal)));
    }
    items.sort(Comparator.comparingInt(Item::rank).thenComparingDouble(item -> -item.support()));

    Map<String, Integer> baseIds = PlanMapping.indexItems(base);
    for (Item item : items) {
      int id = baseIds.getOrDefault(item.name(), baseIds.size() + addedItems.size());
      if (id >= baseIds.size()) {
        addedItems.add(item.name());
      }
      itemIdsByCode[selection.getItemCode(item.ordinal())] = id;
      itemHashes[id] = selection.hashes().getLong(item.ordinal());
    }
  }

  private int getKnownItem(int ordinal) {
    return itemIdsByCode[selection.getItemCode(ordinal)];
  }

  /**
   * Each loop has one random access, so that its cache misses overlap. An element of {@code keys}
   * is 0 once a subset of that itemset is missing.
   */
  private void addLevel(int[] ordinals) {
    long[] hashes = new long[ordinals.length];
    int[] items = new int[ordinals.length];
    for (int offset = 0; offset < ordinals.length; offset++) {
      hashes[offset] = selection.hashes().getLong(ordinals[offset]);
      items[offset] = getKnownItem(ordinals[offset]);
    }

    long[] keys = new long[ordinals.length];
    Arrays.setAll(keys, offset -> subsetsByHash.get(hashes[offset] - itemHashes[items[offset]]));
    for (int offset = 0; offset < keys.length; offset++) {
      // The parent lacks the lowest item, which is usually the known one.
      if (keys[offset] != 0 && Plan.getKeyItem(keys[offset]) < items[offset]) {
        items[offset] = Plan.getKeyItem(keys[offset]);
        keys[offset] = subsetsByHash.get(hashes[offset] - itemHashes[items[offset]]);
      }
    }
    Arrays.setAll(
        keys,
        offset ->
            subsetsByHash.containsKey(hashes[offset] - itemHashes[Plan.getKeyItem(keys[offset])])
                ? keys[offset]
                : 0);
    Arrays.setAll(
        keys,
        offset ->
            keys[offset] == 0
                ? 0
                : Plan.createKey(
                    builder.addJoin(Plan.getKeyParent(keys[offset]), items[offset]),
                    items[offset]));
    addNodes(ordinals, keys);
  }

  /** Takes, for each of {@code ordinals}, its value in {@link #subsetsByHash} or 0. */
  private void addNodes(int[] ordinals, long[] keys) {
    for (int offset = 0; offset < keys.length; offset++) {
      if (keys[offset] != 0 && !expandNode(ordinals[offset], keys[offset])) {
        keys[offset] = 0;
      }
    }
    subsetsByHash = new Long2LongOpenHashMap(keys.length, Hash.FAST_LOAD_FACTOR);
    for (int offset = 0; offset < keys.length; offset++) {
      if (keys[offset] != 0) {
        subsetsByHash.put(selection.hashes().getLong(ordinals[offset]), keys[offset]);
      }
    }
  }

  /** Returns whether the itemset may have tracked supersets. */
  private boolean expandNode(int ordinal, long key) {
    float support = selection.supports().getFloat(ordinal);
    nodeSupports[Plan.getKeyParent(key)] = support;
    if (goal.space().isRestricted()
        && goal.space()
            .isLeaf(selection.getLength(ordinal), builder.getItemName(Plan.getKeyItem(key)))) {
      return false;
    }
    builder.expandNode(Plan.getKeyParent(key));
    return support >= minJoinedSupport;
  }
}
