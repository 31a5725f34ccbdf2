package io.bordermine.coordinator.engine.tiers;

import io.bordermine.core.Cut;
import java.util.Map;

/** What a tier's growth needs to know about the rest of the leader's state. */
interface GrowthInputs {
  Cut getPublishedCut();

  /** Returns the item order that lets {@code tier} borrow the vectors of absent sites. */
  Map<String, Integer> getItemRanks(Tier tier);

  boolean allowsPrediction(Tier tier);
}
