package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.growth.StepStrategy;
import io.bordermine.core.Cut;
import java.util.Map;

/** What a tier's growth needs to know about the rest of the leader's state. */
interface GrowthInputs {
  Cut getPublishedCut();

  /** Returns the item order that lets {@code tier} borrow the vectors of absent sites. */
  Map<String, Integer> getItemRanks(Tier tier);

  /** Returns the plan size that the sites can hold beside the smaller tiers. */
  long getSiteCapacity(Tier tier);

  StepStrategy selectStrategy(Tier tier);
}
