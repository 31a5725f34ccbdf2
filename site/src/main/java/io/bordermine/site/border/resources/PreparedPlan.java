package io.bordermine.site.border.resources;

import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.PlanCounter;
import io.bordermine.counting.ScopeFilter;

/** A plan with the derived data that all copies in the process share. */
public record PreparedPlan(
    Plan plan, PlanCounter counter, ScopeFilter filter, long joinCount, PolledJoins polledJoins) {
  /** {@link #joinCount} is only compared with lower limits, so counting may stop here. */
  private static final long MAX_JOIN_COUNT = 1 << 26;

  /** A name's string, without its characters, and its code. */
  private static final int BYTES_PER_ITEM = 56;

  /** The caller should call {@link PlanCounter#releaseCodes} once it no longer keeps the plan. */
  public static PreparedPlan create(Plan plan, ItemDictionary dictionary, ScopeFilter filter) {
    long joinCount = 0;
    for (int index = 0; index < plan.size() && joinCount < MAX_JOIN_COUNT; index++) {
      int operandCount = 0;
      for (int offset = plan.getChildStart(index); offset < plan.getChildEnd(index); offset++) {
        joinCount += plan.isExpanded(plan.getChild(offset)) ? operandCount++ : 0;
      }
    }
    return new PreparedPlan(
        plan, new PlanCounter(plan, dictionary), filter, joinCount, new PolledJoins(plan));
  }

  /** Estimates the heap, without that of the scope's mapping. */
  long estimateBytes() {
    return (long) ProcessMemory.PLAN_BYTES_PER_ITEMSET * plan.size()
        + plan.getItemNames().stream().mapToLong(name -> BYTES_PER_ITEM + name.length()).sum()
        + filter.estimateTableBytes();
  }
}
