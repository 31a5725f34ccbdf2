package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import java.util.HashMap;
import java.util.Map;

/** Finds the same itemsets in two plans, whatever their item orders are. */
public final class PlanMapping {
  private PlanMapping() {}

  /** Returns the id of each item name. */
  public static Map<String, Integer> indexItems(Plan plan) {
    Map<String, Integer> idsByName = new HashMap<>();
    plan.getItemNames().forEach(name -> idsByName.put(name, idsByName.size()));
    return idsByName;
  }

  public static int getLength(Plan plan, int index) {
    return index == Plan.ROOT ? 0 : 1 + getLength(plan, plan.getParent(index));
  }

  /** Returns the other side of the join that adds {@code item} to {@code parent}. */
  public static int findSibling(Plan plan, int parent, int item) {
    return plan.findChild(plan.getParent(parent), item);
  }
}
