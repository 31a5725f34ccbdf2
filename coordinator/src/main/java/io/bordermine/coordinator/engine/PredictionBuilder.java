package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Arranges selected itemsets, which are known only by hash, as a plan in the chain's item order.
 */
final class PredictionBuilder {
  private final SampleSums.Selection selection;
  private final Map<String, Integer> itemIds = new HashMap<>();
  private final long[] itemHashes;

  /** By ordinal: the length, and the two lowest item ids, which identify the joined itemsets. */
  private final int[] lengths;

  private final int[] lowestItems;
  private final int[] secondItems;

  PredictionBuilder(SampleSums.Selection selection) {
    this.selection = selection;
    selection.itemNames().forEach(name -> itemIds.put(name, itemIds.size()));
    itemHashes = selection.itemNames().stream().mapToLong(SampleTree::hashItem).toArray();
    lengths = new int[selection.hashes().length];
    lowestItems = new int[lengths.length];
    secondItems = new int[lengths.length];
  }

  /** Learns the selected itemsets of one sample. Concurrent calls write equal values. */
  void resolveItemsets(Reply reply) {
    if (Arrays.stream(lengths).allMatch(length -> length > 0)) {
      return;
    }
    SampleTree tree = new SampleTree(reply);
    int[] ids = tree.itemNames.stream().mapToInt(name -> itemIds.getOrDefault(name, -1)).toArray();
    int[] ordinals = new int[tree.hashes.length];
    for (int index = 1; index < ordinals.length; index++) {
      int parent = tree.getParent(index);
      int item = ids[tree.getItem(index)];
      int parentOrdinal = ordinals[parent];
      int ordinal =
          item < 0 || parentOrdinal < 0 ? -1 : selection.ordinals().get(tree.hashes[index]);
      ordinals[index] = ordinal;
      if (ordinal >= 0) {
        boolean single = parent == Plan.ROOT;
        int lowest = single ? Integer.MAX_VALUE : lowestItems[parentOrdinal];
        setIfDifferent(lowestItems, ordinal, Math.min(item, lowest));
        setIfDifferent(
            secondItems,
            ordinal,
            single ? lowest : Math.min(Math.max(item, lowest), secondItems[parentOrdinal]));
        setIfDifferent(lengths, ordinal, single ? 1 : lengths[parentOrdinal] + 1);
      }
    }
  }

  /** Most samples repeat what is known, and a store would take the cache line from other cores. */
  private static void setIfDifferent(int[] array, int index, int value) {
    if (array[index] != value) {
      array[index] = value;
    }
  }

  Prediction build(double quotaSupport) {
    // An ordinal that is not in the plan keeps the root's index.
    int[] planIndexes = new int[lengths.length];
    float[] supports = new float[lengths.length + 1];
    int size = 1;
    for (long hash : itemHashes) {
      int ordinal = selection.ordinals().get(hash);
      supports[size] = selection.supports()[ordinal];
      planIndexes[ordinal] = size++;
    }
    LongArrayList keys = new LongArrayList(lengths.length);
    int maxLength = Arrays.stream(lengths).max().orElse(0);
    for (int length = 2; length <= maxLength; length++) {
      LongArrayList levelKeys = new LongArrayList();
      LongArrayList levelOrdinals = new LongArrayList();
      for (int ordinal = 0; ordinal < lengths.length; ordinal++) {
        if (lengths[ordinal] == length) {
          int parent = findSubset(ordinal, lowestItems[ordinal], planIndexes);
          if (parent != Plan.ROOT
              && findSubset(ordinal, secondItems[ordinal], planIndexes) != Plan.ROOT) {
            levelKeys.add(Plan.createKey(parent, lowestItems[ordinal]));
            levelOrdinals.add(ordinal);
          }
        }
      }
      LongArrays.radixSort(levelKeys.elements(), levelOrdinals.elements(), 0, levelKeys.size());
      keys.addAll(levelKeys);
      for (long ordinal : levelOrdinals.toLongArray()) {
        supports[size] = selection.supports()[(int) ordinal];
        planIndexes[(int) ordinal] = size++;
      }
    }
    PlanDelta delta =
        new PlanDelta(
            quotaSupport,
            selection.itemNames(),
            keys.toLongArray(),
            IntStream.range(1, size).toArray());
    return new Prediction(delta, SharedPlan.EMPTY.extend(delta), Arrays.copyOf(supports, size));
  }

  private int findSubset(int ordinal, int removedItem, int[] planIndexes) {
    int subset = selection.ordinals().get(selection.hashes()[ordinal] - itemHashes[removedItem]);
    return subset < 0 ? Plan.ROOT : planIndexes[subset];
  }
}
