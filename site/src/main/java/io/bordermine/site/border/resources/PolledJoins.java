package io.bordermine.site.border.resources;

import io.bordermine.core.plan.Plan;
import java.util.BitSet;

/**
 * The itemsets of a plan that were joins of a predecessor. Finding them takes longer than counting
 * a small window, so the copies in one process share the result. Thread-safe.
 */
public final class PolledJoins {
  private final Plan plan;
  private long baseVersion = Plan.EMPTY.getVersion();
  private BitSet indexes = new BitSet();

  PolledJoins(Plan plan) {
    this.plan = plan;
  }

  /** Returns the plan indexes that {@code base} has as candidate joins. Do not modify them. */
  public synchronized BitSet findIndexes(Plan base) {
    if (base.getVersion() != baseVersion) {
      BitSet found = new BitSet();
      for (int index = plan.size() - 1; index >= base.size(); index--) {
        int parent = plan.getParent(index);
        if (parent != Plan.ROOT && base.isJoin(Plan.createKey(parent, plan.getItem(index)))) {
          found.set(index);
        }
      }
      indexes = found;
      baseVersion = base.getVersion();
    }
    return indexes;
  }
}
