package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Arranges selected itemsets, which are known only by hash, as a plan in the chain's item order.
 */
final class PredictionBuilder {
  private final SampleSums.Selection selection;
  private final List<String> itemNames = new ArrayList<>();
  private final int[] itemIdsByCode;
  private final long[] itemHashes;
  private final LongArrayList keys = new LongArrayList();
  private final float[] supports;

  /** For the previous level: a plan index in the upper half, and the itemset's lowest item id. */
  private Long2LongOpenHashMap subsetsByHash = new Long2LongOpenHashMap();

  private int size = 1;

  PredictionBuilder(SampleSums.Selection selection) {
    this.selection = selection;
    itemIdsByCode = new int[selection.itemNames().size()];
    itemHashes = new long[itemIdsByCode.length];
    supports = new float[selection.size() + 1];
  }

  Prediction build(double quotaSupport) {
    addItems();
    for (int length = 2; !subsetsByHash.isEmpty(); length++) {
      addLevel(listOrdinals(length));
    }
    PlanDelta delta =
        new PlanDelta(
            quotaSupport, itemNames, keys.toLongArray(), IntStream.range(1, size).toArray());
    return new Prediction(delta, SharedPlan.EMPTY.extend(delta), Arrays.copyOf(supports, size));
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
    long[] ordinals = listOrdinals(1);
    LongArrays.stableSort(
        ordinals,
        (first, second) ->
            Float.compare(
                selection.supports().getFloat((int) second),
                selection.supports().getFloat((int) first)));
    for (long ordinal : ordinals) {
      int code = selection.getItemCode((int) ordinal);
      int item = itemNames.size();
      itemNames.add(selection.itemNames().get(code));
      itemIdsByCode[code] = item;
      itemHashes[item] = selection.hashes().getLong((int) ordinal);
      addItemset((int) ordinal, item);
    }
  }

  private void addLevel(long[] ordinals) {
    long[] levelKeys = new long[ordinals.length];
    Arrays.setAll(levelKeys, offset -> findKey((int) ordinals[offset]));
    LongArrays.radixSort(levelKeys, ordinals);
    subsetsByHash = new Long2LongOpenHashMap(ordinals.length);
    for (int offset = 0; offset < ordinals.length; offset++) {
      if (levelKeys[offset] != 0) {
        keys.add(levelKeys[offset]);
        addItemset((int) ordinals[offset], Plan.getKeyItem(levelKeys[offset]));
      }
    }
  }

  private void addItemset(int ordinal, int lowestItem) {
    supports[size] = selection.supports().getFloat(ordinal);
    subsetsByHash.put(selection.hashes().getLong(ordinal), Plan.createKey(size++, lowestItem));
  }

  /** Returns an itemset's candidate key, or 0 if either side of its join is not in the plan. */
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
