package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds the same itemsets in two plans, whatever their item orders are. */
public final class PlanMapping {
  private PlanMapping() {}

  /** Returns the id of each item name. */
  public static Map<String, Integer> indexItems(Plan plan) {
    Map<String, Integer> idsByName = new HashMap<>();
    plan.getItemNames().forEach(name -> idsByName.put(name, idsByName.size()));
    return idsByName;
  }

  /** Returns, for each index of {@code source}, that in {@code target} or {@link Plan#ABSENT}. */
  public static int[] mapIndexes(Plan source, Plan target) {
    if (source.getVersion() == target.getVersion()) {
      return IntStream.range(0, source.size()).toArray();
    }
    Map<String, Integer> idsByName = indexItems(target);
    int[] ids =
        source.getItemNames().stream()
            .mapToInt(name -> idsByName.getOrDefault(name, Plan.ABSENT))
            .toArray();
    int[] indexes = new int[source.size()];
    for (int index = 1; index < indexes.length; index++) {
      indexes[index] =
          findSuperset(target, indexes[source.getParent(index)], ids[source.getItem(index)]);
    }
    return indexes;
  }

  private static int findSuperset(Plan plan, int index, int addedItem) {
    if (index == Plan.ABSENT || addedItem == Plan.ABSENT) {
      return Plan.ABSENT;
    }
    if (addedItem < plan.getItem(index)) {
      return plan.findChild(index, addedItem);
    }
    return findSuperset(
        plan, findSuperset(plan, plan.getParent(index), addedItem), plan.getItem(index));
  }

  /** Returns the other side of the join that adds {@code item} to {@code parent}. */
  public static int findSibling(Plan plan, int parent, int item) {
    return plan.findChild(plan.getParent(parent), item);
  }
}
