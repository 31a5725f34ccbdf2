package io.bordermine.site.border;

import io.bordermine.core.plan.Plan;
import java.util.BitSet;
import java.util.List;

/** Predicates that relate a plan to its successors. */
final class PlanRelations {
  private PlanRelations() {}

  /**
   * Returns whether {@code key}, a key of {@code plan} or a successor, is a join in {@code plan}.
   */
  static boolean isJoin(Plan plan, long key) {
    int parent = Plan.getKeyParent(key);
    if (!plan.isExpanded(parent)) {
      return false;
    }
    int sibling = plan.findChild(plan.getParent(parent), Plan.getKeyItem(key));
    return sibling != Plan.ABSENT && plan.isExpanded(sibling);
  }

  /** Returns the tier's id. A plan without one is identified by its quota. */
  static long getTierKey(Plan plan) {
    return plan.getTierId() != 0
        ? plan.getTierId()
        : Double.doubleToLongBits(plan.getQuotaSupport());
  }

  /** Returns whether some deltas, or none, turn {@code base} into {@code plan}. */
  static boolean isPredecessor(Plan base, Plan plan) {
    List<String> names = base.getItemNames();
    if (!base.getScope().equals(plan.getScope())
        || base.size() > plan.size()
        || names.size() > plan.getItemNames().size()
        || !names.equals(plan.getItemNames().subList(0, names.size()))) {
      return false;
    }
    for (int index = 0; index < base.size(); index++) {
      if (base.getParent(index) != plan.getParent(index)
          || base.getItem(index) != plan.getItem(index)) {
        return false;
      }
    }
    return base.findAddedExpansions(plan).isEmpty();
  }

  /**
   * Returns a superset of the parents of the joins that {@code plan} has and {@code base} lacks.
   */
  static BitSet findExtendedRows(Plan base, Plan plan) {
    BitSet prefixes = new BitSet();
    plan.findAddedExpansions(base).stream().map(plan::getParent).forEach(prefixes::set);
    BitSet rows = new BitSet();
    prefixes.stream()
        .forEach(prefix -> {
          for (int offset = plan.getChildStart(prefix);
              offset < plan.getChildEnd(prefix);
              offset++) {
            rows.set(plan.getChild(offset));
          }
        });
    return rows;
  }
}
