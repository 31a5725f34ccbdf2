package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Adds itemsets of a source plan to a base plan. The result only names rows; no site counts it. */
final class PlanUnion {
  private final Plan base;
  private final Plan source;
  private final int[] itemsBySourceItem;
  private final int[] indexesBySourceIndex;
  private final List<String> addedNames = new ArrayList<>();
  private final LongArrayList addedKeys = new LongArrayList();
  private final Long2IntOpenHashMap addedIndexesByKey = new Long2IntOpenHashMap();
  private int emptyItemsetIndex = Plan.ROOT;

  /** Added itemsets lose the {@code omittedItems}, of which the first stands for an empty rest. */
  PlanUnion(Plan base, Plan source, List<String> omittedItems) {
    this.base = base;
    this.source = source;
    Map<String, Integer> baseItems = PlanMapping.indexItems(base);
    itemsBySourceItem =
        source.getItemNames().stream()
            .mapToInt(name -> baseItems.computeIfAbsent(name, this::addItem))
            .toArray();
    for (String name : omittedItems.reversed()) {
      int sourceItem = source.getItemNames().indexOf(name);
      if (sourceItem >= 0) {
        emptyItemsetIndex = addChild(Plan.ROOT, itemsBySourceItem[sourceItem]);
        itemsBySourceItem[sourceItem] = Plan.ABSENT;
      }
    }
    indexesBySourceIndex = new int[source.size()];
    Arrays.fill(indexesBySourceIndex, 1, source.size(), Plan.ABSENT);
  }

  /** Adds the itemset at {@code sourceIndex} unless it is present, and returns its index. */
  int addItemset(int sourceIndex) {
    int index = addPath(sourceIndex);
    return index == Plan.ROOT ? emptyItemsetIndex : index;
  }

  Plan buildPlan() {
    return addedKeys.isEmpty()
        ? base
        : base.extend(
            new PlanDelta(
                0,
                addedNames,
                addedKeys.subList(addedNames.size(), addedKeys.size()).toLongArray(),
                new int[0],
                0,
                0,
                PlanScope.ALL));
  }

  private int addItem(String name) {
    int item = base.getItemNames().size() + addedNames.size();
    addedNames.add(name);
    addChild(Plan.ROOT, item);
    return item;
  }

  private int addPath(int sourceIndex) {
    if (indexesBySourceIndex[sourceIndex] == Plan.ABSENT) {
      int parent = addPath(source.getParent(sourceIndex));
      int item = itemsBySourceItem[source.getItem(sourceIndex)];
      indexesBySourceIndex[sourceIndex] = item == Plan.ABSENT ? parent : addSuperset(parent, item);
    }
    return indexesBySourceIndex[sourceIndex];
  }

  /** A path has descending items, and the two plans may order them differently. */
  private int addSuperset(int index, int item) {
    if (index == Plan.ROOT) {
      return addChild(index, item);
    }
    long key =
        index < base.size()
            ? Plan.createKey(base.getParent(index), base.getItem(index))
            : addedKeys.getLong(index - base.size());
    return item < Plan.getKeyItem(key)
        ? addChild(index, item)
        : addChild(addSuperset(Plan.getKeyParent(key), item), Plan.getKeyItem(key));
  }

  private int addChild(int parent, int item) {
    int index = parent < base.size() ? base.findChild(parent, item) : Plan.ABSENT;
    if (index != Plan.ABSENT) {
      return index;
    }
    long key = Plan.createKey(parent, item);
    if (!addedIndexesByKey.containsKey(key)) {
      addedIndexesByKey.put(key, base.size() + addedKeys.size());
      addedKeys.add(key);
    }
    return addedIndexesByKey.get(key);
  }
}
