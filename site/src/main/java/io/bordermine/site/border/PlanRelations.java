package io.bordermine.site.border;

import io.bordermine.core.plan.Plan;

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
}
