package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.util.Map;

/**
 * A guess at the delta that completes a plan. Nothing depends on its accuracy but speed: the sites
 * count it, and the caps reveal what it misses.
 *
 * @param supports the estimated support of each index of the extended plan
 */
public record Prediction(PlanDelta delta, float[] supports) {
  /**
   * What to predict.
   *
   * @param base the plan to extend
   * @param quota a delta without itemsets, which has the new plan's quota, tier and scope
   * @param support the threshold at which the plan should be complete
   * @param withMargin whether the plan should be complete down to the floor too
   * @param itemRanks the order of the items that another tier of the same scope tracks
   */
  public record Goal(
      Plan base,
      PlanDelta quota,
      SearchSpace space,
      double support,
      boolean withMargin,
      Map<String, Integer> itemRanks) {}
}
